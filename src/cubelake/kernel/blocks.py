"""Block sums: for large fields, the sum of the packed integers of each block of cells.

They are sealed with the field, in planes of their own. An area's sum then needs only the cells
along its outline.
"""

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Flags, Floats, Ints

SMALL, LARGE = 64, 4096  # cells in a block of each size
FEWEST_CELLS = 1 << 18  # of a field that has them
LOW_BITS = 16  # A large block's sum takes two cells.
VALUE_BITS = 53 - 24  # A weight takes the rest of a float64.


def units_of(scalings: NDArray[np.void]) -> Floats:
    """What 1 in a field's integers adds to its values."""
    return np.ldexp(1.0, scalings["binary_scale"].clip(-500, 500))


def are_exact(scalings: NDArray[np.void], greatest: Ints, constant: Flags) -> Flags:
    """Whether a field's sums give the very bits that adding each value times its weight does.

    They do if no value and no such product is rounded. So there must be no decimal scale, and
    all the values must fit in 29 bits above the lowest that the unit or the reference has.
    """
    reference, unit = scalings["reference"], units_of(scalings)
    mantissa, exponent = np.frexp(reference)
    digits = np.ldexp(np.nan_to_num(mantissa, posinf=0, neginf=0), 53).astype(np.int64)
    lowest = np.where(digits, np.ldexp(digits & -digits, exponent - 53), np.inf)
    lowest = np.where(greatest, np.minimum(lowest, unit), lowest)
    top = np.maximum(np.abs(reference), np.abs(reference + greatest * unit))
    plain = constant | (scalings["decimal_scale"] == 0)
    tame = (np.abs(scalings["binary_scale"]) < 500) & (np.abs(exponent) < 500)
    return plain & tame & (greatest < 2**32 // SMALL) & (top < lowest * 2.0**VALUE_BITS)
