"""Volumes that need some job done, a few at a time."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable

from cubelake.process import Background

RETRY_PAUSE = 2.0


class Worklist:
    """The job runs again for a volume that is added while it runs, and later for one that fails."""

    def __init__(
        self, job: Callable[[int], Awaitable[bool]], workers: int, background: Background
    ) -> None:
        self._job = job
        self._workers = workers
        self._background = background
        self._urgent: dict[int, None] = {}
        self._routine: dict[int, None] = {}
        self._running: set[int] = set()
        self._resting: set[int] = set()

    def __len__(self) -> int:
        return len(self._urgent) + len(self._routine) + len(self._running) + len(self._resting)

    def __contains__(self, number: int) -> bool:
        lists = (self._urgent, self._routine, self._running, self._resting)
        return any(number in numbers for numbers in lists)

    def add(self, numbers: Iterable[int], *, urgent: bool = False) -> None:
        (self._urgent if urgent else self._routine).update(dict.fromkeys(numbers))
        self._start()

    def clear(self) -> None:
        self._urgent.clear()
        self._routine.clear()
        self._resting.clear()

    def _start(self) -> None:
        waiting = (
            n for n in itertools.chain(self._urgent, self._routine) if n not in self._running
        )
        for number in dict.fromkeys(itertools.islice(waiting, self._workers - len(self._running))):
            self._urgent.pop(number, None)
            self._routine.pop(number, None)
            self._running.add(number)
            self._background.spawn(self._run(number))

    async def _run(self, number: int) -> None:
        done = False
        try:
            done = await self._job(number)
        finally:
            self._running.remove(number)
            loop = asyncio.get_running_loop()
            if not done and number not in self._resting:
                self._resting.add(number)
                loop.call_later(RETRY_PAUSE, self._wake, number)
            loop.call_soon(self._start)

    def _wake(self, number: int) -> None:
        if number in self._resting:
            self._resting.remove(number)
            self.add([number])
