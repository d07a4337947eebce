"""Shares a gateway among analysts. Nobody is held back while there is room for all."""

import asyncio
import contextlib
import heapq
import itertools
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import Protocol

from cubelake.errors import Overloaded
from cubelake.gateway.reading.window import Window

OPENING_EACH = 4
# A request takes about a dozen turns of the event loop, so this lateness adds some 0.3 s.
STRAINED = 0.025
OPENING_UNDER_STRAIN = 16
LARGE_UNDER_STRAIN = 8
# Strain takes five late turns to show, in which a surge would bring in seconds of work.
ANALYSTS_AFTER_A_STALL = 32
BUSY = 0.002  # Past this lateness, reading ahead only makes each turn of the loop longer.
IDLE = 5.0  # A client that takes nothing for this long has stopped reading.


class FairQueue:
    """A few turns at a time. Next is whoever would then have had the least, by cost."""

    def __init__(self, turns: int, longest_wait: float | None = None) -> None:
        self._free = turns
        self._longest_wait = longest_wait
        self._clock = 0.0  # in cost: where the latest turn began
        self._served_until: dict[str, float] = {}
        self._present: Counter[str] = Counter()
        self._waiting: list[tuple[float, int, float, asyncio.Future[None]]] = []
        self._order = itertools.count()

    @contextlib.asynccontextmanager
    async def turn(self, analyst: str, cost: float) -> AsyncIterator[None]:
        start = max(self._clock, self._served_until.get(analyst, 0.0))
        self._served_until[analyst] = start + cost
        self._present[analyst] += 1
        called = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (start + cost, next(self._order), start, called))
        try:
            self._call_next()
            if not called.done():
                await asyncio.wait([called], timeout=self._longest_wait)
            if not called.done():
                raise Overloaded("the site is too busy", retry_after=2 * (self._longest_wait or 1))
            yield
        finally:
            self._present[analyst] -= 1
            if not self._present[analyst]:
                del self._present[analyst], self._served_until[analyst]
            if not called.cancel():
                self._free += 1
                self._call_next()

    def _call_next(self) -> None:
        while self._free and self._waiting:
            _, _, start, called = heapq.heappop(self._waiting)
            if not called.done():
                self._free -= 1
                self._clock = max(self._clock, start)
                called.set_result(None)


class Quota:
    """So many of something, in all and for each analyst. The last taker may overdraw."""

    def __init__(self, total: int, each: int) -> None:
        self.taken = 0
        self.scale = 1.0  # of both limits
        self._total = total
        self._each = each
        self._held: Counter[str] = Counter()

    def take(self, analyst: str, amount: int = 1) -> bool:
        if self.taken >= self.scale * self._total or self._held[analyst] >= self.scale * self._each:
            return False
        self.taken += amount
        self._held[analyst] += amount
        return True

    def give_back(self, analyst: str, amount: int = 1) -> None:
        self.taken -= amount
        self._held[analyst] -= amount
        if not self._held[analyst]:
            del self._held[analyst]

    def is_crowded(self, analyst: str, places: int) -> bool:
        """Whether so many are taken, and `analyst` would get none if each analyst had one."""
        return self.taken >= places and (analyst in self._held or len(self._held) >= places)


class Sending(Protocol):
    """A large answer on its way to a client."""

    @property
    def idle_for(self) -> float: ...

    def abort(self) -> None: ...


@dataclass(eq=False)
class Place:
    analyst: str
    weight: int
    client: Sending | None = None

    @property
    def idle_for(self) -> float:
        return self.client.idle_for if self.client else 0.0


class Places(Quota):
    """For large answers. When all are taken, one whose client keeps it waiting gives way."""

    def __init__(self, total: int, each: int) -> None:
        super().__init__(total, each)
        self._places: dict[Place, None] = {}

    def enter(self, analyst: str, weight: int) -> Place:
        while not self.take(analyst, weight):
            yielding = self._yields_to(analyst)
            if not (yielding and yielding.client):
                raise Overloaded("too many large answers are on their way", retry_after=5.0)
            self.leave(yielding)
            yielding.client.abort()
        place = Place(analyst, weight)
        self._places[place] = None
        return place

    def leave(self, place: Place) -> None:
        if place in self._places:
            del self._places[place]
            self.give_back(place.analyst, place.weight)

    def _yields_to(self, analyst: str) -> Place | None:
        """The idlest of the analyst with the most places, who must have two more unless idle."""
        held = self._held
        if held[analyst] >= self._each:
            return None
        able = [
            place
            for place in self._places
            if place.idle_for > (0 if held[place.analyst] > held[analyst] + place.weight else IDLE)
        ]
        return max(able, key=lambda place: (held[place.analyst], place.idle_for), default=None)


@dataclass
class Desk:
    turns: asyncio.Semaphore
    requests: int = 0


@dataclass
class Admission:
    """What the entry gateway allows. Together the quotas bound its memory."""

    requests: Quota = field(default_factory=lambda: Quota(total=512, each=64))
    large_answers: Places = field(default_factory=lambda: Places(total=48, each=24))
    read_ahead: Quota = field(default_factory=lambda: Quota(total=72, each=27))  # batches
    windows: dict[str, Window] = field(default_factory=lambda: defaultdict(Window))  # by site
    large_bodies: FairQueue = field(default_factory=lambda: FairQueue(2, longest_wait=10.0))
    _desks: dict[str, Desk] = field(default_factory=dict)
    _latenesses: deque[float] = field(default_factory=lambda: deque([0.0], maxlen=9))
    _lateness: float = 0.0

    def note_lateness(self, seconds: float) -> None:
        """How late the event loop just ran a timer."""
        self._latenesses.append(seconds)
        self._lateness = statistics.median(self._latenesses)  # passes over a single stall
        self.read_ahead.scale = BUSY / max(self._lateness, BUSY)

    def refuse_if_strained(self, analyst: str, *, large: bool = False) -> None:
        surging = self._latenesses[-1] > STRAINED and len(self._desks) >= ANALYSTS_AFTER_A_STALL
        strained = self._lateness > STRAINED and (
            self.requests.is_crowded(analyst, OPENING_UNDER_STRAIN)
            or (large and self.large_answers.is_crowded(analyst, LARGE_UNDER_STRAIN))
        )
        if surging or strained:
            raise Overloaded("the gateway is too busy", retry_after=2.0)

    @contextlib.asynccontextmanager
    async def opening(self, analyst: str, *, large: bool = False) -> AsyncIterator[None]:
        """An analyst's requests beyond the first few wait behind that analyst's own."""
        self.refuse_if_strained(analyst, large=large)
        if not self.requests.take(analyst):
            raise Overloaded("too many requests are waiting", retry_after=1.0)
        desk = self._desks.setdefault(analyst, Desk(asyncio.Semaphore(OPENING_EACH)))
        desk.requests += 1
        try:
            async with desk.turns:
                yield
        finally:
            self.requests.give_back(analyst)
            desk.requests -= 1
            if not desk.requests:
                del self._desks[analyst]
