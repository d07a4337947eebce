"""The benchmark's grids. Each stands in for a grid of 50 million cells in the same order."""

from typing import Literal

import numpy as np

from cubelake.grib.synthetic.fields import GridKeys, healpix
from cubelake.model.arrays import Ints

Order = Literal["nested", "rows"]
TRUE_CELLS = 12 * 2048**2
TRUE_COLUMNS, SPACING = 10_000, 0.036  # of a global latitude-longitude grid of that size
FEWEST_ROWS = 45  # A full basin just fits.


def grid_keys(order: Order, nside: int) -> GridKeys:
    """In rows it is a strip along the equator, so that rows are long, as a true-size grid's are."""
    if order == "nested":
        return healpix(nside)
    rows, columns = _strip(nside)
    north = SPACING * (rows // 2)
    return (
        ("Ni", columns),
        ("Nj", rows),
        ("numberOfDataPoints", rows * columns),
        ("numberOfValues", rows * columns),
        ("latitudeOfFirstGridPoint", _microdegrees(north)),
        ("latitudeOfLastGridPoint", _microdegrees(north - SPACING * (rows - 1))),
        ("longitudeOfFirstGridPoint", 0),
        ("longitudeOfLastGridPoint", _microdegrees(SPACING * (columns - 1))),
        ("iDirectionIncrement", _microdegrees(SPACING)),
        ("jDirectionIncrement", _microdegrees(SPACING)),
    )


def count_cells(order: Order, nside: int) -> int:
    return 12 * nside**2 if order == "nested" else int(np.prod(_strip(nside)))


def rows_and_columns(order: Order, nside: int, cells: Ints) -> tuple[Ints, Ints]:
    """Where these cells lie in a flat picture of the grid."""
    if order == "rows":
        return np.divmod(cells, _strip(nside)[1])
    return _even_bits(cells >> 1), _even_bits(cells)


def _strip(nside: int) -> tuple[int, int]:
    cells = 12 * nside**2
    rows = min(max(FEWEST_ROWS, cells // TRUE_COLUMNS), TRUE_COLUMNS // 2 - 1)
    return rows, max(2, min(cells // rows, TRUE_COLUMNS))


def _microdegrees(degrees: float) -> int:
    return round(degrees * 1e6)


def _even_bits(numbers: Ints) -> Ints:
    """Bits 0, 2, 4 and so on, pushed together."""
    numbers = numbers & 0x55555555
    for shift, mask in ((1, 0x33333333), (2, 0x0F0F0F0F), (4, 0x00FF00FF), (8, 0x0000FFFF)):
        numbers = (numbers | numbers >> shift) & mask
    return numbers
