"""The federated catalog: each site's summary, as last heard. It never proves absence."""

import asyncio
import contextlib
import time
import zlib
from dataclasses import dataclass, field

import msgspec

from cubelake.catalog.listing import describe_shape, list_stream
from cubelake.catalog.state import State
from cubelake.catalog.stream import Stream
from cubelake.errors import Unavailable
from cubelake.gateway.doors import ask_site
from cubelake.gateway.site import Site
from cubelake.model.api import Listing, Sighting, SiteListing, StreamListing
from cubelake.query import Request, VariableIndex
from cubelake.transport import Call

REFRESH_PAUSE = 2.0
YIELD_EVERY = 0.002  # seconds of listing between turns for requests


class Summary(msgspec.Struct):
    generation: int
    index: int
    streams: list[StreamListing]  # that changed
    sightings: dict[str, bytes]  # compressed, by stream, of those that were reshaped


class Summarize(Call[Summary]):
    """What changed since the state that the caller last heard of."""

    generation: int
    index: int


@dataclass
class Heard:
    generation: int = 0
    index: int = 0
    when: float | None = None
    streams: dict[str, StreamListing] = field(default_factory=dict)
    sightings: dict[str, bytes] = field(default_factory=dict)
    searchable: asyncio.Future[tuple[VariableIndex, list[Sighting]]] | None = None


@dataclass
class Described:
    """One of this site's streams, worked out once for all who ask."""

    stream: Stream
    reshaped: int
    keys: dict[str, list[str]]
    names: dict[str, str]
    sightings: bytes
    listing: tuple[int, StreamListing] | None = None


class Federation:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._heard: dict[str, Heard] = {}
        self._described: dict[str, Described] = {}
        site.handlers[Summarize] = self._summarize

    async def keep_fresh(self) -> None:
        """Pauses longer where there is more to summarize."""
        await asyncio.sleep(REFRESH_PAUSE)
        await self.listing()
        await asyncio.sleep(sum(len(heard.streams) for heard in self._heard.values()) / 50)

    async def listing(self) -> Listing:
        return Listing(list(await asyncio.gather(*map(self._refresh, self._site.config.sites))))

    async def sightings(self, name: str, request: Request) -> list[Sighting]:
        heard = self._heard.setdefault(name, Heard())
        if heard.searchable is None:  # Built only when a site is lost, as it is large.
            work = asyncio.to_thread(_search_index, list(heard.sightings.values()))
            heard.searchable = asyncio.ensure_future(work)
        index, sightings = await asyncio.shield(heard.searchable)
        return [sightings[number] for number in index.match(request)]

    def packed_sightings(self, name: str, stream: str) -> bytes:
        """Of a stream in the last listing. Equal bytes mean equal variables."""
        return self._heard[name].sightings[stream]

    async def _refresh(self, name: str) -> SiteListing:
        heard, reachable = self._heard.setdefault(name, Heard()), False
        with contextlib.suppress(Unavailable):
            summary = await ask_site(self._site, name, Summarize(heard.generation, heard.index), 3)
            if summary.generation != heard.generation or summary.index >= heard.index:
                heard.generation, heard.index = summary.generation, summary.index
                heard.streams |= {stream.name: stream for stream in summary.streams}
                heard.sightings |= summary.sightings
                if summary.sightings:
                    heard.searchable = None
            heard.when, reachable = time.time(), True
        streams = [heard.streams[stream] for stream in sorted(heard.streams)]
        return SiteListing(name, reachable, heard.when, streams)

    async def _summarize(self, call: Summarize, body: memoryview) -> Summary:
        state = await self._site.catalog.sync()
        since = call.index if call.generation == state.generation else -1
        summary, turn = Summary(state.generation, state.index, [], {}), time.monotonic()
        for stream in [s for s in state.tables.streams.values() if s.changed > since]:
            described = self._describe(state, stream)
            if described.listing is None or described.listing[0] != stream.changed:
                listing = list_stream(state, stream, described.keys, described.names)
                described.listing = stream.changed, listing
            summary.streams.append(described.listing[1])
            if stream.reshaped > since:
                summary.sightings[stream.name] = described.sightings
            if time.monotonic() - turn > YIELD_EVERY:
                await asyncio.sleep(YIELD_EVERY)
                turn = time.monotonic()
        return summary

    def _describe(self, state: State, stream: Stream) -> Described:
        described = self._described.get(stream.name)
        if not described or described.stream is not stream or described.reshaped != stream.reshaped:
            keys, names, sightings = describe_shape(state, stream)
            packed = zlib.compress(msgspec.msgpack.encode(sightings), 1)
            described = Described(stream, stream.reshaped, keys, names, packed)
            self._described[stream.name] = described
        return described


def unpack_sightings(packed: bytes) -> list[Sighting]:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=list[Sighting])


def _search_index(packed: list[bytes]) -> tuple[VariableIndex, list[Sighting]]:
    distinct = {s.variable.identity: s for one in packed for s in unpack_sightings(one)}
    index, sightings = VariableIndex(), list(distinct.values())
    for number, sighting in enumerate(sightings):
        index.add(number, sighting.variable)
    return index, sightings
