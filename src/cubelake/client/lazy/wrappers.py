"""Lets a view's indexes take part in the calls in which xarray asks no index.

Assigning a coordinate drops its index, and `interp` takes longitudes for plain numbers. Neither
has a hook, so these calls are wrapped. An object without a view's index passes through unchanged.
"""

import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import numpy as np
import xarray as xr

ROUNDING = 0.0051  # degrees by which a label may be off its place, as after `round(2)`


class ViewIndex:
    """An index of a view's latitudes or longitudes."""

    def relabelled(self, name: Hashable, labels: xr.Variable, off: float) -> xr.Index:
        """The same index with other labels, which are at most `off` degrees from its own."""
        raise NotImplementedError

    def interpolating(self, interp: Callable[..., xr.Dataset]) -> Callable[..., xr.Dataset]:
        """What to call in place of `interp`, to interpolate along this index."""
        return interp


def _keeping_indexes(update: Callable[..., Any]) -> Callable[..., Any]:
    """Labels that name the same places, such as longitudes from -180 to 180, keep their index."""

    @functools.wraps(update)
    def wrapped(self: xr.Dataset | xr.Coordinates, other: Any) -> Any:
        coords = self.coords if isinstance(self, xr.Dataset) else self
        before = [(n, own, coords.variables[n]) for n, own in _view_indexes(coords).items()]
        result = update(self, other)
        for name, index, old in before:
            new = coords.variables.get(name)
            if new is None or name in _view_indexes(coords):
                continue
            if (off := _degrees_apart(old, new)) <= ROUNDING:
                kept = index.relabelled(name, new, off)
                _update(coords, xr.Coordinates(kept.create_variables({name: new}), {name: kept}))
        return result

    return wrapped


def _asking_indexes(interp: Callable[..., xr.Dataset]) -> Callable[..., Any]:
    @functools.wraps(interp)
    def wrapped(self: xr.Dataset, *arguments: Any, **options: Any) -> xr.Dataset:
        call = interp
        for index in _view_indexes(self.coords).values():
            call = index.interpolating(call)
        return call(self, *arguments, **options)

    return wrapped


def _view_indexes(coords: xr.Coordinates) -> Mapping[Hashable, ViewIndex]:
    return {name: own for name, own in coords.xindexes.items() if isinstance(own, ViewIndex)}


def _degrees_apart(old: xr.Variable, new: xr.Variable) -> float:
    if old.sizes != new.sizes or old.dims != new.dims or new.dtype.kind not in "iuf":
        return np.inf
    return float(np.abs((new.values - old.values + 180) % 360 - 180).max(initial=0))


_update = xr.Coordinates.update
xr.Coordinates.update = _keeping_indexes(_update)  # type: ignore[method-assign]
xr.Dataset.update = _keeping_indexes(xr.Dataset.update)  # type: ignore[method-assign]
xr.Dataset.interp = _asking_indexes(xr.Dataset.interp)  # type: ignore[method-assign]
