"""Keeps track of what is due to be sealed, and spreads that work over the site's nodes."""

import itertools
import logging
import math
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.errors import Conflict, CubelakeError, PeerBug, StorageFull
from cubelake.flow.disk_queue import SLOW_READ
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing import job as jobs
from cubelake.gateway.upkeep.sealing import plan, room
from cubelake.gateway.upkeep.sealing.job import SealJob
from cubelake.gateway.upkeep.sealing.plan import Decay, Unit
from cubelake.gateway.upkeep.strays import Strays
from cubelake.host.process import Background
from cubelake.layout import SealedLayout, SiteHealth
from cubelake.layout.health import WAITED_FOR
from cubelake.layout.sealed import StripeCode, choose_shard_disks, next_home, site_code
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import SEALING_ROOM
from cubelake.protocol.status import SealProgress
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
JOBS_A_NODE = 2
NODES_A_REWRITE = 4  # A stripe of records is rewritten only while fewer jobs than this allows run.
VOLUMES_A_LOOK, STRIPES_A_LOOK, FAMILIES_A_LOOK = 1024, 64, 16
LOOK_GAP = 0.05  # The end of a job brings a look forward, but no closer to the last than this.
ALONE_FROM, STUCK_FROM = 2, 4  # failures of a volume
LONGEST_REST = 600.0
HURRY_LASTS = 5.0
CHEAP_PAUSE = 4  # times `seal_after`
NO_ROOM = "finding room to seal"  # the job that status shows as failing


class Setback(NamedTuple):
    failures: int
    until: float
    why: str


class Sealer:
    """All that it remembers only saves time, so any gateway can take over at any moment."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        locator: Locator,
        requests: RunningRequests,
        settings: Settings,
        background: Background,
        strays: Strays,
        reclaim: Callable[[int], None],
        repair: Callable[[list[int]], None],
    ) -> None:
        self._repair = repair
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._locator, self._requests, self._settings = locator, requests, settings
        self._background = background
        self._strays, self._reclaim = strays, reclaim
        self._jobs: list[SealJob] = []
        self._loads: Counter[NodeLink] = Counter()  # jobs, by builder
        self._busy: set[int] = set()  # volumes
        self._setbacks: dict[int, Setback] = {}  # by volume
        self._families: dict[int, int] = {}  # of volumes that wait
        self._live: dict[int, int] = {}  # fields, of volumes with expired ones
        self._dead_since: dict[int, float] = {}  # by stripe
        self._broken: dict[int, float] = {}  # since when repair cannot make a stripe whole
        self._to_review: OrderedDict[int, None] = OrderedDict()  # stripes
        self._to_merge: OrderedDict[int, None] = OrderedDict()  # families
        self._to_rewrite: OrderedDict[int, None] = OrderedDict()  # stripes of records
        self._last_sealed: dict[int, float] = {}  # of those
        self._code: StripeCode | None = None
        self._is_full = False  # the site, or nearly
        self._most_bytes = settings.volume_bytes  # of a stripe
        self._refused_bytes = math.inf  # the smallest job for which this look found no room
        self._hurried_until = -math.inf
        self._obstacle: str | None = None
        self._unstarted: list[int] = []  # the oldest volume of each job that the last look left
        self._on_duty = False
        self._looked = -math.inf
        self._order = 0  # the last that hurried it
        self._unseen = 0.0  # looks, until each stripe has had one since that order

    def take_over(self) -> None:
        self._on_duty, self._code = True, None
        view = self._catalog.view
        self._to_merge = OrderedDict.fromkeys(view.stripes_of)
        stripes = itertools.chain(*view.stripes_of.values())
        self._to_rewrite = OrderedDict.fromkeys(filter(self._is_of_records, stripes))

    def stand_down(self) -> None:
        self._on_duty = False
        for key in (NO_ROOM, *(("sealing", number) for number in self._setbacks)):
            self._background.failures.clear(key)

    def is_using(self, number: int) -> bool:
        """A job reads that volume, or writes that stripe, or may be about to learn that it does."""
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.stripe and not volume.stripe.shard_bytes:
            return any(job.stripe in (0, number) for job in self._jobs)
        return number in self._busy

    def is_building(self, stripe: int) -> bool:
        """It is handed to the reclaimer once that job ends, however it does."""
        return any(job.stripe == stripe for job in self._jobs)

    def note_live(self, number: int, fields: int) -> None:
        """Of a volume in which some fields have expired."""
        self._live[number] = fields
        if stripe := self._catalog.view.volumes[number].sealed_in:
            self.review(stripe)

    def review(self, stripe: int, *, broken: bool | None = None) -> None:
        self._to_review[stripe] = None
        if broken:
            self._broken.setdefault(stripe, runtime().monotonic())
        elif broken is not None:
            self._broken.pop(stripe, None)

    def forget(self, number: int) -> None:
        for known in (self._live, self._dead_since, self._setbacks, self._families):
            known.pop(number, None)
        self._broken.pop(number, None)
        self._background.failures.clear(("sealing", number))

    def hurry(self, before: int) -> SealProgress:
        """What is left to do for the volumes that are older than that one."""
        view, now = self._catalog.view, runtime().monotonic()
        if before > self._order:  # All that failed gets another try.
            self._to_merge |= dict.fromkeys(view.stripes_of)
            for number, (failures, _, why) in self._setbacks.items():
                self._setbacks[number] = Setback(min(failures, STUCK_FROM - 1), now, why)
            self._order = before
            self._unseen = max(
                len(self._to_review) / STRIPES_A_LOOK, len(self._to_merge) / FAMILIES_A_LOOK
            )
        self._hurried_until = now + HURRY_LASTS
        self.look()
        unsealed = {number for number in view.unsealed if number < before} - view.staging()
        stuck = {n: s for n, s in self._setbacks.items() if s.failures >= STUCK_FROM and n < before}
        oldest = [*self._unstarted, *(job.volumes[0] for job in self._jobs)]
        emptied = [n for n in view.empty_stripes() if not self.is_using(n)]
        waiting = len(unsealed.union(n for n in oldest if n < before).difference(stuck))
        waiting += self._strays.count_replaced(before) + len(emptied) + math.ceil(self._unseen)
        reasons = [f"volume {number}: {one.why}" for number, one in stuck.items()]
        return SealProgress(
            before, waiting, len(stuck), self._obstacle or next(iter(reasons), None)
        )

    def look(self) -> None:
        self._unstarted, self._looked = [], runtime().monotonic()
        self._unseen = max(0, self._unseen - 1)
        self._obstacle = self._why_not(health := self._nodes.health())
        if self._obstacle:
            return
        code = self._size_up(health)
        due: defaultdict[int, list[Unit]] = defaultdict(list)
        for family, unit in list(self._due_again(health, code)):
            if self._is_full:  # First and alone, so that no job without room holds it up.
                self._refused_bytes = math.inf
                self._start(family, [unit], health, is_small=False)
            else:
                due[family].append(unit)
        for family, unit in self._closed_volumes():
            due[family].append(unit)
        for family, units in due.items():
            self._start_all(family, units, health)
        for family in _in_turn(self._to_merge, FAMILIES_A_LOOK):
            self._merge(family, health, code)
        self._rewrite_as_cubes(health)
        if not self._obstacle:
            self._background.failures.clear(NO_ROOM)

    def _size_up(self, health: SiteHealth) -> StripeCode:
        """Every stripe is looked at again when the site's code changes, or the site fills up."""
        code = site_code(health, self._nodes.copies)
        is_full = room.is_nearly_full(health, self._nodes.copies)
        if code != self._code or (is_full and not self._is_full):
            stripes = itertools.chain(*self._catalog.view.stripes_of.values())
            self._to_review |= dict.fromkeys(stripes)
        self._code, self._is_full, self._refused_bytes = code, is_full, math.inf
        self._most_bytes = health.volume_bytes(self._settings.volume_bytes)
        return code

    def _why_not(self, health: SiteHealth) -> str | None:
        if not self._settings.sealing:
            return "the setting `sealing` is off"
        if not (self._on_duty and self._gateways.siblings_agree()) or health.awaiting_disks:
            return "the gateways have yet to agree on the site's disks"
        return None

    def _closed_volumes(self) -> Iterator[tuple[int, Unit]]:
        view = self._catalog.view
        staging = view.staging()
        ready = (
            number
            for number in view.unsealed
            if not (volume := view.volumes[number]).writer
            and number not in staging
            and self._is_free(number)
            and self._live.get(number, volume.fields)
        )
        for number in itertools.islice(ready, VOLUMES_A_LOOK):
            if number not in self._families:
                self._families[number] = view.first_variable(number)
            yield self._families[number], self._unit(number, (number,))

    def _due_again(self, health: SiteHealth, code: StripeCode) -> Iterator[tuple[int, Unit]]:
        """Stripes that cannot be repaired, are too narrow for the site, or are partly dead."""
        now = runtime().monotonic()
        for number in _in_turn(self._to_review, STRIPES_A_LOOK):
            volume, layout = self._catalog.view.volumes.get(number), self._locator.layout_of(number)
            unit = self._stripe_unit(number)
            if not (volume and volume.stripe and isinstance(layout, SealedLayout) and unit.volumes):
                del self._to_review[number]
                continue
            outgrown, dead = code.is_wider_than(layout.code), 1 - unit.fields / volume.fields
            if plan.is_decayed(dead, unit.bytes, site_is_full=self._is_full):
                self._dead_since.setdefault(number, now)
            elif not (outgrown or number in self._broken):
                del self._to_review[number]
                continue
            can_widen = outgrown and self._code_for([unit], health).is_wider_than(layout.code)
            # Unless the site has shrunk, repair may yet succeed, and is far cheaper.
            has_shrunk = code.shards < len(layout.disks)
            time_limit = 0 if has_shrunk else min(self._settings.repair_after, WAITED_FOR)
            beyond_repair = self._broken.get(number, math.inf) + time_limit <= now
            if can_widen or beyond_repair or self._has_decayed(unit, volume.fields):
                free = tuple(filter(self._is_free, unit.volumes))
                if free and self._busy.isdisjoint(unit.volumes):
                    yield from ((volume.stripe.family, one) for one in self._divided(number, free))

    def _divided(self, stripe: int, volumes: tuple[int, ...]) -> list[Unit]:
        """A deep stripe is too large to seal again. What cannot be copied goes volume by volume."""
        unit = self._unit(stripe, volumes)
        if unit.depth or unit.bytes <= self._most_bytes or not self._depth_of(stripe):
            return [unit]
        alone = [self._unit(stripe, (number,)) for number in volumes]
        whole = tuple(one.volumes[0] for one in alone if one.depth)
        return [one for one in alone if not one.depth] + [self._unit(stripe, whole)] * bool(whole)

    def _rewrite_as_cubes(self, health: SiteHealth) -> None:
        """Stripes of records, as the release before wrote them, follow a few at a time."""
        if not self._cubes or self._is_full or self._unstarted:
            return
        for number in _in_turn(self._to_rewrite, STRIPES_A_LOOK):
            unit, volume = self._stripe_unit(number), self._catalog.view.volumes.get(number)
            if not (volume and volume.stripe and unit.volumes):
                del self._to_rewrite[number]
            elif len(self._jobs) * NODES_A_REWRITE >= len(health.disks):
                break
            elif all(map(self._may_merge, unit.volumes)) and self._has_room([unit], health):
                self._start(volume.stripe.family, [unit], health, is_small=False)

    def _is_of_records(self, number: int) -> bool:
        stripe = self._catalog.view.volumes[number].stripe
        return stripe is not None and not stripe.cubes

    def _has_decayed(self, unit: Unit, fields: int) -> bool:
        now = runtime().monotonic()
        if unit.number not in self._dead_since:
            return False
        lives_for = max(map(self._catalog.view.last_expiry, unit.volumes)) - self._nodes.now()
        decay = Decay(
            1 - unit.fields / fields, unit.bytes, now - self._dead_since[unit.number], lives_for
        )
        # Not a stripe that the order itself made, or in a rolling window it would never end.
        is_hurried = now < self._hurried_until and unit.number < self._order
        pause = 0 if is_hurried else CHEAP_PAUSE * self._settings.seal_after
        # A deep stripe took longer to write, so in a rolling window it takes longer to expire.
        depth = max(1, unit.bytes * fields / unit.fields / self._settings.volume_bytes)
        grace = depth * self._settings.abandon_after
        return plan.is_worth_rewriting(decay, pause, grace, site_is_full=self._is_full)

    def _start_all(self, family: int, units: list[Unit], health: SiteHealth) -> None:
        """A family's small volumes wait for its last such job, and so gather."""
        most_bytes, small = self._most_bytes, []
        for unit in units:
            if any(self._failures(number) >= ALONE_FROM for number in unit.volumes):
                for number in unit.volumes:
                    self._start(family, [self._unit(number, (number,))], health, is_small=False)
            elif plan.is_small(unit, most_bytes, cubes=self._cubes):
                small.append(unit)
            else:
                self._start(family, [unit], health, is_small=False)
        while small:
            chosen = plan.fitting(small, most_bytes)
            small = small[len(chosen) :]
            self._start(family, chosen, health, is_small=not small)

    @property
    def _cubes(self) -> bool:
        return self._settings.seals_cubes(self._catalog.format)

    def _merge(self, family: int, health: SiteHealth, code: StripeCode) -> None:
        most_bytes, now = self._most_bytes, runtime().monotonic()
        units = map(self._stripe_unit, sorted(self._catalog.view.stripes_of.get(family, ())))
        waiting = [
            unit
            for unit in units
            if unit.volumes and max(map(self._failures, unit.volumes)) < STUCK_FROM
        ]
        free = [unit for unit in waiting if all(map(self._is_free, unit.volumes))]
        small = [unit for unit in free if plan.is_small(unit, most_bytes, cubes=unit.depth > 0)]
        hurried = now < self._hurried_until
        if chosen := plan.to_merge(small, most_bytes, plan.IN_A_HURRY if hurried else plan.USUALLY):
            return self._start(family, chosen, health, is_small=True)
        # Layers that are merged out of order would have a series' reads go back and forth.
        sealing = (j.volumes[0] for j in self._jobs if j.family == family and not j.by_copying)
        waits = (n for n, own in self._families.items() if own == family and not self._failures(n))
        first_unsealed = min([*sealing, *waits], default=math.inf)
        shallow = [unit for unit in free if unit.depth and min(unit.volumes) < first_unsealed]
        shallow = shallow if self._copies(shallow) else []
        quiet_for = now - self._last_sealed.setdefault(family, now)
        is_quiet = len(free) == len(waiting) and not any(j.family == family for j in self._jobs)
        has_ended = is_quiet and (hurried or quiet_for > self._settings.abandon_after)
        if chosen := plan.to_deepen(shallow, most_bytes, code.data, has_ended=has_ended):
            if self._has_room(chosen, health):
                self._start(family, chosen, health, is_small=False)
        elif is_quiet and not plan.to_deepen(shallow, most_bytes, code.data, has_ended=True):
            del self._to_merge[family], self._last_sealed[family]

    def _has_room(self, units: list[Unit], health: SiteHealth) -> bool:
        """Work that only makes reads quicker is not worth a narrower code, or an alarm."""
        scratch = jobs.scratch_bytes(sum(u.bytes for u in units), by_copying=self._copies(units))
        code, builders = self._code_for(units, health), room.builders(health, scratch, Counter())
        held, size = room.held_now(self._catalog.view, units), sum(unit.bytes for unit in units)
        disks = self._shard_disks(0, code, size, room.for_shards(health, held, {}))
        return bool(code == self._code and builders and disks)

    def _copies(self, units: list[Unit]) -> bool:
        return self._cubes and plan.can_copy(units, self._most_bytes)

    def _start(self, family: int, units: list[Unit], health: SiteHealth, *, is_small: bool) -> None:
        volumes = sorted(number for unit in units for number in unit.volumes)
        are_busy = len(self._jobs) >= JOBS_A_NODE * len(health.disks)
        is_too_large = sum(unit.bytes for unit in units) >= self._refused_bytes
        waits = is_small and any(job.is_small and job.family == family for job in self._jobs)
        if are_busy or waits or is_too_large or not (job := self._job_for(family, units, health)):
            self._unstarted.append(volumes[0])
            return
        job.volumes, job.is_small = volumes, is_small
        self._jobs.append(job)
        self._loads[job.builder] += 1
        self._busy.update(volumes)
        self._background.spawn(self._seal(job))

    def _job_for(self, family: int, units: list[Unit], health: SiteHealth) -> SealJob | None:
        """The node that builds is one that has the most of it already, unless those are busy."""
        size, loads = sum(unit.bytes for unit in units), self._loads
        held, promised = room.held_now(self._catalog.view, units), room.promised_to(self._jobs)
        by_copying = self._copies(units)
        roomy = room.builders(health, jobs.scratch_bytes(size, by_copying=by_copying), promised)
        nodes = self._nodes.answering([disk for disk in roomy if disk in held] or roomy)
        idle = [disk for disk, node in nodes.items() if loads[node] < JOBS_A_NODE]
        if nodes and not idle:
            return None
        code = self._code_for(units, health)
        disks = self._shard_disks(family, code, size, room.for_shards(health, held, promised))
        if not (disks and idle):
            self._note_obstacle(health, code, size)
            return None
        builder = min(idle, key=lambda disk: (loads[nodes[disk]], -held[disk]))
        layout = SealedLayout(disks, code.data)
        job = SealJob(family, [], size, layout, nodes[builder], builder)
        job.cubes, job.by_copying = self._cubes, by_copying
        return job

    def _code_for(self, units: list[Unit], health: SiteHealth) -> StripeCode:
        """Room that running jobs have taken comes back, and is no reason for a narrower code."""
        held, size = room.held_now(self._catalog.view, units), sum(unit.bytes for unit in units)
        code = site_code(room.for_shards(health, held, {}), self._nodes.copies, size)
        if self._is_full and all(unit.number in self._dead_since for unit in units):
            return room.without_lost_disks(code, health, self._nodes.least_copies)
        return code

    def _shard_disks(
        self, family: int, code: StripeCode, size: int, health: SiteHealth
    ) -> tuple[str, ...] | None:
        view = self._catalog.view
        stripes = sorted(view.stripes_of.get(family, ()))
        earlier = [(view.volumes[number].disks, view.volumes[number].bytes) for number in stripes]
        earlier += [(job.layout.disks, job.bytes) for job in self._jobs if job.family == family]
        after = next_home(earlier, turned=self._nodes.usual_disk.seconds_a_read > SLOW_READ)
        return choose_shard_disks(health, code, size, after, (family, stripes[-1:]))

    def _note_obstacle(self, health: SiteHealth, code: StripeCode, size: int) -> None:
        self._refused_bytes = min(self._refused_bytes, size)
        self._obstacle = f"fewer than {code.shards} nodes are up and have room"
        are_up = sum(disk.writable and not disk.draining for disk in health.up()) >= code.shards
        room_is_coming = self._jobs or self._catalog.view.empty_stripes()
        if are_up and not room_is_coming and NO_ROOM not in self._background.failures.current():
            text = (
                f"sealing has stopped, and needs up to {SEALING_ROOM * size / 1e6:,.1f} MB free on"
                f" {code.shards} nodes. Nothing is lost: fields stay as they are stored, and long"
                " series may be slower. Add a node, or let some expire"
            )
            self._background.failures.note(NO_ROOM, NO_ROOM, StorageFull(text))

    async def _seal(self, job: SealJob) -> None:
        def on_sealed(replaced: dict[int, tuple[str, ...]]) -> None:
            self._strays.trust(job.stripe)
            for number, disks in replaced.items():
                self._setbacks.pop(number, None)
                self._families.pop(number, None)
                self._background.failures.clear(("sealing", number))
                self._strays.left_behind(number, disks)
            self._to_merge[job.family] = None
            self._last_sealed[job.family] = runtime().monotonic()
            self.review(job.stripe)
            if not job.cubes:
                self._to_rewrite[job.stripe] = None

        try:
            await jobs.run(
                self._catalog, self._nodes, self._locator, self._requests, job, on_sealed
            )
        except CubelakeError as error:
            self._note_failure(job, error)
        finally:
            self._jobs.remove(job)
            self._loads -= Counter([job.builder])
            self._busy.difference_update(job.volumes)
            self._reclaim(job.stripe)
        if job.stripe and runtime().monotonic() > self._looked + LOOK_GAP:
            self.look()

    def _note_failure(self, job: SealJob, error: CubelakeError) -> None:
        log.warning("%s could not seal volume %d: %s", job.builder.name, job.volumes[0], error)
        for number in job.volumes:
            count = self._failures(number) + 1
            rest = min(LONGEST_REST, self._settings.heartbeat * 2 ** min(count, 20))
            self._setbacks[number] = Setback(count, runtime().monotonic() + rest, str(error))
        self._repair(job.volumes)
        if isinstance(error, Conflict | PeerBug) and len(job.volumes) == 1:
            key = "sealing", job.volumes[0]
            self._background.failures.note(key, "sealing", error, 2 * LONGEST_REST)

    def _failures(self, number: int) -> int:
        return self._setbacks[number].failures if number in self._setbacks else 0

    def _is_free(self, number: int) -> bool:
        setback = self._setbacks.get(number)
        return number not in self._busy and not (setback and runtime().monotonic() < setback.until)

    def _may_merge(self, number: int) -> bool:
        return self._is_free(number) and self._failures(number) < STUCK_FROM

    def _depth_of(self, number: int) -> int:
        stripe = self._catalog.view.volumes[number].stripe
        return stripe.depth if stripe else 0

    def _stripe_unit(self, number: int) -> Unit:
        """Leaving out a volume that has copies again, which is sealed for that reason."""
        volumes = self._catalog.view.volumes
        stripe = volumes[number].stripe if number in volumes else None
        inside = [n for n in (stripe.volumes if stripe else ()) if n and not volumes[n].disks]
        return self._unit(number, tuple(n for n in inside if self._live.get(n, 1)))

    def _unit(self, number: int, inside: tuple[int, ...]) -> Unit:
        volumes, fields, size = self._catalog.view.volumes, 0, 0
        for one in inside:
            live = self._live.get(one, volumes[one].fields)
            fields, size = fields + live, size + volumes[one].bytes * live // volumes[one].fields
        if not inside or max(map(self._failures, inside)) >= ALONE_FROM:
            return Unit(number, inside, fields, size)
        held = volumes[number].fields
        is_whole = fields in (held, sum(volumes[one].fields for one in inside))
        depth = -(-self._depth_of(number) * fields // held) if is_whole and held else 0
        return Unit(number, inside, fields, size, depth)


def _in_turn(queue: OrderedDict[int, None], most: int) -> list[int]:
    """The first few, which go to the back."""
    first = list(itertools.islice(queue, most))
    for key in first:
        queue.move_to_end(key)
    return first
