"""Gives each shard of a stripe a holder that is staying, and has that node make it whole.

A new holder enters the catalog only once it has its shard, so a move never lowers the margin.
"""

import asyncio
import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Place
from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.inspection import inspect
from cubelake.gateway.upkeep.strays import Strays
from cubelake.layout import SealedLayout
from cubelake.layout.sealed import Takers
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import FillShard, ShardReport

log = logging.getLogger(__name__)


class StripeRepairer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        reader: FieldReader,
        strays: Strays,
        losses: LossRecord,
        backlog: Backlog,
    ) -> None:
        self.moves: dict[int, tuple[str, str]] = {}  # by stripe: from which disk, to which
        self.takers = Takers()
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._reader = reader
        self._strays, self._losses, self._backlog = strays, losses, backlog
        self._counted: dict[int, object] = {}  # the faults for which lost fields were last counted

    async def repair(self, number: int, layout: SealedLayout) -> bool:
        """False to be tried again."""
        try:
            return await self._repair(number, layout)
        finally:
            self.moves.pop(number, None)

    async def _repair(self, number: int, layout: SealedLayout) -> bool:
        volume = self._catalog.view.volumes[number]
        stripe = volume.stripe
        if stripe and not stripe.shard_bytes:
            return False  # Whatever befell its disks will matter once it is sealed.
        if not (stripe and any(stripe.volumes)):
            self._counted.pop(number, None)
            self._losses.note(number, [], all_asked=True)
            return True
        asked = self._nodes.answering([*layout.disks, *self._strays.disks_with(number)])
        reports = await inspect(self._nodes, number, asked)
        if silent := asked.keys() - reports.keys():
            raise Unavailable(f"{min(silent)} does not say which shard it has")
        health = self._nodes.health().for_repair_of(layout)
        # A disk with a shard of another history is in nobody's way but its own.
        found = {disk: one.shard(stripe.mark) for disk, one in reports.items() if one.info}
        plan = self.takers.plan(layout, health, found, stripe.shard_bytes)
        giver, taker = self.moves.get(number, ("", ""))
        is_move = giver in plan and tuple(plan) == layout.disks and taker not in found
        if is_move and layout.may_move(health, giver, taker):
            plan[plan.index(giver)] = taker
        sources = [_best_source(at, found, reports) for at in range(len(plan))]
        call = FillShard(
            number,
            self._catalog.view.index,
            0,
            stripe.mark,
            self._locator.holders_of([number], sources),
        )
        enough = len(sources) - sources.count(None) >= layout.data_shards

        async def fill(index: int, disk: str | None) -> int | None:
            """The blocks that the disk still lacks, if it has the shard at all."""
            if disk is None or not health.is_up(disk):
                return None
            if found.get(disk) == index and not (
                reports[disk].damaged or self._reports(disk, number)
            ):
                return 0
            return await self._fill(disk, call, index) if enough or sources[index] else None

        lacking = await asyncio.gather(*map(fill, range(len(plan)), plan))
        holders = [
            disk if count == 0 or (count and sources[at] in (None, disk)) else None
            for at, (disk, count) in enumerate(zip(plan, lacking, strict=True))
        ]
        if (disks := layout.placed(holders)) != layout.disks:
            if not await self._catalog.propose(Place(number, volume.placed, list(disks))):
                return False
            left = [disk for disk in layout.disks if disk not in disks]
            self._strays.left_behind(number, left, moved=is_move)
        faults = [n for disk, n in zip(plan, lacking, strict=True) if disk and health.is_up(disk)]
        # A shard that no disk can take now, not even its own, is lacking until one can.
        faults += [
            None
            for at, disk in enumerate(disks)
            if not plan[at] and health.is_up(disk) and found.get(disk) != at
        ]
        await self._note_faults(
            number, SealedLayout(disks, layout.data_shards), faults, enough=enough
        )
        unplaced = any(disk is None for disk in plan)
        self._backlog.review(number, broken=enough and (unplaced or any(faults)))
        return all(count == 0 for count in faults)

    def _reports(self, disk: str, number: int) -> bool:
        """Its heartbeat still names the stripe as damaged."""
        node = self._nodes.by_disk.get(disk)
        return bool(node and node.vitals and number in node.vitals.damaged)

    async def _fill(self, disk: str, call: FillShard, index: int) -> int | None:
        node = self._nodes.by_disk.get(disk)
        own = FillShard(call.stripe, call.entry, index, call.mark, call.holders)
        try:
            return await node.control.ask(own) if node else None
        except CubelakeError as error:
            log.warning("%s could not make its shard of stripe %d: %s", disk, call.stripe, error)
            if node:
                node.shun()
            return None

    async def _note_faults(
        self, number: int, layout: SealedLayout, faults: list[int | None], *, enough: bool
    ) -> None:
        """Only reading its fields tells which of them lost blocks took with them."""
        self._losses.note_faulty(number, sum(count != 0 for count in faults))
        if enough and not any(faults):
            for member in self._members(number) if self._counted.pop(number, None) else ():
                self._losses.note_lost(member, number, 0)
            return
        all_asked = all(node.up for node in self._nodes.holding(layout.disks))
        if (
            all_asked
            and self._locator.knows_all(layout)
            and self._counted.get(number) != (faults, enough)
        ):
            for member in self._members(number):
                await self._strays.adopt_copies(member)
            await self.count_lost(number)
            self._counted[number] = faults, enough

    async def count_lost(self, number: int) -> None:
        for member in self._members(number):
            self._losses.note_lost(member, number, await self._reader.count_lost(member))
            self._counted.setdefault(number, True)

    def _members(self, number: int) -> list[int]:
        volume = self._catalog.view.volumes.get(number)
        return [n for n in (volume.stripe.volumes if volume and volume.stripe else ()) if n]


def _best_source(index: int, found: dict[str, int], reports: dict[str, ShardReport]) -> str | None:
    having = [disk for disk, own in found.items() if own == index]
    return min(having, key=lambda disk: reports[disk].damaged, default=None)
