"""Shares the entry gateway among analysts. What it has no room for waits in a fair queue.

Each of those queues refuses an overload by the rule in scheduling/admission.py.
"""

import asyncio
import contextlib
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Protocol

from cachetools import LRUCache

from cubelake.errors import Overloaded
from cubelake.gateway.coordinator.window import LinkWindow
from cubelake.gateway.reading.calls import Guess
from cubelake.host.process import request_id
from cubelake.runtime import runtime
from cubelake.scheduling.admission import Load, Ticket, on_reaching_machines
from cubelake.scheduling.effort import Size
from cubelake.scheduling.fair_queue import FairQueue, Turn
from cubelake.scheduling.turnstile import Turnstile

MOST_TURNS, OPENING_EACH = 32, 4
# Seconds after which a request makes way: once it waits for machines or sites, and in any case.
LONGEST_TURN, LONGEST_WORK = 0.25, 2.0
AWAITING_SITES = 256  # requests, each of which may hold a batch of every site that has answered
# Of the Load of requests that are being planned, and of those that wait for a large answer's place.
FEWEST, PATIENCE, LARGE_PATIENCE = 8, 0.2, 1.5
ENTERING = 2  # requests that begin together. The next do so two turns of the event loop later.
WAITING, WAITING_EACH = 4096, 64
LARGE_ANSWERS, LARGE_ANSWERS_EACH = 48, 24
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
        self, total: int, each: int, running_each: float = math.inf, fewest: int = LARGE_WAITING
    ) -> None:
        self._queue, self._each = FairQueue(total, running_each), each
        self._load = Load(fewest, LARGE_PATIENCE)
        self._clients: dict[Turn, Client] = {}

    def take_if_free(self, analyst: str) -> Turn | None:
        free = self._queue.has_room and self._queue.present_of(analyst) < self._each
        return self._queue.turn(analyst) if free else None

    async def wait_for(self, analyst: str) -> Turn:
        queue, ticket = self._queue, Ticket.of(request_id.get(), waited(), is_large=True)
        is_full = queue.present_of(analyst) >= self._each or queue.present >= LARGE_WAITING
        if self._load.refuses(ticket) or is_full:
            raise Overloaded("too many large answers are on their way", retry_after=5.0)
        if (place := queue.turn(analyst)).started:
            return place
        self._load.enter(analyst)
        try:
            while not place.started:
                self._make_way_for(analyst)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_EVERY):
                        await place.wait()
        except BaseException:
            place.end()
            raise
        finally:
            self._load.leave(analyst, served=place.started)
        return place

    def send_to(self, place: Turn, client: Client) -> None:
        self._clients[place] = client

    def leave(self, place: Turn | None) -> None:
        if place:
            self._clients.pop(place, None)
            place.end()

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
        "small": Slots(LARGE_ANSWERS, LARGE_ANSWERS_EACH, fewest=FEWEST),
        "medium": Slots(8, WAITING_EACH, 4),
        "large": Slots(1, WAITING_EACH),
    }


@dataclass(slots=True)
class Opening:
    """A request that has been let in."""

    ticket: Ticket
    own: Turn  # among its analyst's
    turn: Turn  # among all
    awaiting: set[Turn]  # those that only wait for other sites
    load: Load | None  # while it counts
    lapse: asyncio.TimerHandle | None = None

    def make_way_after(self, seconds: float) -> None:
        self.lapse = asyncio.get_running_loop().call_later(seconds, self._make_way, seconds)

    def _make_way(self, after: float) -> None:
        if after == LONGEST_TURN and (self.load or len(self.awaiting) >= AWAITING_SITES):
            return self.make_way_after(LONGEST_WORK - LONGEST_TURN)
        self.end_work()
        self.turn.end()

    def end_work(self) -> None:
        if self.load:
            self.load.leave(self.own.subject, served=self.turn.started)
            self.load = None

    def step_aside(self) -> None:
        self.end_work()
        self.own.end()
        self.turn.end()
        if self.lapse:
            self.lapse.cancel()

    def await_other_sites(self) -> None:
        """That is no work, so it needs no turn. It does need memory."""
        self.end_work()
        if not self.own.ended and len(self.awaiting) < AWAITING_SITES:
            self.awaiting.add(self.turn)
            self.turn.end()


current_opening = ContextVar[Opening | None]("current_opening", default=None)


def waited() -> float:
    """The seconds since the request that is being opened reached this gateway."""
    opening = current_opening.get()
    return runtime().monotonic() - opening.ticket.arrived if opening else 0.0


@dataclass
class Admission:
    """Together its limits bound the gateway's memory."""

    places: dict[Size, Slots] = field(default_factory=_places)  # for answers of over one batch
    read_ahead: Quota = field(default_factory=lambda: Quota(READ_AHEAD, READ_AHEAD_EACH))
    # By site.
    windows: dict[str, LinkWindow] = field(default_factory=lambda: defaultdict(LinkWindow))
    guesses: LRUCache[int, Guess] = field(default_factory=lambda: LRUCache(GUESSED, Guess.size))
    large_bodies: FairQueue = field(default_factory=lambda: FairQueue(LARGE_BODIES, 1))
    _requests: FairQueue = field(default_factory=lambda: FairQueue(WAITING, OPENING_EACH))
    _turns: FairQueue = field(default_factory=lambda: FairQueue(MOST_TURNS))
    _line: dict[Turn, None] = field(default_factory=dict)  # for those, the oldest first
    _load: Load = field(
        default_factory=lambda: Load(FEWEST, PATIENCE)
    )  # of those, and those at work
    _awaiting: set[Turn] = field(default_factory=set)
    _surveying: FairQueue = field(default_factory=lambda: FairQueue(MOST_TURNS))
    _entering: FairQueue = field(default_factory=lambda: FairQueue(ENTERING))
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
        async with self._own_turn(analyst) as own:
            opening = self._join_line(own)
            tokens = current_opening.set(opening), on_reaching_machines.set(opening.end_work)
            try:
                await opening.turn.wait()
                self._line.pop(opening.turn, None)
                if not opening.turn.started:
                    raise Overloaded("the lake is too busy", retry_after=1.0)
                await self._enter_loop(analyst)
                opening.make_way_after(LONGEST_TURN)
                yield opening
            finally:
                opening.step_aside()
                self._line.pop(opening.turn, None)
                self._awaiting.discard(opening.turn)
                current_opening.reset(tokens[0])
                on_reaching_machines.reset(tokens[1])

    def admit_large(self, opening: Opening) -> None:
        """A request waits unread, so it is let in as a point until it proves to be more."""
        if self._load.refuses(opening.ticket._replace(is_large=True)):
            raise Overloaded("the lake is too busy for anything but points", retry_after=5.0)

    async def _enter_loop(self, analyst: str) -> None:
        """The rest wait here, and count as load. In a full loop they would wait uncounted."""
        turn = await self._entering.turn(analyst).__aenter__()
        asyncio.get_running_loop().call_soon(turn.end)

    def _join_line(self, own: Turn) -> Opening:
        if self._load.refuses(ticket := Ticket.of(request_id.get())):
            for turn in list(itertools.islice(self._line, self._load.excess())):
                del self._line[turn]
                turn.dismiss()
            raise Overloaded("the lake is too busy", retry_after=1.0)
        self._line[turn := self._turns.turn(own.subject)] = None
        self._load.enter(own.subject)
        return Opening(ticket, own, turn, self._awaiting, self._load)

    def _own_turn(self, subject: str) -> Turn:
        if self._requests.present >= WAITING or self._requests.present_of(subject) >= WAITING_EACH:
            raise Overloaded("too many requests are waiting", retry_after=1.0)
        return self._requests.turn(subject)
