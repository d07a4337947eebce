"""Brings a gateway's catalog up to date for a read, by asking its siblings and not the store.

A change is acknowledged only by a gateway that has applied it, and a gateway that starts is ready
only once it has read the store. So whoever has all that each of the site's gateways has applied
has every acknowledged change. No clock is involved. In any doubt, the store is read instead.
"""

import asyncio
import math

from cubelake.catalog.eras import Mark
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.hedging import Hedging, first_of
from cubelake.flow.tasks import all_of
from cubelake.gateway.site import Site
from cubelake.membership.gateways import GatewayLink
from cubelake.runtime import runtime
from cubelake.transport import Call

STORE_AFTER = Hedging(0.02)  # a sibling that is paused or busy costs this much
STRANGER_FOR = 60.0  # after its last heartbeat


class AskNews(Call[list[bytes] | None]):
    """The entries that a gateway has applied after the mark. None if it cannot vouch for them."""

    generation: int
    mark: Mark
    config: int  # its fingerprint, so that both know the same gateways


class Freshness:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._asking = asyncio.Lock()
        self._begun = self._finished = 0  # rounds
        self._stranger_heard = -math.inf
        site.handlers[AskNews] = self._tell

    def note_greeting(self, caller: str) -> None:
        """A gateway that is not in the config, yet or any more, may acknowledge changes too."""
        known = (link.name for links in self._site.gateways.by_site.values() for link in links)
        if caller and caller not in known:
            self._stranger_heard = runtime().monotonic()

    async def current(self) -> View:
        """The view, with every change that was acknowledged before this call."""
        site, catalog = self._site, self._site.catalog
        if site.config.sites[site.name].members:
            if self._can_vouch():
                return await first_of([self._from_siblings, catalog.sync], STORE_AFTER)
        elif catalog.is_current():  # The embedded store is quicker to read than a sibling.
            catalog.note_current(runtime().monotonic())
            return catalog.view
        return await catalog.sync()

    def _can_vouch(self) -> bool:
        catalog, now = self._site.catalog, runtime().monotonic()
        return (
            catalog.ready
            and catalog.format >= 2
            and now - catalog.store_read_at < self._site.settings.site_deadline
            and now - self._stranger_heard > STRANGER_FOR
        )

    async def _from_siblings(self) -> View:
        """One round serves everyone who asked before it began."""
        site, earlier = self._site, self._begun
        async with self._asking:
            if self._finished <= earlier:
                self._begun = own = self._begun + 1
                began, siblings = runtime().monotonic(), site.gateways.siblings
                if not all(link.up for link in siblings):
                    raise Unavailable("a sibling is down")
                await all_of(list(map(self._ask, siblings)))
                if site.log_replicas.highest() > site.view.index + 1:  # One may be on its way.
                    raise Unavailable("the nodes have heard of later entries")
                self._finished = own
                site.catalog.note_current(began)
        return site.view

    async def _ask(self, sibling: GatewayLink) -> None:
        site, view = self._site, self._site.view
        mark = view.mark()
        news = await sibling.control.ask(AskNews(view.generation, mark, site.config_fingerprint))
        if news is None or view is not site.view or not site.catalog.ready:
            raise Unavailable(f"{sibling.name} cannot vouch for the catalog")
        site.catalog.apply_committed(mark.entry + 1, news)

    async def _tell(self, call: AskNews, body: memoryview) -> list[bytes] | None:
        site, view = self._site, self._site.view
        alike = (call.generation, call.config) == (view.generation, site.config_fingerprint)
        parted = call.mark.entry <= view.index and not view.has_passed(call.mark)
        if alike and not parted and self._can_vouch():
            return site.catalog.applied_after(call.mark.entry)
        return None
