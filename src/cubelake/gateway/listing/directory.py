"""Asks every site what it holds, and answers with simulations."""

from dataclasses import dataclass, field
from functools import cache, cached_property

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, Owner
from cubelake.errors import CubelakeError, Incomplete, Missing, NotFound
from cubelake.gateway.federation.summaries import StreamSummary, Summaries
from cubelake.gateway.listing.extents import Extents
from cubelake.gateway.listing.parts import GroupSteps, RunFacts, VariableGroup, parts_of
from cubelake.gateway.listing.search import matches
from cubelake.gateway.listing.summaries import AccessBySite, grouped, summarize
from cubelake.protocol.simulations import GLOBE, Simulation, Simulations, SiteState
from cubelake.runs.record import RunName
from cubelake.scheduling.threads import Threads
from cubelake.security.tokens import Projects


@dataclass(frozen=True)
class LiveFields:
    """All live fields: as of now at the sites that answered, and as last heard at the others."""

    sites: list[SiteState]
    simulations: dict[str, list[GroupSteps]]  # in the order of their names
    access: AccessBySite = field(default_factory=dict)
    # By name, how a listing without a search last showed each, and all that this rested on.
    shown: dict[str, tuple[object, Simulation]] = field(default_factory=dict)
    facts: dict[str, RunFacts] = field(default_factory=dict)  # by name

    @property
    def silent(self) -> list[str]:
        return [each.site for each in self.sites if not each.reachable]

    @property
    def missing(self) -> list[Missing]:
        return [Missing({}, "unreachable", None, site) for site in self.silent]

    def not_found(self, what: str) -> CubelakeError:
        """The error for something absent, which is certain only if every site answered."""
        if not self.silent:
            return NotFound(f"there is no {what}")
        message = f"no site that answered has a {what}, but {', '.join(self.silent)} is unreachable"
        return Incomplete(message, missing=self.missing)

    def listing(self, search: str, limit: int | None) -> Simulations:
        found = [
            own for name, own in self.simulations.items() if matches(own, self.facts[name], search)
        ]
        return self._listed(found, limit, search, in_detail=False)

    def one(self, name: str) -> Simulations:
        if name not in self.simulations:
            raise self.not_found(f"simulation named {name[:200]!r}")
        return self._listed([self.simulations[name]], None, "", in_detail=True)

    def _listed(
        self, found: list[list[GroupSteps]], limit: int | None, search: str, in_detail: bool
    ) -> Simulations:
        return Simulations(
            partial=bool(self.silent),
            sites=self.sites,
            count=len(found),
            fields=sum(part.fields for parts in found for part in parts),
            bytes=sum(part.bytes for parts in found for part in parts),
            simulations=[self._summary(own, search, in_detail) for own in found[:limit]],
        )

    def _summary(self, parts: list[GroupSteps], search: str, in_detail: bool) -> Simulation:
        facts = self.facts[name := parts[0].simulation]
        if search or in_detail:
            return summarize(parts, self.sites, self.access, facts, search, in_detail=in_detail)
        basis = parts, self._states, [self.access[one.site].get(one.stream) for one in parts], facts
        if (known := self.shown.get(name)) is None or known[0] != basis:
            known = self.shown[name] = basis, summarize(parts, self.sites, self.access, facts)
        return known[1]

    @cached_property
    def _states(self) -> list[tuple[str, bool, bool]]:
        return [(one.site, one.reachable, one.in_maintenance) for one in self.sites]


class Directory:
    def __init__(
        self, catalog: Replica, threads: Threads, summaries: Summaries, extents: Extents
    ) -> None:
        self._catalog, self._threads = catalog, threads
        self._summaries, self.extents = summaries, extents
        self._divided: dict[tuple[str, str], tuple[StreamSummary, list[GroupSteps]]] = {}
        self._shown: dict[str, tuple[object, Simulation]] = {}

    async def survey(self, projects: Projects) -> LiveFields:
        sites = await self._summaries.refresh_all()
        streams = {each.site: self._summaries.live_streams(each.site) for each in sites}
        hidden = {site: self._summaries.hidden(site, projects) for site in streams}
        access = {site: self._summaries.access(site, projects) for site in streams}
        simulations = await self._threads.run(self._gather, streams, hidden)
        grids = {one.site: set[str]() for one in sites if one.reachable}
        for site, group in {(p.site, p.group) for own in simulations.values() for p in own}:
            grids.get(site, set()).update(group.grids)
        await self.extents.learn(grids)
        owners = {site: dict(self._summaries.heard(site).projects) for site in streams}
        facts = await self._threads.run(self._facts, simulations, owners)
        return LiveFields(sites, simulations, access, self._shown, facts)

    def _facts(
        self, simulations: dict[str, list[GroupSteps]], owners: dict[str, dict[str, Owner]]
    ) -> dict[str, RunFacts]:
        view, known = self._catalog.view, self.extents.known

        @cache  # A forecast's thousand starts share theirs.
        def facts_of(run: RunName, groups: frozenset[VariableGroup]) -> RunFacts:
            boxes = {known.get(grid, GLOBE) for group in groups for grid in group.grids}
            return RunFacts(view.record(run).stated_credits, sorted(boxes))

        return {
            name: facts_of(
                RunName(first.group.name, owners[first.site].get(first.stream, OPEN).project),
                frozenset(part.group for part in parts),
            )
            for name, parts in simulations.items()
            for first in parts[:1]
        }

    def _gather(
        self, streams: dict[str, list[StreamSummary]], hidden: dict[str, set[str]]
    ) -> dict[str, list[GroupSteps]]:
        """Groups the streams' parts by simulation. Unchanged streams are not divided again."""
        before, divided = self._divided, {}
        for site, own_summaries in streams.items():
            for summary in own_summaries:
                known = before.get((site, summary.listing.name))
                if known is None or known[0] != summary:
                    known = summary, parts_of(site, summary)
                divided[site, summary.listing.name] = known
        self._divided = divided
        live = {part.simulation for _, own in divided.values() for part in own}
        self._shown = {name: own for name, own in self._shown.copy().items() if name in live}
        parts = (
            part
            for (site, name), (_, own) in divided.items()
            if name not in hidden[site]
            for part in own
        )
        return dict(sorted(grouped(parts, lambda part: part.simulation).items()))
