"""Takes the inside of regions from stored block sums, so that only their edges are read."""

from typing import NamedTuple

import numpy as np

from cubelake.kernel.blocks import FEWEST_CELLS, LARGE, SMALL
from cubelake.model.arrays import Ints
from cubelake.model.ranges import Segments
from cubelake.model.reduction import Reduction


class Split(NamedTuple):
    """Segments in no order, which together hold each of the given cells once."""

    edges: Segments  # of cells
    small: Segments  # of blocks
    large: Segments

    @property
    def values(self) -> int:
        """How many numbers are read of each field."""
        edges, small, large = (int((own["stop"] - own["start"]).sum()) for own in self)
        return edges + small + 2 * large


def may_use_blocks(reduction: Reduction, cells: int) -> bool:
    first = reduction.stages[0]
    return cells >= FEWEST_CELLS and first.over == "area" and {*first.statistics} <= {"mean", "sum"}


def split_segments(segments: Segments) -> Split:
    """`segments` are of cells."""
    edges, blocks = _in_blocks(segments, SMALL)
    return Split(edges, *_in_blocks(blocks, LARGE // SMALL))


def _in_blocks(segments: Segments, size: int) -> tuple[Segments, Segments]:
    """What is left at their ends, and the whole blocks between."""
    start, stop = segments["start"], segments["stop"]
    first, end = -(-start // size), stop // size
    whole = first < end
    left, right = np.where(whole, first * size, stop), np.where(whole, end * size, stop)
    ends = _between(segments, np.concatenate([start, right]), np.concatenate([left, stop]))
    return ends, _between(segments, first, end)


def _between(segments: Segments, starts: Ints, stops: Ints) -> Segments:
    """With these bounds, unless they are empty. The segments repeat if there are more."""
    at = (starts < stops).nonzero()[0]
    kept = segments.take(at % max(len(segments), 1))
    kept["start"], kept["stop"] = starts[at], stops[at]
    return kept
