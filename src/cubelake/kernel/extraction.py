"""Cutting the same cells from a batch of stored fields."""

from collections.abc import Callable
from operator import sub
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cubelake.kernel import _native
from cubelake.model.ranges import START, STOP, count_cells

OK = 0
DAMAGED = 1  # unreadable, or not the bytes that were indexed: ask another copy
OPAQUE = 2  # only ecCodes decodes this field; its message has not been verified


class Extracted(NamedTuple):
    tile: bytes  # the OK rows only, in order
    status: NDArray[np.uint8]
    read_bytes: int


class StoredFields(NamedTuple):
    """Field i is the message at `offsets[i]` of the open file `fds[i]`, followed by its index."""

    fds: NDArray[np.int32]
    offsets: NDArray[np.int64]
    message_lengths: NDArray[np.int64]
    index_lengths: NDArray[np.int64]
    seals: NDArray[np.uint32]

    @classmethod
    def of(cls, *columns: ArrayLike) -> "StoredFields":
        types = (np.int32, np.int64, np.int64, np.int64, np.uint32)
        arrays = [np.array(*pair) for pair in zip(columns, types, strict=True)]
        if len({array.size for array in arrays}) != 1:
            raise ValueError("the arrays that describe the fields differ in length")
        return cls(*arrays)

    def some(self, which: NDArray[np.int64] | slice) -> "StoredFields":
        return StoredFields.of(*(column[which] for column in self))


def extract(
    fds: ArrayLike,
    offsets: ArrayLike,
    message_lengths: ArrayLike,
    index_lengths: ArrayLike,
    seals: ArrayLike,
    ranges: ArrayLike,
    words: bool = False,
) -> Extracted:
    """Cut `ranges`, ascending disjoint [start, stop) pairs of cells, from every field.

    Doubles are OPAQUE, unless the ranges are of their `words`: see `doubles_of`.
    """
    fields = StoredFields.of(fds, offsets, message_lengths, index_lengths, seals)
    pairs = checked_ranges(ranges)
    cells = count_cells(pairs)
    status = np.empty(fields.fds.size, np.uint8)
    tile, read_bytes, *_ = _native.extract(*fields, status, pairs, cells, words, True)
    return Extracted(tile, status, read_bytes)


def extract_all(fields: StoredFields, ranges: bytes) -> tuple[bytes, int, int, float] | None:
    """As `extract`, but out of turn, and None unless all are OK. The ranges must be checked ones.

    Gives the tile, the bytes that were read, and the reads that reached a disk and their seconds.
    """
    edges, status = memoryview(ranges).cast("q"), bytearray(len(fields.fds))
    if not all(sizes := list(map(sub, edges[1::2], edges[::2]))):
        return None
    done = _native.extract(*fields, status, ranges, sum(sizes), False, False)
    return None if any(status) else done


def checked_ranges(ranges: ArrayLike) -> NDArray[np.int64]:
    pairs = np.asarray(ranges, np.int64).reshape(-1, 2)
    edges = pairs.ravel()
    if edges.size and (edges[0] < 0 or edges[-1] >= 2**32 or (edges[1:] < edges[:-1]).any()):
        raise ValueError("ranges must be ascending, disjoint and within a field")
    return np.ascontiguousarray(pairs[pairs[:, START] < pairs[:, STOP]])


def read_in_turns(take_turn: Callable[[int, int], object], shows_cache: bool) -> None:
    """From now on, a read that would wait for the disk first takes a turn in its queue."""
    _native.read_in_turns(take_turn, shows_cache)
