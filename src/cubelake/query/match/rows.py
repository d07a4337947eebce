"""Which announced rows belong to the answer: each key once, and only the keys asked for."""

from dataclasses import dataclass

import numpy as np

from cubelake.model.answer import Omission, Share
from cubelake.model.arrays import Ints
from cubelake.query.match.candidates import Holding
from cubelake.query.match.timelines import Timelines
from cubelake.query.selection import distinct


@dataclass(frozen=True, slots=True, eq=False)
class Twin:
    """The same keys at two sites, row for row. Those of b are omitted from the answer."""

    site_a: str
    series_a: int
    rows_a: Ints
    site_b: str
    series_b: int
    rows_b: Ints


def series_rows(holding: Holding, rows: Ints) -> Ints:
    """From rows of a holding's timeline to rows of its series."""
    return rows if holding.rows is None else holding.rows[rows]


class RowLedger:
    """A row is omitted unless it is kept."""

    def __init__(self, timelines: Timelines) -> None:
        self.twins: list[Twin] = []
        self._timelines = timelines
        self._whole: set[tuple[str, int]] = set()
        self._some: dict[tuple[str, int], list[Ints]] = {}

    def keep(self, holdings: list[Holding]) -> None:
        """Keep one copy of each key."""
        if len(holdings) == 1 and holdings[0].rows is None:
            self._whole.add(holdings[0][:2])
            return
        by_variable: dict[object, list[Holding]] = {}
        for holding in holdings:
            if holding.timeline:
                by_variable.setdefault(holding.soft, []).append(holding)
        for copies in by_variable.values():
            self._keep_first_copies(copies)

    def _keep_first_copies(self, holdings: list[Holding]) -> None:
        copied: dict[int, list[Ints]] = {}
        for a, rows_a, b, rows_b in self._timelines.overlaps(tuple(h.timeline for h in holdings)):
            copied.setdefault(b, []).append(rows_b)
            first, second = holdings[a], holdings[b]
            if first.site != second.site:  # within a site, the commit compared the bytes
                rows_a, rows_b = series_rows(first, rows_a), series_rows(second, rows_b)
                self.twins.append(Twin(*first[:2], rows_a, *second[:2], rows_b))
        for at, holding in enumerate(holdings):
            if at not in copied and holding.rows is None:
                self._whole.add(holding[:2])
                continue
            kept = np.ones(len(self._timelines.moments(holding.timeline)), bool)
            for rows in copied.get(at, []):
                kept[rows] = False
            self._some.setdefault(holding[:2], []).append(
                series_rows(holding, np.flatnonzero(kept))
            )

    def omissions(self, shares: list[Share]) -> list[Omission]:
        omitted = []
        for share in shares:
            for number, series in enumerate(share.series):
                timeline = share.timelines[series.timeline]
                if not timeline or (share.site, number) in self._whole:
                    continue
                some = self._some.get((share.site, number))
                kept = distinct(np.concatenate(some)) if some else np.zeros(0, np.int64)
                if not len(kept):
                    omitted.append(Omission(share.site, number))
                    continue
                rows = np.delete(np.arange(len(self._timelines.moments(timeline))), kept)
                if len(rows):
                    omitted.append(Omission(share.site, number, rows.astype("<i8").tobytes()))
        return omitted
