"""What every kind of grid can do. A cell is known by its index in storage order."""

from abc import ABC, abstractmethod
from typing import Any, NamedTuple

import numpy as np

from cubelake.geometry.areas import Area, Box
from cubelake.model.arrays import Flags, Floats, Ints


class Lattice(ABC):
    """A grid drawn flat, so that its cells are unit squares. Shapes are cut against that.

    The cell of a point (u, v) is in the row floor(v) and the column floor(u).
    """

    @abstractmethod
    def sheets(self) -> list[Box]:
        """Boxes that hold the grid, within each of which `place` is continuous."""

    @abstractmethod
    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        """(u, v), in which each cell's parts keep their share of its area."""

    def along(self, u: Floats, row: Ints) -> Floats:
        """For a grid whose rows have different steps, u in those of its row."""
        return u

    def outlines(self, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
        """As `Grid.corners`, of the cells with these centres."""
        raise NotImplementedError

    @abstractmethod
    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        """Latitudes and longitudes, which are NaN where there is no cell."""


class FoundCells(NamedTuple):
    index: Ints  # type: ignore[assignment]  # hides tuple.index
    latitude: Floats
    longitude: Floats  # in [0, 360)

    def take(self, which: Ints | Flags | slice) -> "FoundCells":
        return FoundCells(self.index[which], self.latitude[which], self.longitude[which])

    @staticmethod
    def joined(several: list["FoundCells"]) -> "FoundCells":
        if len(several) == 1:
            return several[0]
        return FoundCells(*map(np.concatenate, zip(*several, strict=True)))


class Rectangle(NamedTuple):
    """A grid's rows in the order stored, and its columns from the west."""

    rows: Ints
    y: Floats  # of each of those rows
    x: Floats
    mapping: dict[str, Any]  # CF's attributes for x and y; none for longitude and latitude


class Grid(ABC):
    size: int
    spacing: float  # degrees between neighbouring cells, roughly
    is_global = False  # if so, no point is off it

    @abstractmethod
    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[FoundCells, Flags | None]:
        """The nearest cell to each point, and which points are off a regional grid."""

    @property
    def spans_the_globe(self) -> bool:
        """A mesh may, and yet have no cells on land."""
        return self.is_global

    def beyond_cells(self, latitude: Floats, longitude: Floats) -> Flags | None:
        """Which points lie on no cell's ground."""
        return self.nearest(latitude, longitude)[1]

    @abstractmethod
    def inside(self, area: Area) -> FoundCells:
        """The distinct cells whose centres the area covers, in any order."""

    @abstractmethod
    def areas(self, cells: FoundCells) -> Floats:
        """The cells' areas in m². A cell that repeats another's ground has none."""

    @abstractmethod
    def around(self, latitude: Floats, longitude: Floats) -> tuple[Ints, Floats]:
        """[point, corner]: the cells of linear interpolation, and their weights."""

    @abstractmethod
    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        """The cells' rows and columns."""

    @abstractmethod
    def cells(self, row: Ints, column: Ints) -> FoundCells: ...

    def at(self, index: Ints) -> FoundCells:
        return self.cells(*self.locate(index))

    def towards_poles(self, latitude: Floats) -> tuple[Floats, Ints]:
        """For points between a last row and a pole that has no cell: the share of the way that
        each is from the row to the pole, and four cells around that pole. Others have share 0.
        """
        return np.zeros(len(latitude)), np.zeros((len(latitude), 4), np.int64)

    def corners(self, cells: FoundCells) -> tuple[Floats, Floats]:
        """[cell, corner]: latitudes and longitudes, anticlockwise."""
        raise NotImplementedError

    def rectangle(self) -> Rectangle | None:
        """None unless all rows have the same columns."""
        return None

    def lattice(self) -> Lattice | None:
        """None if the cells' outlines are not known."""
        return None

    def weights(self, cells: FoundCells, shares: Floats | float = 1.0) -> Floats:
        """Rounded, because sites' processors may differ in the last bit of a sine."""
        return rounded_areas(self.areas(cells) * shares)


def rounded_areas(areas: Floats) -> Floats:
    return areas.astype(np.float32).astype(np.float64)
