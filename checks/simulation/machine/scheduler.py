"""Virtual time, and the processes and threads that take turns in it.

A thread is a greenlet. It runs until it waits for something, and takes no time meanwhile. Every
choice of what comes next is drawn from one seed.
"""

import asyncio
import contextvars
import heapq
import itertools
import math
import random
import sys
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

import greenlet

FIRST_DAY = 1_800_000_000.0  # the wall clock when the monotonic one reads 0
TICK = 1e-7  # between two readings of a clock, so that no two are equal
WAKE_DELAY = 1e-4  # the mean, from when a thread can run until it does


class Process:
    """A server or a client machine. It is paused and killed as a whole."""

    def __init__(self, name: str, site: str | None = None) -> None:
        self.name, self.site = name, site
        self.alive = True
        self.clock_error = 0.0
        self.threads: dict[Thread, None] = {}
        self.signal_handlers: dict[int, Callable[[], object]] = {}
        # Each closes something that the kernel would. It is told whether the power was cut.
        self.at_death: dict[object, Callable[[bool], object]] = {}
        self.held_back: list[Thread] | None = None  # those that fell due during a pause

    @property
    def paused(self) -> bool:
        return self.held_back is not None

    def pause(self) -> None:
        self.held_back = self.held_back or []

    def resume(self) -> None:
        due, self.held_back = self.held_back or [], None
        for thread in due:
            world.after(world.jitter(WAKE_DELAY), thread.run)

    def kill(self, *, power_cut: bool = False) -> None:
        """Its threads never run again, not even their `finally` blocks."""
        if self.alive:
            self.alive = False
            world.remains += [self, *(asyncio.all_tasks(t.loop) for t in self.threads if t.loop)]
            while self.at_death:
                self.at_death.popitem()[1](power_cut)


class Thread:
    def __init__(self, process: Process, work: Callable[[], object]) -> None:
        self.process = process
        self.number = next(world.numbers)
        self.loop: asyncio.AbstractEventLoop | None = None
        self.turns = 0
        self.finished = False
        self.joiners: list[Thread] = []
        self._work = work
        self._context = contextvars.copy_context()  # which holds a server's runtime
        self._greenlet: greenlet.greenlet | None = None
        self._generator_hooks: tuple[Any, ...] = (None, None)
        self._waiting = False
        self._deadline = self._alarm = math.inf  # An alarm that rings early is set again.
        process.threads[self] = None
        world.after(world.jitter(WAKE_DELAY), self.run)

    def wait(self, timeout: float | None = None) -> None:
        """Until `wake` or the timeout."""
        self._waiting = True
        self._deadline = math.inf if timeout is None else world.now + timeout
        if self._deadline < self._alarm:
            self._set_alarm()
        self._leave()

    def wake(self) -> None:
        if self._waiting:
            self._waiting = False
            world.after(world.jitter(WAKE_DELAY), self.run)

    def sleep(self, seconds: float) -> None:
        world.after(seconds, self.run)
        self._leave()

    def never_return(self) -> NoReturn:
        while True:
            self._leave()

    def run(self) -> None:
        process = self.process
        if process.held_back is not None:
            process.held_back.append(self)
        elif process.alive:
            world.thread = self
            self.turns += 1
            asyncio._set_running_loop(self.loop)
            sys.set_asyncgen_hooks(*self._generator_hooks)
            if self._greenlet is None:
                self._greenlet = _spares.pop() if _spares else greenlet.greenlet(_carry_threads)
            self._greenlet.switch()
            world.thread = None

    def live(self) -> None:
        try:
            self._context.run(self._work)
        except Exception:
            world.crashes.append(f"a thread of {self.process.name}: {traceback.format_exc()}")
        self.finished = True
        del self.process.threads[self], self._work
        wake(self.joiners)

    def stack(self) -> str:
        return "".join(traceback.format_stack(self._greenlet and self._greenlet.gr_frame))

    def _set_alarm(self) -> None:
        self._alarm = self._deadline
        world.after(self._alarm - world.now, self._ring, self._alarm)

    def _ring(self, alarm: float) -> None:
        if alarm == self._alarm:
            self._alarm = math.inf
            if self._waiting and self._deadline <= alarm:
                self._waiting = False
                self.run()
            elif self._waiting and self._deadline < math.inf:
                self._set_alarm()

    def _leave(self) -> None:
        if (loop := asyncio._get_running_loop()) is not self.loop:
            self.loop, self._generator_hooks = loop, tuple(sys.get_asyncgen_hooks())
        if sys.version_info >= (3, 14) and loop and (task := asyncio.current_task(loop)):
            asyncio._leave_task(loop, task)  # which is kept for the real thread, not for the loop
            world.greenlet.switch()
            asyncio._enter_task(loop, task)
        else:
            world.greenlet.switch()


_spares: list[greenlet.greenlet] = []  # A new one costs more than most of a pool's jobs.


def _carry_threads() -> NoReturn:
    while True:
        current().live()
        _spares.append(greenlet.getcurrent())
        world.greenlet.switch()


class World:
    def __init__(self) -> None:
        self.now = 1000.0
        self.dice = random.Random(0)
        self.numbers = itertools.count(1)
        self.greenlet = greenlet.getcurrent()
        self.thread: Thread | None = None  # the one that runs
        self.remains: list[object] = []  # of dead processes: collecting them would run their code
        self.crashes: list[str] = []
        self._due: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []

    def monotonic(self) -> float:
        self.now += TICK
        return self.now

    def wall_time(self) -> float:
        error = self.thread.process.clock_error if self.thread else 0.0
        return FIRST_DAY + self.monotonic() + error

    def jitter(self, mean: float) -> float:
        """Mostly near the mean, and now and then far above it, where the races are."""
        draw = self.dice.random()
        return mean * (2 * draw if draw < 0.99 else 20_000 * (draw - 0.99))

    def after(self, delay: float, action: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._due, (self.now + float(delay), next(self.numbers), action, arguments))

    def run(self, main: Thread, until: float = math.inf) -> None:
        while not main.finished and self.now < until:
            at, _, action, arguments = heapq.heappop(self._due)
            if at > self.now:
                self.now = at
            action(*arguments)


def current() -> Thread:
    assert world.thread, "only a simulated thread can wait"
    return world.thread


def numbered_hash(self: Any) -> int:
    """By order of first use. Hashed by address, a set would be in another order in each run."""
    if not (number := getattr(self, "_number", 0)):
        object.__setattr__(self, "_number", number := next(world.numbers))  # It may be frozen.
    return number


def wait_until(ready: Callable[[], object], waiters: list[Thread], timeout: float | None) -> bool:
    """Whoever makes it ready wakes the `waiters`. False after the timeout."""
    deadline = None if timeout is None else world.now + timeout
    while not ready():
        if deadline is not None and world.now >= deadline:
            return False
        waiters.append(thread := current())
        thread.wait(None if deadline is None else deadline - world.now)
        waiters.remove(thread)
    return True


def wake(waiters: list[Thread]) -> None:
    for thread in waiters:
        thread.wake()


world = World()  # one to an operating system's process, since it replaces that process's clock
