"""Frees disk space, once no running request can still need it."""

import asyncio
from collections.abc import Sequence

from cubelake.catalog.records import Drop
from cubelake.catalog.state import State
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.membership.nodes import NodeLink
from cubelake.node.calls import Delete, Inventory, Release

WORKERS = 64  # most are waiting for readers
CALL_WAIT = 60.0


class Reclaimer:
    def __init__(self, site: Site) -> None:
        self._site = site
        self.worklist = Worklist(self._reclaim, WORKERS, site.background)
        self._stocktaking = asyncio.Lock()

    def add(self, number: int) -> None:
        """A volume that is wholly expired goes first: it frees the most, and leaves the catalog."""
        if volume := self._site.state.tables.volumes.get(number):
            self.worklist.add([number], urgent=self._site.state.is_spent(volume))

    def evict(self, nodes: Sequence[str], volumes: list[int]) -> None:
        """A node that misses this is told when it returns, by `take_stock`."""
        self._site.background.spawn(self._delete(nodes, Delete(volumes, self._site.state.index)))

    async def take_stock(self, node: NodeLink) -> set[int]:
        """Deletes only what the catalog once numbered, and has since dropped or moved away.

        Returns the volumes that the node should hold and does not.
        """
        state = await self._sync_in_turn()
        if node.vitals and node.vitals.holdings == state.holdings(node.name):
            return set()
        held = await node.control.ask(Inventory(), CALL_WAIT)
        state = await self._sync_in_turn()
        placed = state.volumes_on[node.name]
        if strays := [n for n in held if n < state.tables.next_volume and n not in placed]:
            self.evict([node.name], strays)
        return placed.difference(held)

    async def unsettled(self, node: NodeLink) -> list[int]:
        return await node.control.ask(Inventory(unsettled=True), CALL_WAIT)

    async def _sync_in_turn(self) -> State:
        async with self._stocktaking:  # One at a time, or one read would wake them all at once.
            return await self._site.catalog.sync()

    async def _reclaim(self, number: int) -> bool:
        site = self._site
        volume = site.state.tables.volumes.get(number)
        if volume is None:
            return True
        (kept, expired), closed = site.state.contents(number), volume.writer is None
        await self._await_readers(site.state.index)
        if closed and not len(kept):
            if await site.catalog.propose(Drop(number)):
                self.evict(volume.nodes, [number])
        elif closed or len(expired):
            # An open volume may hold fields that are about to be committed.
            call = Release(number, (kept if closed else expired).tobytes(), others=closed)
            holders = [node for node in site.nodes.named(volume.nodes) if node.up]
            await asyncio.gather(*[node.control.ask(call, CALL_WAIT) for node in holders])
        return True

    async def _delete(self, nodes: Sequence[str], call: Delete) -> None:
        await self._await_readers(call.index)
        holders = [node for node in self._site.nodes.named(nodes) if node.up]
        await asyncio.gather(*[node.control.ask(call, CALL_WAIT) for node in holders])

    async def _await_readers(self, index: int) -> None:
        """Until every request that could have planned on a state before `index` is over."""
        site = self._site
        while True:
            horizons = [
                link.horizon
                for link in site.gateways.siblings
                if link.up
                or not (link.control.refused or link.silent_for() > site.settings.request_deadline)
            ]
            own = site.catalog.oldest_pin()
            if min(horizons, default=index) >= index and (own is None or own >= index):
                return
            await asyncio.sleep(site.settings.heartbeat / 2)
