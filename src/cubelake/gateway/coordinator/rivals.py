"""Refuses an answer in which two sites have different bytes for one key."""

import functools
import itertools

import msgspec

from cubelake import query
from cubelake.errors import Conflict, Unavailable
from cubelake.flow.tasks import all_of
from cubelake.gateway.coordinator.site_streams import SiteStreams
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.reading.calls import (
    Digests,
    RunHistory,
)
from cubelake.gateway.simulations.reconciling import note_rivals
from cubelake.gateway.simulations.spreading import relay
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.model.run_names import simulation_name
from cubelake.protocol.answer import SiteResult
from cubelake.simulations import doubt


class Rivals:
    """Of one answer. `is_fixed`: it reads a snapshot."""

    def __init__(self, routes: Routes, sites: SiteStreams, *, is_fixed: bool) -> None:
        self._routes, self._sites, self._is_fixed = routes, sites, is_fixed

    async def compare(self, duplicate: query.Duplicate, results: list[SiteResult]) -> None:
        """Two sites must agree on a key that both hold. One that cannot say is withdrawn."""
        result = next(result for result in results if result.site == duplicate.site_a)
        series = result.series[duplicate.series_a]
        moments = Moments.unpack(result.timelines[series.timeline])[duplicate.rows_a]
        stored = series.variable.key | (series.own_keys or {})
        variable = msgspec.structs.replace(series.variable, key=stored)
        present = self._sites.in_order()

        sites = duplicate.site_a, duplicate.site_b
        if not present.keys() >= set(sites):
            return
        now, streams = Digests(variable, moments.pack()), map(present.__getitem__, sites)
        as_read = [Digests(variable, now.moments, s.opened.history.mark, s.reread) for s in streams]
        if not (differing := await self._differing(sites, as_read, moments)):
            return
        rivals = [moment for moment, are_live in differing.items() if are_live]
        told = [] if self._is_fixed else self._runs_of(variable)
        if told:
            await self._share_records(told, duplicate)
        if not self._is_fixed:
            still = await self._differing(sites, [now, now], moments)
            rivals = list(filter(still.get, rivals))
        key = key_text(series.variable.key_at(*next(iter(rivals or differing))))
        if not rivals:
            raise Unavailable(f"a copy of {key} expired or was replaced while it was being read")
        if any(one.heeded and doubt.is_stand_in(one.run.project) for one in told):
            raise Unavailable(f"two attempts may have saved {key}, and its project is in doubt")
        if not self._is_fixed:
            await note_rivals(self._routes, simulation_name(variable), sites, rivals)
        raise Conflict(
            f"{duplicate.site_a} and {duplicate.site_b} hold different bytes for {key}:"
            " add `site` to the request, or have a writer withdraw one of them"
        )

    async def _differing(
        self, sites: tuple[str, str], calls: list[Digests], moments: Moments
    ) -> dict[Moment, bool]:
        """Returns the moments at which two sites differ, and whether both have a field then."""

        async def digests(name: str, call: Digests) -> list[bytes | None]:
            try:
                return await self._routes.ask(name, call, expected=1.0)
            except Unavailable:
                self._sites.withdraw(name, may_be_higher=True)
                return []

        first, second = await all_of(list(map(digests, sites, calls)))
        pairs = zip(moments.pairs(), first, second, strict=False)
        return {at: all(both) for at, *both in pairs if both[0] != both[1] and None not in both}

    def _runs_of(self, variable: Variable) -> list[RunHistory]:
        """Returns what the sites told of its simulation, which is nothing for a plain open run."""
        known = (one for own in self._sites.histories().values() for one in own.runs)
        return [one for one in known if one.run.name == simulation_name(variable)]

    async def _share_records(self, told: list[RunHistory], duplicate: query.Duplicate) -> None:
        """Two attempts that saved a step unseen by each other look like rivals until then."""
        ask, names = functools.partial(self._routes.ask, expected=1.0), {one.run for one in told}
        for source, target in itertools.permutations((duplicate.site_a, duplicate.site_b)):
            await relay(ask, sorted(names), source, target)
