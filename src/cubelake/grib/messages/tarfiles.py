"""Tells a tar archive's GRIB files from the rest of it, as it comes from a pipe or over HTTP."""

import logging
import posixpath
import re
import tarfile
from collections.abc import Iterator
from pathlib import PurePosixPath
from typing import NamedTuple

from cubelake.errors import BadGrib
from cubelake.grib.messages.files import MESSAGE, NOTES, is_hidden

_log = logging.getLogger(__name__)

_BLOCK = tarfile.BLOCKSIZE
_GNU_NAMES = {tarfile.GNUTYPE_LONGNAME: "path", tarfile.GNUTYPE_LONGLINK: "linkpath"}
_PAX_NAMES = re.compile(r"^\d+ (path|linkpath)=(.*)$", re.MULTILINE)
_KEPT_BYTES = 1 << 14  # of a member that is not GRIB, which may hold the next one's names


class Skipped(NamedTuple):
    """Bytes of the archive that lie in none of its GRIB files."""

    length: int
    next_file: str = ""  # the GRIB file that begins after them, if one does


class TarFilter:
    """Feed it chunks of any size, then call `finish`. What is no tar passes through unchanged."""

    def __init__(self) -> None:
        self._entry = tarfile.TarInfo()  # the member that is being read
        self._may_be_tar = True
        self._header = b""
        self._left = self._padding = 0  # of the member's bytes, and of the zeros after them
        self._left_out: bytes | None = None  # its latest bytes, unless it is taken for GRIB
        self._paths: set[str] = set()
        self._links: dict[str, str] = {}  # the target of each

    def feed(self, view: memoryview) -> Iterator[memoryview | Skipped]:
        while view and self._may_be_tar:
            wanted = self._left or self._padding or _BLOCK - len(self._header)
            unread, part, view = view, view[:wanted], view[wanted:]
            if self._left:
                self._left -= len(part)
                yield self._content(part)
                continue
            if self._padding:
                self._padding -= len(part)
                yield Skipped(len(part))
                continue
            earlier, self._header = self._header, self._header + part
            if MESSAGE.search(self._header):
                self._may_be_tar = False
            elif len(self._header) == _BLOCK:
                self._may_be_tar = self._read_header()
            if not self._may_be_tar:
                self._header, view = b"", unread
                yield memoryview(earlier)
            elif len(self._header) == _BLOCK:
                self._header = b""
                yield Skipped(_BLOCK, self._entry.name if self._left_out is None else "")
        yield view

    def finish(self) -> memoryview:
        """Returns the bytes that were held back, in which no message begins."""
        if self._entry.name:
            raise BadGrib(
                f"the tar archive is cut short, or damaged, at or after {self._entry.name}"
            )
        for link, target in self._links.items():
            if target not in self._paths:
                raise BadGrib(
                    f"{link} is a link to {target}, which the archive lacks: pack it with `tar -h`"
                )
        return memoryview(self._header)

    def _read_header(self) -> bool:
        """Returns False if it is neither a header nor the zeros that end an archive."""
        if not any(self._header):
            self._entry = tarfile.TarInfo()
            return bool(self._paths)
        try:
            entry = tarfile.TarInfo.frombuf(self._header, "utf-8", "replace")
        except tarfile.HeaderError:
            return False
        long_names = self._long_names()
        entry.name = posixpath.normpath(long_names.get("path", entry.name))
        name = PurePosixPath(entry.name)
        if entry.size < 0 or entry.issparse():
            raise BadGrib(f"{name} cannot be read within its tar archive: unpack it")
        is_file = entry.isfile() or entry.issym()
        is_grib = is_file and not any(map(is_hidden, (name, *name.parents)))
        if is_grib and NOTES.fullmatch(name.name):
            _log.warning("left out %s, which is not GRIB", name)
            is_grib = False
        if is_grib and entry.issym():
            target = long_names.get("linkpath", entry.linkname)
            self._links[entry.name] = posixpath.normpath(name.parent / target)
        self._paths.add(entry.name)
        self._entry, self._left, self._padding = entry, entry.size, -entry.size % _BLOCK
        self._left_out = None if is_grib and entry.isfile() else b""
        return True

    def _long_names(self) -> dict[str, str]:
        """A name that is too long for its header comes before it, as a member of its own."""
        text = (self._left_out or b"").decode("utf-8", "replace")
        if self._entry.type in _GNU_NAMES:
            return {_GNU_NAMES[self._entry.type]: text.rstrip("\0")}
        return dict(_PAX_NAMES.findall(text)) if self._entry.type == tarfile.XHDTYPE else {}

    def _content(self, part: memoryview) -> memoryview | Skipped:
        if self._left_out is None:
            return part
        self._left_out = self._left_out[-_KEPT_BYTES:] + part
        if MESSAGE.search(self._left_out):
            raise BadGrib(
                f"{self._entry.name} holds GRIB, but is named as a note or hidden: rename it"
            )
        return Skipped(len(part))
