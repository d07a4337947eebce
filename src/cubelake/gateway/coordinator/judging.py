"""What is missing from an answer and what is left out of it, given what the sites said."""

import bisect
from collections import Counter
from itertools import accumulate

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from cubelake import query
from cubelake.errors import BadRequest, Missing
from cubelake.gateway.coordinator import moves
from cubelake.gateway.coordinator.histories import doubts, seams, without_lapsed_copies
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.model.reduction import UNCOVERED
from cubelake.protocol.answer import Omission, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.protocol.delivery import deliveries
from cubelake.protocol.snapshot import allows_filling_in, is_unheard, last_heard_in
from cubelake.query.completeness.gaps import MAINTENANCE, Gap, with_gaps
from cubelake.query.completeness.proof import Proof, shape_of
from cubelake.query.completeness.reasons import only_expired, with_reasons
from cubelake.scheduling.compute_pool import Workshop
from cubelake.security.tokens import Projects

KEPT_BYTES = 32 << 20
LEAST_BYTES, SERIES_BYTES = 4096, 1500  # about the memory of each selection, and each series in it
PROOFS_KEPT = 4  # of one selection, since other dates may lie in other streams


class Evidence(msgspec.Struct, frozen=True):
    request: query.Request
    listing: bool  # only keys are wanted
    site_results: list[SiteResult]
    silent: list[str]  # sites
    gaps: dict[str, list[Gap]]  # by site
    histories: dict[str, ResultHistory] = {}  # by site
    projects: Projects = ()
    whole: bool = False  # a listing is judged as an extraction is

    @property
    def is_vouched_for(self) -> bool:
        """Whether its snapshot says that no silent site had other values of the keys left out."""
        marks = self.request.as_of or {}
        return all(allows_filling_in(marks.get(site, "")) for site in self.silent)

    @property
    def in_maintenance(self) -> list[str]:
        """The sites whose accounts name some of the fields. All their rows are gaps."""
        return [site for site, own in self.gaps.items() if own and own[0].reason == MAINTENANCE]


class Ruling(msgspec.Struct, frozen=True):
    missing: list[Missing] = []
    omitted: list[Omission] = []
    duplicates: list[query.Duplicate] = []
    hints: list[str] = []
    last_known: list[LastKnownVariable] = []  # of the silent sites
    heard: dict[str, float] = {}  # when each of those last was
    inferred: list[str] = []
    filled_in: list[str] = []
    proof: Proof | None = None

    @property
    def is_whole(self) -> bool:
        """Whatever it has inferred."""
        return replace(self, inferred=[], proof=None) == WHOLE


WHOLE = Ruling()


def rule(
    evidence: Evidence, by_site: dict[str, list[LastKnownVariable]], heard: dict[str, float]
) -> Ruling:
    """A pure function. `by_site` is what each silent site held when it was last `heard`."""
    request, results = evidence.request, evidence.site_results
    histories = evidence.histories
    gone = {site: history.gone for site, history in histories.items()}
    vouched = evidence.is_vouched_for
    terms = {"listing": evidence.listing, "whole": evidence.whole, "vouched": vouched}
    expired = only_expired(results, gone)
    first = query.judge(request, results, by_site, expired=expired, **terms)
    verdict = with_gaps(first, results, evidence.gaps, by_site)
    hints = verdict.hints + _off_grid(verdict, results)
    last_known = [each for own in by_site.values() for each in own]

    def again(narrowed: list[SiteResult]) -> list[Missing]:
        return query.judge(request, narrowed, by_site, expired=expired, **terms).missing

    missing = with_reasons(verdict.missing, results, gone, again)
    pasts = without_lapsed_copies(results, histories)
    missing = missing + doubts(pasts, evidence.silent + evidence.in_maintenance)
    if evidence.whole or not evidence.listing:
        missing += [entry for history in histories.values() for entry in history.mixed]
    for site in evidence.silent:
        if not any(entry.site == site for entry in missing):
            missing = missing + seams(results, list(histories.values()), site, heard[site])
    named = first.inferred, first.filled_in, first.proof
    return Ruling(missing, verdict.omitted, first.duplicates, hints, last_known, heard, *named)


def _off_grid(verdict: query.Verdict, results: list[SiteResult]) -> list[str]:
    """Why some fields are uncovered. Raises BadRequest if all are."""
    reasons = [reason for result in results for reason in result.off_grid.values()]
    if not reasons or all(entry.reason != UNCOVERED for entry in verdict.missing):
        return []
    if not any(deliveries(results, verdict.omitted)):
        raise BadRequest(reasons[0])
    return [f"{reason[0].upper()}{reason[1:]}." for reason in dict.fromkeys(reasons)]


class _Kept(msgspec.Struct):
    """A selection's last whole answer, and how its latest shapes were proved whole."""

    facts: tuple[bytes, list[SiteResult], object]  # its times, its results without cells, and more
    ruling: Ruling
    proofs: list[Proof]
    size: int


class Judge:
    """It counts in `outcomes` how many rulings were `kept`, and how many were `new`."""

    def __init__(self, threads: Workshop, summaries: Summaries) -> None:
        self._threads = threads
        self.summaries = summaries
        self.known: moves.Known = {}
        self.outcomes = Counter[str]()
        self._kept = LRUCache[bytes, _Kept](KEPT_BYTES, lambda kept: kept.size)

    def last_whole(self, request: query.Request, projects: Projects) -> list[SiteResult] | None:
        """The results, without cells, if the last whole answer for these keys had these dates."""
        if not (kept := self._kept.get(selection_key(request, projects))):
            return None
        times, results, _ = kept.facts
        return results if times == request.packed_times and kept.ruling.is_whole else None

    async def rule(self, evidence: Evidence) -> Ruling:
        request, histories = evidence.request, evidence.histories.values()
        by_site, heard, unsaid = {}, {}, None
        if evidence.silent:
            by_site = {name: await self._last_live(name, evidence) for name in evidence.silent}
            heard = {name: self._last_heard(name, request) for name in evidence.silent}
            unsaid = by_site, evidence.is_vouched_for, _pasts(evidence, heard)
        absent = evidence.in_maintenance
        has_gaps = sum(map(bool, evidence.gaps.values())) > len(absent)
        if has_gaps or any([own.lapsed or own.mixed for own in histories]):
            return await self._rule_anew(evidence, by_site, heard)
        key = selection_key(request, evidence.projects, evidence.listing, evidence.whole)
        results = [replace(own, cells={}, reach={}, whole_bytes=0) for own in evidence.site_results]
        rivals = absent and (absent, [own.rivals for own in histories])
        facts = request.packed_times, results, (unsaid, rivals, [own.gone for own in histories])
        if (kept := self._kept.get(key)) and kept.facts == facts:
            self.outcomes["kept"] += 1
            return kept.ruling
        proofs = kept.proofs if kept else []
        may_prove = not (evidence.silent or absent)
        if not (may_prove and (ruling := await self._by_proof(proofs, request, results))):
            ruling = await self._rule_anew(evidence, by_site, heard)
            if ruling.proof:
                proofs = [ruling.proof, *proofs][:PROOFS_KEPT]
                ruling = replace(ruling, proof=None)
        size = len(key) + len(facts[0]) + _size_of(results, ruling)
        sizes = list(accumulate([SERIES_BYTES * proof.series for proof in proofs], initial=size))
        count = bisect.bisect(sizes, KEPT_BYTES // 2) - 1  # of the proofs that there is room for
        if not ruling.missing and count >= 0:
            self._kept[key] = _Kept(facts, ruling, proofs[:count], sizes[count])
        return ruling

    async def _by_proof(
        self, proofs: list[Proof], request: query.Request, results: list[SiteResult]
    ) -> Ruling | None:
        shape = proofs and shape_of(results)
        for proof in proofs:
            if proof.shape == shape:
                inferred = await self._threads.run_mostly_short(proof.check, request, results)
                if inferred is not None:
                    self.outcomes["kept"] += 1
                    duplicates = proof.duplicates(results) if proof.copies else []
                    return Ruling([], proof.omitted, duplicates, inferred=inferred)
        return None

    async def _rule_anew(self, evidence: Evidence, *of_silent: object) -> Ruling:
        self.outcomes["new"] += 1
        return await self._threads.run_mostly_short(rule, evidence, *of_silent)

    async def _last_live(self, site: str, evidence: Evidence) -> list[LastKnownVariable]:
        if allows_filling_in((evidence.request.as_of or {}).get(site, "")):
            return []
        return await self.summaries.last_live(site, evidence.request, evidence.projects)

    def _last_heard(self, site: str, request: query.Request) -> float:
        """What a site has told since a snapshot that lacks it is no part of that snapshot."""
        mark = (request.as_of or {}).get(site, "")
        return last_heard_in(mark) if is_unheard(mark) else self.summaries.last_heard(site)


def selection_key(
    request: query.Request, projects: Projects, listing: bool = False, whole: bool = False
) -> bytes:
    """Equal for requests that differ only in their dates, their feature and their stages."""
    keys = request.keys_only(), request.infers_times
    return msgspec.msgpack.encode((keys, projects, listing, whole))


def _pasts(evidence: Evidence, heard: dict[str, float]) -> object:
    """What decides whether a silent site has a rival, or may have missed a restart."""
    histories = evidence.histories.values()
    restarted = [run for own in histories for run in own.runs if run.restarts]
    return [own.rivals for own in histories], restarted and (restarted, heard)


def _size_of(results: list[SiteResult], ruling: Ruling) -> int:
    size, series = LEAST_BYTES, len(ruling.last_known)
    for result in results:
        size, series = size + sum(map(len, result.timelines)), series + len(result.series)
    for duplicate in ruling.duplicates:
        size += 2 * duplicate.rows_a.nbytes
    for omission in ruling.omitted:
        size += len(omission.rows or b"")
    return size + SERIES_BYTES * series
