"""Reads an answer's frames from any stream of bytes, and turns those of a listing into keys."""

from collections.abc import Iterator
from typing import Protocol

import msgspec
import numpy as np

from cubelake.client.results.ledger import Ledger
from cubelake.client.results.marks import Marked
from cubelake.client.results.series import merge
from cubelake.errors import CubelakeError, Unavailable
from cubelake.model.arrays import distinct
from cubelake.protocol.answer import PREFIX, End, Failure, Frame, SiteResult, decode_header


class ByteSource(Protocol):
    def readinto(self, buffer: memoryview, /) -> int: ...


class FrameReader:
    """Iterates over headers. The caller reads each body with `fill`, into a buffer it chooses."""

    def __init__(self, source: ByteSource) -> None:
        self._source = source
        self.bytes_read = 0

    def __iter__(self) -> Iterator[tuple[Frame, int]]:
        prefix = memoryview(bytearray(PREFIX.size))
        while True:
            header_length, body_length = PREFIX.unpack(self.fill(prefix))
            try:
                frame = decode_header(self.read(header_length))
            except msgspec.MsgspecError as error:
                raise CubelakeError(
                    "the answer holds an unknown frame. If the lake runs an earlier release than"
                    f" this client, use that release's client until the lake is upgraded ({error})"
                ) from error
            if isinstance(frame, Failure):
                raise CubelakeError.from_problem(frame.problem)
            yield frame, body_length
            if isinstance(frame, End):
                return

    def read(self, length: int) -> memoryview:
        return self.fill(memoryview(bytearray(length)))

    def fill(self, buffer: memoryview) -> memoryview:
        filled = 0
        while filled < len(buffer):
            count = self._source.readinto(buffer[filled:])
            if not count:
                raise Unavailable("the answer stopped before its closing frame")
            filled += count
        self.bytes_read += filled
        return buffer


class Keys(Iterator[dict[str, str]], Marked):
    """Stored keys in key order. They travel as ranges, and are spelled out one at a time."""

    def __init__(self, source: ByteSource) -> None:
        ledger = Ledger(lambda *_: 0, lambda *shape: np.empty(shape))
        for frame, _ in FrameReader(source):
            if isinstance(frame, SiteResult):
                ledger.announce(frame)
            elif isinstance(frame, End):
                ledger.close(frame, expect_rows=False)
        self.ledger = ledger
        self.streams = ledger.streams
        self.marked(ledger.end)
        self._series = merge(ledger.fragments())
        self._keys = (key for series in self._series for key in series.keys())  # noqa: SIM118

    def values_of(self, names: tuple[str, ...]) -> set[tuple[str | None, ...]]:
        """The distinct combinations, without spelling every key. `step` is not among them."""
        found = set()
        for series in self._series:
            bases = series.moments.base
            for base in distinct(bases).tolist() if "date" in names else bases[:1].tolist():
                found.add(tuple(map(series.variable.key_at(base, 0).get, names)))
        return found

    def __next__(self) -> dict[str, str]:
        return next(self._keys)
