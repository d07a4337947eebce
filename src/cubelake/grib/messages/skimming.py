"""Reads what names a field in a file, and leaves its values on the disk."""

import os
from collections.abc import Callable, Iterator

import numpy as np

from cubelake.errors import BadGrib
from cubelake.grib.messages.sections import (
    Sections,
    message_length,
    only_field,
    unsigned,
    without_values,
)
from cubelake.model.arrays import Buffer

Read = Callable[[int, int], bytes]  # at an offset, so many bytes
_STORED_WINDOW = 8192  # holds the whole header of most messages
_LISTING_WINDOW = 1024  # Small messages would otherwise be read whole, and then again.
_SMALL_MESSAGE = 16 << 10  # A disk reads so much for the header anyway.
_LONGEST_RUN = 1 << 20  # of small messages that are read at once
_SECTION_HEAD, _TAIL = 16, 128


def header_of(message: Buffer) -> bytes:
    return without_values(only_field(message))


def skim(fd: int, at: int, length: int) -> bytes:
    """As `header_of`, for a message in a file."""
    return without_values(sections_in(fd, at, length))


def sections_in(fd: int, at: int, length: int) -> Sections:
    """Of a message in a file. Its bitmap and its values are not read, and seem to be zeros."""
    read = _Window(lambda offset, count: os.pread(fd, count, offset), at + length, _STORED_WINDOW)
    return only_field(_hollow(read, at, length))


def hollow_chunks(read_at: Read, start: int, length: int) -> Iterator[Buffer]:
    """A part of a file, for a Splitter. The values of all but small messages seem to be zeros."""
    at, stop, ahead = start, start + length, 0
    read = _Window(read_at, stop, _LISTING_WINDOW)
    while at < stop:
        head = read(at, _SECTION_HEAD)
        if not head.startswith(b"GRIB"):
            gap = read(at, _LISTING_WINDOW // 2)
            # The last bytes may begin a message, so they are looked at again.
            size = gap.find(b"GRIB") if b"GRIB" in gap else max(len(gap) - 3, 1)
            yield gap[:size]
        else:
            while not (size := message_length(head) or 0) and at + len(head) < stop:
                head = read(at, 4 * len(head))
            if not 0 < size <= stop - at:
                raise BadGrib("the message is cut short")
            if size > _SMALL_MESSAGE:
                ahead = 0
                yield _hollow(read, at, size)
            else:  # The more of them have followed each other, the more are expected.
                ahead = min(4 * (ahead + size), _LONGEST_RUN)
                size = _whole_messages(run := memoryview(read(at, ahead)))
                yield run[:size]
        at += size


def _whole_messages(run: memoryview) -> int:
    """Returns the bytes of those that it begins with."""
    at = 0
    while run[at : at + 4] == b"GRIB" and (size := message_length(run[at:]) or 0) > 0:
        if at + size > len(run):
            break
        at += size
    return at


class _Window:
    """Reads a little ahead, so that one read gives a message's end and the next one's header."""

    def __init__(self, read_at: Read, stop: int, size: int) -> None:
        self._read_at, self._stop, self._size = read_at, stop, size
        self._start, self._bytes = 0, b""

    def __call__(self, offset: int, count: int) -> bytes:
        count = min(count, self._stop - offset)
        if not self._start <= offset <= self._start + len(self._bytes) - count:
            wanted = min(max(count, self._size), self._stop - offset)
            self._start, self._bytes = offset, self._read_at(offset, wanted)
            if len(self._bytes) < count:
                raise BadGrib("the message is cut short")
        return self._bytes[offset - self._start : offset - self._start + count]


def _hollow(read: Read, at: int, length: int) -> memoryview:
    message = np.zeros(length, np.uint8).data  # Only the pages that are filled take memory.

    def fill(offset: int, count: int) -> memoryview:
        if part := message[offset : offset + count]:
            part[:] = read(at + offset, len(part))
        return part

    start = fill(0, _SECTION_HEAD)
    if start[7] == 1:
        offset, has_grid, has_bitmap = 8, start[15] & 0x80, start[15] & 0x40
        for _ in range(1 + bool(has_grid)):
            offset += len(fill(offset, unsigned(fill(offset, 3))))
        offset += unsigned(fill(offset, _SECTION_HEAD)[:3]) if has_bitmap else 0
        fill(offset, _SECTION_HEAD)
    else:
        offset = 16
        for _ in range(7):
            head = fill(offset, _SECTION_HEAD)
            if len(head) > 4:
                fill(offset, unsigned(head[:4]) if head[4] < 5 else 0)
                offset += unsigned(head[:4])
    fill(max(length - _TAIL, 0), _TAIL)
    return message.toreadonly()
