"""Work on files that only the native code can do."""

from cubelake.kernel import _native


def close_files_elsewhere() -> None:
    """For an event loop's thread. Its closes are left to other threads from now on."""
    _native.close_files_elsewhere()


def close_file(fd: int) -> None:
    _native.close_file(fd)


def count_lost_pages() -> int:
    """Keeps a process alive when a file that SQLite has mapped is cut short, as `cp` does to it.

    How many pages of "-shm" files this process has found missing, since the first call. Each reads
    as zeros instead of raising SIGBUS, so SQLite's results are then not to be trusted.
    """
    return _native.count_lost_pages()
