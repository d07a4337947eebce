"""Limits the requests that a gateway and its site's nodes work on at once.

A turn covers only work that is done at this site. So the time that it takes says how busy this
site is, whatever the links and the other sites do. See journal/admission-by-work-done-here.md.
"""

import contextlib
import statistics
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar

from cubelake.errors import Overloaded
from cubelake.flow.fair_queue import FairQueue, Turn
from cubelake.flow.overload import Concurrency, Door
from cubelake.flow.siding import holding
from cubelake.runtime import runtime

MOST_TURNS = 32
# A turn of over these seconds, and this multiple of the recent ones, is stuck and makes way.
LONGEST_TURN, STUCK = 0.5, 10
LONGEST_WAIT = 0.2  # in line, that an overload should cause
# Guests mostly go first, and are refused last, since other sites have already worked for them.
GUEST_COST, GUESTS_LINE = 0.05, 24


class Visit:
    """A request that has its turn."""

    def __init__(self, came: float, leave: Callable[[], None]) -> None:
        self._began, self._leave, self._has_left = runtime().monotonic(), leave, False
        self.waited = self._began - came
        self.on_end: list[Callable[[float], None]] = []  # Each is told the seconds of its work.

    def end(self) -> None:
        """Its work here is done. Only the first call counts."""
        for listener in () if self._has_left else self.on_end:
            listener(runtime().monotonic() - self._began)
        self.step_aside()

    def step_aside(self) -> None:
        """Its work goes on in another queue, and says nothing about this one."""
        if not self._has_left:
            self._has_left = True
            self._leave()


_is_inside = ContextVar("is_inside", default=False)


class _Entrance:
    def __init__(self, cost: float, door: Door) -> None:
        self.cost, self.door = cost, door
        self.waiting: dict[Turn, None] = {}  # the oldest first


class Gate:
    """Requests enter the lake here, or come as guests, which another gateway has let in."""

    def __init__(self) -> None:
        self._queue = FairQueue(MOST_TURNS)
        self._work = Concurrency(MOST_TURNS)  # It counts those whose turns have lapsed too.
        self._own = _Entrance(1.0, Door(LONGEST_WAIT))
        self._guests = _Entrance(GUEST_COST, Door(LONGEST_WAIT, GUESTS_LINE))
        self._recent = deque([0.0], maxlen=15)  # the seconds that turns took

    @property
    def is_crowded(self) -> bool:
        return self._work.is_crowded

    def in_line(self) -> int:
        return self._queue.waiting

    def entering(self, analyst: str) -> contextlib.AbstractAsyncContextManager[Visit]:
        return self._visiting(self._own, analyst)

    def reading(self, analyst: str) -> contextlib.AbstractAsyncContextManager[object]:
        """Around a read of the site's nodes. A request that entered here has had its turn."""
        if _is_inside.get():
            return contextlib.nullcontext()
        return self._visiting(self._guests, analyst)

    @contextlib.asynccontextmanager
    async def _visiting(self, entrance: _Entrance, analyst: str) -> AsyncIterator[Visit]:
        came, turn = runtime().monotonic(), await self._wait(entrance, analyst)
        self._work.running += 1
        began_in_a_crowd = self.is_crowded

        def leave() -> None:
            self._work.running -= 1
            entrance.door.note_served()
            turn.end()

        visit = Visit(came, leave)
        visit.on_end.append(lambda took: self._adapt(took, began_in_a_crowd))
        token = _is_inside.set(True)
        try:
            longest = max(LONGEST_TURN, STUCK * statistics.median(self._recent))
            with turn.for_at_most(longest), holding(visit.step_aside):
                yield visit
        finally:
            visit.end()
            _is_inside.reset(token)

    async def _wait(self, entrance: _Entrance, analyst: str) -> Turn:
        door, waiting = entrance.door, entrance.waiting
        if door.lets_in(len(waiting)):
            waiting[turn := self._queue.turn(analyst, entrance.cost)] = None
            try:
                await turn.wait()
            except BaseException:
                turn.end()
                raise
            finally:
                waiting.pop(turn, None)
            if turn.started:
                return turn
        else:
            for turn in list(waiting)[: door.excess(len(waiting))]:
                del waiting[turn]
                turn.dismiss()
        raise Overloaded("the lake is too busy", retry_after=1.0)

    def _adapt(self, took: float, began_in_a_crowd: bool) -> None:
        self._recent.append(took)
        self._work.note(took, began_in_a_crowd=began_in_a_crowd)
        self._queue.resize(int(self._work.limit))
