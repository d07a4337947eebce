"""Operations on ranges of cells."""

from collections.abc import Iterator

import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.ranges import START, STOP


def owners(counts: Ints) -> Ints:
    """For each value of `aranges`, the range that it belongs to."""
    return np.arange(len(counts)).repeat(counts)


def merge(starts: Ints, stops: Ints) -> tuple[Ints, Ints]:
    """The union of [start, stop) ranges, ascending and disjoint. Sorts its arguments."""
    starts.sort()
    stops.sort()
    opens = np.ones(len(starts) + 1, dtype=bool)
    opens[1:-1] = starts[1:] > stops[:-1]
    return starts[opens[:-1]], stops[opens[1:]]


def to_ranges(index: Ints) -> Ints:
    """Ascending distinct integers as rows of [start, stop)."""
    if len(index) == 1:  # the most common request
        return np.array([[index[0], index[0] + 1]])
    opens = np.ones(len(index) + 1, dtype=bool)
    opens[1:-1] = index[1:] - index[:-1] > 1
    ranges = np.empty((np.count_nonzero(opens) - 1, 2), dtype=np.int64)
    ranges[:, START] = index[opens[:-1]]
    ranges[:, STOP] = index[opens[1:]] + 1
    return ranges


def batches(count: int, size: int) -> Iterator[slice]:
    return (slice(start, start + size) for start in range(0, count, size))
