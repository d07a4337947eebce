"""Notices a disk that has stopped answering, or answers with errors.

A read may rightly take minutes, so its deadline counts from its last sign of life. A thread
that is computing, or that a slow disk wakes now and then, uses the processor. One that waits
on a hung disk uses none at all.
"""

import asyncio
import errno
import io
import logging
import os
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from cubelake.errors import Unavailable
from cubelake.node.storage.files import UNREADABLE, sync_data
from cubelake.runtime import runtime
from cubelake.scheduling.threads import Threads

log = logging.getLogger(__name__)
T = TypeVar("T")
LONGEST_GAP = 1.0  # between two looks. Beyond it the whole process was paused, not the disk
PROBE_PAUSE = 1.0  # With the deadline and two heartbeats, a hang shows within 10 s by default.
PROBE_BYTES = 64
WENT_BACK = "its disk has gone back to an earlier state"
BROKEN = (*UNREADABLE, errno.EROFS, errno.ENXIO, errno.ENODEV)  # A full disk still serves.


@dataclass(slots=True)
class _Work:
    kind: str
    deadline: float
    clock: Callable[[], float]  # its thread's processor time
    used: float = -1
    still_for: float = 0.0


class Watchdog:
    def __init__(self) -> None:
        self.trouble: str | None = None
        self._running: dict[int, _Work] = {}
        self._calls: dict[int, asyncio.Timeout] = {}  # that fail once the disk is in trouble
        self._looked = runtime().monotonic()
        self._failure: str | None = None  # of the last probe
        self._probed_at = b""  # what the last probe wrote, if it is sure to have
        self.went_back = False  # The disk has lost what it had synced, as by a rollback.

    @property
    def is_busy(self) -> bool:
        return bool(self._running)

    def watch(self, kind: str, deadline: float, work: Callable[[], T]) -> T:
        """On a thread. The work counts as hung once it has stood still for `deadline` seconds."""
        job = _Work(kind, deadline, runtime().thread_clock())
        self._running[id(job)] = job
        try:
            return work()
        finally:
            del self._running[id(job)]

    def pool(self, threads: int | None, kind: str, deadline: float) -> Threads:
        """Threads whose work is watched."""
        return Threads(threads, kind, partial(self.watch, kind, deadline))

    def guard(self, handler: Callable[..., Awaitable[T]]) -> Callable[..., Awaitable[T]]:
        """For calls of other nodes, which send no heartbeats and would wait out their timeouts."""

        async def guarded(*arguments: Any) -> T:
            if self.trouble:
                raise Unavailable(self.trouble)
            limit = asyncio.timeout(None)
            try:
                async with limit:
                    self._calls[id(limit)] = limit
                    return await handler(*arguments)
            except TimeoutError:
                raise Unavailable(self.trouble or "its disk did not answer") from None
            finally:
                self._calls.pop(id(limit), None)

        return guarded

    def probe(self, folder: Path) -> None:
        """Reads, writes and syncs a file. Run it in one of the pools.

        It is written in place, which takes the disk two operations. A new file takes eight.
        It holds the time twice, so that a flipped bit does not pass for a rollback.
        """
        last, self._probed_at, now = self._probed_at, b"", b"%.6f;" % runtime().monotonic()
        try:
            with io.FileIO(os.open(folder / "probe", os.O_RDWR | os.O_CREAT, 0o600), "r+") as file:
                self.went_back |= last not in runtime().pread(file.fileno(), PROBE_BYTES, 0)
                file.write((2 * now).ljust(PROBE_BYTES))
                sync_data(file.fileno())
            self._failure, self._probed_at = None, now
        except OSError as error:
            self._failure = f"its disk fails: {error.strerror}" if error.errno in BROKEN else None

    def check(self) -> None:
        """Raises Unavailable for as long as the disk is in trouble. Call it at each heartbeat."""
        now, before, self.trouble = runtime().monotonic(), self.trouble, self._failure
        passed, self._looked = min(now - self._looked, LONGEST_GAP), now
        for work in list(self._running.values()):
            used = work.clock()
            work.still_for = work.still_for + passed if used == work.used else 0.0
            work.used = used
            if work.still_for >= work.deadline:
                self.trouble = f"its disk has not answered a {work.kind} for {work.deadline:g} s"
        if self.trouble != before:
            log.warning(self.trouble or "its disk answers again")
        if self.trouble:
            while self._calls:
                self._calls.popitem()[1].reschedule(0)
            raise Unavailable(self.trouble)
