"""NetCDF files in an archive, or compressed. The library can read them only once unpacked."""

import contextlib
import itertools
import tarfile
import tempfile
import zipfile
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path, PurePosixPath

from cubelake.client.resources.scratch import scratch_folder
from cubelake.errors import BadGrib, BadRequest
from cubelake.grib.messages.files import (
    READ_BYTES,
    files_within,
    is_archive,
    is_compressed,
    is_hidden,
)
from cubelake.model.arrays import Buffer

NETCDF = (b"CDF\x01", b"CDF\x02", b"CDF\x05", b"\x89HDF")


def packs_netcdf(path: Path) -> bool:
    """Whether any file in a zip archive is NetCDF, or an early one in a tar archive."""
    is_tar = path.suffix.lower() == ".tar"
    if not (is_tar or is_compressed(path)) or Path(path.stem).suffix.lower().startswith(".gr"):
        return False
    with contextlib.suppress(Exception):  # The reader of GRIB names the damage.
        if is_archive(path):
            with zipfile.ZipFile(path) as archive:
                return any(archive.open(own).read(4) in NETCDF for own in archive.infolist())
        head = bytes(next(next(files_within(path))[1]))
        blocks = range(0, len(head) if head[257:262] == b"ustar" else 1, tarfile.BLOCKSIZE)
        return any(head[at : at + 4] in NETCDF for at in blocks)
    return False


def unpacked(path: Path, stack: contextlib.ExitStack) -> Path:
    """A folder with its files, which lasts as long as the stack."""
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch_folder())))
    numbers = itertools.count()

    def write(name: str, chunks: Iterable[Buffer]) -> Path:
        place = folder / path.name / f"{next(numbers):06}" / PurePosixPath(name).name
        place.parent.mkdir(parents=True)
        with place.open("wb") as file:
            file.writelines(chunks)
        return place

    try:
        for name, chunks in files_within(path):
            if tarfile.is_tarfile(whole := write(path.stem if name == str(path) else name, chunks)):
                for member in _members(whole):
                    write(*member)
                whole.unlink()
    except (OSError, tarfile.TarError, BadGrib) as error:
        raise BadRequest(f"cannot unpack {path} in {scratch_folder()}: {error}") from error
    return folder


def _members(path: Path) -> Iterator[tuple[str, Iterable[bytes]]]:
    with tarfile.open(path) as archive:
        for member in archive:
            name = PurePosixPath(member.name)
            if not (member.isdir() or any(map(is_hidden, (name, *name.parents)))):
                if not (member.isfile() and (file := archive.extractfile(member))):
                    raise tarfile.TarError(f"{name} is a link or a device, and no file")
                yield member.name, iter(partial(file.read, READ_BYTES), b"")
        with path.open("rb") as whole:  # tarfile takes a cut or damaged header for the end.
            whole.seek(archive.offset)
            if whole.read(tarfile.BLOCKSIZE) != bytes(tarfile.BLOCKSIZE):
                raise tarfile.TarError("it is cut short or damaged")
