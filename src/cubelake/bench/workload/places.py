"""Points and basins to ask for, each with the cells that a right answer holds.

The cells are worked out here from ecCodes' coordinates, with none of the lake's own geometry.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest
from cubelake.model.arrays import Floats

BASIN_CORNERS = 24
BASIN_LATITUDE = 45.0  # centres stay this near the equator


class Spot(NamedTuple):
    feature: dict[str, Any]
    cells: NDArray[np.int64]


class Atlas:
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
