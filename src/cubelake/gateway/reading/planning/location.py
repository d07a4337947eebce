"""Where a plan's fields lie: from the extents of tracks to the slices behind its rows."""

import bisect
from collections.abc import Iterator

from cubelake.catalog.state.extents import EXTENT, FIRST
from cubelake.kernel.slices import Taker, of_extents
from cubelake.model.arrays import Ints
from cubelake.model.slices import WIDTH

BYTES_A_TURN = 400_000  # of extents


def within(track: bytes, start: int, stop: int) -> bytes:
    """The track's extents, clipped to the steps [start, stop). Only the outer two are decoded."""
    firsts = memoryview(track).cast("q")[FIRST::WIDTH]
    head = max(bisect.bisect_right(firsts, start) - 1, 0) * EXTENT.size
    tail = (bisect.bisect_left(firsts, stop) - 1) * EXTENT.size
    if tail <= head:
        return _clipped(track, head, start, stop) if tail == head else b""
    inner = track[head + EXTENT.size : tail]
    return b"".join([_clipped(track, head, start, stop), inner, _clipped(track, tail, start, stop)])


def _clipped(track: bytes, offset: int, start: int, stop: int) -> bytes:
    first, length, spacing, volume, column, at = EXTENT.unpack_from(track, offset)
    skipped = max(-((first - start) // spacing), 0)
    if (count := min(-((first - stop) // spacing), length) - skipped) <= 0:
        return b""
    first += skipped * spacing
    return EXTENT.pack(first, count, spacing if count > 1 else 1, volume, column, at + skipped)


def slices_in_parts(takers: list[Taker]) -> Iterator[Ints]:
    """In row order. Each part is a short turn's work."""
    start = size = 0
    for at, (extents, _, _) in enumerate(takers, 1):
        size += len(extents)
        if size > BYTES_A_TURN or at == len(takers):
            yield of_extents(takers[start:at])
            start, size = at, 0
