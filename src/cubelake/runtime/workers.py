"""Threads that work for an event loop, with as little Python as will do.

A server's caches are cold when a call wakes it, so each line on its way costs about a microsecond.
An executor's futures and conditions are several hundred lines: see journal/cold-calls.md.
"""

import asyncio
import contextlib
import threading
import weakref
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, Protocol

Then = Callable[[Any, BaseException | None], object]  # is given the result, or else the error
_Job = tuple[Callable[[], object], Then, asyncio.AbstractEventLoop]


class Workers(Protocol):
    def start(self, work: Callable[[], object], then: Then) -> None:
        """Call it on the event loop, where `then` follows once `work` has ended on a thread."""


class ThreadWorkers:
    """A job goes to the thread that fell idle last, whose memory is still in the caches.

    Each has its own inbox. A shared one wakes a second thread for every job, only to take the GIL.
    """

    def __init__(self, most: int, name: str) -> None:
        self._most, self._name, self._crew = most, name, _Crew()
        weakref.finalize(self, self._crew.stop)

    def start(self, work: Callable[[], object], then: Then) -> None:
        job, crew = (work, then, asyncio.get_running_loop()), self._crew
        with crew.lock:
            inbox = crew.idle.pop() if crew.idle else None
            if not inbox and len(crew.threads) >= self._most:
                crew.waiting.append(job)
                return
        (inbox or crew.add_thread(self._name)).put(job)


class _Crew:
    """What the threads hold on to."""

    def __init__(self) -> None:
        self.lock, self.threads = threading.RLock(), list[threading.Thread]()
        self.idle, self.waiting = list[SimpleQueue[_Job | None]](), deque[_Job]()
        self._inboxes = list[SimpleQueue[_Job | None]]()

    def add_thread(self, name: str) -> SimpleQueue[_Job | None]:
        inbox = SimpleQueue[_Job | None]()
        thread = threading.Thread(target=self._work, args=[inbox], name=name, daemon=True)
        thread.start()
        self.threads.append(thread)
        self._inboxes.append(inbox)
        return inbox

    def stop(self) -> None:
        """When nobody has the workers any more, or at exit, which waits for the work given."""
        for inbox in self._inboxes:
            inbox.put(None)
        for thread in () if threading.main_thread().is_alive() else self.threads:
            thread.join()

    def _work(self, inbox: SimpleQueue[_Job | None]) -> None:
        while _do(inbox.get()):
            while _do(self._next(inbox)):
                pass

    def _next(self, inbox: SimpleQueue[_Job | None]) -> _Job | None:
        """A job that is waiting. Without one, the thread is idle."""
        with self.lock:
            if self.waiting:
                return self.waiting.popleft()
            self.idle.append(inbox)
            return None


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
