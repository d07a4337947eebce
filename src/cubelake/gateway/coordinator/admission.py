"""Shares the entry gateway among analysts. What it has no room for waits in a fair queue.

Past the lake's capacity the queues are kept short, and the rest is refused: areas before points.
"""

import asyncio
import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Protocol

from cachetools import LRUCache

from cubelake.errors import Overloaded
from cubelake.flow.effort import Size
from cubelake.flow.fair_queue import FairQueue, Turn
from cubelake.flow.gate import LONGEST_TURN, MOST_TURNS, Gate, Visit
from cubelake.flow.overload import Door, Restraint, Spell
from cubelake.flow.turnstile import Turnstile
from cubelake.gateway.coordinator.window import LinkWindow
from cubelake.gateway.reading.calls import Guess

OPENING_EACH = 4
AWAITING_SITES = 256  # requests, each of which may hold a batch of every site that has answered
LONGEST_LARGE_WAIT = 2.0  # in line, that an overload should cause
SLOW_OPENING = 0.25  # seconds of a request's work here, from which large answers make room
NOTICED_WAIT = 0.05
WAITING, WAITING_EACH = 4096, 64
LARGE_ANSWERS, LARGE_ANSWERS_EACH = 48, 24
FEWEST_LARGE_ANSWERS = 9
LARGE_WAITING = 512
READ_AHEAD, READ_AHEAD_EACH = 72, 40  # batches
LARGE_BODIES = 2
GUESSED = 16 << 20  # bytes
IDLE = 5.0  # A client that takes nothing for this long has stopped reading.
LOOK_EVERY = 0.5  # for such a client, while its place is wanted


class Quota:
    """So many of something, in all and for each analyst.

    Whoever gives one back is the first to ask again, so equal shares leave one for a newcomer.
    """

    def __init__(self, total: int, each: int) -> None:
        self._total, self._free, self._each = total, total, each
        self._held: Counter[str] = Counter()

    def take(self, analyst: str) -> bool:
        holders = len(self._held) + (analyst not in self._held)
        share = max(1, (self._total - 1) // holders)
        if not self._free or self._held[analyst] >= min(self._each, share):
            return False
        self._free -= 1
        self._held[analyst] += 1
        return True

    def give_back(self, analyst: str) -> None:
        self._free += 1
        self._held[analyst] -= 1
        if not self._held[analyst]:
            del self._held[analyst]


class Client(Protocol):
    """One that a large answer is being sent to."""

    @property
    def idle_for(self) -> float:
        """How long it has been waited for."""

    def abort(self) -> None: ...


class Slots:
    """For large answers. When all are taken, one whose client keeps it waiting gives way."""

    def __init__(
        self, total: int, each: int, running_each: float = math.inf, door: Door | None = None
    ) -> None:
        self._queue, self._each, self._door = FairQueue(total, running_each), each, door
        self._clients: dict[Turn, Client] = {}

    @property
    def present(self) -> int:
        return self._queue.present

    @property
    def total(self) -> int:
        return self._queue.turns

    def resize(self, total: int) -> None:
        self._queue.resize(total)

    def take_if_free(self, analyst: str) -> Turn | None:
        free = self._queue.has_room and self._queue.present_of(analyst) < self._each
        return self._queue.turn(analyst) if free else None

    async def wait_for(self, analyst: str) -> Turn:
        is_shut = self._door and not self._door.lets_in(self._queue.waiting)
        is_full = self._queue.present_of(analyst) >= self._each or self.present >= LARGE_WAITING
        if is_shut or is_full:
            raise Overloaded("too many large answers are on their way", retry_after=5.0)
        place = self._queue.turn(analyst)
        try:
            while not place.started:
                self._make_way_for(analyst)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_EVERY):
                        await place.wait()
        except BaseException:
            place.end()
            raise
        return place

    def send_to(self, place: Turn, client: Client) -> None:
        self._clients[place] = client

    def leave(self, place: Turn | None) -> None:
        if place:
            self._clients.pop(place, None)
            place.end()
            if self._door:
                self._door.note_served()

    def _make_way_for(self, analyst: str) -> None:
        """A client that has stopped gives way to anyone, and a slow one to those who have less."""
        clients = self._clients
        held = Counter(place.subject for place in clients)
        able = [
            place
            for place, client in clients.items()
            if client.idle_for > (0 if held[place.subject] > held[analyst] + 1 else IDLE)
        ]
        if able and not self._queue.has_room:
            place = max(able, key=lambda one: (held[one.subject], clients[one].idle_for))
            clients[place].abort()
            self.leave(place)


def _places() -> dict[Size, Slots]:
    """One that is more than small takes its place before any site begins, since it holds cells."""
    return {
        "small": Slots(LARGE_ANSWERS, LARGE_ANSWERS_EACH, door=Door(LONGEST_LARGE_WAIT)),
        "medium": Slots(8, WAITING_EACH, 4),
        "large": Slots(1, WAITING_EACH),
    }


@dataclass(slots=True)
class Opening:
    """A request that has been let in."""

    own: Turn  # among its analyst's
    visit: Visit  # among all
    awaiting: set[Visit]  # those that only wait for other sites

    def step_aside(self) -> None:
        self.own.end()
        self.visit.step_aside()

    def await_other_sites(self) -> None:
        """That is no work, so it needs no turn. It does need memory."""
        if not self.own.ended and len(self.awaiting) < AWAITING_SITES:
            self.awaiting.add(self.visit)
            self.visit.end()


current_opening = ContextVar[Opening | None]("current_opening", default=None)


@dataclass
class Admission:
    """Together its limits bound the gateway's memory."""

    gate: Gate = field(default_factory=Gate)
    places: dict[Size, Slots] = field(default_factory=_places)  # for answers of over one batch
    read_ahead: Quota = field(default_factory=lambda: Quota(READ_AHEAD, READ_AHEAD_EACH))
    # By site.
    windows: dict[str, LinkWindow] = field(default_factory=lambda: defaultdict(LinkWindow))
    # By site and kind of request, since a site may refuse only large answers.
    restraints: dict[tuple[str, Size, bool], Restraint] = field(
        default_factory=lambda: defaultdict(Restraint)
    )
    guesses: LRUCache[int, Guess] = field(default_factory=lambda: LRUCache(GUESSED, Guess.size))
    large_bodies: FairQueue = field(default_factory=lambda: FairQueue(LARGE_BODIES, 1))
    _requests: FairQueue = field(default_factory=lambda: FairQueue(WAITING, OPENING_EACH))
    _awaiting: set[Visit] = field(default_factory=set)
    _waits: Spell = field(default_factory=Spell)  # of points
    _surveying: FairQueue = field(default_factory=lambda: FairQueue(MOST_TURNS))
    _surveys: Turnstile = field(default_factory=Turnstile)

    @contextlib.asynccontextmanager
    async def surveying(self, analyst: str) -> AsyncIterator[None]:
        """For listings and status. They count apart, so that stuck reads hide no status."""
        async with self._own_turn(f"{analyst}\nsurveys"), self._surveying.turn(analyst) as turn:
            with turn.for_at_most(LONGEST_TURN):
                await self._surveys.enter(analyst)
                yield

    @contextlib.asynccontextmanager
    async def opening(self, analyst: str) -> AsyncIterator[Opening]:
        """From reading a request's body until its sites have answered, or it steps aside."""
        async with self._own_turn(analyst) as own, self.gate.entering(analyst) as visit:
            visit.on_end.append(self._adapt)
            token = current_opening.set(opening := Opening(own, visit, self._awaiting))
            try:
                yield opening
            finally:
                self._awaiting.discard(visit)
                current_opening.reset(token)

    def put_points_first(self, opening: Opening, *, is_point: bool) -> None:
        """Anything else costs as much as several points, so it is refused while those must wait."""
        if is_point:
            if opening.visit.waited > NOTICED_WAIT:
                self._waits.note()
        elif self._waits.lasts() and any(places.present for places in self.places.values()):
            raise Overloaded("the lake is too busy for anything but points", retry_after=5.0)

    def is_too_busy(self, site: str, size: Size, *, may_be_large: bool) -> bool:
        """While another site has no room for points, it is sent one other request at a time."""
        own, points = (
            self.restraints[site, size, may_be_large],
            self.restraints[site, "small", False],
        )
        return own.turns_away() or (may_be_large and points.is_in_force() and not own.is_idle())

    def _own_turn(self, subject: str) -> Turn:
        if self._requests.present >= WAITING or self._requests.present_of(subject) >= WAITING_EACH:
            raise Overloaded("too many requests are waiting", retry_after=1.0)
        return self._requests.turn(subject)

    def _adapt(self, took: float) -> None:
        """Large answers work on after their turns, so fewer run while they make requests slow."""
        places = self.places["small"]
        if took <= SLOW_OPENING:
            places.resize(min(places.total + 1, LARGE_ANSWERS))
        elif places.present >= FEWEST_LARGE_ANSWERS or self.gate.is_crowded:
            places.resize(max(places.total - 1, FEWEST_LARGE_ANSWERS))
