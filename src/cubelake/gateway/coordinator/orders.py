"""Finds the results that lack a withdrawal or a reinstatement which another result has. No I/O.

Such a site is read again as it was, but after those orders. Reading it as it is by then would bring
newer orders, which the others lack in turn. A snapshot of the answer comes to the same orders.
"""

from collections.abc import Mapping
from typing import NamedTuple

from cubelake.gateway.reading.calls import Reread, ResultHistory
from cubelake.protocol.snapshot import is_unheard
from cubelake.runs.record import RunName, is_behind, latest


class Lacking(NamedTuple):
    reread: Reread
    news: list[tuple[RunName, str]]  # each record, with a site that has the orders


def lacking_orders(
    histories: Mapping[str, ResultHistory], accounts: Mapping[str, str]
) -> dict[str, Lacking]:
    """`accounts` has the marks of the closed sites' accounts among the results.

    One that has its site's own mark gives no orders. They have changed nothing in it, and the
    site did not have them at that mark, so a snapshot could not come to them.
    """
    found: dict[str, Lacking] = {}
    givers = [site for site in histories if site not in accounts or is_unheard(accounts[site])]
    told = [(site, *one) for site in givers for one in histories[site].orders.items() if one[1]]
    for site, history in histories.items():
        for ahead, run, stamps in told:
            if run in history.orders and is_behind(history.orders[run], stamps):
                blank = Lacking(Reread(history.mark, dict(history.orders)), [])
                reread, news = found.setdefault(site, blank)
                reread.orders[run] = latest(reread.orders[run], stamps)
                news.append((run, ahead))
    return found
