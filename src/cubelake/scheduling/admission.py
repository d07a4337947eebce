"""The one rule by which a busy lake refuses requests. See journal/one-admission-rule.md.

A queue is full while more analysts wait in it than it has just served, plus a few. That bounds
the mean wait, whatever is slow, and needs no measure of capacity. Each analyst counts once, so
that a greedy one shuts nobody out.
"""

import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import NamedTuple

import xxhash

from cubelake.runtime import runtime
from cubelake.scheduling.decay import Decaying
from cubelake.scheduling.fair_queue import Turn

BURST = 0.75  # seconds for which a queue may be full before it refuses anything
FIRST_LARGE, FIRST_POINT = 0.7, 1.0  # how full it must be to refuse any large answer, or any point
LARGE_SHARE = (
    0.1  # of large answers, which are only refused as points are, so that some get through
)
ONSET = 1.5  # times that, which it must first have stayed at throughout a burst
CROWD = 5  # analysts. Fewer fill no queue, since their reads may be slow for reasons of their own.
TIGHTENING = 0.6  # of its patience, once it refuses
# Refusals follow mostly the mean of the fill, since its chance ups and downs differ between sites.
STEADINESS, MEAN_HALF_LIFE = 0.8, 0.5
LONGEST_LINE = 3  # times its room, to which an overload cuts what was let in as a burst
HALF_LIFE = 2.5  # times its patience, of the rates at which it serves and refuses
# Once a request is at its site's machines, their queues count it, and its gateway's does not.
on_reaching_machines = ContextVar[Callable[[], None]]("on_reaching_machines", default=lambda: None)


class Ticket(NamedTuple):
    """What a request is admitted by."""

    lot: float  # from 0 to 1. The lowest are refused first.
    arrived: float  # at the lake, by this process's clock
    is_large: bool = False

    @classmethod
    def of(cls, request_id: str, waited: float = 0.0, *, is_large: bool = False) -> "Ticket":
        """Every site draws the same lot, or each would work for requests that another refuses."""
        lot = xxhash.xxh32_intdigest(request_id.encode()) / 2**32
        return cls(lot, runtime().monotonic() - waited, is_large)

    @property
    def refused_from(self) -> float:
        """A queue that is twice full admits a quarter of the points. A steeper rule would follow
        each site's chance ups and downs, and the sites would disagree.
        """
        above = (1 - self.lot) / (LARGE_SHARE if self.is_large else 1)  # the share with better lots
        if above > 1:
            return FIRST_LARGE + (FIRST_POINT - FIRST_LARGE) * self.lot / (1 - LARGE_SHARE)
        return FIRST_POINT / math.sqrt(above)


@dataclass(slots=True)
class _Overload:
    """For one kind of request. It begins after a burst, and is over after a lull."""

    least: float  # how full the queue must be
    lull: float  # seconds
    since: float = math.inf  # the start of its burst
    last: float = -math.inf

    @property
    def has_begun(self) -> bool:
        return self.last > self.since + BURST

    def note(self, fill: float, now: float) -> None:
        has_begun = self.has_begun
        if fill >= (FIRST_LARGE if has_begun else ONSET * self.least):
            self.since, self.last = min(self.since, now), now
        elif not has_begun or now > self.last + self.lull:
            self.since = math.inf


class Load:
    """Of one queue. It has room for the `fewest` analysts, and those served within `patience`."""

    def __init__(self, fewest: int, patience: float) -> None:
        self.fewest, self._patience = fewest, patience
        self._waiting = Counter[str]()
        self._counted: dict[str, float] = {}  # when each analyst last was as served, in order
        self._served, self._refused = (Decaying(HALF_LIFE * patience) for _ in range(2))
        self._mean, self._mean_at = 0.0, -math.inf  # of how full it is
        lull = max(BURST, 2 * patience)
        self._points, self._large = _Overload(FIRST_POINT, lull), _Overload(FIRST_LARGE, lull)

    def enter(self, analyst: str) -> None:
        self._waiting[analyst] += 1

    def leave(self, analyst: str, *, served: bool) -> None:
        self._waiting[analyst] -= 1
        if not self._waiting[analyst]:
            del self._waiting[analyst]
        now, counted = runtime().monotonic(), self._counted
        while counted and counted[first := next(iter(counted))] < now - self._patience:
            del counted[first]
        if served and analyst not in counted:
            counted[analyst] = now
            self._count(self._served, now)

    @contextlib.asynccontextmanager
    async def waiting_for(self, turn: Turn) -> AsyncIterator[None]:
        """As the turn itself, which counts until it begins."""
        self.enter(turn.subject)
        try:
            await turn.__aenter__()
        finally:
            self.leave(turn.subject, served=turn.started)
        try:
            yield
        finally:
            turn.end()

    def refuses(self, ticket: Ticket) -> bool:
        """What came in a burst may wait, however long the burst takes to answer."""
        waiting = len(self._waiting)
        if waiting < CROWD and self._large.since == math.inf:
            return False
        now, waiting = runtime().monotonic(), waiting if waiting >= CROWD else 0
        # Once it refuses, room for chance arrivals would only add to every wait.
        fill = waiting / (0.5 + TIGHTENING * self._served.at(now))
        for overload in self._points, self._large:
            overload.note(fill if overload.has_begun else waiting / self._room(), now)
        weight = math.exp2((self._mean_at - now) / MEAN_HALF_LIFE)
        self._mean, self._mean_at = weight * self._mean + (1 - weight) * fill, now
        steady = fill ** (1 - STEADINESS) * self._mean**STEADINESS
        fill = max(fill, steady) if ticket.is_large else steady  # So points meet no sudden rise.
        since = (self._large if ticket.is_large else self._points).since
        if refuses := fill >= ticket.refused_from and ticket.arrived > since + BURST:
            self._count(self._refused, now)
        return refuses

    def excess(self) -> int:
        """How many were let in as a burst, if so many follow that it has proved an overload."""
        if self._refused.at(runtime().monotonic()) <= (room := self._room()):
            return 0
        return max(0, len(self._waiting) - int(LONGEST_LINE * room))

    def _room(self) -> float:
        return self.fewest + self._served.at(runtime().monotonic())

    def _count(self, events: Decaying, now: float) -> None:
        """It then has about as many as happened within `patience`, but is steadier."""
        events.set(events.at(now) + math.log(2) / HALF_LIFE, now)
