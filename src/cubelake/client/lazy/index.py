"""Lets `sel` find cells by latitude and longitude, where those are no dimensions."""

import math
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core.indexing import IndexSelResult

from cubelake.client.lazy.ground import HorizontalAxes

_USAGE = 'give both latitude and longitude with method="nearest", or, along `cell`, slices of them'


class CellIndex(xr.Index):
    """It describes the whole ground, so a selection of cells no longer has it."""

    def __init__(self, ground: HorizontalAxes, dimensions: tuple[Hashable, ...]) -> None:
        self._ground, self._dimensions = ground, dimensions

    @classmethod
    def from_variables(
        cls, variables: Mapping[Any, xr.Variable], *, options: Mapping[str, Any]
    ) -> "CellIndex":
        return cls(options["ground"], variables["latitude"].dims)

    def equals(self, other: xr.Index, *, exclude: object = None) -> bool:
        return isinstance(other, CellIndex) and other._ground.name == self._ground.name

    def to_pandas_index(self) -> pd.Index:
        """Libraries such as xclim look through `indexes`, which fails if one has none."""
        return pd.RangeIndex(math.prod(self._ground.shape))

    def sel(
        self, labels: dict[Any, Any], method: str | None = None, tolerance: object = None
    ) -> IndexSelResult:
        north, east = (labels.get(name, slice(None)) for name in ("latitude", "longitude"))
        slices = isinstance(north, slice) + isinstance(east, slice)
        if slices == 2 and len(self._dimensions) == 1:
            return IndexSelResult({self._dimensions[0]: self._inside(north, east)})
        if slices or method != "nearest" or tolerance is not None:
            raise ValueError(_USAGE)
        north, east = xr.broadcast(*map(_labelled, (north, east)))
        places = self._ground.nearest(*(own.values.ravel().astype(float) for own in (north, east)))
        found = np.unravel_index(places.reshape(north.shape), self._ground.shape)
        indexers = [north.copy(data=own) if north.ndim else int(own) for own in found]
        return IndexSelResult(dict(zip(self._dimensions, indexers, strict=True)))

    def _inside(self, rows: slice, columns: slice) -> np.ndarray:
        south, north = sorted([_or(rows.start, -90), _or(rows.stop, 90)])
        west = _or(columns.start, 0)
        east = _or(columns.stop, 360)
        return self._ground.inside(south, west, north, east + 360 * (east < west))


def _or(edge: float | None, default: float) -> float:
    return default if edge is None else float(edge)


def _labelled(places: Any) -> xr.DataArray:
    """Plain lists are pairs, along the dimension `point`."""
    if isinstance(places, xr.DataArray | xr.Variable):
        return xr.DataArray(places)
    return xr.DataArray(places, dims=["point"] * np.ndim(places))
