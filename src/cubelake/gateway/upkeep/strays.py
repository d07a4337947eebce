"""Copies of volumes on disks that the catalog does not place them on.

This is the only way by which a copy of a live field is ever removed: just after all its other
copies were read and found sound. One that turns out to be needed becomes a holder again.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable

from cubelake.catalog.records import Place
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.decisions import Stray, fate_of_stray
from cubelake.gateway.upkeep.readers import await_readers
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.layout import Layout
from cubelake.membership.node_link import NodeLink
from cubelake.membership.recognition import hold_same_fields
from cubelake.node.calls import Delete, Verify

log = logging.getLogger(__name__)
WORKERS = 16
CALL_WAIT = 60.0
REMEMBERED_DROPS = 4096


class Strays:
    def __init__(self, site: Site, on_adoption: Callable[[int], None]) -> None:
        self._site = site
        self._on_adoption = on_adoption
        self.worklist = Worklist(self._settle, WORKERS, site.background)
        self._on_disk: dict[str, set[int]] = {}
        self._expired: dict[int, bytes] = {}  # of volumes dropped lately, for a node that missed it

    def found(self, disk: str, numbers: list[int]) -> None:
        """All that the disk has."""
        self._on_disk[disk] = set(numbers)
        self.worklist.add(numbers)

    def left_behind(self, number: int, disks: Iterable[str]) -> None:
        for disk in disks:
            self._on_disk.setdefault(disk, set()).add(number)
        self.worklist.add([number])

    def disks_with(self, number: int) -> list[str]:
        return [disk for disk, numbers in self._on_disk.items() if number in numbers]

    def note_drop(self, number: int, expired: bytes) -> None:
        self._expired[number] = expired
        if len(self._expired) > REMEMBERED_DROPS:
            del self._expired[next(iter(self._expired))]

    async def _settle(self, number: int) -> bool:
        return all([await self._settle_on(disk, number) for disk in self.disks_with(number)])

    async def _settle_on(self, disk: str, number: int) -> bool:
        """False to be tried again soon. Whatever stays is found again at the next stock-taking."""
        site = self._site
        index = (await site.catalog.sync()).index
        await await_readers(site, index)
        view, health = site.view, site.nodes.health()
        volume = view.volumes.get(number)
        if volume and volume.placed > index:
            return False
        layout = site.layout_of(number)
        fate = fate_of_stray(view, number, disk, layout, health)
        if fate in (Stray.LEAVE, Stray.WAIT):
            return fate is Stray.LEAVE
        node = site.nodes.by_disk[disk]
        if not (volume and layout):
            expired = self._expired.get(number)
            call = Delete(
                [number], index, "unnamed" if expired is None else "expired", expired or b""
            )
            await node.control.ask(call, CALL_WAIT)
        else:
            kept, expired = (pieces.tobytes() for pieces in view.contents(number))
            drained = health.disks[disk].draining
            stopped = bool(node.vitals and node.vitals.held) and not drained
            check = Verify(number, kept, reread=not stopped)
            if fate is Stray.ADOPT or not await self._is_complete(layout, check):
                return await self._adopt(node, Place(number, volume.placed, [*layout.disks, disk]))
            if stopped:
                return True
            now = (await site.catalog.sync()).volumes.get(number)
            if now is None or now.placed != volume.placed:
                return False
            call = Delete([number], index, "drained" if drained else "surplus", expired)
            await node.control.ask(call, CALL_WAIT)
        self._on_disk[disk].discard(number)
        return True

    async def _is_complete(self, layout: Layout, check: Verify) -> bool:
        holders = self._site.nodes.answering(layout.disks)
        lacking = await asyncio.gather(*[node.control.ask(check) for node in holders.values()])
        return not layout.lacking([d for d, n in zip(holders, lacking, strict=True) if not n])

    async def _adopt(self, node: NodeLink, record: Place) -> bool:
        number, (*holders, disk) = record.volume, record.disks
        for holder in self._site.nodes.answering(holders).values():
            if await hold_same_fields(node, holder, number) is False:
                log.error(
                    "volume %d on %s is of another history, and is not used", number, node.name
                )
                return True
        if not await self._site.catalog.propose(record):
            return False
        log.warning("volume %d needs its copy on %s, which becomes a holder", number, node.name)
        self._on_disk[disk].discard(number)
        self._on_adoption(number)
        return True
