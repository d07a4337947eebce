"""Folders and zip archives, which hold GRIB files among other things."""

import logging
import lzma
import os
import re
import zipfile
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import PurePath, PurePosixPath
from typing import IO

from cubelake.errors import BadGrib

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
