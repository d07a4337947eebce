"""Brings each volume back to a full set of complete copies, on nodes that are staying."""

import asyncio
import logging
import random
from collections import OrderedDict

from cubelake.catalog.records import Close, Place
from cubelake.catalog.tables import Volume
from cubelake.errors import CubelakeError
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.gateway.writing.placement import choose_replacements
from cubelake.membership.nodes import NodeLink
from cubelake.node.calls import Fill, Source

log = logging.getLogger(__name__)
LEAST_WORKERS = 4


class Repairer:
    def __init__(self, site: Site, reclaimer: Reclaimer) -> None:
        self._site = site
        self._reclaimer = reclaimer
        self.losses = LossRecord()
        workers = max(LEAST_WORKERS, len(site.config.sites[site.name].nodes) // 2)
        self.worklist = Worklist(self._repair, workers, site.background)
        self.short: OrderedDict[int, None] = OrderedDict()  # volumes that may want a holder
        # A later commit may name fields that a holder took, and lost, before the repair.
        self.repaired_while_open: set[int] = set()

    def staying(self, volume: Volume) -> list[NodeLink]:
        """Its holders, less those that are draining or have been down for too long."""
        site = self._site
        return [
            node
            for node in site.nodes.named(volume.nodes)
            if node.silent_for() < site.settings.repair_after
            and node.name not in site.state.tables.draining
        ]

    async def _repair(self, number: int) -> bool:
        """False to be tried again. What only a change of nodes can help waits for that change."""
        site = self._site
        volume = site.state.tables.volumes.get(number)
        if volume is None:
            return True
        if not (site.siblings_agree() or site.nodes.all.keys() >= set(volume.nodes)):
            return False  # A holder that is unknown here may be new, not removed.
        await self._add_holders(number, volume)
        volume = site.state.tables.volumes.get(number)
        if volume is None:
            return True
        if len(self.staying(volume)) < site.nodes.copies:
            self.short[number] = None
        placed, holders = volume.placed, [n for n in site.nodes.named(volume.nodes) if n.up]
        if volume.writer:
            self.repaired_while_open.add(number)
        pieces = site.state.contents(number)[0].tobytes()
        targets = [node for node in self.staying(volume) if node.up]
        # An abandoned part leaves no trace in the catalog, so its nodes must keep the volume due.
        closed = volume.writer is None and not len(site.state.staged_in(number))
        fills = [self._fill(n, Fill(number, placed, pieces, [], closed), holders) for n in targets]
        lacking = await asyncio.gather(*fills)
        all_up = len(holders) == len(site.nodes.named(volume.nodes))
        self.losses.note(number, lacking, all_asked=all_up and site.knows_all(volume.nodes))
        filled = [count == 0 for count in lacking]
        complete = [node.name for node, done in zip(targets, filled, strict=True) if done]
        if len(complete) >= site.nodes.copies and len(volume.nodes) > site.nodes.copies:
            before, kept = volume.nodes, complete[: site.nodes.copies]
            if not await site.catalog.propose(Place(number, placed, kept)):
                return False
            self._reclaimer.evict([name for name in before if name not in kept], [number])
            self._reclaimer.worklist.add([number])
        return all(filled)

    async def _add_holders(self, number: int, volume: Volume) -> None:
        """In the catalog first, so that no clean-up takes a copy that is being made."""
        site = self._site
        staying = [node for node in self.staying(volume) if node.writable or not node.up]
        if len(staying) >= site.nodes.copies:
            return
        if added := [node.name for node in choose_replacements(site, number, volume, staying)]:
            if volume.writer:
                await site.catalog.propose(Close([number]))
            log.info("copying volume %d to %s", number, ", ".join(added))
            await site.catalog.propose(Place(number, volume.placed, [*volume.nodes, *added]))

    async def _fill(self, node: NodeLink, call: Fill, holders: list[NodeLink]) -> int | None:
        """How many fields the node still lacks, if it answers."""
        others = [other.section for other in holders if other is not node]
        random.shuffle(others)  # Volumes that share a home would else all come from one node.
        call.sources = [Source(other.name, other.host, other.port) for other in others]
        try:
            return await node.control.ask(call)
        except CubelakeError as error:
            log.warning("%s could not fill volume %d: %s", node.name, call.volume, error)
            node.shun()
            return None
