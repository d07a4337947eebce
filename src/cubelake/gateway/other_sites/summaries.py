"""The federated catalog: each site's summary, as last heard. It never proves absence."""

import asyncio
import contextlib
import functools
import weakref
import zlib
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Owner
from cubelake.catalog.rules.forgetting import forgotten_names, name_hash
from cubelake.catalog.state.roster import Roster
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import VARIABLES_A_PAGE
from cubelake.catalog.summaries.listing import Shape, describe_shape, list_streams
from cubelake.catalog.summaries.times import (
    TimeExtent,
    extents_of,
    is_uniform,
    pack_members,
    unpack_members,
)
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.flow.tasks import all_of
from cubelake.gateway.other_sites.routes import Routes
from cubelake.grib.naming.streams import is_operational_forecast
from cubelake.host.process import Pacer, until_tick
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Listing, Sighting, SiteListing, StreamListing
from cubelake.query import Request, VariableIndex
from cubelake.security.tokens import Projects, is_member
from cubelake.transport import Call
from cubelake.transport.server import Handlers

REFRESH_PAUSE = 2.0
CHANGES_A_CALL = 200
_decode_page = msgspec.msgpack.Decoder(dict[int, Sighting]).decode


class PackedSightings(NamedTuple):
    """Those of one stream. Equal for streams of the same variables."""

    members: bytes
    pages: tuple[bytes, ...]


class StreamSummary(NamedTuple):
    listing: StreamListing
    sightings: PackedSightings
    extents: list[TimeExtent]  # none where the listing says it all
    source: str  # the name that users know it by


class Shaped(NamedTuple):
    """What all streams of the same variables share."""

    shape: Shape
    members: bytes
    by_run: bool  # each run is a simulation of its own
    same_axes: bool


class Summary(msgspec.Struct):
    generation: int
    index: int  # it has every change up to here
    more: bool  # whether the catalog is further on
    streams: list[StreamListing] = []
    members: dict[str, bytes] = {}  # the numbers of each stream's variables
    sightings: dict[int, bytes] = {}  # compressed, by page of variables
    extents: dict[str, list[TimeExtent]] = {}  # by stream, unless it is uniform
    forgotten: bytes = b""  # the end of the catalog's traces, from where the caller had got to
    # Of simulations with side streams: each stream's simulation, and each simulation as one.
    owners: dict[str, str] = {}
    wholes: list[StreamListing] = []
    projects: dict[str, Owner] = {}  # by stream, of those that have one


class Summarize(Call[Summary]):
    """The earliest changes since the state that the caller last heard of."""

    generation: int
    index: int
    forgotten: int = 0  # bytes of traces
    with_projects: bool = False  # whether the caller keeps them from outsiders


@dataclass
class Heard:
    generation: int = 0
    index: int = 0
    forgotten: int = 0
    when: float | None = None
    unfinished: bool = False  # it stopped part of the way to the site's head
    streams: dict[str, StreamListing] = field(default_factory=dict)
    members: dict[str, bytes] = field(default_factory=dict)
    sightings: dict[int, bytes] = field(default_factory=dict)
    extents: dict[str, list[TimeExtent]] = field(default_factory=dict)
    owners: dict[str, str] = field(default_factory=dict)
    wholes: dict[str, StreamListing] = field(default_factory=dict)
    projects: dict[str, Owner] = field(default_factory=dict)
    searchable: asyncio.Future[tuple[VariableIndex, dict[int, Sighting]]] | None = None

    def take(self, call: Summarize, summary: Summary) -> None:
        if summary.generation not in (self.generation, call.generation):
            # It starts from the beginning, and a rescued catalog may lack what the last one had.
            self.generation, self.index, self.searchable = summary.generation, 0, None
            self.streams, self.members, self.sightings, self.extents = {}, {}, {}, {}
            self.forgotten, self.owners, self.wholes, self.projects = 0, {}, {}, {}
        if summary.generation == self.generation and summary.index >= self.index:
            self.index, self.unfinished = summary.index, summary.more
            start = call.forgotten if call.generation == summary.generation else 0
            self._forget(summary.forgotten[self.forgotten - start :])
            self.streams |= {stream.name: stream for stream in summary.streams}
            self.owners |= summary.owners
            self.projects |= summary.projects
            self.wholes |= {whole.name: whole for whole in summary.wholes}
            self.members |= summary.members
            self.extents |= {s.name: summary.extents.get(s.name, []) for s in summary.streams}
            self.sightings |= summary.sightings
            if summary.sightings:
                self.searchable = None

    def _forget(self, traces: bytes) -> None:
        if traces:
            self.forgotten += len(traces)
            gone = forgotten_names(traces)
            for name in [name for name in self.streams if name_hash(name) in gone]:
                del self.streams[name], self.members[name], self.extents[name]
                self.owners.pop(name, None)
                self.projects.pop(name, None)
            self.wholes = {name: self.wholes[name] for name in self.owners.values()}

    def hidden_from(self, projects: Projects) -> set[str]:
        """Names of streams."""
        closed = ((name, owner) for name, owner in self.projects.items() if not owner.published)
        return {name for name, owner in closed if not is_member(projects, owner.project)}

    def as_users_see(self, projects: Projects) -> list[StreamListing]:
        shown = self.streams.keys() - self.hidden_from(projects)
        names = sorted({self.owners.get(name, name) for name in shown})
        return [self.wholes.get(name) or self.streams[name] for name in names]


class Summaries:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, routes: Routes, settings: Settings
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._routes, self._settings = routes, settings
        self._heard: dict[str, Heard] = {}
        # Of this site, worked out once for all who ask.
        self._described: View | None = None
        self._shapes: weakref.WeakKeyDictionary[Roster, Shaped]
        self._shapes = weakref.WeakKeyDictionary()
        self._pages: dict[tuple[int, frozenset[str]], tuple[int, bytes]] = {}
        self.handlers: Handlers = {Summarize: self._summarize}

    async def keep_fresh(self) -> None:
        await asyncio.sleep(until_tick(REFRESH_PAUSE))
        await all_of([self._refresh_if_moved(name) for name in self._routes.sites])

    async def _refresh_if_moved(self, name: str) -> None:
        """Heartbeats say how far each site's catalog has come."""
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
        for name, fresh in zip(
            names, await asyncio.gather(*map(self._refresh, names)), strict=True
        ):
            heard = self._heard[name]
            sites.append(SiteListing(name, fresh, heard.when, heard.as_users_see(projects)))
        return Listing(sites)

    async def sightings(self, name: str, request: Request, projects: Projects) -> list[Sighting]:
        heard = self._heard.setdefault(name, Heard())
        if heard.searchable is None:  # Built only when a site is lost, as it is large.
            work = asyncio.to_thread(_search_index, list(heard.sightings.values()))
            heard.searchable = asyncio.ensure_future(work)
        index, sightings = await asyncio.shield(heard.searchable)
        rosters = {heard.members[stream] for stream in heard.hidden_from(projects)}
        hidden = {number for members in rosters for number in unpack_members(members).tolist()}
        # A variable can come in an earlier reply than the stream that would hide it.
        known = (
            {n for own in set(heard.members.values()) for n in unpack_members(own).tolist()}
            if heard.unfinished
            else sightings
        )
        return [sightings[n] for n in index.match(request) if n in known and n not in hidden]

    def hidden(self, name: str, projects: Projects) -> set[str]:
        return self._heard[name].hidden_from(projects)

    def holds(self, name: str, stream: str, projects: Projects) -> bool:
        """As last heard, and as far as this reader may know."""
        heard = self._heard.get(name) or Heard()
        return stream in heard.streams and stream not in heard.hidden_from(projects)

    def owner_of(self, stream: str) -> Owner | None:
        """If another site was heard to have it in a project."""
        others = (heard for name, heard in self._heard.items() if name != self._routes.here)
        return next(filter(None, (heard.projects.get(stream) for heard in others)), None)

    def last_heard(self, name: str) -> float:
        """A time by which all that the site had saved is in its summary."""
        heard = self._heard.get(name)
        whole = heard and not heard.unfinished and heard.when
        return whole - 2 * self._settings.heartbeat if whole else 0.0

    def live_streams(self, name: str) -> list[StreamSummary]:
        """As last heard."""
        heard = self._heard[name]

        @functools.cache
        def packed(members: bytes) -> PackedSightings:
            pages = np.unique(unpack_members(members) // VARIABLES_A_PAGE).tolist()
            return PackedSightings(members, tuple(filter(None, map(heard.sightings.get, pages))))

        return [
            StreamSummary(
                stream,
                packed(heard.members[name]),
                heard.extents[name],
                heard.owners.get(name, name),
            )
            for name, stream in heard.streams.items()
            if stream.steps
        ]

    async def _refresh(self, name: str) -> bool:
        """Whether the site answered."""
        heard, more = self._heard.setdefault(name, Heard()), True
        with contextlib.suppress(Unavailable):
            while more:
                call = Summarize(heard.generation, heard.index, heard.forgotten, True)
                summary = await self._routes.ask(name, call, expected=3.0)
                heard.take(call, summary)
                more = summary.more
            heard.when = self._nodes.now()
        return not more

    async def _summarize(self, call: Summarize, body: memoryview) -> Summary:
        view = await self._catalog.current()
        if view is not self._described:
            self._described = view
            self._shapes.clear()
            self._pages.clear()
        view = view if call.with_projects else view.narrowed(())
        since = call.index if call.generation == view.generation else -1
        streams = [(stream.changed, stream) for stream in view.streams_changed_since(since)]
        pages = [(index, page) for page, index in view.page_changes.items() if index > since]
        changes = sorted(index for index, _ in [*streams, *pages])
        more = len(changes) > CHANGES_A_CALL
        summary = Summary(view.generation, changes[CHANGES_A_CALL] if more else view.index, more)
        summary.forgotten = view.forgotten[call.forgotten if since >= 0 else 0 :]
        pacer = Pacer()
        for index, stream in streams:
            if index <= summary.index and view.may_see(stream.source):
                if (owner := view.owner_by_name(stream.name)) and owner.project:
                    summary.projects[stream.name] = owner
                shape, summary.members[stream.name], by_run, same_axes = self._shape(view, stream)
                listed = list_streams(stream.name, view.last_change(stream.name), [stream], shape)
                summary.streams.append(listed)
                if stream.source not in summary.owners.values():
                    self._add_whole(view, stream.source, summary)
                if listed.steps and not (same_axes and is_uniform(stream, listed.steps)):
                    summary.extents[stream.name] = extents_of(stream, by_run)
                await pacer.rest()
        for index, page in pages:
            if index <= summary.index:
                summary.sightings[page] = self._page(view, page)
                await pacer.rest()
        return summary

    @staticmethod
    def _add_whole(view: View, name: str, summary: Summary) -> None:
        if (simulation := view.simulation(name)) and len(simulation.streams) > 1:
            streams = view.streams_in(simulation)
            numbers = np.unique(np.concatenate([stream.roster.variables for stream in streams]))
            shape = describe_shape(view, numbers.tolist())
            summary.wholes.append(list_streams(name, simulation.last, streams, shape))
            summary.owners |= {stream.name: name for stream in streams}

    def _shape(self, view: View, stream: Stream) -> Shaped:
        if stream.roster not in self._shapes:
            numbers = stream.roster.variables
            variables = [view.variable(number) for number in numbers.tolist()]
            self._shapes[stream.roster] = Shaped(
                describe_shape(view, numbers.tolist()),
                pack_members(numbers),
                by_run=any(map(is_operational_forecast, variables)),
                same_axes=len({variable.axes for variable in variables}) == 1,
            )
        return self._shapes[stream.roster]

    def _page(self, view: View, page: int) -> bytes:
        index, key = view.page_changes[page], (page, view.closed)
        if key not in self._pages or self._pages[key][0] != index:
            knowns = view.page(page).items()
            sightings = {n: Sighting(one.variable, one.cadence) for n, one in knowns}
            self._pages[key] = index, zlib.compress(msgspec.msgpack.encode(sightings), 1)
        return self._pages[key][1]


def unpack_sightings(packed: PackedSightings) -> list[Sighting]:
    near = {n: s for page in packed.pages for n, s in _decode_page(zlib.decompress(page)).items()}
    return [near[number] for number in unpack_members(packed.members).tolist() if number in near]


def _search_index(pages: list[bytes]) -> tuple[VariableIndex, dict[int, Sighting]]:
    index = VariableIndex()
    sightings = {
        number: Sighting(sighting.variable.with_shared_texts(), sighting.cadence)
        for page in pages
        for number, sighting in _decode_page(zlib.decompress(page)).items()
    }
    index.add_all({number: sighting.variable for number, sighting in sightings.items()})
    return index, sightings
