"""Refuses files that point to other files, whose content an upload would give to every reader."""

import io
import os
from pathlib import Path

import h5py

from cubelake.errors import BadRequest
from cubelake.model.arrays import Buffer

_ADVICE = "Only the files that you give are read. If you trust it, open it with xarray"


def refuse_hdf5_links(source: Path | Buffer) -> None:
    """netCDF4 follows them, and cannot tell of them. NetCDF 3 has none."""
    if not (h5py.is_hdf5(source) if isinstance(source, Path) else source[:3] != b"CDF"):
        return
    with source.open("rb") if isinstance(source, Path) else io.BytesIO(source) as stream:
        try:
            file = h5py.File(stream)
        except OSError as error:
            raise BadRequest(f"the file is damaged or cut short: {error}") from error
        with file:
            for name in file:
                if others := _files_behind(file, name):
                    raise BadRequest(f"{name!r} lies in another file, {others[0]!r}. {_ADVICE}")


def _files_behind(file: h5py.File, name: str) -> list[str]:
    """A path into a group counts too, since that may hold a link."""
    link = file.get(name, getlink=True)
    if isinstance(link, h5py.ExternalLink):
        return [link.filename]
    if isinstance(link, h5py.SoftLink):
        return [link.path] if _is_nested(link.path) else []
    if not isinstance(variable := file[name], h5py.Dataset):
        return []
    sources = variable.virtual_sources() if variable.is_virtual else []
    virtual = (one for one in sources if one.file_name != "." or _is_nested(one.dset_name))
    return [one.file_name for one in virtual] + [path for path, *_ in variable.external or ()]


def _is_nested(path: str) -> bool:
    return "/" in path.strip("/")


def refuse_store_links(store: Path) -> None:
    """The store itself may be a symbolic link, since the user has named it."""
    root = os.path.realpath(store)
    for path in filter(Path.is_symlink, store.rglob("*")):
        if not (target := Path(os.path.realpath(path))).is_relative_to(root):
            raise BadRequest(f"{path.relative_to(store)} lies in another file, {target}. {_ADVICE}")
