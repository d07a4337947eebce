"""Running several things at once, and leaving none behind."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from typing import Any, TypeVar

from cubelake.errors import PeerBug, Unavailable

T = TypeVar("T")


def abandon(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel them, and mark any errors as seen."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda done: done.cancelled() or done.exception())


async def all_of(work: list[Coroutine[Any, Any, T]]) -> list[T]:
    """Like gather, but the first failure cancels the rest."""
    if len(work) == 1:
        return [await work[0]]
    tasks = [asyncio.create_task(one) for one in work]
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        abandon(tasks)
        raise


class Pace:
    """The ratio of real to estimated time that nine calls in ten stay under."""

    def __init__(self) -> None:
        self.ratio = 1.0

    def observe(self, *, late: bool) -> None:
        self.ratio = min(max(self.ratio * (1.2 if late else 0.98), 0.02), 20.0)


class Hedges:
    """Second attempts are earned by first ones, so that overload does not double itself."""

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


async def first_of(
    attempts: Sequence[Callable[[], Awaitable[T]]], patience: float, hedges: Hedges
) -> T:
    """The first result. The next attempt starts when one is Unavailable, or `patience` passes."""
    if len(attempts) == 1:
        return await attempts[0]()
    waiting = list(attempts)
    running: set[asyncio.Future[T]] = set()
    failure = Unavailable("nothing to ask")
    hedges.earn()
    try:
        while waiting or running:
            if waiting and (not running or hedges.spend()):
                running.add(asyncio.ensure_future(waiting.pop(0)()))
            done, _ = await asyncio.wait(
                running, timeout=patience if waiting else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except Unavailable as error:
                    failure = failure if isinstance(failure, PeerBug) else error
        raise failure
    finally:
        abandon(running)
