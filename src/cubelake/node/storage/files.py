"""File system calls that the standard library leaves unfinished."""

import ctypes
import errno
import fcntl
import io
import os
import weakref
from pathlib import Path
from typing import IO

from cubelake.errors import BadRequest
from cubelake.host.deleted_files import note_open
from cubelake.host.files import sync_names
from cubelake.kernel.files import close_file
from cubelake.model.arrays import Buffer
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import pace_sync, read_in_turns

_libc = ctypes.CDLL(None, use_errno=True)
_PUNCH_HOLE_KEEP_SIZE = 0x03
LOCK = "lock"
# Linux reports a bad sector as ENODATA too, and a file system its own damage as the last two.
UNREADABLE = errno.EIO, errno.ENODATA, errno.EILSEQ, errno.EREMOTEIO, errno.EUCLEAN, errno.EBADMSG


def write_at(fd: int, data: Buffer, offset: int) -> None:
    view = memoryview(data)
    while view:
        written = runtime().pwrite(fd, view, offset)
        view, offset = view[written:], offset + written


def read_into(fd: int, view: memoryview, offset: int) -> bool:
    """False if the file is too short or the disk cannot read it."""
    try:
        while view:
            count = runtime().read_cached(fd, view, offset) or read_in_turns(fd, view, offset)
            if not count:
                return False
            view, offset = view[count:], offset + count
    except OSError:
        return False
    return True


def sync_data(fd: int) -> None:
    pace_sync()
    runtime().fdatasync(fd)


def sync_folder(folder: Path) -> None:
    pace_sync()
    sync_names(folder)


def lock_folder(folder: Path) -> IO[str] | None:
    """Held for as long as the result is open. None if another process holds it."""
    file = (folder / LOCK).open("a")
    for lock in (runtime().flock, fcntl.lockf):
        try:
            lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            if error.errno in (errno.EAGAIN, errno.EACCES):
                file.close()
                return None
        else:
            return file
    file.close()
    raise BadRequest(
        f"the file system of {folder.resolve()} has no file locks, which a node needs:"
        " use a local disk"
    )


class Anchor:
    """Its `path` leads to the folder that it was made for, whatever is mounted there later.

    A thread that a hung disk lets go at last must not go on with its work on the next disk.
    """

    def __init__(self, folder: Path) -> None:
        self._fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
        path = Path(f"/proc/self/fd/{self._fd}")
        self.path = path if path.is_dir() else folder

    def cut(self) -> None:
        """The path leads nowhere from now on. Its number stays taken, so no other file gets it."""
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), self._fd, inheritable=False)

    def discard(self) -> None:
        """Only if nothing has the path."""
        os.close(self._fd)


def punch_hole(fd: int, offset: int, length: int) -> None:
    """Where the file system cannot, the space comes back when the whole file is deleted."""
    _libc.fallocate(fd, _PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(length))


def open_shared(path: Path, flags: int = 0) -> io.FileIO:
    """To read and write. It closes with its last reference, but never on the event loop."""
    fd = os.open(path, os.O_RDWR | flags, 0o600)
    try:
        file = io.FileIO(fd, "r+", closefd=False)
    except OSError:
        os.close(fd)
        raise
    weakref.finalize(file, close_file, fd).atexit = False
    note_open(file)
    return file
