"""The one judge of an answer: what is missing from it, and what must be left out of it.

Every combination of asked values needs one variable, and that variable needs every time due.
`candidates` sorts the variables into cases, `choice` picks among them, `members` says which
members and levels are due, and `coverage` checks their times.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import chain, product
from math import prod

import numpy as np
from msgspec.structs import replace

from cubelake.errors import Missing
from cubelake.model.arrays import Ints
from cubelake.model.dating import DATING_KEYS, RUN_KEYS, dating_of
from cubelake.model.field import CELL_METHODS, SOFT_KEYS
from cubelake.model.quantities import refuse_mixed_series
from cubelake.protocol.answer import Omission, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.query.completeness.advice import MOST_COMMANDS, LeftOut, commands, declaration_for
from cubelake.query.completeness.alternatives import Alternatives
from cubelake.query.completeness.compact import key_products, merge_missing
from cubelake.query.completeness.coverage import Coverage, Expired, cover
from cubelake.query.completeness.halves import expired_halves, lapsed_steps, with_gone_runs
from cubelake.query.completeness.members import Families, holes, inferred_keys, with_all_for
from cubelake.query.completeness.proof import Kind, Proof, is_unbroken, overlap_in_part, shape_of
from cubelake.query.completeness.reasons import Place
from cubelake.query.completeness.runs import WITHIN_A_RUN, Reaching, run_extents
from cubelake.query.completeness.timetable import Timetable
from cubelake.query.completeness.undeclared import undeclared_keys
from cubelake.query.joins import (
    as_joined,
    ranked,
    refuse_shared_times,
    refuse_two_calendars,
    unjoined,
)
from cubelake.query.limits import A_MOMENT, A_SERIES
from cubelake.query.match.candidates import Candidate, RowCodes, Terms, VariableStock
from cubelake.query.match.choice import (
    choose,
    delivers,
    has_expired,
    is_of_part,
    narrow,
    settle_precedence,
    settle_soft_keys,
    silent_rivals,
)
from cubelake.query.match.explain import (
    INFERRED,
    ambiguity,
    check_days_exist,
    check_keys_known,
    near_misses,
)
from cubelake.query.match.rows import Duplicate, RowLedger
from cubelake.query.match.table import Column, SeriesTable, Stock, combine
from cubelake.query.match.timelines import Timelines
from cubelake.query.parse.spelling import canonical_key
from cubelake.query.request import Request, StepPart
from cubelake.query.schedules.declared import SIBLING_KEYS
from cubelake.query.schedules.rules import IRREGULAR
from cubelake.query.selection import ALL, Axis, KeyValues
from cubelake.scheduling.effort import charge


@dataclass(slots=True)
class Verdict:
    missing: list[Missing]
    omitted: list[Omission]
    duplicates: list[Duplicate]
    hints: list[str] = field(default_factory=list)  # for `incomplete`
    inferred: list[str] = field(default_factory=list)  # keys whose due values nobody declared
    filled_in: list[str] = field(default_factory=list)  # left-out keys, while a site is silent
    proof: Proof | None = field(default=None, compare=False)  # of a plain, whole answer


def _effort(request: Request, results: list[SiteResult], unheard_series: int) -> float:
    series = sum(len(result.series) for result in results) + unheard_series
    fields = sum(rows for result in results for rows in result.rows.values())
    combinations = prod(max(1, len(own.listed)) for own in request.keys.values())
    return A_SERIES * max(series, combinations) + A_MOMENT * fields + request.effort


def _with_all_for_left_out(request: Request, table: SeriesTable) -> Request:
    """The extraction that a listing stands for. `valid` speaks for every time axis."""
    axes = {name for _, own in table.shapes.values for name in own if not request.valid}
    if request.axes.keys() & {"date", "year"}:
        axes -= {"date", "year"}
    if "date" in request.axes:
        axes -= {"month"}
    return replace(
        with_all_for(request, table.names),
        axes=request.axes | dict.fromkeys(sorted(axes - request.axes.keys()), Axis()),
    )


def judge(
    request: Request,
    results: list[SiteResult],
    unreachable: Mapping[str, list[LastKnownVariable]],
    *,
    listing: bool = False,
    whole: bool = False,
    expired: Mapping[Place, bytes] | None = None,
    vouched: bool = False,
) -> Verdict:
    """Raises BadRequest for an unknown key, or a left-out key with several values.

    With `listing`, left-out keys mean `all`, and only a silent site makes anything missing.
    A listing that is to be `whole` lacks what an extraction would.
    `expired` is what `only_expired` gives.
    A left-out key needs every site's answer, unless a snapshot has `vouched` for the silent ones.
    """
    charge(_effort(request, results, sum(map(len, unreachable.values()))))
    if not unreachable:
        check_keys_known(request, results)
    refuse_two_calendars(request, results, unreachable)
    is_judged = whole or not listing
    results, inferred = ranked(request, results), False
    asked, (request, by_site) = request, as_joined(request, unreachable if is_judged else {})
    timelines, lacking = Timelines(), [hole for own in results if is_judged for hole in own.holes]
    table = SeriesTable(results, by_site, lacking)
    if is_judged and any(CELL_METHODS in own for own in table.attribute("step_type").values):
        refuse_mixed_series(own.variable for one in results for own in one.series if own.timeline)
    joining = with_all_for(asked, table.names) if listing else asked
    missing = unjoined(joining, results, sorted(unreachable)) if is_judged else []
    if listing and whole:
        request = _with_all_for_left_out(request, table)
    if is_judged and (more := holes(request, table, timelines)):
        table = SeriesTable(results, by_site, lacking + more)
    sorting, ledger = RowCodes(request, table), RowLedger(table, timelines)
    families, runs = Families(request, sorting, timelines), run_extents(table, results)
    declarations: list[tuple[dict[str, str], str]] = []
    undeclared, filled_in = set[str](), LeftOut()
    for part in request.parts:
        judged = _PartJudge(
            request, part, sorting, families, runs, sorted(unreachable), timelines, ledger, listing
        )
        judged.left_out = filled_in
        if is_judged:
            judged.decide(asked.selector(part), expired)
        else:
            judged.keep_everything()
        missing += judged.missing
        inferred |= judged.inferred
        undeclared |= judged.undeclared
        declarations += judged.declarations
        is_in_doubt = bool(filled_in.names) and (not vouched or bool(judged.missing))
        if listing or asked.join or is_in_doubt or not judged.spelled:
            # A silent site may have begun any stream since it was last heard.
            missing += [Missing(asked.selector(part), "unreachable", None, s) for s in unreachable]
    left_out = set(SIBLING_KEYS).difference(asked.keys, asked.pooled)  # One value is no `all`.
    singled_out = {name for name in left_out if len(table.column(name).values) == 1}
    undeclared -= singled_out
    absent = any(entry.reason == "absent" for entry in missing)
    hints = near_misses(asked, results) + [INFERRED] * inferred if absent else []
    hints += commands(declarations) if declarations else []
    hints += [filled_in.hint()] if filled_in.names else []
    omitted = ledger.omissions()
    if is_judged:
        refuse_shared_times(asked, results, omitted)
    if not (unreachable or any(any(result.rows.values()) for result in results)):
        check_days_exist(asked, {variable.calendar for variable in table.variables})
    named = sorted(undeclared), [] if vouched else sorted(filled_in.names)
    verdict = Verdict(merge_missing(missing), omitted, ledger.duplicates, hints, *named)
    is_plain = not (listing or unreachable or asked.join) and asked.parts == (StepPart(),)
    if is_plain and not missing:
        verdict.proof = judged.proof(results, singled_out, omitted)
    return verdict


class _PartJudge:
    """Judges one part of a request. A case is a matrix of the table's rows, from RowCodes."""

    def __init__(
        self,
        request: Request,
        part: StepPart,
        sorting: RowCodes,
        families: Families,
        runs: Column[Reaching],
        silent: list[str],
        timelines: Timelines,
        ledger: RowLedger,
        listing: bool,
    ) -> None:
        self.listing = listing  # which has every variable, where an extraction must choose
        self.request, self.part, self.silent = request, part, silent
        self.sorting, self.families, self.table = sorting, families, sorting.table
        self.timelines, self.ledger, self.runs = timelines, ledger, runs
        self.axes = request.axes_of(part)
        self.coverages: dict[tuple, tuple[Coverage, str | None]] = {}
        self.declarations: list[tuple[dict[str, str], str]] = []  # that would close holes
        dated = DATING_KEYS + RUN_KEYS * request.by_valid_time
        datings = self.table.alike(dated, self.table.attribute("step_type").codes)
        self.traits = datings, families.stocks.codes, families.beside.codes, runs.codes
        self.halves = self.lapsed = Column(np.zeros(self.table.size, np.int64), [b""])
        self.lapsed_beside = families.shared(self.lapsed)
        self.missing: list[Missing] = []
        self.undeclared = set[str]()
        self.all_deliver = True
        self.inferred = False  # whether something is missing that the request did not spell out
        self.left_out = LeftOut()  # if a site is silent
        # Whether the other keys asked for are the same whatever the silent sites hold.
        self.spelled = not any(v.every or v.spans for v in request.keys.values())
        spans = self.table.column("timespan")
        of_part = [is_of_part(span, part) for span in spans.values]
        self.rows = np.flatnonzero(sorting.wanted & np.array(of_part, bool)[spans.codes])

    def keep_everything(self) -> None:
        for case in self.sorting.cases(self.rows, *self.traits):
            for candidate in self._rivals(case):
                self.ledger.keep(settle_precedence(candidate.holdings, self.timelines), case)

    def decide(self, selector: dict[str, str], expired: Mapping[Place, bytes] | None) -> None:
        answered: set[Terms] = set()
        named = Alternatives(self.request, self.sorting)
        self.lapsed = lapsed_steps(self.table, expired)
        self.lapsed_beside = self.families.shared(self.lapsed)
        self.halves = expired_halves(self.sorting, self.timelines, self.lapsed)
        if self.request.join:
            self.halves = with_gone_runs(self.halves, self.table)
        idle, traits = self.families.idle(self.rows), (*self.traits, self.halves.codes)
        if expired is not None:  # Otherwise the stocks tell it.
            lapsed = self.lapsed.codes, self.lapsed_beside.codes
            traits = (*traits[:-1], combine(self.table.size, traits[-1], *lapsed))
        constants, series = np.zeros((2, self.table.size), bool)  # the rows that have answered
        for case in self.sorting.cases(self.rows[~idle[self.rows]], *traits):
            if self._decide_case(case):
                answered.update(self.sorting.combinations(case[:, 0]))
                named.answer(case.ravel())
                (constants if self._is_constant(case) else series)[case.ravel()] = True
        # `all` means what is stored. What else it could mean only explains an empty answer.
        rows, only_constants = self.rows[idle[self.rows]], np.zeros(self.table.size, np.int64)
        if len(rows) and constants.any():
            runs = self.table.alike(set(self.table.names) - WITHIN_A_RUN)
            only_constants += np.isin(runs, runs[constants]) & ~np.isin(runs, runs[series])
        explains = np.zeros(self.table.size, np.int64)
        if len(rows) and not answered.issuperset(self.sorting.combinations(rows)):
            _, some, back = np.unique(self.sorting.slots[rows], True, True)
            met = [set(self.sorting.combinations(rows[at : at + 1])) for at in some]
            explains[rows] = np.array([not own <= answered for own in met])[back]
        explains[rows] |= named.could_answer(rows)
        for case in (
            self.sorting.cases(rows, explains + 2 * only_constants, *traits) if len(rows) else ()
        ):
            for candidate in self._rivals(case):
                telling = explains[case[0, 0]] and self._would_explain(candidate, case)
                telling = telling or (
                    only_constants[case[0, 0]] and self._has_lost_steps(candidate)
                )
                only_holes = not (telling or self._sighted(candidate))
                if self._account_for(candidate, case, only_holes=only_holes):
                    answered.update(self.sorting.combinations(case[:, 0]))
                    named.answer(case.ravel())
        self._report_unanswered(answered, selector)
        for key in named.unanswered(selector, answered):
            self._report_lacking(key, None, self.silent)

    def _is_constant(self, case: Ints) -> bool:
        cadences = tuple(own.cadence for own in self.table.stocks.at(case[0]))
        return self.timelines.schedule(cadences).only_step is not None

    def _has_lost_steps(self, candidate: Candidate) -> bool:
        """Whether it is a live series that had times asked. A constant does not answer for it."""
        return has_expired(candidate) and any(own.ends for own in candidate.holdings)

    def _would_explain(self, candidate: Candidate, case: Ints) -> bool:
        """Whether the candidate had some of the times asked, or its run has some of the dates."""
        if has_expired(candidate) or not self.request.gives_dates:
            return has_expired(candidate)
        return bool(self._cover(candidate, candidate.holdings, case[0], True)[0].lacking)

    def proof(
        self, results: list[SiteResult], singled_out: set[str], omitted: list[Omission]
    ) -> Proof | None:
        """For an answer that lacks nothing. None unless each series delivers, and none was cut."""
        table, (codes, stocks) = self.table, self.table.stocks
        sites = {result.site: at for at, result in enumerate(results)}
        has_gaps = any(stock.expired or stock.site not in sites for stock in stocks)
        if has_gaps or not (self.all_deliver and self.coverages):
            return None
        series = dict(zip(codes.tolist(), table.numbers.tolist(), strict=True))
        places = {key: at for at, stock in enumerate(stocks) for key in (stock, stock.timeline)}
        kinds = []
        for timing, dating, own, (family, run, beside), *_ in self.coverages:
            if overlap_in_part(own, self.timelines):
                return None
            named = own, self.families.stocks.values[family], self.families.beside.values[beside]
            own, family, beside = ([places[one] for one in some] for some in named)
            kinds.append(Kind(timing, dating, own, family, beside, self.runs.values[run].ensembles))
        held = [(sites[stock.site], series[at]) for at, stock in enumerate(stocks)]
        is_open = bool(inferred_keys(self.request))
        copies = [(d.site_a, d.series_a, d.site_b, d.series_b) for d in self.ledger.duplicates]
        keys = table.names, is_open, singled_out
        return Proof(shape_of(results), table.size, held, kinds, *keys, omitted, copies)

    def _rivals(self, case: Ints) -> list[Candidate]:
        rivals = self.sorting.rivals(case[0])
        for rival in rivals if self.part != StepPart() else ():
            rival.holdings = [narrow(own, self.part, self.timelines) for own in rival.holdings]
        return rivals

    def _decide_case(self, case: Ints) -> bool:
        """Whether anything was delivered or reported missing."""
        chosen = rivals = self._rivals(case)
        if len(rivals) > 1 and not self.listing:
            chosen = choose(rivals)
            if len(chosen) > 1:
                if delivers(chosen[0]) or not self.silent:
                    raise ambiguity([candidate.variable for candidate in chosen])
                chosen = list(filter(has_expired, chosen))
            if self.silent and not (chosen and chosen[0].layout.exact):
                self.spelled &= bool(chosen)
                chosen += [own for own in rivals if own not in chosen and self._sighted(own)]
        return any([self._account_for(candidate, case) for candidate in chosen])

    def _sighted(self, candidate: Candidate) -> list[str]:
        """The silent sites that held the candidate at about the times asked."""
        if not self.silent:
            return []
        low, high = self.request.in_calendar(candidate.variable.calendar).base_bounds()
        seen = [h for h in candidate.holdings if h.silent]
        spans = [(h.site, self.timelines.schedule((h.cadence,))) for h in seen]
        return sorted({site for site, held in spans if held.first <= high and held.last >= low})

    def _account_for(self, candidate: Candidate, case: Ints, *, only_holes: bool = False) -> bool:
        holdings = settle_precedence(candidate.holdings, self.timelines)
        contested: dict[str, str] = {}  # the soft keys in which a silent site's rival differs
        if len(holdings) > 1 and not self.listing and len({h.soft for h in holdings}) > 1:
            holdings = settle_soft_keys(holdings, self.request, self.part, self.timelines)
            for own, rival in silent_rivals(holdings, self.request, self.part, self.timelines):
                self.spelled = False
                softs = zip(SOFT_KEYS, own.soft, rival.soft, strict=True)
                contested |= {name: a for name, a, b in softs if a and a != b}
        is_cut = only_holes or any(holding.rows is not None for holding in holdings)
        self.all_deliver &= delivers(candidate) and not is_cut
        self.ledger.keep(holdings, case)
        if self.silent and not only_holes:
            coverage, _ = self._cover(candidate, holdings, case[0], only_holes)
            self.spelled &= coverage.spelled
            self._note_left_out(candidate, case[:, candidate.place], coverage, contested)
        return self._report_gaps(candidate, holdings, case, only_holes=only_holes)

    def _note_left_out(
        self, candidate: Candidate, rows: Ints, coverage: Coverage, contested: dict[str, str]
    ) -> None:
        shared = coverage.left_out | contested
        if not coverage.delivers:
            return self.left_out.names.update(shared, candidate.layout.left_out)
        stored = {canonical_key(name): name for name in candidate.variable.key}

        def columns(names: Iterable[str]) -> dict[str, list[str]]:
            each = ((name, self.table.column(stored[name]).at(rows)) for name in names)
            return {name: [value or "" for value in own] for name, own in each}

        listed = (name for name, own in self.sorting.asked.items() if len(own.terms) > 1)
        self.left_out.note(
            columns(candidate.layout.left_out) | {k: [v] * len(rows) for k, v in shared.items()},
            columns(filter(stored.__contains__, listed)),
        )

    def _cover(
        self, candidate: Candidate, holdings: list[VariableStock], group: Ints, only_holes: bool
    ) -> tuple[Coverage, str | None]:
        """With the schedule that would close its holes. Series that are alike share both."""
        variable, (codes, families) = candidate.variable, self.families.stocks
        row, rows = group[candidate.place], group[[h.place for h in holdings]]
        halves, lapsed = tuple(self.halves.at(rows)), tuple(self.lapsed.at(rows))
        of_family = lapsed + self.lapsed_beside.values[self.lapsed_beside.codes[row]]
        stocks = tuple(Stock._make(holding[: len(Stock._fields)]) for holding in holdings)
        dating, timing = dating_of(variable), self.request.timing(variable)
        beside = self.families.beside
        shared = codes[row], self.runs.codes[row], beside.codes[row]
        facts = timing, dating, stocks, shared, only_holes, halves, lapsed, of_family
        if facts not in self.coverages:
            others = (
                families[shared[0]],
                self.runs.values[shared[1]].extent,
                beside.values[shared[2]],
            )
            series = Timetable(variable.axes, dating, stocks, self.timelines, *others)
            asked = replace(self.request, axes=self.axes).in_calendar(timing.calendar)
            if asked.names_no_day:  # so nothing is due
                return Coverage(delivers=True), None

            def covered(series: Timetable) -> Coverage:
                gone = Expired(*map(self.timelines.union, (halves, lapsed, of_family)))
                return cover(asked, timing, series, gone, only_holes=only_holes)

            is_whole = not self.silent and is_unbroken(asked, series)
            coverage, declaration = Coverage(delivers=True) if is_whole else covered(series), None
            has_room = len({text for _, text in self.declarations}) < MOST_COMMANDS
            if len(coverage.holes) and coverage.lacking and has_room and not self.silent:
                declaration = declaration_for(series, variable, coverage.holes, covered)
            elif only_holes and not (series.ends or self.silent or any(halves)):
                declaration = IRREGULAR  # The variable has stopped, or was withdrawn.
            self.coverages[facts] = coverage, declaration
            if coverage.delivers or coverage.lacking or coverage.expired:
                self.undeclared |= undeclared_keys(asked, series, self.table.names)
        return self.coverages[facts]

    def _report_gaps(
        self, candidate: Candidate, holdings: list[VariableStock], case: Ints, *, only_holes: bool
    ) -> bool:
        """Whether anything was delivered or reported missing."""
        rows = case[:, candidate.place]
        coverage, declaration = self._cover(candidate, holdings, case[0], only_holes)
        if not (coverage.lacking or coverage.expired):
            return coverage.delivers
        open_ended = self.request.infers_times or self.sorting.every or self.sorting.ranged
        self.inferred |= bool(coverage.lacking and open_ended)
        # Any silent site may have continued the series, or still hold what expired at another.
        sites = list(dict.fromkeys([*self._sighted(candidate), *self.silent]))
        for key, count in self._keys(candidate, rows):
            if declaration:
                own = candidate.variable.key
                run = {k: v for k, v in key.items() if k not in SOFT_KEYS or own.get(k) == v}
                self.declarations.append((dict.fromkeys(self.request.join, ALL) | run, declaration))
            for box in coverage.expired:
                self.missing.append(Missing(key | box.key, "expired", box.times(count)))
            for box in chain(coverage.lacking, coverage.expired if sites else ()):
                self._report_lacking(key | box.key, box.times(count), sites)
        return True

    def _keys(self, candidate: Candidate, rows: Ints) -> list[tuple[dict[str, str], int]]:
        """A few keys that stand for these variables, each with how many it covers."""
        key = {k: v for k, v in candidate.variable.key.items() if k not in SOFT_KEYS}
        for name in filter(self.request.keys.__contains__, SOFT_KEYS):
            if self.request.keys[name].every or name in candidate.variable.key:
                key[name] = ALL if self.request.keys[name].every else candidate.variable.key[name]
        if self.part.timespan or "timespan" in self.request.keys:
            key["timespan"] = self.part.timespan or ALL
        own = [name for name in key if name not in SOFT_KEYS or name in self.sorting.asked]
        columns = {name: self.table.column(name).at(rows) for name in own if len(rows) > 1}
        return [(key | some, count) for some, count in key_products(columns)]

    def _report_lacking(self, key: dict[str, str], count: int | None, sites: list[str]) -> None:
        reason = "unreachable" if sites else "absent"
        self.missing.append(Missing(key, reason, count, "/".join(sites) or None))

    def _report_unanswered(self, answered: set[Terms], selector: dict[str, str]) -> None:
        """Combinations with no variable to lend them its keys are reported as they were asked."""
        asked = self.sorting.asked
        terms = [values.terms for values in asked.values()]
        if len(answered) == prod(map(len, terms)):
            return
        table = self.table
        levels = table.column("levelist")
        has_level = np.array([value is not None for value in levels.values], bool)[levels.codes]
        levelled = table.column("levtype").at(self.rows[has_level[self.rows]])
        surfaces = set(self.request.surface_level_types()).difference(levelled)
        is_sure = not self.silent or (self.spelled and not self.left_out.names)
        count = self._moments_asked() if is_sure else None
        for combination in product(*terms):
            if combination not in answered:
                key = selector | dict(zip(asked, combination, strict=True))
                if key.get("levtype") in surfaces:
                    key.pop("levelist", None)
                self._report_lacking(key, count, self.silent)

    def _moments_asked(self) -> int | None:
        """How many fields a combination stands for, if the request alone says so."""
        axes = self.axes
        asked: list[Axis | KeyValues] = [*axes.values(), *self.request.keys.values()]
        unfixed = self.request.valid or any(values.every or values.spans for values in asked)
        if unfixed or axes.keys() & {"date", "year", "month"} not in ({"date"}, {"year", "month"}):
            return None
        return prod(len(axis.listed) for axis in axes.values())
