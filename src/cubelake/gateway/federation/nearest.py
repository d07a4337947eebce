"""Guesses which of a request's fields each site need not send, since a nearer one has a copy.

A wrong guess costs a round trip, or values that are sent twice. It never changes an answer.
See journal/reading-copies-once.md.
"""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec
from cachetools import LRUCache, TTLCache

from cubelake.catalog.log.replica import Replica
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.federation.summarizing import StreamReach, reach_of
from cubelake.gateway.reading.calls import Nearer, TimeSpan
from cubelake.membership.gateways import Gateways
from cubelake.query import Request
from cubelake.runtime import runtime

ALIKE_WITHIN = 0.02  # seconds of a round trip
WANTED_FOR = 60.0  # seconds, after which a guess that was wrong is tried again
KEPT = 1024  # selections, and runs at sites


class _Held(NamedTuple):
    """From when to when a site has live steps of a run, and which of those may be copies."""

    steps: TimeSpan | None
    copies: TimeSpan | None


class Nearest:
    def __init__(self, catalog: Replica, gateways: Gateways, summaries: Summaries) -> None:
        self._catalog, self._gateways, self._summaries = catalog, gateways, summaries
        self._held = LRUCache[tuple[str, str], tuple[object, _Held]](KEPT)
        self._wanted = TTLCache[bytes, frozenset[int]](
            KEPT, WANTED_FOR, lambda: runtime().monotonic()
        )

    def guess(self, request: Request, sites: list[str]) -> dict[str, Nearer]:
        """For every site, the nearest first. It is empty unless the request may reach a copy."""
        runs = self._summaries.holders.copied(request)
        if not runs:
            return {}
        distances = {site: self._distance(site) for site in sites}
        wanted = self._wanted.get(_selection(request), frozenset())
        guessed = {site: Nearer({}, wanted) for site in sorted(sites, key=distances.__getitem__)}
        serving = [site for site in guessed if distances[site] < math.inf]
        for run in sorted(runs):
            held = [(site, own) for site in serving if (own := self._held_at(site, run)).steps]
            for place, (site, far) in enumerate(held if len(held) > 1 else ()):
                shared = (_shared(near, far) for _, near in held[:place])
                guessed[site].spans[run] = tuple(span for own in shared for span in own)
        return guessed if any(own.spans for own in guessed.values()) else {}

    def note_wanted(self, request: Request, variables: Collection[int]) -> None:
        """The nearer sites lacked some fields of these, as when a copy has only some parameters."""
        key = _selection(request)
        self._wanted[key] = self._wanted.get(key, frozenset()).union(variables)

    def _distance(self, site: str) -> float:
        if site == self._gateways.site:
            return -1
        if site in self._catalog.view.sites_in_maintenance:
            return math.inf
        trips = (link.round_trip for link in self._gateways.partners(site))
        return min((round(trip / ALIKE_WITHIN) for trip in trips), default=math.inf)

    def _held_at(self, site: str, run: str) -> _Held:
        reaches: Iterable[StreamReach]
        if site == self._gateways.site:  # Its own summary would lack a copy that has just ended.
            streams = self._catalog.view.streams_by_default_name(run)
            state = streams.last_changed if streams else 0
            reaches = (reach_of(stream, site) for stream in streams)
        else:
            heard, names = self._summaries.heard(site), self._summaries.holders.streams(site, run)
            state, reaches = heard.index, filter(None, map(heard.reaches.get, names))
        kept = self._held.get((site, run))
        if not (kept and kept[0] == state):
            live = [(one.live, one.has_copies) for one in reaches if one.live]
            copies = [span for span, has_copies in live if has_copies]
            kept = self._held[site, run] = state, _Held(_hull([s for s, _ in live]), _hull(copies))
        return kept[1]


def _hull(spans: list[TimeSpan]) -> TimeSpan | None:
    return (min(first for first, _ in spans), max(last for _, last in spans)) if spans else None


def _shared(near: _Held, far: _Held) -> list[TimeSpan]:
    """Sites that only divide a run's members or parameters between them share nothing."""
    pairs = (near.copies, far.steps), (near.steps, far.copies)
    spans = ((max(a[0], b[0]), min(a[1], b[1])) for a, b in pairs if a and b)
    return [(first, last) for first, last in spans if first <= last]


def _selection(request: Request) -> bytes:
    return msgspec.msgpack.encode((request.keys, request.streams, request.sites, request.as_of))
