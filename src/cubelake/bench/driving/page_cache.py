"""The page cache of nodes' data folders: filled, kept empty, or used to count disk reads."""

import contextlib
import ctypes
import mmap
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from cubelake.bench.driving.machine import files_in
from cubelake.bench.figures.records import DiskCost

EVICT_EVERY = 0.2  # seconds


def warm_page_cache(folders: Sequence[Path]) -> None:
    """Some kernels drop idle pages, so a cluster that was loaded a while ago may not be warm."""
    buffer = bytearray(1 << 20)
    for fd in _opened(_field_files(folders)):
        while os.readv(fd, [buffer]):
            pass


def evict_page_cache(folders: Sequence[Path]) -> None:
    for fd in _opened(_field_files(folders)):
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def kept_cold(folders: Sequence[Path]) -> Iterator[None]:
    """Evicts five times a second, so that a request seldom finds what an earlier one read."""
    done = threading.Event()

    def keep_evicting() -> None:
        while not done.wait(EVICT_EVERY):
            evict_page_cache(folders)

    evict_page_cache(folders)
    thread = threading.Thread(target=keep_evicting, daemon=True)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def read_since_eviction(folders: Sequence[Path]) -> DiskCost:
    """Each run of cached pages counts as a read, since a hard disk must seek to each."""
    reads = size = 0
    for fd in _opened(_field_files(folders)):
        cached = _cached_pages(fd)
        reads += int(np.count_nonzero(np.diff(cached, prepend=np.int8(0)) == 1))
        size += mmap.PAGESIZE * int(np.count_nonzero(cached))
    return DiskCost(reads, size)


def _cached_pages(fd: int) -> np.typing.NDArray[np.int8]:
    size = os.fstat(fd).st_size
    pages = np.zeros(-(-size // mmap.PAGESIZE), np.int8)
    if size:
        with mmap.mmap(fd, size, prot=mmap.PROT_READ) as mapped:
            start = ctypes.c_void_p(np.frombuffer(mapped, np.uint8).ctypes.data)
            if ctypes.CDLL(None).mincore(start, ctypes.c_size_t(size), pages.ctypes):
                raise OSError("the system does not say which pages are cached")
    return pages & 1


def _field_files(folders: Sequence[Path]) -> list[Path]:
    return [path for path in files_in(folders) if path.suffix in (".shard", ".data")]


def _opened(paths: list[Path]) -> Iterator[int]:
    """Passing over those that have been deleted meanwhile."""
    for path in paths:
        try:
            file = path.open("rb", buffering=0)
        except FileNotFoundError:
            continue
        with file:
            yield file.fileno()
