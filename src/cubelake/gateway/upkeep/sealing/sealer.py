"""Looks for what is due to be sealed, and runs those jobs.

Each look takes the volumes that analysts follow first, then stripes that are due again
(resealing.py), then other closed volumes, and then merges (merging.py). assigning.py finds each
job its nodes.
"""

import asyncio
import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Iterator

from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.errors import CubelakeError
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing import job as jobs
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import JOBS_A_NODE, Round
from cubelake.gateway.upkeep.sealing.backlog import ALONE_FROM
from cubelake.gateway.upkeep.sealing.job import SealJob
from cubelake.gateway.upkeep.sealing.merging import FAMILIES_A_LOOK, Merger
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.gateway.upkeep.sealing.resealing import STRIPES_A_LOOK, Reviewer
from cubelake.gateway.upkeep.strays import Strays
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import COUNT
from cubelake.node.calls import NOT_WHOLE_LAYERS
from cubelake.protocol.status import SealProgress
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import BYTES_A_READ

log = logging.getLogger(__name__)
VOLUMES_A_LOOK = 1024
LOOK_GAP = 0.05  # The end of a job brings a look forward, but no closer to the last than this.
HURRY_LASTS = 5.0
QUICKEST_READ = 1e-5  # seconds
NO_ROOM = "finding room to seal"  # the job that status shows as failing


class Sealer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        locator: Locator,
        requests: RunningRequests,
        settings: Settings,
        scheduler: Scheduler,
        strays: Strays,
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._locator, self._requests, self._settings = locator, requests, settings
        self._scheduler, self._backlog, self._strays = scheduler, scheduler.sealing, strays
        self._reviewer = Reviewer(self._backlog, locator, settings)
        self._merger = Merger(self._backlog, settings)
        self._turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(JOBS_A_NODE))
        self._on_duty = False
        self._last_round: Round | None = None  # since it took over
        self._looked = -math.inf
        self._order, self._hurried_until = 0, -math.inf  # of the last `cubelake seal`
        self._looks_owed = 0.0  # until each stripe has had one since that order

    def take_over(self) -> None:
        self._on_duty, self._last_round = True, None
        self._merger.take_over(self._catalog.view)

    def stand_down(self) -> None:
        self._on_duty = False
        self._scheduler.background.failures.clear(NO_ROOM)
        self._backlog.setbacks.clear_status()

    def hurry(self, before: int) -> SealProgress:
        """Seals without the usual pauses, and says what is left of the volumes before that one."""
        view, backlog = self._catalog.view, self._backlog
        if before > self._order:
            self._take_order(before)
        self._hurried_until = runtime().monotonic() + HURRY_LASTS
        site = self.look()
        stuck = backlog.setbacks.stuck(before)
        spared = set(filter(self._stays_unsealed, view.unsealed))
        stuck = {number: why for number, why in stuck.items() if number not in spared}
        unfinished = set(view.unsealed) - view.staging() - spared
        unfinished.update(site.waiting if site else (), (job.volumes[0] for job in backlog.jobs))
        waiting = sum(number < before and number not in stuck for number in unfinished)
        waiting += sum(not backlog.is_using(number) for number in view.empty_stripes())
        waiting += self._strays.count_replaced(before) + math.ceil(self._looks_owed)
        reasons = (f"volume {number}: {why}" for number, why in stuck.items())
        obstacle = site.obstacle if site else self._why_not()
        return SealProgress(before, waiting, len(stuck), obstacle or next(reasons, None))

    def _take_order(self, before: int) -> None:
        self._order = before
        self._merger.families |= dict.fromkeys(self._catalog.view.stripes_of)
        self._backlog.setbacks.try_all_again()
        self._looks_owed = max(
            len(self._backlog.to_review) / STRIPES_A_LOOK,
            len(self._merger.families) / FAMILIES_A_LOOK,
        )

    def look(self) -> Round | None:
        """Starts the jobs that are due. Returns None if nothing can be sealed now."""
        self._looked, self._looks_owed = runtime().monotonic(), max(0, self._looks_owed - 1)
        if self._why_not():
            return None
        site, background = self._begin_round(), self._scheduler.background
        try:
            self._assign_jobs(site)
        finally:
            for job in site.assigned:
                background.spawn(self._seal(job))
        if not site.obstacle:
            background.failures.clear(NO_ROOM)
        elif site.alarm and NO_ROOM not in background.failures.current():
            background.failures.note(NO_ROOM, NO_ROOM, site.alarm)
        return site

    def _why_not(self) -> str | None:
        if not self._settings.sealing:
            return "the setting `sealing` is off"
        are_agreed = self._on_duty and self._gateways.siblings_agree()
        if not are_agreed or self._nodes.health().awaiting_disks:
            return "the gateways have yet to agree on the site's disks"
        return None

    @property
    def _cubes(self) -> bool:
        return self._settings.sealing

    def _begin_round(self) -> Round:
        """Every stripe is reviewed when the site's code changes, or the site fills up."""
        view, last = self._catalog.view, self._last_round
        site = Round(view, self._nodes, self._backlog, self._settings, cubes=self._cubes)
        if not last or site.code != last.code or (site.is_full and not last.is_full):
            self._backlog.to_review |= dict.fromkeys(itertools.chain(*view.stripes_of.values()))
        self._last_round = site
        return site

    def _assign_jobs(self, site: Round) -> None:
        site.is_hurried = is_hurried = runtime().monotonic() < self._hurried_until
        self._observe_ingest()
        # Stripes that the order itself made are not hurried, or a rolling window would never end.
        again = list(self._reviewer.due_again(site, self._order if is_hurried else 0))
        due: defaultdict[int, list[Unit]] = defaultdict(list)
        for family, unit in again:
            if site.is_full:  # It goes first and alone, so that no job without room holds it up.
                site.refused_bytes = math.inf
                site.assign(family, [unit])
            else:
                due[family].append(unit)
        followed = set[int]()  # families
        for family, unit in self._closed_volumes():
            due[family].append(unit)
            followed.update([family] if unit.number in site.followed else [])
        for family in sorted(due, key=lambda family: family not in followed):
            self._assign_family(site, family, due[family])
        self._merger.assign_jobs(site, is_hurried=is_hurried)

    def _observe_ingest(self) -> None:
        nodes = self._nodes
        speed = BYTES_A_READ / max(nodes.usual_disk.seconds_a_read, QUICKEST_READ)
        self._backlog.pace.observe(runtime().monotonic(), nodes.ingested(), speed)

    def _closed_volumes(self) -> Iterator[tuple[int, Unit]]:
        view, backlog = self._catalog.view, self._backlog
        staging = view.staging()
        ready = (
            number
            for number in view.unsealed
            if not (volume := view.volumes[number]).writer
            and number not in staging
            and backlog.is_free(number)
            and not self._stays_unsealed(number)
            and volume.fields  # Its `live_fields` may be those of parts that have gone since.
            and backlog.live_fields.get(number, volume.fields)
        )
        for number in itertools.islice(ready, VOLUMES_A_LOOK):
            if number not in backlog.families:
                backlog.families[number] = view.first_variable(number)
            yield backlog.families[number], backlog.unit(number, (number,))

    def _stays_unsealed(self, number: int) -> bool:
        """Nobody reads or repairs released fields, so a volume of only those may fail for good."""
        view, failures = self._catalog.view, self._backlog.setbacks.failures(number)
        return (
            failures >= ALONE_FROM and number in view.unsealed and not len(view.needed_in(number))
        )

    def _assign_family(self, site: Round, family: int, units: list[Unit]) -> None:
        """A family's small volumes wait for its last such job, and so gather."""
        small = []
        for unit in units:
            if self._backlog.setbacks.failures(*unit.volumes) >= ALONE_FROM:
                for number in unit.volumes:
                    site.assign(family, [self._backlog.unit(number, (number,))])
            elif plan.is_small(unit, site.most_bytes, cubes=site.cubes):
                small.append(unit)
            else:
                site.assign(family, [unit])
        while small:
            chosen = plan.fitting(small, site.most_bytes)
            small = small[len(chosen) :]
            site.assign(family, chosen, is_small=not small)

    async def _seal(self, job: SealJob) -> None:
        try:
            kept, leaves_out = await jobs.fields_to_keep(self._catalog, job)
            if kept and leaves_out:  # An older request may still read those fields.
                job.waits_for_readers = True
                await self._requests.outlast(self._catalog.view.index, job.volumes)
                job.waits_for_readers = False
            async with self._turns[job.builder_disk]:  # The waits of many may end together.
                replaced = await jobs.run(self._catalog, self._nodes, self._locator, job, kept)
            if replaced is not None:
                self._note_sealed(job, replaced)
        except CubelakeError as error:
            if job.by_copying and NOT_WHOLE_LAYERS in str(error):
                self._plan_again(job)
            else:
                self._note_failure(job, error)
        finally:
            self._backlog.jobs.remove(job)
            self._backlog.busy.difference_update(job.volumes)
            self._scheduler.reclaim(job.stripe)
        if job.stripe and runtime().monotonic() > self._looked + LOOK_GAP:
            self.look()

    def _plan_again(self, job: SealJob) -> None:
        """Nothing has failed. Fields have expired since the plan, or volumes share a layer."""
        view, backlog = self._catalog.view, self._backlog
        for number in filter(view.volumes.__contains__, job.volumes):
            backlog.note_live(number, int(view.contents(number)[0][:, COUNT].sum()))
        if job.fields == sum(backlog.live_fields.get(number, 0) for number in job.volumes):
            backlog.uncopyable.update(job.volumes)

    def _note_failure(self, job: SealJob, error: CubelakeError) -> None:
        log.warning("%s could not seal volume %d: %s", job.builder.name, job.volumes[0], error)
        self._backlog.setbacks.note(job.volumes, error, 2 * self._settings.heartbeat)
        self._backlog.setbacks.clear_status(filter(self._stays_unsealed, job.volumes))
        self._scheduler.repairs.add(job.volumes)

    def _note_sealed(self, job: SealJob, replaced: dict[int, tuple[str, ...]]) -> None:
        self._strays.trust(job.stripe)
        for number, disks in replaced.items():
            self._backlog.setbacks.forget(number)
            self._backlog.families.pop(number, None)
            self._backlog.uncopyable.discard(number)
            self._strays.left_behind(number, disks)
        self._merger.note_sealed(job)
        self._backlog.review(job.stripe)
