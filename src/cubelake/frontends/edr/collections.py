"""EDR collections: one for each simulation and kind of level, over all sites and streams.

OWSLib cannot send MARS keys, so a collection's id stands for all but those that EDR has words for.
"""

import asyncio
import functools
import re
import time
from dataclasses import dataclass, field
from datetime import date

from cubelake.errors import NotFound
from cubelake.gateway.federation import Federation, PackedSightings, unpack_sightings
from cubelake.grib.naming.streams import is_operational_forecast, simulation_name
from cubelake.model.api import StreamListing
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import Moment
from cubelake.query.spelling import DAY, parse_step, parse_time

FREE_KEYS = ("param", "levelist", "number", *SOFT_KEYS)
USUAL = (("domain", "g"), ("type", "fc"))  # left out of ids
REUSE_FOR = 5.0  # seconds for which a listing may name the collection of a query


@dataclass
class Collection:
    id: str
    keys: dict[str, str]
    axes: tuple[str, ...]
    parameters: dict[str, Variable] = field(default_factory=dict)
    levels: set[str] = field(default_factory=set)
    members: set[str] = field(default_factory=set)
    sites: dict[str, bool] = field(default_factory=dict)  # whether each is reachable
    ends: list[Moment] = field(default_factory=list)  # the first and last of each stream
    longest_lead: int = 0

    @property
    def has_many_runs(self) -> bool:
        return "step" in self.axes and "date" not in self.keys

    @property
    def interval(self) -> tuple[int, int]:
        """Valid times. Runs overlap, so for many of them these are only bounds."""
        if self.has_many_runs:
            return min(self.ends)[0], max(self.ends)[0] + self.longest_lead
        valid = [base + lead for base, lead in self.ends]
        return min(valid), max(valid)


class Collections:
    def __init__(self, federation: Federation) -> None:
        self._federation = federation
        self._known: dict[str, Collection] = {}
        self._read_at = -REUSE_FOR

    async def all(self) -> list[Collection]:
        listing = await self._federation.listing()
        streams = [
            (site.site, site.reachable, own, self._federation.packed_sightings(site.site, own.name))
            for site in listing.sites
            for own in site.streams
            if own.steps
        ]
        self._known, self._read_at = await asyncio.to_thread(_gather, streams), time.monotonic()
        return list(self._known.values())

    async def find(self, id: str, *, fresh: bool) -> Collection:
        """Its keys never change, so only a caller that needs its extent has to ask the sites.

        Which of many runs a time lies in always depends on the extent.
        """
        known, old = self._known.get(id), time.monotonic() > self._read_at + REUSE_FOR
        if fresh or old or known is None or known.has_many_runs:
            await self.all()
        if id not in self._known:
            raise NotFound(f"no collection is named {id[:200]!r}: see /edr/collections")
        return self._known[id]


def _gather(
    streams: list[tuple[str, bool, StreamListing, PackedSightings]],
) -> dict[str, Collection]:
    found: dict[tuple, Collection] = {}
    for site, reachable, stream, packed in streams:
        first, last = _moment(stream.first), _moment(stream.last)
        for part in _parts(packed):
            name, keys = part.id, part.keys
            one_run = first[0] == last[0]  # A stream that its writer named may hold many.
            if one_run and is_operational_forecast(next(iter(part.parameters.values()))):
                run = {axis: stream.first[axis] for axis in ("date", "time")}
                name, keys = "_".join([name, *run.values()]), keys | run
            identity = name, tuple(sorted(keys.items())), part.axes
            whole = found.setdefault(identity, Collection(name, keys, part.axes))
            whole.parameters |= part.parameters
            whole.levels |= part.levels
            whole.members |= part.members
            whole.sites[site] = reachable
            whole.ends += [first, last]
            whole.longest_lead = max(whole.longest_lead, stream.longest_lead, first[1], last[1])
    named: dict[str, Collection] = {}
    for _, collection in sorted(found.items()):
        while collection.id in named:  # Keys that differ only in unsafe characters, or in name.
            collection.id += "_"
        named[collection.id] = collection
    return named


@functools.lru_cache(4096)
def _parts(packed: PackedSightings) -> list[Collection]:
    """One stream's share of each collection. Shared between calls, so never changed."""
    parts: dict[tuple, Collection] = {}
    for sighting in unpack_sightings(packed):
        variable = sighting.variable
        keys = {name: value for name, value in variable.key.items() if name not in FREE_KEYS}
        identity = tuple(sorted(keys.items())), variable.axes
        if identity not in parts:
            parts[identity] = Collection(_name(variable, keys), keys, variable.axes)
        part, named = parts[identity], variable.short_name not in ("", "unknown", "~")
        part.parameters[variable.short_name if named else variable.key["param"]] = variable
        part.levels.update(filter(None, [variable.key.get("levelist")]))
        part.members.update(filter(None, [variable.key.get("number")]))
    return list(parts.values())


def _name(variable: Variable, keys: dict[str, str]) -> str:
    stem = simulation_name(variable)

    def is_in_stem(name: str) -> bool:
        without = {k: v for k, v in variable.key.items() if k != name}
        return simulation_name(Variable(without, variable.axes)) != stem

    rest = [v for k, v in sorted(keys.items()) if (k, v) not in USUAL and not is_in_stem(k)]
    return re.sub(r"[^A-Za-z0-9._-]+", "-", "_".join([stem, *rest]))


def _moment(key: dict[str, str]) -> Moment:
    day = key.get("date") or f"{int(key['year']):04}{int(key['month']):02}01"
    base = (date.fromisoformat(day) - date(1970, 1, 1)).days * DAY
    return base + parse_time(key.get("time", "0000")), parse_step(key.get("step", "0"))
