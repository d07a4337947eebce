"""The federated catalog: each site's summary, as last heard. It never proves absence."""

import asyncio
import contextlib
import functools
import zlib
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Owner
from cubelake.catalog.state.tables import VARIABLES_A_PAGE
from cubelake.catalog.summaries.times import TimeExtent, unpack_members
from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.flow.tasks import all_of
from cubelake.gateway.other_sites.heard import Heard
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.other_sites.summarizing import Summarize
from cubelake.host.process import until_tick
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Access, LastKnownVariable, Listing, SiteListing, StreamListing
from cubelake.query import Request, VariableIndex
from cubelake.security.tokens import Projects

REFRESH_PAUSE = 2.0
_decode_page = msgspec.msgpack.Decoder(dict[int, LastKnownVariable]).decode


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
        self._heard: dict[str, Heard] = {}

    async def keep_fresh(self) -> None:
        await asyncio.sleep(until_tick(REFRESH_PAUSE))
        await all_of([self._refresh_if_moved(name) for name in self._routes.sites])

    async def _refresh_if_moved(self, name: str) -> None:
        """Asks a site only if its heartbeats show that its catalog has changed."""
        heard = self._heard.get(name)
        applied = [link.presence.applied for link in self._gateways.partners(name) if link.presence]
        if name == self._routes.here and self._catalog.ready:  # Until then its view is empty.
            applied.append((self._catalog.view.generation, self._catalog.view.index))
        if heard and set(applied) == {(heard.generation, heard.index)}:
            heard.when = self._nodes.now()
        else:
            await self._refresh(name)

    async def listing(self, projects: Projects) -> Listing:
        names, sites = list(self._routes.sites), []
        answered = await asyncio.gather(*map(self._refresh, names))
        for name, fresh in zip(names, answered, strict=True):
            heard = self._heard[name]
            sites.append(SiteListing(name, fresh, heard.when, heard.as_users_see(projects)))
        return Listing(sites)

    async def last_known(
        self, name: str, request: Request, projects: Projects
    ) -> list[LastKnownVariable]:
        heard = self._heard.setdefault(name, Heard())
        if heard.searchable is None:  # Built only when a site is lost, as it is large.
            work = asyncio.to_thread(_search_index, list(heard.last_known.values()))
            heard.searchable = asyncio.ensure_future(work)
        index, last_known = await asyncio.shield(heard.searchable)
        schemas = {heard.members[stream] for stream in heard.hidden_from(projects)}
        hidden = {number for members in schemas for number in unpack_members(members).tolist()}
        # A variable can come in an earlier reply than the stream that would hide it.
        known = (
            {n for own in set(heard.members.values()) for n in unpack_members(own).tolist()}
            if heard.unfinished
            else last_known
        )
        return [last_known[n] for n in index.match(request) if n in known and n not in hidden]

    def hidden(self, name: str, projects: Projects) -> set[str]:
        return self._heard[name].hidden_from(projects)

    def access(self, name: str, projects: Projects) -> dict[str, Access]:
        return self._heard[name].access(projects)

    def holds(self, name: str, stream: str, projects: Projects) -> bool:
        """Whether the site was last heard to have that stream, and the reader may see it."""
        heard = self._heard.get(name) or Heard()
        return stream in heard.streams and stream not in heard.hidden_from(projects)

    def owner_of(self, stream: str) -> Owner | None:
        """The stream's owner, if another site was heard to have it in a project."""
        others = (heard for name, heard in self._heard.items() if name != self._routes.here)
        return next(filter(None, (heard.projects.get(stream) for heard in others)), None)

    def last_heard(self, name: str) -> float:
        """A time by which all that the site had saved is in its summary."""
        heard = self._heard.get(name)
        whole = heard and not heard.unfinished and heard.when
        return whole - 2 * self._settings.heartbeat if whole else 0.0

    def live_elsewhere(self) -> set[str] | None:
        """The simulations that other sites have live steps of. None until all have been heard."""
        others = [name for name in self._routes.sites if name != self._routes.here]
        if not all(map(self.last_heard, others)):
            return None
        return {
            heard.simulation_of.get(name, name)
            for heard in map(self._heard.__getitem__, others)
            for name, stream in heard.streams.items()
            if stream.steps
        }

    def live_streams(self, name: str) -> list[StreamSummary]:
        """The site's streams that had live steps when it was last heard."""
        heard = self._heard[name]

        @functools.cache
        def packed(members: bytes) -> PackedVariables:
            pages = np.unique(unpack_members(members) // VARIABLES_A_PAGE).tolist()
            return PackedVariables(members, tuple(filter(None, map(heard.last_known.get, pages))))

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
        heard, more = self._heard.setdefault(name, Heard()), True
        with contextlib.suppress(Unavailable):
            while more:
                call = Summarize(heard.generation, heard.index, heard.forgotten, with_projects=True)
                summary = await self._routes.ask(name, call, expected=3.0)
                heard.take(call, summary)
                more = summary.more
            heard.when = self._nodes.now()
        return not more


def unpack_variables(packed: PackedVariables) -> list[LastKnownVariable]:
    near = {n: s for page in packed.pages for n, s in _decode_page(zlib.decompress(page)).items()}
    return [near[number] for number in unpack_members(packed.members).tolist() if number in near]


def _search_index(pages: list[bytes]) -> tuple[VariableIndex, dict[int, LastKnownVariable]]:
    index = VariableIndex()
    last_known = {
        number: LastKnownVariable(seen.variable.with_shared_texts(), seen.cadence)
        for page in pages
        for number, seen in _decode_page(zlib.decompress(page)).items()
    }
    index.add_all({number: seen.variable for number, seen in last_known.items()})
    return index, last_known
