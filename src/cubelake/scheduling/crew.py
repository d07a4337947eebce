"""A few threads that take jobs from one fair queue, and between jobs attend to sockets.

A thread that has ended a job takes the next without sleeping, so a job costs less when many wait.
A process that lacks processor time uses one thread, since more would only wait for each other.
See journal/a-crew-of-readers.md.
"""

import asyncio
import contextvars
import io
import math
import os
import select
from collections import deque
from collections.abc import Callable
from typing import Any

from cubelake.runtime import runtime
from cubelake.runtime.alarm import Alarm
from cubelake.scheduling.fair_queue import FairQueue, Turn
from cubelake.scheduling.spent import spending

MOST_THREADS = 512  # with those that hung disks keep
STARVED = 0.5  # Below this share of its jobs' time, the process ran or read a disk too seldom.
MEMORY = 0.25  # seconds of jobs, over which that share is taken
STARVED_LOOK, STARVED_FOR = 0.2, 2.0  # seconds between looks at a job then; after the last job
_EVENTS = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
_ENDED = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR
Then = Callable[[Any, Exception | None], object]  # is given the result, or else the error


class Job:
    """If its thread stands still from one look to the next, `instead` gives its result.

    Looks are `hold` seconds apart. Calling a job on the event loop runs it. A result that is a
    function is then what the loop has left to do.
    """

    then: Then
    turn: Turn
    progress: Callable[[], float]
    seen, is_over = math.nan, False

    def __init__(
        self,
        crew: "Crew",
        work: Callable[[], object],
        instead: Callable[["Job"], object],
        analyst: str,
        cost: float,
        hold: float,
    ) -> None:
        self.crew, self.work, self.instead = crew, work, instead
        self.analyst, self.cost, self.hold = analyst, cost, hold
        self.context = contextvars.copy_context()

    def set(self) -> None:
        """Its turn has begun."""
        self.crew.ready.append(self)

    def cancel(self) -> None:
        self.crew.withdraw(self)

    async def __call__(self) -> Any:
        loop = asyncio.get_running_loop()
        outcome = loop.create_future()

        def settle(result: object, error: Exception | None) -> None:
            if not outcome.done():
                outcome.set_exception(error) if error else outcome.set_result(result)

        self.crew.give(
            self, lambda *own: loop.is_closed() or loop.call_soon_threadsafe(settle, *own)
        )
        self.crew.rouse()
        try:
            result = await outcome
        finally:
            self.cancel()
        return await result() if callable(result) else result


class Crew:
    """It runs so many jobs at once, and `each` for one analyst."""

    def __init__(self, threads: int, each: int) -> None:
        self.queue, self.ready = FairQueue(threads, each), deque[Job]()
        self._most = self._wanted = threads
        self._threads = self._idle = 0  # but for the stuck ones; those that attend to sockets
        self._pool, self._lock = runtime().thread_pool(MOST_THREADS, "read"), runtime().lock()
        self._looks: dict[Job, float] = {}  # when each running job is next looked at
        self._share, self._starved_at = 1.0, -math.inf
        self._sockets: dict[int, Callable[[bool], None]] = {}
        self._poll: select.epoll | None = None

    def is_starved(self) -> bool:
        """Whether the process lacks processor time, so that whatever it times seems slow."""
        return runtime().monotonic() < self._starved_at + STARVED_FOR

    def give(self, job: Job, then: Then) -> None:
        """The event loop must then `rouse` it."""
        with self._lock:
            job.then, job.turn = then, self.queue.turn(job.analyst, job.cost)
            if job.turn.started:
                self.ready.append(job)
            else:
                job.turn.called = job

    def withdraw(self, job: Job) -> None:
        """Unless a thread has taken it up."""
        with self._lock:
            if job in self.ready:
                self.ready.remove(job)
            elif job.turn.started:
                return
            job.turn.called = None
            job.turn.end()

    def rouse(self) -> None:
        """On the event loop, which from then on watches over the threads."""
        if not hasattr(self, "_alarm"):
            self._alarm: Alarm = runtime().alarm(self._look)
        with self._lock:
            self._find_a_thread()

    def attend(self, fd: int, stirred: Callable[[bool], None]) -> None:
        """A thread calls that when the socket has new bytes or room, and says if it has ended."""
        if not self._poll:
            self._poll, self._bell = select.epoll(), io.FileIO(os.eventfd(0, os.EFD_CLOEXEC), "w")
            self._poll.register(self._bell, select.EPOLLIN | select.EPOLLET)
        self._sockets[fd] = stirred
        self._poll.register(fd, _EVENTS)
        self.rouse()

    def stir(self, fd: int) -> None:
        """Has a thread attend to that socket, if it has room."""
        assert self._poll
        self._poll.modify(fd, _EVENTS)

    def leave(self, fd: int) -> None:
        assert self._poll
        self._poll.unregister(fd)
        del self._sockets[fd]
        self.rouse()

    def _find_a_thread(self) -> None:
        """For a job that is ready, or for the sockets. Without any, idle threads are sent away."""
        if self._idle:
            if self.ready or not self._sockets:
                os.eventfd_write(self._bell.fileno(), 1)
        elif self._threads < self._wanted and (self.ready or self._sockets):
            self._threads += 1
            self._pool.submit(self._work)

    def _work(self) -> None:
        progress, now = runtime().thread_progress(), runtime().monotonic
        job, was_idle = None, False
        while True:
            with self._lock:
                self._idle -= was_idle
                if job:
                    job.turn.end()
                if job := self.ready.popleft() if self.ready else None:
                    job.progress, job.turn.called = progress, None
                    self._looks[job] = now() + self._patience(job)
                    self._alarm.set(min(self._looks.values()))
                    self._find_a_thread()
                elif self._threads > self._wanted or not self._sockets:
                    self._threads -= 1
                    return self._find_a_thread()
                self._idle += (was_idle := not job)
            if job and not job.context.run(self._do, job):
                return
            if not job or (self._sockets and self.queue.waiting):  # Newcomers may go before those.
                assert self._poll
                for fd, events in self._poll.poll(0 if job else None, 64):
                    self._sockets.get(fd, bool)(bool(events & _ENDED))

    def _do(self, job: Job) -> bool:
        """False if it was given up meanwhile, and another thread has taken this one's place."""
        now, ran = runtime().monotonic, runtime().process_time
        began, used, result, error = now(), ran() + spending.get().disk, None, None
        try:
            result = job.work()
        except Exception as raised:
            error = raised
        with self._lock:
            job.is_over = True
            if not self._looks.pop(job, 0):
                return False
            self._alarm.set(min(self._looks.values(), default=0))
        job.then(result, error)
        del job.then, error  # Each may hold the job.
        self._note(now() - began, ran() + spending.get().disk - used)
        return True

    def _note(self, seconds: float, used: float) -> None:
        self._share += (min(seconds, used) - seconds * self._share) / (seconds + MEMORY)
        if is_starved := self._share < STARVED:
            self._starved_at = runtime().monotonic()
        if (wanted := 1 if is_starved else self._most) != self._wanted:
            with self._lock:
                self._wanted = wanted
                self.queue.resize(wanted)

    def _patience(self, job: Job) -> float:
        return STARVED_LOOK if self._share < STARVED else job.hold

    def _look(self) -> None:
        """A thread that only lacks a processor is waited for, since a second would lack it too."""
        stuck, now = [], runtime().monotonic
        with self._lock:
            for job in [job for job, due in self._looks.items() if due <= now()]:
                before, job.seen = job.seen, job.progress()
                self._looks[job] = now() + self._patience(job)
                if before == job.seen:
                    del self._looks[job]
                    stuck.append((job, job.instead(job)))
                    job.turn.end()
                    self._threads -= 1
            self._alarm.set(min(self._looks.values(), default=0))
            self._find_a_thread()
        for job, result in stuck:
            job.then(result, None)
