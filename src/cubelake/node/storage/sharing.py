"""Whose work each call is, for the disk's queue and for the threads that wait in it."""

import contextvars
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any, TypeVar

from cubelake.flow.disk_queue import INGEST, UPKEEP, DiskQueue, DiskUser, disk_user
from cubelake.node import calls
from cubelake.runtime import runtime
from cubelake.transport.server import Handler

T = TypeVar("T")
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


class SharedPool(Executor):
    """Gives a user only so many of a pool's threads, so that others reach the disk's queue."""

    def __init__(self, pool: Executor, each: int) -> None:
        self._pool, self._each, self._lock = pool, each, runtime().lock()
        self._running = Counter[str]()
        self._waiting = defaultdict[str, deque[Callable[[], None]]](deque)

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        name = user.name if (user := disk_user.get()) else ""
        job = partial(work, *arguments, **named)
        with self._lock:
            if self._running[name] >= self._each:
                later, context = Future[T](), contextvars.copy_context()
                self._waiting[name].append(partial(context.run, self._start, name, job, later))
                return later
            self._running[name] += 1
        return self._run(name, job)

    def _run(self, name: str, job: Callable[[], T]) -> Future[T]:
        future = self._pool.submit(job)
        future.add_done_callback(lambda _: self._go_on(name))
        return future

    def _start(self, name: str, job: Callable[[], T], outcome: Future[T]) -> None:
        def run() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(job())
                except Exception as error:
                    outcome.set_exception(error)

        self._run(name, run)

    def _go_on(self, name: str) -> None:
        with self._lock:
            if not self._waiting.get(name):
                self._waiting.pop(name, None)
                self._running -= Counter([name])
                return
            start = self._waiting[name].popleft()
        start()
