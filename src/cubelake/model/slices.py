"""Sets of stored fields, as arrays.

A field's address is (volume, column, position). A slice is an int64 row that names
`count` fields of one column, `stride` positions apart, and the consecutive rows of
an answer that they fill.
"""

import numpy as np
import numpy.ma  # np.unique loads it on first use, which would stall a request for 0.1 s

from cubelake.model.arrays import Buffer, Ints, aranges, ramps, stride_starts

VOLUME, COLUMN, POSITION, COUNT, STRIDE, ROW = range(6)
Address = tuple[int, int, int]
SLOT_POSITIONS = 1 << 13  # of each column of a stripe, for each volume that is sealed into it


def table_of(packed: Buffer, width: int = 6) -> Ints:
    return np.frombuffer(packed, "<i8").reshape(-1, width)


def expand(slices: Ints) -> Ints:
    """(volume, column, position, row), each with a value for every field."""
    fields = np.repeat(slices.T[[VOLUME, COLUMN, POSITION, ROW]], slices[:, COUNT], axis=1)
    ramp = ramps(slices[:, COUNT])
    fields[2] += ramp * np.repeat(slices[:, STRIDE], slices[:, COUNT])
    fields[3] += ramp
    return fields


def gather(fields: Ints) -> Ints:
    """The reverse of `expand`."""
    volume, column, position, row = fields
    joined = (np.diff(volume) == 0) & (np.diff(column) == 0) & (np.diff(row) == 1)
    breaks = np.flatnonzero(~joined | (np.diff(position) <= 0)) + 1
    starts = np.union1d(stride_starts(position), breaks)
    counts = np.diff(starts, append=len(row))
    strides = np.maximum(position[starts + (counts > 1)] - position[starts], 1)
    columns = [volume[starts], column[starts], position[starts], counts, strides, row[starts]]
    return np.stack(columns, axis=1)


def slices_at(addresses: list[Address]) -> Ints:
    """Slices that put each address at the row of its place in the list."""
    table = np.array(addresses, np.int64).reshape(-1, 3)
    return gather(np.vstack([table.T, np.arange(len(table))]))


def cut(slices: Ints, start: int, stop: int) -> Ints:
    """The part that fills rows [start, stop), of slices in row order with no gaps."""
    first, last = np.searchsorted(slices[:, ROW], [start + 1, stop])
    part = slices[first - 1 : last].copy()
    skipped = start - part[0, ROW]
    part[0, POSITION] += skipped * part[0, STRIDE]
    part[0, COUNT] -= skipped
    part[0, ROW] = start
    part[-1, COUNT] = min(part[-1, COUNT], stop - part[-1, ROW])
    return part


def picked(slices: Ints, rows: Ints) -> Ints:
    """The part that fills these ascending rows, of slices in row order."""
    if rows[-1] - rows[0] == len(rows) - 1:
        return cut(slices, int(rows[0]), int(rows[-1]) + 1)
    held = slices[slices[:, ROW].searchsorted(rows, "right") - 1].T
    positions = held[POSITION] + (rows - held[ROW]) * held[STRIDE]
    return gather(np.stack([held[VOLUME], held[COLUMN], positions, rows]))


def spans_of(rows: Ints) -> bytes:
    """Rows as int64 (first, count) pairs."""
    starts = np.flatnonzero(np.diff(rows, prepend=-2) != 1)
    return np.stack([rows[starts], np.diff(starts, append=len(rows))], axis=1).tobytes()


def rows_of(spans: Buffer) -> Ints:
    first, counts = table_of(spans, 2).T
    return aranges(first, counts)
