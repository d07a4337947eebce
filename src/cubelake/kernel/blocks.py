"""Block sums: for large fields, the sum of the packed integers of each block of cells.

They are stored as further cells of the field, after the real ones, in planes that each start
a strip. An area's sum then needs only the cells along its outline.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Flags, Floats, Ints

SMALL, LARGE = 64, 4096  # cells in a block of each size
FEWEST_CELLS = 1 << 18  # of a field that has them
LOW_BITS = 16  # A large block's sum takes two cells.
SCALING = np.dtype(
    {
        "names": ["reference", "binary_scale", "decimal_scale", "constant"],
        "formats": ["<f8", "<i2", "<i2", "?"],
        "itemsize": 16,
    }
)
_STRIP = 16
_VALUE_BITS = 53 - 24  # A weight takes the rest of a float64.


class Planes(NamedTuple):
    """The first cell of each."""

    sums: int  # of small blocks
    missing: int  # the cells of each that are
    highs: int  # of large blocks' sums
    lows: int
    large_missing: int
    summary: int  # two cells: the field's greatest integer, and whether any cell is missing
    stop: int


def planes_of(cells: int) -> Planes:
    small, large = -(-cells // SMALL), -(-cells // LARGE)
    lengths = np.array([cells, small, small, large, large, large, 2])
    return Planes(*(-(-lengths // _STRIP) * _STRIP).cumsum().tolist())


class Totals:
    """Gathers the large blocks and the summary, as the small blocks of each band come in."""

    def __init__(self, steps: int, cells: int) -> None:
        self.planes = planes_of(cells)
        self._large = np.zeros((3, steps, -(-cells // LARGE)), np.uint32)
        self._summary = np.zeros((steps, 2), np.uint32)

    def add(self, start: int, small: NDArray[np.uint32]) -> list[tuple[int, NDArray[np.uint32]]]:
        """`small` is [sum, missing or greatest, step, block]. Returns what to store, and where."""
        sums, missing, greatest = small
        firsts = np.arange(0, sums.shape[1], LARGE // SMALL)
        large = np.add.reduceat(small[:2], firsts, axis=2, dtype=np.int64)
        own = self._large[:, :, start // LARGE :][:, :, : len(firsts)]
        own[:] = *np.divmod(large[0], 1 << LOW_BITS), large[1]
        found = np.stack([greatest.max(axis=1), large[1].any(axis=1)], axis=1)
        np.maximum(self._summary, found, out=self._summary)
        at = start // SMALL
        return [(self.planes.sums + at, sums), (self.planes.missing + at, missing)]

    def rest(self) -> list[tuple[int, NDArray[np.uint32]]]:
        return list(zip(self.planes[2:6], [*self._large, self._summary], strict=True))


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
    return plain & tame & (greatest < 2**32 // SMALL) & (top < lowest * 2.0**_VALUE_BITS)
