"""Cuts a stream of bytes into whole single-field messages, and never skips a damaged one."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cubelake.errors import BadGrib
from cubelake.grib.messages.files import files_within
from cubelake.grib.messages.gaps import Gap, Padding, other_format
from cubelake.grib.messages.sections import message_length, standalone
from cubelake.grib.messages.tarfiles import Skipped, TarFilter
from cubelake.host import buffers
from cubelake.model.arrays import Buffer

Source = str | os.PathLike[str] | Buffer

# "GRIB" followed by four characters of text is a word in a bulletin header, not a message.
_INDICATOR = re.compile(rb"GRIB(?![\t\n\r -~]{4})|G(?:RI?)?\Z")
_SIGNATURE_BYTES = 16


class Splitter:
    """Feed it chunks of any size, then call `finish`.

    A message that lies inside one read-only chunk comes back as a view of that chunk.
    Any other is copied once, into a buffer of its final size.
    """

    def __init__(self, name: str = "") -> None:
        self._name = name
        self.has_rescue_label = False  # before any message so far
        self._opening = b""
        self._fed = 0
        self._found = 0  # messages, in this file of an archive
        self._file = ""  # its name
        self._file_start = 0
        self._files_read = 0
        self._offset = 0  # of the message or gap being read
        self._tar = TarFilter()
        self._gap, self._padding = Gap(), Padding()
        self._head = b""  # a message's first bytes, while they do not tell its length
        self._body: memoryview | None = None
        self._filled = 0

    def feed(self, chunk: Buffer) -> list[Buffer]:
        return [field for _, _, fields in self.messages(chunk) for field in fields]

    def messages(self, chunk: Buffer) -> Iterator[tuple[int, int, list[Buffer]]]:
        """The offset, length and fields of each message that `chunk` completes."""
        for view in self._parts(chunk):
            if isinstance(view, Skipped):
                self._skip(view)
                continue
            with self._placing_errors():
                for message in self._cut(view):
                    fields = standalone(message)
                    self.has_rescue_label |= self._gap.has_rescue_label
                    yield self._offset, len(message), fields
                    self._found += 1
                    self._offset += len(message)
                    self._gap = Gap(len(message))

    def finish(self) -> None:
        with self._placing_errors():
            list(self._cut(self._tar.finish()))
        if self._fed > self._file_start or not self._files_read:
            self._end_file()

    def _parts(self, chunk: Buffer) -> Iterator[memoryview | Skipped]:
        with self._placing_errors():
            yield from self._tar.feed(memoryview(chunk).cast("B"))

    def _skip(self, skipped: Skipped) -> None:
        """Each GRIB file of an archive is judged as it would be by itself."""
        if self._file:
            self._end_file()
            self._files_read += 1
        self._offset = self._file_start = self._fed = self._fed + skipped.length
        self._file, self._opening, self._found, self._gap = skipped.next_file, b"", 0, Gap()
        self._padding = Padding()

    def _end_file(self) -> None:
        if self._body is not None:
            had = f"after {self._filled} of its {len(self._body)} bytes"
            raise self._error(f"at byte {self._offset}: the message is cut {had}")
        if len(self._head) < len(b"GRIB"):  # A record marker may end in a G.
            self._gap.extend(memoryview(self._head))
            self._head = self._head if self._gap.fault() else b""
        if self._head and (self._found or len(self._head) == self._fed or len(self._head) >= 4):
            start = self._fed - len(self._head)
            raise self._error(f"at byte {start}: the message is cut inside its header")
        if self._found and (fault := self._gap.fault()):
            raise self._error(
                f"at byte {self._offset}: {fault}. If you know that these last"
                f" {self._gap.length} bytes are only left over from an older file, cut them off"
                f" with `head -c {self._offset - self._file_start}`"
            )
        if not self._found:
            size = self._fed - self._file_start
            raise self._error(f"not GRIB: no message in {size} bytes" if size else "empty: no GRIB")
        with self._placing_errors():
            self._gap.add_to(self._padding)
            self._padding.finish()

    def _cut(self, view: memoryview) -> Iterator[Buffer]:
        self._refuse_other_formats(view)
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
                self._gap.extend(view[:start])
                view = view[start:]
            gap_at, self._offset = self._offset, self._fed - len(view)
            length = message_length(view)
            if length is None:
                self._head, self._offset = bytes(view), gap_at
                return
            if fault := self._gap.fault(length):
                self._offset = gap_at
                cure = "If they neither hold a field nor stand for one, `grib_copy` removes them"
                raise BadGrib(f"{fault}. {cure}")
            self._gap.add_to(self._padding)
            if length <= len(view) and view.readonly:
                yield view[:length]
                view = view[length:]
            else:
                # Unlike a bytearray this takes memory only as the bytes arrive.
                self._body, self._filled = buffers.take(length), 0

    def _refuse_other_formats(self, view: memoryview) -> None:
        if len(self._opening) < _SIGNATURE_BYTES:
            self._opening += bytes(view[: _SIGNATURE_BYTES - len(self._opening)])
            if name := other_format(self._opening):
                raise BadGrib(f"not GRIB but {name}")

    @contextmanager
    def _placing_errors(self) -> Iterator[None]:
        try:
            yield
        except BadGrib as error:
            raise self._error(f"at byte {self._offset}: {error}") from None

    def _error(self, cause: str) -> BadGrib:
        return BadGrib(": ".join(filter(None, (self._name, self._file, cause))))


def scan(source: Source) -> Iterator[Buffer]:
    """Every field of a file or of bytes, as a message of its own."""
    for _, _, fields in locate(source):
        yield from fields


def locate(
    source: Source, on_rescue_label: Callable[[], None] = lambda: None
) -> Iterator[tuple[int, int, list[Buffer]]]:
    """The offset, length and fields of every message. Scanning those bytes gives those fields."""
    files = files_within(source) if isinstance(source, str | os.PathLike) else [("", [source])]
    for name, chunks in files:
        splitter = Splitter(name)
        for chunk in chunks:
            yield from splitter.messages(chunk)
        splitter.finish()
        if splitter.has_rescue_label:
            on_rescue_label()
