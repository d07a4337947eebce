"""A gateway's parts, put together."""

import asyncio
from pathlib import Path

from cubelake.gateway.coordinator.admission import Admission
from cubelake.gateway.coordinator.judging import Judge
from cubelake.gateway.following.logs import Logs
from cubelake.gateway.listing.directory import Directory
from cubelake.gateway.operations.access import Access
from cubelake.gateway.operations.status import Reporter
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.gateway.simulations.amending import Amender
from cubelake.gateway.simulations.comparing import Comparer
from cubelake.gateway.simulations.reconciling import Reconciler
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.enrolment import enrol_disks
from cubelake.gateway.upkeep.forgetting import forget_spent_streams
from cubelake.gateway.upkeep.janitor import Janitor
from cubelake.gateway.upkeep.rereading import reread_stored_fields
from cubelake.gateway.upkeep.sealing.orders import SealNow
from cubelake.gateway.upkeep.upgrade import upgrade_when_ready
from cubelake.gateway.writing.ingest import Ingest
from cubelake.host.process import until_tick
from cubelake.membership.gateways import Greet, Presence, Recollect
from cubelake.protocol.formats import NEWEST_FORMAT
from cubelake.protocol.status import SealProgress, SiteStatus
from cubelake.runtime import runtime
from cubelake.security.tokens import Identity

PROBE_PAUSE = 0.25


class Gateway:
    def __init__(self, config_path: Path, name: str) -> None:
        self.site = site = Site(config_path, name)
        self.access = Access(site)
        self.federation = Summaries(site)
        self.directory = Directory(site, self.federation)
        self.judge = Judge(site, self.federation)
        self.admission = Admission()
        self.comparer = Comparer(site)
        self.amender = Amender(site)
        self.ingest = Ingest(site, self.comparer, self.federation)
        self._reconciler = Reconciler(site, self.comparer)
        self._reads = SiteReads(site)
        self._logs = Logs(site)
        self._janitor = Janitor(site)
        self._reporter = Reporter(site)
        self.metrics = site.metrics
        site.handlers |= {Greet: self._greet, Recollect: site.catalog.recollect}
        site.handlers[SealNow] = self._seal_now

    def start(self) -> None:
        site, beat = self.site, self.site.settings.heartbeat
        site.reload()
        site.catalog.start(site.background)
        site.background.repeat(site.catalog.sync, site.settings.site_deadline / 2)
        site.background.repeat(self._logs.follow_catalog, 0)
        site.background.repeat(self.federation.keep_fresh, 0)
        site.background.repeat(self._probe_loop, 0)
        site.background.repeat(lambda: enrol_disks(site), 0)
        site.background.repeat(self.ingest.volumes.close_unused, beat)
        site.background.repeat(self._janitor.look_around, beat)
        site.background.repeat(self._janitor.checkpoint, beat)
        site.background.repeat(self._janitor.rebalance, 4 * beat)
        site.background.repeat(self._janitor.take_stock, site.settings.scrub_pause)
        site.background.repeat(lambda: upgrade_when_ready(site), beat)
        site.background.repeat(lambda: reread_stored_fields(site), beat)
        site.background.repeat(lambda: forget_spent_streams(site), 10 * beat)
        site.background.repeat(self._reconciler.hear_of_restarts, 4 * beat)
        site.background.repeat(self._reconciler.look_for_rivals, 2 * beat)
        site.background.repeat(self._reconciler.recheck_rivals, 10 * beat)
        site.background.repeat(site.reload_if_behind, 10 * beat)
        site.background.repeat(self.access.spread_revocations, 2 * beat)

    async def stop(self) -> None:
        self.site.background.cancel()
        await self.site.store.close()

    async def status(self, reader: Identity) -> SiteStatus:
        return await self._reporter.status(self._janitor, self.ingest.lag(), reader)

    async def _probe_loop(self) -> None:
        pause = until_tick(PROBE_PAUSE)
        due = runtime().monotonic() + pause
        await asyncio.sleep(pause)
        self.metrics.count_stall(max(0.0, runtime().monotonic() - due))

    async def _seal_now(self, call: SealNow, body: memoryview) -> SealProgress | None:
        self.ingest.volumes.retire_before(call.before)
        await self.site.catalog.sync()
        return self._janitor.hurry_sealing(call.before)

    async def _greet(self, call: Greet, body: memoryview) -> Presence:
        catalog = self.site.catalog
        if any(link.name == call.caller for link in self.site.gateways.siblings):
            catalog.committed_elsewhere = max(catalog.committed_elsewhere, call.index)
        return Presence(
            incarnation=self.site.incarnation,
            ready=catalog.ready,
            oldest_pin=catalog.oldest_pin(),
            revocations=self.access.fingerprint(),
            repairs_waiting=self._janitor.repairs_waiting,
            repairs_sweeping=self._janitor.repairs_sweeping,
            config=self.site.config_fingerprint,
            intake=self.ingest.intake.rate(),
            unwatched=self._janitor.unwatched,
            reads_format=NEWEST_FORMAT,
            applied=(self.site.view.generation, self.site.view.index),
            losses=self._janitor.losses,
            failures=self.site.background.failures.current(),
        )
