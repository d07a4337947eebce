"""HEALPix, in ring or nested order (Gorski and others, 2005)."""

import numpy as np

from cubelake.geometry.areas import Box
from cubelake.geometry.grids.lattice import Lattice
from cubelake.geometry.grids.nested import Nested
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scanning import Scan
from cubelake.model.arrays import Floats, Ints


def healpix_grid(nside: int, order: str) -> RowGrid:
    if order not in ("nested", "ring"):
        raise ValueError(f"its order is {order}, and neither ring nor nested")
    ring = np.arange(4 * nside - 1, 0, -1)  # counted from the north pole
    quarter = np.minimum(np.minimum(ring, 4 * nside - ring), nside)  # cells in 90 degrees
    in_cap = 90 - 2 * np.degrees(np.arcsin(quarter / (nside * np.sqrt(6))))
    in_belt = np.degrees(np.arcsin(np.clip((2 * nside - ring) * 2 / (3 * nside), -1, 1)))
    latitude = np.where(quarter < nside, np.copysign(in_cap, 2 * nside - ring), in_belt)
    shifted = ((quarter < nside) | ((ring - nside) % 2 == 0)).astype(np.int64)
    step = 90 / quarter
    storage = Nested(nside, ring, quarter, shifted) if order == "nested" else Scan(0, 4 * quarter)
    weight = np.full(len(ring), np.pi / (3 * nside**2))
    west = shifted * step / 2
    return RowGrid(latitude, 4 * quarter, west, step, storage, weight, None, _Diamonds(nside))


class _Diamonds(Lattice):
    """The HEALPix projection, which keeps areas, turned by 45 degrees."""

    def __init__(self, nside: int) -> None:
        self._nside = nside

    def sheets(self) -> list[Box]:
        return [Box(-90, 90, west, west + 90) for west in range(0, 360, 90)]

    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        narrowing = np.minimum(np.sqrt(6) * np.sin(np.radians(90 - np.abs(latitude)) / 2), 1)
        x = sheet + 0.5 + (longitude / 90 - sheet - 0.5) * narrowing
        in_belt = 0.75 * np.sin(np.radians(latitude))
        y = np.where(narrowing < 1, np.copysign(1 - narrowing / 2, latitude), in_belt)
        return self._nside * (0.5 + x - y), self._nside * (0.5 + x + y)

    def outlines(self, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
        sheet = (longitude // 90).astype(np.int64)
        u, v = self.place(latitude, longitude, sheet)
        row, column = (np.floor(own)[:, None] for own in (v, u))
        row, column = row + [-0.5, 0.5, 0.5, -0.5], column + [0.5, 0.5, -0.5, -0.5]  # noqa: RUF005
        return self.centres(row, column, sheet[:, None])

    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        x, y = (row + column + 1) / (2 * self._nside) - 0.5, (row - column) / (2 * self._nside)
        narrowing = np.clip(2 - 2 * np.abs(y), 1e-9, 1)
        height = np.where(narrowing < 1, np.copysign(1 - narrowing**2 / 3, y), y / 0.75)
        longitude = 90 * (sheet + 0.5 + (x - sheet - 0.5) / narrowing)
        return np.degrees(np.arcsin(height)), longitude
