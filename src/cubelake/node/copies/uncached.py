"""Reads and writes past the page cache.

Large fields and shards would push out everything that reads need, and filling fresh pages takes
longer than the disk. A check of any size goes past it too, since it must see what the disk holds.
"""

import errno
import fcntl
import io
import os

import numpy as np

from cubelake.host import buffers
from cubelake.host.buffers import PAGE
from cubelake.model.arrays import Buffer, Ints
from cubelake.node.storage.files import UNREADABLE, read_into, write_at
from cubelake.scheduling.disk_queue import write_in_turns
from cubelake.sealed.write.cubes import LARGE_BYTES
from cubelake.sealed.write.scratch import read_pages

WRITE_BYTES = 4 << 20


def are_large(lengths: Ints) -> bool:
    return bool(lengths.max(initial=0) >= LARGE_BYTES)


def whole_pages(size: int) -> int:
    return -(-size // PAGE) * PAGE


def read_range(fd: int, offset: int, size: int, *, direct: bool) -> memoryview | None:
    """None if the file is too short or the disk cannot read it."""
    if direct and size:
        try:
            with io.FileIO(os.open(f"/proc/self/fd/{fd}", os.O_RDONLY | os.O_DIRECT)) as own:
                return read_pages(own.fileno(), offset, size)
        except OSError as error:
            if error.errno in (None, *UNREADABLE):  # The cache may have what the disk has lost.
                return None
        # The file system has no direct reads, so the cache is emptied instead.
        os.posix_fadvise(
            fd, offset - offset % PAGE, whole_pages(size) + PAGE, os.POSIX_FADV_DONTNEED
        )
    data = buffers.take(size)
    return data if read_into(fd, data, offset) else None


def write_range(fd: int, data: Buffer, offset: int) -> None:
    """Only pages that it shares with its neighbours go through the cache. The caller must sync."""
    view = memoryview(data)
    start = min(-offset % PAGE, len(view))
    stop = start + (len(view) - start) // PAGE * PAGE
    with DirectWriter(fd, offset + start) as writer:
        writer.write(view[start:stop])
    write_at(fd, view[:start], offset)
    write_at(fd, view[stop:], offset + stop)


class DirectWriter:
    """Writes on from the start of a page, and pads the last. The caller must still sync.

    Where the file system has no direct writes, they go through the cache.
    """

    def __init__(self, fd: int, offset: int) -> None:
        self._file = io.FileIO(f"/proc/self/fd/{fd}", "r+")  # whose flags are its own
        self._offset = offset
        self._room = np.frombuffer(buffers.take_pages(WRITE_BYTES), np.uint8)
        self._filled = 0
        self._direct = True

    def __enter__(self) -> "DirectWriter":
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        with self._file:
            if kind is None:
                self._flush()

    def write(self, data: Buffer) -> None:
        rest = np.frombuffer(data, np.uint8)
        if not (self._filled or buffers.to_next_page(rest.data)):
            cut = len(rest) - len(rest) % WRITE_BYTES if len(rest) % PAGE else len(rest)
            self._write_pages(rest[:cut].data)
            rest = rest[cut:]
        while len(rest):
            taken, rest = np.split(rest, [WRITE_BYTES - self._filled])
            self._room[self._filled : self._filled + len(taken)] = taken
            self._filled += len(taken)
            if self._filled == WRITE_BYTES:
                self._flush()

    def _flush(self) -> None:
        pages = self._room[: whole_pages(self._filled)]
        pages[self._filled :] = 0
        self._write_pages(pages.data)
        self._filled = 0

    def _write_pages(self, pages: memoryview) -> None:
        if not pages:
            return
        try:
            fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_DIRECT * self._direct)
            done = write_in_turns(self._file.fileno(), pages, self._offset)
            write_at(self._file.fileno(), pages[done:], self._offset + done)
        except OSError as error:
            if error.errno != errno.EINVAL or not self._direct:
                raise
            self._direct = False
            return self._write_pages(pages)
        self._offset += len(pages)
