"""A file's bytes in chunks, decompressed or taken from a zip archive if its suffix says so."""

import bz2
import gzip
import logging
import lzma
import os
import re
import stat
import sys
import zipfile
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import PurePath, PurePosixPath
from typing import IO, Any, BinaryIO

from cubelake.errors import BadGrib
from cubelake.model.arrays import Buffer

READ_BYTES = 4 << 20
_log = logging.getLogger(__name__)

_SIDECARS = (".idx", ".index")  # what GRIB readers leave beside the files of a folder
# By name, since a failed download that is called t2m.grib must be refused, not left out.
NOTES = re.compile(
    r"(?i)(read_?me|licen[cs]e|copying|notice|changelog|citation|manifest|(md5|sha\d+|check)sums?)"
    r"(\.html?)?|thumbs\.db|desktop\.ini"
    r"|.*\.(md|rst|txt|pdf|log|md5|sha\d+|json|geojson|ya?ml|csv|ctl|sh|py|ipynb|png|jpg)"
)
MESSAGE = re.compile(rb"GRIB...[\x01\x02]", re.S)
_HEAD_BYTES = 1 << 16
# zipfile raises RuntimeError for a password, and for a method of compression that it lacks.
_DAMAGE = (zipfile.BadZipFile, zlib.error, lzma.LZMAError, EOFError, RuntimeError)


def _gunzipped(file: BinaryIO) -> Iterator[bytes]:
    return iter(partial(gzip.GzipFile(fileobj=file).read, READ_BYTES), b"")


def _members(new: Callable[[], Any], file: BinaryIO) -> Iterator[bytes]:
    """bz2.open and lzma.open take a damaged later member for padding, and end without a word."""
    member, unread = new(), b""
    while True:
        if member.eof:
            unread = member.unused_data.lstrip(b"\0")
            while not unread:
                if not (more := file.read(READ_BYTES)):
                    return
                unread = more.lstrip(b"\0")
            member = new()
        elif member.needs_input and not (unread := file.read(READ_BYTES)):
            raise EOFError("it is cut short")
        yield member.decompress(unread, READ_BYTES)
        unread = b""


def _unzstd(file: BinaryIO) -> Iterator[bytes]:
    if sys.version_info >= (3, 14):
        from compression import zstd
    else:
        from backports import zstd
    window = zstd.DecompressionParameter.window_log_max  # By default it refuses `zstd --long=28`.
    new = partial(zstd.ZstdDecompressor, options={window: window.bounds()[1]})
    try:
        yield from _members(new, file)
    except zstd.ZstdError as error:
        raise OSError(str(error)) from error


DECOMPRESSORS: dict[str, Callable[[BinaryIO], Iterator[bytes]]] = {
    ".gz": _gunzipped,
    ".bz2": partial(_members, bz2.BZ2Decompressor),
    ".xz": partial(_members, lzma.LZMADecompressor),
    ".zst": _unzstd,
}


def is_compressed(path: str | os.PathLike[str]) -> bool:
    return is_archive(path) or PurePath(path).suffix.lower() in DECOMPRESSORS


def files_within(path: str | os.PathLike[str]) -> Iterator[tuple[str, Iterator[Buffer]]]:
    """The name and the chunks of the file itself, or of each file in it if it is an archive."""
    if is_archive(path):
        yield from members(path, READ_BYTES)
    else:
        yield os.fspath(path), _file_chunks(path)


def _file_chunks(path: str | os.PathLike[str]) -> Iterator[Buffer]:
    with open(path, "rb") as file:
        status = os.fstat(file.fileno())
        if is_compressed(path):
            suffix = PurePath(path).suffix.lower()
            try:
                yield from filter(None, DECOMPRESSORS[suffix](file))
            except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
                raise BadGrib(
                    f"{path} cannot be decompressed ({error}): fetch it again, "
                    f"or take {suffix} off its name if it is not compressed"
                ) from error
        else:  # It is not mapped, since a mapped file that is cut kills its reader.
            yield from iter(partial(file.read, READ_BYTES), b"")
        if stat.S_ISREG(status.st_mode):
            require_unchanged(path, status, os.fstat(file.fileno()))


def require_unchanged(
    path: str | os.PathLike[str], before: os.stat_result, now: os.stat_result
) -> None:
    """A file that is being written may end between two fields of one step."""
    if (before.st_size, before.st_mtime_ns) != (now.st_size, now.st_mtime_ns):
        raise BadGrib(f"{path} changed while it was being read: ingest it once it is finished")


def is_hidden(path: PurePath) -> bool:
    return (path.name.startswith(".") and path.name != "..") or path.suffix in _SIDECARS


def is_a_note(path: PurePath, opened: Callable[[], IO[bytes]]) -> bool:
    """Whether the file is a README, a checksum or the like. The user is told if it is."""
    if not NOTES.fullmatch(path.name):
        return False
    with opened() as file:
        if MESSAGE.search(file.read(_HEAD_BYTES)):
            return False
    _log.warning("left out %s, which is not GRIB", path)
    return True


def is_archive(path: str | os.PathLike[str]) -> bool:
    return PurePath(path).suffix.lower() == ".zip"


def members(path: str | os.PathLike[str], chunk: int) -> Iterator[tuple[str, Iterator[bytes]]]:
    """The name and the chunks of each file in a zip archive that should be GRIB."""

    def damaged(error: Exception) -> BadGrib:
        return BadGrib(f"{path} cannot be read as a zip archive ({error})")

    def chunks(archive: zipfile.ZipFile, member: zipfile.ZipInfo) -> Iterator[bytes]:
        try:
            with archive.open(member) as file:
                yield from iter(partial(file.read, chunk), b"")
        except (*_DAMAGE, OSError) as error:
            raise damaged(error) from error

    try:
        with zipfile.ZipFile(path) as archive:
            wanted = [each for each in archive.infolist() if _should_be_grib(archive, each)]
            if not wanted:
                raise BadGrib(f"{path} holds no GRIB file")
            for member in wanted:
                yield f"{path}/{member.filename}", chunks(archive, member)
    except _DAMAGE as error:
        raise damaged(error) from error


def _should_be_grib(archive: zipfile.ZipFile, member: zipfile.ZipInfo) -> bool:
    name = PurePosixPath(member.filename)
    if member.is_dir() or any(map(is_hidden, (name, *name.parents))):
        return False
    return not is_a_note(name, partial(archive.open, member))
