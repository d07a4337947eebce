"""Keeps large fields out of the page cache.

They would push out everything that reads need, and filling fresh pages takes longer than the disk.
"""

import errno
import fcntl
import io
import mmap
import os

import numpy as np

from cubelake.model.answer import Buffer
from cubelake.model.arrays import Ints
from cubelake.node.files import PAGE, write_at

LARGE_BYTES = 8 << 20  # of a field
WRITE_BYTES = 4 << 20


def are_large(lengths: Ints) -> bool:
    return bool(lengths.max(initial=0) >= LARGE_BYTES)


def whole_pages(size: int) -> int:
    return -(-size // PAGE) * PAGE


class DirectWriter:
    """Writes on from the start of a page, and pads the last. The caller must still sync.

    Where the file system has no direct writes, they go through the cache.
    """

    def __init__(self, fd: int, offset: int, *, direct: bool = True) -> None:
        self._file = io.FileIO(f"/proc/self/fd/{fd}", "r+")  # whose flags are its own
        self._offset = offset
        memory = np.empty(WRITE_BYTES + mmap.PAGESIZE, np.uint8)
        self._room = memory[-memory.ctypes.data % mmap.PAGESIZE :][:WRITE_BYTES]
        self._filled = 0
        self._direct = direct

    def __enter__(self) -> "DirectWriter":
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        with self._file:
            if kind is None:
                self._flush()

    def write(self, data: Buffer) -> None:
        rest = np.frombuffer(data, np.uint8)
        while len(rest):
            taken, rest = np.split(rest, [WRITE_BYTES - self._filled])
            self._room[self._filled : self._filled + len(taken)] = taken
            self._filled += len(taken)
            if self._filled == WRITE_BYTES:
                self._flush()

    def _flush(self) -> None:
        pages = self._room[: whole_pages(self._filled)]
        pages[self._filled :] = 0
        try:
            fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_DIRECT * self._direct)
            write_at(self._file.fileno(), pages.data, self._offset)
        except OSError as error:
            if error.errno != errno.EINVAL or not self._direct:
                raise
            self._direct = False
            return self._flush()
        self._offset, self._filled = self._offset + len(pages), 0
