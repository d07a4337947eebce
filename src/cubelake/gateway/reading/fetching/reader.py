"""Reads stored fields by address, for requests, writers and upkeep alike."""

import contextlib
import functools
from collections.abc import Iterator

from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.flow.gate import Gate
from cubelake.flow.overload import Backlog, Spell
from cubelake.flow.ration import PATIENCE, Ration, lot_of
from cubelake.flow.siding import Siding
from cubelake.gateway.locator import Locator
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.reading.fetching.cached import CachedReads
from cubelake.gateway.reading.fetching.fanout import Fanout, Fetched
from cubelake.gateway.reading.fetching.spanning import read_across
from cubelake.membership.gateways import Gateways, Overdue
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import COUNT, Address, cut, rows_of, slices_at
from cubelake.node.calls import Read
from cubelake.query.completeness.gaps import LOST

# Analysts with overdue reads, by whether those are bulk, from which a site's nodes are behind.
CROWDS = {False: 12, True: 32}
DIGEST_BYTES = 16
CHECKED_BYTES = 64 << 20  # of messages, in one read


class FieldReader:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, locator: Locator, metrics: Metrics
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._gateways, self._metrics = gateways, metrics
        self._backlogs = {bulk: Backlog() for bulk in (False, True)}  # of calls to nodes
        self.gate = Gate()
        self.ration = Ration(CROWDS[False], self.gate.in_line)
        self._siding, self._crowded = Siding(nodes.waits), Spell()
        self.cached = CachedReads(catalog, nodes, self)

    def overdue(self) -> Overdue:
        """For the site's other gateways, since each sees only some of the analysts."""
        small, bulk = (self._backlogs[kind].overdue() for kind in (False, True))
        small |= self.ration.waiting() | self._queued()
        return Overdue(sorted(small)[: CROWDS[False]], sorted(bulk)[: CROWDS[True]])

    def turns_away(self, request: str, *, bulk: bool) -> bool:
        """Points are not refused for the sake of large answers."""
        if self._is_behind(bulk=False) or self._stays_crowded():
            self.ration.impose()
        if bulk and self._is_behind(bulk=True):
            return True
        elsewhere = self._overdue_elsewhere(bulk=False)
        return self.ration.turns_away(lot_of(request), elsewhere, bulk=bulk)

    def _queued(self) -> set[str]:
        """The analysts with small reads under way, if most machines have too long a queue."""
        return self.ration.analysts() if self._nodes.waits.usual() > PATIENCE else set()

    def _stays_crowded(self) -> bool:
        """Gateways that ration already keep the queues just short, and this one must join them."""
        if self._nodes.waits.usual() <= PATIENCE / 2:
            return False
        if len(self._queued().union(self._overdue_elsewhere(bulk=False))) < CROWDS[False]:
            return False
        self._crowded.note()
        return self._crowded.lasts()

    def _is_behind(self, *, bulk: bool) -> bool:
        return self._backlogs[bulk].is_behind(CROWDS[bulk], self._overdue_elsewhere(bulk=bulk))

    def _overdue_elsewhere(self, *, bulk: bool) -> Iterator[str]:
        for link in self._gateways.siblings:
            if link.up and link.presence and (overdue := link.presence.overdue):
                yield from overdue.bulk if bulk else overdue.small

    def seconds_a_read(self) -> float:
        return self._nodes.usual_disk.seconds_a_read

    def fanout(self, call: Read, cost: float, bulk: bool = False) -> Fanout:
        if call.want == "values" and not self._catalog.view.predates_format_5:
            call = replace(call, screened=True)
        site = self._catalog, self._nodes, self._locator, self._metrics
        return Fanout(*site, self._backlogs[bulk], call, cost, bulk)

    async def read(self, call: Read, slices: Ints, cost: float, *, bulk: bool) -> Fetched:
        """Batches of large answers and of statistics have queues of their own."""
        if bulk or call.reduce or not call.analyst:
            return await self._read(call, slices, cost, bulk=bulk)
        async with self.gate.reading(call.analyst):
            with contextlib.nullcontext() if call.is_bulk else self._siding.reading():
                return await self._read(call, slices, cost, bulk=bulk)

    async def _read(self, call: Read, slices: Ints, cost: float, *, bulk: bool) -> Fetched:
        fanout_of = functools.partial(self.fanout, cost=cost, bulk=bulk)
        if call.want != "messages" or not self.cached.by_disk:
            return await read_across(self._locator, slices, call, fanout_of)
        replies, left = await self.cached.read(slices, call.analyst)
        fetched = Fetched(replies)
        if len(left):
            fetched += await fanout_of(call).read(left)
        return fetched

    async def digests(
        self, addresses: list[Address], *, verify: bool = False
    ) -> list[bytes | None]:
        """The digest of the message at each address, or None if no node has it any more.

        With `verify` a node reads the message too, and None means that no copy is sound.
        """
        if not addresses:
            return []
        fanout = self.fanout(Read("digests", b"", verify=verify), 1e-4 if verify else 1e-6, verify)
        fetched = await self._read_pinned(fanout, slices_at(addresses))
        digests: list[bytes | None] = [None] * len(addresses)
        for reply in fetched.insist(LOST).replies:
            rows = rows_of(b"".join(tile.spans for tile in reply.value.tiles)).tolist()
            for at, row in enumerate(rows):
                digests[row] = bytes(reply.body[at * DIGEST_BYTES :][:DIGEST_BYTES])
        return digests

    async def count_lost(self, volume: int) -> int:
        """Reads every message of the volume that is still needed."""
        view = self._catalog.view
        if volume not in view.volumes or not len(kept := view.needed_in(volume)):
            return 0
        size = view.mean_field_bytes(volume)
        fanout = self.fanout(Read("digests", b"", verify=True), 1e-4 + 1e-8 * size, bulk=True)
        lost, fields, step = 0, int(kept[:, COUNT].sum()), max(1, CHECKED_BYTES // size)
        for start in range(0, fields, step):
            fetched = await self._read_pinned(fanout, cut(kept, start, min(fields, start + step)))
            lost += sum(int(slices[:, COUNT].sum()) for _, slices in fetched.insist(LOST).gaps)
        return lost

    async def _read_pinned(self, fanout: Fanout, slices: Ints) -> Fetched:
        """Copies that were sealed and freed unknown to this gateway must not pass for lost."""
        places = self._locator.locate(slices).volumes
        fetched = await fanout.read(slices)
        if not fetched.gaps:
            return fetched
        with self._catalog.pinned():
            await self._catalog.sync()
            is_lost = any(reason == LOST for reason, _ in fetched.gaps)
            if not is_lost and self._locator.locate(slices).volumes == places:
                return fetched  # The caller is refused, and should hear so at once.
            return await fanout.read(slices)
