"""The fast way to the exact sums over groups of rows."""

import numpy as np

from cubelake.kernel import _native
from cubelake.model.arrays import Floats, Ints

TERMS = 3


def group_sums(values: Floats, starts: Ints, *, squares: bool) -> Floats | None:
    """[term, group, ...] of the rows from each of `starts` up to the next, or of their squares.

    None if a value is not tame, or a sum has more digits than three terms hold.
    """
    values, bounds = np.require(values, np.float64, ("C", "A")), np.append(starts, len(values))
    if bounds[0] < 0 or (bounds[1:] < bounds[:-1]).any():
        raise ValueError("the runs do not fit the values")
    out = np.zeros((TERMS, len(starts), *values.shape[1:]))
    if not (_native and _native.group_sums(values, values[0].size, bounds, squares, out)):
        return None
    return out[: 3 if out[2].any() else 2 if out[1].any() else 1]
