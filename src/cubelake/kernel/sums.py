"""The fast way to the sums behind an area's mean."""

from typing import NamedTuple

import numpy as np

from cubelake.kernel import _native
from cubelake.model.arrays import Flags, Floats, Ints


class Entries(NamedTuple):
    """The cells of some regions. Those of region r are entries `bounds[r]` to `bounds[r + 1]`."""

    columns: Ints | None  # None if entry i is column i
    weights: Floats
    bounds: Ints


class Sums(NamedTuple):
    """Each is [term, row, region], and its two terms add up to the exact sum."""

    totals: Floats  # of value * weight
    areas: Floats  # of the weights
    hard: Flags  # rows whose terms are not finite or span over about 90 bits, and so are not summed


def region_sums(values: Floats, entries: Entries) -> Sums:
    """Over the cells of values[row, column] that are not NaN."""
    values = np.require(values, np.float64, ("C", "A"))
    weights = np.require(entries.weights, np.float64, ("C", "A"))
    bounds = np.require(entries.bounds, np.int64, ("C", "A"))
    (rows, width), count = values.shape, len(weights)
    if entries.columns is None:
        columns, fits = np.zeros(0, np.int32), count == width
    else:
        columns = entries.columns.astype(np.int32)
        fits = len(columns) == count and bool((columns.view(np.uint32) < width).all())
    if not fits or bounds[0] or bounds[-1] != count or (bounds[1:] < bounds[:-1]).any():
        raise ValueError("the entries do not fit the values")
    totals, areas = np.empty((2, 2, rows, len(bounds) - 1))
    sums = Sums(totals, areas, np.ones(rows, bool))
    if _native:  # Without it, every row is left to the slow way.
        _native.region_sums(values, width, columns, weights, bounds, np.empty(count), *sums)
    return sums
