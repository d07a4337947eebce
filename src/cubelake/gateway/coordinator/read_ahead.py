"""The batches of one site's result that have been asked for, and are yet to be sent on.

Each call for one is a credit. So a site reads only as far ahead of the client as the window allows.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import Generic, TypeVar

from cubelake.gateway.coordinator.admission import Quota
from cubelake.scheduling.tasks import abandon

T = TypeVar("T")


class ReadAhead(Generic[T]):
    """Unless they must go `in_order`, a batch that waits for a lost packet holds up no other."""

    def __init__(self, quota: Quota, analyst: str, *, in_order: bool) -> None:
        self._in_order = in_order
        self._quota, self._analyst = quota, analyst  # for every batch in flight but the first
        self._asked: dict[int, asyncio.Task[T]] = {}  # by number, in ascending order
        self._first = 0  # that is not sent
        self._sent_early: set[int] = set()
        self._arrival: asyncio.Future[None] | None = None

    @property
    def sent(self) -> int:
        return self._first + len(self._sent_early)

    def ask(self, draw: Callable[[int], asyncio.Task[T]], window: int, count: int) -> None:
        """Until so many of the first `count` are on their way."""
        unsent = itertools.filterfalse(self._sent_early.__contains__, range(self._first, count))
        for number in itertools.islice(unsent, len(self._asked), max(window, len(self._asked))):
            if self._asked and not self._quota.take(self._analyst):
                return
            self._asked[number] = task = draw(number)
            task.add_done_callback(self._note_arrival)

    def ready(self) -> int | None:
        """The number of one that may be sent now, or has failed."""
        allowed = itertools.islice(self._asked.items(), 1 if self._in_order else None)
        return next((number for number, task in allowed if task.done()), None)

    def arrival(self) -> asyncio.Future[None]:
        """Ends when the next call does."""
        self._arrival = asyncio.get_running_loop().create_future()
        return self._arrival

    def take(self, number: int) -> T:
        """It then counts as sent, unless this raises its call's error."""
        batch = self._asked[number].result()
        self._drop(number)
        self._sent_early.add(number)
        while self._first in self._sent_early:
            self._sent_early.remove(self._first)
            self._first += 1
        return batch

    def forget(self, start: int = 0) -> None:
        """Cancels those from that number on, and frees their memory. They can be asked for anew."""
        if self._asked:
            abandon([self._drop(number) for number in list(self._asked) if number >= start])

    def restart(self) -> None:
        self.forget()
        self._first, self._sent_early = 0, set()

    def _drop(self, number: int) -> asyncio.Task[T]:
        if len(self._asked) > 1:
            self._quota.give_back(self._analyst)
        return self._asked.pop(number)

    def _note_arrival(self, _: object) -> None:
        if self._arrival and not self._arrival.done():
            self._arrival.set_result(None)
