"""The series copy's values: strips of 16 cells, each with a record for every step."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cubelake.kernel import _native, blocks
from cubelake.kernel.extraction import StoredFields, checked_ranges
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Ints, aranges

STRIP_CELLS = 16
RUN_STEPS = 256
PIECE_CELLS = 256  # the usual spacing of a byte index
BAND_VALUES = 1 << 22  # rearranged at a time, which bounds the memory
BAND_CELLS = 1 << 14  # so that the ends of its strips stay in the processor's cache
SCALING = np.dtype("V16")
RUN_ENTRY = np.dtype([("offset", "<u8"), ("length", "<u4"), ("checksum", "<u4")])


class Survey(NamedTuple):
    status: NDArray[np.uint8]
    scalings: NDArray[np.void]
    cells: Ints  # 0 unless the status is OK


class Band(NamedTuple):
    entries: NDArray[np.void]  # a part of the directory
    place: int  # that of its first entry
    runs: memoryview  # valid until the next band is made
    status: NDArray[np.uint8]  # a field that is not OK was stored as all missing
    stop: int  # one past the last of the fields' cells so far


class Stored(NamedTuple):
    """What the kernel must know to read a segment."""

    fd: int
    seed: int
    directory: int  # its offset in the file
    scalings: bytes


class Strips(NamedTuple):
    """A selection of cells, as rows of a strip's number and a 16-bit set of its cells."""

    table: Ints
    cells: int
    stop: int  # one past the last cell


class Gathered(NamedTuple):
    tile: memoryview  # the rows of the OK slices only, in order
    status: NDArray[np.uint8]  # of each slice
    read_bytes: int


Slice = tuple[Stored, int, int, int]  # and the first step, count and stride


def survey(fields: StoredFields) -> Survey:
    """What the fields' index headers say."""
    count = len(fields.fds)
    found = Survey(np.empty(count, np.uint8), np.zeros(count, SCALING), np.zeros(count, np.int64))
    _native.survey(*fields, *found)
    return found


def count_runs(steps: int, cells: int) -> int:
    """The entries in a segment's directory."""
    return -(-cells // STRIP_CELLS) * -(-steps // RUN_STEPS)


def stored_cells(cells: int) -> int:
    """With those that hold a large field's block sums."""
    return blocks.planes_of(cells).stop if cells >= blocks.FEWEST_CELLS else cells


def bands(fields: StoredFields, cells: int, seed: int, offset: int) -> Iterator[Band]:
    """Rearrange a field a step into runs, which are to lie end to end from `offset` on."""
    steps = len(fields.fds)
    totals = blocks.Totals(steps, cells) if stored_cells(cells) > cells else None
    unit = blocks.LARGE if totals else PIECE_CELLS
    width = min(cells, BAND_CELLS, max(unit, BAND_VALUES // steps // unit * unit))
    room = np.empty(_native.band_capacity(steps, width), np.uint8)
    for start in range(0, cells, width):
        stop = min(cells, start + width)
        entries = np.empty(count_runs(steps, stop - start), RUN_ENTRY)
        status = np.empty(steps, np.uint8)
        small = np.zeros((3, steps, -((start - stop) // blocks.SMALL) * bool(totals)), np.uint32)
        place = start, stop, seed, offset
        length = _native.write_band(*fields, status, *place, room, entries, small)
        yield Band(entries, count_runs(steps, start), room[:length].data, status, stop)
        offset += length
        further = totals.add(start, small) if totals else []
        for first, integers in further + (totals.rest() if totals and stop == cells else []):
            entries, runs = _runs_of(integers, first, seed, offset)
            yield Band(entries, count_runs(steps, first), runs, status, stop)
            offset += len(runs)


def _runs_of(
    integers: NDArray[np.uint32], first: int, seed: int, offset: int
) -> tuple[NDArray[np.void], memoryview]:
    steps, cells = integers.shape
    padded = np.append(
        integers, np.zeros(STRIP_CELLS, np.uint32)
    )  # The kernel reads whole vectors.
    room = np.empty(_native.band_capacity(steps, cells), np.uint8)
    entries = np.empty(count_runs(steps, cells), RUN_ENTRY)
    length = _native.write_integers(padded, steps, cells, first, seed, offset, room, entries)
    return entries, room[:length].data


def runs_are_intact(seed: int, place: int, entries: NDArray[np.void], runs: Buffer) -> bool:
    """`entries` start at `place` in the directory, and `runs` where the first of them points."""
    return _native.runs_are_intact(seed, place, entries, runs)


def strips_of(ranges: ArrayLike) -> Strips:
    pairs = checked_ranges(ranges)
    if not len(pairs):
        return Strips(pairs, 0, 0)
    if len(pairs) == 1 and pairs[0, 0] + 1 == pairs[0, 1]:  # A point, by far the most common.
        number, cell = divmod(int(pairs[0, 0]), STRIP_CELLS)
        return Strips(np.array([[number, 0x8000 >> cell]], np.int64), 1, int(pairs[0, 1]))
    first = pairs[:, 0] // STRIP_CELLS
    counts = (pairs[:, 1] - 1) // STRIP_CELLS - first + 1
    numbers = aranges(first, counts)
    start, stop = (np.repeat(pairs, counts, axis=0).T - numbers * STRIP_CELLS).clip(0, STRIP_CELLS)
    distinct = np.flatnonzero(np.diff(numbers, prepend=-1))
    sets = np.add.reduceat((0x10000 >> start) - (0x10000 >> stop), distinct)
    table = np.column_stack([numbers[distinct], sets])
    return Strips(table, int((stop - start).sum()), int(pairs[-1, 1]))


def gather(slices: Sequence[Slice], strips: Strips) -> Gathered:
    """Cut the same cells from every slice of steps."""
    status = np.empty(len(slices), np.uint8)
    room, length, read_bytes = _native.gather(tuple(slices), strips.table, strips.cells, status)
    return Gathered(memoryview(room)[:length], status, read_bytes)
