"""This site's summary, for other sites: what has changed since they last asked."""

import weakref
import zlib
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import LRUCache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Owner
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.summaries.listing import (
    StreamKeys,
    Tally,
    TimeExtent,
    extents_of,
    is_uniform,
    keys_of,
    list_streams,
    pack_members,
    tally,
)
from cubelake.catalog.view import View
from cubelake.host.process import Pacer
from cubelake.model.moments import Moment
from cubelake.model.run_names import is_operational_forecast
from cubelake.protocol.api import LastKnownVariable, StreamListing
from cubelake.runs.record import ANY_PROJECT
from cubelake.transport import Call
from cubelake.transport.server import Handlers

CHANGES_A_CALL = 200
MANY_STREAMS, SIMULATIONS_TALLIED = 32, 64


class Shaped(NamedTuple):
    """What all streams of the same variables share."""

    keys: StreamKeys
    members: bytes
    by_run: bool  # each run is a simulation of its own
    same_axes: bool


class StreamReach(NamedTuple):
    runs: tuple[str, ...]  # by their default names
    live: tuple[Moment, Moment] | None  # the first and the last step that can be read
    has_copies: bool  # of versions that another site saved first


def has_copies(stream: Stream, site: str) -> bool:
    return any(origin.site != site or origin.untraced for origin in stream.versions.origins)


def reach_of(stream: Stream, site: str) -> StreamReach:
    steps = stream.readable(None, np.arange(stream.first_kept, stream.last + 1))
    live = stream.moments(steps[[0, -1]]).ends() if len(steps) else None
    return StreamReach(stream.default_names, live, has_copies(stream, site))


class Summary(msgspec.Struct):
    generation: int
    index: int  # it has every change up to here
    more: bool  # whether the catalog is further on
    streams: list[StreamListing] = []
    members: dict[str, bytes] = {}  # the numbers of each stream's variables
    # The variables, compressed, by page.
    last_known: dict[int, bytes] = msgspec.field(default_factory=dict, name="sightings")
    extents: dict[str, list[TimeExtent]] = {}  # by stream, unless it is uniform
    forgotten: bytes = b""  # the end of the catalog's traces, from where the caller had got to
    # Of simulations with side streams: each stream's simulation, and each simulation as one.
    simulation_of: dict[str, str] = {}
    wholes: list[StreamListing] = []
    projects: dict[str, Owner] = {}  # by stream, of those that have one
    reaches: dict[str, StreamReach] = {}  # by stream
    has_projects: bool = False  # whether the site knows the lake to have any


class Summarize(Call[Summary]):
    """The earliest changes since the state that the caller last heard of."""

    generation: int
    index: int
    forgotten: int = 0  # bytes of traces


class Summarizer:
    """Answers `Summarize`. What it works out is cached for all who ask."""

    def __init__(self, catalog: Replica, site: str) -> None:
        self._catalog, self._site = catalog, site
        self._described: View | None = None
        self._shapes = weakref.WeakKeyDictionary[Schema, Shaped]()
        self._pages: dict[int, tuple[int, bytes]] = {}
        self._tallies = LRUCache[str, dict[str, Tally]](SIMULATIONS_TALLIED)
        self.handlers: Handlers = {Summarize: self._summarize}

    async def _summarize(self, call: Summarize, body: memoryview) -> Summary:
        view = await self._catalog.current()
        if view is not self._described:
            self._described = view
            self._shapes.clear()
            self._pages.clear()
            self._tallies.clear()
        since = call.index if call.generation == view.generation else -1
        streams = [(stream.changed, stream) for stream in view.streams_changed_since(since)]
        pages = [(index, page) for page, index in view.page_changes.items() if index > since]
        changes = sorted(index for index, _ in [*streams, *pages])
        more = len(changes) > CHANGES_A_CALL
        summary = Summary(view.generation, changes[CHANGES_A_CALL] if more else view.index, more)
        summary.forgotten = view.forgotten[call.forgotten if since >= 0 else 0 :]
        summary.has_projects = view.record(ANY_PROJECT).reserves_for_any_project
        pacer = Pacer()
        for index, stream in streams:
            if index <= summary.index:
                self._add_stream(summary, view, stream)
                await pacer.rest()
        for name in dict.fromkeys(summary.simulation_of.values()):
            if view.streams_in(name):  # It may have been forgotten during a pause.
                summary.wholes.append(await self._whole(view, name, pacer))
        for index, page in pages:
            if index <= summary.index:
                summary.last_known[page] = self._page(view, page)
                await pacer.rest()
        return summary

    async def _whole(self, view: View, name: str, pacer: Pacer) -> StreamListing:
        """Lists a simulation's streams as one. It counts again only those that have changed."""
        streams, last = view.streams_in(name), view.last_change(name)
        schemas = [stream.schema.variables for stream in streams.of_each_kind()]
        keys = keys_of(view, np.unique(np.concatenate(schemas)).tolist())
        kept = self._tallies.setdefault(name, {}) if len(streams) > MANY_STREAMS else {}
        for stream in streams:
            if stream.name not in kept or kept[stream.name].changed != stream.changed:
                kept[stream.name] = tally(stream)
                await pacer.rest()
        return list_streams(name, last, [kept[stream.name] for stream in streams], keys)

    def _add_stream(self, summary: Summary, view: View, stream: Stream) -> None:
        name = stream.name
        if (owner := view.owner_by_name(name)) and owner.project:
            summary.projects[name] = owner
        keys, summary.members[name], by_run, same_axes = self._shape(view, stream)
        listed = list_streams(name, view.last_change(name), [counted := tally(stream)], keys)
        summary.streams.append(listed)
        summary.reaches[name] = reach_of(stream, self._site)
        if len(siblings := view.streams_in(stream.source)) > 1:
            summary.simulation_of |= dict.fromkeys((siblings[0].name, name), stream.source)
        if listed.steps and not (same_axes and is_uniform(stream, counted.shown)):
            summary.extents[name] = extents_of(stream, by_run)

    def _shape(self, view: View, stream: Stream) -> Shaped:
        if stream.schema not in self._shapes:
            numbers = stream.schema.variables
            variables = [view.variable(number) for number in numbers.tolist()]
            self._shapes[stream.schema] = Shaped(
                keys_of(view, numbers.tolist()),
                pack_members(numbers),
                by_run=any(map(is_operational_forecast, variables)),
                same_axes=len({variable.axes for variable in variables}) == 1,
            )
        return self._shapes[stream.schema]

    def _page(self, view: View, page: int) -> bytes:
        index = view.page_changes[page]
        if page not in self._pages or self._pages[page][0] != index:
            knowns = view.page(page).items()
            last_known = {n: LastKnownVariable(one.variable, one.cadence) for n, one in knowns}
            self._pages[page] = index, zlib.compress(msgspec.msgpack.encode(last_known), 1)
        return self._pages[page][1]
