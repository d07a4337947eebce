"""Gives each sealing job a node that builds it and disks for its shards, if there is room."""

import functools
import math
from collections import Counter
from collections.abc import Iterator

from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import StorageFull
from cubelake.gateway.refilling import after_repair, replacements_of
from cubelake.gateway.upkeep.sealing import plan, room
from cubelake.gateway.upkeep.sealing.backlog import ALONE_FROM, Backlog
from cubelake.gateway.upkeep.sealing.job import SealJob, scratch_bytes
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.membership.nodes import Nodes
from cubelake.model.run_names import simulation_keys
from cubelake.node.calls import SEALING_ROOM
from cubelake.placement import SealedLayout, SiteHealth
from cubelake.placement.depth import WORTH_A_STRIPE
from cubelake.placement.ring import (
    STRIPES_A_FLASH_DISK,
    STRIPES_A_HARD_DISK,
    Series,
    choose_shard_disks,
)
from cubelake.placement.sealed import StripeCode, site_code

JOBS_A_NODE = 2
SHARDS_A_HARD_DISK = 3  # that seals write at once, on average. Merges may write as many.


class Round:
    """One look at the site: how it stands, and the jobs that were assigned or had to wait."""

    def __init__(
        self, view: View, nodes: Nodes, backlog: Backlog, settings: Settings, *, cubes: bool
    ) -> None:
        self.view, self._nodes, self._backlog = view, nodes, backlog
        self.cubes, self._settings = cubes, settings
        self.health = health = nodes.health()
        self.code = site_code(health, nodes.copies)
        self.room_left = room.room_left(health.hard, nodes.copies)
        self.is_full = self.room_left <= 1  # or nearly
        self.is_hurried = False  # by `cubelake seal`
        self.most_bytes = health.volume_bytes(settings.volume_bytes)  # of a stripe
        self.has_small_disks = self.most_bytes < settings.volume_bytes
        self._replacements = replacements_of(view, health)
        self._left = after_repair(view, health, self._replacements)
        self.assigned: list[SealJob] = []
        self.waiting: list[int] = []  # the oldest volume of each job that was not assigned
        self.obstacle: str | None = None
        self.alarm: StorageFull | None = None  # if a job lacks room that no other will free
        self.refused_bytes = math.inf  # the smallest job for which there was no room

    def assign(
        self, family: int, units: list[Unit], *, is_small: bool = False, off_flash: bool = False
    ) -> None:
        """Adds a job to the backlog's, if it can start now. A family runs one small job at most."""
        volumes, jobs = sorted(n for unit in units for n in unit.volumes), self._backlog.jobs
        # One that will wait for readers counts those that do, since each has been promised room.
        will_wait = any(unit.number in self._backlog.dead_since for unit in units)
        counted = sum(will_wait or not job.waits_for_readers for job in jobs)
        are_busy = counted >= JOBS_A_NODE * len(self.health.disks)
        is_too_large = _bytes_of(units) >= self.refused_bytes
        waits = is_small and any(job.is_small and job.family == family for job in jobs)
        is_paced, pace = not (self.is_hurried or (self.is_full and will_wait)), self._backlog.pace
        is_followed = any(unit.number in self.followed for unit in units)
        by_copying = self.can_copy(units)
        waits |= is_paced and not (is_followed or pace.allows(by_copying=by_copying))
        if self._nodes.usual_disk.must_seek and (off_flash or not self.health.flash.disks):
            waits |= not is_followed and self._are_hard_disks_busy(by_copying=by_copying)
        waits |= are_busy or is_too_large
        if off_flash and not (waits or self.has_room(units)):
            return
        if waits or not (job := self._job_for(family, units, off_flash=off_flash)):
            self.waiting.append(volumes[0])
            return
        if is_paced:
            pace.note_begun(job.bytes, by_copying=job.by_copying)
        job.volumes, job.is_small, job.is_followed = volumes, is_small, is_followed
        job.has_failed = self._backlog.setbacks.failures(*volumes) >= ALONE_FROM
        job.fields = sum(unit.fields for unit in units)
        jobs.append(job)
        self._backlog.busy.update(volumes)
        self.assigned.append(job)

    def _are_hard_disks_busy(self, *, by_copying: bool) -> bool:
        """More jobs would end no sooner, and their calls would time out on the busiest disk."""
        jobs = (job for job in self._backlog.jobs if job.by_copying == by_copying)
        writing = (job.layout.disks for job in jobs if not job.waits_for_readers)
        shards = sum(len(disks) for disks in writing if not self.health.are_flash(disks))
        return shards >= SHARDS_A_HARD_DISK * len(self.health.hard.disks)

    def grace(self, stripe: Unit) -> float:
        """The seconds for which an expiry is worth waiting, in place of rewriting the stripe."""
        size = stripe.bytes * self.view.volumes[stripe.number].fields / stripe.fields
        return max(1, size / self._settings.volume_bytes) * self._settings.abandon_after

    @functools.cached_property
    def followed(self) -> set[int]:
        """The unsealed volumes that cost requests seeks on hard disks, or take memory instead."""
        return {n for node in self._nodes.up() if node.vitals for n in node.vitals.followed}

    @functools.cached_property
    def site_time(self) -> float:
        """It is taken once, since it is a vote of all the site's machines."""
        return self._nodes.now()

    def is_expiring(self, stripe: Unit) -> bool:
        """Whether some of its steps have expired, and the next will soon."""
        if stripe.fields == self.view.volumes[stripe.number].fields:
            return False
        soon = self.site_time + self.grace(stripe)
        return any(self.view.first_expiry(number) <= soon for number in stripe.volumes)

    def has_room(self, units: list[Unit]) -> bool:
        """Work that only makes reads quicker is not worth a narrower code, or an alarm."""
        size, code = _bytes_of(units), self.code_for(units)
        scratch = scratch_bytes(size, by_copying=self.can_copy(units))
        roomy = room.for_shards(self._left.hard, self._held(units), {})
        disks = choose_shard_disks(roomy, code, size, Series(None, 0), seed=0)
        return bool(code == self.code and room.builders(self.health, scratch, Counter()) and disks)

    def can_copy(self, units: list[Unit]) -> bool:
        return self.cubes and plan.can_copy(units, self.most_bytes)

    def code_for(self, units: list[Unit]) -> StripeCode:
        """Room that running jobs have taken comes back, and is no reason for a narrower code."""
        roomy = room.for_shards(self._left.hard, self._held(units), {})
        code = site_code(roomy, self._nodes.copies, _bytes_of(units))
        if self.is_full and all(unit.number in self._backlog.dead_since for unit in units):
            return room.without_lost_disks(code, self.health.hard, self._nodes.least_copies)
        return code

    def _held(self, units: list[Unit]) -> Counter[str]:
        """What a lost disk had counts for its replacement, which repair then need not fill."""
        held = room.held_now(self.view, units, self._backlog.emptying)
        held.update({new: held[lost] for lost, new in self._replacements.items() if held[lost]})
        return held

    def _job_for(self, family: int, units: list[Unit], *, off_flash: bool) -> SealJob | None:
        """The node that builds is one that has the most of it already, unless those are busy."""
        size, by_copying, jobs = _bytes_of(units), self.can_copy(units), self._backlog.jobs
        held, promised = self._held(units), room.promised_to(jobs)
        roomy = room.builders(self.health, scratch_bytes(size, by_copying=by_copying), promised)
        nodes = self._nodes.answering([disk for disk in roomy if disk in held] or roomy)
        loads = Counter(job.builder for job in jobs if not job.waits_for_readers)
        idle = [disk for disk, node in nodes.items() if loads[node] < JOBS_A_NODE]
        if nodes and not idle:
            return None
        for part, code in self._places_for(units, off_flash=off_flash):
            left = room.for_shards(part, held, promised)
            series = self._series(family, units, part)
            if disks := choose_shard_disks(left, code, size, series, seed=units[0].number):
                break
        if not (disks and idle):
            self._note_no_room(code, size)
            return None
        machines = Counter(node.section.name for node in loads.elements())
        builder = min(idle, key=lambda disk: (machines[nodes[disk].section.name], -held[disk]))
        job = SealJob(family, [], size, SealedLayout(disks, code.data), nodes[builder], builder)
        job.cubes, job.by_copying, job.frees = self.cubes, by_copying, held
        return job

    def _places_for(
        self, units: list[Unit], *, off_flash: bool
    ) -> Iterator[tuple[SiteHealth, StripeCode]]:
        """The disks and the code to try, the best first. Nothing returns to flash from a stripe."""
        flash, hard = self._left.flash, self._left.hard
        if flash.disks and not off_flash and all(map(self._may_lie_on_flash, units)):
            yield flash.only(d for d in flash.disks.values() if not d.is_kept_for_ingest), self.code
            yield hard, self.code
            yield flash, self.code  # It takes less room there than what it replaces.
        yield hard, self.code_for(units)

    def _may_lie_on_flash(self, unit: Unit) -> bool:
        """A volume with enough steps for a deep stripe would only pass through."""
        volume = self.view.volumes[unit.number]
        if volume.stripe:
            return self.health.are_flash(volume.disks)
        steps = max((last - first + 1 for _, first, last in volume.spans), default=0)
        return plan.may_merge(unit._replace(depth=steps), self.most_bytes)

    def _series(self, family: int, units: list[Unit], part: SiteHealth) -> Series:
        """On hard disks, a stripe avoids the disks of those that it will be read with.

        Those are not the ones that it replaces, nor much smaller ones, which will soon merge too.
        A small one may be left over for good, and must not be pushed away by passing shallow ones.
        """
        each, least, most, replaced = STRIPES_A_FLASH_DISK, 1.0, math.inf, set[int]()
        if self._nodes.usual_disk.must_seek and part is self._left.hard:
            each, least = STRIPES_A_HARD_DISK, plan.SMALL * _bytes_of(units)
            replaced = {unit.number for unit in units}
            if _bytes_of(units) < (small := WORTH_A_STRIPE * self.most_bytes):
                most = small
        numbers = sorted(self.view.stripes_of.get(family, ()))
        stored = (self.view.volumes[number] for number in numbers if number not in replaced)
        sized = [(stripe.disks, stripe.bytes) for stripe in stored]
        sized += [(j.layout.disks, j.bytes) for j in self._backlog.jobs if j.family == family]
        earlier = [disks for disks, size in sized if least <= size < most]
        if part.whole:
            earlier = [disks for disks in earlier if not part.disks.keys().isdisjoint(disks)]
        return Series(self._run_of(family), family, earlier, each)

    def _run_of(self, family: int) -> object:
        try:
            return sorted(simulation_keys(self.view.variable(family)).items())
        except IndexError:  # A rescued stripe has its family from the catalog that was lost.
            return family

    def _note_no_room(self, code: StripeCode, size: int) -> None:
        self.refused_bytes = min(self.refused_bytes, size)
        self.obstacle = f"fewer than {code.shards} nodes are up and have room"
        up = {one.name for one in self.health.hard.up() if one.writable and not one.draining}
        domains = self.health.domains  # Only whole copies may share one.
        are_up = len(up if code.data == 1 else {domains[name] for name in up}) >= code.shards
        room_is_coming = self._backlog.jobs or self.view.empty_stripes()
        if are_up and not room_is_coming and not self.alarm:
            self.alarm = StorageFull(
                f"sealing has stopped, and needs up to {SEALING_ROOM * size / 1e6:,.1f} MB free on"
                f" {code.shards} nodes. Nothing is lost: fields stay as they are stored, and long"
                " series may be slower. Add a node, or let some expire"
            )


def _bytes_of(units: list[Unit]) -> int:
    return sum(unit.bytes for unit in units)
