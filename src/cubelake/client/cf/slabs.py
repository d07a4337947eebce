"""A variable's horizontal slabs, read so that memory stays bounded and no chunk is read twice."""

import math
import tempfile
from collections.abc import Callable, Iterator, Sequence
from itertools import product

import numpy as np
from numpy.typing import NDArray

from cubelake.client.cf.opening import Region
from cubelake.client.resources.scratch import scratch_folder
from cubelake.errors import TooLarge

BLOCK_VALUES = 1 << 21  # are read at once, unless one chunk or one slab has more
BLOCK_SLABS = 1024  # likewise, since HDF5 takes 6 kB for each chunk of a read
Slab = tuple[tuple[int, ...], NDArray]  # its place along the other axes, and its values


def slabs(
    read: Callable[[Region], NDArray], shape: Sequence[int], chunks: Sequence[int], outer: int
) -> Iterator[Slab]:
    """The first `outer` axes are time, level and so on, and the others are horizontal."""
    cells = math.prod(shape[outer:])
    whole = tuple(slice(0, size) for size in shape[outer:])
    at_once = min(BLOCK_VALUES // 4 // cells, BLOCK_SLABS)  # Only series gain from a whole block.
    for rows in _tiles(shape[:outer], chunks[:outer], at_once):
        along = [range(own.start, own.stop) for own in rows]
        count = math.prod(map(len, along))
        if count == 1 or count * cells <= BLOCK_VALUES:
            values = iter(read(rows + whole).reshape(count, cells))
        else:
            tiles = list(_tiles(shape[outer:], chunks[outer:], BLOCK_VALUES // count))
            pieces = (read(rows + tile) for tile in tiles)
            values = _through_a_file(pieces, tiles, count, shape[outer:])
        yield from zip(product(*along), values, strict=True)


def _tiles(shape: Sequence[int], chunks: Sequence[int], room: int) -> Iterator[Region]:
    """Boxes of whole chunks, each with about `room` places, or with one chunk."""
    sizes = list(chunks)
    for axis in reversed(range(len(shape))):
        sizes[axis] = min(shape[axis], sizes[axis] * max(1, room // math.prod(sizes)))
    along = (
        [slice(start, min(start + size, length)) for start in range(0, length, size)]
        for length, size in zip(shape, sizes, strict=True)
    )
    return product(*along)


def _through_a_file(
    pieces: Iterator[NDArray], tiles: list[Region], count: int, shape: Sequence[int]
) -> Iterator[NDArray]:
    """For chunks that hold long series of a few cells. Each piece is `count` rows of its tile."""
    with tempfile.TemporaryFile(dir=scratch_folder()) as file:
        kept = []
        for piece in pieces:
            kept.append((file.tell(), piece.dtype, piece.nbytes // count))
            try:
                file.write(np.ascontiguousarray(piece).data)
                file.flush()
            except OSError as error:
                where = f"{scratch_folder()}, which TMPDIR chooses"
                raise TooLarge(f"cannot keep values in {where}: {error.strerror}") from error
        at_once, kind = max(1, BLOCK_VALUES // math.prod(shape)), {own[1] for own in kept}
        for first in range(0, count, at_once):
            block = np.empty((min(at_once, count - first), *shape), np.result_type(*kind))
            for tile, (start, dtype, width) in zip(tiles, kept, strict=True):
                file.seek(start + first * width)
                part = block[:, *tile]
                part[...] = np.frombuffer(file.read(len(block) * width), dtype).reshape(part.shape)
            yield from block.reshape(len(block), -1)
