"""Two things that xarray would do slowly with an unread variable, and the lake does quickly.

xarray selects stations by indexing every value one by one, and takes a statistic by reading all.
"""

import warnings
from collections.abc import Callable, Hashable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import duck_array_ops
from xarray.core.indexing import CopyOnWriteArray, LazilyIndexedArray, MemoryCachedArray

from cubelake.client.lazy.arrays import LazyArray
from cubelake.client.lazy.fields import Fields
from cubelake.client.lazy.ground import MOST_POINTS
from cubelake.model.arrays import Ints

STATISTICS = {duck_array_ops.mean: "mean", duck_array_ops.min: "min", duck_array_ops.max: "max"}
VALUES_AT_ONCE = 1 << 25  # of cells that have missing values, which are read after all


def stations(dims: tuple[Hashable, ...], data: Any, key: Any) -> xr.Variable | None:
    """Returns the selection, unread, if `key` is a list of places and simple along other axes."""
    if (lazy := _unread(data)) is None or not (isinstance(key, tuple) and len(key) == len(dims)):
        return None
    fields, taken = lazy.array, lazy.key.tuple
    count = len(fields.place_shape)
    if any(isinstance(own, int | np.integer) for own in taken[-count:]):
        return None
    others, along = key[:-count], key[-count:]
    name = _dimension_of_stations(dims[-count:], along)
    are_simple = all(isinstance(own, slice | int) for own in others)
    if name is None or name in dims[:-count] or not are_simple:
        return None
    lists = [np.asarray(own) for own in along]
    places = [_among(*own) for own in zip(fields.place_shape, taken[-count:], lists, strict=True)]
    picked = _selected(fields.at(np.ravel_multi_index(places, fields.place_shape)), taken[:-count])
    return xr.Variable((*dims[:-count], name), MemoryCachedArray(CopyOnWriteArray(picked)))[others]


def _dimension_of_stations(dims: tuple[Hashable, ...], keys: tuple) -> Hashable | None:
    """The one along which these keys list places together, if they do."""
    names = {getattr(own, "dims", (name,)) for own, name in zip(keys, dims, strict=True)}
    lists = [np.asarray(own) for own in keys]
    are_lists = all(own.ndim == 1 and own.dtype.kind in "iu" and len(own) for own in lists)
    if are_lists and len(names) == 1 and len(set(map(len, lists))) == 1:
        return names.pop()[0]
    return None


def over_time(data: Any, function: Callable[..., Any]) -> Any:
    """Returns the statistic over time, the first axis, unread, if the lake can take it."""
    lazy = _unread(data)
    if lazy is None or function not in STATISTICS or not lazy.array.has_one_time_axis:
        return None
    fields, (time, *others) = lazy.array, lazy.key.tuple
    times = np.arange(fields.shape[0])[time]
    if times.ndim != 1 or len(times) < 2 or (np.diff(times) <= 0).any():
        return None
    if not fields.weighs_equally(times):
        return None
    return _selected(_OverTime(fields, times, STATISTICS[function]), tuple(others))


class _OverTime(LazyArray):
    def __init__(self, fields: Fields, times: Ints, statistic: str) -> None:
        self._fields, self._times, self._statistic = fields, times, statistic
        self.shape, self.dtype = fields.shape[1:], fields.dtype

    def read(self, taken: list[Ints]) -> NDArray:
        """The lake gives NaN for a cell that lacks any value, where xarray passes over those."""
        keys, places = self._fields.keys_and_places(taken)
        out = self._fields.statistic_at(self._statistic, self._times, keys, places)
        lacking = np.flatnonzero(np.isnan(out).reshape(-1, len(places)).any(axis=0))
        at_once = np.clip(
            VALUES_AT_ONCE // (len(self._times) * out.size // len(places)), 1, MOST_POINTS
        )
        for first in range(0, len(lacking), at_once):
            some = lacking[first : first + at_once]
            values = self._fields.values_at(self._times, keys, places[some])
            with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
                out[..., some] = getattr(np, f"nan{self._statistic}")(values, axis=0)
        return out.reshape([len(own) for own in taken])


def _unread(data: Any) -> Any:
    while isinstance(data, MemoryCachedArray | CopyOnWriteArray):
        data = data.array
    return data if isinstance(data, LazilyIndexedArray) and isinstance(data.array, Fields) else None


def _selected(array: LazyArray, key: tuple) -> Any:
    return xr.Variable(range(array.ndim), LazilyIndexedArray(array))[key]._data


def _among(size: int, earlier: slice | Ints, chosen: Ints) -> Ints:
    """The places along a whole axis, of those chosen from an earlier selection of it."""
    if not isinstance(earlier, slice):
        return np.asarray(earlier[chosen] % size)
    held = range(size)[earlier]
    if chosen.min() < -len(held) or chosen.max() >= len(held):
        raise IndexError(f"an index is out of bounds for an axis with size {len(held)}")
    return held.start + held.step * (chosen.astype(np.int64) % len(held))
