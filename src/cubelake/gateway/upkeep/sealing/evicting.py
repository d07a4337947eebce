"""Moves stripes from flash to hard disks: those that will never merge, and the oldest for room.

Most leave by merging into a deep stripe instead, which writes them to hard disks just once.
See journal/flash-tier.md.
"""

import heapq
from itertools import filterfalse

from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import STUCK_FROM, Backlog
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.placement import DiskHealth
from cubelake.placement.health import FLASH_FOR_OPEN

LEAST_ROOM = 2 * FLASH_FOR_OPEN  # of a flash disk, below which its oldest stripes leave
OLDEST_A_LOOK = 16


class FlashEviction:
    def __init__(self, backlog: Backlog) -> None:
        self._backlog, self._looks = backlog, 0

    def make_room(self, site: Round) -> list[int]:
        """Looks at the fullest flash disk and at one more, in turn.

        Returns the families of their oldest stripes, since repair or a new config may have put one
        on flash that sealing has finished with.
        """
        if not (disks := site.health.flash.up()):
            return []
        self._looks += 1
        fullest, families = min(disks, key=lambda disk: disk.room), []
        for disk in dict.fromkeys([fullest, disks[self._looks % len(disks)]]):
            for family in self._oldest_families(site, disk):
                families.append(family)
                if self._lacks_room(site, disk):
                    self._move(site, family, self.stripes_of(site, family))
        return families

    def stripes_of(self, site: Round, family: int) -> list[Unit]:
        """Those with any shard on flash, the oldest first."""
        flash, volumes = site.health.flash.disks.keys(), site.view.volumes
        numbers = site.view.stripes_of.get(family, ()) if flash else ()
        on_flash = (number for number in numbers if not flash.isdisjoint(volumes[number].disks))
        units = (unit for unit in map(self._backlog.stripe_unit, on_flash) if unit.volumes)
        return sorted(units, key=lambda unit: min(unit.volumes))

    def move_finished(
        self, site: Round, family: int, units: list[Unit], *, has_ended: bool
    ) -> None:
        """Moves those of a family's stripes on flash that have nothing more to wait for.

        One that is expiring is left to end, unless its room is needed.
        """
        stripes = (site.view.volumes[number].stripe for number in site.view.stripes_of[family])
        deep = (one for one in stripes if one and plan.is_deep(one.depth))
        passed = max((number for one in deep for number in one.volumes), default=0)
        for unit in units:
            waits = plan.may_merge(unit, site.most_bytes) and min(unit.volumes) > passed
            if (has_ended or not waits) and not site.is_expiring(unit):
                self._move(site, family, [unit])

    def _oldest_families(self, site: Round, disk: DiskHealth) -> list[int]:
        view = site.view
        sealed = filterfalse(view.unsealed.__contains__, view.volumes_on.get(disk.name, ()))
        oldest = heapq.nsmallest(OLDEST_A_LOOK, sealed)
        stripes = filter(None, (view.volumes[number].stripe for number in oldest))
        return list(dict.fromkeys(one.family for one in stripes if any(one.volumes)))

    def _lacks_room(self, site: Round, disk: DiskHealth) -> bool:
        """Even once the running jobs are done, and what others have replaced is freed."""
        if disk.room >= LEAST_ROOM:
            return False
        coming = sum(job.frees[disk.name] for job in self._backlog.jobs)
        for volume in (site.view.volumes[number] for number in site.view.empty_stripes()):
            coming += (
                volume.stripe.shard_bytes if volume.stripe and disk.name in volume.disks else 0
            )
        free = disk.free - disk.for_repair
        return free + coming < LEAST_ROOM * (free + disk.used)

    def _move(self, site: Round, family: int, units: list[Unit]) -> None:
        """The first that can go takes along any that can merge with it, to spare readers seeks."""
        if not (units := [unit for unit in units if self._can_go(site, unit)]):
            return
        small_disks = site.has_small_disks
        together = plan.to_deepen(
            units, site.most_bytes, site.code.data, has_ended=True, small_disks=small_disks
        )
        site.assign(family, together if units[0] in together else units[:1], off_flash=True)

    def _can_go(self, site: Round, unit: Unit) -> bool:
        """A large one that cannot be copied goes in parts, once resealing.py finds it decayed."""
        backlog = self._backlog
        is_too_large = not unit.depth and len(unit.volumes) > 1 and unit.bytes > 2 * site.most_bytes
        is_stuck = backlog.setbacks.failures(*unit.volumes) >= STUCK_FROM
        return all(map(backlog.is_free, unit.volumes)) and not (is_too_large or is_stuck)
