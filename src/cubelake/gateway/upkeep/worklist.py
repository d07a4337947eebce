"""Volumes that need some job done, a few at a time."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable

from cubelake.process import Background

RETRY_PAUSE = 2.0
STARTS_A_SECOND = 100  # so that a long list takes a small part of the event loop
BURST = 10
SWEEP_EVERY = 4  # starts, while there is routine work as well


class Worklist:
    """The job runs again for a volume that is added while it runs, and later for one that fails."""

    def __init__(
        self, job: Callable[[int], Awaitable[bool]], workers: int, background: Background
    ) -> None:
        self._job = job
        self._workers = workers
        self._background = background
        self._urgent: OrderedDict[int, None] = OrderedDict()
        self._routine: OrderedDict[int, None] = OrderedDict()
        self._waiting = (self._urgent, self._routine)
        self._sweep: list[int] = []
        self._running: set[int] = set()
        self._again: set[int] = set()
        self._resting: set[int] = set()
        self._started = 0
        self._next_start = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def __len__(self) -> int:
        return sum(map(len, (*self._waiting, self._sweep, self._running, self._resting)))

    def __contains__(self, number: int) -> bool:
        """Leaving the sweep aside."""
        return any(number in numbers for numbers in (*self._waiting, self._running, self._resting))

    def add(self, numbers: Iterable[int], *, urgent: bool = False) -> None:
        (self._urgent if urgent else self._routine).update(dict.fromkeys(numbers))
        self._start()

    def sweep(self, numbers: list[int]) -> None:
        """Goes through these, last first, though nothing is known to be wrong with them."""
        self._sweep = numbers
        self._start()

    def clear(self) -> None:
        for numbers in (*self._waiting, self._sweep, self._again, self._resting):
            numbers.clear()

    def _start(self) -> None:
        while len(self._running) < self._workers and (self._sweep or any(self._waiting)):
            now = time.monotonic()
            if now < self._next_start:
                if self._timer is None:
                    loop = asyncio.get_running_loop()
                    self._timer = loop.call_later(1 / STARTS_A_SECOND, self._resume)
                return
            self._next_start = max(self._next_start, now - BURST / STARTS_A_SECOND)
            self._next_start += 1 / STARTS_A_SECOND
            if (number := self._take()) in self._running:
                self._again.add(number)
            else:
                self._running.add(number)
                self._background.spawn(self._run(number))

    def _resume(self) -> None:
        self._timer = None
        self._start()

    def _take(self) -> int:
        self._started += 1
        urgent, routine = self._waiting
        if self._sweep and not urgent and not (routine and self._started % SWEEP_EVERY):
            return self._sweep.pop()
        number, _ = (urgent or routine).popitem(last=False)
        routine.pop(number, None)
        return number

    async def _run(self, number: int) -> None:
        done = False
        try:
            done = await self._job(number)
        finally:
            self._running.remove(number)
            loop = asyncio.get_running_loop()
            if number in self._again:
                self._again.remove(number)
                self._routine[number] = None
            elif not done and number not in self._resting:
                self._resting.add(number)
                loop.call_later(RETRY_PAUSE, self._wake, number)
            loop.call_soon(self._start)

    def _wake(self, number: int) -> None:
        if number in self._resting:
            self._resting.remove(number)
            self.add([number])
