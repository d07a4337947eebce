"""A view's horizontal places, and the smallest feature that asks for some of them."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import msgspec
import numpy as np
import orjson
from numpy.typing import NDArray
from xarray.core.indexing import LazilyIndexedArray

from cubelake.client.export.places import AREA, EAST, INDEX, NORTH, Places, axes_of, patch_of
from cubelake.client.lazy.arrays import LazyArray, flattened
from cubelake.client.resources.threads import take_columns
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series
from cubelake.errors import Missing
from cubelake.geometry import Points, parse_feature
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.limits import MAX_POINTS
from cubelake.geometry.patches import Patch, cells_at, nearest_within, positions_in
from cubelake.geometry.selection import OffGrid, cells_under, grids
from cubelake.geometry.sphere import fold, running_on
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import GridSpec
from cubelake.model.reduction import UNCOVERED

MOST_POINTS = 20_000  # More cells than this are asked for as an area, unless they are scattered.
SCATTERED = 8  # times as many cells in the box around them, roughly
_MARGIN = 1e-7  # degrees
_MOST_SHOWN = 10


class OutsideView(OffGrid, KeyError):
    """Points have no cell in a view, and `missing` lists them. xarray's users expect a KeyError."""

    __str__ = OffGrid.__str__

    @classmethod
    def check(cls, held: Flags, **coordinates: Floats) -> None:
        """Raises unless every point is `held`."""
        missing = [
            Missing(
                {"point": str(number + 1)}
                | {name: f"{own[number]:.10g}" for name, own in coordinates.items()},
                UNCOVERED,
            )
            for number in np.flatnonzero(~held).tolist()
        ]
        if missing:
            remedy = 'Select with method="nearest", and a `tolerance` in degrees to reach further.'
            raise cls.listing(missing, remedy)

    @classmethod
    def listing(cls, missing: list[Missing], remedy: str) -> "OutsideView":
        lines = [f"  {entry}" for entry in missing[:_MOST_SHOWN]]
        lines += [f"  and {len(missing) - _MOST_SHOWN:,} more"] * (len(missing) > _MOST_SHOWN)
        head = "these places have no cell in the view:"
        return cls("\n".join([head, *lines, remedy]), missing=missing)


class Way(NamedTuple):
    keys: dict[str, Any]
    pick: Callable[[Series], Floats | None]  # [time, place], or None if the series lacks some


class HorizontalAxes(ABC):
    """Places are counted along the flattened horizontal axes."""

    shape: tuple[int, ...]

    @property
    @abstractmethod
    def spec(self) -> GridSpec | None:
        """The grid that the places are cells of, unless they are points."""

    @property
    @abstractmethod
    def name(self) -> object:
        """Equal for equal grounds."""

    @abstractmethod
    def ways(self, places: Ints) -> Iterator[Way]:
        """The cheapest first. Points fail where cells share a centre, as they do at a pole."""

    @abstractmethod
    def nearest(self, latitude: Floats, longitude: Floats) -> Ints:
        """The place of each point's own cell, or -1 if the ground does not have that cell."""

    @abstractmethod
    def inside(self, south: float, west: float, north: float, east: float) -> Ints:
        """On a ground of one dimension."""


class Whole(HorizontalAxes):
    """A grid that its description places. Nothing is kept for each cell."""

    def __init__(self, spec: GridSpec) -> None:
        self._spec = spec
        self._rectangle = own = self.grid.rectangle()
        self.shape = (spec.size,) if own is None else (len(own.y), len(own.x))

    @property
    def spec(self) -> GridSpec:
        return self._spec

    @property
    def grid(self) -> Grid:
        return grids.get(self._spec)

    @property
    def name(self) -> object:
        return self._spec.name

    def places(self) -> Places:
        places, own = Places({"cell": self._spec.size}, {}), self._rectangle
        if own is not None:
            x = own.x if own.mapping or own.x[-1] < 360 else own.x - 360
            places = axes_of(own._replace(x=x))
        about = {"latitude": NORTH, "longitude": EAST, "cell_index": INDEX, "cell_area": AREA}
        for name in about.keys() - places.sizes.keys():
            values = LazilyIndexedArray(_Labels(self, name))
            places.coordinates[name] = (tuple(places.sizes), values, about[name])
        places.coordinates = dict(sorted(places.coordinates.items()))
        return places

    def cells(self, places: Ints) -> FoundCells:
        if self._rectangle is None:
            return self.grid.at(places)
        row, column = np.divmod(places, self.shape[1])
        return self.grid.cells(self._rectangle.rows[row], column)

    def ways(self, places: Ints) -> Iterator[Way]:
        if self._rectangle is None and len(places) == self._spec.size and _ascend(places):
            yield Way({"area": "global"}, partial(_by_index, places))
        cells = self.cells(places)
        pick: Callable[[Series], Floats | None] = partial(_by_index, cells.index)
        on_earth = np.isfinite(cells.latitude)  # A hemisphere's corners may not be.
        if not on_earth.all():
            cells = cells.take(on_earth)
            pick = _padded(partial(_by_index, cells.index), on_earth)
        if 0 < len(cells.index) <= MOST_POINTS or self._are_scattered(cells):
            yield Way(_points(cells), pick)
        yield Way(_box_around(cells) if len(cells.index) else {"area": "global"}, pick)

    def _are_scattered(self, cells: FoundCells) -> bool:
        if not 0 < len(cells.index) <= MAX_POINTS:
            return False
        north, west, south, east = _box_around(cells)["area"]
        height = np.degrees(np.sin(np.radians(north)) - np.sin(np.radians(south)))
        return height * (east - west) / self.grid.spacing**2 > SCATTERED * len(cells.index)

    def nearest(self, latitude: Floats, longitude: Floats) -> Ints:
        index = cells_at(self.grid, latitude, longitude)
        if self._rectangle is None:
            return index
        row, column = self.grid.locate(index.clip(0))
        places = self._rectangle.rows.argsort()[row] * self.shape[1] + column % self.shape[1]
        return np.where(index < 0, -1, places)

    def inside(self, south: float, west: float, north: float, east: float) -> Ints:
        box: Any = parse_feature({"type": "boundingbox", "points": [[south, west], [north, east]]})
        return cells_under(self.grid, box[0]).index


class _Labels(LazyArray):
    def __init__(self, ground: Whole, name: str) -> None:
        self._ground, self._name = ground, name
        self.shape, self.dtype = ground.shape, np.dtype("i8" if name == "cell_index" else "f8")

    def read(self, taken: list[Ints]) -> NDArray:
        cells = self._ground.cells(flattened(taken, self.shape))
        if self._name == "cell_area":
            values = self._ground.grid.areas(cells)
        else:
            values = getattr(cells, self._name.removeprefix("cell_"))
        return values.reshape([len(own) for own in taken])


@dataclass(frozen=True, eq=False)
class FeatureAxes(HorizontalAxes):
    """What a feature takes, or what is interpolated."""

    keys: dict[str, Any]
    shape: tuple[int, ...]
    columns: Ints  # of the feature's answer, for each place; -1 for a place outside it
    cells: FoundCells  # of each column
    as_points: dict[str, str] | None  # what points need besides, unless they are cells of a grid
    spots: Ints  # the place of each column
    patch: Patch | None  # unless the places are points
    is_read_whole: bool  # as it is if some point is off a grid, or takes another cell than its own

    @classmethod
    def of(cls, keys: dict[str, Any], result: Extraction, places: Places) -> "FeatureAxes":
        first = result.series()[0]
        cells, as_points = FoundCells(first.index, first.latitude, first.longitude), None
        patch = patch_of(first)
        if first.interpolation:
            as_points = {"interpolation": keys.get("interpolation", "linear")}
        elif isinstance(result.feature, Points):
            cells, as_points = FoundCells(first.index, *result.feature.coordinates.T), {}
        spots = np.arange(len(first.index)) if places.spots is None else places.spots
        columns = np.full(places.size, -1)
        columns[spots] = np.arange(len(spots))
        is_read_whole = result.takes_valid_cells or any("point" in e.key for e in result.missing)
        is_read_whole |= first.interpolation == "conservative"  # Points have no boxes.
        shape = tuple(places.sizes.values())
        return cls(keys, shape, columns, cells, as_points, spots, patch, is_read_whole)

    @property
    def spec(self) -> GridSpec | None:
        return self.patch.spec if self.patch else None

    @property
    def name(self) -> object:
        return self.keys, self.cells.latitude.tobytes(), self.cells.longitude.tobytes()

    def ways(self, places: Ints) -> Iterator[Way]:
        inside = self.columns[places] >= 0
        columns = self.columns[places[inside]]
        cells = self.cells.take(columns)
        pick = _padded(partial(_by_index, cells.index), inside)
        are_few = 0 < len(columns) <= min(MOST_POINTS, len(self.cells.index) // 2)
        if are_few and not self.is_read_whole:
            if self.as_points is None:
                yield Way(_points(cells), pick)
            else:
                yield Way(_points(cells) | self.as_points, _padded(lambda s: s.values, inside))
        yield Way(self.keys, _padded(lambda series: take_columns(series.values, columns), inside))

    def nearest(self, latitude: Floats, longitude: Floats) -> Ints:
        if self.patch:
            columns = self.patch.columns_at(latitude, longitude)
        else:
            columns = nearest_within(self.cells[1:], latitude, longitude, 0)
        return np.where(columns < 0, -1, self.spots[columns])

    def inside(self, south: float, west: float, north: float, east: float) -> Ints:
        _, latitude, longitude = self.cells
        within = (latitude >= south) & (latitude <= north)
        return np.flatnonzero(within & (fold(longitude - west) <= east - west))


def _ascend(places: Ints) -> bool:
    return bool((places[1:] > places[:-1]).all())


def _points(cells: FoundCells) -> dict[str, Any]:
    """Encoded here, since a list for each of many points would cost more than their values."""
    points = orjson.dumps(np.stack(cells[1:], axis=1), option=orjson.OPT_SERIALIZE_NUMPY)
    return {"feature": {"type": "position", "points": msgspec.Raw(points)}}


def _box_around(cells: FoundCells) -> dict[str, Any]:
    longitude = running_on(cells.longitude, 0)
    south, north = max(cells.latitude.min() - _MARGIN, -90), min(cells.latitude.max() + _MARGIN, 90)
    edges = north, longitude.min() - _MARGIN, south, longitude.max() + _MARGIN
    return {"area": [float(edge) for edge in edges]}


def _by_index(index: Ints, series: Series) -> Floats | None:
    if np.array_equal(index, series.index):
        return series.values
    columns = positions_in(series.index, index)
    return take_columns(series.values, columns) if (columns >= 0).all() else None


def _padded(pick: Callable[[Series], Floats | None], held: NDArray) -> Callable[..., Floats | None]:
    def padded(series: Series) -> Floats | None:
        if (values := pick(series)) is None or held.all():
            return values
        out = np.full((len(values), len(held)), np.nan)
        out[:, held] = values
        return out

    return padded
