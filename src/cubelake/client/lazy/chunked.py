"""Makes a selection from a chunked view a request for just those values.

Dask alone asks for each chunk apart, and takes listed cells out of whole chunks.
"""

from functools import partial
from itertools import product
from numbers import Integral
from operator import getitem
from typing import Any, NamedTuple, Self

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core.indexing import ExplicitlyIndexed, expanded_indexer

from cubelake.client.lazy import shortcuts
from cubelake.client.lazy.fields import MOST_VALUES

ONE_REQUEST = 1 << 22  # values. A selection of no more is read at once, whatever its chunks


class _Origin(NamedTuple):
    """Kept on a Dask array that is nothing but these values of the view."""

    name: str  # the array's, which an assignment to it changes
    values: Any


class Sliceable(xr.Variable):
    """A coordinate that Dask may hold, and that must be cut as its variables are."""

    __slots__ = ()

    def __getitem__(self, key: Any) -> Self:
        key = expanded_indexer(self._item_key_to_tuple(key), self.ndim)
        return super().__getitem__(tuple(map(_in_range, key, self.shape)))


class Selectable(xr.Variable):
    """Its chunks are always those that Dask would give. Only what fills them differs."""

    __slots__ = ()

    def chunk(self, *arguments: Any, **options: Any) -> Self:
        """Dask takes arrays of one name for equal, and xarray's names omit the snapshot."""
        if (given := options.get("from_array_kwargs")) and given.get("name"):
            name = f"{given['name']}{self.encoding.get('source', '')}"
            options["from_array_kwargs"] = given | {"name": name}
        lazy = self._data if isinstance(self._data, ExplicitlyIndexed) else self._origin()
        return super().chunk(*arguments, **options)._made_of(lazy)

    def __getitem__(self, key: Any) -> Self:
        key = expanded_indexer(self._item_key_to_tuple(key), self.ndim)
        key = tuple(map(_in_range, key, self.shape))
        if (lazy := self._origin()) is None:
            return self._unchunked(key)
        selected: Any = shortcuts.stations(self.dims, lazy, key)
        selected = xr.Variable(self.dims, lazy)[key] if selected is None else selected
        if not selected.ndim:  # as xarray opens a scalar: lazy, without chunks
            return type(self)((), selected._data, self.attrs, self.encoding)
        by_dask: Any = super().__getitem__(key)
        if by_dask.data.name == self.data.name or not selected.size:
            return by_dask._made_of(selected._data)
        by_dask.data = _in_chunks(selected, by_dask)
        return by_dask._made_of(selected._data)

    def to_base_variable(self) -> xr.Variable:
        """xarray calls this after selecting stations, and they should stay quick to read."""
        return super().to_base_variable() if self._origin() is None else self.copy(deep=False)

    def reduce(  # type: ignore[override]
        self,
        func: Any,
        dim: Any = None,
        axis: Any = None,
        keep_attrs: bool | None = None,
        keepdims: bool = False,
        **options: Any,
    ) -> xr.Variable:
        """A mean, minimum or maximum over time is taken where the data lies."""
        by_xarray = partial(super().reduce, func, dim, axis, keep_attrs, keepdims, **options)
        lazy = self._origin() if self.chunks else self._data
        first = self.dims[:1] if self.ndim > 1 and axis is None and not keepdims else ()
        is_first = bool(first) and dim in (first, first[0], list(first))
        is_usual = options.keys() <= {"skipna"} and options.get("skipna") is not False
        if not (is_first and is_usual) or (made := shortcuts.over_time(lazy, func)) is None:
            return by_xarray()
        statistic = xr.Variable(self.dims[1:], made)
        if self.chunks:
            by_dask = by_xarray()
            return by_dask.copy(deep=False, data=_in_chunks(statistic, by_dask))
        labels = xr.Variable(first, [0.0], self.attrs).reduce(func, dim, None, keep_attrs).attrs
        return xr.Variable(statistic.dims, statistic.values, labels)

    @property
    def values(self) -> NDArray:
        """One request brings the values sooner than Dask can hand round their chunks."""
        if self.size <= MOST_VALUES and (lazy := self._origin()) is not None:
            return xr.Variable(self.dims, lazy).values
        return super().values

    @values.setter
    def values(self, values: Any) -> None:
        self.data = values

    def in_one_piece(self) -> xr.Variable:
        """A plain variable, whose parts make no requests of their own. Chunks stay unread."""
        data, lazy = self.data, self._origin()
        if lazy is not None and self.ndim:
            data = _read_once(xr.Variable(self.dims, lazy), self.chunks, f"whole-{data.name}")
        return xr.Variable(self.dims, data, self.attrs, self.encoding)

    def _unchunked(self, key: Any) -> Self:
        """xarray fails to take one value out of a lazy array that was transposed."""
        picked: Any = shortcuts.stations(self.dims, self._data, key)
        if picked is not None:
            return type(self)(picked.dims, picked._data, self.attrs, self.encoding)
        try:
            return super().__getitem__(key)
        except IndexError:
            if not (isinstance(key, tuple) and all(isinstance(at, Integral) for at in key)):
                raise
        return super().__getitem__(tuple([at] for at in key)).load().squeeze(self.dims[: len(key)])

    def _origin(self) -> Any:
        origin = getattr(self._data, "cubelake_origin", None)
        return origin.values if origin and origin.name == self.data.name else None

    def _made_of(self, lazy: Any) -> Self:
        if lazy is not None and hasattr(self._data, "dask"):
            self.data.cubelake_origin = _Origin(self.data.name, lazy)
        return self


def _in_range(key: Any, size: int) -> Any:
    """xarray and Dask misread backward slices that are empty, or that start before the axis."""
    if not isinstance(key, slice) or (key.step or 1) > 0:
        return key
    return np.arange(size)[key] if range(size)[key] else slice(0, 0)


def _in_chunks(selected: xr.Variable, like: Any) -> Any:
    """A Dask array of these unread values, with the chunks of the one that Dask would make."""
    name = f"cubelake-{like.data.name}"
    if selected.size > ONE_REQUEST:
        return selected.chunk(dict(zip(selected.dims, like.chunks, strict=True)), name=name).data
    return _read_once(selected, like.chunks, name)


def _read_once(selected: xr.Variable, chunks: Any, name: str) -> Any:
    """As `rechunk` of one chunk would be, in half the tasks."""
    from dask.array.core import Array, slices_from_chunks

    places = product(*(range(len(along)) for along in chunks))
    parts = zip(places, slices_from_chunks(chunks), strict=True)
    graph: dict = {(name, *place): (getitem, f"read-{name}", part) for place, part in parts}
    graph[f"read-{name}"] = (partial(_read, selected),)
    return Array(graph, name, chunks, selected.dtype)


def _read(selected: xr.Variable) -> NDArray:
    return selected.values
