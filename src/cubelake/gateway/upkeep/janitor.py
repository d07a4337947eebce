"""Notices what has changed at the site, and starts the work that it calls for.

Every action goes through the catalog's log or is safe to repeat, so nothing
breaks if two gateways do this at once, or if one wakes from a pause.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterable

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Close, Expire
from cubelake.catalog.state.rows import Writer
from cubelake.catalog.view import View
from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.upkeep import decisions
from cubelake.gateway.upkeep.caching import Caching
from cubelake.gateway.upkeep.catalog.checkpointing import Checkpointer
from cubelake.gateway.upkeep.catalog.chores import look_for_overdue_steps
from cubelake.gateway.upkeep.catalog.drains import note_removals
from cubelake.gateway.upkeep.crowding import CrowdingSearch
from cubelake.gateway.upkeep.popularity import Popularity
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.repair import Repairer
from cubelake.gateway.upkeep.sealing import balance
from cubelake.gateway.upkeep.sealing.sealer import Sealer
from cubelake.gateway.upkeep.sealing.zoning import Zoning
from cubelake.gateway.upkeep.second_copies import ShardCopier
from cubelake.gateway.upkeep.standings import Standings
from cubelake.gateway.upkeep.strays import Strays
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.host.process import Background, Pacer
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.placement import SiteHealth
from cubelake.placement.health import WAITED_FOR
from cubelake.protocol.status import Coverage, Losses, SealProgress
from cubelake.runtime import runtime

SHORT_A_LOOK = 200
ORPHAN_WAIT = 3.0  # a new gateway's volume can be seen before its heartbeat is


class Janitor:
    def __init__(
        self,
        section: SiteConfig,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        locator: Locator,
        reader: FieldReader,
        requests: RunningRequests,
        settings: Settings,
        background: Background,
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._locator, self._settings, self._background = locator, settings, background
        self.scheduler = scheduler = Scheduler(catalog, len(section.disks()), background)
        self._requests = requests
        self._caching = Caching(catalog, nodes, reader.cached, settings.cache_rules(nodes.site))
        self._popularity, self._demand = Popularity(), reader.demand
        self._copier = ShardCopier(
            catalog, nodes, locator, reader.cached, settings.cached_share, background
        )
        strays = Strays(catalog, nodes, locator, requests, scheduler, self._caching)
        self.sealer = Sealer(
            catalog, nodes, gateways, locator, requests, settings, scheduler, strays
        )
        self.reclaimer = Reclaimer(catalog, nodes, locator, requests, scheduler, strays)
        self.repairer = Repairer(
            catalog, nodes, gateways, locator, reader, requests, scheduler, strays
        )
        self._crowding = CrowdingSearch(nodes, locator, self.repairer, background)
        self._zoning = Zoning(catalog, nodes, locator)
        self._view: View | None = None
        self._standings = Standings(nodes)
        self._unasked: set[str] = set()  # disks whose nodes have not said what they need
        self._asking: set[str] = set()
        self._orphans: dict[Writer, float] = {}
        self._unseen_volume = 0  # the first that was opened since the last look
        self._unseen_entry = 0
        self._open: set[int] = set()  # volumes, at the last look
        self._unchecked: set[int] = set()  # volumes that have closed since
        self._seal_order = 0  # the latest
        self._expired_at_order: set[int] = set()  # volumes that the sealer has yet to hear of
        self._lake, self._log_copies = "", 0
        self._was_idle, self._next_rebalance = False, 0.0
        self._checkpointer = Checkpointer(catalog, nodes)

    async def look_around(self, before_expiry: Callable[[], Awaitable[None]]) -> None:
        if not self._on_duty:
            self._view = None
            self._unchecked.clear()
            self._crowding.stand_down()
            self.sealer.stand_down()
            self.repairer.stand_down()
            self.scheduler.clear()
            return
        view = self._catalog.view if self._catalog.fresh_index else await self._catalog.sync()
        if view is not self._view:
            self._take_over(view)
        await self._watch_nodes(view)
        self._crowding.look(view)
        self.repairer.survey.look()
        await self._watch_volumes(view)
        if self._gateways.siblings_agree():
            await note_removals(self._catalog, self._nodes)
        await self._close_orphans(view)
        self.sealer.look()
        now = self._nodes.clock.surely_passed()
        await self._requests.drop_lapsed_snapshots(now)
        if now is not None:
            for record in decisions.expiry(view, now, self._settings.abandon_after):
                if isinstance(record, Expire):
                    await before_expiry()
                await self._catalog.propose(record)

    def hurry_sealing(self, before: int) -> SealProgress | None:
        if not (self._on_duty and self._view is self._catalog.view):
            return None
        progress, reclaims = self.sealer.hurry(before), self.scheduler.reclaims
        if before > self._seal_order:
            shrunk = self._catalog.view.shrunk_since(self._unseen_entry)
            self._seal_order, self._expired_at_order = before, reclaims.queued().union(shrunk)
            reclaims.add(shrunk)
        progress.waiting += len(self._expired_at_order)  # Their stripes may be due again.
        self._expired_at_order &= reclaims.queued()
        progress.waiting += len(self._unasked & self._nodes.answering(self._unasked).keys())
        progress.waiting += len(self._asking)  # Their disks may have copies that are replaced.
        return progress

    async def rebalance(self) -> None:
        """Only while nothing needs repair, and the last round's shards have left their disks."""
        repairer = self.repairer
        is_idle = not (
            repairer.stripes.moves or len(self.scheduler.repairs) or len(self.scheduler.strays)
        )
        if is_idle:
            repairer.stripes.load.forget()
        was_idle, self._was_idle = self._was_idle, is_idle  # Heartbeats have brought the new sizes.
        is_due = was_idle and runtime().monotonic() >= self._next_rebalance
        is_settled = self._view is self._catalog.view and self._gateways.siblings_agree()
        if is_idle and is_due and is_settled:
            self._next_rebalance = runtime().monotonic() + self._settings.scrub_pause
            for number, giver, taker in balance.moves(self._catalog.view, self._nodes.health()):
                repairer.stripes.moves[number], self._was_idle = (giver, taker), False
                self._next_rebalance = 0.0
            self.scheduler.repairs.add(list(repairer.stripes.moves))

    async def finish_rescue(self) -> None:
        view = self._view
        if view and view.maintenance.stage == "over" and self._gateways.siblings_agree():
            await look_for_overdue_steps(self._catalog, self._nodes)

    async def trim_cached_copies(self) -> None:
        if self._view:
            await self._caching.trim()
        else:
            self._caching.stand_down()

    async def copy_popular_shards(self) -> None:
        """Every gateway learns what is popular, so that the next janitor knows it too."""
        told = (link.presence for link in self._gateways.siblings if link.up)
        for demand in self._demand.recent, *(one.demand for one in told if one):
            self._popularity.learn(demand)
        if self._view:
            await self._copier.look(self._popularity)
        else:
            self._copier.stand_down()

    @property
    def coverage(self) -> Coverage | None:
        return self._copier.coverage

    async def give_stripes_zones(self) -> None:
        if self._view:
            await self._zoning.catch_up()

    async def checkpoint(self) -> None:
        if self._view:
            await self._checkpointer.take_if_due()

    @property
    def repairs_waiting(self) -> int:
        owes_checkpoint = self._view is not None and self._checkpointer.is_owed
        owes_search = self._view is not None and self._crowding.is_owed
        return len(self.scheduler.repairs) + len(self._asking) + owes_checkpoint + owes_search

    @property
    def losses(self) -> Losses:
        return self.repairer.losses.summary(self._catalog.view)

    @property
    def repairs_sweeping(self) -> int:
        return self.scheduler.repairs.sweeping

    @property
    def unwatched(self) -> list[str]:
        """Nodes whose repairs cannot be in the queue: out of reach, or changed since the look."""
        if not self._on_duty:
            return []
        nodes = self._nodes
        if self._view is not self._catalog.view:
            return list(nodes.all)
        unseen = nodes.holding({*self._unasked, *self._standings.changed(self._catalog.view)})
        return sorted({node.name for node in (*nodes.down(), *nodes.unnamed(), *unseen)})

    @property
    def _on_duty(self) -> bool:
        return self._catalog.ready and self._gateways.leads()

    async def take_stock(self) -> None:
        """A deletion can be lost, or undone by a late copy, with no change that is noticed."""
        nodes = self._nodes
        for disk, node in nodes.answering(nodes.by_disk if self._view else ()).items():
            with contextlib.suppress(Unavailable):
                await self.reclaimer.take_stock(disk, node)

    def _take_over(self, view: View) -> None:
        """The catalog shows some of what the last janitor left undone, and nodes know the rest."""
        self._view, self._standings = view, Standings(self._nodes)
        self._unseen_volume, self._unseen_entry = view.next_volume, view.index + 1
        self._open = set(view.open_volumes)
        self.repairer.short |= dict.fromkeys(view.volumes)
        self._background.spawn(self._find_expired(view))
        self.sealer.take_over()
        self.scheduler.reclaims.add(view.empty_stripes())
        for holders, some in view.by_holders.items():
            if holders != self._nodes.copies:
                self.scheduler.repairs.add(some, urgent=True)

    async def _find_expired(self, view: View) -> None:
        pacer = Pacer()
        for numbers in view.volumes_with_expired_steps():
            for number in numbers:
                self.scheduler.reclaim(number)
            await pacer.rest()

    async def _watch_nodes(self, view: View) -> None:
        nodes, repairs, pacer = self._nodes, self.scheduler.repairs, Pacer()
        if view.lake != self._lake:  # A starting gateway finds it in the checkpoint.
            self._lake = view.lake
            self._checkpointer.owed += 1
        if nodes.log_copies != self._log_copies:  # Earlier entries have only the earlier number.
            self._log_copies = nodes.log_copies
            self._checkpointer.owed += 1
        health, has_left = nodes.health(), False
        for disk, standing in self._standings.changed(view).items():
            before = self._standings.note(disk, standing)
            self._checkpointer.owed += 1
            self._next_rebalance = 0.0
            # A disk that has only just fallen silent calls for nothing yet.
            if standing.leaving or (before and standing.session):
                repairs.add(view.volumes_on[disk], urgent=standing.leaving)
            elif standing.absent:
                repairs.add(await self._endangered(view.volumes_on[disk], health), urgent=True)
            has_left |= standing.leaving or standing.absent
            if standing.session:
                if before:
                    self.scheduler.reclaims.add(view.volumes_on[disk])
                self._unasked.add(disk)
            await pacer.rest()
        if has_left:
            repairs.order_by(
                lambda number: decisions.safety(
                    number, self._locator.layout_of(number), health.names_up
                )
            )
        for disk, node in nodes.answering(sorted(self._unasked - self._asking)).items():
            self._unasked.remove(disk)
            self._asking.add(disk)
            self._background.spawn(self._ask_what_is_due(disk, node))
        for node in nodes.damaged():
            damaged = node.damaged_among(view.volumes_on.get(nodes.disk_of(node) or "", ()))
            repairs.add([number for number in damaged if number not in repairs], urgent=True)

    async def _endangered(self, numbers: Iterable[int], health: SiteHealth) -> list[int]:
        found, pacer = [], Pacer()
        for number in sorted(numbers):
            if (layout := self._locator.layout_of(number)) and health.endangers(layout):
                found.append(number)
            await pacer.rest()
        return found

    async def _ask_what_is_due(self, disk: str, node: NodeLink) -> None:
        try:
            absent = await self.reclaimer.take_stock(disk, node)
            unsettled = sorted(await self.reclaimer.unsettled(node), reverse=True)
        except Unavailable:
            self._unasked.add(disk)
        else:
            self.scheduler.repairs.add(absent, urgent=True)
            # A stripe that holds no volume yet, or any more, is not meant to have its shards.
            self.repairer.survey.note_absent(disk, absent - {*self._catalog.view.empty_stripes()})
            self.scheduler.repairs.add(unsettled)  # the newest first, which an old disk would lack
            volumes = self._catalog.view.volumes
            never_written = [n for n in absent if n in volumes and not volumes[n].fields]
            self.scheduler.reclaims.add([*never_written, *unsettled])
        finally:
            self._asking.remove(disk)

    async def _watch_volumes(self, view: View) -> None:
        opened = range(self._unseen_volume, view.next_volume)
        stripes = {n for n in opened if n in view.volumes and view.volumes[n].stripe}
        self.scheduler.reclaims.add(sorted(stripes))  # in case that another janitor began them
        closed = self._open.union(opened) - view.open_volumes - stripes
        shrunk = view.shrunk_since(self._unseen_entry)
        self._unseen_volume, self._unseen_entry = view.next_volume, view.index + 1
        self._open = set(view.open_volumes)
        self._unchecked |= closed
        self.repairer.short |= dict.fromkeys(opened)
        self.scheduler.repairs.add(self.repairer.repaired_while_open - view.open_volumes)
        self.repairer.repaired_while_open &= view.open_volumes
        pacer = Pacer()
        for number in sorted(closed.union(shrunk)):
            self.scheduler.reclaim(number)
            await pacer.rest()
        health = self._nodes.health()
        for number in sorted(stripes):  # Its disks may have been chosen before one began to leave.
            if (layout := self._locator.layout_of(number)) and decisions.is_short(layout, health):
                self.scheduler.repairs.add([number], urgent=True)
        if self._unchecked:
            self._check_closed(health)
        if self.repairer.short:
            self._look_for_room(health)

    def _check_closed(self, health: SiteHealth) -> None:
        """Once for each volume, so that its nodes can tell a later janitor that it is whole."""
        # Repair would replace a disk that has only just failed the write that closed the volume.
        shunned = {disk.name for disk in health.up() if not disk.writable}
        layouts = {number: self._locator.layout_of(number) for number in sorted(self._unchecked)}
        due = [n for n, layout in layouts.items() if not layout or shunned.isdisjoint(layout.disks)]
        self._unchecked.difference_update(due)
        self.scheduler.repairs.sweep(due)

    def _look_for_room(self, health: SiteHealth) -> None:
        """For a few of the volumes that are short of disks, in turn."""
        short, repairs = self.repairer.short, self.scheduler.repairs
        crowded = self.repairer.losses.crowded
        spare = {disk.name for disk in health.up() if disk.free and not disk.draining}
        for _ in range(min(len(short), SHORT_A_LOOK)):
            number, _ = short.popitem(last=False)
            layout = self._locator.layout_of(number)
            crowded.discard(number)
            if layout and decisions.is_short(layout, health):
                short[number] = None
                if health.is_crowded(layout):
                    crowded.add(number)
                if spare.difference(layout.disks) and number not in repairs:
                    repairs.add([number], urgent=True)
            elif layout and health.is_crowded(layout):  # It is too wide for repair to spread it.
                short[number] = None
                crowded.add(number)
                self.scheduler.sealing.review(number)
            elif layout and health.is_doubled(layout):  # It waits for a domain to return.
                short[number] = None

    async def _close_orphans(self, view: View) -> None:
        """Volumes whose writer is gone. Closing them frees its half steps."""
        now = runtime().monotonic()
        writers = {(self._gateways.name, self._gateways.incarnation)} | {
            (link.name, link.presence.incarnation)
            for link in self._gateways.siblings
            if link.presence and link.silent_for() < min(self._settings.repair_after, WAITED_FOR)
        }
        self._orphans = {w: self._orphans.get(w, now) for w in view.opened_by if w not in writers}
        gone = [writer for writer, since in self._orphans.items() if now - since > ORPHAN_WAIT]
        if due := [number for writer in gone for number in view.opened_by[writer]]:
            await self._catalog.propose(Close(due))
