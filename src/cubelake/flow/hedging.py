"""Hedged attempts: when one is slow or fails, the next is started, and the first result counts."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from cubelake.errors import PeerBug, Unavailable
from cubelake.flow.tasks import abandon

T = TypeVar("T")
Attempt = Callable[[], Awaitable[T]]


class Progress(NamedTuple):
    running: int  # attempts
    waits: int  # that have run out with no answer
    since: float  # the last start, failure or wait that ran out
    failed: bool  # whether that was a failure


@dataclass(frozen=True, slots=True)
class Hedging:
    delay: float  # without an answer, before another attempt joins in
    growth: float = 1.0  # of that delay, each time
    retry_pause: float = 0.0  # after a failure

    def due(self, progress: Progress) -> float:
        """When the next attempt should start."""
        wait = self.retry_pause if progress.failed else self.delay * self.growth**progress.waits
        return progress.since + wait


class HedgeBudget:
    """Hedges are earned by first attempts, so that overload does not double itself."""

    SHARE, MOST_SAVED = 0.1, 50.0

    def __init__(self) -> None:
        self._saved = self.MOST_SAVED

    def earn(self, share: float = SHARE) -> None:
        self._saved = min(self._saved + share, self.MOST_SAVED)

    def spend(self) -> bool:
        if self._saved < 1:
            self.earn(self.SHARE / 2)  # One that waits long enough always gets its turn.
            return False
        self._saved -= 1
        return True


class Pace:
    """The p90 of the ratio of real to estimated time."""

    def __init__(self) -> None:
        self.ratio = 1.0

    def observe(self, *, late: bool) -> None:
        self.ratio = min(max(self.ratio * (1.2 if late else 0.98), 0.02), 20.0)


async def first_of(
    attempts: Iterable[Attempt[T]], hedging: Hedging, budget: HedgeBudget | None = None
) -> T:
    """The first result. An attempt fails by raising Unavailable; any other error is final."""
    return await _Race(attempts, hedging, budget).run()


class _Race(Generic[T]):
    """The first attempt runs in the caller's own task, since it is nearly always the only one."""

    def __init__(
        self, attempts: Iterable[Attempt[T]], hedging: Hedging, budget: HedgeBudget | None
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._attempts = iter(attempts)
        self._hedging, self._budget = hedging, budget
        self._progress = Progress(1, 0, self._loop.time(), failed=False)
        self._timer: asyncio.TimerHandle | None = None
        self._hedges: list[asyncio.Future[T]] = []
        self._decider: asyncio.Future[T] | None = None
        self._failure: Unavailable | None = None
        self._interrupt: asyncio.Timeout | None = None  # of the caller, once the race is decided
        self._next: Attempt[T] | None = None

    async def run(self) -> T:
        first, self._next = next(self._attempts), next(self._attempts, None)
        if self._next is None:
            return await first()
        if self._budget:
            self._budget.earn()
        interrupt = self._interrupt = asyncio.timeout(None)
        try:
            async with interrupt:
                self._schedule()
                try:
                    return await first()
                except Unavailable as error:
                    self._failed(error)
                await self._loop.create_future()
        except TimeoutError:
            if not interrupt.expired():
                raise
        finally:
            self._interrupt = self._next = None
            self._schedule()
            abandon(self._hedges)
        if self._decider:
            return self._decider.result()
        assert self._failure
        raise self._failure

    def _schedule(self) -> None:
        if self._timer:
            self._timer.cancel()
        due = self._hedging.due(self._progress)
        self._timer = self._loop.call_at(due, self._start_next) if self._next else None

    def _start_next(self) -> None:
        assert self._next
        running, waits, _, failed = self._progress
        if not (running and self._budget) or self._budget.spend():
            self._hedges.append(hedge := asyncio.ensure_future(self._next()))
            hedge.add_done_callback(self._ended)
            self._next, running = next(self._attempts, None), running + 1
        self._progress = Progress(running, waits + (not failed), self._loop.time(), failed=False)
        self._schedule()

    def _ended(self, hedge: asyncio.Future[T]) -> None:
        if self._interrupt:
            if not hedge.cancelled() and isinstance(error := hedge.exception(), Unavailable):
                self._failed(error)
            else:
                self._decide(hedge)

    def _failed(self, error: Unavailable) -> None:
        if not isinstance(self._failure, PeerBug):
            self._failure = error
        running, waits, *_ = self._progress
        self._progress = Progress(running - 1, waits, self._loop.time(), failed=True)
        self._schedule()
        if not (self._progress.running or self._next):
            self._decide(None)

    def _decide(self, decider: asyncio.Future[T] | None) -> None:
        if self._interrupt:
            self._interrupt.reschedule(self._loop.time())
            self._decider, self._interrupt, self._next = decider, None, None
            self._schedule()
