"""Latitude-longitude and Gaussian grids, regular and reduced, as tables of rows."""

from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Any

import numpy as np

from cubelake.geometry.areas import Box
from cubelake.geometry.grids.base import Lattice
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scanning import NORTHWARD, Scan
from cubelake.model.arrays import Floats, Ints

DISPUTES = {  # by the stored parameter `disputed`
    "places": "its header and ecCodes disagree on where they lie",
    "size": "it is not cut exactly at its edges, and too large to check against ecCodes",
}

_HEADER_ROUNDING = 1.001e-3  # degrees, in GRIB1
_MAX_GAUSSIAN_N = 16_000  # the latitudes cost N squared
_SPARSEST_CIRCLE = 0.6  # of a row of square cells; an octahedral row has at least 2 / pi
_LONE_STEP = 1.0  # degrees taken as the size of a grid's only cell


def parallels_grid(parameters: Mapping[str, Any], size: int) -> RowGrid:
    if "contrary" in parameters:
        raise ValueError("its first and last latitudes contradict its scanning mode")
    if "disputed" in parameters:
        raise ValueError(DISPUTES[parameters["disputed"]])
    west, width = parameters["west"], parameters["width"]
    latitude, edges = _latitudes(parameters)
    rows = len(latitude)
    if "ni" in parameters:
        count = np.full(rows, parameters["ni"])
        lone_step = edges[1] - edges[0] if rows > 1 else _LONE_STEP
        step = np.full(rows, width / (count[0] - 1) if count[0] > 1 else lone_step)
        first = np.full(rows, float(west))
    else:
        count = row_lengths(parameters)
        step = 360 / np.maximum(count, 1)
        first = np.full(rows, float(west))
        # A Gaussian row keeps to multiples of its step, wherever the header starts it.
        if count.sum() != size or ("n" in parameters and width == 360):
            _check_circles(parameters, count, latitude)
            first, count = _cut_circles(count, west, width, size)
        elif width + 2 * step.min() < 360 + _HEADER_ROUNDING:  # each row spans the sub-area
            step = width / np.maximum(count - 1, 1)
        else:
            width = 360
    if width + step.min() >= 360 - 2 * _HEADER_ROUNDING:
        width = 360
    filled = np.flatnonzero(count)  # A wave model's rows are empty towards the poles.
    south, north = edges[filled.min()], edges[filled.max() + 1]
    whole = width == 360 and south == -90 and north == 90
    extent = None if whole else Box(south, north, west, west + width)
    weight = np.diff(np.sin(np.radians(edges))) * np.radians(step)
    storage = Scan(parameters["scan"], count)
    lattice = _Rectangles(latitude, edges, first, step, count, west + width / 2)
    return RowGrid(latitude, count, first, step, storage, weight, extent, lattice)


class _Rectangles(Lattice):
    """u is the longitude until `along` counts it in steps, and v follows the latitude's sine."""

    def __init__(
        self, rows: Floats, edges: Floats, west: Floats, step: Floats, count: Ints, middle: float
    ) -> None:
        self._rows, self._edges, self._middle = rows, edges, middle
        self._west, self._step, self._count = west, step, count

    def sheets(self) -> list[Box]:
        return [Box(self._edges[0], self._edges[-1], self._middle - 180, self._middle + 180)]

    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        # Beyond the edges, where only a rotated grid's shapes reach, v goes on rising.
        heights = np.sin(np.radians(self._edges))
        heights = np.concatenate([heights[:1] - 2, heights, heights[-1:] + 2])
        rows = len(self._rows)
        beyond = 2 / np.diff(heights)[[1, -2]]
        levels = np.concatenate([-beyond[:1], np.arange(rows + 1), rows + beyond[1:]])
        return longitude, np.asarray(
            np.interp(np.sin(np.radians(latitude)), heights, levels), float
        )

    def along(self, u: Floats, row: Ints) -> Floats:
        row = row.clip(0, len(self._rows) - 1)
        return (u - self._west[row]) / self._step[row] + 0.5

    def outlines(self, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
        row = self._edges[1:-1].searchsorted(latitude)[:, None]
        half = self._step[row] * np.array([-0.5, 0.5, 0.5, -0.5])
        return self._edges[row + np.array([0, 0, 1, 1])], longitude[:, None] + half

    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        own = row.clip(0, len(self._rows) - 1)
        lap = np.rint(360 / self._step[own]).astype(np.int64)
        column = np.where(self._count[own] >= lap, column % lap, column)
        there = (row == own) & (column >= 0) & (column < self._count[own])
        # Just east of the centre, so that of a repeated meridian the first is nearest.
        longitude = self._west[own] + (column + 1e-3) * self._step[own]
        return np.where(there, self._rows[own], np.nan), longitude


def spans_its_sub_area(parameters: Mapping[str, Any], size: int) -> bool:
    """Whether a reduced Gaussian grid's rows count their own cells, and not whole circles."""
    return bool(parameters["width"] != 360 and row_lengths(parameters).sum() == size)


def is_cut_exactly(parameters: Mapping[str, Any], size: int) -> bool:
    """Whether a sub-area holds just the cells of its circles that lie between its edges."""
    circle, west, width = row_lengths(parameters), parameters["west"], parameters["width"]
    _, count, _ = next(_cutting_rules(circle, 360 / np.maximum(circle, 1), west, width))
    return bool(np.clip(count, 0, circle).sum() == size)


def _check_circles(parameters: Mapping[str, Any], count: Ints, latitude: Floats) -> None:
    """The first release described rows that count only a sub-area as going around the globe."""
    n = parameters.get("n", 0)
    if parameters["width"] == 360 and len(count) < 2 * n:
        square_cells = 4 * n * np.cos(np.radians(latitude))
        if (count < _SPARSEST_CIRCLE * square_cells).all():
            raise ValueError("its rows have too few cells to go around the globe")


def _latitudes(parameters: Mapping[str, Any]) -> tuple[Floats, Floats]:
    """The rows from south to north, and the edges between and around them."""
    rows = parameters.get("nj") or len(parameters["pl"])
    if "n" in parameters:
        every = _gaussian_latitudes(parameters["n"])
        edges = np.concatenate([[-90], (every[1:] + every[:-1]) / 2, [90]])
        stop = len(every) - parameters["top_row"]
        if stop < rows:
            raise ValueError(f"{rows} rows do not fit on the Gaussian grid")
        return every[stop - rows : stop], edges[stop - rows : stop + 1]
    south, north = parameters["south"], parameters["north"]
    if rows > 1:
        step = (north - south) / (rows - 1)
    else:
        columns = parameters.get("ni", 1)
        step = parameters["width"] / (columns - 1) if columns > 1 else _LONE_STEP
    if step <= 0:
        raise ValueError("all its rows have the same latitude")
    edges = np.linspace(south - step / 2, north + step / 2, rows + 1)
    is_wide = parameters["width"] > 180  # If it stops one row short of a pole, it is still global.
    if parameters.get("to_south_pole", is_wide) and south - step < _HEADER_ROUNDING - 90:
        edges[0] = -90
    if parameters.get("to_north_pole", is_wide) and north + step > 90 - _HEADER_ROUNDING:
        edges[-1] = 90
    return np.linspace(south, north, rows), edges.clip(-90, 90)


@lru_cache(maxsize=16)
def _gaussian_latitudes(n: int) -> Floats:
    if not 1 <= n <= _MAX_GAUSSIAN_N:
        raise ValueError(f"its Gaussian number {n} is not within 1 to {_MAX_GAUSSIAN_N}")
    try:
        import eccodes
    except ModuleNotFoundError:  # A client needs them only to label cells.
        from scipy.special import roots_legendre

        return np.degrees(np.arcsin(roots_legendre(2 * n)[0]))
    return np.array(list(eccodes.codes_get_gaussian_latitudes(n)))[::-1].copy()


def row_lengths(parameters: Mapping[str, Any]) -> Ints:
    if parameters.get("octahedral"):
        row = parameters["top_row"] + np.arange(parameters["nj"])[::-1]
        return 20 + 4 * np.minimum(row, 2 * parameters["n"] - 1 - row)
    stored = np.array(parameters["pl"], dtype=np.int64)
    return stored if parameters["scan"] & NORTHWARD else stored[::-1]


def _cut_circles(circle: Ints, west: float, width: float, size: int) -> tuple[Floats, Ints]:
    """Each row's first longitude and length, where the header counts whole circles."""
    step = 360 / np.maximum(circle, 1)
    for first, count, older in _cutting_rules(circle, step, west, width):
        kept = np.clip(count, 0, circle).astype(np.int64)
        if kept.sum() == size:
            if older and west + width > 360:
                raise ValueError(
                    "older software cut it across Greenwich, where its header and ecCodes disagree"
                )
            return first * step, kept
    raise ValueError(f"its rows do not add up to its {size:,} cells")


def _cutting_rules(
    circle: Ints, step: Floats, west: float, width: float
) -> Iterator[tuple[Floats, Floats, bool]]:
    """Producers disagree on the cells at a sub-area's edge. The cell count tells which rule.

    Each gives the rows' first cells and lengths, and whether it is older software's.
    """

    def between_edges(slack: float) -> tuple[Floats, Floats, bool]:
        first = np.ceil((west - slack) / step)
        return first, np.floor((west + width + slack) / step) - first + 1, False

    yield (exact := between_edges(1e-9))
    # Older software counted the steps in the width, wherever the first cell fell. A whole number
    # of them could come out one short, by its arithmetic on the header's two longitudes.
    apart = (round((west + width) % 360, 9) - west) % 360
    yield exact[0], np.floor(apart * circle / 360 + 1), True
    yield exact[0], np.floor((width + 1e-9) / step) + 1, True
    yield from map(between_edges, (1e-6, _HEADER_ROUNDING / 2, _HEADER_ROUNDING))
