"""Layers of cubes, as the kernel writes them for `cubelake.sealed`. docs/cubes.md has the words."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.host import buffers
from cubelake.kernel import _native, blocks
from cubelake.kernel.extraction import StoredFields
from cubelake.kernel.sheets import SLACK, Chunks, Slab, address_of
from cubelake.model.arrays import Buffer, Ints

TILE_CELLS = LAYER_ROWS = 32
MOST_LAYERS = 64  # of a sheet, as in cube_runs.h
NO_TILES, TILES_IN_LINE, TILES_NESTED, TILES_OF_ROWS = range(4)
RUN_HEADER_BYTES = 8
CHUNK_GRAIN = 64  # A chunk of cubes is padded to a multiple of this.
ENCODER_BYTES = 2112  # of the state in which a row's restoring goes on from one range to the next
# As in fields/pieces.h: the bytes that each of a field's windows reads at a time, and serves.
WINDOWS = np.array([(4096, 1024), (1024, 16), (1024, 272), (128, 16)]) << 10
NO_WINDOWS: Ints = np.zeros(0, np.int64)

Words = NDArray[np.uint32]


class CodedLayer(NamedTuple):
    """The cubes of consecutive tiles, each after its length in two bytes."""

    cubes: Buffer
    lengths: NDArray[np.uint16]  # of each, with those two

    def split(self, tiles: int) -> tuple["CodedLayer", "CodedLayer"]:
        cubes, size = memoryview(self.cubes), int(self.lengths[:tiles].sum(dtype=np.int64))
        first = CodedLayer(cubes[:size], self.lengths[:tiles])
        return first, CodedLayer(cubes[size:], self.lengths[tiles:])

    def followed_by(self, later: "CodedLayer") -> "CodedLayer":
        if not len(self.lengths):
            return later
        cubes = buffers.joined([memoryview(self.cubes), memoryview(later.cubes)])
        return CodedLayer(cubes, np.concatenate([self.lengths, later.lengths]))


NO_CUBES = CodedLayer(b"", np.zeros(0, np.uint16))


class ReadAhead:
    """Lets large fields be read side by side, in long transfers that go past the page cache."""

    def __init__(self, direct_fds: Sequence[int], spare: memoryview) -> None:
        """Takes each field's file, open for direct reads, and whole pages that it may use."""
        sizes = (WINDOWS.sum(axis=1) + buffers.PAGE).repeat(len(direct_fds))
        self._room = spare if len(spare) >= sizes.sum() else buffers.take_pages(int(sizes.sum()))
        starts = (sizes.cumsum() - sizes).reshape(len(WINDOWS), -1).T
        self.windows: Ints = np.zeros((*starts.shape, 6), np.int64)
        self.windows[..., 0] = np.array(direct_fds)[:, None]
        self.windows[..., 1] = address_of(self._room) + starts
        self.windows[..., 2:4] = WINDOWS


class Layer:
    """The integers of some consecutive cells of up to 32 fields. It is filled again and again."""

    def __init__(self, most_rows: int, most_cells: int) -> None:
        # Rows that are a power of two apart would all fall into the same few sets of the cache.
        stride = -(-(most_cells + 8) // 32) * 32 + 16
        self._integers = np.zeros((-(-min(most_rows, LAYER_ROWS) // 8) * 8, stride), np.uint32)
        self._present = np.zeros(stride, np.uint32)
        self._start = self._stop = self._rows = 0

    def read(
        self, fields: StoredFields, start: int, stop: int, windows: Ints = NO_WINDOWS
    ) -> NDArray[np.uint8]:
        """Fills it through the fields' byte indexes, and returns each field's status."""
        self._move(len(fields.fds), start, stop)
        status = np.empty(self._rows, np.uint8)
        _native.read_layer(self._arguments(), *fields, status, windows)
        return status

    def put(self, integers: Words, start: int) -> None:
        """Fills it with [row, cell], of which none is missing."""
        rows, cells = integers.shape
        self._move(rows, start, start + cells)
        self._integers[:rows, :cells], self._present[:cells] = integers, (1 << rows) - 1

    def block_sums(self, greatest: Words) -> Words:
        """[sum or missing, row, block], for the blocks that its cells touch.

        It also raises each row's `greatest` integer.
        """
        count = -(-self._stop // blocks.SMALL) - self._start // blocks.SMALL
        sums = np.empty((2, self._rows, count), np.uint32)
        _native.sum_layer(self._arguments(), sums, greatest[: self._rows])
        return sums

    def encode(self, sheet: np.void, table: Words, tiles: range, workspace: object) -> CodedLayer:
        """`tiles` must be just those of its cells."""
        lengths = np.empty(len(tiles), np.uint16)
        cubes = _native.encode_layer(
            self._arguments(), sheet.tobytes(), table, tiles.start, lengths, workspace, buffers.take
        )
        return CodedLayer(cubes, lengths)

    def _move(self, rows: int, start: int, stop: int) -> None:
        if not (0 < rows <= len(self._integers) and 0 < stop - start <= len(self._present) - 8):
            raise ValueError("the cells or the rows do not fit the layer")
        self._rows, self._start, self._stop = rows, start, stop

    def _arguments(self) -> tuple[int, int, int, int, Words, Words]:
        stride = len(self._present)
        return self._start, self._stop, self._rows, stride, self._integers, self._present


def padded(lengths: Words) -> Words:
    """The lengths of chunks whose runs take so many bytes."""
    return lengths + -lengths % np.uint32(CHUNK_GRAIN)


def tiles_in(slab: Slab) -> range:
    piece, slots = int(slab.sheet["piece_cells"]), int(slab.sheet["slots"])
    first = slab.first_piece * piece
    return range(first // TILE_CELLS, min(first + slab.pieces * piece, slots) // TILE_CELLS)


def write_cube_chunks(
    slab: Slab, layers: Sequence[CodedLayer], take: Callable[[int], memoryview]
) -> Chunks:
    """`layers` are the cubes of just the slab's pieces, for each layer of its sheet."""
    tiles = len(tiles_in(slab))
    lengths = [np.ascontiguousarray(layer.lengths, np.uint16) for layer in layers]
    sizes = [int(own.sum(dtype=np.int64)) for own in lengths]
    own = slab.arguments()
    fits = sizes == [memoryview(layer.cubes).nbytes for layer in layers]
    if not fits or [len(one) for one in lengths] != [tiles] * own[-1].shape[1]:
        raise ValueError("the cubes are not those of the slab")
    addresses = np.array(
        [(address_of(a.cubes), b.ctypes.data) for a, b in zip(layers, lengths, strict=True)]
    )
    run_ends = own[-1]
    framing = RUN_HEADER_BYTES * run_ends.size + CHUNK_GRAIN * slab.pieces
    data = take(sum(sizes) + framing + SLACK)
    _native.write_cube_chunks(*own, addresses, data)
    return Chunks(data[: run_ends[:, -1].sum()], run_ends)


def find_cubes(slab: Slab, chunks: Ints, tiles: range, places: Mapping[int, Ints]) -> bool:
    """Fills in, for some layers, the address of each tile's cube. False if those are damaged.

    `chunks` are rows of address and length.
    """
    *own, run_ends = slab.arguments()
    held, rooms = tiles_in(slab), np.zeros(run_ends.shape[1], np.int64)
    is_held = held.start <= tiles.start and tiles.stop <= held.stop and len(chunks) == slab.pieces
    for number, room in places.items():
        if len(room) != len(tiles) or not is_held:
            raise ValueError("the tiles are not those of the slab")
        rooms[number] = room.ctypes.data
    return _native.find_cubes(*own, chunks, tiles.start, tiles.stop, rooms)


def copy_cubes(slab: Slab, cubes: Ints, lengths: NDArray[np.uint16], chunks: Ints) -> bool:
    """Makes the slab's chunks from the addresses and lengths of its cubes, as [layer, tile].

    `chunks` are rows of address and length. False if any length turns out to be wrong.
    """
    *own, run_ends = slab.arguments()
    shape = run_ends.shape[1], len(tiles_in(slab))
    if (cubes.shape, lengths.shape, len(chunks)) != (shape, shape, slab.pieces):
        raise ValueError("the cubes are not those of the slab")
    return _native.copy_cubes(*own, cubes, lengths, chunks)


def block_checksums(data: Buffer, block: int) -> bytes:
    """Four bytes for each block: its CRC-32C."""
    return _native.block_checksums(data, block)
