"""Frees the space of expired fields, and compares what disks hold with what they should."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Drop
from cubelake.catalog.view import View
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep import decisions
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.strays import Strays
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import COUNT
from cubelake.node.calls import Delete, Inventory

CALL_WAIT = 60.0


class Reclaimer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        requests: RunningRequests,
        scheduler: Scheduler,
        strays: Strays,
    ) -> None:
        self._sealing, self._jobs = scheduler.sealing, scheduler.reclaims
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._requests = requests
        self._strays = strays
        scheduler.reclaims.run_with(self._reclaim)
        self._stocktaking = asyncio.Lock()

    async def take_stock(self, disk: str, node: NodeLink) -> set[int]:
        """Notes the disk's strays, and returns the volumes that it should hold and does not."""
        view = await self._sync_in_turn()
        if node.vitals and node.vitals.holdings == view.holdings(disk):
            self._strays.found(disk, [])
            return set()
        held = await node.control.ask(Inventory(), CALL_WAIT)
        placed = (await self._sync_in_turn()).volumes_on[disk]
        self._strays.found(disk, [number for number in held if number not in placed])
        return set(placed).difference(held)

    async def unsettled(self, node: NodeLink) -> list[int]:
        return await node.control.ask(Inventory(unsettled=True), CALL_WAIT)

    async def _sync_in_turn(self) -> View:
        async with self._stocktaking:  # One at a time, or one read would wake them all at once.
            return await self._catalog.sync()

    async def _reclaim(self, number: int) -> bool:
        """A node that misses its call is told when it returns, or at the next stock-taking."""
        volume, layout = self._catalog.view.volumes.get(number), self._locator.layout_of(number)
        if volume and volume.stripe:
            return await self._reclaim_stripe(number)
        plan = decisions.reclaiming(self._catalog.view, number) if layout else None
        if not (layout and plan):
            return True
        if plan.expired:
            self._sealing.note_live(
                number, int(self._catalog.view.contents(number)[0][:, COUNT].sum())
            )
        await self._jobs.wait_aside(number, self._requests.outlast(plan.index, [number]))
        if plan.expired and self._sealing.is_using(number):
            return False
        if plan.record:
            self._strays.note_drop(number, plan.expired)
            if not await self._catalog.propose(plan.record):
                return True
            self._sealing.forget(number)
        calls = dict.fromkeys(self._strays.disks_with(number), plan.to_strays)
        calls |= dict.fromkeys(layout.disks, plan.to_holders)
        nodes = self._nodes.answering(calls)
        await asyncio.gather(*[n.control.ask(calls[disk], CALL_WAIT) for disk, n in nodes.items()])
        return True

    async def _reclaim_stripe(self, number: int) -> bool:
        """It goes once no volume is in it, and all that it has bytes of are whole elsewhere."""
        volume, index = self._catalog.view.volumes[number], self._catalog.view.index
        assert volume.stripe
        if any(volume.stripe.volumes):
            self._sealing.review(number)
            return True
        if self._sealing.is_building(number):
            return True
        if volume.stripe.shard_bytes:  # Nobody has read one that was never sealed.
            await self._jobs.wait_aside(number, self._requests.outlast(index, [number], moved=True))
        disks = [*volume.disks, *self._strays.disks_with(number)]
        if self._sealing.is_using(number) or not await self._strays.can_do_without(number, disks):
            return False
        if self._catalog.view.volumes.get(number) != volume:
            return False
        self._strays.note_drop(number, b"")
        if await self._catalog.propose(Drop(number)):
            self._sealing.forget(number)
            call = Delete([number], self._catalog.view.index, "replaced")
            nodes = self._nodes.answering([*disks, *self._strays.disks_with(number)])
            with self._strays.deleting():
                await asyncio.gather(
                    *[node.control.ask(call, CALL_WAIT) for node in nodes.values()]
                )
        return True
