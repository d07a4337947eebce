"""Reads a selection at once before xarray cuts it into groups, each of which would be a request.

xarray has no hook for that, so its calls are wrapped. Other objects pass through unchanged.
"""

import functools
from collections.abc import Callable
from typing import Any

import xarray as xr

from cubelake.client.lazy.chunked import Selectable
from cubelake.client.lazy.shortcuts import VALUES_AT_ONCE


def _reading_first(group: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(group)
    def wrapped(self: xr.Dataset | xr.DataArray, *arguments: Any, **options: Any) -> Any:
        return group(_in_one_piece(self), *arguments, **options)

    return wrapped


def _in_one_piece(data: xr.Dataset | xr.DataArray) -> xr.Dataset | xr.DataArray:
    """Unless it is too large to hold. Its groups are then large enough for a request each."""
    arrays = data.data_vars if isinstance(data, xr.Dataset) else {data.name: data}
    unread = {n: a.variable for n, a in arrays.items() if isinstance(a.variable, Selectable)}
    if not 0 < sum(own.size for own in unread.values()) <= VALUES_AT_ONCE:
        return data
    whole = {name: own.in_one_piece() for name, own in unread.items()}
    return data.assign(whole) if isinstance(data, xr.Dataset) else data._replace(whole[data.name])


for _kind in (xr.Dataset, xr.DataArray):
    for _name in ("resample", "groupby"):
        setattr(_kind, _name, _reading_first(getattr(_kind, _name)))
