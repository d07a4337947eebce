"""Brings each volume back to its full layout, on disks that are staying."""

import asyncio
import logging
from collections import OrderedDict
from collections.abc import Callable

from msgspec.structs import replace

from cubelake.catalog.records import Place
from cubelake.errors import CubelakeError
from cubelake.gateway.site import Site
from cubelake.gateway.stripes import sealed_origins
from cubelake.gateway.upkeep import decisions
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.sealing.repair import StripeRepairer
from cubelake.gateway.upkeep.strays import Strays
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.layout import ReplicatedLayout, SealedLayout
from cubelake.membership.node_link import NodeLink
from cubelake.node.calls import Fill
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
WORKERS_A_NODE = 4  # Work falls on nodes at random, so with fewer many would stand idle.


class Repairer:
    def __init__(
        self, site: Site, reclaimer: Reclaimer, strays: Strays, review: Callable[..., None]
    ) -> None:
        self._site = site
        self._reclaimer = reclaimer
        self._strays = strays
        self.losses = LossRecord()
        self.stripes = StripeRepairer(site, strays, self.losses, review)
        workers = WORKERS_A_NODE * len(site.config.sites[site.name].nodes)
        self.worklist = Worklist(self._repair, workers, site.background)
        self.short: OrderedDict[int, None] = OrderedDict()  # volumes that may want a disk
        # A later commit may name fields that a holder took, and lost, before the repair.
        self.repaired_while_open: set[int] = set()

    async def _repair(self, number: int) -> bool:
        """False to be tried again. What only a change of nodes can help waits for that change."""
        site = self._site
        layout = site.layout_of(number)
        if layout is None:
            return True
        if not (site.siblings_agree() or site.nodes.by_disk.keys() >= set(layout.disks)):
            return False  # A disk that is unknown here may be new, not removed.
        if isinstance(layout, SealedLayout):
            if decisions.is_short(layout, site.nodes.health()):
                self.short[number] = None
            return await self.stripes.repair(number, layout)
        for record in decisions.growth(site.view, number, layout, site.nodes.health()):
            if isinstance(record, Place):
                added = record.disks[len(layout.disks) :]
                log.info("copying volume %d to %s", number, ", ".join(added))
            await site.catalog.propose(record)
        return await self._fill(number)

    async def _fill(self, number: int) -> bool:
        site = self._site
        layout, health, nodes = site.layout_of(number), site.nodes.health(), site.nodes.by_disk
        if not (isinstance(layout, ReplicatedLayout) and layout.disks):
            return True
        if decisions.is_short(layout, health):
            self.short[number] = None
        if number in site.view.open_volumes:
            self.repaired_while_open.add(number)
        call, refills = decisions.fill(site.view, number), layout.refills(health)
        call.sealed = sealed_origins(site, number)
        all_asked = all(n.up for n in site.nodes.holding(layout.disks)) and site.knows_all(layout)
        lacking = await asyncio.gather(
            *[self._ask(nodes[r.disk], call, [nodes[one] for one in r.sources]) for r in refills]
        )
        volume = site.view.volumes.get(number)
        if volume and volume.sealed_in and volume.placed != call.index:
            return False  # It was sealed meanwhile, and its copies may have been freed.
        self.losses.note(number, lacking, all_asked=all_asked)
        complete = [one.disk for one, count in zip(refills, lacking, strict=True) if count == 0]
        if record := decisions.shrinking(call, layout, complete):
            if not await site.catalog.propose(record):
                return False
            self._strays.left_behind(number, [d for d in layout.disks if d not in record.disks])
            self._reclaimer.worklist.add([number])
        return len(complete) == len(refills)

    async def _ask(self, node: NodeLink, call: Fill, sources: list[NodeLink]) -> int | None:
        """How many fields the node still lacks, if it answers."""
        runtime().random.shuffle(
            sources
        )  # Volumes that share a replica set would else all come from one node.
        try:
            return await node.control.ask(replace(call, sources=[one.source for one in sources]))
        except CubelakeError as error:
            log.warning("%s could not fill volume %d: %s", node.name, call.volume, error)
            node.shun()
            return None
