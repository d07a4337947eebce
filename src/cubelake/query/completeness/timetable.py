"""One series in an answer: what was delivered, what has gone, and what its schedule makes due."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY, Moment, Moments
from cubelake.query.match.table import Stock
from cubelake.query.match.timelines import Timelines, among, united
from cubelake.query.schedules.rules import Rule, bases_of, lattice, moments_of
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.selection import Axis

ANY = Axis()


class Timetable:
    """`family` has the stocks of its other members and levels, which share its schedule."""

    def __init__(
        self,
        axes: tuple[str, ...],
        dating: Dating,
        stocks: Sequence[Stock],
        timelines: Timelines,
        family: Sequence[Stock] = (),
    ) -> None:
        self.axes, self.dating = axes, dating
        self._stocks, self._family, self._timelines = stocks, family, timelines
        self.delivered = timelines.union(tuple(stock.timeline for stock in stocks))
        self.expired = timelines.union(tuple(stock.expired for stock in stocks))
        self.schedule: Schedule = timelines.schedule(tuple(s.cadence for s in (*stocks, *family)))

    @property
    def interval(self) -> int:
        """The seconds between bases, or 0 if only one was ever saved."""
        return self.schedule.stride

    @cached_property
    def ends(self) -> tuple[Moment, Moment] | None:
        """Its first and last live step. A forecast is live as far as any of its members is."""
        own = self._live_ends(self._stocks)
        if not own:
            return None
        runs = min(own)[0], max(own)[0]
        own += [end for end in self._live_ends(self._family) if end[0] in runs]
        return min(own), max(own)

    def are_within_ends(self, moments: Moments) -> Flags:
        if not self.ends:
            return np.zeros(len(moments), bool)
        (first, first_lead), (last, last_lead) = self.ends
        base, lead = moments.base, moments.lead
        has_begun = (base > first) | ((base == first) & (lead >= first_lead))
        return has_begun & ((base < last) | ((base == last) & (lead <= last_lead)))

    def undelivered(self, moments: Moments) -> Moments:
        return moments[~among(moments, self.delivered)]

    def rules(self, dates: Axis) -> list[Rule]:
        stretches = self.schedule.rules(self.axes, self.dating, *dates.bounds, cautious=True)
        return [rule for _, _, rules in stretches for rule in rules]

    def scheduled(
        self, dates: Axis, times: Axis, steps: Axis, *, declared: bool = False
    ) -> Moments:
        """Those of the times asked at which it is to be written, or that a writer `declared`."""
        parts = []
        stretches = self.schedule.rules(self.axes, self.dating, *dates.bounds, cautious=False)
        for low, high, rules in stretches:
            for rule in rules:
                if rule.declares_bases or rule.declares_steps or not declared:
                    leads = rule.steps.listed[steps.contains(rule.steps.listed)]
                    bases = rule.bases(rule.days(dates, low, high), times)
                    parts.append(rule.within_reach(moments_of(bases, leads)))
        return united(parts)

    def named(self, dates: Axis, times: Axis, steps: Axis) -> Moments:
        """The times that a request names: every listed value, and what is scheduled in a range."""
        parts = []
        stretches = self.schedule.rules(self.axes, self.dating, *dates.bounds, cautious=True)
        for low, high, rules in stretches:
            days = [rule.days(dates, low, high) for rule in rules]
            runs = [rule.bases(own, times) for rule, own in zip(rules, days, strict=True)]
            listed = dates.listed[(low <= dates.listed) & (dates.listed <= high)]
            if len(extra := self._unscheduled_runs(rules[0], days, runs, listed, times)):
                runs[0] = distinct(np.concatenate([runs[0], extra]))
            for rule, bases in zip(rules, runs, strict=True):
                moments = moments_of(bases, self._leads(rule, steps))
                parts.append(rule.within_reach(moments) if steps.every else moments)
        return united(parts)

    def _unscheduled_runs(
        self, rule: Rule, days: list[Ints], runs: list[Ints], listed_days: Ints, times: Axis
    ) -> Ints:
        """The bases that are due only because the request lists their date or their time."""
        listed_times = times.listed
        if times.spans and not (self.interval or rule.declares_bases):
            listed_times = distinct(
                np.append(listed_times, times.spans)
            )  # All that is surely meant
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

    def _live_ends(self, stocks: Sequence[Stock]) -> list[Moment]:
        """A site of format 2 sends no ends, so what it delivers stands in for them."""
        lines = {line for stock in stocks for line in (stock.ends, stock.timeline) if line}
        held = map(self._timelines.moments, lines)
        return [end for moments in held for end in moments[np.array([0, -1])].pairs()]


def days_between(first: int, last: int) -> Axis:
    """The dates from one base to another."""
    return Axis(spans=((first // DAY, last // DAY),))
