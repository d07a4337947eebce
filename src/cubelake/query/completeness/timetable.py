"""One series in an answer: what was delivered, what has gone, and what its schedule makes due."""

import dataclasses
from collections.abc import Iterator, Sequence
from copy import copy

import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.caching import cached_property
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY, Moment, Moments, ends_of
from cubelake.query.completeness.runs import LiveSpan, RunExtent, digest
from cubelake.query.match.table import Stock
from cubelake.query.match.timelines import Timelines, among, united
from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.joined import JoinedRun, Stretch, joined_stretches
from cubelake.query.schedules.rules import Rule, bases_of, last_months, lattice, moments_of
from cubelake.query.schedules.schedule import SHORTEST_MONTH, Schedule
from cubelake.query.schedules.steps import LAST_WIDENING, unpack_set
from cubelake.query.selection import Axis

ANY, UNTOLD = Axis(), RunExtent()
MEAN_MONTH = 365.25 * DAY / 12


class Timetable:
    """`family` has the stocks of its other members and levels. It shares the spacing that they
    show, but nothing that was declared for them.

    `run` says how far the variables of its run are live, and `beside` what those asked for deliver.
    """

    def __init__(
        self,
        axes: tuple[str, ...],
        dating: Dating,
        stocks: Sequence[Stock],
        timelines: Timelines,
        family: Sequence[Stock] = (),
        run: RunExtent = UNTOLD,
        beside: tuple[bytes, ...] = (),
    ) -> None:
        self.axes, self.dating, self._run, self._beside = axes, dating, run.spans, beside
        self._run_steps = run.steps
        self.stocks, self._family, self._timelines = stocks, family, timelines
        self.schedule = self._schedule_of(stocks, family)
        self._joined = self._joined_runs() if self.schedule.declared else []

    def declaring(self, declarations: Declarations) -> "Timetable":
        """As it would be if all of its runs had these too."""
        tried = copy(self)
        tried.schedule = self.schedule.declaring(declarations)
        tried._joined = [run.declaring(declarations) for run in self._joined]
        return tried

    @cached_property
    def delivered(self) -> Moments:
        return self._timelines.union(tuple(stock.timeline for stock in self.stocks))

    @cached_property
    def expired(self) -> Moments:
        return self._timelines.union(tuple(stock.expired for stock in self.stocks))

    @property
    def gone_from_family(self) -> Moments:
        return self._timelines.union(tuple(one.expired for one in (*self.stocks, *self._family)))

    @property
    def beside(self) -> Moments:
        """What any member, level or parameter of its run delivers."""
        return self._timelines.union(self._beside)

    @property
    def interval(self) -> int:
        """The seconds between bases, or 0 if only one was ever saved."""
        return self.schedule.stride

    @cached_property
    def own_ends(self) -> tuple[Moment, Moment] | None:
        """Its first and last live step."""
        own = self._live_ends(self.stocks)
        return (min(own), max(own)) if own else None

    @cached_property
    def ends(self) -> tuple[Moment, Moment] | None:
        """The first and last live step of its run, or None if it has no live step itself."""
        return self._widened(self._run) if self.own_ends else None

    @cached_property
    def run_ends(self) -> tuple[Moment, Moment] | None:
        """Those of the variables in its run that are dated as it is, whatever it has itself."""
        alike = [span for span in self._run if span.dating == digest(self.dating)]
        return (min(one.first for one in alike), max(one.last for one in alike)) if alike else None

    @property
    def has_live_siblings(self) -> bool:
        return any(stock.timeline for stock in self._family)

    def are_within_ends(self, moments: Moments) -> Flags:
        """Variables that are dated otherwise only prove what lies wholly between their steps.

        So a monthly mean is not due as its month begins, nor a total at the start of its run.
        """
        if not self.ends:
            return np.zeros(len(moments), bool)
        alike = self._widened([span for span in self._run if span.dating == digest(self.dating)])
        order = moments.sortable()
        has_begun, has_not_ended = order >= complex(*alike[0]), order <= complex(*alike[1])
        if alike != self.ends:
            first, last = (complex(*end) for end in self.ends)
            after, before = order > first, order < last
            if periods := self.dating.periods(moments):
                ends = Moments.of(self.ends)
                begin, end = self.dating.run_starts(ends) + ends.lead
                after = after if self.dating.from_start else periods[0] >= begin
                before = (periods[1] <= end) & (order <= last)
            has_begun, has_not_ended = has_begun | after, has_not_ended | before
        return has_begun & has_not_ended

    def undelivered(self, moments: Moments) -> Moments:
        return moments[~among(moments, self.delivered)]

    def rules(self, dates: Axis) -> list[Rule]:
        return [rule for _, _, rules in self._stretches(dates, cautious=True) for rule in rules]

    def scheduled(
        self, dates: Axis, times: Axis, steps: Axis, *, declared: bool = False
    ) -> Moments:
        """Those of the times asked at which it is to be written, or that a writer `declared`."""
        parts = []
        for low, high, rules in self._stretches(dates, cautious=False):
            for rule in rules:
                if rule.is_declared or not declared:
                    bases = rule.bases(rule.days(dates, low, high), times)
                    own, further = (
                        moments_of(bases, leads[steps.contains(leads)])
                        for leads in (rule.steps.listed, self._further_leads(rule))
                    )
                    parts += [rule.within_reach(own), further]
        return united(parts)

    def named(self, dates: Axis, times: Axis, steps: Axis) -> Moments:
        """The times that a request names: every listed value, and what is scheduled in a range."""
        parts = []
        for low, high, rules in self._stretches(dates, cautious=True):
            days = [rule.days(dates, low, high) for rule in rules]
            runs = [rule.bases(own, times) for rule, own in zip(rules, days, strict=True)]
            listed = dates.listed[(low <= dates.listed) & (dates.listed <= high)]
            if len(extra := self._unscheduled_runs(rules[0], days, runs, listed, times)):
                runs[0] = distinct(np.concatenate([runs[0], extra]))
            for rule, bases in zip(rules, runs, strict=True):
                moments = moments_of(bases, self._leads(rule, steps))
                parts.append(self._without_unwritten(rule, moments, steps))
        return united(parts)

    @staticmethod
    def _without_unwritten(rule: Rule, moments: Moments, steps: Axis) -> Moments:
        """A step that is listed is due even where the schedule does not have it."""
        if steps.every:
            return rule.within_reach(moments)
        if not (steps.spans and rule.months_a_step):
            return moments
        is_listed = np.isin(moments.lead, steps.listed)
        return moments[is_listed | last_months(moments, rule.months_a_step)]

    def _stretches(self, dates: Axis, *, cautious: bool) -> Iterator[Stretch]:
        def stretches(schedule: Schedule, low: int, high: int) -> Iterator[Stretch]:
            return schedule.rules(self.axes, dating, low, high, cautious=cautious)

        months = self._months_a_step
        dating = dataclasses.replace(self.dating, months=months) if months else self.dating
        if self._joined:
            found = joined_stretches(self._joined, *dates.bounds, stretches)
        else:
            found = stretches(self.schedule, *dates.bounds)
        if not months:
            return found
        return ((low, high, [r.lasting(months) for r in rules]) for low, high, rules in found)

    @cached_property
    def _months_a_step(self) -> int:
        """For means or totals whose one step is the length of their months, how many those are."""
        shortest, longest = self.schedule.lead_bounds.tolist()
        months = round(longest / MEAN_MONTH)
        follows_months = shortest < longest or self.schedule.month_stride == months
        if not (
            self.dating.has_period and follows_months and 0 < months * SHORTEST_MONTH <= shortest
        ):
            return 0
        known = united([self.delivered, Moments.of(sorted(self._live_ends(self.stocks)))])
        return months if last_months(known, months).all() else 0

    def _schedule_of(self, stocks: Sequence[Stock], family: Sequence[Stock]) -> Schedule:
        own = tuple(stock.cadence for stock in stocks)
        shared = self._timelines.schedule(own + tuple(stock.cadence for stock in family))
        for leads, longest in self._run_steps if shared.is_forecast else ():
            if (leads, longest) != (shared.packed_leads, shared.longest_steps):
                shared = shared.beside(unpack_set(leads), longest)
        if not (family and shared.declared):
            return shared
        return replace(shared, declared=self._timelines.schedule(own).declared)

    def _joined_runs(self) -> list[JoinedRun]:
        """Empty unless it joins several. One that declares nothing has the spacing of them all."""
        places = sorted({stock.precedence for stock in self.stocks if not stock.silent})
        runs = []
        for place in places if len(places) > 1 else ():
            stocks, family = (
                [stock for stock in own if stock.precedence == place and not stock.silent]
                for own in (self.stocks, self._family)
            )
            own = self._schedule_of(stocks, family)
            schedule = own if own.declared else replace(self.schedule, declared=own.declared)
            runs.append(JoinedRun(own.first // DAY, own.last // DAY, schedule))
        return runs

    def _unscheduled_runs(
        self, rule: Rule, days: list[Ints], runs: list[Ints], listed_days: Ints, times: Axis
    ) -> Ints:
        """The bases that are due only because the request lists their date or their time."""
        listed_times = times.listed
        if times.spans and not (self.interval or rule.declares_bases):
            listed_times = distinct(np.append(listed_times, times.spans))  # Its ends are meant.
        due_days, due = np.concatenate(days), np.concatenate(runs)
        extra, taken = [due[:0]], due // DAY if times.every else due_days
        if len(listed_days) and len(listed_days := without(listed_days, taken)):
            usual = rule.times[times.contains(rule.times)]
            extra.append(bases_of(listed_days, np.union1d(usual, listed_times)))
        are_all_due = len(runs) == 1 and len(due) == len(due_days) * len(listed_times)
        if len(listed_times) and (times.spans or not are_all_due):
            extra.append(without(bases_of(due_days, listed_times), due))
        return np.concatenate(extra)

    def _leads(self, rule: Rule, steps: Axis) -> Ints:
        """A range takes inferred steps on beyond their ends, at the spacing they have there."""
        if not (steps.every or steps.spans):
            return steps.listed
        own = rule.steps.listed
        pieces = [own[steps.contains(own)], steps.listed]
        (first, _, opening), (_, last, closing) = (rule.steps.progressions[at] for at in (0, -1))
        for low, high in () if rule.declares_steps else steps.spans:
            beyond = np.array([low, high])
            if first < last:
                before = lattice(first, opening, low, min(high, first))
                beyond = np.append(before, lattice(last, closing, max(low, last), high))
            # A total or a mean has nothing to hold at the start of its run.
            pieces.append(beyond[beyond != 0] if self.dating.has_period else beyond)
        return distinct(np.concatenate(pieces))

    def _widened(self, spans: Sequence[LiveSpan]) -> tuple[Moment, Moment]:
        """Its family counts too. Only its own forecasts get longer if the request spells out all
        that it wants, or if its one date and time shows no spacing by which others are due."""
        assert self.own_ends
        ends = [end for span in spans for end in (span.first, span.last)]
        ends += self._live_ends(self._family)
        if not (self._run and (self.interval or self.schedule.declared)):
            ends = [end for end in ends if end[0] in (self.own_ends[0][0], self.own_ends[1][0])]
        return min([*self.own_ends, *ends]), max([*self.own_ends, *ends])

    def _further_leads(self, rule: Rule) -> Ints:
        """Those of a lone forecast that its run has reached, and it has not.

        Many parameters lack step 0, and a forecast's periods lengthen as its steps widen.
        """
        (own_first, own_last), ends = rule.steps.bounds, self.ends or self.run_ends
        if self.interval or own_first == own_last or not ends or ends == self.own_ends:
            return np.zeros(0, np.int64)
        first, last = max(ends[0][1], 1), ends[1][1]
        if self.dating.length and last <= LAST_WIDENING:
            return np.zeros(0, np.int64)
        leads = self._leads(rule, Axis(spans=((first, last),)))
        return leads[(leads < own_first) | (own_last < leads)]

    def _live_ends(self, stocks: Sequence[Stock]) -> list[Moment]:
        """A stock that was narrowed to one lead has no ends, so what it delivers counts too."""
        lines = {line for stock in stocks for line in (stock.ends, stock.timeline) if line}
        return [end for line in lines for end in ends_of(line)]


def days_between(first: int, last: int) -> Axis:
    """The dates from one base to another."""
    return Axis(spans=((first // DAY, last // DAY),))
