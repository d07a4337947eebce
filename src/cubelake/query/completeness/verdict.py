"""The verdict on an answer: what is missing from it, and what must be left out of it.

Every combination of asked values needs one variable, and that variable needs every time due.
`candidates` sorts the variables, `choice` picks among them, `coverage` checks their times.
`plain` spares an ordinary whole answer the first two.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import chain, product
from math import prod

from cubelake.errors import Missing
from cubelake.model.answer import Omission, Share
from cubelake.model.api import Sighting
from cubelake.model.field import SOFT_KEYS
from cubelake.query.completeness.compact import merge_missing
from cubelake.query.completeness.coverage import Coverages
from cubelake.query.completeness.plain import is_plainly_whole
from cubelake.query.match.candidates import Candidate, Holding, Sorter
from cubelake.query.match.choice import choose, delivers, has_expired, narrow, settle_soft_keys
from cubelake.query.match.explain import ambiguity, check_keys_known, near_misses
from cubelake.query.match.rows import RowLedger, Twin
from cubelake.query.match.timelines import Timelines
from cubelake.query.request import Part, Request
from cubelake.query.selection import ALL, Axis, Values


@dataclass(slots=True)
class Verdict:
    missing: list[Missing]
    omitted: list[Omission]
    twins: list[Twin]
    hints: list[str] = field(default_factory=list)  # near misses, for `incomplete`


def judge(
    request: Request,
    shares: list[Share],
    unreachable: Mapping[str, list[Sighting]],
    *,
    listing: bool = False,
) -> Verdict:
    """Raises BadRequest for an unknown key, or a left-out key with several values.

    With `listing`, left-out keys mean `all`, and only a silent site makes anything missing.
    """
    if not unreachable:
        check_keys_known(request, shares)
    timelines = Timelines()
    coverages = [
        Coverages(request.axes_of(part), timelines, request.valid) for part in request.parts
    ]
    if not (unreachable or listing) and is_plainly_whole(request, shares, coverages[0]):
        return Verdict([], [], [])
    ledger = RowLedger(timelines)
    holdings = list(_holdings(shares, {} if listing else unreachable))
    missing = []
    for part, own in zip(request.parts, coverages, strict=True):
        hearing = _Hearing(request, part, holdings, sorted(unreachable), timelines, ledger, own)
        if listing:
            hearing.keep_everything()
        else:
            hearing.decide()
        missing += hearing.missing
        if listing or not hearing.spelled:
            # A silent site may have begun any stream since it was last heard.
            missing += [
                Missing(request.selector(part), "unreachable", None, s) for s in unreachable
            ]
    absent = any(entry.reason == "absent" for entry in missing)
    hints = near_misses(request, shares) if absent else []
    return Verdict(merge_missing(missing), ledger.omissions(shares), ledger.twins, hints)


def _holdings(shares: list[Share], unreachable: Mapping[str, list[Sighting]]) -> Iterator[Holding]:
    for share in shares:
        site, timelines, cadences = share.site, share.timelines, share.cadences
        for number, series in enumerate(share.series):
            soft = tuple(map(series.variable.key.get, SOFT_KEYS))
            timeline, expired = timelines[series.timeline], timelines[series.expired]
            cadence = cadences[series.cadence]
            yield Holding(site, number, series.variable, timeline, expired, cadence, soft)
    for site, sightings in unreachable.items():
        for seen in sightings:
            soft = tuple(map(seen.variable.key.get, SOFT_KEYS))
            yield Holding(site, -1, seen.variable, b"", b"", seen.cadence, soft)


class _Hearing:
    """Judges one part of a request."""

    def __init__(
        self,
        request: Request,
        part: Part,
        holdings: list[Holding],
        silent: list[str],
        timelines: Timelines,
        ledger: RowLedger,
        coverages: Coverages,
    ) -> None:
        self.request, self.part, self.silent = request, part, silent
        self.timelines, self.ledger, self.coverages = timelines, ledger, coverages
        self.axes = request.axes_of(part)
        self.missing: list[Missing] = []
        # Whether the keys asked for are the same whatever the silent sites hold.
        self.spelled = not any(v.every or v.spans for v in request.keys.values())
        self.sorter = Sorter(request)
        whole = part == Part()
        for holding in holdings:
            if narrowed := holding if whole else narrow(holding, part, timelines):
                self.sorter.add(narrowed)

    def groups(self) -> Iterator[list[Candidate]]:
        return (rivals for slot in self.sorter.slots.values() for rivals in slot.values())

    def keep_everything(self) -> None:
        for rivals in self.groups():
            for candidate in rivals:
                self.ledger.keep(candidate.holdings)

    def decide(self) -> None:
        answered: set[tuple[str, ...]] = set()  # combinations of terms
        idle = []
        has_all = any(v.every for k, v in self.request.keys.items() if k not in SOFT_KEYS)
        for (terms, _), slot in self.sorter.slots.items():
            if has_all and not any(map(delivers, chain.from_iterable(slot.values()))):
                idle.append((terms, slot))
            elif any([self.decide_group(rivals) for rivals in slot.values()]):
                answered.update(product(*terms))
        # `all` means what is stored. What else it could mean only explains an empty answer.
        delivered = set(answered)
        for terms, slot in idle:
            explains = not delivered.issuperset(product(*terms))
            for rivals in slot.values():
                for candidate in rivals:
                    telling = (explains and has_expired(candidate)) or self._sighted(candidate)
                    if telling and self._account_for(candidate):
                        answered.update(product(*terms))
        self._report_unanswered(answered)

    def decide_group(self, rivals: list[Candidate]) -> bool:
        """Whether anything was delivered or reported missing."""
        if len(rivals) == 1:
            return self._account_for(rivals[0])
        chosen = choose(rivals)
        if len(chosen) > 1:
            if delivers(chosen[0]) or not self.silent:
                raise ambiguity([candidate.variable for candidate in chosen])
            chosen = list(filter(has_expired, chosen))
        if self.silent and not (chosen and chosen[0].layout.exact):
            self.spelled = False
            chosen += [rival for rival in rivals if rival not in chosen and self._sighted(rival)]
        return any([self._account_for(candidate) for candidate in chosen])

    def _sighted(self, candidate: Candidate) -> list[str]:
        """The silent sites that held the candidate at about the times asked."""
        if not self.silent:
            return []
        low, high = self.request.base_bounds()
        seen = [h for h in candidate.holdings if h.series < 0]
        spans = [(h.site, self.timelines.cadence((h.cadence,))) for h in seen]
        return sorted({site for site, held in spans if held.first <= high and held.last >= low})

    def _account_for(self, candidate: Candidate) -> bool:
        holdings = candidate.holdings
        if len(holdings) > 1 and len({h.soft for h in holdings}) > 1:
            holdings = settle_soft_keys(holdings, self.request, self.part, self.timelines)
        self.ledger.keep(holdings)
        times = tuple([(h.timeline, h.expired, h.cadence, h.series < 0) for h in holdings])
        coverage = self.coverages.of(self.request.timing(candidate.variable), times)
        if not (coverage.spelled and candidate.layout.spelled):
            self.spelled = False
        if not (coverage.lacking or coverage.expired):
            return coverage.delivers
        key = {k: v for k, v in candidate.variable.key.items() if k not in SOFT_KEYS}
        if gridspec := self.request.keys.get("gridspec"):
            key["gridspec"] = ALL if gridspec.every else candidate.variable.key["gridspec"]
        if self.part.timespan or "timespan" in self.request.keys:
            key["timespan"] = self.part.timespan or ALL
        for box in coverage.expired:
            self.missing.append(Missing(key | box.key, "expired", box.moments))
        # Any silent site may have continued the series, or still hold what expired at another.
        sites = list(dict.fromkeys([*self._sighted(candidate), *self.silent]))
        for box in chain(coverage.lacking, coverage.expired if sites else ()):
            self._report_lacking(key | box.key, box.moments, sites)
        return True

    def _report_lacking(self, key: dict[str, str], count: int | None, sites: list[str]) -> None:
        reason = "unreachable" if sites else "absent"
        self.missing.append(Missing(key, reason, count, "/".join(sites) or None))

    def _report_unanswered(self, answered: set[tuple[str, ...]]) -> None:
        """Combinations with no variable to lend them its keys are reported as they were asked."""
        asked = self.sorter.asked
        terms = [values.terms for values in asked.values()]
        if len(answered) == prod(map(len, terms)):
            return
        selector = self.request.selector(self.part)
        levelled = {
            c.variable.key.get("levtype")
            for rivals in self.groups()
            for c in rivals
            if "levelist" in c.variable.key
        }
        surfaces = set(self.request.surface_level_types()) - levelled
        count = self._moments_asked() if self.spelled or not self.silent else None
        for combination in product(*terms):
            if combination not in answered:
                key = selector | dict(zip(asked, combination, strict=True))
                if key.get("levtype") in surfaces:
                    key.pop("levelist", None)
                self._report_lacking(key, count, self.silent)

    def _moments_asked(self) -> int | None:
        """How many fields a combination stands for, if the request alone says so."""
        axes = self.axes
        asked: list[Axis | Values] = [*axes.values(), *self.request.keys.values()]
        unfixed = self.request.valid or any(values.every or values.spans for values in asked)
        if unfixed or axes.keys() & {"date", "year", "month"} not in ({"date"}, {"year", "month"}):
            return None
        return prod(len(axis.listed) for axis in axes.values())
