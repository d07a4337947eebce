"""Reads what names a stored field, and leaves its values on the disk."""

import os

import numpy as np

from cubelake.errors import BadGrib
from cubelake.grib.messages.sections import Sections, only_field, unsigned, without_values
from cubelake.model.arrays import Buffer

_FIRST_READ = 8192  # holds the whole header of most messages
_SECTION_HEAD, _TAIL = 16, 128


def header_of(message: Buffer) -> bytes:
    return without_values(only_field(message))


def skim(fd: int, at: int, length: int) -> bytes:
    """As `header_of`, for a message in a file."""
    return without_values(sections_in(fd, at, length))


def sections_in(fd: int, at: int, length: int) -> Sections:
    """Of a message in a file. Its bitmap and its values are not read, and seem to be zeros."""
    message = np.zeros(length, np.uint8).data  # Only the pages that are filled take memory.

    def fill(offset: int, count: int) -> memoryview:
        part = message[offset : offset + count]
        if offset + len(part) > _FIRST_READ or not offset:
            if len(found := os.pread(fd, len(part), at + offset)) < len(part):
                raise BadGrib("the message is cut short")
            part[:] = found
        return part

    start = fill(0, _FIRST_READ)
    fill(max(length - _TAIL, 0), _TAIL)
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
    return only_field(message)
