"""The engine `cubelake` of `xarray.open_dataset`."""

from collections.abc import Iterable, Mapping
from typing import Any

import xarray as xr

from cubelake.client.connecting import connect
from cubelake.client.lake import Lake
from cubelake.client.lazy.view import LazyView
from cubelake.errors import BadRequest


class Engine(xr.backends.BackendEntrypoint):
    description = "A lazy view of a cubelake: give its URL, and selector="

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        selector: Any = None,
        feature: Any = None,
        partial: bool = False,
        as_of: str | None = None,
        units: Mapping[str, str] | None = None,
        site: str | None = None,
        token: str | None = None,
        ca: str | None = None,
    ) -> xr.Dataset:
        """The first argument is a Lake, or what `connect` takes."""
        if selector is None:
            raise BadRequest('say what to open, as in selector={"model": "icon"}')
        lake = filename_or_obj
        lake = lake if isinstance(lake, Lake) else connect(lake, site, token, ca)
        dataset = LazyView(lake, selector, feature, partial, as_of, units).dataset()
        return dataset.drop_vars(drop_variables or (), errors="ignore")
