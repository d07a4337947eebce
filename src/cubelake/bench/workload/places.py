"""The benchmark's grids, and points and basins on them, each with the cells of a right answer.

Each grid stands in for one of 50 million cells in the same order.
The cells are worked out here from ecCodes' coordinates, with none of the lake's own geometry.
"""

from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest
from cubelake.grib.synthetic.fields import GridKeys, healpix
from cubelake.model.arrays import Floats, Ints

BASIN_CORNERS = 24
BASIN_LATITUDE = 45.0  # centres stay this near the equator
Order = Literal["nested", "rows"]
TRUE_CELLS = 12 * 2048**2
TRUE_COLUMNS, SPACING = 10_000, 0.036  # of a global latitude-longitude grid of that size
FEWEST_ROWS = 45  # A full basin just fits.


class Spot(NamedTuple):
    feature: dict[str, Any]
    cells: NDArray[np.int64]


class Atlas:
    """Points and basins to ask for, each with the cells that a right answer holds."""

    def __init__(self, latitude: Floats, longitude: Floats) -> None:
        self.latitude, self.longitude = latitude, longitude
        self._directions = _directions(latitude, longitude)
        self._latitudes = float(latitude.min()), float(latitude.max())
        self._longitudes = float(longitude.min()), float(longitude.max())
        self._is_global = bool(np.ptp(latitude) > 90)
        extent = np.ptp(latitude) * np.ptp(longitude)
        area = 4 * np.pi * np.degrees(1) ** 2 if self._is_global else extent
        self._cell_width = float(np.sqrt(area / len(latitude)))  # degrees

    def __len__(self) -> int:
        return len(self.latitude)

    def point_near(self, cell: int, rng: np.random.Generator) -> Spot:
        """Off the cell's centre by up to a quarter of its width, so the lake has to search."""
        reach = self._cell_width / 4
        north, east = rng.uniform(-reach, reach, 2)
        latitude = float(np.clip(self.latitude[cell] + north, *self._latitudes))
        longitude = float(np.clip(self.longitude[cell] + east, *self._longitudes))
        nearest = np.argmax(self._directions @ _directions(latitude, longitude))
        return Spot({"type": "timeseries", "points": [[latitude, longitude]]}, np.array([nearest]))

    def basin(self, size: int, rng: np.random.Generator) -> Spot:
        """A ragged star-shaped outline, grown until it holds exactly `size` cell centres."""
        if size > len(self) // 12:
            raise BadRequest(f"a grid of {len(self)} cells is too small for basins of {size}")
        centre = self._basin_centre(size, rng)
        turn = 2 * np.pi / BASIN_CORNERS
        corners = rng.uniform(0.7, 1, BASIN_CORNERS) * np.exp(1j * turn * np.arange(BASIN_CORNERS))

        east = (self.longitude - centre.real + 180) % 360 - 180
        offsets = east + 1j * (self.latitude - centre.imag)
        distances = np.abs(offsets)
        # No part of an outline is twice as far from its centre as another.
        near = np.flatnonzero(distances <= 2 * np.partition(distances, size)[size])
        sector = np.floor(np.angle(offsets[near]) / turn).astype(int)
        start = corners[sector % BASIN_CORNERS]
        edge = corners[(sector + 1) % BASIN_CORNERS] - start
        # How much the outline must be scaled for its edge to pass through each centre.
        scales = _cross(offsets[near], edge) / _cross(start, edge)
        ranked = np.argsort(scales)
        outline = centre + corners * scales[ranked[size - 1 : size + 1]].mean()
        if np.abs(outline.imag).max() >= 90:  # only on coarse grids
            return self.basin(size, rng)
        shape = np.stack([outline.imag, outline.real], axis=1).tolist()
        return Spot({"type": "polygon", "shape": shape}, np.sort(near[ranked[:size]]))

    def _basin_centre(self, size: int, rng: np.random.Generator) -> complex:
        """Longitude and latitude. On a regional grid it keeps clear of the edges."""
        if self._is_global:
            return complex(rng.uniform(0, 360), rng.uniform(-BASIN_LATITUDE, BASIN_LATITUDE))
        radius = 1.2 * np.sqrt(size / np.pi) * self._cell_width
        middle = [np.mean(edges) for edges in (self._longitudes, self._latitudes)]
        room = np.maximum(np.ptp([self._longitudes, self._latitudes], axis=1) / 2 - radius, 0)
        return complex(*(middle + rng.uniform(-room, room)))


def _cross(a: NDArray[np.complex128], b: NDArray[np.complex128]) -> Floats:
    return a.real * b.imag - a.imag * b.real


def _directions(latitude: Floats | float, longitude: Floats | float) -> Floats:
    north, east = np.radians(latitude), np.radians(longitude)
    ring = np.cos(north)
    return np.stack([ring * np.cos(east), ring * np.sin(east), np.sin(north)], axis=-1)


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
