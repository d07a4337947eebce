"""Set operations on the packed timelines of one answer, each worked out once."""

from itertools import pairwise

import numpy as np

from cubelake.model.arrays import Flags, Ints, ramps
from cubelake.model.moments import Moments, ends_of
from cubelake.query.schedules.schedule import Schedule

# For timelines a < b: the rows of b that a was first to hold, and where a holds them.
Overlap = tuple[int, Ints, int, Ints]


class Timelines:
    """Thousands of variables share a handful of timelines, so results are kept by their bytes."""

    def __init__(self) -> None:
        self._moments = {b"": Moments(np.zeros(0, np.int64), np.zeros(0, np.int64))}
        self._overlaps: dict[tuple[bytes, ...], list[Overlap]] = {}
        self._unions: dict[tuple[bytes, ...], Moments] = {}
        self._schedules: dict[tuple[bytes, ...], Schedule] = {}

    def moments(self, packed: bytes) -> Moments:
        if packed not in self._moments:
            self._moments[packed] = Moments.unpack(packed)
        return self._moments[packed]

    def schedule(self, packed: tuple[bytes, ...]) -> Schedule:
        if packed not in self._schedules:
            self._schedules[packed] = Schedule.merged(frozenset(packed))
        return self._schedules[packed]

    def union(self, packed: tuple[bytes, ...]) -> Moments:
        """Ascending and distinct."""
        if packed not in self._unions:
            self._unions[packed] = united([self.moments(p) for p in set(packed)])
        return self._unions[packed]

    def overlaps(self, packed: tuple[bytes, ...]) -> list[Overlap]:
        if packed not in self._overlaps:
            self._overlaps[packed] = self._find_overlaps(packed)
        return self._overlaps[packed]

    def _find_overlaps(self, packed: tuple[bytes, ...]) -> list[Overlap]:
        ends = sorted(map(ends_of, filter(None, packed)))
        if all(earlier[1] < later[0] for earlier, later in pairwise(ends)):
            return []
        if len(set(packed)) == 1:  # as for whole copies
            rows = np.arange(len(self.moments(packed[0])))
            return [(0, rows, copy, rows) for copy in range(1, len(packed))]
        parts = [self.moments(p) for p in packed]
        order, fresh = _sort(_concatenate(parts))
        counts = [len(part) for part in parts]
        owner = np.repeat(np.arange(len(parts)), counts)
        row = ramps(np.array(counts))
        copies = order[~fresh]
        originals = order[fresh][np.cumsum(fresh) - 1][~fresh]
        pairs = owner[originals] * len(parts) + owner[copies]
        found = []
        for pair in np.unique(pairs).tolist():
            (a, b), these = divmod(pair, len(parts)), pairs == pair
            found.append((a, row[originals[these]], b, row[copies[these]]))
        return found


def united(parts: list[Moments], *, sort: bool = False) -> Moments:
    """Ascending and distinct. Each part must be so already, unless it is told to `sort` them."""
    parts = sorted(filter(len, parts), key=_start)
    if not parts:
        return Moments.of([])
    joined = _concatenate(parts) if len(parts) > 1 else parts[0]
    if _follow_each_other(parts) and not sort:
        return joined
    order, fresh = _sort(joined)
    return joined[order[fresh]]


def among(moments: Moments, others: Moments) -> Flags:
    if not (len(moments) and len(others)):
        return np.zeros(len(moments), bool)
    if np.array_equal(moments.base, others.base) and np.array_equal(moments.lead, others.lead):
        return np.ones(len(moments), bool)
    has_leads = moments.lead.any() or others.lead.any()
    sought, held = (own.sortable() if has_leads else own.base for own in (moments, others))
    known = np.sort(held, kind="stable")  # They are nearly always in order already.
    return known.take(known.searchsorted(sought), mode="clip") == sought


def _start(moments: Moments) -> int:
    return int(moments.base[0])


def _follow_each_other(parts: list[Moments]) -> bool:
    return all(a.base[-1] < b.base[0] for a, b in pairwise(parts))


def _concatenate(parts: list[Moments]) -> Moments:
    return Moments(np.concatenate([p.base for p in parts]), np.concatenate([p.lead for p in parts]))


def _sort(moments: Moments) -> tuple[Ints, np.ndarray]:
    """A stable order, and in that order which moments differ from the one before."""
    order = np.lexsort((moments.lead, moments.base))
    base, lead = moments.base[order], moments.lead[order]
    return order, np.concatenate([[True], (base[1:] != base[:-1]) | (lead[1:] != lead[:-1])])
