"""Regions as segments of cells, so that their size follows their outlines."""

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Floats, Ints

# Consecutive cells [start, stop) that each have this weight, in m², in one region.
SEGMENT = np.dtype([("region", "<i8"), ("start", "<i8"), ("stop", "<i8"), ("weight", "<f8")])
Segments = NDArray[np.void]  # sorted by region, then by start


def ranges_between(ranges: Ints, start: int, stop: int) -> Ints:
    """Of rows of [start, stop), those that hold the cells from the `start`th up to the `stop`th."""
    ends = np.cumsum(ranges[:, 1] - ranges[:, 0])
    first, last = ends.searchsorted([start + 1, stop])
    part = ranges[first : last + 1].copy()
    part[0, 0] = ranges[first, 1] - (ends[first] - start)
    part[-1, 1] -= ends[last] - stop
    return part


def in_cells(segments: Segments, ranges: Ints, first: int) -> Segments:
    """From segments by their places in the ranges, whose first cell has the place `first`."""
    ends = first + np.cumsum(ranges[:, 1] - ranges[:, 0])
    skipped = (ranges[:, 1] - ends)[ends.searchsorted(segments["start"], "right")]
    return segments_of(
        segments["region"],
        segments["start"] + skipped,
        segments["stop"] + skipped,
        segments["weight"],
    )


def segments_of(region: Ints | int, start: Ints, stop: Ints, weight: Floats | float) -> Segments:
    segments = np.empty(len(start), SEGMENT)
    segments["region"], segments["start"], segments["stop"], segments["weight"] = (
        region,
        start,
        stop,
        weight,
    )
    return segments
