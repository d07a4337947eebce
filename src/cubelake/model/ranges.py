"""The cells that a read takes from a grid, as ascending, disjoint rows of [start, stop).

Regions are segments of such cells, so that their size follows their outlines.
"""

import math

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Buffer, Floats, Ints, aranges

START, STOP = range(2)
# Consecutive cells [start, stop) that each have this weight, in m², in one region.
SEGMENT = np.dtype([("region", "<i8"), ("start", "<i8"), ("stop", "<i8"), ("weight", "<f8")])
Segments = NDArray[np.void]  # sorted by region, then by start


def as_ranges(packed: Buffer) -> Ints:
    return np.frombuffer(packed, "<i8").reshape(-1, 2)


def sizes_of(ranges: Ints) -> Ints:
    return ranges[:, STOP] - ranges[:, START]


def count_cells(ranges: Ints) -> int:
    if len(ranges) == 1:  # a point's, without NumPy's overhead
        return ranges.item(STOP) - ranges.item(START)
    return int(sizes_of(ranges).sum())


def cells_in(ranges: Ints) -> Ints:
    return aranges(ranges[:, START], sizes_of(ranges))


def band_near(wanted: float, cells: int) -> int:
    """How many of these cells to read together. Cubes may span rows, so it is never very few."""
    return min(cells, math.ceil(max(wanted, 12 * math.sqrt(cells)) / 256) * 256)


def ranges_between(ranges: Ints, start: int, stop: int) -> Ints:
    """Those that hold their cells from the `start`th up to the `stop`th."""
    ends = sizes_of(ranges).cumsum()
    first, last = ends.searchsorted([start + 1, stop])
    part = ranges[first : last + 1].copy()
    part[0, START] = ranges[first, STOP] - (ends[first] - start)
    part[-1, STOP] -= ends[last] - stop
    return part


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
