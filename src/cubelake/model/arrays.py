"""Array types, and runs of integers made without a Python loop."""

from collections.abc import Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Buffer = bytes | bytearray | memoryview
Ints = NDArray[np.int64]
Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
Number = TypeVar("Number", bound=np.number)


def ramps(counts: Ints) -> Ints:
    """0..n-1 for each n of `counts`, end to end."""
    return aranges(0, counts)


def aranges(first: Ints | int, counts: Ints) -> Ints:
    """The runs first, first + 1, ... of `counts` values each, end to end."""
    values = (first + counts - counts.cumsum()).repeat(counts)
    values += np.arange(len(values))
    return values


def end_to_end(arrays: Sequence[NDArray[Number]]) -> NDArray[Number]:
    """As np.concatenate, but one array is not copied."""
    return arrays[0] if len(arrays) == 1 else np.concatenate(arrays)


def distinct(values: NDArray[Number]) -> NDArray[Number]:
    """The values once each, ascending. np.unique takes 80 times as long if nearly in order."""
    if (values[1:] > values[:-1]).all():
        return values.copy()
    values = np.sort(values, kind="stable")
    return values[np.concatenate([[True], values[1:] != values[:-1]])]


def without(values: NDArray[Number], others: NDArray[Number]) -> NDArray[Number]:
    """As np.setdiff1d, at the speed of `distinct`."""
    values, others = distinct(values), distinct(others)
    if not len(others):
        return values
    first = values.searchsorted(others[0])
    if np.array_equal(values[first : first + len(others)], others):  # as when nothing is lacking
        return np.delete(values, slice(first, first + len(others)))
    return values[others.take(others.searchsorted(values), mode="clip") != values]


def changes(*columns: Ints) -> Ints:
    """Where each stretch begins in which equally long columns keep their values."""
    differs = np.zeros(len(columns[0]), bool)
    differs[:1] = True
    for column in columns:
        differs[1:] |= column[1:] != column[:-1]
    return differs.nonzero()[0]


def lengths_from(starts: Ints, end: int) -> Ints:
    """The lengths of the stretches from each start to the next, and from the last to `end`."""
    lengths = np.empty_like(starts)
    lengths[:-1], lengths[-1:] = starts[1:], end
    lengths -= starts
    return lengths


def stride_starts(*columns: Ints) -> Ints:
    """Where to cut equally long columns so that each slice has one stride in every column."""
    count = len(columns[0])
    if count < 3:
        return np.zeros(min(count, 1), np.int64)
    bends = np.zeros(count - 2, bool)
    for column in columns:
        strides = column[1:] - column[:-1]
        bends |= strides[1:] != strides[:-1]
    if not len(at := bends.nonzero()[0]):
        return np.zeros(1, np.int64)
    # A jump bends twice in a row, and needs only one cut.
    index = np.arange(len(at))
    chain_start = np.maximum.accumulate(np.where(np.diff(at, prepend=-2) > 1, index, 0))
    return np.concatenate([[0], at[(index - chain_start) % 2 == 0] + 2])
