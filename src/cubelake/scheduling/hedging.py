"""Hedged attempts: when one is slow or fails, the next is started, and the first result counts."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from typing import Any, Generic, TypeVar

import msgspec

from cubelake.errors import PeerBug, Unavailable
from cubelake.scheduling.tasks import abandon

T = TypeVar("T")
Attempt = Callable[[], Awaitable[T]]


class Progress(msgspec.Struct):
    running: int = 1  # attempts
    waits: int = 0  # that have run out with no answer
    since: float = 0.0  # the last start, failure or wait that ran out
    failed: bool = False  # whether that was a failure


class Hedging(msgspec.Struct, frozen=True):
    delay: float  # without an answer, before another attempt joins in
    growth: float = 1.0  # of that delay, each time
    retry_pause: float = 0.0  # after a failure
    is_free: Callable[[], bool] | None = None  # It replaces a stuck attempt, and adds no load.

    def due(self, progress: Progress) -> float:
        """When the next attempt should start."""
        wait = self.retry_pause if progress.failed else self.delay * self.growth**progress.waits
        return progress.since + wait


class HedgeBudget:
    """Hedges are earned by first attempts, so that overload does not double itself."""

    SHARE, MOST_SAVED = 0.1, 50.0

    def __init__(self) -> None:
        self._saved = self.MOST_SAVED

    def earn(self, attempts: float = 1) -> None:
        self._saved = min(self._saved + attempts * self.SHARE, self.MOST_SAVED)

    def spend(self) -> bool:
        if self._saved < 1:
            self.earn(0.5)  # One that waits long enough always gets its turn.
            return False
        self._saved -= 1
        return True


class Pace:
    """The p90 of the ratio of real to estimated time."""

    def __init__(self) -> None:
        self.ratio = 1.0

    def observe(self, *, late: bool) -> None:
        self.ratio = min(max(self.ratio * (1.2 if late else 0.98), 0.02), 20.0)


def first_of(
    attempts: Iterable[Attempt[T]], hedging: Hedging, budget: HedgeBudget | None = None
) -> Coroutine[Any, Any, T]:
    """The first result. An attempt fails by raising Unavailable; any other error is final."""
    return _Race(iter(attempts), hedging, budget).run()


class _Race(msgspec.Struct, Generic[T]):
    """The first attempt runs in the caller's own task, since it is nearly always the only one."""

    attempts: Iterator[Attempt[T]]
    hedging: Hedging
    budget: HedgeBudget | None
    progress: Progress = msgspec.field(default_factory=Progress)
    following: Attempt[T] | None = None
    timer: asyncio.TimerHandle | None = None
    hedges: list[asyncio.Future[T]] = []
    decider: asyncio.Future[T] | None = None
    failure: Unavailable | None = None
    caller: asyncio.Task[Any] | None = None  # until the race is decided, which interrupts it

    async def run(self) -> T:
        try:
            return await self._run()
        finally:  # Errors hold this race, and so the callers' frames and open files, in a cycle.
            self.failure = self.decider = None
            self.hedges.clear()

    async def _run(self) -> T:
        first, self.following = next(self.attempts), next(self.attempts, None)
        if self.following is None:
            return await first()
        if self.budget:
            self.budget.earn()
        loop = asyncio.get_running_loop()
        caller = self.caller = asyncio.current_task()
        assert caller
        cancellations = caller.cancelling()
        self.timer = loop.call_later(self.hedging.delay, self._start_next)
        try:
            try:
                return await first()
            except Unavailable as error:
                if self.caller:
                    self._failed(error)
                    await loop.create_future()
        except asyncio.CancelledError:
            if self.caller or caller.cancelling() > cancellations + 1:
                raise
        finally:
            if not self.caller:
                caller.uncancel()
            self.timer.cancel()
            self.caller = self.following = None
            abandon(self.hedges)
            del caller  # Its error would hold this frame, and so all the others, in a cycle.
        if self.decider:
            return self.decider.result()
        assert self.failure
        raise self.failure

    def _proceed(self, running: int, waits: int, *, failed: bool) -> None:
        assert self.timer
        self.timer.cancel()
        loop = asyncio.get_running_loop()
        self.progress = Progress(running, waits, loop.time(), failed)
        if self.following:
            self.timer = loop.call_at(self.hedging.due(self.progress), self._start_next)

    def _start_next(self) -> None:
        assert self.following
        running, waits = self.progress.running, self.progress.waits + (not self.progress.failed)
        if not running or self._may_hedge():
            self.hedges.append(hedge := asyncio.ensure_future(self.following()))
            hedge.add_done_callback(self._ended)
            self.following, running = next(self.attempts, None), running + 1
        self._proceed(running, waits, failed=False)

    def _may_hedge(self) -> bool:
        is_free = self.hedging.is_free
        return not self.budget or bool(is_free and is_free()) or self.budget.spend()

    def _ended(self, hedge: asyncio.Future[T]) -> None:
        if self.caller:
            if not hedge.cancelled() and isinstance(error := hedge.exception(), Unavailable):
                self._failed(error)
            else:
                self._decide(hedge)

    def _failed(self, error: Unavailable) -> None:
        if not isinstance(self.failure, PeerBug):
            self.failure = error
        self._proceed(self.progress.running - 1, self.progress.waits, failed=True)
        if not (self.progress.running or self.following):
            self._decide(None)

    def _decide(self, decider: asyncio.Future[T] | None) -> None:
        if self.caller:
            assert self.timer
            self.timer.cancel()
            self.caller.cancel()
            self.decider, self.caller, self.following = decider, None, None
