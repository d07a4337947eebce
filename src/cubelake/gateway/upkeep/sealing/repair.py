"""Gives each shard of a stripe a holder that is staying, and has that node make it whole.

A new holder enters the catalog only once it has its shard, so a move never lowers the margin.
"""

import asyncio
import copy
import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Place
from cubelake.catalog.state.rows import Stripe
from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.inspection import inspect
from cubelake.gateway.upkeep.strays import Strays
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import FillShard, ShardReport
from cubelake.placement import SealedLayout, SiteHealth
from cubelake.placement.rebuilding import RebuildLoad

log = logging.getLogger(__name__)

Plan = list[str | None]  # the disk that is to have each shard, if any can take it
Lacking = list[int | None]  # the blocks that each such disk lacks, or None if it has no shard


class _Shards:
    """What the disks say that they have of a stripe."""

    def __init__(
        self, reports: dict[str, ShardReport], stripe: Stripe, layout: SealedLayout
    ) -> None:
        self._reports = reports
        # A disk with a shard of another history is in nobody's way but its own.
        self.found = {disk: one.shard(stripe.mark) for disk, one in reports.items() if one.info}
        self.sources = [self._best_source(index) for index in range(len(layout.disks))]
        self.are_enough = sum(disk is not None for disk in self.sources) >= layout.data_shards

    def _best_source(self, index: int) -> str | None:
        having = [disk for disk, own in self.found.items() if own == index]
        return min(having, key=lambda disk: self._reports[disk].damaged, default=None)

    def is_sound(self, disk: str, index: int) -> bool:
        return self.found.get(disk) == index and not self._reports[disk].damaged

    def holders(self, plan: Plan, lacking: Lacking) -> Plan:
        """Keeps each disk whose shard is whole, or is damaged but has no better copy."""
        return [
            disk if count == 0 or (count and source in (None, disk)) else None
            for disk, count, source in zip(plan, lacking, self.sources, strict=True)
        ]

    def faults(
        self, plan: Plan, lacking: Lacking, disks: tuple[str, ...], health: SiteHealth
    ) -> Lacking:
        """Returns what the disks that are up still lack."""
        faults = [n for disk, n in zip(plan, lacking, strict=True) if disk and health.is_up(disk)]
        # A shard that no disk can take now, not even its own, is lacking until one can.
        for index, disk in enumerate(disks):
            if not plan[index] and health.is_up(disk) and self.found.get(disk) != index:
                faults.append(None)
        return faults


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
        self.load = RebuildLoad()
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

        # 1. Learn which shards exist, and choose a disk for each.
        asked = set(self._nodes.answering(layout.disks))
        shards = await self._find_shards(number, stripe, layout)
        health = self._nodes.health().for_repair_of(layout)
        together = health.are_flash(layout.disks) or not self._nodes.usual_disk.must_seek
        plan = self.load.plan(layout, health, shards.found, stripe.shard_bytes, together=together)
        is_move = self._add_move(plan, number, layout, health, shards)

        # 2. Have each of those disks make its shard whole.
        lacking = await self._fill_all(number, stripe, plan, health, shards)

        # 3. Record the disks that now have theirs.
        if (disks := layout.placed(shards.holders(plan, lacking))) != layout.disks:
            if not await self._catalog.propose(Place(number, volume.placed, list(disks), is_move)):
                return False
            left = [disk for disk in layout.disks if disk not in disks]
            self._strays.left_behind(number, left)
            if not await self._have_kept_theirs(number, set(disks).difference(layout.disks)):
                return False

        # 4. Note what is still wrong, for the status and for sealing it again.
        if set(self._nodes.answering(layout.disks)) != asked:
            return False  # A disk that has come up since would be taken to lack its shard.
        faults = shards.faults(plan, lacking, disks, health)
        placed = SealedLayout(disks, layout.data_shards)
        await self._note_faults(number, placed, faults, enough=shards.are_enough)
        self._backlog.review(number, broken=shards.are_enough and (None in plan or any(faults)))
        return all(count == 0 for count in faults)

    async def _have_kept_theirs(self, number: int, new_holders: set[str]) -> bool:
        """Until the catalog named them, their shards were strays that a janitor could remove.

        Asking also makes each ignore any such order that is still on its way.
        """
        entry = self._catalog.view.index
        reports = await inspect(self._nodes, number, sorted(new_holders), entry=entry)
        return all(disk in reports and reports[disk].info for disk in new_holders)

    async def _find_shards(self, number: int, stripe: Stripe, layout: SealedLayout) -> _Shards:
        asked = self._nodes.answering([*layout.disks, *self._strays.disks_with(number)])
        reports = await inspect(self._nodes, number, asked)
        if silent := asked.keys() - reports.keys():
            raise Unavailable(f"{min(silent)} does not say which shard it has")
        return _Shards(reports, stripe, layout)

    def _add_move(
        self, plan: Plan, number: int, layout: SealedLayout, health: SiteHealth, shards: _Shards
    ) -> bool:
        """Adds the move that would even out the disks, if nothing else is to change."""
        giver, taker = self.moves.get(number, ("", ""))
        is_move = giver in plan and tuple(plan) == layout.disks and taker not in shards.found
        if is_move and layout.may_move(health, giver, taker):
            plan[plan.index(giver)] = taker
        return is_move

    async def _fill_all(
        self, number: int, stripe: Stripe, plan: Plan, health: SiteHealth, shards: _Shards
    ) -> Lacking:
        sources = self._locator.holders_of([number], shards.sources)
        entry = self._catalog.view.index

        async def fill(index: int, disk: str | None) -> int | None:
            if disk is None or not health.is_up(disk):
                return None
            if shards.is_sound(disk, index) and not self._reports(disk, number):
                return 0
            if not (shards.are_enough or shards.sources[index]):
                return None
            holders = copy.copy(sources)
            if not shards.sources[index]:  # The node asks for slow shards only if others fail.
                holders.slow = self.load.spared(
                    shards.sources, holders.slow, stripe.data_shards, stripe.shard_bytes
                )
            return await self._fill(disk, FillShard(number, entry, index, stripe.mark, holders))

        return await asyncio.gather(*map(fill, range(len(plan)), plan))

    def _reports(self, disk: str, number: int) -> bool:
        """Its heartbeat still names the stripe as damaged."""
        node = self._nodes.by_disk.get(disk)
        return bool(node and node.vitals and number in node.vitals.damaged)

    async def _fill(self, disk: str, call: FillShard) -> int | None:
        node = self._nodes.by_disk.get(disk)
        try:
            return await node.control.ask(call) if node else None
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
        facts = faults, enough, sum(map(self._catalog.view.count_released, self._members(number)))
        if all_asked and self._locator.knows_all(layout) and self._counted.get(number) != facts:
            for member in self._members(number):
                await self._strays.adopt_copies(member)
            await self.count_lost(number)
            self._counted[number] = facts

    async def count_lost(self, number: int) -> None:
        for member in self._members(number):
            self._losses.note_lost(member, number, await self._reader.count_lost(member))
            self._counted.setdefault(number, True)

    def _members(self, number: int) -> list[int]:
        volume = self._catalog.view.volumes.get(number)
        return [n for n in (volume.stripe.volumes if volume and volume.stripe else ()) if n]
