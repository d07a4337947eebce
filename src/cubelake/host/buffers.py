"""Large buffers that are used again. Fresh pages cost more to fault in than to decrypt into."""

import contextlib
import ctypes
import mmap
import re
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

PAGE = mmap.PAGESIZE
GRAIN = 8 << 20  # smaller buffers are left to malloc, which recycles them itself
FEW_BYTES = 128 << 10  # are quicker to clear than NumPy is to call, when caches are cold
MOST_IDLE_BYTES = 512 << 20
KEPT_FOR = 5.0
KEPT_BY_MALLOC = 128 << 20
STARTED_AFTER, TRIM_EVERY = 10.0, 60.0
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
HUGE = 2 << 20
MOST_ABSENT = 32  # small pages of a huge one, which then take memory that they did not before
MADV_COLLAPSE = 25  # from Linux 6.1 on. Earlier ones refuse it.
SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
ANONYMOUS = re.compile(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)


def keep_freed_memory() -> None:
    """For servers. glibc would hand each batch's pages back, and fault them in for the next.

    All threads share one heap. With eight heaps a core, each would keep the most that it ever held.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_ARENA_MAX, 1)
        mallopt(M_MMAP_THRESHOLD, GRAIN)
        mallopt(M_TRIM_THRESHOLD, KEPT_BY_MALLOC)
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        threading.Thread(target=_trim_heap, args=[trim], name="heap", daemon=True).start()


def _trim_heap(trim: Callable[[ctypes.c_size_t], int]) -> None:
    """By itself glibc gives back only the heap's end, so a peak would be kept for good."""
    time.sleep(STARTED_AFTER)
    while True:
        use_huge_pages()
        time.sleep(TRIM_EVERY)
        trim(ctypes.c_size_t(0))


def to_next_page(view: memoryview) -> int:
    """The bytes from its start to that of a page of memory: 0 if it starts on one."""
    return -np.frombuffer(view, np.uint8).ctypes.data % PAGE


def _whole_grains(size: int) -> memoryview:
    return np.empty(-(-size // GRAIN) * GRAIN + PAGE, np.uint8).data


class Recycler:
    """Thread-safe without a lock, since the collector may return a buffer at any moment."""

    def __init__(self) -> None:
        self._idle: deque[tuple[float, memoryview]] = deque()  # the latest last
        self._sweeper: threading.Thread | None = None

    def take(self, size: int, page_at: int = 0) -> memoryview:
        """Holds anything at first. It comes back by itself, when no view of it is left.

        In a large one a page starts at `page_at`, so that a disk can take the rest without a copy.
        """
        if size < FEW_BYTES:
            return memoryview(bytearray(size))
        if size < GRAIN:
            return np.empty(size, np.uint8).data
        block = self._reuse(size) or _whole_grains(size)
        lease = np.frombuffer(block, np.uint8, size, (to_next_page(block) - page_at) % PAGE)
        # Otherwise it would come back at exit, when the program's own handlers may still use it.
        weakref.finalize(lease, self._give_back, block).atexit = False
        if not (self._sweeper and self._sweeper.is_alive()):
            self._sweeper = threading.Thread(target=self._sweep, name="buffers", daemon=True)
            self._sweeper.start()
        return lease.data

    def _reuse(self, size: int) -> memoryview | None:
        unfit = []
        try:
            while not size <= len((found := self._idle.pop())[1]) - PAGE <= 2 * size:
                unfit.append(found)
            return found[1]
        except IndexError:
            return None
        finally:
            self._idle.extend(reversed(unfit))

    def _give_back(self, block: memoryview) -> None:
        self._idle.append((time.monotonic(), block))
        self._trim()

    def _trim(self) -> None:
        with contextlib.suppress(IndexError):
            while (
                self._idle[0][0] < time.monotonic() - KEPT_FOR
                or sum(len(block) - PAGE for _, block in self._idle.copy()) > MOST_IDLE_BYTES
            ):
                self._idle.popleft()

    def _sweep(self) -> None:
        while True:
            time.sleep(KEPT_FOR)
            self._trim()


take = Recycler().take


def joined(parts: Sequence[bytes | bytearray | memoryview]) -> memoryview:
    """End to end, in a buffer that is used again. One part is not copied."""
    if len(parts) == 1:
        return memoryview(parts[0])
    whole = take(sum(map(len, parts)))
    if parts:
        np.concatenate([np.frombuffer(part, np.uint8) for part in parts], out=np.asarray(whole))
    return whole


def take_pages(size: int) -> memoryview:
    """Memory that starts a page, as reads and writes past the page cache need."""
    room = take(size + PAGE)
    return room[to_next_page(room) :][:size]


def use_huge_pages() -> None:
    """Puts a server's objects on huge pages, since a request finds the processor's caches cold.

    That saves about a tenth of the interpreter's time: see journal/a-lean-gateway.md.

    Only where memory is in use already. It changes no byte, so any thread may call it.
    """
    with contextlib.suppress(OSError):
        if "[never]" in SETTING.read_text():
            return
        libc, size = ctypes.CDLL(None), ctypes.c_size_t(HUGE)
        present = ctypes.create_string_buffer(HUGE // mmap.PAGESIZE)
        for start, end in ANONYMOUS.findall(Path("/proc/self/maps").read_text(errors="replace")):
            for number in range(-(-int(start, 16) // HUGE), int(end, 16) // HUGE):
                at = ctypes.c_void_p(number * HUGE)
                if libc.mincore(at, size, present) == 0 and present.raw.count(0) <= MOST_ABSENT:
                    libc.madvise(at, size, MADV_COLLAPSE)
