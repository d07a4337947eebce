"""Finds steps of which one site still has a part, while the rest has expired at another.

Each site keeps its own expiry, but a step is whole or absent. So the rest is due, even where `all`
would otherwise mean only what is still stored. So is a run of a join, of which another is left.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache

import numpy as np

from cubelake.query.completeness.reasons import Place
from cubelake.query.completeness.runs import WITHIN_A_RUN
from cubelake.query.match.candidates import RowCodes
from cubelake.query.match.table import Column, SeriesTable, combine, encode
from cubelake.query.match.timelines import Timelines, among


def expired_halves(
    sorting: RowCodes, timelines: Timelines, expired: Mapping[Place, bytes] | None
) -> Column[bytes]:
    """For each row, its expired moments at which another site delivers some of its run.

    `expired` leaves out what a writer hid. It is None if nothing was hidden.
    """
    table, (codes, stocks) = sorting.table, sorting.table.stocks
    has_gone = np.array([bool(stock.expired) for stock in stocks], bool)[codes]
    if not has_gone.any() or len({one.site for one in stocks if one.timeline or one.expired}) < 2:
        return Column(np.zeros(table.size, np.int64), [b""])
    runs, wanted = table.alike(set(table.names) - WITHIN_A_RUN), np.flatnonzero(sorting.wanted)
    kinds = combine(len(wanted), runs[wanted], codes[wanted])
    of_run = defaultdict(list)
    for row in wanted[np.unique(kinds, return_index=True)[1]].tolist():
        of_run[int(runs[row])].append(stocks[codes[row]])

    @cache
    def beside_the_rest(run: int, site: str, gone: bytes) -> bytes:
        rest = timelines.union(tuple(one.timeline for one in of_run[run] if one.site != site))
        moments = timelines.moments(gone)
        return moments[among(moments, rest)].pack()

    found = [b""] * table.size
    for row in np.flatnonzero(has_gone).tolist():
        stock = stocks[codes[row]]
        place = stock.site, int(table.numbers[row])
        gone = stock.expired if expired is None else expired.get(place, b"")
        found[row] = beside_the_rest(int(runs[row]), stock.site, gone)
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
