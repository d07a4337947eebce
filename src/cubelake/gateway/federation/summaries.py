"""The federated catalog: each site's summary, as last heard. It never proves absence."""

import asyncio
import contextlib
import functools
import math
from array import array
from collections import defaultdict
from itertools import chain
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, Owner
from cubelake.catalog.state.rows import VARIABLES_A_PAGE
from cubelake.catalog.summaries.listing import TimeExtent, unpack_members
from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.gateway.federation.heard import Heard, SummarySearch, read_page
from cubelake.gateway.federation.holders import Holders
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.federation.summarizing import StreamReach, Summarize
from cubelake.host.process import Background
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Access, LastKnownVariable, Listing, SiteListing, StreamListing
from cubelake.protocol.simulations import SiteState
from cubelake.query import Request
from cubelake.runtime import runtime
from cubelake.security.tokens import Projects

REFRESH_PAUSE = 2.0
GRACE_SHARE = 1 / 50  # of `site_deadline`, for which a request waits for a site that it can spare
PROMPT = 1.5  # times that. A late site that answers so soon is waited for again.


class PackedVariables(NamedTuple):
    """One stream's variables, still packed. Equal for streams of the same variables."""

    members: bytes
    pages: tuple[bytes, ...]


class StreamSummary(NamedTuple):
    listing: StreamListing
    last_known: PackedVariables
    extents: list[TimeExtent]  # none where the listing says it all
    source: str  # the name that users know it by


class Summaries:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, routes: Routes, settings: Settings
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._routes, self._settings = routes, settings
        self.here, self.grace = routes.here, GRACE_SHARE * settings.site_deadline
        self.late: set[str] = set()  # sites that a request missed, until they answer promptly
        self._heard: defaultdict[str, Heard] = defaultdict(Heard)
        self._remembered: dict[str, Heard] = {}
        self._searches: dict[str, SummarySearch] = {}
        self._holders = Holders(self.here)
        self._asked_at: dict[str, float] = {}  # when the last refresh that succeeded began
        self._next_look: dict[str, float] = {}
        self._refreshing: dict[str, asyncio.Task[None]] = {}

    async def keep_fresh(self, background: Background) -> None:
        """Each site is asked by itself, so that a slow one holds up no other."""
        for name in self._routes.sites:
            if name not in self._refreshing or self._refreshing[name].done():
                self._refreshing[name] = background.spawn(self._refresh_if_due(name))

    async def _refresh_if_due(self, name: str) -> None:
        """Unless something presses, a site is asked only if its heartbeats show a change."""
        heard, now = self.heard(name), runtime().monotonic()
        has_begun_run = bool(self.holders.begun_since(name, heard.own_entry))
        if has_begun_run or name in self.late or self._has_returned(name):
            await self._refresh(name)
        elif now >= self._next_look.get(name, 0.0):
            self._next_look[name] = now + REFRESH_PAUSE - self._settings.heartbeat / 2
            links = self._gateways.partners(name)
            applied = [link.presence.applied for link in links if link.presence]
            if name == self.here and self._catalog.ready:  # Until then its view is empty.
                applied.append((self._catalog.view.generation, self._catalog.view.index))
            if self.has_answered(name) and set(applied) == {(heard.generation, heard.index)}:
                heard.when = self._nodes.now()
            else:
                await self._refresh(name)

    @property
    def holders(self) -> Holders:
        self._holders.follow(self._catalog.view)
        return self._holders

    def heard(self, name: str) -> Heard:
        return self._remembered.get(name) or self._heard[name]

    def has_answered(self, name: str) -> bool:
        """Whether the site has given its whole summary since this gateway started."""
        return name in self._asked_at

    def remember(self, name: str, heard: Heard) -> None:
        """Uses a kept summary until the site answers. It may have been created anew by then."""
        if not self.has_answered(name):
            self._remembered[name] = heard
            self._note_runs(name, heard.reaches, heard.projects)

    def may_hold(self, name: str, request: Request, projects: Projects) -> bool:
        """Whether the site has a run that the request may mean, or could not tell us of one."""
        runs = self.holders.runs_at(name, request, projects)
        return name == self.here or next(runs, None) is not None or self._has_returned(name)

    def _has_returned(self, name: str) -> bool:
        """Whether a cut or a restart has ended since it was last asked for its summary."""
        if name == self.here:
            return False
        since = [link.serving_since for link in self._gateways.partners(name)]
        if not since:
            return not all(link.tried.is_set() for link in self._gateways.by_site[name])
        return min(since) > self._asked_at.get(name, -math.inf)

    async def last_live(
        self, name: str, request: Request, projects: Projects
    ) -> list[LastKnownVariable]:
        """Those of `last_known` that had live steps."""
        if next(self.holders.runs_at(name, request, projects), None) is None:
            return []
        return await self._search(name).live(request, projects)

    async def refresh_all(self) -> list[SiteState]:
        names = list(self._routes.sites)
        answered = await asyncio.gather(*map(self._refresh, names))
        closed = self._catalog.view.sites_in_maintenance
        return [
            SiteState(name, fresh, self.heard(name).when, fresh and name in closed)
            for name, fresh in zip(names, answered, strict=True)
        ]

    async def listing(self, projects: Projects) -> Listing:
        sites = []
        for one in await self.refresh_all():
            streams = self.heard(one.site).as_users_see(projects)
            sites.append(
                SiteListing(one.site, one.reachable, one.heard, streams, one.in_maintenance)
            )
        return Listing(sites)

    async def last_known(
        self, name: str, request: Request, projects: Projects
    ) -> list[LastKnownVariable]:
        return list((await self._search(name).known(request, projects)).values())

    def _search(self, name: str) -> SummarySearch:
        if name not in self._searches or self._searches[name].heard is not self.heard(name):
            self._searches[name] = SummarySearch(self.heard(name))
        return self._searches[name]

    def hidden(self, name: str, projects: Projects) -> set[str]:
        return self.heard(name).hidden_from(projects)

    def access(self, name: str, projects: Projects) -> dict[str, Access]:
        return self.heard(name).access(projects)

    def holds(self, name: str, stream: str, projects: Projects) -> bool:
        """Whether the site was last heard to have that stream, and the reader may see it."""
        heard = self.heard(name)
        return stream in heard.streams and stream not in heard.hidden_from(projects)

    def owner_of(self, stream: str) -> Owner | None:
        """The stream's owner, if another site was heard to have it in a project."""
        others = (heard for name, heard in self._heard.items() if name != self._routes.here)
        return next(filter(None, (heard.projects.get(stream) for heard in others)), None)

    def last_heard(self, name: str) -> float:
        """A time by which all that the site had saved is in its summary."""
        heard = self.heard(name)
        whole = not heard.unfinished and heard.when
        return whole - 2 * self._settings.heartbeat if whole else 0.0

    def live_elsewhere(self) -> set[str] | None:
        """The simulations that other sites have live steps of. None until all have been heard."""
        others = [name for name in self._routes.sites if name != self._routes.here]
        if not all(self.has_answered(name) and self.last_heard(name) for name in others):
            return None
        return {
            heard.simulation_of.get(name, name)
            for heard in map(self._heard.__getitem__, others)
            for name, stream in heard.streams.items()
            if stream.steps
        }

    def live_streams(self, name: str) -> list[StreamSummary]:
        """The site's streams that had live steps when it was last heard."""
        heard = self.heard(name)

        @functools.cache
        def packed(members: bytes) -> PackedVariables:
            pages = map(heard.last_known.get, _pages_of(members))
            return PackedVariables(members, tuple(filter(None, pages)))

        return [
            StreamSummary(
                stream,
                packed(heard.members[name]),
                heard.extents[name],
                heard.simulation_of.get(name, name),
            )
            for name, stream in heard.streams.items()
            if stream.steps
        ]

    async def _refresh(self, name: str) -> bool:
        """Fetches the site's changes. Returns whether the site answered."""
        heard, more = self._heard[name], True
        began, own_entry = runtime().monotonic(), self._catalog.view.index
        with contextlib.suppress(Unavailable):
            while more:
                call = Summarize(heard.generation, heard.index, heard.forgotten)
                summary = await self._routes.ask(name, call, expected=3.0)
                heard.take(call, summary)
                self._note_runs(name, summary.reaches, summary.projects)
                more = summary.more
            heard.when, heard.own_entry, self._asked_at[name] = self._nodes.now(), own_entry, began
            self._remembered.pop(name, None)
            if runtime().monotonic() - began < PROMPT * self.grace:
                self.late.discard(name)
        return not more

    def _note_runs(
        self, site: str, reaches: dict[str, StreamReach], owners: dict[str, Owner]
    ) -> None:
        for stream, reach in reaches.items():
            owner = owners.get(stream, OPEN)
            project = "" if owner.published else owner.project
            self._holders.note_summarized(site, stream, reach, project)


def unpack_variables(packed: PackedVariables) -> list[LastKnownVariable]:
    pages = list(map(_recent_page, packed.pages))
    near = pages[0] if len(pages) == 1 else dict(chain.from_iterable(map(dict.items, pages)))
    return [near[number] for number in _numbers(packed.members) if number in near]


_recent_page = functools.lru_cache(32)(read_page)  # A hundred small runs share one.


@functools.lru_cache(1 << 16)
def _numbers(members: bytes) -> array:
    """Unpacking frees the GIL, for which a thread then waits 5 ms if the event loop is busy."""
    return array("i", unpack_members(members).tolist())


@functools.lru_cache(1 << 16)
def _pages_of(members: bytes) -> list[int]:
    return sorted({number // VARIABLES_A_PAGE for number in _numbers(members)})
