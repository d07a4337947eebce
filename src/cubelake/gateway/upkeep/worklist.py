"""Volumes that need some job done, a few at a time."""

import asyncio
import logging
import math
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable

from cubelake.catalog.log.replica import Replica
from cubelake.errors import Unavailable
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.host.process import UNREACHED_FOR, Background
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
RETRY_PAUSE = 2.0
REMIND_EVERY = 60.0  # of the oldest job that has begun and not succeeded
# A second, so that a long list takes a small part of the event loop.
STARTS, SWEEP_STARTS = 100, 20
BURST = 8
# Urgent jobs can come back for ever, and may wait for the very work that they would keep out.
URGENT_IN_A_ROW = 7
ASIDE_AFTER, MOST_ASIDE = 5.0, 2048  # seconds of a job's wait, and jobs that wait with no worker
REPAIRS_A_NODE = 4  # Work falls on nodes at random, so with fewer many would stand idle.
RECLAIMS = 64  # Most of them are waiting for readers.
STRAYS = 16
SURVEYS = 4


class Allowance:
    """So many a second, and a few at once after a rest."""

    def __init__(self, rate: float) -> None:
        self.gap = 1 / rate
        self._next = 0.0

    def take(self) -> bool:
        now = runtime().monotonic()
        if now < self._next:
            return False
        self._next = max(self._next, now - BURST * self.gap) + self.gap
        return True


class Worklist:
    """The job runs again for a volume that is added while it runs, and later for one that fails."""

    def __init__(self, workers: int, background: Background) -> None:
        self._workers = workers
        self._background = background
        self._urgent: OrderedDict[int, None] = OrderedDict()
        self._routine: OrderedDict[int, None] = OrderedDict()
        self._waiting = (self._urgent, self._routine)
        self._sweep: list[int] = []
        self._running: set[int] = set()
        self._aside: set[int] = set()  # of those: waiting, with no worker
        self._swept: set[int] = set()  # running for the sweep
        self._again: set[int] = set()
        self._resting: set[int] = set()
        self._starts, self._sweep_starts = Allowance(STARTS), Allowance(SWEEP_STARTS)
        self._urgent_in_a_row = 0
        self._timer: asyncio.TimerHandle | None = None
        self._begun: dict[int, float] = {}  # when, of those that have not succeeded since
        self._errors: dict[int, str] = {}
        self._reminder: asyncio.TimerHandle | None = None

    def run_with(self, job: Callable[[int], Awaitable[bool]]) -> None:
        """Sets the job, which returns False to be tried again. Nothing is added before this."""
        self._job, self._name = job, job.__name__.strip("_")

    def __len__(self) -> int:
        return sum(map(len, (*self._waiting, self._sweep, self._running, self._resting)))

    @property
    def sweeping(self) -> int:
        """How many of them are there only for the sweep."""
        return len(self._sweep) + len(self._swept)

    def __contains__(self, number: int) -> bool:
        """Leaving the sweep aside."""
        return any(number in numbers for numbers in (*self._waiting, self._running, self._resting))

    def queued(self) -> set[int]:
        """Those that wait for a worker."""
        return {*self._urgent, *self._routine}

    def add(self, numbers: Iterable[int], *, urgent: bool = False) -> None:
        (self._urgent if urgent else self._routine).update(dict.fromkeys(numbers))
        self._start()

    def order_by(self, key: Callable[[int], tuple[int, ...]]) -> None:
        """The urgent ones that are waiting."""
        for number in sorted(self._urgent, key=key):
            self._urgent.move_to_end(number)

    def sweep(self, numbers: Iterable[int]) -> None:
        """Goes through these, last first, though nothing is known to be wrong with them."""
        self._sweep += numbers
        self._start()

    def clear(self) -> None:
        for numbers in (*self._waiting, self._sweep, self._again, self._resting):
            numbers.clear()
        self._begun.clear()
        self._errors.clear()

    async def wait_aside(self, number: int, waiting: Awaitable[None]) -> None:
        """Within that volume's job. If the wait is long, other jobs get its worker meanwhile."""

        def step_aside() -> None:
            if number in self._running and len(self._aside) < MOST_ASIDE:
                self._aside.add(number)
                self._start()

        timer = asyncio.get_running_loop().call_later(ASIDE_AFTER, step_aside)
        try:
            await waiting
            while number in self._aside and self._working >= 2 * self._workers:
                await asyncio.sleep(RETRY_PAUSE / 4)
        finally:
            timer.cancel()
            self._aside.discard(number)

    @property
    def _working(self) -> int:
        return len(self._running) - len(self._aside)

    def _start(self) -> None:
        while self._working < self._workers and (self._sweep or any(self._waiting)):
            number = self._take()
            if number is None:
                if self._timer is None:
                    gap = (self._starts if any(self._waiting) else self._sweep_starts).gap
                    self._timer = asyncio.get_running_loop().call_later(gap, self._resume)
                return
            if number in self._running:
                self._again.add(number)
            else:
                self._running.add(number)
                self._background.spawn(self._run(number))

    def _resume(self) -> None:
        self._timer = None
        self._start()

    def _take(self) -> int | None:
        others_turn = not self._urgent or self._urgent_in_a_row >= URGENT_IN_A_ROW
        if self._sweep and others_turn and self._sweep_starts.take():
            self._swept.add(self._sweep[-1])
            return self._sweep.pop()
        if not (any(self._waiting) and self._starts.take()):
            return None
        queue = self._routine if self._routine and others_turn else self._urgent
        self._urgent_in_a_row = self._urgent_in_a_row + 1 if queue is self._urgent else 0
        number, _ = queue.popitem(last=False)
        self._urgent.pop(number, None)
        self._routine.pop(number, None)
        return number

    async def _run(self, number: int) -> None:
        done, loop = False, asyncio.get_running_loop()
        self._begun.setdefault(number, runtime().monotonic())
        self._reminder = self._reminder or loop.call_later(REMIND_EVERY, self._remind)
        try:
            done = await self._job(number)
            self._errors.pop(number, None)
        except Unavailable as error:
            self._errors[number] = str(error)
            raise
        finally:
            self._running.remove(number)
            self._swept.discard(number)
            if done:
                self._begun.pop(number, None)
                if not self._errors:
                    self._background.failures.clear(self)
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

    def _remind(self) -> None:
        """So that a job is never silent, whether it hangs, fails or waits."""
        self._reminder = None
        if not self._begun:
            return
        self._reminder = asyncio.get_running_loop().call_later(REMIND_EVERY, self._remind)
        number, began = next(iter(self._begun.items()))
        if (age := runtime().monotonic() - began) >= REMIND_EVERY:
            state = "it is running" if number in self._running else "it will be tried again"
            text = "%s of volume %d is unfinished after %d s, with %d jobs waiting: %s"
            log.warning(text, self._name, number, age, len(self), self._errors.get(number, state))
        for number, error in self._errors.items():
            if runtime().monotonic() - self._begun.get(number, math.inf) > UNREACHED_FOR:
                why = Unavailable(f"volume {number}: {error}")
                self._background.failures.show(self, self._name, why, 1.5 * REMIND_EVERY)
                break


class Scheduler:
    """All the work that upkeep has yet to do, in one place.

    The janitor adds work when it notices a change, and a job adds the work that follows from it. So
    no kind of job starts another by itself. Each kind has its own queue and workers, since a job
    may wait for one of another kind.
    """

    def __init__(self, catalog: Replica, node_count: int, background: Background) -> None:
        self._catalog, self.background = catalog, background
        self.repairs = Worklist(REPAIRS_A_NODE * node_count, background)
        self.reclaims = Worklist(RECLAIMS, background)
        self.strays = Worklist(STRAYS, background)
        self.surveys = Worklist(SURVEYS, background)
        self.sealing = Backlog(catalog, background.failures)

    def reclaim(self, number: int) -> None:
        """A volume that is wholly expired goes first: it frees the most, and leaves the catalog."""
        if volume := self._catalog.view.volumes.get(number):
            self.reclaims.add([number], urgent=self._catalog.view.is_spent(volume))

    def clear(self) -> None:
        """Drops the jobs that wait. Those that are running go on."""
        for worklist in self.surveys, self.repairs, self.reclaims, self.strays:
            worklist.clear()
