"""Writing one sheet of cubes, and its block sums, to the scratch space in bounded memory."""

import contextlib
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from cubelake.kernel import OK, StoredFields, blocks
from cubelake.kernel.layers import (
    LAYER_ROWS,
    NO_CUBES,
    NO_WINDOWS,
    TILE_CELLS,
    CodedLayer,
    Layer,
    ReadAhead,
    Words,
    write_cube_chunks,
)
from cubelake.kernel.sheets import CCSDS, Records
from cubelake.model.arrays import Ints
from cubelake.sealed.errors import Unsealable
from cubelake.sealed.head import runs_in
from cubelake.sealed.write.scratch import Scratch, open_directly
from cubelake.sealed.write.sheets import SheetWriter, Written, large_planes, slab_width
from cubelake.sealed.write.tiles import NO_TABLE, Tiles

LARGE_BYTES = 8 << 20  # of a field, which is then written and read past the page cache
MOST_READ_AHEAD = 32  # fields of a sheet, each of which takes 7 MiB


class CubeWriter:
    """Takes each layer's cubes in the order of their tiles, and writes each whole piece."""

    def __init__(self, writer: SheetWriter, scratch: Scratch) -> None:
        self.sheet, self._writer, self._take = writer.sheet, writer, scratch.take
        self._waiting = [NO_CUBES] * int(runs_in(self.sheet))
        self._lengths: list[list[np.ndarray]] = [[] for _ in self._waiting]
        self._tiles_left = int(self.sheet["slots"]) // TILE_CELLS

    def add(self, layers: Sequence[CodedLayer]) -> None:
        for noted, layer in zip(self._lengths, layers, strict=True):
            noted.append(layer.lengths)
        waiting = [a.followed_by(b) for a, b in zip(self._waiting, layers, strict=True)]
        self._tiles_left -= len(layers[0].lengths)
        each, tiles = int(self.sheet["piece_cells"]) // TILE_CELLS, len(waiting[0].lengths)
        pieces = tiles // each if self._tiles_left else -(-tiles // each)
        whole, rest = zip(*(layer.split(pieces * each) for layer in waiting), strict=True)
        self._waiting = [CodedLayer(bytes(layer.cubes), layer.lengths) for layer in rest]
        if pieces:
            self._writer.add(write_cube_chunks(self._writer.next_slab(pieces), whole, self._take))
        if not self._tiles_left:
            self._writer.cube_lengths = list(map(np.concatenate, self._lengths))


class PlaneWriter:
    """Takes a plane's integers in the order of their cells, any number at a time."""

    def __init__(self, writer: SheetWriter, scratch: Scratch) -> None:
        self._cubes, self._scratch, self._done = CubeWriter(writer, scratch), scratch, 0
        self._waiting: Words = np.zeros((writer.sheet["rows"], 0), np.uint32)

    def add(self, integers: Words) -> None:
        sheet, waiting = self._cubes.sheet, np.hstack([self._waiting, integers])
        rows, cells = waiting.shape
        if self._done + cells < sheet["cells"]:
            cells -= cells % TILE_CELLS
        self._waiting = waiting[:, cells:]
        if not cells:
            return
        layer, coded = Layer(rows, cells), []
        tiles = range(self._done // TILE_CELLS, -(-(self._done + cells) // TILE_CELLS))
        for first in range(0, rows, LAYER_ROWS):
            layer.put(waiting[first : first + LAYER_ROWS, :cells], self._done)
            coded.append(layer.encode(sheet, NO_TABLE, tiles, self._scratch.workspace))
        self._cubes.add(coded)
        self._done += cells


class BlockSums:
    """Gathers the sums of a sheet's slabs, whose edges may fall inside a block, into its planes."""

    def __init__(self, planes: Sequence[SheetWriter], sheet: np.void, scratch: Scratch) -> None:
        self._planes = [PlaneWriter(writer, scratch) for writer in planes]
        self._cells, rows = int(sheet["cells"]), int(sheet["rows"])
        self._large = np.zeros((2, rows, -(-self._cells // blocks.LARGE)), np.int64)
        self._carried = np.zeros((2, rows), np.uint32)

    def add(self, small: Words, start: int, stop: int) -> None:
        """`small` is [sum or missing, row, block], of the blocks that these cells touch."""
        larger = (start // blocks.SMALL + np.arange(small.shape[2])) * blocks.SMALL // blocks.LARGE
        firsts = np.flatnonzero(np.diff(larger, prepend=-1))
        self._large[..., larger[firsts]] += np.add.reduceat(small, firsts, axis=2, dtype=np.int64)
        small[..., 0] += self._carried
        is_cut = bool(stop < self._cells and stop % blocks.SMALL)
        self._carried = small[..., -1] * np.uint32(is_cut)
        planes = [*small[..., : small.shape[2] - is_cut]]
        if stop == self._cells:
            planes += [plane.astype(np.uint32) for plane in large_planes(*self._large)]
        for writer, integers in zip(self._planes, planes, strict=False):
            writer.add(integers)


def write_cube_sheet(
    writers: Sequence[SheetWriter],
    tiles: Tiles,
    fields: StoredFields,
    headers: Records,
    scratch: Scratch,
) -> Written:
    """`writers` are those of a sheet and of its planes."""
    own, sheet = CubeWriter(writers[0], scratch), writers[0].sheet
    sums = BlockSums(writers[1:], sheet, scratch) if writers[1:] else None
    piece = int(sheet["piece_cells"])
    width = max(1, slab_width(sheet, headers) // piece) * piece
    cell_edges, tile_edges = _slab_edges(tiles, int(sheet["cells"]), width)
    layer = Layer(len(headers), int(np.diff(cell_edges).max()))
    greatest = np.zeros(len(headers), np.uint32)
    slabs = zip(pairwise(cell_edges), pairwise(tile_edges), strict=True)
    with _windows_of(fields, scratch.spare) as windows:
        for (start, stop), own_tiles in slabs:
            coded, small = [], []
            for first in range(0, len(headers), LAYER_ROWS):
                scratch.go_on()
                rows = slice(first, first + LAYER_ROWS)
                status = layer.read(fields.some(rows), start, stop, windows[rows])
                if (status != OK).any():
                    raise Unsealable(sheet["first_row"] + first + np.flatnonzero(status != OK))
                coded.append(layer.encode(sheet, tiles.table, range(*own_tiles), scratch.workspace))
                if sums:
                    small.append(layer.block_sums(greatest[first:]))
            own.add(coded)
            if sums:
                sums.add(np.concatenate(small, axis=1), start, stop)
    return Written(cell_edges, 8 * _data_bytes(headers)[None], greatest.astype(np.int64))


@contextlib.contextmanager
def _windows_of(fields: StoredFields, spare: memoryview) -> Iterator[Ints]:
    """There are none for fields that are better read through the page cache."""
    fds, ahead = fields.fds.tolist(), None
    with contextlib.ExitStack() as stack:
        if len(fds) <= MOST_READ_AHEAD and fields.message_lengths.max() >= LARGE_BYTES:
            opened = {fd: stack.enter_context(own) for fd in {*fds} if (own := open_directly(fd))}
            if opened.keys() == {*fds}:
                ahead = ReadAhead([opened[fd].fileno() for fd in fds], spare)
        yield ahead.windows if ahead else NO_WINDOWS


def _slab_edges(tiles: Tiles, cells: int, width: int) -> tuple[list[int], list[int]]:
    """In cells and in tiles. Each slab is whole belts, of about `width` cells."""
    belt_cells, belt_tiles = tiles.belts(cells)
    chosen = np.unique(belt_cells.searchsorted([*range(0, cells, max(width, 1)), cells]))
    return belt_cells[chosen].tolist(), belt_tiles[chosen].tolist()


def _data_bytes(headers: Records) -> Ints:
    """Of each message, that encoding its integers must give. Any others stay in its frame."""
    packed = headers["count"].astype(np.int64) * headers["bits"] // 8
    is_coded = (headers["kind"] == CCSDS) & (headers["count"] > 0) & (headers["bits"] > 0)
    return np.where(is_coded, headers["data_length"], packed)
