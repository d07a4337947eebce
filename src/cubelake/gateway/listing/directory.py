"""Asks every site what it holds, and answers with simulations."""

from dataclasses import dataclass, field

from cubelake.errors import CubelakeError, Incomplete, Missing, NotFound
from cubelake.flow.threads import Threads
from cubelake.gateway.federation.summaries import StreamSummary, Summaries
from cubelake.gateway.listing.parts import GroupSteps, parts_of
from cubelake.gateway.listing.search import matches
from cubelake.gateway.listing.summaries import AccessBySite, grouped, summarize
from cubelake.protocol.simulations import Simulations, SiteState
from cubelake.security.tokens import Projects


@dataclass(frozen=True)
class LiveFields:
    """All live fields: as of now at the sites that answered, and as last heard at the others."""

    sites: list[SiteState]
    simulations: dict[str, list[GroupSteps]]  # in the order of their names
    access: AccessBySite = field(default_factory=dict)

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
        found = [parts for parts in self.simulations.values() if matches(parts, search)]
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
            simulations=[
                summarize(own, self.sites, self.access, search, in_detail=in_detail)
                for own in found[:limit]
            ],
        )


class Directory:
    def __init__(self, threads: Threads, summaries: Summaries) -> None:
        self._threads = threads
        self._summaries = summaries
        self._divided: dict[tuple[str, str], tuple[StreamSummary, list[GroupSteps]]] = {}

    async def survey(self, projects: Projects) -> LiveFields:
        listing = await self._summaries.listing(projects)
        sites = [SiteState(s.site, s.reachable, s.heard, s.in_maintenance) for s in listing.sites]
        streams = {each.site: self._summaries.live_streams(each.site) for each in sites}
        hidden = {site: self._summaries.hidden(site, projects) for site in streams}
        access = {site: self._summaries.access(site, projects) for site in streams}
        return LiveFields(sites, await self._threads.run(self._gather, streams, hidden), access)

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
        parts = (
            part
            for (site, name), (_, own) in divided.items()
            if name not in hidden[site]
            for part in own
        )
        return dict(sorted(grouped(parts, lambda part: part.simulation).items()))
