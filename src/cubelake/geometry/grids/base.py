"""What every kind of grid can do. A cell is known by its index in storage order."""

from abc import ABC, abstractmethod
from typing import NamedTuple

import numpy as np

from cubelake.geometry.areas import Area
from cubelake.model.arrays import Flags, Floats, Ints


class Found(NamedTuple):
    index: Ints  # type: ignore[assignment]  # hides tuple.index
    latitude: Floats
    longitude: Floats  # in [0, 360)

    def take(self, which: Ints | Flags) -> "Found":
        return Found(self.index[which], self.latitude[which], self.longitude[which])

    @staticmethod
    def joined(several: list["Found"]) -> "Found":
        if len(several) == 1:
            return several[0]
        return Found(*map(np.concatenate, zip(*several, strict=True)))


class Grid(ABC):
    size: int
    spacing: float  # degrees between neighbouring cells, roughly

    @abstractmethod
    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[Found, Flags | None]:
        """The nearest cell to each point, and which points are off a regional grid."""

    @abstractmethod
    def inside(self, area: Area) -> Found:
        """The distinct cells whose centres the area covers, in any order."""

    @abstractmethod
    def areas(self, cells: Found) -> Floats:
        """The cells' areas in m²."""
