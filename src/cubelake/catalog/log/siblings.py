"""Brings a gateway's catalog up to date for a read by asking its siblings, and not the store.

A change is acknowledged only by a gateway that has applied it. The catalog lists the site's
gateways, so whoever has all that those have applied has every change that they acknowledged.
A reader relies on the list only for STORE_READ_WITHIN after it last read the store. So a gateway
that is not listed, or only just, delays its acknowledgements for longer than that. It then notes
in the list that the time has passed, so that it need not wait again after a restart.
"""

import asyncio
from collections import deque
from functools import partial

import msgspec

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import ListGateways
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime
from cubelake.transport import Call, Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers

STORE_READ_WITHIN = 3.0  # seconds, or the list is not relied on
STORE_READ_EVERY = 1.0  # The rest of that time is enough for etcd to elect a leader.
HELD_BACK = 4.0  # longer, for clocks that run at different rates
STORE_AFTER = 0.02  # seconds. A sibling that is paused or busy costs a read this much
RECENT_ENTRIES, RECENT_ENTRY_BYTES = 128, 64 << 10  # kept to answer AskNews


class AskNews(Call[list[bytes] | None]):
    """The entries that a gateway has applied after the mark. None if they are not at hand."""

    generation: int
    mark: Mark


Readers = dict[asyncio.Future[View], asyncio.TimerHandle]  # each with its turn to the store


class _Round(msgspec.Struct):
    """One question to each listed sibling, for the readers who came before it was sent."""

    readers: Readers
    state: State
    mark: Mark
    began: float
    replies: list[asyncio.Future[Reply[list[bytes] | None]]]  # that are yet to be looked at


class Siblings:
    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._round: _Round | None = None
        self._readers: Readers = {}  # who wait for the next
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

    def catch_up(self) -> asyncio.Future[View]:
        """As `Replica.sync`, but it is under way at once, and usually needs no task."""
        loop = asyncio.get_running_loop()
        reader: asyncio.Future[View] = loop.create_future()
        self._readers[reader] = loop.call_later(STORE_AFTER, self._ask_store, reader)
        if not self._round:
            self._begin_round()
        return reader

    def _to_ask(self, now: float) -> list[GatewayLink] | None:
        """The other listed gateways. None if the list may be old, or one of them is down."""
        catalog, listed = self._catalog, self._catalog.state.tables.gateways
        links = [link for link in self._gateways.siblings if link.up and link.identity in listed]
        is_whole = len(links) + 1 == len(listed) and self._gateways.identity in listed
        is_recent = now - catalog.store_read_at < STORE_READ_WITHIN
        return links if is_whole and is_recent and catalog.ready else None

    def _begin_round(self) -> None:
        state, now = self._catalog.state, runtime().monotonic()
        self._round = own = _Round(self._readers, state, state.mark(), now, [])
        self._readers = {}
        self.hold_for()  # A new listing is timed from when it is seen.
        if (links := self._to_ask(now)) is None:
            return self._end_round(is_vouched_for=False)
        call = AskNews(state.generation, own.mark)
        for link in links:
            own.replies.append(reply := link.control.begin(call))
            reply.add_done_callback(self._hear)
        if not links:
            self._end_round(is_vouched_for=True)

    def _hear(self, reply: asyncio.Future[Reply[list[bytes] | None]]) -> None:
        catalog, own, is_sound = self._catalog, self._round, False
        news = None if reply.cancelled() or reply.exception() else reply.result().value
        if not (own and reply in own.replies):
            return
        own.replies.remove(reply)
        try:
            if news is not None and own.state is catalog.state and catalog.ready:
                if news:
                    catalog.apply_committed(own.mark.entry + 1, news)
                is_sound = True
        finally:
            if not (is_sound and own.replies):
                self._end_round(is_vouched_for=is_sound)

    def _end_round(self, *, is_vouched_for: bool) -> None:
        catalog, own, self._round = self._catalog, self._round, None
        assert own
        for reply in own.replies:
            reply.cancel()
        logged = catalog.log_replicas.highest() - 1  # The last may not be committed yet.
        is_vouched_for &= max(logged, catalog.committed_elsewhere) <= catalog.state.index
        if is_vouched_for:
            catalog.note_current(own.began)
        for reader, turn in own.readers.items():
            turn.cancel()
            if not is_vouched_for:
                self._ask_store(reader)
            elif not reader.done():
                reader.set_result(catalog.view)
        if self._readers:
            self._begin_round()

    def _ask_store(self, reader: asyncio.Future[View]) -> None:
        """A round may still answer it first."""
        if not reader.done():
            syncing = asyncio.create_task(self._catalog.sync())
            syncing.add_done_callback(partial(_pass_on, reader))
            reader.add_done_callback(lambda _: (syncing.cancel(), self._readers.pop(reader, None)))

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


def _pass_on(reader: asyncio.Future[View], syncing: asyncio.Task[View]) -> None:
    error = None if syncing.cancelled() else syncing.exception()
    if syncing.cancelled() or reader.done():
        reader.cancel()
    elif error:
        reader.set_exception(error)
        reader.exception()  # Its request may have ended for another reason.
    else:
        reader.set_result(syncing.result())
