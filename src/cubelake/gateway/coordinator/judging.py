"""What is missing from an answer and what is left out of it, given what the sites said."""

from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from cachetools import LRUCache

from cubelake import query
from cubelake.errors import BadRequest, Missing
from cubelake.flow.workshop import Workshop
from cubelake.gateway.coordinator import moves
from cubelake.gateway.coordinator.histories import doubts, seams
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.gateway.reading.packing import pack
from cubelake.gateway.reading.planning.plans import selection_key
from cubelake.model.reduction import UNCOVERED
from cubelake.protocol.answer import Omission, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.protocol.delivery import deliveries
from cubelake.protocol.snapshot import is_unheard, last_heard_in
from cubelake.query.completeness.gaps import Gap, with_gaps
from cubelake.query.completeness.reasons import only_expired, with_reasons
from cubelake.security.tokens import Projects

KEPT_BYTES = 16 << 20


class Evidence(msgspec.Struct, frozen=True):
    request: query.Request
    listing: bool  # only keys are wanted
    site_results: list[SiteResult]
    silent: list[str]  # sites
    gaps: dict[str, list[Gap]]  # by site
    histories: dict[str, ResultHistory] = {}  # by site
    projects: Projects = ()
    whole: bool = False  # a listing is judged as an extraction is
    may_fill_in: bool = False  # left-out keys, from what the silent sites last held


@dataclass(frozen=True, slots=True)
class Ruling:
    missing: list[Missing] = field(default_factory=list)
    omitted: list[Omission] = field(default_factory=list)
    duplicates: list[query.Duplicate] = field(default_factory=list)
    hints: list[str] = field(default_factory=list)
    last_known: list[LastKnownVariable] = field(default_factory=list)  # of the silent sites
    heard: dict[str, float] = field(default_factory=dict)  # when each of those last was
    inferred: list[str] = field(default_factory=list, compare=False)  # A whole answer may have any.
    filled_in: list[str] = field(default_factory=list)


WHOLE = Ruling()


def rule(
    evidence: Evidence, by_site: dict[str, list[LastKnownVariable]], heard: dict[str, float]
) -> Ruling:
    """A pure function. `by_site` is what each silent site held when it was last `heard`."""
    request, results = evidence.request, evidence.site_results
    histories = evidence.histories
    gone = {site: history.gone for site, history in histories.items()}
    terms = {"listing": evidence.listing, "whole": evidence.whole, "fill_in": evidence.may_fill_in}
    expired = only_expired(results, gone)
    first = query.judge(request, results, by_site, expired=expired, **terms)
    verdict = with_gaps(first, results, evidence.gaps, by_site)
    hints = verdict.hints + _off_grid(verdict, results)
    last_known = [each for own in by_site.values() for each in own]

    def again(narrowed: list[SiteResult]) -> list[Missing]:
        return query.judge(request, narrowed, by_site, expired=expired, **terms).missing

    missing = with_reasons(verdict.missing, results, gone, again)
    missing = missing + doubts(list(histories.values()), evidence.silent)
    if evidence.whole or not evidence.listing:
        missing += [entry for history in histories.values() for entry in history.mixed]
    for site in evidence.silent:
        if not any(entry.site == site for entry in missing):
            missing = missing + seams(results, list(histories.values()), site, heard[site])
    named = first.inferred, first.filled_in
    return Ruling(missing, verdict.omitted, first.duplicates, hints, last_known, heard, *named)


def _off_grid(verdict: query.Verdict, results: list[SiteResult]) -> list[str]:
    """Why some fields are uncovered. Raises BadRequest if all are."""
    reasons = [reason for result in results for reason in result.off_grid.values()]
    if not reasons or all(entry.reason != UNCOVERED for entry in verdict.missing):
        return []
    if not any(deliveries(results, verdict.omitted)):
        raise BadRequest(reasons[0])
    return [f"{reason[0].upper()}{reason[1:]}." for reason in dict.fromkeys(reasons)]


class _Whole(NamedTuple):
    said: bytes  # by the sites
    unsaid: object  # all that it rests on of the silent ones
    size: int
    ruling: Ruling


class Judge:
    """Remembers which evidence made a whole answer, since the next place asked for has the same."""

    def __init__(self, threads: Workshop, summaries: Summaries) -> None:
        self._threads = threads
        self.summaries = summaries
        self.known: moves.Known = {}
        self._whole: LRUCache[bytes, _Whole] = LRUCache(KEPT_BYTES, lambda whole: whole.size)

    def last_whole(self, request: query.Request, projects: Projects) -> bytes | None:
        """The encoded SiteResults, without cells, of the last whole answer for these keys."""
        whole = self._whole.get(_key(request, projects))
        return whole.said if whole else None

    async def rule(self, evidence: Evidence) -> Ruling:
        flawed = any(one.lapsed or one.mixed for one in evidence.histories.values())
        key = _key(evidence.request, evidence.projects, evidence.listing, evidence.whole)
        said = b"" if flawed or any(evidence.gaps.values()) else _said(evidence)
        by_site, heard, unsaid = {}, {}, None
        if evidence.silent:
            asked = evidence.request, evidence.projects
            by_site = {
                name: await self.summaries.last_live(name, *asked) for name in evidence.silent
            }
            heard = {name: self._last_heard(name, evidence.request) for name in evidence.silent}
            if not all(self.summaries.can_fill_in(name, *asked) for name in evidence.silent):
                evidence = msgspec.structs.replace(evidence, may_fill_in=False)
            unsaid = by_site, evidence.may_fill_in, _pasts(evidence, heard)
        if (known := self._whole.get(key)) and (known.said, known.unsaid) == (said, unsaid):
            return known.ruling
        ruling = await self._threads.run_mostly_short(rule, evidence, by_site, heard)
        is_whole = not (ruling.missing or ruling.omitted or ruling.duplicates)
        if said and is_whole and (size := len(key) + len(said)) < KEPT_BYTES // 4:
            self._whole[key] = _Whole(said, unsaid, size, ruling)
        return ruling

    def _last_heard(self, site: str, request: query.Request) -> float:
        """What a site has told since a snapshot that lacks it is no part of that snapshot."""
        mark = (request.as_of or {}).get(site, "")
        return last_heard_in(mark) if is_unheard(mark) else self.summaries.last_heard(site)


def _key(
    request: query.Request, projects: Projects, listing: bool = False, whole: bool = False
) -> bytes:
    return msgspec.msgpack.encode((selection_key(request), projects, listing, whole))


def _pasts(evidence: Evidence, heard: dict[str, float]) -> object:
    """What decides whether a silent site has a rival, or may have missed a restart."""
    histories = evidence.histories.values()
    restarted = [run for own in histories for run in own.runs if run.restarts]
    return [own.rivals for own in histories], restarted and (restarted, heard)


def _said(evidence: Evidence) -> bytes:
    results = [
        msgspec.structs.replace(pack(result), cells={}, reach={}, whole_bytes=0)
        for result in evidence.site_results
    ]
    return msgspec.msgpack.encode(results)
