"""Set operations on the packed timelines of one answer, each worked out once."""

from functools import reduce
from itertools import pairwise

import numpy as np

from cubelake.model.arrays import Flags, Ints, ramps
from cubelake.model.moments import Moments
from cubelake.query.completeness.cadence import Cadence

# For timelines a < b: the rows of b that a was first to hold, and where a holds them.
Overlap = tuple[int, Ints, int, Ints]


class Timelines:
    """Thousands of variables share a handful of timelines, so results are kept by their bytes."""

    def __init__(self) -> None:
        self._moments = {b"": Moments(np.zeros(0, np.int64), np.zeros(0, np.int64))}
        self._overlaps: dict[tuple[bytes, ...], list[Overlap]] = {}
        self._unions: dict[tuple[bytes, ...], Moments] = {}
        self._cadences: dict[tuple[bytes, ...], Cadence] = {(): Cadence()}

    def moments(self, packed: bytes) -> Moments:
        if packed not in self._moments:
            self._moments[packed] = Moments.unpack(packed)
        return self._moments[packed]

    def cadence(self, packed: tuple[bytes, ...]) -> Cadence:
        if packed not in self._cadences:
            self._cadences[packed] = reduce(Cadence.merge, map(Cadence.unpack, set(packed)))
        return self._cadences[packed]

    def union(self, packed: tuple[bytes, ...]) -> Moments:
        """Ascending and distinct."""
        if packed not in self._unions:
            self._unions[packed] = self._unite(packed)
        return self._unions[packed]

    def _unite(self, packed: tuple[bytes, ...]) -> Moments:
        parts = sorted((self.moments(p) for p in set(packed) if p), key=_start)
        if len(parts) < 2:
            return parts[0] if parts else self.moments(b"")
        joined = _concatenate(parts)
        if _follow_each_other(parts):
            return joined
        order, fresh = _sort(joined)
        return joined[order[fresh]]

    def scattered(self, packed: tuple[bytes, ...]) -> Moments:
        """As `union`, of timelines that are in no order themselves."""
        joined = self.moments(b"".join(sorted(set(packed))))
        if len(joined) < 2:
            return joined
        order, fresh = _sort(joined)
        return joined[order[fresh]]

    def overlaps(self, packed: tuple[bytes, ...]) -> list[Overlap]:
        if packed not in self._overlaps:
            self._overlaps[packed] = self._find_overlaps(packed)
        return self._overlaps[packed]

    def _find_overlaps(self, packed: tuple[bytes, ...]) -> list[Overlap]:
        if len(packed) < 2:
            return []
        parts = [self.moments(p) for p in packed]
        if _follow_each_other(sorted(filter(len, parts), key=_start)):
            return []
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


def among(moments: Moments, others: Moments) -> Flags:
    if not (len(moments) and len(others)):
        return np.zeros(len(moments), bool)
    if np.array_equal(moments.base, others.base) and np.array_equal(moments.lead, others.lead):
        return np.ones(len(moments), bool)
    if not (moments.lead.any() or others.lead.any()):
        return np.isin(moments.base, others.base)
    # As complex numbers they are exact, and something that NumPy can sort.
    return np.isin(moments.base + 1j * moments.lead, others.base + 1j * others.lead)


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
