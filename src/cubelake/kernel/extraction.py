"""Cutting the same cells from a batch of stored fields."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cubelake.kernel import _native

OK = 0
DAMAGED = 1  # unreadable, or not the bytes that were indexed: ask another copy
OPAQUE = 2  # only ecCodes decodes this field; its message has not been verified


class Extraction(NamedTuple):
    tile: bytes  # the OK rows only, in order
    status: NDArray[np.uint8]
    read_bytes: int


def extract(
    fds: ArrayLike,
    offsets: ArrayLike,
    message_lengths: ArrayLike,
    index_lengths: ArrayLike,
    seals: ArrayLike,
    ranges: ArrayLike,
) -> Extraction:
    """Cut `ranges`, ascending disjoint [start, stop) pairs of cells, from every field.

    Field i is the message at `offsets[i]` of the open file `fds[i]`, directly
    followed by its index.
    """
    fields = (
        np.require(fds, np.int32, ("C", "A")),
        np.require(offsets, np.int64, ("C", "A")),
        np.require(message_lengths, np.int64, ("C", "A")),
        np.require(index_lengths, np.int64, ("C", "A")),
        np.require(seals, np.uint32, ("C", "A")),
    )
    if len({column.size for column in fields}) != 1:
        raise ValueError("the arrays that describe the fields differ in length")
    pairs = _checked_ranges(ranges)
    cells = int((pairs[:, 1] - pairs[:, 0]).sum())
    status = np.empty(fields[0].size, np.uint8)
    tile, read_bytes = _native.extract(*fields, pairs, cells, status)
    return Extraction(tile, status, read_bytes)


def _checked_ranges(ranges: ArrayLike) -> NDArray[np.int64]:
    pairs = np.asarray(ranges, np.int64).reshape(-1, 2)
    edges = pairs.ravel()
    if edges.size and (edges[0] < 0 or edges[-1] >= 2**32 or (edges[1:] < edges[:-1]).any()):
        raise ValueError("ranges must be ascending, disjoint and within a field")
    return np.ascontiguousarray(pairs[pairs[:, 0] < pairs[:, 1]])
