"""Refuses an answer in which two sites have different bytes for one key."""

import contextlib
import functools
import itertools
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake import query
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.coordinator.site_streams import SiteStreams
from cubelake.gateway.reading.calls import (
    Digests,
    RunHistory,
)
from cubelake.gateway.runs.reconciling import note_rivals
from cubelake.gateway.runs.spreading import relay
from cubelake.model.arrays import Ints
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.model.run_names import simulation_name
from cubelake.protocol.answer import SeriesRows
from cubelake.scheduling.tasks import all_of

LARGE_ODD = 0x5851F42D4C957F2D
DigestPair = tuple[bytes | None, bytes | None]


class _Held(NamedTuple):
    """One site's copy of some fields."""

    site: str
    series: SeriesRows
    timeline: bytes
    versions: bytes  # as in CopiedSeries, if the site gave them
    rows: Ints

    def is_same(self, other: "_Held") -> bool:
        return self.timeline == other.timeline and self.versions == other.versions != b""


class Rivals:
    """Of one answer. `is_fixed`: it reads a snapshot."""

    def __init__(self, shared: Shared, sites: SiteStreams, *, is_fixed: bool) -> None:
        self._routes, self._same_bytes = shared.routes, shared.same_bytes
        self._sites, self._is_fixed = sites, is_fixed

    async def refuse(self, duplicates: list[query.Duplicate]) -> None:
        """Fields of one version have the same bytes. Only the others' digests are compared."""
        streams = self._sites.in_order()

        def held(site: str, place: int, rows: Ints) -> _Held:
            result, copied = streams[site].site_result, streams[site].opened.copied.get(place)
            series, versions = result.series[place], copied.versions if copied else b""
            return _Held(site, series, result.timelines[series.timeline], versions, rows)

        pairs = [
            (held(one.site_a, one.series_a, one.rows_a), held(one.site_b, one.series_b, one.rows_b))
            for one in duplicates
        ]
        await all_of([self._compare_versions(a, b) for a, b in pairs if not a.is_same(b)])

    async def _compare_versions(self, a: _Held, b: _Held) -> None:
        stored = a.series.variable.key | (a.series.own_keys or {})
        variable = msgspec.structs.replace(a.series.variable, key=stored)
        sites, moments = (a.site, b.site), Moments.unpack(a.timeline)[a.rows]
        if not (a.versions and b.versions):
            await self.compare(sites, variable, moments)
            return
        first, second = (Moments.unpack(one.versions)[one.rows] for one in (a, b))
        other = np.flatnonzero((first.base != second.base) | (first.lead != second.lead))
        pairs = _hashes(first[other], second[other], moments[other])
        known = self._same_bytes.get(variable.identity, pairs[:0])
        if len(unknown := other[~np.isin(pairs, known)]) and await self.compare(
            sites, variable, moments[unknown]
        ):
            with contextlib.suppress(ValueError):  # They are too many to keep.
                self._same_bytes[variable.identity] = np.union1d(known, pairs)

    async def compare(self, sites: tuple[str, str], variable: Variable, moments: Moments) -> bool:
        """Returns whether the digests are all there, and equal. Raises if some differ.

        A site that cannot say is withdrawn.
        """
        present = self._sites.in_order()
        if not present.keys() >= set(sites):
            return False
        now, streams = Digests(variable, moments.pack()), map(present.__getitem__, sites)
        as_read = [Digests(variable, now.moments, s.opened.history.mark, s.reread) for s in streams]
        digests = await self._digests(sites, as_read)
        if not (differing := _differing(moments, digests)):
            return len(digests) == len(moments) and all(map(all, digests))
        rivals = [moment for moment, are_live in differing.items() if are_live]
        told = [] if self._is_fixed else self._runs_of(variable)
        if told:
            await self._share_records(told, sites)
        if not self._is_fixed:
            still = _differing(moments, await self._digests(sites, [now, now]))
            rivals = list(filter(still.get, rivals))
        key = key_text(variable.key_at(*next(iter(rivals or differing))))
        if not rivals:
            raise Unavailable(f"a copy of {key} expired or was replaced while it was being read")
        if not self._is_fixed:
            await note_rivals(self._routes, simulation_name(variable), sites, rivals)
        raise Conflict(
            f"{' and '.join(sorted(sites, key=self._sites.names.index))} hold different bytes"
            f" for {key}: add `site` to the request, or have a writer withdraw one of them"
        )

    async def _digests(self, sites: tuple[str, str], calls: list[Digests]) -> list[DigestPair]:
        async def digests(name: str, call: Digests) -> list[bytes | None]:
            try:
                return await self._routes.ask(name, call, expected=1.0)
            except (Unavailable, Conflict) as error:
                if self._is_fixed and isinstance(error, Conflict):
                    raise  # Otherwise the mark is of an account that has ended since.
                self._sites.withdraw(name, may_be_higher=True)
                return []

        first, second = await all_of(list(map(digests, sites, calls)))
        return list(zip(first, second, strict=False))

    def _runs_of(self, variable: Variable) -> list[RunHistory]:
        """Returns what the sites told of its simulation, which is nothing for a plain open run."""
        known = (one for own in self._sites.histories().values() for one in own.runs)
        return [one for one in known if one.run.name == simulation_name(variable)]

    async def _share_records(self, told: list[RunHistory], sites: tuple[str, str]) -> None:
        """Two attempts that saved a step unseen by each other look like rivals until then."""
        ask, names = functools.partial(self._routes.ask, expected=1.0), {one.run for one in told}
        for source, target in itertools.permutations(sites):
            await relay(ask, sorted(names), source, target)


def _differing(moments: Moments, digests: list[DigestPair]) -> dict[Moment, bool]:
    """Returns the moments at which two sites differ, and whether both have a field then."""
    pairs = zip(moments.pairs(), digests, strict=False)
    return {at: all(both) for at, both in pairs if both[0] != both[1] and None not in both}


def _hashes(*parts: Moments) -> Ints:
    hashes = np.zeros(len(parts[0]), np.int64)
    for column in (column for part in parts for column in (part.base, part.lead)):
        hashes = (hashes ^ hashes >> 31 & 0xFFFFFFFF ^ column) * LARGE_ODD
    return hashes
