"""Cuts a stream of bytes into whole single-field messages, and never skips a damaged one."""

import os
import re
from collections.abc import Iterator

from cubelake.errors import BadGrib
from cubelake.grib.messages.files import READ_BYTES, files_within
from cubelake.grib.messages.sections import END, message_length, standalone
from cubelake.host import buffers
from cubelake.model.arrays import Buffer

Source = str | os.PathLike[str] | Buffer

# "GRIB" followed by four characters of text is a word in a bulletin header, not a message.
_INDICATOR = re.compile(rb"GRIB(?![\t\n\r -~]{4})|G(?:RI?)?\Z")
_OTHER_FORMATS = {
    rb"\x1f\x8b\x08": "gzip data (decompress it, or ingest it as a file named *.gz)",
    rb"BZh[1-9]1AY": "bzip2 data (decompress it, or ingest it as a file named *.bz2)",
    rb"\xfd7zXZ": "xz data (decompress it, or ingest it as a file named *.xz)",
    rb"\x28\xb5\x2f\xfd": "Zstandard data (decompress it, or ingest it as a file named *.zst)",
    rb"PK\x03\x04": "a zip archive (unpack it, or ingest it as a file named *.zip)",
    rb"CDF[\x01\x02\x05]": "NetCDF",
    rb"\x89HDF": "NetCDF-4 or HDF5",
    rb"BUFR": "BUFR",
    rb"(?i)\s*<(!doc|html|head|\?xml)": "HTML or XML (a failed download?)",
    rb"version https": "a Git LFS pointer",
}
_LOST_START = "a message's end has no 'GRIB' before it: its start is damaged"
_SIGNATURE_BYTES = 16
_FILLER = bytes(range(0x20, 0x7F)) + b"\0\x01\x03\t\n\r"


class _Gap:
    """The bytes between two messages: padding, bulletin headers or record markers.

    Binary bytes and then a '7777' are none of those. They are a message that lost its start.
    """

    MARKER_BYTES = 8  # two Fortran record markers

    def __init__(self) -> None:
        self.length = 0
        self.holds_an_end = False
        self._binary = 0
        self._tail = b""

    def skip(self, skipped: memoryview) -> None:
        self.length += len(skipped)
        for at in range(0, len(skipped), READ_BYTES):
            piece = bytes(skipped[at : at + READ_BYTES])
            before, found, _ = (self._tail + piece).rpartition(END)
            binary_before = self._binary + len(before[len(self._tail) :].translate(None, _FILLER))
            self.holds_an_end |= bool(found) and binary_before > self.MARKER_BYTES
            self._binary += len(piece.translate(None, _FILLER))
            self._tail = (self._tail + piece)[-3:]


class Splitter:
    """Feed it chunks of any size, then call `finish`.

    A message that lies inside one read-only chunk comes back as a view of that chunk.
    Any other is copied once, into a buffer of its final size.
    """

    def __init__(self, name: str = "") -> None:
        self._name = name
        self._opening = b""
        self._fed = 0
        self._found = 0
        self._offset = 0  # of the message or gap being read
        self._gap = _Gap()
        self._head = b""  # a message's first bytes, while they do not tell its length
        self._body: memoryview | None = None
        self._filled = 0

    def feed(self, chunk: Buffer) -> list[Buffer]:
        return [field for _, _, fields in self.messages(chunk) for field in fields]

    def messages(self, chunk: Buffer) -> Iterator[tuple[int, int, list[Buffer]]]:
        """The offset, length and fields of each message that `chunk` completes."""
        view = memoryview(chunk).cast("B")
        try:
            self._refuse_other_formats(view)
            for message in self._cut(view):
                fields = standalone(message)
                yield self._offset, len(message), fields
                self._found += 1
                self._offset += len(message)
                self._gap = _Gap()
        except BadGrib as error:
            raise self._error(f"at byte {self._offset}: {error}") from None

    def finish(self) -> None:
        if self._body is not None:
            had = f"after {self._filled} of its {len(self._body)} bytes"
            raise self._error(f"at byte {self._offset}: the message is cut {had}")
        if self._head and (self._found or len(self._head) == self._fed or len(self._head) >= 4):
            start = self._fed - len(self._head)
            raise self._error(f"at byte {start}: the message is cut inside its header")
        if self._gap.holds_an_end and self._found:
            raise self._error(
                f"at byte {self._offset}: {_LOST_START}. If you know that these last"
                f" {self._gap.length} bytes are only left over from an older file, cut them off"
                f" with `head -c {self._offset}`"
            )
        if not self._found:
            raise self._error(
                f"not GRIB: no message in {self._fed} bytes" if self._fed else "empty: no GRIB"
            )

    def _cut(self, view: memoryview) -> Iterator[Buffer]:
        self._fed += len(view)
        if self._head:
            view, self._head = memoryview(self._head + view), b""
        while view:
            if self._body is not None:
                body, taken = self._body, view[: len(self._body) - self._filled]
                body[self._filled : self._filled + len(taken)] = taken
                self._filled += len(taken)
                view = view[len(taken) :]
                if self._filled == len(body):
                    self._body = None
                    yield body.toreadonly()
                continue
            match = _INDICATOR.search(view)
            start = match.start() if match else len(view)
            if start:
                self._gap.skip(view[:start])
                view = view[start:]
            if len(view) >= 16 and self._gap.holds_an_end:
                raise BadGrib(_LOST_START)
            if len(view) >= 16:
                self._offset = self._fed - len(view)
            length = message_length(view)
            if length is None:
                self._head = bytes(view)
                return
            if length <= len(view) and view.readonly:
                yield view[:length]
                view = view[length:]
            else:
                # Unlike a bytearray this takes memory only as the bytes arrive.
                self._body, self._filled = buffers.take(length), 0

    def _refuse_other_formats(self, view: memoryview) -> None:
        if len(self._opening) < _SIGNATURE_BYTES:
            self._opening += bytes(view[: _SIGNATURE_BYTES - len(self._opening)])
            for signature, name in _OTHER_FORMATS.items():
                if not self._opening.startswith(b"GRIB") and re.match(signature, self._opening):
                    raise BadGrib(f"not GRIB but {name}")

    def _error(self, cause: str) -> BadGrib:
        return BadGrib(f"{self._name}: {cause}" if self._name else cause)


def scan(source: Source) -> Iterator[Buffer]:
    """Every field of a file or of bytes, as a message of its own."""
    for _, _, fields in locate(source):
        yield from fields


def locate(source: Source) -> Iterator[tuple[int, int, list[Buffer]]]:
    """The offset, length and fields of every message. Scanning those bytes gives those fields."""
    files = files_within(source) if isinstance(source, str | os.PathLike) else [("", [source])]
    for name, chunks in files:
        splitter = Splitter(name)
        for chunk in chunks:
            yield from splitter.messages(chunk)
        splitter.finish()
