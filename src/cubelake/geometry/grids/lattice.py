"""A grid drawn flat, so that its cells are unit squares. Shapes are cut against that."""

from abc import ABC, abstractmethod

from cubelake.geometry.areas import Box
from cubelake.model.arrays import Floats, Ints


class Lattice(ABC):
    """The cell of a point (u, v) is in the row floor(v) and the column floor(u)."""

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
