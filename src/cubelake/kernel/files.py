"""Closing a file, which waits for its disk if the file has been deleted."""

from cubelake.kernel import _native


def close_files_elsewhere() -> None:
    """For an event loop's thread. Its closes are left to other threads from now on."""
    _native.close_files_elsewhere()


def close_file(fd: int) -> None:
    _native.close_file(fd)
