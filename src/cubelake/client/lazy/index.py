"""Lets `sel` find cells by latitude and longitude, where those are no dimensions.

A point gets the cell that `extract` would give it. If the view lacks that cell, the point is
listed in an error, since the nearest cell that the view does have may be anywhere.
"""

import math
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core.indexing import IndexSelResult

from cubelake.client.lazy.ground import HorizontalAxes, OutsideView
from cubelake.client.lazy.pairing import Half
from cubelake.client.lazy.wrappers import ViewIndex
from cubelake.geometry.patches import nearest_within, positions_in
from cubelake.model.arrays import Floats, Ints

_USAGE = 'give both latitude and longitude with method="nearest", or, along `cell`, slices of them'


@dataclass(frozen=True, eq=False, repr=False)
class CellIndex(xr.Index, ViewIndex):
    """Of the latitudes or of the longitudes, which have one each.

    It follows selections of cells, so a view can be narrowed step by step.
    """

    ground: HorizontalAxes
    name: Hashable
    coordinate: xr.Variable
    is_longitude: bool
    taken: tuple[Ints | None, ...]  # what is left of each of the ground's axes; None for all

    @classmethod
    def from_variables(
        cls, variables: Mapping[Any, xr.Variable], *, options: Mapping[str, Any]
    ) -> "CellIndex":
        [(name, coordinate)], ground = variables.items(), options["ground"]
        return cls(ground, name, coordinate, name == "longitude", (None,) * len(ground.shape))

    def create_variables(self, variables: Mapping[Any, xr.Variable] | None = None) -> Any:
        made = self.coordinate.copy(deep=False)
        if given := [*(variables or {}).values()]:
            made.attrs, made.encoding = dict(given[0].attrs), dict(given[0].encoding)
        return {self.name: made}

    def _copy(self, deep: bool = True, memo: object = None) -> "CellIndex":
        return replace(self)  # Nothing in it ever changes.

    def rename(self, name_dict: Mapping[Any, Any], dims_dict: Mapping[Any, Any]) -> "CellIndex":
        renamed = self.coordinate.copy(deep=False)
        renamed.dims = tuple(dims_dict.get(name, name) for name in renamed.dims)
        return replace(self, name=name_dict.get(self.name, self.name), coordinate=renamed)

    def relabelled(self, name: Hashable, labels: xr.Variable, off: float) -> "CellIndex":
        return replace(self, coordinate=labels.to_base_variable())

    def isel(self, indexers: Mapping[Any, Any]) -> "CellIndex | None":
        """None once a dimension is dropped or replaced, as it is by a selection of points."""
        taken = list(self.taken)
        for name, chosen in indexers.items():
            is_list = np.ndim(chosen) == 1 and getattr(chosen, "dims", (name,)) == (name,)
            if not (is_list or isinstance(chosen, slice)):
                return None
            axis = self.coordinate.dims.index(name)
            taken[axis] = self._positions(axis)[np.asarray(chosen) if is_list else chosen]
        return replace(self, coordinate=self.coordinate.isel(indexers), taken=tuple(taken))

    @classmethod
    def concat(
        cls,
        indexes: Sequence["CellIndex"],
        dim: Hashable,
        positions: Iterable[Iterable[int]] | None = None,
    ) -> "CellIndex":
        first = indexes[0]
        if any(own.ground.name != first.ground.name for own in indexes):
            raise ValueError("call drop_indexes(['latitude', 'longitude']) on views that differ")
        axis, taken = first.coordinate.dims.index(dim), list(first.taken)
        joined = [xr.Variable(dim, own._positions(axis)) for own in indexes]
        taken[axis] = xr.Variable.concat(joined, dim, positions).values
        coordinate = xr.Variable.concat([own.coordinate for own in indexes], dim, positions)
        return replace(first, coordinate=coordinate, taken=tuple(taken))

    def equals(self, other: xr.Index, *, exclude: object = None) -> bool:
        if not isinstance(other, CellIndex):
            return False
        if exclude and set(self.coordinate.dims) & set(exclude):  # type: ignore[call-overload]
            return other.ground.name == self.ground.name
        if other.ground.name == self.ground.name and all(
            ours is theirs or np.array_equal(self._positions(axis), other._positions(axis))
            for axis, (ours, theirs) in enumerate(zip(self.taken, other.taken, strict=True))
        ):
            return True
        return self.coordinate.equals(other.coordinate)

    def to_pandas_index(self) -> pd.Index:
        """Libraries such as xclim look through `indexes`, which fails if one has none."""
        return pd.RangeIndex(math.prod(self.coordinate.shape))

    def sel(
        self, labels: dict[Any, Any], method: str | None = None, tolerance: float | None = None
    ) -> IndexSelResult:
        select = partial(self._select, method=method, tolerance=tolerance)
        return Half(self, labels[self.name], select)

    def _select(self, half: Half, method: str | None, tolerance: float | None) -> dict:
        """If both coordinates are given, the latitudes answer for both."""
        if self.is_longitude and half.other:
            return {}
        rest = half.other.label if half.other else slice(None)
        north, east = (rest, half.label) if self.is_longitude else (half.label, rest)
        slices, dimensions = (
            isinstance(north, slice) + isinstance(east, slice),
            self.coordinate.dims,
        )
        if slices == 2 and len(dimensions) == 1:
            return {dimensions[0]: self._inside(north, east)}
        if slices or not half.other or method != "nearest":
            raise ValueError(_USAGE)
        north, east = xr.broadcast(*map(_labelled, (north, east)))
        latitude, longitude = (own.values.ravel().astype(float) for own in (north, east))
        places = self._find(half.other.index, latitude, longitude, tolerance)
        found = np.unravel_index(places.reshape(north.shape), self.coordinate.shape)
        indexers = [north.copy(data=own) if north.ndim else int(own) for own in found]
        return dict(zip(dimensions, indexers, strict=True))

    def _find(
        self, longitudes: "CellIndex", latitude: Floats, longitude: Floats, tolerance: float | None
    ) -> Ints:
        """Each point's place along the flattened axes. Raises OutsideView if one has none."""
        places = np.full(len(latitude), -1)
        real = (np.abs(latitude) <= 90) & np.isfinite(longitude)
        if tolerance is not None:
            north, east = (own.coordinate.values.ravel() for own in (self, longitudes))
            places[real] = nearest_within((north, east), latitude[real], longitude[real], tolerance)
        elif real.any():
            places[real] = self._among_taken(self.ground.nearest(latitude[real], longitude[real]))
        OutsideView.check(places >= 0, latitude=latitude, longitude=longitude)
        return places

    def _among_taken(self, places: Ints) -> Ints:
        along = [
            own if taken is None else positions_in(taken, own)
            for own, taken in zip(
                np.unravel_index(places.clip(0), self.ground.shape), self.taken, strict=True
            )
        ]
        held = (places >= 0) & (np.min(along, axis=0) >= 0)
        found = np.full(len(places), -1)
        if held.any():
            found[held] = np.ravel_multi_index([own[held] for own in along], self.coordinate.shape)
        return found

    def _positions(self, axis: int) -> Ints:
        taken = self.taken[axis]
        return np.arange(self.ground.shape[axis]) if taken is None else taken

    def _inside(self, rows: slice, columns: slice) -> Ints:
        south, north = np.clip(sorted([_or(rows.start, -90), _or(rows.stop, 90)]), -90, 90)
        west = _or(columns.start, 0)
        east = _or(columns.stop, 360)
        places = self.ground.inside(south, west, north, east + 360 * (east < west))
        return places if self.taken[0] is None else np.flatnonzero(np.isin(self.taken[0], places))


def _or(edge: float | None, default: float) -> float:
    return default if edge is None else float(edge)


def _labelled(places: Any) -> xr.DataArray:
    """Plain lists are pairs, along the dimension `point`."""
    if isinstance(places, xr.DataArray | xr.Variable):
        return xr.DataArray(places)
    return xr.DataArray(places, dims=["point"] * np.ndim(places))
