"""Whose work each call is, for the disk's queue and for the threads that wait in it."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any

from cubelake.flow.disk_queue import INGEST, UPKEEP, DiskQueue, DiskUser, disk_user
from cubelake.node import calls
from cubelake.runtime import runtime
from cubelake.transport.server import Handler

_Waiting = deque[tuple[Callable[[], Any], asyncio.Future[Any]]]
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
    """Gives a user only so many of its threads, so that others reach the disk's queue.

    It is for the event loop alone. Its futures are the loop's, which `run_in_executor` passes on.
    """

    def __init__(self, each: int, watch: Callable[[Callable[[], Any]], Any]) -> None:
        self._workers = runtime().workers(USERS_A_POOL * each, "read")
        self._each, self._watch = each, watch
        self._jobs: dict[str, _OwnJobs] = {}

    def submit(self, work: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
        name = user.name if (user := disk_user.get()) else ""
        own = self._jobs.get(name) or self._jobs.setdefault(name, _OwnJobs())
        outcome = asyncio.get_running_loop().create_future()
        job = partial(contextvars.copy_context().run, work, *arguments, **named)
        if own.running < self._each:
            own.running += 1
            self._start(name, job, outcome)
        else:
            own.waiting.append((job, outcome))
        return outcome

    def _start(self, name: str, job: Callable[[], Any], outcome: asyncio.Future[Any]) -> None:
        def finish(result: object, error: BaseException | None) -> None:
            if not outcome.cancelled():
                outcome.set_exception(error) if error else outcome.set_result(result)
            own = self._jobs[name]
            if own.waiting:
                self._start(name, *own.waiting.popleft())
            elif own.running > 1:
                own.running -= 1
            else:
                del self._jobs[name]

        self._workers.start(lambda: outcome.cancelled() or self._watch(job), finish)


class _OwnJobs:
    def __init__(self) -> None:
        self.running = 0
        self.waiting: _Waiting = deque()
