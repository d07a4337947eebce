"""Whatever `ingest` is given, as files, Zarr stores, bytes and xarray's objects."""

import os
import sys
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from cubelake.client.write.unpacking import NETCDF, packs_netcdf
from cubelake.errors import BadRequest
from cubelake.grib.messages.files import is_a_note, is_hidden
from cubelake.model.arrays import Buffer

_ZARR = ("zarr.json", ".zgroup")


def holds_arrays(source: Any) -> bool:
    """Whether it is NetCDF, Zarr or an object of xarray. A pipe is not looked into."""
    if not isinstance(source, Path):
        return is_xarrays(source) or bytes(source[:4]) in NETCDF
    if not _is_readable(source):
        return _is_zarr(source)
    with _opened(source) as file:
        return file.read(4) in NETCDF or packs_netcdf(source)


def is_xarrays(source: Any) -> bool:
    xarray = sys.modules.get("xarray")  # Another thread may still be importing it.
    return any(isinstance(source, getattr(xarray, name, ())) for name in ("Dataset", "DataArray"))


def _is_zarr(path: Path) -> bool:
    return path.is_dir() and any((path / name).exists() for name in _ZARR)


def rereadable(sources: Any) -> list[Path | Buffer]:
    """The same sources, with what can be read only once taken into memory."""
    try:
        return [
            source.read_bytes()
            if isinstance(source, Path) and not (source.is_file() or source.is_dir())
            else source
            for source in flatten(sources)
        ]
    except OSError as error:
        raise BadRequest(f"cannot read {error.filename}: {error.strerror}") from error


def flatten(sources: Any) -> Iterator[Path | Buffer]:
    if isinstance(sources, bytes | bytearray | memoryview) or is_xarrays(sources):
        yield sources
    elif isinstance(sources, str | os.PathLike):
        path = Path(sources).expanduser()
        yield from _files_in(path) if path.is_dir() else [path]
    elif hasattr(sources, "read"):
        yield _binary(sources.read())
    elif isinstance(sources, Iterable):
        for source in sources:
            yield from flatten(source)
    else:
        raise BadRequest(f"ingest takes paths, bytes or Datasets, not {type(sources).__name__}")


def _binary(content: Any) -> bytes:
    if not isinstance(content, bytes):
        raise BadRequest("open the GRIB file in binary mode, or give its path")
    return content


def _files_in(folder: Path) -> Iterator[Path]:
    if _is_zarr(folder):
        yield folder
        return
    for path in sorted(folder.iterdir()):
        if is_hidden(path):
            continue
        if path.is_dir():
            yield from _files_in(path)
        elif holds_arrays(path) or not (
            _is_readable(path) and is_a_note(path, partial(_opened, path))
        ):
            yield path


def _is_readable(path: Path) -> bool:
    return path.is_file() and os.access(path, os.R_OK)


def _opened(path: Path) -> BinaryIO:
    return path.open("rb")
