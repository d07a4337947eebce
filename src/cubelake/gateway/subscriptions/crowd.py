"""A gateway's subscribers together. Those who stand at the same place share one poll."""

import asyncio
import contextlib
import gc
from collections.abc import AsyncIterator, Hashable, Iterator
from dataclasses import dataclass

from cubelake.errors import Overloaded
from cubelake.gateway.subscriptions.follower import Follower
from cubelake.gateway.subscriptions.position import Position
from cubelake.protocol.api import Events
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import abandon
from cubelake.scheduling.turnstile import Turnstile

LOOKS = 32  # at the sites at once
RESULTS = 2  # being extracted for events, which leaves other requests a worker
PLACES, PLACES_EACH = 16_384, 4096
BYTES_A_PLACE = 32 << 10
LONG_WAIT = 1.0  # A poll that has waited so long with a call has heard of what came before it.
SAME_END = 0.25
TURNS_A_COLLECTION = 250


class _Collecting(Turnstile):
    """Has the collector walk a crowd's objects a few at a time. See journal/sizes-of-work.md.

    A subscriber's next call frees as many objects as it makes. So the collector would not notice
    new ones pile up, and would then stop the loop for 0.2 s to walk them all.
    """

    _turns = 0

    async def enter(self, subject: str = "") -> None:
        is_crowded = not self._line.has_room
        await super().enter(subject)
        self._turns += is_crowded
        if self._turns == TURNS_A_COLLECTION:
            self._turns = 0
            gc.collect(1)


@dataclass(eq=False)
class _Poll:
    follower: Follower
    ends: float  # when it gives up waiting
    task: asyncio.Task[Events]
    sharers: int = 0


class Crowd:
    def __init__(self) -> None:
        self.turnstile = _Collecting()
        self.results = FairQueue(RESULTS)
        self._looks = FairQueue(LOOKS)
        self._places = FairQueue(PLACES)
        self._polls: dict[Hashable, _Poll] = {}

    @contextlib.contextmanager
    def admitting(self, subject: str, size: int) -> Iterator[None]:
        """For as long as a call of so many bytes is open."""
        places = self._places
        if places.present >= PLACES or places.present_of(subject) >= PLACES_EACH:
            raise Overloaded("too many subscriptions are open", retry_after=5.0)
        place = places.turn(subject, weight=1 + size // BYTES_A_PLACE)
        try:
            yield
        finally:
            place.end()

    @contextlib.asynccontextmanager
    async def looking(self, subject: str) -> AsyncIterator[None]:
        """Around a follower's calls to the sites. What it does with the replies takes a turn."""
        async with self._looks.turn(subject):
            yield
            await self.turnstile.enter(subject)

    async def poll(
        self, follower: Follower, after: int | Position, cursor: str | None, wait: float, most: int
    ) -> Events:
        """As `follower.poll`. The result may be another's too, so it must not be changed.

        Events are right for anyone at their position, whenever they were found. That there are
        none, or an error, counts only from a poll that has looked or listened since the call came.
        """
        loop = asyncio.get_running_loop()
        ends, key = loop.time() + wait, (follower.key(after, cursor), most, min(wait, LONG_WAIT))
        while True:
            left, poll = max(0.0, ends - loop.time()), self._polls.get(key)
            if not poll or poll.task.done():
                task = loop.create_task(follower.poll(after, cursor, left, most))
                poll = self._polls[key] = _Poll(follower, ends, task)
            is_fresh = not poll.follower.lookout.has_looked
            ends_later = wait >= LONG_WAIT and poll.ends > ends + SAME_END
            with self._sharing(key, poll):
                await asyncio.wait([poll.task], timeout=left if ends_later else None)
                if not poll.task.done():
                    break
                ran_out_early = poll.ends < min(loop.time() + SAME_END, ends - SAME_END)
                if _has_events(poll.task) or (is_fresh and not ran_out_early):
                    return poll.task.result()
        return poll.follower.quiet or await follower.poll(after, cursor, 0.0, most)

    @contextlib.contextmanager
    def _sharing(self, key: Hashable, poll: _Poll) -> Iterator[None]:
        poll.sharers += 1
        try:
            yield
        finally:
            poll.sharers -= 1
            if not poll.sharers:
                abandon([poll.task])
                if self._polls.get(key) is poll:
                    del self._polls[key]


def _has_events(task: asyncio.Task[Events]) -> bool:
    return not task.exception() and bool(task.result().events)
