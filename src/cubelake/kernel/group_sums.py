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


def term_sums(
    values: Floats,
    rows: Ints,
    factors: Floats,
    starts: Ints,
    beyond: tuple[float, float] = (0, 0),
    *,
    rounded: bool,
) -> Floats | None:
    """As `group_sums` of those rows times their factors, which are never made as an array.

    With `beyond`, a side of 1 or -1 and a limit, it takes each value's excess on that side.
    None if a sum needs more than two terms. With `rounded`, they are added up.
    """
    values, bounds = np.require(values, np.float64, ("C", "A")), np.append(starts, len(rows))
    rows, factors = np.array(rows, np.int64), np.array(factors, np.float64)
    fits = len(rows) == len(factors) and 0 <= rows.min() <= rows.max() < len(values)
    if not fits or bounds[0] < 0 or (bounds[1:] < bounds[:-1]).any():
        raise ValueError("the runs do not fit the values")
    out = np.empty((2 - rounded, len(starts), *values.shape[1:]))
    given = values, values[0].size, rows, factors, *beyond, bounds, rounded, out
    return out if _native and _native.term_sums(*given) else None
