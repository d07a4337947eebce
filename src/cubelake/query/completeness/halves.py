"""Finds steps of which a part is left, while the rest has expired at another site or name.

Each keeps its own expiry, but a step is whole or absent. So the rest is due, even where `all`
would otherwise mean only what is still stored. So is a run of a join, of which another is left.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache
from itertools import repeat

import numpy as np

from cubelake.query.completeness.reasons import Place
from cubelake.query.completeness.runs import WITHIN_A_RUN
from cubelake.query.match.candidates import RowCodes
from cubelake.query.match.table import Column, SeriesTable, Stock, combine, encode
from cubelake.query.match.timelines import Timelines, among


def lapsed_steps(table: SeriesTable, expired: Mapping[Place, bytes] | None) -> Column[bytes]:
    """For each row, what has gone though no writer hid it. `expired` is as from `only_expired`."""
    codes, stocks = table.stocks
    if expired is None:
        own = encode(stock.expired for stock in stocks)
        return Column(own.codes[codes], own.values)
    sites = Column(codes, [stock.site for stock in stocks]).at(np.arange(table.size))
    places = zip(sites, table.numbers.tolist(), strict=True)
    return encode(map(expired.get, places, repeat(b"")))


def expired_halves(sorting: RowCodes, timelines: Timelines, lapsed: Column[bytes]) -> Column[bytes]:
    """For each row, its expired moments at which another site or name delivers some of its run."""
    table, (codes, stocks) = sorting.table, sorting.table.stocks
    has_gone = np.array([bool(stock.expired) for stock in stocks], bool)[codes]
    if not has_gone.any() or len((streams := table.streams).values) < 2:
        return Column(np.zeros(table.size, np.int64), [b""])
    runs, wanted = table.alike(set(table.names) - WITHIN_A_RUN), np.flatnonzero(sorting.wanted)
    kinds = combine(len(wanted), runs[wanted], codes[wanted], streams.codes[wanted])
    of_run = defaultdict(list)
    for row in wanted[np.unique(kinds, return_index=True)[1]].tolist():
        of_run[int(runs[row])].append((streams.codes[row], stocks[codes[row]]))

    def has_one_step(stock: Stock) -> bool:
        return bool(timelines.schedule((stock.cadence,)).only_step)

    def is_constant_beside(one: Stock, own: Stock) -> bool:
        """A site's constants have a name of their own so that they outlast its series."""
        return one.site == own.site and has_one_step(one) and not has_one_step(own)

    @cache
    def beside_the_rest(run: int, stream: int, own: Stock, gone: bytes) -> bytes:
        others = (one for other, one in of_run[run] if other != stream and one.timeline)
        rest = timelines.union(tuple(k.timeline for k in others if not is_constant_beside(k, own)))
        moments = timelines.moments(gone)
        return moments[among(moments, rest)].pack()

    found = [b""] * table.size
    for row in np.flatnonzero(has_gone).tolist():
        own, gone = stocks[codes[row]], lapsed.values[lapsed.codes[row]]
        found[row] = beside_the_rest(int(runs[row]), int(streams.codes[row]), own, gone)
    return encode(found)


def with_gone_runs(halves: Column[bytes], table: SeriesTable) -> Column[bytes]:
    """Under `join`: adds all that has gone from the runs that have no live step left."""
    codes, stocks = table.stocks
    ranks = np.array([stock.precedence for stock in stocks], np.int64)[codes]
    runs = table.alike(set(table.names) - WITHIN_A_RUN, ranks)
    is_live = np.array([bool(stock.ends or stock.timeline) for stock in stocks], bool)[codes]
    gone = np.flatnonzero(np.bincount(runs, is_live)[runs] == 0)
    if not len(gone):
        return halves
    found = halves.at(np.arange(table.size))
    for row in gone.tolist():
        found[row] = stocks[codes[row]].expired
    return encode(found)
