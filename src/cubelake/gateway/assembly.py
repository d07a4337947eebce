"""A gateway's parts, put together. Each is handed the few that it uses, here and nowhere else."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from cubelake.catalog.log.creating import CreationOrder
from cubelake.catalog.log.fencing import Tenure
from cubelake.catalog.log.forwarding import Forwarder
from cubelake.catalog.log.freshness import STORE_READ_EVERY
from cubelake.catalog.log.lockout import Lockout
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.supervisor.coordinator import supervisors_of
from cubelake.config import load_config
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.coordinator.admission import Admission
from cubelake.gateway.coordinator.joint_points import JointPoints
from cubelake.gateway.coordinator.judging import Judge
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.federation.nearest import Nearest
from cubelake.gateway.federation.routes import Asker, Routes
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.federation.summarizing import Summarizer
from cubelake.gateway.federation.summary_store import SummaryKeeper
from cubelake.gateway.ingest.committing.commit import Committer
from cubelake.gateway.ingest.committing.restoring import Restorer
from cubelake.gateway.ingest.ingest import Ingest
from cubelake.gateway.ingest.placing.volumes import Volumes
from cubelake.gateway.listing.directory import Directory
from cubelake.gateway.listing.extents import Extents
from cubelake.gateway.locator import Locator
from cubelake.gateway.maintenance.absent_catalog import AbsentCatalog
from cubelake.gateway.maintenance.closing import Closer, only_while_serving
from cubelake.gateway.maintenance.relying import Accounts
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.operations.access import Access
from cubelake.gateway.operations.resume import Resumer
from cubelake.gateway.operations.status import Reporter
from cubelake.gateway.operations.token_list import SPREAD_EVERY, TokenLister
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.gateway.replication.feeds import Means
from cubelake.gateway.replication.grid_files import GridFileComparer
from cubelake.gateway.replication.mirrors import RECORD_EVERY, Mirrors
from cubelake.gateway.replication.source import CopySource
from cubelake.gateway.replication.target import Copier, Drawer
from cubelake.gateway.runs.amending import Amender
from cubelake.gateway.runs.answering import Answerer
from cubelake.gateway.runs.comparing import Comparer
from cubelake.gateway.runs.correction_expiry import Confirmer, Outlaster
from cubelake.gateway.runs.learning import Learner
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries
from cubelake.gateway.runs.mixed_steps import MixedSteps
from cubelake.gateway.runs.owning import Registry
from cubelake.gateway.runs.publishing import Publisher
from cubelake.gateway.runs.reconciling import Reconciler
from cubelake.gateway.runs.relearning import Relearner
from cubelake.gateway.runs.restarting import Restarter
from cubelake.gateway.runs.schedules import Declarer
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions.gathering import Gatherer
from cubelake.gateway.runs.versions.holdings import HoldingsServer
from cubelake.gateway.runs.versions.releasing import Releaser
from cubelake.gateway.runs.versions.whole_steps import RestServer
from cubelake.gateway.runs.versions.withdrawing import Withdrawer
from cubelake.gateway.storage import open_storage
from cubelake.gateway.subscriptions.crowd import Crowd
from cubelake.gateway.subscriptions.cursors import Cursors
from cubelake.gateway.subscriptions.logs import Logs
from cubelake.gateway.upkeep.catalog.chores import (
    DROP_EVERY,
    GatewayList,
    SpentClaims,
    forget_spent_streams,
    name_log_holders,
    record_edition,
    scrub_catalog,
)
from cubelake.gateway.upkeep.catalog.enrolment import enrol_disks
from cubelake.gateway.upkeep.catalog.rereading import reread_stored_fields
from cubelake.gateway.upkeep.catalog.timekeeping import keep_time
from cubelake.gateway.upkeep.janitor import Janitor
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing.orders import SealNow
from cubelake.gateway.usage.counting import SAVE_EVERY, Tally
from cubelake.gateway.usage.reporting import UsageReporter
from cubelake.host.process import Background
from cubelake.membership.gateways import Gateways, Greet, Presence, Recollect
from cubelake.membership.isolation import Isolation
from cubelake.membership.lag import LoopLag
from cubelake.protocol.status import SealProgress, SiteStatus
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.threads import Threads
from cubelake.security.tokens import Identity
from cubelake.transport import Credentials
from cubelake.transport.server import Handlers

log = logging.getLogger(__name__)


class Gateway:
    """Only the HTTP routes and the process know it. Its parts do not."""

    def __init__(self, config_path: Path, name: str) -> None:
        self._config_path, config = config_path, load_config(config_path)
        self.site_name, self.settings = site, settings = config.locate(name).site, config.settings
        self.credentials = credentials = Credentials.of(config, name)
        self.background = background = Background()
        self.metrics = Metrics()
        self.threads = threads = Workshop(settings.threads, "work")
        # Apart, since an upload may wait long for ecCodes, and reads must not queue behind it.
        self._upload_threads = uploading = Threads(settings.threads, "upload")

        # The site, and the other sites.
        catalog, nodes = open_storage(
            config, name, credentials, background, lambda addresses: reader.digests(addresses)
        )
        self.catalog, self.nodes, section = catalog, nodes, config.sites[site]
        self.gateways = gateways = Gateways(config, name, credentials, background, self._greeting)
        self._config_text = b""
        self.is_listening = False  # for clients
        self._reads_fail = False  # of the catalog
        catalog.tenure = self._tenure = Tenure(nodes, config, lambda: gateways.editions.revision)
        catalog.creation = CreationOrder(config, name)
        catalog.lockout = Lockout(catalog.store, catalog.log_replicas, lambda: gateways.siblings)
        gateways.editions.recorded = lambda: catalog.view.editions
        catalog.require_standing = gateways.editions.require_latest
        self.lag = LoopLag(gateways)
        background.is_busy = self.lag.is_crowded
        self.isolation = Isolation(nodes, gateways, settings)
        forwarder = Forwarder(catalog, gateways)
        catalog.forward = forwarder.place
        self.routes = routes = Routes(gateways)
        locator = Locator(catalog, nodes, gateways)
        self.reader = reader = FieldReader(catalog, nodes, locator, self.metrics)
        self.metrics.detours = nodes.waits.detours
        self.summaries = summaries = Summaries(catalog, nodes, gateways, routes, settings)
        self._keeper = SummaryKeeper(summaries, gateways, Path(config.locate(name).section.data))

        # Requests and subscriptions.
        self.admission, self.judge = Admission(), Judge(threads, summaries)
        nearest = Nearest(catalog, gateways, summaries)
        self.coordinator = Shared(routes, threads, self.judge, self.admission, nearest)
        self.joint_points = JointPoints(self.coordinator)
        reads = SiteReads(site, section, catalog, reader, settings, threads)
        extents = Extents(catalog, routes, threads, reads.grid_files)
        self.directory = Directory(catalog, threads, summaries, extents)
        self.metrics.selections = {"plan": reads.plans.outcomes, "verdict": self.judge.outcomes}
        self._logs, self.crowd = Logs(site, catalog, settings, reader), Crowd()
        self._cursors = Cursors(catalog, gateways, routes)

        # Writes.
        self._asker = asker = Asker(routes, settings)
        learner = Learner(catalog, asker, reader, background, self._compare_noted)
        self.spreader = spreader = Spreader(catalog, nodes, gateways, asker, learner.learn)
        self._relearner = Relearner(catalog, gateways, asker, learner.learn)
        comparer = Comparer(catalog, gateways, asker, spreader, reader)
        self.registry = registry = Registry(catalog, nodes, gateways, asker, spreader)
        self.amender, gatherer = Amender(catalog, routes), Gatherer(routes, threads)
        self.withdrawer = Withdrawer(catalog, nodes, gatherer, spreader, threads, settings)
        self.releaser = Releaser(nodes, gatherer, spreader)
        self.publisher = Publisher(catalog, routes, spreader)
        self.restarter = Restarter(catalog, nodes, asker, spreader, reader)
        self._mixed_steps = MixedSteps(catalog, gateways, asker)
        self.declarer = Declarer(catalog, nodes, routes, spreader)
        volumes = Volumes(catalog, nodes, gateways, settings)
        restorer = Restorer(catalog, nodes, locator, volumes)
        outlaster = Outlaster(catalog, asker)
        self._confirmer = Confirmer(catalog, gateways, asker, spreader)
        self.access = Access(catalog, nodes, gateways, routes, credentials)
        self._mirrored = MirrorExpiries(
            nodes.now,
            settings.default_expiry,
            self.access.has_lost_its_rights,
            self.access.as_granted,
        )
        committer = Committer(
            catalog, nodes, reader, comparer, spreader, restorer, outlaster, self._mirrored
        )
        self.ingest = Ingest(
            catalog,
            nodes,
            gateways,
            reader,
            settings,
            uploading,
            background,
            registry,
            summaries,
            volumes,
            committer,
            restorer,
        )
        self.grid_files = grid_files = GridFileComparer(catalog, routes, reads.grid_files)
        drawer = Drawer(catalog, routes, reader, spreader, self.ingest, grid_files)
        self.copier = Copier(routes, drawer)
        self._reconciler = Reconciler(catalog, gateways, routes, reader, comparer)

        # Upkeep and operators.
        self.resumer = Resumer(catalog, nodes, supervisors_of(section, credentials))
        requests = RunningRequests(catalog, gateways, settings)
        self._janitor = Janitor(
            section, catalog, nodes, gateways, locator, reader, requests, settings, background
        )
        self.token_lister = TokenLister(catalog, nodes, gateways, routes, self.access)
        means = Means(
            catalog,
            gateways,
            routes,
            summaries,
            drawer,
            nodes.now,
            self._damaged_volumes,
            self._mirrored,
            nodes.clock.surely_passed,
        )
        self.mirrors = Mirrors(means, asker, background, self.access.has_lost_its_rights)
        folder = Path(config.locate(name).section.data)
        self.tally = Tally(folder, nodes.now, lambda run: catalog.view.published_names(run))
        self.usage = UsageReporter(catalog, gateways, asker, self.tally)
        self._reporter = Reporter(
            section, catalog, nodes, gateways, settings, credentials, background
        )

        self._spent_claims = SpentClaims(catalog, nodes, gateways, asker)
        self.closer = Closer(catalog, routes, asker, reader)
        self.accounts = Accounts(catalog, gateways, routes, asker, self._answering_for)
        routes.answering_for = self.accounts.answering_for
        routes.account_arrives = self.accounts.arrives
        routes.check_account = self.accounts.check_on
        routes.accounts_in_doubt = self.accounts.in_doubt
        reads.accounts = self.accounts.views

        routes.handlers = {
            Greet: self._greet,
            Recollect: catalog.recollect,
            SealNow: self._seal_now,
            **self.token_lister.handlers,
            **self.directory.extents.handlers,
        }
        always = forwarder, spreader, learner, self.access, self._keeper, self.mirrors
        for part in (*always, self.usage, self.accounts, self._spent_claims):
            routes.handlers |= part.handlers
        for serving in (
            reads,
            self._logs,
            self._cursors,
            comparer,
            self.amender,
            self._reconciler,
            self._relearner,
            self._mixed_steps,
            registry,
            self.restarter,
            HoldingsServer(catalog, reader, site, self.mirrors.keep_steps, lambda: asker.others),
            outlaster,
            RestServer(catalog, self._mirrored),
            grid_files,
            self.declarer,
            self.publisher,
            Summarizer(catalog, site),
            CopySource(site, catalog, reader),
        ):
            routes.handlers |= only_while_serving(catalog, site, serving.handlers)

    async def _compare_noted(self, default_name: str) -> None:
        await self._reconciler.compare_noted(default_name)

    def _answering_for(self, site: str, absent: AbsentCatalog) -> Handlers:
        """Returns the handlers of a site in maintenance, which work on its account."""
        catalog, reader = cast(Replica, absent), absent.reader
        routes, asker, spreader, settings = self.routes, self._asker, self.spreader, self.settings
        section, handlers = self.gateways.config.sites[site], Handlers()
        reads = SiteReads(site, section, catalog, reader, settings, self.threads)
        reads.accounts = self.accounts.views
        for part in (
            reads,
            Logs(site, catalog, settings),
            Cursors(catalog, self.gateways, routes),
            Answerer(catalog, asker, reader, site),
            Amender(catalog, routes),
            Registry(catalog, self.nodes, self.gateways, asker, spreader),
            Restarter(catalog, self.nodes, asker, spreader, reader),
            MixedSteps(catalog, self.gateways, asker),
            HoldingsServer(catalog, reader, site),
            Outlaster(catalog, asker),
            RestServer(catalog, self._mirrored),
            Declarer(catalog, self.nodes, routes, spreader),
            Publisher(catalog, routes, spreader),
            Summarizer(catalog, site),
        ):
            handlers |= part.handlers
        return handlers

    def start(self) -> None:
        catalog, nodes, gateways, settings = self.catalog, self.nodes, self.gateways, self.settings
        repeat, beat = self.background.repeat, settings.heartbeat
        self.reload()
        catalog.start(self.background)
        repeat(self._sync, STORE_READ_EVERY if catalog.shortcut else settings.site_deadline / 2)
        repeat(self.isolation.look, beat)
        if catalog.store.is_remote:
            repeat(GatewayList(catalog, gateways).keep, beat)
        repeat(self._logs.follow_catalog, 0)
        self._keeper.load()
        repeat(lambda: self.summaries.keep_fresh(self.background), beat)
        repeat(self._keeper.keep, beat)
        repeat(self.accounts.check, beat)
        repeat(self.closer.finish_returning, beat)
        repeat(self.tally.save, SAVE_EVERY)
        repeat(self._probe_loop, 0)
        repeat(lambda: enrol_disks(catalog, nodes, gateways, settings), 0)
        repeat(lambda: keep_time(catalog, nodes.clock, gateways), beat)
        repeat(lambda: name_log_holders(catalog, gateways), beat)
        if not catalog.store.is_remote:  # etcd's supervisors check their own members.
            repeat(lambda: scrub_catalog(catalog, gateways, settings), 0)
        repeat(self.ingest.volumes.close_unused, beat)
        repeat(lambda: self._janitor.look_around(self.mirrors.keep_steps), beat)
        repeat(self._janitor.checkpoint, beat)
        repeat(self._janitor.finish_rescue, beat)
        repeat(self.reader.cached.refresh, beat)
        repeat(self.reader.demand.sum_up, beat)
        repeat(self._janitor.trim_cached_copies, 10 * beat)
        repeat(self._janitor.copy_popular_shards, beat)
        repeat(self._janitor.rebalance, 4 * beat)
        repeat(self._janitor.give_stripes_zones, 10 * beat, may_last=True)
        repeat(self._janitor.take_stock, settings.scrub_pause)
        repeat(
            lambda: reread_stored_fields(catalog, gateways, self.reader, self._upload_threads), beat
        )
        repeat(lambda: forget_spent_streams(catalog, gateways, self.summaries), 10 * beat)
        repeat(self._spent_claims.drop, DROP_EVERY)
        repeat(self.registry.end_newness, beat)
        repeat(self.access.record_left_groups, beat)
        repeat(self.registry.settle_doubts, 2 * beat)
        repeat(self.spreader.send_changes, 2 * beat)
        repeat(self._relearner.compare_records, 2 * beat)
        repeat(self._cursors.pass_on, 2 * beat)
        repeat(self._reconciler.look_for_rivals, 2 * beat)
        repeat(self._reconciler.check_new_rivals, beat)
        repeat(self._mixed_steps.check_marks, beat)
        repeat(self._reconciler.recheck_rivals, 10 * beat)
        repeat(self._confirmer.confirm_corrections, 2 * beat)
        repeat(self.mirrors.keep_running, beat)
        repeat(self.mirrors.keep_steps_early, 10 * beat)
        repeat(self.mirrors.record_progress, RECORD_EVERY)
        repeat(self._reload_if_behind, beat)
        repeat(lambda: record_edition(catalog, gateways), beat)
        repeat(self.access.spread_revocations, 2 * beat)
        repeat(self.token_lister.spread, SPREAD_EVERY)

    async def stop(self) -> None:
        await self.tally.save()
        self.background.cancel()
        await self.catalog.store.close()

    async def status(self, reader: Identity, is_behind: bool = False) -> SiteStatus:
        status, mirrors = await asyncio.gather(
            self._reporter.status(self._janitor, self.ingest.lag(), reader, is_behind),
            self.mirrors.report(reader),
        )
        status.mirrors, status.longest_mirror_lag = mirrors
        status.maintenance = replace(
            status.maintenance,
            in_doubt=self.accounts.in_doubt(),
            awaited=self.catalog.view.awaited_for(),
            held_bytes=self.catalog.view.held_bytes(self.nodes.now()),
        )
        return status

    def _damaged_volumes(self) -> dict[int, int]:
        return self._janitor.repairer.losses.volumes(self.catalog.view)

    def reload(self) -> int:
        """Takes up all of a changed config but its settings. Returns its fingerprint."""
        config, name = load_config(self._config_path), self.gateways.name
        entry = config.locate(name)
        if (entry.site, entry.role) != (self.site_name, "gateway"):
            raise BadRequest(f"the config no longer has {name} as a gateway of {self.site_name}")
        site = config.sites[self.site_name]
        if site.store != self._tenure.store:
            raise Conflict(
                f"the config puts the catalog in {site.store}, and {name} started with"
                f" {self._tenure.store}. After `cubelake catalog move`, restart it"
            )
        self.access.configure(config, self.background)
        self.nodes.configure(site)
        self.gateways.configure(config)
        return config.fingerprint()

    async def _reload_if_behind(self) -> None:
        """The order to reload may have been missed, or refused for want of a catalog."""
        is_behind = self._tenure.is_contested() or self.gateways.editions.is_outdated
        if is_behind or not (self.catalog.ready and self.gateways.knows_all_nodes()):
            with contextlib.suppress(BadRequest, Conflict, OSError):  # Status shows it.
                if (text := self._config_path.read_bytes()) != self._config_text:
                    self._config_text = text
                    self.reload()

    async def _sync(self) -> None:
        """After a failure it tries without a pause, since other sites stay away until it works."""
        while True:
            with contextlib.suppress(Unavailable):
                await self.catalog.sync()
                break
            self._reads_fail = True
        self._reads_fail = False

    def require_healthy(self) -> None:
        """Raises Unavailable unless this gateway can serve. It waits for nothing."""
        if not all(node.tried.is_set() for node in self.nodes.all.values()):
            raise Unavailable("starting")
        self.catalog.require_working()
        if self.nodes.unnamed():
            raise Unavailable("starting")
        self.gateways.editions.require_latest()
        self.isolation.require_over()

    def _trouble(self) -> str | None:
        try:
            self.require_healthy()
        except Unavailable as error:
            return str(error)
        return None if self.is_listening else "starting"

    async def _probe_loop(self) -> None:
        self.metrics.count_stall(await self.lag.probe())

    async def _seal_now(self, call: SealNow, body: memoryview) -> SealProgress | None:
        self.ingest.volumes.retire_before(call.before)
        await self.catalog.sync()
        return self._janitor.hurry_sealing(call.before)

    def _greeting(self) -> Greet:
        return Greet(self.gateways.name, self.catalog.view.index, self.gateways.editions.own)

    async def _greet(self, call: Greet, body: memoryview) -> Presence:
        catalog = self.catalog
        self.gateways.editions.note(call.caller, call.edition)
        if any(link.name == call.caller for link in self.gateways.siblings):
            catalog.committed_elsewhere = max(catalog.committed_elsewhere, call.index)
        # Only a site's own status uses the janitor's findings, which take a while to sum up.
        sites = self.gateways.by_site
        distant = any(
            link.name == call.caller
            for site in sites.keys() - {self.site_name}
            for link in sites[site]
        )
        # Other sites would wait out a deadline on each call. Siblings still need a janitor.
        is_broken = distant and self._reads_fail
        return Presence(
            incarnation=self.gateways.incarnation,
            ready=catalog.ready and not (is_broken or self.gateways.editions.is_outdated),
            edition=self.gateways.editions.own,
            expiry_limit=self.nodes.clock.surely_passed() if distant else None,
            knows_no_project=catalog.ready and not catalog.view.projects_known,
            is_sure_of_no_project=self.registry.is_sure_of_no_project(),
            trouble=self._trouble(),
            oldest_pin=catalog.oldest_pin(),
            revocations=self.access.fingerprint(),
            repairs_waiting=self._janitor.repairs_waiting,
            repairs_sweeping=self._janitor.repairs_sweeping,
            config=self.gateways.fingerprint,
            intake=self.ingest.intake.rate(),
            unwatched=[] if distant else self._janitor.unwatched,
            applied=(self.catalog.view.generation, self.catalog.view.index),
            losses=None if distant else self._janitor.losses,
            failures=self.background.failures.current(),
            lag=self.lag.seconds(),
            demand=[] if distant else self.reader.demand.recent,
            coverage=None if distant else self._janitor.coverage,
        )
