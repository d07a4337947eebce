"""Brings each volume back to its full layout, on disks that are staying."""

import asyncio
import logging
import math
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Place
from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.upkeep import decisions
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing.repair import StripeRepairer
from cubelake.gateway.upkeep.strays import Strays
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Fill
from cubelake.placement import ReplicatedLayout, SealedLayout
from cubelake.runtime import runtime
from cubelake.spreading import spread

log = logging.getLogger(__name__)


class Repairer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        locator: Locator,
        reader: FieldReader,
        requests: RunningRequests,
        scheduler: Scheduler,
        strays: Strays,
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._locator, self._reader = locator, reader
        self._requests, self._scheduler = requests, scheduler
        self._strays = strays
        self.losses = LossRecord()
        self.stripes = StripeRepairer(
            catalog, nodes, locator, reader, strays, self.losses, scheduler.sealing
        )
        scheduler.repairs.run_with(self._repair)
        self.survey = LossSurvey(nodes, locator, scheduler, self._count_lost)
        self.short: OrderedDict[int, None] = OrderedDict()  # volumes that may want a disk
        # A later commit may name fields that a holder took, and lost, before the repair.
        self.repaired_while_open: set[int] = set()

    def stand_down(self) -> None:
        self.stripes.moves.clear()
        self.short.clear()
        self.losses.clear()
        self.survey.clear()

    async def _repair(self, number: int) -> bool:
        """False to be tried again. What only a change of nodes can help waits for that change."""
        layout = self._locator.layout_of(number)
        if layout is None:
            return True
        if not (self._gateways.siblings_agree() or self._nodes.by_disk.keys() >= set(layout.disks)):
            # A disk that is unknown here may be new, not removed.
            raise Unavailable("the site's gateways run on different configs")
        if isinstance(layout, SealedLayout):
            health = self._nodes.health()
            if decisions.is_short(layout, health) or health.is_crowded(layout):
                self.short[number] = None
            is_done = await self.stripes.repair(number, layout)
            if self._locator.layout_of(number) != layout:  # The site may have changed meanwhile.
                self.short[number] = None
            return is_done
        for record in decisions.growth(self._catalog.view, number, layout, self._nodes.health()):
            if isinstance(record, Place):
                added = record.disks[len(layout.disks) :]
                log.info("copying volume %d to %s", number, ", ".join(added))
            await self._catalog.propose(record)
        return await self._fill(number)

    async def _count_lost(self, number: int, absent: int) -> None:
        """Repair then has the last word, in case it has mended something meanwhile."""
        layout = self._locator.layout_of(number)
        if isinstance(layout, SealedLayout):
            if absent:
                self.losses.note_faulty(number, absent)
            await self.stripes.count_lost(number)
        elif layout:
            lost = await self._reader.count_lost(number)
            self.losses.note(number, [lost] * len(layout.disks), all_asked=True)
        self._scheduler.repairs.add([number])

    async def _fill(self, number: int) -> bool:
        layout, health, nodes = (
            self._locator.layout_of(number),
            self._nodes.health(),
            self._nodes.by_disk,
        )
        if not (isinstance(layout, ReplicatedLayout) and layout.disks):
            return True
        if decisions.is_short(layout, health):
            self.short[number] = None
        if number in self._catalog.view.open_volumes:
            self.repaired_while_open.add(number)
        call, refills = decisions.fill(self._catalog.view, number), layout.refills(health)
        call.sealed = self._locator.sealed_origins(number)
        all_asked = all(
            n.up for n in self._nodes.holding(layout.disks)
        ) and self._locator.knows_all(layout)
        takers = [(nodes[one.disk], [nodes[disk] for disk in one.sources]) for one in refills]
        has_spares = len(layout.disks) > layout.copies
        keep_expired = (
            await self._copy_expired(call, takers) if has_spares else [True] * len(takers)
        )
        lacking = await self._ask_all(call, takers)
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.sealed_in and volume.placed != call.index:
            return False  # It was sealed meanwhile, and its copies may have been freed.
        self.losses.note(number, lacking, all_asked=all_asked)
        filled = zip(refills, lacking, keep_expired, strict=True)
        complete = [one.disk for one, count, has_expired in filled if count == 0 and has_expired]
        apart = spread([health.disks[disk] for disk in complete], [], layout.copies)
        if record := decisions.shrinking(call, layout, [disk.name for disk in apart]):
            if not await self._catalog.propose(record):
                return False
            self.short[number] = None  # Those that it keeps may all be in one domain.
            self._strays.left_behind(number, [d for d in layout.disks if d not in record.disks])
            self._scheduler.reclaims.add([number])
        return len(complete) == len(refills)

    async def _copy_expired(
        self, call: Fill, takers: list[tuple[NodeLink, list[NodeLink]]]
    ) -> list[bool]:
        """Gives new holders what a running request may still read, as far as it is left.

        Returns whether each now has as much of that as any other holder.
        """
        expired = self._catalog.view.contents(call.volume)[1]
        if not len(expired) or self._requests.have_passed(self._catalog.view.index, [call.volume]):
            return [True] * len(takers)
        own = Fill(call.volume, call.index, expired.tobytes(), [], closed=False)
        lacking = await asyncio.gather(*[self._ask(node, own, rest) for node, rest in takers])
        sources = {source: None for _, rest in takers for source in rest}
        theirs = await asyncio.gather(*[self._ask(source, own, []) for source in sources])
        self._scheduler.reclaims.add([call.volume])
        fewest = min((count for count in theirs if count is not None), default=math.inf)
        return [count is not None and count <= fewest for count in lacking]

    async def _ask_all(
        self, call: Fill, takers: list[tuple[NodeLink, list[NodeLink]]]
    ) -> list[int | None]:
        """How many needed fields each node still lacks, having tried its sources."""

        async def ask(own: Fill) -> list[int | None]:
            return await asyncio.gather(*[self._ask(node, own, rest) for node, rest in takers])

        lacking, view = await ask(call), self._catalog.view
        if all(lacking) and call.volume in view.volumes and view.count_released(call.volume):
            return await ask(replace(call, slices=view.needed_in(call.volume).tobytes()))
        return lacking

    async def _ask(self, node: NodeLink, call: Fill, sources: list[NodeLink]) -> int | None:
        """How many fields the node still lacks, if it answers."""
        # Volumes that share a replica set would else all come from one node.
        runtime().random.shuffle(sources)
        try:
            return await node.control.ask(replace(call, sources=[one.source for one in sources]))
        except CubelakeError as error:
            log.warning("%s could not fill volume %d: %s", node.name, call.volume, error)
            node.shun()
            return None


class LossSurvey:
    """Counts lost fields as soon as heartbeats suggest any, since their repair may have a long
    wait.
    """

    def __init__(
        self,
        nodes: Nodes,
        locator: Locator,
        scheduler: Scheduler,
        count: Callable[[int, int], Awaitable[None]],
    ) -> None:
        """`count` takes a volume, and the number of its disks that are known to lack it."""
        self._nodes, self._locator, self._count = nodes, locator, count
        self._surveys = scheduler.surveys
        self._surveys.run_with(self._survey)
        self._suspects: set[int] = set()
        self._absent: dict[str, set[int]] = {}  # by disk, as of its last inventory
        self._vanished: set[int] = set()  # from too many disks, and not counted since

    def look(self) -> None:
        """A volume is suspect if more of its disks report damage than it can do without."""
        reporting: defaultdict[int, set[str]] = defaultdict(set)
        for node in self._nodes.damaged():
            if node.vitals and (disk := self._nodes.disk_of(node)):
                for number in node.vitals.damaged:
                    reporting[number].add(disk)
        suspects = {number for number, disks in reporting.items() if self._is_short(number, disks)}
        self._surveys.add(sorted(suspects - self._suspects))
        self._suspects = suspects

    def note_absent(self, disk: str, numbers: set[int]) -> None:
        """No node reports as damaged the files that went while it was stopped."""
        self._absent[disk] = numbers
        vanished = sorted(number for number in numbers if self._is_short(number, ()))
        self._vanished.update(vanished)
        self._surveys.add(vanished)

    def clear(self) -> None:
        self._suspects.clear()
        self._absent.clear()
        self._vanished.clear()

    def _is_short(self, number: int, damaged_on: Collection[str]) -> bool:
        layout = self._locator.layout_of(number)
        if not layout or len(self._nodes.answering(layout.disks)) < len(layout.disks):
            return False
        there = {disk for disk in layout.disks if number not in self._absent.get(disk, ())}
        return layout.margin(there.difference(damaged_on)) < 0

    async def _survey(self, number: int) -> bool:
        if number in self._vanished:
            await self._count(number, sum(number in absent for absent in self._absent.values()))
            self._vanished.discard(number)
        elif number in self._suspects:
            await self._count(number, 0)
        return True
