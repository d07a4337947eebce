"""Makes reads quicker: merges small or shallow stripes, and rewrites those of records as cubes."""

import itertools
import math
from functools import partial

from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import STUCK_FROM, Backlog, Rota
from cubelake.gateway.upkeep.sealing.evicting import FlashEviction
from cubelake.gateway.upkeep.sealing.job import SealJob
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.gateway.upkeep.sealing.resealing import STRIPES_A_LOOK
from cubelake.runtime import runtime

FAMILIES_A_LOOK = 16
NODES_A_REWRITE = 4  # A stripe of records is rewritten only while fewer jobs than this allows run.


class Merger:
    def __init__(self, backlog: Backlog, settings: Settings) -> None:
        self._backlog, self._settings = backlog, settings
        self.families = Rota()  # that may have stripes to merge
        self._last_sealed: dict[int, float] = {}  # of those
        self._of_records = Rota()  # stripes
        self._open: dict[int, int] = {}  # the family of each open volume that has fields
        self._being_written: set[int] = set()  # those families
        self._flash = FlashEviction(backlog)

    def take_over(self, view: View) -> None:
        self.families = Rota(dict.fromkeys(view.stripes_of))
        numbers = itertools.chain(*view.stripes_of.values())
        older = (n for n in numbers if (stripe := view.volumes[n].stripe) and not stripe.cubes)
        self._of_records = Rota(dict.fromkeys(older))

    def note_sealed(self, job: SealJob) -> None:
        self.families[job.family] = None
        self._last_sealed[job.family] = runtime().monotonic()
        if not job.cubes:
            self._of_records[job.stripe] = None

    def assign_jobs(self, site: Round, *, is_hurried: bool) -> None:
        self._note_writers(site.view)
        self.families |= dict.fromkeys(self._flash.make_room(site))
        for family in self.families.next_few(FAMILIES_A_LOOK):
            self._merge(site, family, is_hurried=is_hurried)
        if site.cubes and not site.is_full and not site.waiting:
            self._rewrite_as_cubes(site)

    def _note_writers(self, view: View) -> None:
        """A slow run takes longer than `abandon_after` to fill a layer, and has not ended."""
        known = self._open
        self._open = {
            number: known[number] if number in known else view.first_variable(number)
            for number in view.open_volumes
            if view.volumes[number].spans
        }
        self._being_written = {*self._open.values()}

    def _merge(self, site: Round, family: int, *, is_hurried: bool) -> None:
        """Small stripes merge first. Once there are none to merge, shallow ones make a deep one."""
        backlog, most_bytes = self._backlog, site.most_bytes
        units = map(backlog.stripe_unit, sorted(site.view.stripes_of.get(family, ())))
        sound = [unit for unit in units if unit.volumes and not self._is_stuck(unit)]
        if not is_hurried:  # What is merged with an expiring stripe would soon be rewritten too.
            sound = [unit for unit in sound if not site.is_expiring(unit)]
        free = list(filter(self._is_free, sound))
        small = [unit for unit in free if plan.is_small(unit, most_bytes, cubes=unit.depth > 0)]
        rule = plan.IN_A_HURRY if is_hurried else plan.USUALLY
        if chosen := plan.to_merge(small, most_bytes, rule):
            site.assign(family, chosen, is_small=True)
        else:
            is_quiet = len(free) == len(sound) and all(j.family != family for j in backlog.jobs)
            self._deepen(site, family, free, is_quiet=is_quiet, is_hurried=is_hurried)

    def _deepen(
        self, site: Round, family: int, free: list[Unit], *, is_quiet: bool, is_hurried: bool
    ) -> None:
        # Layers that are merged out of order would have a series' reads go back and forth.
        first_unsealed = self._first_unsealed(family)
        is_quiet &= first_unsealed == math.inf
        shallow = [unit for unit in free if unit.depth and min(unit.volumes) < first_unsealed]
        shallow = shallow if site.can_copy(shallow) else []
        now, most_bytes, data_shards = runtime().monotonic(), site.most_bytes, site.code.data
        quiet_for = now - self._last_sealed.setdefault(family, now)
        is_idle = quiet_for > self._settings.abandon_after and family not in self._being_written
        has_ended = is_quiet and (is_hurried or is_idle)
        small_disks = site.has_small_disks
        choose = partial(plan.to_deepen, shallow, most_bytes, data_shards, small_disks=small_disks)
        if chosen := choose(has_ended=has_ended):
            site.assign(family, chosen, off_flash=True)
        elif on_flash := self._flash.stripes_of(site, family):
            self._flash.move_finished(site, family, on_flash, has_ended=has_ended)
        elif is_quiet and not choose(has_ended=True):
            del self.families[family], self._last_sealed[family]

    def _first_unsealed(self, family: int) -> float:
        """Returns the family's oldest volume that is being sealed, or soon will be."""
        backlog = self._backlog
        running = (j.volumes[0] for j in backlog.jobs if j.family == family and not j.by_copying)
        closed = (number for number, own in backlog.families.items() if own == family)
        soon = (number for number in closed if not backlog.setbacks.failures(number))
        return min([*running, *soon], default=math.inf)

    def _rewrite_as_cubes(self, site: Round) -> None:
        """Rewrites a few of the stripes of records, which format 2 sealed."""
        backlog = self._backlog
        for number in self._of_records.next_few(STRIPES_A_LOOK):
            unit, volume = backlog.stripe_unit(number), site.view.volumes.get(number)
            if not (volume and volume.stripe and unit.volumes):
                del self._of_records[number]
            elif len(backlog.jobs) * NODES_A_REWRITE >= len(site.health.disks):
                break
            elif self._is_free(unit) and not self._is_stuck(unit) and site.has_room([unit]):
                site.assign(volume.stripe.family, [unit])

    def _is_free(self, unit: Unit) -> bool:
        return all(map(self._backlog.is_free, unit.volumes))

    def _is_stuck(self, unit: Unit) -> bool:
        return self._backlog.setbacks.failures(*unit.volumes) >= STUCK_FROM
