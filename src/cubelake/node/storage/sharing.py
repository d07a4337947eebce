"""Whose work each call is, for the disk's queue and for the threads that wait in it."""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from contextvars import ContextVar
from functools import partial
from typing import Any, NamedTuple

from cubelake.host.process import disk_name
from cubelake.node import calls
from cubelake.scheduling.disk_queue import INGEST, RELIEF, UPKEEP, DiskQueue, DiskUser, disk_user
from cubelake.scheduling.threads import Job, Threads
from cubelake.transport.server import Handler

USERS_A_POOL = 4  # that can each keep all their threads waiting for the disk, and delay no other
_disk_threads = ContextVar[Executor]("disk_threads")
has_caller_left = ContextVar[Callable[[], bool]]("has_caller_left", default=lambda: False)


def user_of(queue: DiskQueue, call: object) -> DiskUser:
    match call:
        case calls.Read():
            return DiskUser(queue, call.analyst, quick=not call.is_bulk)
        case calls.ReadShards(haste=0):
            return DiskUser(queue, call.analyst, quick=not call.bulk)
        case calls.ReadCached():
            return DiskUser(queue, call.analyst)
        case calls.DecodeWindow() if call.analyst:
            return DiskUser(queue, call.analyst)
        case calls.AppendFields() | calls.AppendDeposit() | calls.Restore():
            return DiskUser(queue, INGEST)
        case calls.BuildStripe() | calls.PutShard() | calls.FinishShard() if call.is_followed:
            return DiskUser(queue, RELIEF)
    return DiskUser(queue, UPKEEP)


class DiskContext(NamedTuple):
    """Each call has a task of its own. Its threads and further calls inherit what is set here."""

    name: str  # for the log, if the node has several disks
    queue: DiskQueue
    threads: Executor  # for `asyncio.to_thread`
    sealing_threads: Executor  # apart, since a backlog of shards would keep all the others waiting

    def enter(self, call: object = None) -> None:
        disk_name.set(self.name)
        disk_user.set(user := user_of(self.queue, call))
        is_sealing = isinstance(call, calls.BuildStripe | calls.PutShard | calls.FinishShard)
        may_wait = is_sealing and user.name == UPKEEP
        _disk_threads.set(self.sealing_threads if may_wait else self.threads)

    def around(self, handler: Handler) -> Handler:
        def handle(call: Any, body: memoryview) -> Any:
            self.enter(call)
            return handler(call, body)

        return handle


class ThreadsOfTheDisk(Executor):
    """A node's default executor. Disks share no threads, since a hung one would take them all."""

    def submit(self, work: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
        return _disk_threads.get().submit(work, *arguments, **named)


class SharedPool(Threads):
    """Gives a user only so many of its threads, so that others reach the disk's queue."""

    def __init__(self, each: int, watch: Callable[[Job], Any]) -> None:
        super().__init__(USERS_A_POOL * each, "read", watch)
        self._each = each
        self._running: dict[str, int] = {}
        self._waiting: dict[str, deque[tuple[Job, asyncio.Future[Any]]]] = {}

    def submit(self, work: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
        """Work that is cancelled after it has begun can tell so by `has_caller_left`."""
        outcomes: list[asyncio.Future[Any]] = []
        token = has_caller_left.set(lambda: any(one.cancelled() for one in outcomes))
        outcomes.append(super().submit(work, *arguments, **named))
        has_caller_left.reset(token)
        return outcomes[0]

    def _take(self, job: Job, outcome: asyncio.Future[Any]) -> None:
        name = user.name if (user := disk_user.get()) else ""
        if (running := self._running.get(name, 0)) < self._each:
            self._running[name] = running + 1
            self._start(job, outcome, partial(self._go_on, name))
        else:
            self._waiting.setdefault(name, deque()).append((job, outcome))

    def _go_on(self, name: str) -> None:
        if waiting := self._waiting.get(name):
            self._start(*waiting.popleft(), partial(self._go_on, name))
            return
        self._waiting.pop(name, None)
        self._running[name] -= 1
        if not self._running[name]:
            del self._running[name]
