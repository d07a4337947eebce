"""Reads an answer's frames from any stream of bytes, up to and including its End."""

from collections.abc import Iterator
from typing import Protocol

import msgspec

from cubelake.errors import CubelakeError, Unavailable
from cubelake.protocol.answer import PREFIX, End, Failure, Frame, decode_header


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
