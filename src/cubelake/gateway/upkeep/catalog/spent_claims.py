"""Drops this site's claims on steps that the whole lake has forgotten. See runs/spent.py."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts
from cubelake.catalog.view import View
from cubelake.gateway.federation.asking import Asker
from cubelake.host.process import Pacer
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.runs import spent
from cubelake.runs.record import RunName
from cubelake.runs.spent import Remembered
from cubelake.scheduling.tasks import all_of
from cubelake.transport import Call
from cubelake.transport.server import Handlers

DROP_EVERY = 3600.0


class RecallRun(Call[Remembered]):
    run: RunName


class SpentClaims:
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
