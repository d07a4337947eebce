"""The runtime that a server gets on the simulated machine: what is its own, such as its disk.

Clocks, threads and sockets are the same for servers and clients, and come from machine/install.py.
"""

import asyncio
import contextlib
import fcntl
import os
import sqlite3
from collections.abc import Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import Any, NoReturn

from checks.simulation.machine import disks
from checks.simulation.machine.loop import Loop
from checks.simulation.machine.scheduler import Process, current, world
from cubelake.runtime import runtime
from cubelake.runtime.alarm import Alarm
from cubelake.runtime.system import DiskSpace, FileIdentity, Runtime
from cubelake.runtime.workers import Then, Workers

_lockers: dict[int, Process] = {}  # who last locked each descriptor
_numbers: dict[tuple[int, ...], int] = {}  # for inodes and their times, which differ between runs


def identity_of(path: Path) -> FileIdentity:
    inode, changed = Runtime().file_identity(path)
    number = _numbers.setdefault((inode,), len(_numbers))
    return FileIdentity(number, _numbers.setdefault((inode, changed), len(_numbers)))


def give_identity(path: Path, identity: FileIdentity) -> None:
    """Until the file next changes, as a file system's rollback would."""
    inode, changed = Runtime().file_identity(path)
    _numbers[inode,], _numbers[inode, changed] = identity


class SimulatedRuntime(Runtime):
    random = world.dice

    shows_cache = has_descriptors = False

    def __init__(self, process: Process, disk: disks.Disk, boot: str) -> None:
        self._process, self._disk, self._boot = process, disk, boot

    def exit(self, status: int) -> NoReturn:
        self._process.kill()
        current().never_return()

    def boot(self) -> str:
        return self._boot

    def thread_time(self) -> float:
        return self.thread_clock()()

    def thread_clock(self) -> Callable[[], float]:
        thread = current()
        return lambda: thread.turns * 1e-5

    thread_progress = thread_clock

    def process_time(self) -> float:
        """A process always has a processor."""
        return self.monotonic()

    def alarm(self, ring: Callable[[], object]) -> Alarm:
        return _LoopAlarm(ring)

    def workers(self, threads: int | None, name: str) -> Workers:
        return _PoolWorkers(self.thread_pool(threads, name))

    def event_loop(self) -> Loop:
        return Loop()

    def pread(self, fd: int, size: int, offset: int) -> bytes:
        for disk in self._disk.under(fd):
            disk.touch()
        return super().pread(fd, size, offset)

    def preadv(self, fd: int, buffers: list[memoryview], offset: int) -> int:
        for disk in self._disk.under(fd):
            disk.touch()
        return super().preadv(fd, buffers, offset)

    def pwrite(self, fd: int, data: bytes | memoryview, offset: int) -> int:
        for disk in self._disk.under(fd):
            disk.take_room(len(data))
        return super().pwrite(fd, data, offset)

    def fsync(self, fd: int) -> None:
        for part in self._disk.under(fd)[1:]:
            part.touch()
        self._disk.sync(fd)

    fdatasync = fsync

    def flock(self, fd: Any, operation: int) -> None:
        """A dead process's files stay open here, so its locks are taken from it."""
        super().flock(fd, operation)
        number = fd if isinstance(fd, int) else fd.fileno()
        _lockers[number] = self._process

        def unlock(_: bool) -> None:
            with contextlib.suppress(OSError):
                if _lockers[number] is self._process:
                    fcntl.flock(number, fcntl.LOCK_UN)

        self._process.at_death["lock", number] = unlock

    def disk_space(self, path: Path) -> DiskSpace:
        os.stat(path)  # for its errors
        return DiskSpace(disks.SIZE, min(disk.room for disk in self._disk.under(path)))

    def file_identity(self, path: Path) -> FileIdentity:
        return identity_of(path)

    def open_database(self, path: Path, timeout: float = 5.0, **options: Any) -> sqlite3.Connection:
        database = super().open_database(path, 0, factory=_Database, **options)
        assert isinstance(database, _Database)
        database.path = path.resolve()
        self._process.at_death[database] = lambda _: database.close()
        return database


class _LoopAlarm:
    def __init__(self, ring: Callable[[], object]) -> None:
        self._ring, self._loop, self._moment = ring, asyncio.get_running_loop(), 0.0

    def set(self, moment: float) -> None:
        def ring() -> None:
            if self._moment == moment:
                self._ring()

        self._moment = moment
        if moment and not self._loop.is_closed():
            delay = moment - runtime().monotonic() + 1e-6
            self._loop.call_soon_threadsafe(self._loop.call_later, delay, ring)


class _PoolWorkers:
    def __init__(self, pool: Executor) -> None:
        self._pool = pool

    def start(self, work: Callable[[], object], then: Then) -> None:
        def finish(done: asyncio.Future[object]) -> None:
            then(None if done.exception() else done.result(), done.exception())

        asyncio.get_running_loop().run_in_executor(self._pool, work).add_done_callback(finish)


class _Database(sqlite3.Connection):
    path: Path

    def execute(self, *arguments: Any) -> sqlite3.Cursor:
        for disk in disks.under(self.path):
            disk.wait_if_hung()
        return super().execute(*arguments)
