"""Predicts the packed bits of a message in complex packing from its values."""

import math

import numpy as np

from cubelake.kernel import _native
from cubelake.model.arrays import Floats, Ints

WIDEST = 32


def toggle(
    bits: memoryview,
    values: Floats,
    groups: Ints,
    scaling: tuple[float, int, int],
    differences: tuple[int, int],
) -> bool:
    """Applies the prediction by exclusive or. False if another machine might predict otherwise.

    `groups` are rows of reference, width and length, and `differences` their least and order.
    """
    groups, (reference, binary_scale, decimal_scale) = np.ascontiguousarray(groups), scaling
    _, widths, lengths = groups.T
    fit = groups.min() >= 0 and widths.max() <= WIDEST and lengths.max() <= len(values)
    if not (fit and lengths.sum() == len(values) and widths @ lengths <= 8 * len(bits)):
        raise ValueError("the groups do not fit the values")
    scales = reference, 10.0**decimal_scale, math.ldexp(1, -binary_scale)
    values = np.ascontiguousarray(values, np.float64)
    return _native.toggle_groups(bits, values, groups, *scales, *differences)
