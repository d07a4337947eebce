"""File system calls that the standard library leaves unfinished."""

import ctypes
import os
from pathlib import Path

from cubelake.model.answer import Buffer

PAGE = 4096
_libc = ctypes.CDLL(None, use_errno=True)
_PUNCH_HOLE_KEEP_SIZE = 0x03


def write_at(fd: int, data: Buffer, offset: int) -> None:
    view = memoryview(data)
    while view:
        written = os.pwrite(fd, view, offset)
        view, offset = view[written:], offset + written


def read_into(fd: int, view: memoryview, offset: int) -> bool:
    """False if the file is too short or the disk cannot read it."""
    try:
        while view:
            count = os.preadv(fd, [view], offset)
            if not count:
                return False
            view, offset = view[count:], offset + count
    except OSError:
        return False
    return True


def sync_folder(folder: Path) -> None:
    fd = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def punch_hole(fd: int, offset: int, length: int) -> None:
    """Where the file system cannot, the space comes back when the whole file is deleted."""
    _libc.fallocate(fd, _PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(length))
