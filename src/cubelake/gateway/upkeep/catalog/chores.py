"""The janitor's small jobs on the catalog."""

import asyncio
import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import (
    AddFacts,
    FindOverdue,
    Forget,
    ListGateways,
    NameHolders,
    NoteEdition,
    WriteOff,
)
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.federation.summaries import Summaries
from cubelake.host.process import Pacer
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Contents, Inventory
from cubelake.runs import spent
from cubelake.runs.record import RunName
from cubelake.runs.spent import Remembered
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.transport import Call
from cubelake.transport.server import Handlers

log = logging.getLogger(__name__)
REST = 50  # times as long as a pass took, so that a large catalog does not slow requests
LONGEST_REST = 600.0
CALL_WAIT = 10.0
DROP_EVERY = 3600.0


async def record_edition(catalog: Replica, gateways: Gateways) -> None:
    if catalog.ready and gateways.editions.is_to_be_recorded():
        await catalog.propose(NoteEdition(gateways.name, gateways.editions.own))


class GatewayList:
    """Tells a rescue who may have acknowledged a change, even if they have left the config."""

    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._config: int | None = None  # the fingerprint of the last one that was listed

    async def keep(self) -> None:
        """It removes others only once for each config, or two gateways might never agree."""
        catalog, gateways = self._catalog, self._gateways
        if catalog.ready:
            listed, config = catalog.view.gateways, gateways.fingerprint
            others = listed if config == self._config else [g.identity for g in gateways.siblings]
            if (wanted := {gateways.identity, *others}) != listed:
                await catalog.propose(ListGateways(sorted(wanted)))
            self._config = config


async def forget_spent_streams(catalog: Replica, gateways: Gateways, summaries: Summaries) -> None:
    """Has the catalog forget the streams that expired longest ago."""
    live = summaries.live_elsewhere() if catalog.ready and gateways.leads() else None
    if live is not None and (names := catalog.view.due_to_be_forgotten(live)):
        await catalog.propose(Forget(names))


async def name_log_holders(catalog: Replica, gateways: Gateways) -> None:
    """Names the holders of the catalog's log, and replaces those that stay silent or leave."""
    if not (catalog.ready and gateways.leads()):
        return
    wanted = catalog.log_replicas.wanted_holders(gateways.config.sites[gateways.site])
    if wanted != list(catalog.view.log_holders) and gateways.siblings_agree():
        await catalog.propose(NameHolders(wanted))
        log.info("the catalog's log is now held by %s", ", ".join(wanted))
    written_off = catalog.log_replicas.wanted_written_off()
    if written_off != sorted(catalog.view.written_off) and gateways.siblings_agree():
        await catalog.propose(WriteOff(written_off))


async def scrub_catalog(catalog: Replica, gateways: Gateways, settings: Settings) -> None:
    """Rereads the embedded catalog, so that damage is found while the nodes can still mend it."""
    await asyncio.sleep(settings.scrub_pause)
    if catalog.ready and gateways.leads():
        began = runtime().monotonic()
        await catalog.scrub()
        await asyncio.sleep(min(REST * (runtime().monotonic() - began), LONGEST_REST))


async def look_for_overdue_steps(catalog: Replica, nodes: Nodes) -> None:
    """Ends a rescue's search for bytes, once no node is silent. See rules/releasing.py."""
    if not (overdue := catalog.view.overdue) or nodes.down():
        return
    known = catalog.view.volumes
    sought = {number: known[number] for number in sorted(overdue.volumes) if number in known}

    async def held_by(node: NodeLink) -> list[int]:
        """Repair may have begun an empty copy."""
        held = set(await node.control.ask(Inventory(), CALL_WAIT))
        return [
            number
            for number, volume in sought.items()
            if volume.spans
            if volume.sealed_in in held
            or (number in held and len(await node.control.ask(Contents(number), CALL_WAIT)))
        ]

    answers = await answers_from([*nodes.all.values()], held_by)
    known = (await catalog.sync()).volumes
    # Bytes that moved meanwhile may have been missed at both nodes.
    has_moved = any(known.get(number) != volume for number, volume in sought.items())
    if all(node in answers for node in nodes.all.values()) and not has_moved:
        await catalog.propose(FindOverdue(sorted(set[int]().union(*answers.values())), is_all=True))


class RecallRun(Call[Remembered]):
    run: RunName


class SpentClaims:
    """Drops this site's claims on steps that the whole lake has forgotten. See runs/spent.py."""

    def __init__(self, catalog: Replica, nodes: Nodes, gateways: Gateways, asker: Asker) -> None:
        self._catalog, self._nodes, self._gateways, self._asker = catalog, nodes, gateways, asker
        self.handlers: Handlers = {RecallRun: self._recall}

    async def drop(self) -> None:
        """It needs every site, so it does nothing while one is silent or in maintenance."""
        if not (self._catalog.ready and self._gateways.leads()):
            return
        view, pacer = self._catalog.view, Pacer()
        if view.maintenance.stage == "over" and not view.sites_in_maintenance:
            for run in view.records_changed_since(-1):
                if view.record(run).claims:
                    await self._drop_of(run)
                await pacer.rest()

    async def _drop_of(self, run: RunName) -> None:
        view, here, asker = self._catalog.view, self._nodes.site, self._asker
        own = spent.own_claims(view.record(run), here)
        if spent.are_spent(own, here, [remembered(view, run)]).any():
            others = await all_of([asker.ask(site, RecallRun(run)) for site in asker.others])
            view = await self._catalog.sync()
            if facts := spent.giving_up(view.record(run), here, [*others, remembered(view, run)]):
                await self._catalog.propose(AddFacts(facts, here, self._nodes.now()))

    async def _recall(self, call: RecallRun, body: memoryview) -> Remembered:
        return remembered(await self._catalog.sync(), call.run)


def remembered(view: View, run: RunName) -> Remembered:
    spans = {(one.begins[0], one.ends[0]) for one in view.streams_by_default_name(run.name)}
    return Remembered(view.record(run).seen, sorted(spans), view.has_forgotten(run))
