"""Threads that work for an event loop, with as little Python as will do.

A server's caches are cold when a call wakes it, so each line on its way costs about a microsecond.
An executor's futures and conditions are several hundred lines: see journal/cold-calls.md.
"""

import asyncio
import contextlib
import threading
import weakref
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, Protocol

Then = Callable[[Any, BaseException | None], object]  # is given the result, or else the error
_Job = tuple[Callable[[], object], Then, asyncio.AbstractEventLoop]


class Workers(Protocol):
    def start(self, work: Callable[[], object], then: Then) -> None:
        """Call it on the event loop, where `then` follows once `work` has ended on a thread."""


class ThreadWorkers:
    def __init__(self, most: int, name: str) -> None:
        self._most, self._name, self._unfinished = most, name, 0
        self._jobs, self._threads = SimpleQueue[_Job | None](), list[threading.Thread]()
        weakref.finalize(self, _stop, self._jobs, self._threads)

    def start(self, work: Callable[[], object], then: Then) -> None:
        def finish(result: object, error: BaseException | None) -> None:
            self._unfinished -= 1
            then(result, error)

        if len(self._threads) < min(self._unfinished + 1, self._most):
            thread = threading.Thread(target=_work, args=[self._jobs], name=self._name, daemon=True)
            thread.start()
            self._threads.append(thread)
        self._unfinished += 1
        self._jobs.put((work, finish, asyncio.get_running_loop()))


def _stop(jobs: SimpleQueue[_Job | None], threads: list[threading.Thread]) -> None:
    """When nobody has the workers any more, or at exit, which waits for the work that was given."""
    jobs.put(None)
    for thread in () if threading.main_thread().is_alive() else threads:
        thread.join()


def _work(jobs: SimpleQueue[_Job | None]) -> None:
    while _do(jobs.get()):
        pass
    jobs.put(None)  # for the next thread


def _do(job: _Job | None) -> bool:
    """Apart from the loop above, so that an idle thread holds on to nothing."""
    if job is None:
        return False
    work, finish, loop = job
    try:
        outcome = work(), None
    except BaseException as error:
        outcome = None, error  # type: ignore[assignment]
    with contextlib.suppress(RuntimeError):  # The loop has closed.
        loop.call_soon_threadsafe(finish, *outcome)
    return True
