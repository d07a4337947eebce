"""Which announced rows belong to the answer: each key once, and only the keys asked for."""

from dataclasses import dataclass

import numpy as np

from cubelake.model.arrays import Ints, distinct
from cubelake.protocol.answer import Omission
from cubelake.query.match.candidates import VariableStock
from cubelake.query.match.table import SeriesTable
from cubelake.query.match.timelines import Timelines


@dataclass(frozen=True, slots=True, eq=False)
class Duplicate:
    """The same keys at two sites, row for row. Those of b are omitted from the answer."""

    site_a: str
    series_a: int
    rows_a: Ints
    site_b: str
    series_b: int
    rows_b: Ints


def series_rows(holding: VariableStock, rows: Ints) -> Ints:
    """From rows of a holding's timeline to rows of its series."""
    return rows if holding.rows is None else holding.rows[rows]


class RowLedger:
    """A row is omitted unless it is kept."""

    def __init__(self, table: SeriesTable, timelines: Timelines) -> None:
        self.duplicates: list[Duplicate] = []
        self._table, self._timelines = table, timelines
        self._whole = np.zeros(table.size, bool)
        self._some: list[tuple[Ints, Ints]] = []  # series, and the rows kept of each of them

    def keep(self, holdings: list[VariableStock], case: Ints) -> None:
        """Keep one copy of each key, in every group of the case."""
        by_variable: dict[object, list[VariableStock]] = {}
        for holding in holdings:
            if holding.timeline:
                by_variable.setdefault(holding.soft, []).append(holding)
        for copies in by_variable.values():
            self._keep_first_copies(copies, case)

    def _keep_first_copies(self, holdings: list[VariableStock], case: Ints) -> None:
        copied: dict[int, list[Ints]] = {}
        for a, rows_a, b, rows_b in self._timelines.overlaps(tuple(h.timeline for h in holdings)):
            copied.setdefault(b, []).append(rows_b)
            first, second = holdings[a], holdings[b]
            if first.site != second.site:  # within a site, the commit compared the bytes
                rows_a, rows_b = series_rows(first, rows_a), series_rows(second, rows_b)
                pairs = self._table.numbers[case[:, [first.place, second.place]]].tolist()
                self.duplicates += [
                    Duplicate(first.site, i, rows_a, second.site, j, rows_b) for i, j in pairs
                ]
        whole = []
        for at, holding in enumerate(holdings):
            if at not in copied and holding.rows is None:
                whole.append(holding.place)
                continue
            kept = np.ones(len(self._timelines.moments(holding.timeline)), bool)
            for rows in copied.get(at, []):
                kept[rows] = False
            if len(rows := np.flatnonzero(kept)):
                self._some.append((case[:, holding.place], series_rows(holding, rows)))
        self._whole[case[:, whole]] = True

    def omissions(self) -> list[Omission]:
        table = self._table
        delivers = np.array([bool(stock.timeline) for stock in table.stocks.values], bool)
        cut = np.flatnonzero(delivers[table.stocks.codes] & ~self._whole)
        if not len(cut):
            return []
        keepers: list[tuple[int, ...]] = [()] * table.size
        for at, (series, _) in enumerate(self._some):
            for row in series.tolist():
                keepers[row] += (at,)
        dropped: dict[tuple[int, ...], bytes | None] = {(): None}
        omitted = []
        for row, stock in zip(cut.tolist(), table.stocks.at(cut), strict=True):
            if (own := keepers[row]) not in dropped:
                kept = distinct(np.concatenate([self._some[at][1] for at in own]))
                rows = np.delete(np.arange(len(self._timelines.moments(stock.timeline))), kept)
                dropped[own] = rows.astype("<i8").tobytes() if len(kept) else None
            if dropped[own] != b"":
                omitted.append(Omission(stock.site, int(table.numbers[row]), dropped[own]))
        return omitted
