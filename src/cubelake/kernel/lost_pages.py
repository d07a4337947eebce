"""Keeps a process alive when a file that SQLite has mapped is cut short, as `cp` does to it."""

from cubelake.kernel import _native


def count_lost_pages() -> int:
    """How many pages of "-shm" files this process has found missing, since the first call.

    Each reads as zeros instead of raising SIGBUS, so SQLite's results are then not to be trusted.
    """
    return _native.count_lost_pages()
