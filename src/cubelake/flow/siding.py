"""Keeps a slow machine from filling its site's queues.

A gateway judges its site's load by the requests that are under way. One that has waited far longer
than the site's median machine takes is waiting for a slow one, and is no work for the others.
So it gives up its places in those counts. See journal/one-slow-machine.md.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass

from cubelake.flow.machine_waits import SLOWER, MachineWaits
from cubelake.runtime import runtime

LOOK_EVERY = 0.08  # seconds, at a request that waits
# Those that have stepped aside are at most as many as ended in this time, which bounds their mean
# wait. So a machine that is simply asked for too much still ends in refusals.
LONGEST_WAIT, FEWEST_ASIDE = 1.0, 8

_places = ContextVar[tuple[Callable[[], None], ...]]("places", default=())


@contextlib.contextmanager
def holding(give_up: Callable[[], None]) -> Iterator[None]:
    """Around a request's stay in a place that counts as load. `give_up` may be called twice."""
    token = _places.set((*_places.get(), give_up))
    try:
        yield
    finally:
        _places.reset(token)


@dataclass(slots=True)
class _Request:
    began: float
    places: tuple[Callable[[], None], ...]
    next_look: asyncio.TimerHandle | None = None  # until it has stepped aside


class Siding:
    """Where requests wait for slow machines."""

    def __init__(self, waits: MachineWaits) -> None:
        self._waits, self._aside, self._ended = waits, 0, deque[float]()

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """Around a small request's calls to the site's machines."""
        self._look_later(request := _Request(runtime().monotonic(), _places.get()))
        try:
            yield
        finally:
            if request.next_look:
                request.next_look.cancel()
            else:
                self._aside -= 1
            self._ended.append(runtime().monotonic())
            self._forget_old()

    def _look_later(self, request: _Request) -> None:
        request.next_look = asyncio.get_running_loop().call_later(LOOK_EVERY, self._look, request)

    def _look(self, request: _Request) -> None:
        self._forget_old()
        is_full = self._aside >= FEWEST_ASIDE + len(self._ended)
        if (
            is_full
            or runtime().monotonic() - request.began <= SLOWER * self._waits.of_those_in_use()
        ):
            return self._look_later(request)
        self._aside, request.next_look = self._aside + 1, None
        for give_up in request.places:
            give_up()

    def _forget_old(self) -> None:
        since = runtime().monotonic() - LONGEST_WAIT
        while self._ended and self._ended[0] < since:
            self._ended.popleft()
