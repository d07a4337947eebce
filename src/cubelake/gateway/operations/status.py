"""The site's health, for operators."""

import asyncio
import contextlib
from collections.abc import Container

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.supervisor.coordinator import statuses, supervisors_of
from cubelake.catalog.view import View
from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.staged import project_staged_for, waiting_bytes
from cubelake.gateway.upkeep.janitor import Janitor
from cubelake.host.process import Background
from cubelake.membership.gateways import PARTNERS, GatewayLink, Gateways, Presence
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.placement.sealed import site_code
from cubelake.protocol.status import (
    CatalogStatus,
    Coverage,
    FailingJob,
    LinkStatus,
    Losses,
    MaintenanceStatus,
    MemberStatus,
    NodeStatus,
    ProjectUse,
    SiteStatus,
)
from cubelake.runtime import runtime
from cubelake.security import tls
from cubelake.security.tokens import Identity, is_member
from cubelake.transport import Credentials

CATALOG_WAIT = 1.0
STEPS_FORECAST_AFRESH = 50_000
FORECAST_KEPT = 300.0  # seconds, for more steps than that


def project_use(view: View, project: str) -> ProjectUse:
    simulations = view.count_by_project().get(project, 0)
    use = view.use_of(project) + waiting_bytes(view, project)
    return ProjectUse(project, use, view.quotas.get(project), simulations)


def _maintenance(view: View) -> MaintenanceStatus:
    stage, accounts = view.maintenance.stage, view.accounts
    sizes = {site: sum(map(len, accounts[site].pieces)) for site in view.sites_in_maintenance}
    return MaintenanceStatus(None if stage == "over" else stage, sizes)


def _worst_losses(janitors: list[Janitor | Presence]) -> Losses:
    known = [one.losses for one in janitors if one.losses]
    return max(known, key=lambda one: (one.fields, one.faulty_copies))


def _projects(view: View, only: Container[str] | None) -> list[ProjectUse]:
    names = sorted(view.count_by_project().keys() | view.quotas.keys())
    return [project_use(view, name) for name in names if only is None or name in only]


class Reporter:
    def __init__(
        self,
        section: SiteConfig,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        settings: Settings,
        credentials: Credentials,
        background: Background,
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._settings, self._background = settings, background
        self._forecast: float | None = None  # of when the site will be full
        self._forecast_until = 0.0
        self._own_ends = tls.certificate_ends(gateways.config, gateways.name)
        self._supervisors = supervisors_of(section, credentials)

    async def status(
        self, janitor: Janitor, ingest_lag: float, reader: Identity, is_behind: bool
    ) -> SiteStatus:
        available, members, _ = await asyncio.gather(
            self._catalog_answers(is_behind), self._members(), self._refresh_links()
        )
        view, now, last_step = self._catalog.view, self._nodes.now(), self._catalog.last_step
        view = view.narrowed(reader.sees)
        manages = reader.role == "admin" and reader.site in (None, self._gateways.site)
        presences = [link.presence for link in self._gateways.siblings if link.up and link.presence]
        janitors: list[Janitor | Presence] = [janitor, *presences]
        disks = {node: disk for disk, node in self._nodes.by_disk.items()}
        missing = view.missing_copies({d for n, d in disks.items() if n.up}, self._nodes.copies)
        missing += self._catalog.log_replicas.missing_copies()
        staying = {disk for node, disk in disks.items() if node.name not in view.draining}
        live, unsealed = view.live_bytes(), self._catalog.view.unsealed_bytes()
        losses, (end, holder) = _worst_losses(janitors), self._first_certificate_end()
        return SiteStatus(
            site=self._gateways.site,
            gateway=self._gateways.name,
            time=now,
            catalog=self._catalog_status(view, reader, members, available=available),
            nodes=[self._node(node, disks.get(node), now) for node in self._nodes.all.values()],
            links=self._links(),
            missing_copies=missing + losses.faulty_copies,
            repairs_waiting=self._repairs_waiting(janitors),
            repairs_sweeping=sum(one.repairs_sweeping for one in janitors),
            since_last_step=None if last_step is None else runtime().monotonic() - last_step,
            ingest_lag=ingest_lag,
            copies=self._nodes.copies,
            certificate_end=end,
            certificate_holder=holder,
            clock_jump=note.jump if (note := self._nodes.clock.judged()) else 0.0,
            lost_fields=losses.fields,
            lost_streams=list(filter(view.simulation, losses.streams))
            if view.closed
            else losses.streams,
            failing_jobs=self._failing_jobs(discreet=not manages and bool(view.closed)),
            projects=_projects(view, None if manages else reader.projects),
            intake=view.intake(now),
            maintenance=_maintenance(view),
            second_copies=next((one.coverage for one in janitors if one.coverage), Coverage()),
            full_at=self._full_at(now),
            live_bytes=live,
            unsealed_bytes=min(unsealed, live),
            unsealed_share=min(1.0, unsealed / max(1, live)),
            least_parity=view.least_parity(),
            shards_to_drain=view.most_shards_on(view.volumes_on.keys() - staying),
            code=site_code(self._nodes.health(), self._nodes.copies)
            if self._settings.sealing
            else None,
        )

    def _catalog_status(
        self, view: View, reader: Identity, members: list[MemberStatus], *, available: bool
    ) -> CatalogStatus:
        return CatalogStatus(
            available=available,
            index=view.index,
            checkpoint=self._catalog.checkpointed,
            streams=view.count_streams(),
            live_steps=view.count_live_steps(),
            pending_steps=sum(is_member(reader.sees, project_staged_for(s)) for s in view.staged),
            volumes=len(view.volumes),
            members=members,
            format=self._catalog.format,
            lake=view.lake or None,
            log_holders=[node.name for node in self._catalog.log_replicas.holders()],
            written_off=sorted(self._catalog.view.written_off),
            streams_to_reread=len(view.unread),
            trouble=None if available else self._catalog.trouble,
        )

    def _repairs_waiting(self, janitors: list[Janitor | Presence]) -> int:
        """Each node that is up, but that no janitor has looked at yet, counts as one.

        So does each disk that is yet to become a holder of the log.
        """
        up = {node.name for node in self._nodes.up()}
        unwatched = sum(len(up.intersection(one.unwatched)) for one in janitors)
        site = self._gateways.config.sites[self._gateways.site]
        wanted = up.intersection(self._catalog.log_replicas.wanted_holders(site))
        for_log = len(wanted.difference(self._catalog.view.log_holders)) + len(self._nodes.blank())
        return sum(one.repairs_waiting for one in janitors) + unwatched + for_log

    def _links(self) -> list[LinkStatus]:
        """Leaves out a silent gateway of another site, if that site has enough others."""
        gateways = self._gateways
        return [
            self._link(site, link)
            for site, links in gateways.by_site.items()
            for link in links
            if link.serving or site == gateways.site or len(gateways.partners(site)) < PARTNERS
        ]

    def _full_at(self, now: float) -> float | None:
        """A new byte of GRIB is taken to need as much disk as those held do, on average.

        Flash adds no room, and what it holds has yet to go onto the other disks.
        """
        view, nodes = self._catalog.view, self._nodes
        if view.count_live_steps() > STEPS_FORECAST_AFRESH and now < self._forecast_until:
            return self._forecast
        up = nodes.up()
        free = sum(n.free for n in up if not n.is_flash and n.name not in view.draining)
        stored = {node: node.vitals.used - node.vitals.aside for node in up if node.vitals}
        free = max(0, free - sum(size for node, size in stored.items() if node.is_flash))
        used, held = sum(stored.values()), view.live_bytes()
        growth = max(used / held, 1.0) if held and used else nodes.copies
        self._forecast = view.full_at(now, free / growth) if up else None
        self._forecast_until = now + FORECAST_KEPT
        return self._forecast

    def _failing_jobs(self, *, discreet: bool) -> list[FailingJob]:
        """With `discreet` the errors are left out, since one may name any simulation."""
        failures = {self._gateways.name: self._background.failures.current()}
        failures |= {
            g.name: g.presence.failures for g in self._gateways.siblings if g.up and g.presence
        }
        failures |= {node.name: node.vitals.failures for node in self._nodes.up() if node.vitals}
        return [
            FailingJob(name, job, "an admin can see why" if discreet else error)
            for name, own in failures.items()
            for job, error in own.items()
        ]

    async def _catalog_answers(self, is_behind: bool) -> bool:
        """A second wait would make the answer too late for a scrape."""
        if is_behind:
            return False
        try:
            async with asyncio.timeout(CATALOG_WAIT):
                await self._catalog.sync()
        except (Unavailable, TimeoutError):
            return False
        return True

    async def _refresh_links(self) -> None:
        """A gateway that has started since the last heartbeat must not be shown as down."""
        gateways = self._gateways
        sites = [
            s
            for s in gateways.by_site
            if s == gateways.site or len(gateways.partners(s)) < PARTNERS
        ]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CATALOG_WAIT):
                await asyncio.gather(*map(gateways.look_for_starts, sites))

    def _first_certificate_end(self) -> tuple[float | None, str | None]:
        """Of all that the site's processes have loaded, and whose that is."""
        ends = [(end, holder) for holder, end in self._own_ends.items()]
        nodes = dict.fromkeys(disk.machine or disk for disk in self._nodes.all.values())
        for peers in nodes, self._gateways.siblings, self._supervisors:
            ends += [(end, peer.name) for peer in peers if (end := peer.certificate_end)]
        return min(ends) if ends else (None, None)

    async def _members(self) -> list[MemberStatus]:
        answers = await statuses(self._supervisors)
        return [
            MemberStatus(peer.name, heard.serving and heard.audited, heard.note)
            if heard
            else MemberStatus(peer.name, False, "it does not answer")
            for peer, heard in zip(self._supervisors, answers, strict=True)
        ]

    def _link(self, site: str, link: GatewayLink) -> LinkStatus:
        agrees = link.agrees_on(self._gateways.fingerprint)
        return LinkStatus(site, link.name, link.serving, link.round_trip, agrees)

    def _node(self, node: NodeLink, disk: str | None, now: float) -> NodeStatus:
        view, vitals = self._catalog.view, node.vitals
        placed = view.volumes_on.get(disk or "", ())
        return NodeStatus(
            name=node.name,
            up=node.up and disk is not None,
            domain=node.section.domain or node.domain,
            draining=node.name in view.draining,
            volumes=len(placed),
            used_bytes=vitals.used if vitals else 0,
            free_bytes=node.free,
            damaged_volumes=len(node.damaged_among(placed)),
            clock_offset=runtime().monotonic() + node.clock_lead - now if node.up else 0.0,
            counters=vitals.counters if vitals else {},
            trouble=None if node.up else node.trouble,
            disk=disk,
            refused=node.refusal if node.reported else None,
            aside_bytes=vitals.aside if vitals else 0,
            held_volumes=vitals.held if vitals else 0,
            unfit_file_system=vitals.unfit if vitals else None,
            since_heard=runtime().monotonic() - node.heard,
            node=node.section.name if node.machine else None,
            flash=node.is_flash,
        )
