"""Where a plan's fields lie: the slices behind its rows."""

from collections.abc import Iterator

import numpy as np

from cubelake.catalog.state.extents import AT, IN_COLUMN, IN_VOLUME
from cubelake.model.arrays import Ints
from cubelake.model.slices import COLUMN, POSITION, ROW, VOLUME, table_of

BYTES_A_TURN = 400_000  # of slices and extents
ROW_BYTES = 6 * 8  # of a slice, and of an extent
Taker = tuple[bytes, bytes, int, int]  # a series' cut slices, extents, column and first row


def slices_in_parts(takers: list[Taker]) -> Iterator[Ints]:
    """In row order. Each part is a short turn's work."""
    return map(_slices, _turns(takers))


def _turns(takers: list[Taker]) -> Iterator[list[Taker]]:
    start = size = 0
    for at, (slices, extents, _, _) in enumerate(takers, 1):
        size += len(slices) + len(extents)
        if size > BYTES_A_TURN or at == len(takers):
            yield takers[start:at]
            start, size = at, 0


def _slices(takers: list[Taker]) -> Ints:
    cuts, tracks, columns, rows = zip(*takers, strict=True)
    slices = table_of(b"".join(cuts)).copy()
    counts, lengths = np.array([list(map(len, cuts)), list(map(len, tracks))]) // ROW_BYTES
    first_extents, column, row = np.array([lengths.cumsum() - lengths, columns, rows]).repeat(
        counts, 1
    )
    extents = table_of(b"".join(tracks))[first_extents + slices[:, VOLUME]]
    slices[:, VOLUME] = extents[:, IN_VOLUME]
    slices[:, COLUMN] = extents[:, IN_COLUMN] + column
    slices[:, POSITION] += extents[:, AT]
    slices[:, ROW] += row
    return slices
