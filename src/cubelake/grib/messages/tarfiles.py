"""Makes a tar archive a plain stream of messages, by turning all but its GRIB files into zeros.

So every message keeps its offset, and the archive may come from a pipe or over HTTP.
"""

import logging
import tarfile
from collections.abc import Iterator
from pathlib import PurePosixPath

from cubelake.errors import BadGrib
from cubelake.grib.messages.bundles import MESSAGE, NOTES, is_hidden

_log = logging.getLogger(__name__)

_BLOCK = tarfile.BLOCKSIZE


class TarFilter:
    """Feed it chunks of any size, then call `finish`. What is no tar passes through unchanged."""

    def __init__(self) -> None:
        self._member = ""  # the name of the file that is being read
        self._may_be_tar = True
        self._header = b""
        self._left = 0  # of the member's bytes
        self._left_out: bytes | None = None  # its latest bytes, unless it is taken for GRIB

    def feed(self, view: memoryview) -> Iterator[memoryview]:
        while view and self._may_be_tar:
            wanted = self._left or _BLOCK - len(self._header)
            unread, part, view = view, view[:wanted], view[wanted:]
            if self._left:
                self._left -= len(part)
                yield self._content(part)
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
                yield memoryview(bytes(_BLOCK))
        yield view

    def finish(self) -> memoryview:
        """Returns the bytes that were held back, in which no message begins."""
        if self._member:
            raise BadGrib(f"the tar archive is cut short, or damaged, at or after {self._member}")
        return memoryview(self._header)

    def _read_header(self) -> bool:
        """Returns False if it is neither a header nor the zeros that end an archive."""
        if not any(self._header):
            self._member = ""
            return True
        try:
            entry = tarfile.TarInfo.frombuf(self._header, "utf-8", "replace")
        except tarfile.HeaderError:
            return False
        name = PurePosixPath(entry.name)
        if entry.size < 0 or entry.issparse():
            raise BadGrib(f"{name} cannot be read within its tar archive: unpack it")
        is_grib = entry.isfile() and not any(map(is_hidden, (name, *name.parents)))
        if entry.issym() or (is_grib and NOTES.fullmatch(name.name)):
            _log.warning("left out %s, which is not GRIB", name)
            is_grib = False
        if is_grib and not entry.size:
            raise BadGrib(f"{name} in the tar archive is empty")
        self._member, self._left = str(name), entry.size + -entry.size % _BLOCK
        self._left_out = None if is_grib else b""
        return True

    def _content(self, part: memoryview) -> memoryview:
        if self._left_out is None:
            return part
        self._left_out = self._left_out[-8:] + part
        if MESSAGE.search(self._left_out):
            raise BadGrib(f"{self._member} holds GRIB, but is named as a note or hidden: rename it")
        return memoryview(bytes(len(part)))
