"""Lets `sel` find rows and columns where latitude and longitude are dimensions.

xarray's own index takes a longitude for a plain number, so that the nearest to -74 on a grid from
0 to 358 is 0. It also finds a nearest row or column for a place that is far outside the view.
"""

from collections.abc import Callable, Hashable, Mapping
from functools import partial
from typing import Any, Self

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core.indexing import IndexSelResult
from xarray.indexes import PandasIndex

from cubelake.client.export.places import EAST
from cubelake.client.lazy.ground import OutsideView
from cubelake.client.lazy.pairing import Half
from cubelake.client.lazy.wrappers import ViewIndex
from cubelake.geometry.patches import SAME_PLACE
from cubelake.geometry.selection import grids
from cubelake.geometry.sphere import tidy
from cubelake.model.arrays import Floats, Ints
from cubelake.model.field import GridSpec

_SINGLE_PRECISION = 3e-5  # degrees
_OVERLAP = 24  # columns, beyond which a spline no longer feels its end


class _AlignsAsPandasIndex(type):
    """xarray aligns only indexes of equal types, and a view must mix with any other Dataset."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is PandasIndex

    def __hash__(cls) -> int:
        return hash(PandasIndex)


class AxisIndex(PandasIndex, ViewIndex, metaclass=_AlignsAsPandasIndex):
    """The rows or the columns of a grid. Without a `spec` it is a plain index."""

    spec: GridSpec | None = None
    is_longitude = False
    off = 0.0  # degrees by which assigned labels may differ from the grid's

    @classmethod
    def from_variables(
        cls, variables: Mapping[Any, xr.Variable], *, options: Mapping[str, Any]
    ) -> Self:
        made: Any = super().from_variables(variables, options={})
        made.spec, made.is_longitude = options["spec"], "longitude" in variables
        return made

    @classmethod
    def concat(cls, indexes: Any, dim: Hashable, positions: Any = None) -> Self:
        return indexes[0]._replace(PandasIndex.concat(indexes, dim, positions).index)

    def join(self, other: Any, how: str = "inner") -> Self:
        return self._replace(super().join(other, how).index)

    def _replace(self, index: Any, dim: Hashable | None = None, coord_dtype: Any = None) -> Self:
        made = super()._replace(index, dim, coord_dtype)
        made.spec, made.is_longitude, made.off = self.spec, self.is_longitude, self.off
        return made

    def relabelled(self, name: Hashable, labels: xr.Variable, off: float) -> Self:
        made = self._replace(pd.Index(labels.values, name=name), coord_dtype=labels.dtype)
        made.off += off
        return made

    def interpolating(self, interp: Callable[..., xr.Dataset]) -> Callable[..., xr.Dataset]:
        goes_round = self.is_longitude and len(self.index) > 1
        return partial(self._interpolate, interp) if goes_round else interp

    def _interpolate(
        self,
        interp: Callable[..., xr.Dataset],
        view: xr.Dataset,
        coords: Mapping[Any, Any] | None = None,
        *arguments: Any,
        **options: Any,
    ) -> xr.Dataset:
        """Takes the longitudes asked to where the axis has them, and closes a global one's seam."""
        asked = (coords or options).get(str(self.dim))
        if asked is None:
            return interp(view, coords, *arguments, **options)
        columns, labels = self._laid_out()
        view = view.isel({self.dim: columns}).drop_indexes([self.dim])
        view = view.assign_coords({self.dim: (self.dim, labels, view[self.dim].attrs)})
        west = (labels[0] + labels[-1]) / 2 - 180
        degrees = np.asarray(asked, float)
        turned = {str(self.dim): _like(asked, degrees - 360 * np.floor((degrees - west) / 360))}
        coords, options = ({**coords, **turned}, options) if coords else (None, options | turned)
        result = interp(view, coords, *arguments, **options)
        return result.assign_coords({self.dim: result[self.dim].variable.copy(data=degrees)})

    def _laid_out(self) -> tuple[Ints, Floats]:
        """Its columns from west to east, and their longitudes. A global axis overlaps itself."""
        columns = self.index.values.argsort()
        labels, count = self.index.values[columns].astype(float), len(columns)
        gaps = np.diff(labels, append=labels[0] + 360)
        if gaps.max() <= 1.5 * np.median(gaps):
            places = np.arange(-_OVERLAP, count + _OVERLAP)
        else:  # It begins after its widest gap.
            places = np.arange(count) + (gaps.argmax() + 1) % count
        return columns[places % count], labels[places % count] + 360 * (places // count)

    def create_variables(self, variables: Mapping[Any, xr.Variable] | None = None) -> Any:
        made: Any = super().create_variables(variables)
        kind = _LongitudeCoordinate if self.is_longitude else _Coordinate
        for name, own in made.items():
            made[name] = kind(own.dims, own._data, own.attrs, own.encoding, fastpath=True)
        return made

    def reindex_like(self, other: Any, method: Any = None, tolerance: Any = None) -> Any:
        """`nearest` goes round, and reaches no further than one step beyond the view."""
        if method != "nearest" or not self.spec or len(self.index) < 2:
            return super().reindex_like(other, method, tolerance)
        step = np.diff(np.sort(self.index.values)).max()
        reach = step if tolerance is None else tolerance
        return {self.dim: self._within(_degrees(other.index), reach)}

    def sel(
        self, labels: dict[Any, Any], method: str | None = None, tolerance: Any = None
    ) -> IndexSelResult:
        [(name, label)] = labels.items()
        if isinstance(label, slice):
            is_span = None not in (label.start, label.stop) and label.step is method is None
            if is_span and self.spec and len(self.index):
                return self._between(name, float(label.start), float(label.stop))
            return super().sel(labels, method, tolerance)
        asked = np.asarray(label)
        if not (self.spec and len(self.index)) or asked.dtype.kind not in "iuf":
            return super().sel(labels, method, tolerance)
        if method not in (None, "nearest"):
            return super().sel({name: _like(label, self._turned(asked))}, method, tolerance)
        if method == "nearest" and tolerance is None:
            return Half(self, label, _nearest)
        slack = tolerance or _SINGLE_PRECISION * (asked.dtype == np.float32)
        return IndexSelResult(self.indexers(name, label, _degrees(label), slack))

    def indexers(self, name: Hashable, label: Any, centres: Floats, slack: float = 0) -> dict:
        """Selects the rows or columns at these centres, which stand for the label's values."""
        found = self._within(centres, SAME_PLACE + self.off + slack)
        OutsideView.check(found >= 0, **{str(name): _degrees(label)})
        return {self.dim: _like(label, found.reshape(np.shape(label)))}

    def centres(self, latitude: Floats | None, longitude: Floats | None) -> Floats:
        """Of the row or column that each point's cell is in, or NaN off the grid.

        A coordinate that is left out is taken from one of the grid's own rows or columns.
        """
        assert self.spec
        grid = grids.get(self.spec)
        rectangle = grid.rectangle()
        assert rectangle
        north, east = np.broadcast_arrays(
            rectangle.y[np.abs(rectangle.y).argmin()] if latitude is None else latitude,
            rectangle.x[0] if longitude is None else longitude,
        )
        real = (np.abs(north) <= 90) & np.isfinite(east)
        cells, outside = grid.nearest(np.where(real, north, 0), np.where(real, east, 0))
        on_grid = real if outside is None else real & ~outside
        return np.where(on_grid, cells.longitude if self.is_longitude else cells.latitude, np.nan)

    def _within(self, degrees: Floats, reach: float) -> Ints:
        """The nearest position to each, or -1 if that is out of reach."""
        values, order = self.index.values, self.index.values.argsort()
        after = values.searchsorted(self._turned(degrees), sorter=order)
        either = order[np.stack([after - 1, after]) % len(order)]
        apart = values[either] - degrees
        apart = np.abs((apart + 180) % 360 - 180 if self.is_longitude else apart)
        nearer = apart.argmin(axis=0), np.arange(len(degrees))
        return np.where(apart[nearer] <= reach, either[nearer], -1)

    def _turned(self, degrees: Floats) -> Floats:
        """Longitudes, moved by whole turns to where this axis has them."""
        if not self.is_longitude:
            return degrees
        west = self.index.min()
        return degrees - 360 * np.floor((degrees - west) / 360)

    def _between(self, name: Hashable, start: float, stop: float) -> IndexSelResult:
        """Longitudes run east from `start`, and are counted from there, as those of a box are."""
        values = self.index.values
        if self.is_longitude and not (len(values) > 1 and self.index.is_monotonic_decreasing):
            stop += 360 * (stop < start)
            turns = np.floor((values - start + SAME_PLACE) / 360)
            labels = np.where(turns, tidy(values - 360 * turns), values)
            order = labels.argsort()
        else:
            (start, stop), labels, order = sorted((start, stop)), values, np.arange(len(values))
        order = order[((labels >= start - SAME_PLACE) & (labels <= stop + SAME_PLACE))[order]]
        is_run = len(order) and (np.diff(order) == 1).all()
        result = IndexSelResult({self.dim: slice(order[0], order[-1] + 1) if is_run else order})
        if (labels[order] != values[order]).any():
            result.indexes[name] = index = self._replace(type(self.index)(labels[order], name=name))
            result.variables.update(index.create_variables())
            result.variables[name].attrs = EAST | {"axis": "X"}
        return result


class _Coarsened(pd.Index):
    """`coarsen` gives plain indexes, whose nearest row or column may be anywhere."""

    goes_round = False

    def get_indexer(self, target: Any, method: Any = None, *more: Any, **options: Any) -> Any:
        found = pd.Index(self.values).get_indexer(target, method, *more, **options)
        if method != "nearest" or len(self) < 2 or options.get("tolerance") is not None:
            return found
        asked, held = _degrees(target), np.sort(self.values)
        apart, reach = np.abs(self.values[found] - asked), np.diff(held).max()
        if self.goes_round:  # A column on the other side of the seam may be nearer.
            other_way = np.abs((held[[0, -1], None] - asked + 180) % 360 - 180).min(axis=0)
            reach = np.minimum(reach, other_way + SAME_PLACE)
        if (is_far := apart > reach).any():
            raise OutsideView(
                f"after `coarsen`, {self.name} runs from {held[0]:g} to {held[-1]:g} and does not"
                f" go round, so it has nothing near {asked[is_far][0]:g}. Select around the place"
                " first, as with sel(longitude=slice(-180, 180)), and then coarsen"
            )
        return found


class _CoarsenedLongitudes(_Coarsened):
    goes_round = True


class _Coordinate(xr.IndexVariable):
    """`coarsen` asks no index, but it does ask each coordinate."""

    __slots__ = ()
    coarsened = _Coarsened


class _LongitudeCoordinate(_Coordinate):
    __slots__ = ()
    coarsened = _CoarsenedLongitudes


def _coarsen(self: xr.IndexVariable, *arguments: Any, **options: Any) -> Any:
    """For any coordinate, since xarray makes a plain one of what it has coarsened before."""
    kind: Any = getattr(self, "coarsened", type(getattr(self._data, "array", None)))
    if not issubclass(kind, _Coarsened):
        return xr.Variable.coarsen(self, *arguments, **options)
    made = self.to_base_variable().coarsen(*arguments, **options)
    return xr.IndexVariable(made.dims, kind._simple_new(made.values, self.name), made.attrs)


xr.IndexVariable.coarsen = _coarsen  # type: ignore[method-assign,assignment]


def _nearest(half: Half) -> dict:
    """On a sphere, which of two rows is nearer depends on the longitude too."""
    index, degrees, other = half.index, _degrees(half.label), half.other
    if index.is_longitude:
        centres = index.centres(None, degrees)
    else:
        is_paired = other and _are_pairs(half.label, other.label)
        centres = index.centres(degrees, _degrees(other.label) if other and is_paired else None)
    return index.indexers(index.index.name, half.label, centres)


def _are_pairs(latitude: Any, longitude: Any) -> bool:
    """Whether each latitude goes with one longitude, and not with several."""
    if not np.ndim(longitude):
        return True
    dimensions = getattr(latitude, "dims", "rows"), getattr(longitude, "dims", "columns")
    return dimensions[0] == dimensions[1] and np.shape(latitude) == np.shape(longitude)


def _degrees(label: Any) -> Floats:
    return np.asarray(label, float).ravel()


def _like(label: Any, values: np.ndarray) -> Any:
    """With the label's dimensions, if it has any."""
    if isinstance(label, xr.DataArray):
        return xr.DataArray(values, label.coords, label.dims)
    if isinstance(label, xr.Variable):
        return xr.Variable(label.dims, values)
    return values if values.ndim else values.item()
