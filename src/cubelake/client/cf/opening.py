"""One file, store or object of xarray, with its values as xarray decodes them."""

import contextlib
import json
import warnings
from collections.abc import Hashable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
import zarr
from numpy.typing import NDArray

from cubelake.client.cf.ranges import IGNORE, ValidRange
from cubelake.client.inputs.links import refuse_hdf5_links, refuse_store_links
from cubelake.client.inputs.netcdf3 import refuse_cut_file
from cubelake.client.resources.netcdf_lock import NETCDF_LOCK
from cubelake.errors import BadGrib, BadRequest
from cubelake.grib.messages.files import require_unchanged

Region = tuple[slice, ...]

_ONLY_VALUES: dict[str, Any] = dict.fromkeys(
    ("decode_times", "decode_timedelta", "decode_coords"), False
)
_DEFAULT_FILL = netCDF4.default_fillvals["f4"]
_CHUNK_CACHE_BYTES = 1 << 10  # Each chunk is read once, and the default is 64 MB a variable.
_FAULTS = (
    BadRequest,
    BadGrib,
    OSError,
    RuntimeError,
    ValueError,
    KeyError,
    OverflowError,
    TypeError,
)


class Source:
    """In `variables`, a file's times are still numbers, and those of a user's Dataset are dates."""

    def __init__(
        self, dataset: xr.Dataset, file: netCDF4.Dataset | None = None, *, is_store: bool = False
    ) -> None:
        self._stored, self._file, self._is_store = dataset, file, is_store
        self._unlimited = () if file is None else dataset.encoding.get("unlimited_dims", ())
        decoded = xr.decode_cf(dataset, **_ONLY_VALUES)
        self.variables = {str(name): own for name, own in decoded.variables.items()}
        self.attributes = dataset.attrs
        self.coordinates = {str(name) for name in dataset.coords}
        self.coordinates.update(
            *(self.text(name, "coordinates").split() for name in self.variables)
        )
        self.used: set[str] = set()  # the variables that are saved, or that describe saved ones
        self.range_choice: str | None = None  # what to do with values outside a valid range
        self._ranges: dict[str, ValidRange] = {}

    def text(self, name: str, attribute: str) -> str:
        """xarray moves an attribute into `encoding` once it has applied it."""
        own = self.variables[name]
        return str(own.attrs.get(attribute, own.encoding.get(attribute)) or "").strip()

    def coordinates_of(self, name: str) -> list[str]:
        """Those along its dimensions, and then those that it names, or else that would fit it."""
        dimensions = self.variables[name].dims
        named = self.text(name, "coordinates").split()
        claimed = {own for each in self.variables for own in self.text(each, "coordinates").split()}
        found = dict.fromkeys([*map(str, dimensions), *named, *sorted(self.coordinates - claimed)])
        return [own for own in found if own != name and self.lies_along(own, dimensions)]

    def lies_along(self, name: str, dimensions: tuple[Hashable, ...]) -> bool:
        return name in self.variables and set(self.variables[name].dims) <= set(dimensions)

    def take(self, name: str) -> xr.Variable:
        self.used.add(name)
        return self.variables[name]

    def bounds_of(self, name: str) -> xr.Variable | None:
        """With the dimension of the ends or corners last. A file may name bounds that it lacks."""
        bounds, dimensions = self.text(name, "bounds"), self.variables[name].dims
        if bounds not in self.variables or self.variables[bounds].ndim != len(dimensions) + 1:
            return None
        return self.take(bounds).transpose(*dimensions, ...)

    def chunks_of(self, name: str) -> tuple[int, ...]:
        """The shape of the pieces that are read whole in any case."""
        own = self.variables[name]
        if own.chunks:
            return tuple(map(max, own.chunks))
        stored = own.encoding.get("preferred_chunks", {})
        return tuple(min(stored.get(axis, 1), size) for axis, size in own.sizes.items())

    def read(self, name: str, region: Region) -> NDArray:
        """With NaN for each code of a missing value, and for NetCDF's default ones."""
        if self._file is None:  # xarray locks a file that its user has opened.
            values = self.variables[name][region].values
            masked: Any = False
        else:
            stored = self._stored.variables[name]
            with NETCDF_LOCK:
                (variable := self._file[name]).set_auto_maskandscale(False)
                raw, is_filled = variable[region], variable.get_fill_value() is not None
            has_default = stored.attrs.keys().isdisjoint(["_FillValue", "_Unsigned"])
            has_default &= is_filled or raw.itemsize > 1
            masked = has_default and raw == netCDF4.default_fillvals[raw.dtype.str[1:]]
            piece = xr.Dataset({"values": (stored.dims, raw, stored.attrs)})
            values = xr.decode_cf(piece, **_ONLY_VALUES)["values"].values
        masked = self.range_of(name).mask(values, masked | (values == _DEFAULT_FILL))
        return np.where(masked, np.nan, values) if masked.any() else values

    def range_of(self, name: str) -> ValidRange:
        """Only a NetCDF file's counts unasked. xarray keeps one on sums that have outgrown it."""
        if name not in self._ranges:
            choice = self.range_choice or (IGNORE if self._file is None else None)
            self._ranges[name] = ValidRange(name, self.variables[name], choice)
        return self._ranges[name]

    def can_grow(self, dimension: str) -> bool:
        """Whether a writer may still be adding to it."""
        return self._is_store or dimension in self._unlimited


@contextlib.contextmanager
def opened(given: Any) -> Iterator[Source]:
    """Whatever goes wrong inside is a BadRequest that names the file."""
    try:
        with contextlib.ExitStack() as stack:
            stack.enter_context(warnings.catch_warnings(action="ignore", category=RuntimeWarning))
            before = given.stat() if isinstance(given, Path) and given.is_file() else None
            yield _open(given, stack)
        if before:
            require_unchanged("it", before, given.stat())
    except _FAULTS as error:
        cause = error.strerror if isinstance(error, OSError) and error.strerror else error
        raise BadRequest(f"{name_of(given)}: {cause}") from error


def name_of(given: Any) -> str:
    if isinstance(given, xr.Dataset | xr.DataArray):
        return f"the {type(given).__name__}"
    return str(given) if isinstance(given, Path) else "the NetCDF bytes"


def _open(given: Any, stack: contextlib.ExitStack) -> Source:
    if isinstance(given, xr.DataArray):
        if given.name is None:
            raise BadRequest("it needs a name, which becomes its `param`")
        return Source(given.to_dataset())
    if isinstance(given, xr.Dataset):
        return Source(given)
    if isinstance(given, Path) and given.is_dir():
        refuse_store_links(given)
        _refuse_pickles(given)
        local: Any = zarr.storage.LocalStore(given, read_only=True)  # A path may pass for URLs.
        found = zarr.open_group(local, mode="r", use_consolidated=False)
        _refuse_groups([*found.group_keys()])
        if lost := {*zarr.open_group(local, mode="r").array_keys()} - {*found.array_keys()}:
            raise BadRequest(
                f"it lacks {min(lost)}, which its metadata list: copy it again, or consolidate it"
            )
        # Consolidated metadata lack whatever was added after them.
        store = xr.open_dataset(
            local, engine="zarr", consolidated=False, decode_cf=False, cache=False
        )
        return Source(stack.enter_context(store)[sorted(store.variables, key=str)], is_store=True)
    with NETCDF_LOCK:
        return _open_netcdf(given, stack)


def _close(file: netCDF4.Dataset) -> None:
    with NETCDF_LOCK:
        file.close()


def _open_netcdf(given: Any, stack: contextlib.ExitStack) -> Source:
    refuse_hdf5_links(given)
    if isinstance(given, Path):
        file = netCDF4.Dataset(given.absolute())
    else:
        file = netCDF4.Dataset("bytes", memory=bytes(given))
    stack.callback(_close, file)
    _refuse_groups([*file.groups])
    refuse_cut_file(given)
    for variable in file.variables.values() if file.data_model.startswith("NETCDF4") else ():
        variable.set_var_chunk_cache(_CHUNK_CACHE_BYTES)
    dataset = xr.open_dataset(
        xr.backends.NetCDF4DataStore(file, lock=NETCDF_LOCK), decode_cf=False, cache=False
    )
    return Source(dataset, file)


def _refuse_pickles(store: Path) -> None:
    """numcodecs runs their code if it is old, or if anything in the process has allowed that."""

    def check(member: dict[str, Any]) -> None:
        if member.get("id") == "pickle" or member.get("name") == "numcodecs.pickle":
            raise BadRequest("it has the codec `pickle`, whose chunks can run code")

    for path in store.rglob("*"):
        if path.name in (".zarray", ".zattrs", ".zmetadata", "zarr.json"):
            try:
                json.loads(path.read_bytes(), object_hook=check)
            except json.JSONDecodeError as error:
                raise BadRequest(f"{path.relative_to(store)} is no JSON: {error}") from error


def _refuse_groups(names: list[str]) -> None:
    if names:
        raise BadRequest(f"it has groups, such as {min(names)}: open each with xarray")
