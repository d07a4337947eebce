"""Features as they cross sites. Coordinates are packed float64 rows, latitude first."""

import msgspec
import numpy as np

from cubelake.geometry.limits import A_POINT, A_VERTEX
from cubelake.model.arrays import Floats

LAT, LON = range(2)
ON_MAP, OFF_MAP = slice(2), slice(2, None)  # those two, and any level or step
X, Y = range(2)  # of GeoJSON and shapely, which put longitude first


class Points(msgspec.Struct, frozen=True, omit_defaults=True, tag="points"):
    """The cell nearest to each point."""

    kind: str  # timeseries, position or verticalprofile
    packed: bytes
    names: list[str] | None = None
    ids: list[str] | None = None  # the user's own keys, where the points have names as well
    takes_valid: bool = False  # whether it is to be the nearest cell that has values
    moved: dict[str, bytes] | None = None  # by grid: those cells' centres, once they are found

    @property
    def coordinates(self) -> Floats:
        return np.frombuffer(self.packed).reshape(-1, 2)

    @property
    def awaits_valid_cells(self) -> bool:
        return self.takes_valid and self.moved is None

    def on(self, grid: str) -> "Points":
        """The places whose cells are taken from that grid."""
        return msgspec.structs.replace(self, packed=(self.moved or {}).get(grid, self.packed))

    def labels(self, number: int) -> dict[str, str]:
        """What tells a user which point this is. They count from 1."""
        latitude, longitude = self.coordinates[number].tolist()
        labels = {"point": str(number + 1)}
        labels |= {"station": self.names[number]} if self.names else {}
        labels |= {"id": self.ids[number]} if self.ids else {}
        return labels | {"latitude": f"{latitude:.10g}", "longitude": f"{longitude:.10g}"}


class Polygons(msgspec.Struct, frozen=True, omit_defaults=True, tag="polygons"):
    """A union of parts. A part is what an odd number of its rings enclose, and their edges."""

    kind: str  # polygon, boundingbox or frame
    packed: bytes
    ring_lengths: bytes  # int32 vertices in each ring
    ring_parts: bytes  # int32 part of each ring
    regions: list[str] | None = None  # their names, where each is to have a result of its own
    part_regions: bytes = b""  # int32 region of each part

    @property
    def coordinates(self) -> Floats:
        return np.frombuffer(self.packed).reshape(-1, 2)


class Circles(msgspec.Struct, frozen=True, tag="circles"):
    """A union of discs on the sphere."""

    kind: str  # circle
    packed: bytes
    radius: float  # degrees of arc

    @property
    def coordinates(self) -> Floats:
        return np.frombuffer(self.packed).reshape(-1, 2)


class Trajectory(msgspec.Struct, frozen=True, tag="trajectory"):
    """A shape swept along a path. Without inflation, the cells that the path passes through."""

    kind: str  # trajectory
    packed: bytes  # a column for each axis
    axes: tuple[str, ...]  # latitude, longitude, then levelist and step if the path has them
    inflation: tuple[float, ...] | None  # the half-width on each axis
    inflate: str = "round"
    breaks: tuple[int, ...] = ()  # points that start a new line

    @property
    def coordinates(self) -> Floats:
        return np.frombuffer(self.packed).reshape(-1, len(self.axes))

    def segments(self) -> tuple[Floats, Floats]:
        """The start and the end of each leg."""
        path = self.coordinates
        ends = np.setdiff1d(np.arange(1, len(path)), self.breaks)
        return path[ends - 1], path[ends]


Feature = Points | Polygons | Circles | Trajectory


def least_effort(feature: Feature | None) -> int:
    """What selecting its cells takes on any grid, in the units of `scheduling.effort`."""
    if feature is None:
        return 0
    return len(feature.packed) // 16 * (A_POINT if is_points(feature) else A_VERTEX)


def is_points(feature: Feature) -> bool:
    return isinstance(feature, Points)
