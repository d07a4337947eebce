"""Reads stored fields by address, for requests, writers and upkeep alike."""

import functools
from collections.abc import Iterable

from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.errors import Overloaded
from cubelake.gateway.locator import Locator
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.reading.fetching.cached import CachedReads
from cubelake.gateway.reading.fetching.demand import Demand
from cubelake.gateway.reading.fetching.fanout import Fanout, Fetched
from cubelake.gateway.reading.fetching.spanning import calls_across, read_across
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import COUNT, Address, cut, rows_of, slices_at
from cubelake.node.calls import Read
from cubelake.query.completeness.gaps import LOST
from cubelake.scheduling.admission import Ticket, on_reaching_machines

DIGEST_BYTES = 16
IDLE_WAIT, CROWDED_WAITS = 0.005, 20  # seconds of a small read; times what it waits beyond that
CHECKED_BYTES = 64 << 20  # of messages, in one read


class FieldReader:
    def __init__(self, catalog: Replica, nodes: Nodes, locator: Locator, metrics: Metrics) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._metrics = metrics
        self.cached, self.demand = CachedReads(catalog, nodes, self), Demand(locator)

    def admit(self, ticket: Ticket, reads: Iterable[tuple[Read, Ints, float]]) -> None:
        """Refuses a request only if it needs a machine that has no room for it."""
        on_reaching_machines.get()()
        self.demand.note(reads := list(reads))
        if not (full := self._nodes.waits.full_machines(ticket)):
            return
        for call, slices, cost in reads:
            for own, some in calls_across(self._locator.locate(slices), call):
                if not full.isdisjoint(self.fanout(own, cost).machines_for(some.slices)):
                    site = self._nodes.site
                    raise Overloaded(f"the nodes of {site} are too busy", retry_after=2.0)

    def crowding(self) -> float:
        """The seconds for which a large read may be waiting for other reads, and not for a disk."""
        return CROWDED_WAITS * max(0.0, self._nodes.waits.usual() - IDLE_WAIT)

    def seconds_a_read(self) -> float:
        return self._nodes.usual_disk.seconds_a_read

    def fanout(self, call: Read, cost: float, bulk: bool = False) -> Fanout:
        if call.want == "values" and not self._catalog.view.predates_format_5:
            call = replace(call, screened=True)
        site = self._catalog, self._nodes, self._locator, self._metrics
        return Fanout(*site, call, cost, bulk, self.cached.shards)

    async def read(self, call: Read, slices: Ints, cost: float, *, bulk: bool) -> Fetched:
        fanout_of = functools.partial(self.fanout, cost=cost, bulk=bulk)
        if call.want != "messages" or not self.cached.has_fields:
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
