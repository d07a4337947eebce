"""Regions as segments of cells, so that their size follows their outlines."""

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Floats, Ints
from cubelake.model.ranges import STOP, sizes_of

# Consecutive cells [start, stop) that each have this weight, in m², in one region.
SEGMENT = np.dtype([("region", "<i8"), ("start", "<i8"), ("stop", "<i8"), ("weight", "<f8")])
Segments = NDArray[np.void]  # sorted by region, then by start


def in_cells(segments: Segments, ranges: Ints, first: int) -> Segments:
    """From segments by their places in the ranges, whose first cell has the place `first`."""
    ends = first + sizes_of(ranges).cumsum()
    skipped = (ranges[:, STOP] - ends)[ends.searchsorted(segments["start"], "right")]
    return segments_of(
        segments["region"],
        segments["start"] + skipped,
        segments["stop"] + skipped,
        segments["weight"],
    )


def segments_of(region: Ints | int, start: Ints, stop: Ints, weight: Floats | float) -> Segments:
    segments = np.empty(len(start), SEGMENT)
    segments["region"], segments["weight"] = region, weight
    segments["start"], segments["stop"] = start, stop
    return segments
