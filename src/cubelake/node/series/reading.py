"""Serves pieces from the series copy, where it has them and is the cheaper way."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cubelake import kernel
from cubelake.kernel import segments
from cubelake.kernel.segments import PIECE_CELLS, RUN_STEPS, STRIP_CELLS
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Ints
from cubelake.model.pieces import COUNT, table_of
from cubelake.node.disk import Disk
from cubelake.node.series.segment import SEGMENT_STEPS, Segment, Slot
from cubelake.node.volume import Volume

# What a warm core takes, in microseconds. A cold disk favours the copy further.
FIELD = 2.2  # through its byte index
FIELD_PIECE = 0.9  # and for each piece of it that is decoded
SLICE = 8.0  # of a segment
STRIP = 0.5  # of a slice
STORED_RECORD = 0.004  # read and checked, whether or not it is wanted
TAKEN_RECORD = 0.005

Piece = tuple[int, int, int, int, int, int]


class Served(NamedTuple):
    tile: Buffer  # empty if nothing was served
    spans: bytes
    read_bytes: int
    left: Ints  # the pieces for the byte index


class SeriesReading:
    """One Read call. Python runs once a segment here, never once a field."""

    def __init__(self, disk: Disk, ranges: bytes) -> None:
        self._disk = disk
        self._strips = segments.strips_of(table_of(ranges, 2))
        numbers = self._strips.table[:, 0] // (PIECE_CELLS // STRIP_CELLS)
        touched = 1 + int(np.count_nonzero(numbers[1:] - numbers[:-1]))
        self._field_cost = FIELD + FIELD_PIECE * touched
        self._taken: list[tuple[Segment, Piece]] = []
        self._slices: list[segments.Slice] = []
        self._left: list[Piece] = []

    def run(self, pieces: Ints) -> Served:
        least = self._cost(1, 1, 1)
        worthwhile = pieces[:, COUNT] * self._field_cost > least
        parts = [part for piece in pieces[worthwhile].tolist() for part in divide(*piece)]
        self._disk.series.announce(slot for slot, _ in parts)
        for slot, part in parts:
            segment = self._disk.series.segment(slot)
            volume = self._disk.volume(slot.volume) if segment else None
            if volume and segment and 0 < self._strips.stop <= segment.cells:
                self._take_usable(volume, segment, part)
            else:
                self._left.append(part)
        tile: Buffer = b""
        spans, read_bytes = [], 0
        if self._slices:
            tile, statuses, read_bytes = segments.gather(self._slices, self._strips)
            for (segment, piece), status in zip(self._taken, statuses.tolist(), strict=True):
                if status == kernel.OK:
                    spans.append((piece[-1], piece[COUNT]))
                else:
                    self._disk.series.report_damage(segment.slot, segment)
                    self._left.append(piece)
        self._disk.counters["series_fields"] += sum(count for _, count in spans)
        left = np.concatenate([pieces[~worthwhile], np.array(self._left, np.int64).reshape(-1, 6)])
        return Served(tile if spans else b"", np.array(spans, "<i8").tobytes(), read_bytes, left)

    def _cost(self, stored: int, count: int, runs: int) -> float:
        records = min(stored, runs * RUN_STEPS) * STORED_RECORD + count * TAKEN_RECORD
        return SLICE + len(self._strips.table) * (STRIP + records)

    def _take_usable(self, volume: Volume, segment: Segment, piece: Piece) -> None:
        number, column, position, count, stride, row = piece
        cover, first = segment.cover(volume), position % SEGMENT_STEPS
        take = self._take if cover.restated else self._take_if_cheaper
        if segment.skipped <= first and first + (count - 1) * stride < cover.unbroken:
            return take(segment, piece)
        usable = cover.usable[first::stride][:count]
        edges = [0, *(np.flatnonzero(usable[1:] != usable[:-1]) + 1).tolist(), count]
        for start, stop in itertools.pairwise(edges):
            part = (number, column, position + start * stride, stop - start, stride, row + start)
            if usable[start]:
                take(segment, part)
            else:
                self._left.append(part)

    def _take_if_cheaper(self, segment: Segment, piece: Piece) -> None:
        _, _, position, count, stride, _ = piece
        first = position % SEGMENT_STEPS - segment.skipped
        runs = (first + (count - 1) * stride) // RUN_STEPS - first // RUN_STEPS + 1
        if self._cost(len(segment.steps), count, runs) < count * self._field_cost:
            self._take(segment, piece)
        else:
            self._left.append(piece)

    def _take(self, segment: Segment, piece: Piece) -> None:
        _, _, position, count, stride, _ = piece
        first = position % SEGMENT_STEPS - segment.skipped
        self._taken.append((segment, piece))
        self._slices.append((segment.stored, first, count, stride))


def divide(
    number: int, column: int, position: int, count: int, stride: int, row: int
) -> Iterator[tuple[Slot, Piece]]:
    """Into the parts that lie in one slot each."""
    while count:
        at, first = divmod(position, SEGMENT_STEPS)
        now = min(count, (SEGMENT_STEPS - 1 - first) // stride + 1)
        yield Slot(number, column, at), (number, column, position, now, stride, row)
        position, count, row = position + now * stride, count - now, row + now
