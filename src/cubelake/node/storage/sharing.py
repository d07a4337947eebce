"""Whose work each call is, for the disk's queue and for the threads that wait in it."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from cubelake.flow.disk_queue import INGEST, UPKEEP, DiskQueue, DiskUser, disk_user
from cubelake.flow.threads import Job, Threads
from cubelake.node import calls
from cubelake.transport.server import Handler

USERS_A_POOL = 4  # that can each keep all their threads waiting for the disk, and delay no other


def user_of(queue: DiskQueue, call: object) -> DiskUser:
    match call:
        case calls.Read():
            return DiskUser(queue, call.analyst, quick=not call.is_bulk)
        case calls.ReadShards(haste=0):
            return DiskUser(queue, call.analyst, quick=not call.bulk)
        case calls.DecodeWindow() if call.analyst:
            return DiskUser(queue, call.analyst)
        case calls.AppendFields() | calls.AppendDeposit() | calls.Restore():
            return DiskUser(queue, INGEST)
    return DiskUser(queue, UPKEEP)


def on_behalf(queue: DiskQueue, handler: Handler) -> Handler:
    """Each call has a task of its own, whose user its threads and further calls inherit."""

    def handle(call: Any, body: memoryview) -> Any:
        disk_user.set(user_of(queue, call))
        return handler(call, body)

    return handle


class SharedPool(Threads):
    """Gives a user only so many of its threads, so that others reach the disk's queue."""

    def __init__(self, each: int, watch: Callable[[Job], Any]) -> None:
        super().__init__(USERS_A_POOL * each, "read", watch)
        self._each = each
        self._running: dict[str, int] = {}
        self._waiting: dict[str, deque[tuple[Job, asyncio.Future[Any]]]] = {}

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
