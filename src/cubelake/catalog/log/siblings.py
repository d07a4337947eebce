"""Brings a gateway's catalog up to date for a read by asking its siblings, and not the store.

A change is acknowledged only by a gateway that has applied it. The catalog lists the site's
gateways, so whoever has all that those have applied has every change that they acknowledged.
A reader relies on the list only for STORE_READ_WITHIN after it last read the store. So a gateway
that is not listed, or only just, delays its acknowledgements for longer than that. It then notes
in the list that the time has passed, so that it need not wait again after a restart.
"""

import asyncio
from collections import deque

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import ListGateways
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.scheduling.tasks import abandon
from cubelake.transport import Call, Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers

STORE_READ_WITHIN = 3.0  # seconds, or the list is not relied on
STORE_READ_EVERY = 1.0  # The rest of that time is enough for etcd to elect a leader.
HELD_BACK = 4.0  # longer, for clocks that run at different rates
STORE_AFTER = Hedging(0.02)  # a sibling that is paused or busy costs a read this much
RECENT_ENTRIES, RECENT_ENTRY_BYTES = 128, 64 << 10  # kept to answer AskNews


class AskNews(Call[list[bytes] | None]):
    """The entries that a gateway has applied after the mark. None if they are not at hand."""

    generation: int
    mark: Mark


class Siblings:
    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._asking = asyncio.Lock()
        self._begun = self._finished = 0  # rounds
        self._listed_config: int | None = None  # the fingerprint of the last one
        self._listed_by, self._listed_at = 0, 0.0  # the entry that added this gateway, and when
        self._recent: deque[tuple[int, int, bytes]] = deque(maxlen=RECENT_ENTRIES)
        self.handlers: Handlers = {AskNews: Prompt(self._tell)}

    async def keep_listed(self) -> None:
        """Adds this gateway to the list. It removes others only once for each new config.

        Otherwise two gateways whose configs differ would keep removing each other.
        """
        catalog, gateways = self._catalog, self._gateways
        if not catalog.ready:
            return
        listed, config = catalog.state.tables.gateways.keys(), gateways.fingerprint
        wanted = {gateways.identity, *(link.identity for link in gateways.siblings)}
        if config == self._listed_config:
            wanted = {gateways.identity, *listed}
        if wanted != listed:
            await catalog.propose(ListGateways(sorted(wanted)))
        self._listed_config = config
        if self.hold_for() <= 0:
            listed_now = catalog.state.tables.gateways
            if added := listed_now.get(gateways.identity):
                await catalog.propose(ListGateways(sorted(listed_now), known=added))

    def note_applied(self, generation: int, index: int, entry: bytes) -> None:
        if len(entry) <= RECENT_ENTRY_BYTES:
            self._recent.append((generation, index, entry))

    def hold_for(self) -> float:
        """The seconds until every read will see what this gateway has applied by now."""
        listed, now = self._catalog.state.tables.gateways, runtime().monotonic()
        added = listed.get(self._gateways.identity)
        if not listed or added == 0:
            return 0.0
        if added is None:
            return HELD_BACK
        if added != self._listed_by:
            self._listed_by, self._listed_at = added, now
        return self._listed_at + HELD_BACK - now

    def is_alone(self) -> bool:
        return len(self._catalog.state.tables.gateways) == 1

    async def catch_up(self) -> View:
        """As `Replica.sync`."""
        catalog = self._catalog
        self.hold_for()  # A new listing is timed from when it is seen.
        if self._to_ask() is None:
            return await catalog.sync()
        return await first_of([self._from_siblings, catalog.sync], STORE_AFTER)

    def _to_ask(self) -> list[GatewayLink] | None:
        """The other listed gateways. None if the list may be old, or one of them is down."""
        catalog = self._catalog
        listed, age = catalog.state.tables.gateways, runtime().monotonic() - catalog.store_read_at
        links = [link for link in self._gateways.siblings if link.up and link.identity in listed]
        whole = len(links) + 1 == len(listed) and self._gateways.identity in listed
        return links if whole and catalog.ready and age < STORE_READ_WITHIN else None

    async def _from_siblings(self) -> View:
        """One round serves everyone who asked before it began."""
        catalog, earlier = self._catalog, self._begun
        async with self._asking:
            if self._finished <= earlier:
                self._begun = own = self._begun + 1
                if (links := self._to_ask()) is None:
                    raise Unavailable("the list of gateways cannot be relied on")
                await self._ask(links)
                logged = catalog.log_replicas.highest() - 1  # The last may not be committed yet.
                if max(logged, catalog.committed_elsewhere) > catalog.state.index:
                    raise Unavailable("others have heard of later entries")
                self._finished = own
        return catalog.view

    async def _ask(self, siblings: list[GatewayLink]) -> None:
        """All at once, and without a task for each."""
        catalog, state = self._catalog, self._catalog.state
        call = AskNews(state.generation, state.mark())
        replies = [sibling.control.begin(call) for sibling in siblings]
        try:
            for sibling, reply in zip(siblings, replies, strict=True):
                news = (await reply).value
                if news is None or state is not catalog.state or not catalog.ready:
                    raise Unavailable(f"{sibling.name} cannot vouch for the catalog")
                if news:
                    catalog.apply_committed(call.mark.entry + 1, news)
        except BaseException:
            abandon(replies)
            raise

    def _tell(self, call: AskNews) -> Reply[list[bytes] | None]:
        return Reply(self.news_after(call.generation, call.mark))

    def news_after(self, generation: int, mark: Mark) -> list[bytes] | None:
        """Only a ready gateway answers, since one that has just started may lack entries."""
        catalog, state = self._catalog, self._catalog.state
        parted = mark.entry <= state.index and not state.has_passed(mark)
        if parted or not catalog.ready or generation != state.generation:
            return None
        if (after := mark.entry) >= state.index:
            return []
        later = [e for own, at, e in self._recent if at > after and own == state.generation]
        return later if len(later) == state.index - after else None
