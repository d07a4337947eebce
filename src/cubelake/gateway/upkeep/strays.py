"""Copies of volumes on disks that the catalog does not place them on.

This is the only way by which a copy of a live field is ever removed: just after all its other
copies were read and found sound. One that turns out to be needed becomes a holder again.
Rereading takes long, and a disk may be lost meanwhile. So a quick check of them all comes last.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections.abc import Iterable, Iterator
from weakref import WeakValueDictionary

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Place
from cubelake.catalog.state.rows import Volume
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.caching import Caching
from cubelake.gateway.upkeep.decisions import Stray, fate_of_stray, spare_copy_deletion
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing.inspection import inspect, sound_shards
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.recognition import hold_same_fields
from cubelake.node.calls import Delete, Unfollow, Verify
from cubelake.placement import Layout, SealedLayout
from cubelake.runtime import runtime
from cubelake.scheduling.rounds import Rounds
from cubelake.scheduling.tasks import abandon

log = logging.getLogger(__name__)
CALL_WAIT, USUAL_REQUEST = 60.0, 2.0
REMEMBERED_DROPS = 4096
TRUSTED_FOR = 60.0  # a stripe, after every shard of it was read back


def _has_stopped_clean_up(node: NodeLink) -> bool:
    return bool(node.vitals and node.vitals.held)


class Strays:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        requests: RunningRequests,
        scheduler: Scheduler,
        caching: Caching,
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._requests, self._caching = requests, caching
        self._scheduler = scheduler
        scheduler.strays.run_with(self._settle)
        self._on_disk: dict[str, set[int]] = {}
        self._expired: dict[int, bytes] = {}  # of volumes dropped lately, for a node that missed it
        self._read_back: dict[int, float] = {}  # stripes, in order, and when
        self._rereading: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        self._glances = WeakValueDictionary[int, Rounds[list[bool | None]]]()
        self._deletions = 0

    def found(self, disk: str, numbers: list[int]) -> None:
        """All that the disk has."""
        self._on_disk[disk] = set(numbers)
        self._scheduler.strays.add(numbers)

    def left_behind(self, number: int, disks: Iterable[str]) -> None:
        for disk in disks:
            self._on_disk.setdefault(disk, set()).add(number)
        self._scheduler.strays.add([number])

    def disks_with(self, number: int) -> list[str]:
        return [disk for disk, numbers in self._on_disk.items() if number in numbers]

    def note_drop(self, number: int, expired: bytes) -> None:
        self._expired[number] = expired
        if len(self._expired) > REMEMBERED_DROPS:
            del self._expired[next(iter(self._expired))]

    def trust(self, stripe: int) -> None:
        """Every shard of it has just been read back."""
        now = runtime().monotonic()
        self._read_back.pop(stripe, None)
        self._read_back[stripe] = now
        while self._read_back[oldest := next(iter(self._read_back))] + TRUSTED_FOR < now:
            del self._read_back[oldest]

    async def can_do_without(self, stripe: int, disks: Iterable[str]) -> bool:
        """Whether each volume in its shards is whole elsewhere. No volume is placed in it.

        The shards say which those are. The catalog does not, if it never sealed or has dropped it.
        """
        asked = self._nodes.answering(disks)
        reports, view = await inspect(self._nodes, stripe, asked), self._catalog.view
        if len(reports) < len(asked):
            return False
        own = view.volumes.get(stripe)
        stripes = set(own.stripe.successors if own and own.stripe else ())
        copies: list[tuple[Layout, int, bytes]] = []
        for number in sorted({n for one in reports.values() if one.info for n in one.info.volumes}):
            volume, layout = view.volumes.get(number), self._locator.layout_of(number)
            if not (volume and layout):
                continue
            if not volume.disks:
                stripes.add(volume.sealed_in)
            else:
                copies.append((layout, number, view.needed_in(number).tobytes()))
        for reread in (False, True, False):  # Nothing is reread while any is known to be short.
            for holders, number, kept in copies:
                if not await self._is_complete(holders, Verify(number, kept, reread)):
                    return False
            if not await self._are_sound(sorted(stripes), reread=reread):
                return False
        return True

    async def _are_sound(self, stripes: Iterable[int], *, reread: bool) -> bool:
        """Checks each stripe, or its successors if it was emptied."""
        for number in stripes:
            volume = self._catalog.view.volumes.get(number)
            if stripe := volume and volume.stripe:
                if not any(stripe.volumes):
                    if not await self._are_sound(stripe.successors, reread=reread):
                        return False
                elif not all(await self._check_stripe(number, reread=reread)):
                    return False
        return True

    @contextlib.contextmanager
    def deleting(self) -> Iterator[None]:
        self._deletions += 1
        try:
            yield
        finally:
            self._deletions -= 1

    def count_replaced(self, before: int) -> int:
        """What stripes have replaced, of the volumes older than that, and is not freed yet."""
        volumes, up = self._catalog.view.volumes, self._nodes.answering(self._on_disk)
        numbers = {number for disk in up for number in self._on_disk[disk] if number < before}
        return self._deletions + sum(n in volumes and volumes[n].sealed_in > 0 for n in numbers)

    async def adopt_copies(self, number: int) -> None:
        """Of a sealed volume whose stripe has lost fields, if any are not freed yet."""
        volume = self._catalog.view.volumes.get(number)
        disks = list(self._nodes.answering(self.disks_with(number)))
        if not volume or volume.disks or not disks:
            return
        if await self._catalog.propose(Place(number, volume.placed, disks)):
            log.warning("volume %d needs its copies again, since its stripe is damaged", number)
            self._scheduler.repairs.add([number], urgent=True)

    async def _check_stripe(self, number: int, *, reread: bool = True) -> list[bool | None]:
        check = functools.partial(sound_shards, self._catalog, self._nodes, number)
        glance = self._glances.setdefault(number, Rounds(functools.partial(check, reread=False)))
        if not reread or self._is_trusted(number):
            return await glance.next()  # All the stripes that a merge replaced ask at once.
        async with self._rereading.setdefault(number, asyncio.Lock()):
            is_due, sound = not self._is_trusted(number), await glance.next()
            if is_due and all(sound) and all(sound := await check(reread=True)):
                self.trust(number)
                sound = await glance.next()
        return sound

    def _is_trusted(self, stripe: int) -> bool:
        return self._read_back.get(stripe, -math.inf) + TRUSTED_FOR >= runtime().monotonic()

    async def _settle(self, number: int) -> bool:
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.stripe:
            return all([await self._settle_shard(d, number) for d in self.disks_with(number)])
        if volume and volume.sealed_in and not volume.disks:
            return await self._free_replaced(number)
        return all([await self._settle_on(disk, number) for disk in self.disks_with(number)])

    async def _outlast(self, index: int, number: int) -> None:
        """A request that resumes reads no stray, so a dead one holds up none."""
        readers = self._requests.outlast(index, [number], moved=True)
        await self._scheduler.strays.wait_aside(number, readers)

    async def _free_replaced(self, number: int) -> bool:
        """The copies of a sealed volume, once no request reads them and its stripe is whole."""
        volume = self._catalog.view.volumes[number]
        unfollowing = asyncio.create_task(self._unfollow(number))
        try:
            await self._outlast(volume.placed, number)
        finally:
            abandon([unfollowing])
        nodes = self._nodes.answering(self.disks_with(number))
        if not nodes:
            return True
        sound = await self._check_stripe(volume.sealed_in)
        view = await self._catalog.sync()
        if view.volumes.get(number) != volume:
            return False
        if not all(sound):
            layout, health = self._locator.layout_of(volume.sealed_in), self._nodes.health()
            pairs = zip(layout.disks if layout else (), sound, strict=False)
            hopeful = [d for d, one in pairs if one or (one is None and not health.is_gone(d))]
            if layout and layout.margin(hopeful) < 0:
                await self.adopt_copies(number)
            elif False in sound:
                self._scheduler.repairs.add([volume.sealed_in], urgent=True)
            return False
        known = *view.contents(number), view.discarded_in(number)
        named = b"".join(slices.tobytes() for slices in known)
        calls = self._caching.deletions(Delete([number], view.index, "replaced", named), nodes)
        await asyncio.gather(*[nodes[d].control.ask(call, CALL_WAIT) for d, call in calls.items()])
        for disk in nodes:
            self._on_disk[disk].discard(number)
        return True

    async def _unfollow(self, number: int) -> None:
        """One slow request must not keep a volume in the memory that its successor needs."""
        await asyncio.sleep(USUAL_REQUEST)
        nodes = self._nodes.answering(self.disks_with(number)).values()
        keeping = (node for node in nodes if node.vitals and number in node.vitals.followed)
        await asyncio.gather(*[node.control.ask(Unfollow(number), CALL_WAIT) for node in keeping])

    def _is_leaving(self, node: NodeLink, disk: str, volume: Volume) -> bool:
        """Whether the shard goes for a drain or a move, which no clean-up's brake holds up."""
        return node.name in self._catalog.view.draining or disk in volume.replaced

    async def _settle_shard(self, disk: str, number: int) -> bool:
        """It goes once the holder of the same shard has reread it. Until then repair uses it."""
        volume = self._catalog.view.volumes.get(number)
        if not (volume and volume.stripe):
            return False
        if disk in volume.disks or not any(volume.stripe.volumes):
            if disk in volume.disks:
                self._on_disk[disk].discard(number)
            return True
        node = self._nodes.by_disk.get(disk)
        if node and _has_stopped_clean_up(node) and not self._is_leaving(node, disk, volume):
            return True  # The node would keep it, so repair must still count it as there.
        await self._outlast(volume.placed, number)
        report = (await inspect(self._nodes, number, [disk])).get(disk)
        if report is None:
            return True
        index = report.shard(volume.stripe.mark)
        if report.info and index < 0:
            log.error("stripe %d on %s is of another history, and is not used", number, disk)
            return True
        is_surplus = await self._is_surplus(number, volume, index if report.info else None)
        view, node = await self._catalog.sync(), self._nodes.by_disk.get(disk)
        if not (is_surplus and node) or view.volumes.get(number) != volume:
            self._scheduler.repairs.add([number], urgent=True)
            return False
        call = spare_copy_deletion(view, number, view.index, drained=node.name in view.draining)
        if disk in volume.replaced:
            call.reason = "replaced"
        await node.control.ask(call, CALL_WAIT)
        self._on_disk[disk].discard(number)
        return True

    async def _is_surplus(self, number: int, volume: Volume, index: int | None) -> bool:
        """Whether the stripe can do without a stray copy of that shard, or an unreadable one."""
        assert volume.stripe
        data_shards = volume.stripe.data_shards

        async def has_margin() -> bool:
            """With as many as it has data shards, strays add to the losses that it can bear."""
            needs_all = index is None or len(self.disks_with(number)) >= data_shards
            return not needs_all or all(await self._check_stripe(number, reread=False))

        if not await has_margin():
            return False
        if index is None:
            return True
        holder, layout = volume.disks[index], SealedLayout(volume.disks, data_shards)
        if not self._nodes.health().for_repair_of(layout).is_staying(holder):
            return False  # Repair may have made this very shard, and be waiting for the others.
        proofs = await inspect(self._nodes, number, [holder], reread=True, entry=volume.placed)
        is_proven = holder in proofs and proofs[holder].is_sound(volume.stripe.mark, index)
        return is_proven and await has_margin()

    async def _settle_on(self, disk: str, number: int) -> bool:
        """False to be tried again soon. Whatever stays is found again at the next stock-taking."""
        index = (await self._catalog.sync()).index
        await self._outlast(index, number)
        view, health = self._catalog.view, self._nodes.health()
        volume = view.volumes.get(number)
        if volume and (volume.placed > index or volume.stripe or not volume.disks):
            return False
        layout = self._locator.layout_of(number)
        fate = fate_of_stray(view, number, disk, layout, health)
        if fate in (Stray.LEAVE, Stray.WAIT):
            return fate is Stray.LEAVE
        if not (volume and layout):
            return await self._remove_unnamed(disk, number, index)
        node, drained = self._nodes.by_disk[disk], health.disks[disk].draining
        stopped = _has_stopped_clean_up(node) and not drained
        check = Verify(number, view.needed_in(number).tobytes(), reread=not stopped)
        if fate is Stray.ADOPT or not await self._is_complete(layout, check):
            return await self._adopt(node, Place(number, volume.placed, [*layout.disks, disk]))
        if stopped:
            return True
        if not await self._is_complete(layout, Verify(number, check.slices, reread=False)):
            return False
        view = await self._catalog.sync()
        if number not in view.volumes or view.volumes[number].placed != volume.placed:
            return False
        await node.control.ask(spare_copy_deletion(view, number, index, drained=drained), CALL_WAIT)
        self._on_disk[disk].discard(number)
        return True

    async def _remove_unnamed(self, disk: str, number: int, index: int) -> bool:
        """Removes a copy of a volume that the catalog lacked at that entry."""
        node, expired = self._nodes.by_disk[disk], self._expired.get(number)
        if _has_stopped_clean_up(node) and expired is None:
            return True  # The node would refuse, so nothing is reread for it.
        if not await self.can_do_without(number, [disk]):
            return False
        call = Delete([number], index, "unnamed" if expired is None else "expired", expired or b"")
        await node.control.ask(call, CALL_WAIT)
        self._on_disk[disk].discard(number)
        return True

    async def _is_complete(self, layout: Layout, check: Verify) -> bool:
        holders = self._nodes.answering(layout.disks)
        lacking = await asyncio.gather(*[node.control.ask(check) for node in holders.values()])
        return not layout.lacking([d for d, n in zip(holders, lacking, strict=True) if not n])

    async def _adopt(self, node: NodeLink, record: Place) -> bool:
        number, (*holders, disk) = record.volume, record.disks
        for holder in self._nodes.answering(holders).values():
            if await hold_same_fields(node, holder, number) is False:
                log.error(
                    "volume %d on %s is of another history, and is not used", number, node.name
                )
                return True
        if not await self._catalog.propose(record):
            return False
        log.warning("volume %d needs its copy on %s, which becomes a holder", number, node.name)
        self._on_disk[disk].discard(number)
        self._scheduler.repairs.add([number], urgent=True)
        return True
