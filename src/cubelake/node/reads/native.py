"""Hands small reads to the kernel's own threads, so that a node's disks share no GIL for them.

See journal/reads-without-the-gil.md.
"""

import asyncio
import contextlib
import math
import os
from collections import Counter
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

from cubelake.flow.disk_queue import SLOW_READ, DiskQueue
from cubelake.flow.spent import Spent, spending
from cubelake.kernel import tasks
from cubelake.runtime import runtime

MOST_TASKS = 32  # of one disk
BULK_SHARE = 1 / 4  # of those. The rest is kept for small answers.


class Mailbox:
    """For all of a node's disks."""

    @cached_property
    def handle(self) -> object:
        bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        asyncio.get_running_loop().add_reader(bell, self._hear, bell)
        return tasks.new_mailbox(bell)

    def _hear(self, bell: int) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(bell)
        for (_, then, done, _), *ended in tasks.empty_mailbox(self.handle):
            then(done, *ended)


class NativeReads:
    """Those of one disk. They take no turns, so it is given only as many as it will soon end."""

    def __init__(self, mailbox: Mailbox, queue: DiskQueue, counters: Counter[str]) -> None:
        self._mailbox, self._queue, self._counters = mailbox, queue, counters
        self._most = MOST_TASKS if runtime().shows_cache and hasattr(os, "eventfd") else 0
        self._running: dict[asyncio.Future[Any], int] = {}  # cancelled ones too, each with a number
        self._begun = 0

    def has_room(self, bulk: bool) -> bool:
        """For a task that needs only memory."""
        return len(self._running) < self._most * (BULK_SHARE if bulk else 1)

    def may_wait(self, bulk: bool) -> bool:
        """Whether a task may also wait for the disk. A hard disk is read only in turns."""
        queue, share = self._queue, BULK_SHARE if bulk else 1
        is_quick = not queue.is_paced and queue.seconds_a_read < SLOW_READ * (1 if bulk else 2)
        return is_quick and len(self._running) < share * min(self._most, queue.depth)

    def run(
        self, begin: Callable[..., object], *arguments: object, kept: object = None
    ) -> asyncio.Future[Any]:
        """`begin` takes an address last. The outcome is None if the task failed."""
        done = asyncio.get_running_loop().create_future()
        begin(*arguments, (self._mailbox.handle, partial(self._end, spending.get()), done, kept))
        self._running[done] = self._begun = self._begun + 1
        return done

    def oldest(self) -> float:
        """For the watchdog: the number of the task that has run longest, or NaN."""
        return next(iter(self._running.values()), math.nan)

    def _end(
        self,
        spent: Spent,
        done: asyncio.Future[Any],
        outcome: object,
        reads: int,
        size: int,
        seconds: float,
        cpu_seconds: float,
    ) -> None:
        del self._running[done]
        if not done.cancelled():
            done.set_result(outcome)
        self._counters["read_cpu_microseconds"] += round(cpu_seconds * 1e6)
        spent.computing += cpu_seconds
        spent.disk += seconds
        if reads:
            self._queue.note_out_of_turn(reads, size, seconds)
