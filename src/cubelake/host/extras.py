"""A plain install is the client alone. What needs more names the extra to install."""

import contextlib
import importlib.util
import sys
from collections.abc import Iterator

from cubelake.errors import CubelakeError

# The smallest extra of pyproject.toml that brings each module. Servers need them all.
EXTRAS = {
    **dict.fromkeys(["xarray", "netCDF4", "h5py", "zarr"], "xarray"),
    **dict.fromkeys(["openpyxl", "pandas", "pyarrow"], "tables"),
    **dict.fromkeys(["shapefile", "shapely", "pyproj", "scipy"], "geo"),
    **dict.fromkeys(["eccodes", "backports"], "grib"),
    "boto3": "s3",
    "cftime": "calendars",
    "dask": "dask",
    "matplotlib": "plot",
}
KERNEL = "cubelake.kernel._native"
_OF_SERVERS = ("aiohttp", "cryptography", "eccodes", "jwt", "OpenSSL", "psutil", "uvloop", "xxhash")


class MissingExtra(CubelakeError, ImportError):
    """A library is needed that this install lacks."""


@contextlib.contextmanager
def naming_extras(extra: str | None = None) -> Iterator[None]:
    """Around code that imports as it goes, or as its decorator. `extra` has all that it needs."""
    try:
        yield
    except ModuleNotFoundError as error:
        module = (error.name or "").partition(".")[0]
        if module == "cubelake":
            raise
        if module in sys.stdlib_module_names:
            raise _only_on_linux() from error
        raise _lacking(module, extra or EXTRAS.get(module, "all")) from error


def require_servers() -> None:
    """Before starting any, since each would only fail in its own log."""
    if sys.platform == "win32":
        raise _only_on_linux()
    for module in _OF_SERVERS:
        if not importlib.util.find_spec(module):
            raise _lacking(module, "all")
    if not importlib.util.find_spec(KERNEL):
        raise MissingExtra(
            "servers need the native kernel, which this install lacks: install a wheel made for"
            " this platform, or install again with a C compiler on PATH"
        )


def _lacking(module: str, extra: str) -> MissingExtra:
    return MissingExtra(
        f'this needs {module}, which comes with an extra: pip install "cubelake[{extra}]"'
    )


def _only_on_linux() -> MissingExtra:
    return MissingExtra('this is for servers, which need Linux and "cubelake[all]"')
