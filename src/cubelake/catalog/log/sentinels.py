"""The three gateways of a large site that reads ask for news, in place of all its gateways.

One of them hears of each entry before it is committed, and from then on vouches for nothing until
it has applied that entry. So whoever has heard from all three has every committed entry. An entry
that names other sentinels is told to the earlier ones, and so no reader misses that either.
A sentinel that restarts forgets what it has heard, but first finishes what the store has begun.
No clock decides any of this. See journal/sentinels.md.
"""

import math
from functools import partial

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NameSentinels
from cubelake.catalog.state.indexed import State
from cubelake.errors import Unavailable
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.transport import Call, Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers

SENTINELS = 3  # A site of one more asks all its gateways for the same price, and has none.
NEXT_AFTER, TELLING_WAIT = Hedging(0.02), 2.0  # seconds


class Foretell(Call[None]):
    """The store has an entry at this index, which the caller is about to commit."""

    generation: int
    index: int


class Sentinels:
    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._foretold: dict[int, tuple[int, float]] = {}  # by generation, the index and when
        self._overdue = 0  # what was awaited at the last look
        self.handlers: Handlers = {Foretell: Prompt(self._note)}

    def awaited(self, generation: int) -> float:
        """The index that this gateway must have applied before it vouches for that generation."""
        for other, (_, told_at) in self._foretold.items():
            if other != generation and told_at >= self._catalog.store_read_at:
                return math.inf  # Only the store knows which of the two has replaced the other.
        return self._foretold[generation][0] if generation in self._foretold else 0

    def to_tell(self, state: State) -> list[GatewayLink]:
        """Those of the config. An operator who takes one out of it has stopped it."""
        return [link for link in self._gateways.siblings if link.identity in state.tables.sentinels]

    def require_one(self, state: State) -> None:
        """Before an entry is begun, so that none is left that nobody can finish."""
        links = [] if self._gateways.identity in state.tables.sentinels else self.to_tell(state)
        if links and all(link.tried.is_set() and not link.up for link in links):
            raise _none_answers(links)

    async def foretell(self, state: State, index: int) -> None:
        """Of the entry that follows the state."""
        call = Foretell(state.generation, index)
        if self._gateways.identity in state.tables.sentinels:
            self._note(call)
        elif links := sorted(self.to_tell(state), key=lambda link: not link.up):
            tries = [partial(link.control.ask, call, TELLING_WAIT) for link in links]
            try:
                await first_of(tries, NEXT_AFTER)
            except Unavailable:
                raise _none_answers(links) from None

    async def keep_named(self) -> None:
        """Replaces those that are down. Any entry also ends one that was foretold and then left."""
        state, gateways = self._catalog.state, self._gateways
        awaited = self._foretold.get(state.generation, (0, 0.0))[0]
        is_left, self._overdue = state.index < self._overdue <= awaited, awaited
        wanted = self._wanted(state) if gateways.leads() else state.tables.sentinels
        if is_left or wanted != state.tables.sentinels:
            await self._catalog.propose(NameSentinels(list(wanted)))

    def _wanted(self, state: State) -> tuple[str, ...]:
        """On different hosts. This gateway comes last, since it has the upkeep to do."""
        gateways, named = self._gateways, state.tables.sentinels
        serving = (link for link in reversed(gateways.siblings) if link.serving)
        hosts = {link.identity: link.address[0].host for link in serving}
        hosts[gateways.identity] = gateways.config.locate(gateways.name).section.host
        if len(state.tables.gateways) <= SENTINELS + 1 or len(hosts) < SENTINELS:
            return ()
        chosen, taken = [], set[str]()
        for _ in range(SENTINELS):
            best = min(hosts, key=lambda one: (hosts[one] in taken, one not in named))
            chosen.append(best)
            taken.add(hosts.pop(best))
        return tuple(sorted(chosen))

    def _note(self, call: Foretell) -> Reply[None]:
        index = max(call.index, self._foretold.get(call.generation, (0, 0.0))[0])
        self._foretold[call.generation] = index, runtime().monotonic()
        return Reply(None)


def _none_answers(links: list[GatewayLink]) -> Unavailable:
    return Unavailable(
        f"none of {', '.join(link.name for link in links)} answers, and one of these gateways must"
        " hear of each change. Start one, or else take them out of the config and deploy"
    )
