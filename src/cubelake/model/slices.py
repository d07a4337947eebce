"""Sets of stored fields, as arrays.

A field's address is (volume, column, position). A slice is an int64 row that names
`count` fields of one column, `stride` positions apart, and the consecutive rows of
an answer that they fill.
"""

from dataclasses import dataclass

import numpy as np
import numpy.ma  # np.unique loads it on first use, which would stall a request for 0.1 s

from cubelake.model.arrays import Buffer, Flags, Ints, aranges, ramps, stride_starts

WIDTH = 6
VOLUME, COLUMN, POSITION, COUNT, STRIDE, ROW = range(WIDTH)
INT64 = np.dtype("<i8")
Address = tuple[int, int, int]
SLOT_POSITIONS = 1 << 13  # of each column of a stripe, for each volume that is sealed into it


def table_of(packed: Buffer, width: int = WIDTH) -> Ints:
    return np.frombuffer(packed, INT64).reshape(-1, width)


@dataclass(slots=True)
class FieldList:
    """Slices spelled out: each field's address, and the row of the answer that it fills."""

    volume: Ints
    column: Ints
    position: Ints
    row: Ints

    def __len__(self) -> int:
        return len(self.row)

    def __getitem__(self, which: Ints | Flags | slice) -> "FieldList":
        return FieldList(
            self.volume[which], self.column[which], self.position[which], self.row[which]
        )

    def address_keys(self) -> Ints:
        """One number for each column and position."""
        return self.column << 32 | self.position

    def addresses(self) -> list[Address]:
        return [
            *zip(self.volume.tolist(), self.column.tolist(), self.position.tolist(), strict=True)
        ]


def expand(slices: Ints) -> FieldList:
    counts = slices[:, COUNT]
    volume, column, position, row = slices.T[[VOLUME, COLUMN, POSITION, ROW]].repeat(counts, axis=1)
    ramp = ramps(counts)
    position += ramp * slices[:, STRIDE].repeat(counts)
    row += ramp
    return FieldList(volume, column, position, row)


def gather(fields: FieldList) -> Ints:
    """The reverse of `expand`."""
    volume, column, position, row = fields.volume, fields.column, fields.position, fields.row
    joined = (np.diff(volume) == 0) & (np.diff(column) == 0) & (np.diff(row) == 1)
    breaks = np.flatnonzero(~joined | (np.diff(position) <= 0)) + 1
    starts = np.union1d(stride_starts(position), breaks)
    counts = np.diff(starts, append=len(row))
    strides = np.maximum(position[starts + (counts > 1)] - position[starts], 1)
    columns = [volume[starts], column[starts], position[starts], counts, strides, row[starts]]
    return np.stack(columns, axis=1)


def slices_at(addresses: list[Address]) -> Ints:
    """Slices that put each address at the row of its place in the list."""
    volume, column, position = np.array(addresses, np.int64).reshape(-1, 3).T
    return gather(FieldList(volume, column, position, np.arange(len(addresses))))


def cut(slices: Ints, start: int, stop: int) -> Ints:
    """The part that fills rows [start, stop), of slices in row order with no gaps."""
    if start == slices.item(0, ROW) and stop == slices.item(-1, ROW) + slices.item(-1, COUNT):
        return slices.copy()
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
    return gather(FieldList(held[VOLUME], held[COLUMN], positions, rows))


def spans_of(rows: Ints) -> bytes:
    """Rows as int64 (first, count) pairs."""
    starts = np.flatnonzero(np.diff(rows, prepend=-2) != 1)
    return np.stack([rows[starts], np.diff(starts, append=len(rows))], axis=1).tobytes()


def rows_of(spans: Buffer) -> Ints:
    first, counts = table_of(spans, 2).T
    return aranges(first, counts)
