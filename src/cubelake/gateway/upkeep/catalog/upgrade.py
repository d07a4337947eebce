"""Moves a site to the newest format, once every process of the lake reads it.

Sites share the records of their runs, so none may state a fact that another could not read.
"""

import itertools
import logging
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Upgrade
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.federation.asking import Asker
from cubelake.gateway.maintenance.run_records import pass_record_until
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT
from cubelake.runs import attempts
from cubelake.runs.record import RunName, Versions, is_behind, latest
from cubelake.runtime import runtime
from cubelake.transport import Call
from cubelake.transport.server import Handlers

log = logging.getLogger(__name__)
LOOK_EVERY = 3.0  # seconds, while a site has yet to apply a takeover


def _older_processes(catalog: Replica, nodes: Nodes, gateways: Gateways) -> list[str]:
    """Those of this site that run an older release, or are down and so may come back with one."""
    if catalog.format >= NEWEST_FORMAT:
        return []
    links: list[NodeLink | GatewayLink] = [*gateways.siblings, *nodes.all.values()]
    return [link.name for link in links if link.reads_format < NEWEST_FORMAT]


def site_reads_format(catalog: Replica, nodes: Nodes, gateways: Gateways) -> int:
    return OLDEST_FORMAT if _older_processes(catalog, nodes, gateways) else NEWEST_FORMAT


def _may_be_older(catalog: Replica, nodes: Nodes, gateways: Gateways) -> list[str]:
    """Returns this site's processes and the other sites that may not read the newest format.

    A site that is down may come back with an older release, whatever it last said.
    """
    sites = [
        site
        for site, links in gateways.by_site.items()
        if site != gateways.site
        and not any(
            one.up and one.presence and one.presence.site_reads_format >= NEWEST_FORMAT
            for one in links
        )
    ]
    return _older_processes(catalog, nodes, gateways) + sites


class Takeovers(NamedTuple):
    """What a site knows of one run."""

    run: RunName
    known: Versions  # the stamps up to which its record has takeovers that may hide fields
    applied: Versions | None  # None if the site has no field for them to hide


class ListTakeovers(Call[list[Takeovers] | None]):
    """The reply is None from a site that has moved. That site saw to it that none was left."""

    def needs_format(self) -> int:
        return 6


class ListOlderFacts(Call[list[tuple[RunName, Versions]]]):
    """Asks a site that has moved how far its records with attempts had come by then."""

    def needs_format(self) -> int:
        return 6


def _takeovers_in(view: View) -> Iterator[Takeovers]:
    for record in map(view.record, view.records_changed_since(-1)):
        claims = attempts.replacing(attempts.claims_in(record.claims))
        known = {} if attempts.is_restart(claims).all() else record.urgent
        has_fields = bool(view.streams_by_default_name(record.run.name))
        if known or has_fields:
            yield Takeovers(record.run, known, record.seen if has_fields else None)


def _sites_behind(told: dict[str, list[Takeovers]]) -> list[str]:
    known = defaultdict[RunName, Versions](dict)
    for one in itertools.chain(*told.values()):
        known[one.run] = latest(known[one.run], one.known)
    return [
        site
        for site, own in sorted(told.items())
        if any(one.applied is not None and is_behind(one.applied, known[one.run]) for one in own)
    ]


class Upgrader:
    def __init__(self, catalog: Replica, nodes: Nodes, gateways: Gateways, asker: Asker) -> None:
        self._catalog, self._nodes, self._gateways, self._asker = catalog, nodes, gateways, asker
        self._behind, self._next_look = list[str](), 0.0
        self.handlers: Handlers = {
            ListTakeovers: self._list_takeovers,
            ListOlderFacts: self._list_older_facts,
        }

    def waits_for(self) -> list[str]:
        if self._catalog.format >= NEWEST_FORMAT:
            return []
        older = _may_be_older(self._catalog, self._nodes, self._gateways)
        return older or [f"{site} to apply a takeover" for site in self._behind]

    async def upgrade_when_ready(self) -> None:
        """A gateway with another config may know of processes that this one does not."""
        catalog, gateways = self._catalog, self._gateways
        if not (catalog.ready and catalog.format < NEWEST_FORMAT and gateways.siblings_agree()):
            return
        if not _may_be_older(catalog, self._nodes, gateways) and await self._are_all_applied():
            await catalog.propose(Upgrade(NEWEST_FORMAT))
            log.info("the site now uses format %d", NEWEST_FORMAT)

    async def _are_all_applied(self) -> bool:
        """A takeover of format 5 is a mere claim, which hides nothing at a site in format 6."""
        if not self._asker.others:
            return True
        if runtime().monotonic() < self._next_look:
            return False
        sites = [self._gateways.site, *self._asker.others]
        told = await answers_from(sites, lambda site: self._asker.ask(site, ListTakeovers(), 5.0))
        if moved := [site for site, own in told.items() if own is None]:
            return await self._catch_up_with(moved[0])
        self._behind = _sites_behind({site: own or [] for site, own in told.items()})
        self._next_look = runtime().monotonic() + LOOK_EVERY * bool(self._behind)
        return len(told) == len(sites) and not self._behind

    async def _catch_up_with(self, site: str) -> bool:
        """This site lacks takeovers only if it was restored. While closed it can take no news."""
        here, ask = self._gateways.site, self._asker.ask
        if site == here or self._catalog.view.maintenance.stage in ("stopping", "closed"):
            return True
        try:
            for run, seen in await ask(site, ListOlderFacts(), 5.0):
                view = self._catalog.view
                if view.streams_by_default_name(run.name) and view.record(run).lacks(seen):
                    await pass_record_until(ask, site, here, run, seen)
        except Unavailable:
            self._behind = [here]
            return False
        return True

    async def _list_older_facts(
        self, call: ListOlderFacts, body: memoryview
    ) -> list[tuple[RunName, Versions]]:
        return list((await self._catalog.current()).seen_in_format_5.items())

    async def _list_takeovers(
        self, call: ListTakeovers, body: memoryview
    ) -> list[Takeovers] | None:
        view = await self._catalog.current()
        return None if view.format >= NEWEST_FORMAT else list(_takeovers_in(view))
