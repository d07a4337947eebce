"""The runtime of a real machine."""

import asyncio
import fcntl
import math
import os
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from contextvars import ContextVar, copy_context
from functools import partial
from pathlib import Path
from random import Random, SystemRandom
from typing import IO, TYPE_CHECKING, Any, NamedTuple, NoReturn, TypeVar

from cubelake.runtime.alarm import Alarm, TimerFile
from cubelake.runtime.workers import ThreadWorkers, Workers

T = TypeVar("T")


class DiskSpace(NamedTuple):
    total: int
    free: int


class FileIdentity(NamedTuple):
    """What no copy of a file keeps."""

    inode: int
    changed: int  # when the system last changed it


class _ThreadPool(ThreadPoolExecutor):
    """Work runs in the context of whoever gave it, as with `asyncio.to_thread`."""

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        return super().submit(copy_context().run, partial(work, *arguments, **named))


class Runtime:
    random: Random = SystemRandom()
    shows_cache = True  # What the page cache has may decide how a read is done.
    has_descriptors = True  # A thread can take over a connection that the event loop has accepted.

    def run(self, server: Coroutine[Any, Any, T]) -> T:
        _current.set(self)
        with asyncio.Runner(loop_factory=self.event_loop) as runner:
            return runner.run(server)

    def exit(self, status: int) -> NoReturn:
        """At once: as with a kill, nothing else runs."""
        os._exit(status)

    def random_name(self, size: int) -> str:
        """`size` random bytes, in hexadecimal."""
        return self.random.randbytes(size).hex()

    # Clocks

    if TYPE_CHECKING:

        def monotonic(self) -> float: ...

    else:  # A request reads it over a hundred times, so it has no frame of its own.
        monotonic = staticmethod(time.monotonic)

    def boot(self) -> str:
        """Processes with the same boot share a monotonic clock. Empty if the system cannot tell."""
        with suppress(OSError):
            return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        return ""

    def wall_time(self) -> float:
        """Seconds since 1970. It may be wrong, and may jump."""
        return time.time()

    def thread_time(self) -> float:
        """The processor time of the calling thread."""
        return time.thread_time()

    def process_time(self) -> float:
        """That of all its threads."""
        return time.process_time()

    def alarm(self, ring: Callable[[], object]) -> Alarm:
        """The present event loop calls `ring`."""
        return TimerFile(ring)

    def thread_clock(self) -> Callable[[], float]:
        """Reads the processor time of the calling thread, from any thread, while that one lives."""
        clock = time.pthread_getcpuclockid(threading.get_ident())
        return lambda: time.clock_gettime(clock)

    def thread_progress(self) -> Callable[[], float]:
        """As `thread_clock`, but it reads NaN while the thread runs or waits for a processor."""
        clock, number = self.thread_clock(), threading.get_native_id()

        def read() -> float:
            with suppress(OSError):
                status = Path(f"/proc/self/task/{number}/stat").read_bytes()
                if status.rpartition(b")")[2].startswith(b" R"):
                    return math.nan
            return clock()

        return read

    # Threads

    def thread_pool(
        self, threads: int | None, name: str, prepare: Callable[[], object] | None = None
    ) -> Executor:
        return _ThreadPool(threads, name, prepare)

    def workers(self, threads: int | None, name: str) -> Workers:
        """Cheaper than a pool, but only for work that the event loop hands over."""
        return ThreadWorkers(threads or min(32, (os.cpu_count() or 1) + 4), name)

    def lock(self) -> AbstractContextManager[object]:
        return threading.Lock()

    def reentrant_lock(self) -> AbstractContextManager[object]:
        return threading.RLock()

    def event(self) -> threading.Event:
        return threading.Event()

    def sleep(self, seconds: float) -> None:
        """Blocks the thread."""
        time.sleep(seconds)

    # Connections

    def event_loop(self) -> asyncio.AbstractEventLoop:
        """It makes and accepts every connection."""
        import uvloop

        return uvloop.new_event_loop()

    # Disks

    def pread(self, fd: int, size: int, offset: int) -> bytes:
        return os.pread(fd, size, offset)

    def preadv(self, fd: int, buffers: list[memoryview], offset: int) -> int:
        return os.preadv(fd, buffers, offset)

    def read_cached(self, fd: int, view: memoryview, offset: int) -> int:
        """Only what the page cache has of its start. Returns how many bytes that is."""
        with suppress(OSError, AttributeError):
            return os.preadv(fd, [view], offset, os.RWF_NOWAIT) if self.shows_cache else 0
        return 0

    def pwrite(self, fd: int, data: bytes | memoryview, offset: int) -> int:
        return os.pwrite(fd, data, offset)

    def fsync(self, fd: int) -> None:
        os.fsync(fd)

    def fdatasync(self, fd: int) -> None:
        os.fdatasync(fd)

    def flock(self, fd: int | IO[Any], operation: int) -> None:
        fcntl.flock(fd, operation)

    def disk_space(self, path: Path) -> DiskSpace:
        usage = shutil.disk_usage(path)
        return DiskSpace(usage.total, usage.free)

    def file_identity(self, path: Path) -> FileIdentity:
        status = path.stat()
        return FileIdentity(status.st_ino, status.st_ctime_ns)

    def open_database(
        self, path: Path, timeout: float = 5.0, *, private: bool = False, **options: Any
    ) -> sqlite3.Connection:
        """For any thread, with transactions left to the caller.

        No other process can open a `private` one meanwhile. It maps no file into memory, where a
        page that the disk cannot give would kill this process.
        """
        name = f"{path.absolute().as_uri()}?vfs=unix-excl" if private else path
        database: sqlite3.Connection = sqlite3.connect(
            name,
            timeout=timeout,
            isolation_level=None,
            check_same_thread=False,
            uri=private,
            **options,
        )
        return database


_current = ContextVar("runtime", default=Runtime())  # noqa: B039
runtime: Callable[[], Runtime] = _current.get
