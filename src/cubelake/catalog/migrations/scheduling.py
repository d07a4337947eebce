"""How formats 1 to 4 recorded each variable's schedule, and how format 5 takes that over."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import reduce
from itertools import pairwise
from typing import final

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Known, Redeclared, Rescheduled
from cubelake.catalog.state.spans import ALL_TIME, SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.dating import Dating, dating_of
from cubelake.model.moments import DAY, Moment, Moments
from cubelake.model.run_names import simulation_name
from cubelake.query.schedules.declared import INHERITED, LAST_INHERITED, Declarations, Output
from cubelake.query.schedules.rules import Rule, axis_of
from cubelake.query.schedules.schedule import FIRST_DAYS_KEPT, Schedule
from cubelake.query.schedules.steps import REPEATS, finest_stride, inferred_steps, pack_set
from cubelake.query.selection import Axis
from cubelake.query.window import LATEST

MOST_EARLIER = 8
MOST_REDECLARED = 4096  # An older snapshot is judged by the earliest declarations that are left.
MOST_RESCHEDULED = 4096  # An older snapshot's schedules are worked out from its steps.


@final
class OldSchedule(Schedule, frozen=True):
    """The schedule that formats 1 to 4 recorded, which depended on the order of uploads.

    A step that did not fit narrowed the spacing only from its upload on, if the old one had lasted.
    """

    earlier: tuple[tuple[int, "OldSchedule"], ...] = ()  # each holds before its base

    @classmethod
    def unpack(cls, packed: bytes) -> "OldSchedule":
        return msgspec.msgpack.decode(packed, type=cls) if packed else cls()

    @classmethod
    def of(cls, moments: Moments) -> "OldSchedule":
        """What these ascending moments show, if they are saved together."""
        if not len(moments):
            return cls()
        whole, earlier = super().of(moments), []
        for cut in _cuts_before(moments, _new_steps(moments)):
            before, until = super().of(moments[:cut]), int(moments.base[cut])
            intervals = np.count_nonzero(np.diff(moments.base[:cut]) == 0)
            if intervals >= REPEATS and before._has_shown_wider_steps(whole, until):
                earlier.append((until, whole._with_steps_of(before)))
        return replace(whole, earlier=tuple(earlier[:MOST_EARLIER]))

    @classmethod
    def in_turn(cls, moments: Moments) -> "OldSchedule":
        """What they show if they are saved run by run."""
        strides = np.gcd.accumulate(np.diff(moments.base, prepend=moments.base[:1]))
        turns = np.append(np.flatnonzero(np.diff(strides)) + 1, _new_steps(moments))
        cuts = pairwise([0, *_cuts_before(moments, turns), len(moments)])
        return reduce(cls.with_steps, (cls.of(moments[start:stop]) for start, stop in cuts))

    def with_steps(self, new: "OldSchedule") -> "OldSchedule":
        """The schedule once further steps are saved, which show `new`."""
        whole, begins = self, new.first
        for until, part in () if new.empty else (*new.earlier, (LATEST, new)):
            whole, begins = whole._with_part(part, begins), until
        return whole

    def _with_part(self, new: "OldSchedule", begins: int) -> "OldSchedule":
        """Narrows it to fit `new` from the base `begins` on, and keeps what had shown itself."""
        whole, earlier, start = self._fitted_to(new), [], self.first
        for until, part in (*self.earlier, (LATEST, self)):
            if until > begins and part._demands != part._fitted_to(new)._demands:
                until = begins
            if not start < until < LATEST:
                continue
            if part._has_lasted(start, until):
                kept = replace(part, declared=Declarations(), earlier=())
            elif part._has_shown_wider_steps(whole, until):
                kept = whole._with_steps_of(part)
            else:
                continue
            earlier.append((until, kept))
            start = until
        if earlier:  # Whether the present spacing is a rule shows in the days since it began.
            days = {day for day in (*self.first_days, *new.first_days) if day >= start // DAY}
            whole = replace(whole, first_days=tuple(sorted(days)[:FIRST_DAYS_KEPT]))
        return replace(whole, declared=self.declared, earlier=tuple(earlier[:MOST_EARLIER]))

    def spaced_like(self, original: "OldSchedule") -> "OldSchedule":
        """A copy is due as often as its original, but its forecasts may be shorter."""
        if self.empty or original.empty:
            return self
        packed = {self.pack(), self._cut_to_own_steps(original).pack()}
        pair = sorted(map(self.unpack, sorted(packed)), key=lambda one: one.first)
        if len(pair) == 1:
            return self
        both = reduce(OldSchedule.with_steps, pair, OldSchedule())
        both = replace(both, declared=self.declared)
        own, theirs = (
            [(until, part._demands) for until, part in (*one.earlier, (LATEST, one))]
            for one in (self, both)
        )
        return self if own == theirs else both

    def _cut_to_own_steps(self, other: "OldSchedule") -> "OldSchedule":
        earlier = (pair for pair in other.earlier if pair[0] > self.first)
        return replace(
            super()._cut_to_own_steps(other),
            first=max(self.first, other.first),
            declared=Declarations(),
            earlier=tuple((until, self._cut_to_own_steps(part)) for until, part in earlier),
        )

    def inferred_on(
        self, day: int, axes: tuple[str, ...], dating: Dating, cautious: bool
    ) -> list[Rule]:
        """One rule, or several if the spacing changes within that day."""
        rules, start = [], None
        for until, part in self._believed_parts():
            if until > day * DAY:
                rules.append(part.inferred_rule(axes, dating, cautious)._replace(start=start))
                start = until
            if until >= (day + 1) * DAY:
                break
        return rules

    def days_of_last_spacing(self) -> range:
        """It has none unless that spacing has lasted."""
        start = self.earlier[-1][0] if self.earlier else self.first
        first = -(-start // DAY) if self.earlier else start // DAY
        return range(first, self.last // DAY + 1 if self._has_lasted(start, self.last) else first)

    def _believed_parts(self) -> list[tuple[int, "OldSchedule"]]:
        """An earlier spacing of days may only have fitted a few fields that lie far apart.

        Unless it was seen between neighbours often enough, the next one holds in its place.
        """
        parts = [(LATEST + 1, self)]
        for until, part in reversed(self.earlier):
            later, seen = parts[0][1], np.count_nonzero(np.diff(part.first_days) == part.day_stride)
            is_chance = part.day_stride > later.day_stride and seen < REPEATS
            parts.insert(0, (until, later._with_steps_of(part) if is_chance else part))
        return parts

    def _has_lasted(self, start: int, until: int) -> bool:
        """A monthly spacing never counts, as one-month jobs side by side begin by showing it."""
        lasted = min(self.last, until) - max(self.first, start)
        is_even = self.day_stride < 2 or self._is_usual(self.day_stride * DAY)
        return 0 < REPEATS * self.stride <= lasted and is_even and not self._is_monthly

    def _has_shown_wider_steps(self, later: "OldSchedule", until: int) -> bool:
        """Whether `later` has steps between its own, and it is no chance that it lacks them.

        The runs before `until` must add up to four intervals. A lone one may have lost steps
        where it widens, so its finest spacing must be the wider too.
        """
        own, denser = (inferred_steps(one.packed_leads, False) for one in (self, later))
        if self.empty or not has_steps_between(denser, own):
            return False
        runs = len(range(self.first, min(self.last + 1, until), self.stride or 1))
        is_wider = finest_stride(own) > finest_stride(denser)
        return runs * (own.listed_count - 1) >= REPEATS and (runs > 1 or is_wider)

    def _with_steps_of(self, other: "OldSchedule") -> "OldSchedule":
        return replace(self, packed_leads=other.packed_leads, longest_steps=other.longest_steps)

    def _fitted_to(self, other: "OldSchedule") -> "OldSchedule":
        return replace(super().with_steps(other), declared=Declarations(), earlier=())


def _new_steps(moments: Moments) -> Ints:
    """Where each lead first occurs."""
    return np.unique(moments.lead, return_index=True)[1]


def _cuts_before(moments: Moments, places: Ints) -> list[int]:
    """Where the runs of the moments at these places begin, without the first run."""
    cuts = distinct(moments.base.searchsorted(moments.base[places]))
    return cuts[cuts > 0][-4 * MOST_EARLIER :].tolist()


def has_steps_between(steps: Axis, other: Axis) -> bool:
    """Whether `steps` has any that `other` lacks, from the other's first to its last.

    Either may be far too long to list. But between the ends of their progressions both are even,
    so the first two steps after each end speak for the rest.
    """
    firsts, lasts, strides = steps.columns
    ends = np.concatenate([firsts, other.columns[0], other.columns[1] + 1])
    at = (firsts.searchsorted(ends, "right") - 1).clip(min=0)
    starts = np.maximum(ends, firsts[at])
    starts += (firsts[at] - starts) % strides[at]
    probes, (first, last) = np.stack([starts, starts + strides[at]]), other.bounds
    probes = probes[(probes <= lasts[at]) & (first < probes) & (probes < last)]
    return not other.contains(probes).all()


def with_steps(
    state: State, stream: Stream, sequences: Ints
) -> Callable[[Known], tuple[bytes, bool, bool]]:
    """As `_with_steps` of the present rules."""
    new, latest = OldSchedule.of(stream.moments(sequences)), stream.moment(int(sequences[-1]))

    @functools.cache
    def changed(packed: bytes, previous: Moment | None) -> tuple[bytes, bool, bool]:
        before = OldSchedule.unpack(packed)
        after = before.with_steps(new)
        if state.tables.format < 3:
            after = replace(after, first_days=(), longest_steps=(), earlier=())
        elif latest[1]:
            start = min(stream.first_from(previous or latest) + 1, int(sequences[0]))
            after = _beside_others(after, stream, np.arange(start, sequences[-1]), sequences)
        return after.pack(), after.outline != before.outline, after.continues(before)

    return lambda known: changed(known.cadence, known.latest)


def note_redeclared(state: State, by_record: dict[bytes, list[int]]) -> None:
    alike: defaultdict[bytes, list[int]] = defaultdict(list)
    for packed, numbers in by_record.items() if state.tables.format >= 4 else ():
        alike[OldSchedule.unpack(packed).declared.pack()] += numbers
    kept = state.tables.redeclared
    kept += [Redeclared(state.index, pack_set(np.array(own)), was) for was, own in alike.items()]
    del kept[:-MOST_REDECLARED]


def restarted(
    state: State, variables: list[int], first: Moment, last_base: float
) -> dict[int, bytes]:
    """Their records once the steps from `first` to that base are superseded.

    If that is all, inference restarts from any steps that the same attempt has saved already.
    """
    records = {number: state.tables.variables[number].cadence for number in variables}

    @functools.cache
    def is_whole(packed: bytes) -> bool:
        old = OldSchedule.unpack(packed)
        return first <= (old.first, int(old.lead_bounds[0])) and old.last <= last_base

    @functools.cache
    def afresh(packed: bytes, shown: OldSchedule) -> bytes:
        return replace(shown, declared=OldSchedule.unpack(packed).declared).pack()

    whole = [number for number in variables if is_whole(records[number])]
    groups = {state.streams_of[number] for number in whole if state.tables.format >= 4}
    left = {one.name: one for own in groups for one in own.reaching(*ALL_TIME, SUPERSEDED)}
    shown = from_steps(whole, [left[name] for name in sorted(left)])
    return records | {number: afresh(records[number], own) for number, own in shown.items()}


def keep_rescheduled(state: State, rows: list[Rescheduled]) -> None:
    if state.tables.format >= 4:
        state.tables.rescheduled += rows
        del state.tables.rescheduled[:-MOST_RESCHEDULED]


def migrate(state: State) -> None:
    """Gives the variables of a site that moves to format 3 the schedules that their steps show."""
    knowns = state.tables.variables
    held = [number for number, known in enumerate(knowns) if known.latest]
    for number, shown in from_steps(held, state.streams_holding(held)).items():
        declared = OldSchedule.unpack(knowns[number].cadence).declared
        packed = shown.declaring(declared).pack()
        knowns[number] = replace(knowns[number], cadence=packed, rescheduled=state.index)
    state.note_reshaped(held)


def from_steps(variables: Iterable[int], streams: Iterable[Stream]) -> dict[int, OldSchedule]:
    """What the steps that were not superseded show, if they are saved in turn."""
    found = dict.fromkeys(variables, OldSchedule())
    for stream in sorted(streams, key=lambda stream: stream.begins):
        current = stream.without_withdrawals()
        for alike in current.alike(n for n in stream.schema.variables.tolist() if n in found):
            every = current.unhidden(alike[0], stream.all_steps())
            moments = stream.moments(steps := current.steps_of(alike[0], every))
            shown = OldSchedule.in_turn(moments)
            after = {
                before: _beside_others(before.with_steps(shown), stream, every, steps)
                for before in {found[number] for number in alike}
            }
            found |= {number: after[found[number]] for number in alike}
    return found


def _beside_others(schedule: OldSchedule, stream: Stream, among: Ints, own: Ints) -> OldSchedule:
    """Takes account of those steps of a variable's runs that only other variables have."""
    if not len(skipped := without(among, own)):
        return schedule
    others = stream.moments(skipped)
    return schedule.beside(others.lead[np.isin(others.base, stream.moments(own).base)])


def keep_earlier_spacings(state: State, *, and_last: bool) -> None:
    """A run that became denser stays whole in format 5, as if it had declared its earlier dates.

    It may have become so at another site. A run that has one then keeps its last spacing too.
    """

    @functools.cache
    def migrated(packed: bytes, axes: tuple[str, ...], dating: Dating, has_moved: bool) -> bytes:
        old = OldSchedule.unpack(packed)
        turns = {day for until, _ in old.earlier for day in (until // DAY, -(-until // DAY))}
        edges = sorted({old.first // DAY, *turns})
        spans = {
            INHERITED: itertools.starmap(range, itertools.pairwise(edges)),
            LAST_INHERITED: filter(None, [old.days_of_last_spacing()] * has_moved),
        }
        kept = (
            tuple(
                replace(one, issued=issued)
                for days in own
                for rule in old.inferred_on(days[0], axes, dating, False)
                for one in _outputs(rule, days[0], days[-1], old.is_forecast)
            )
            for issued, own in sorted(spans.items())
        )
        return Schedule.unpack(packed).declaring(Declarations(tuple(filter(None, kept)))).pack()

    knowns = state.tables.variables
    held = [number for number, known in enumerate(knowns) if known.cadence]
    for number in held:
        variable = knowns[number].variable
        records = state.tables.runs.get(simulation_name(variable), {}).values()
        has_moved = and_last and any(len(record.sites) > 1 for record in records)
        packed = migrated(knowns[number].cadence, variable.axes, dating_of(variable), has_moved)
        knowns[number] = replace(knowns[number], cadence=packed)
    state.note_reshaped(held)


def _outputs(rule: Rule, first: int, last: int, is_forecast: bool) -> Iterator[Output]:
    """What a writer would declare to get that rule on these days."""
    bases = rule.bases(rule.days(Axis(), first, last), Axis())
    begins = int(bases[0]) // DAY if len(bases) else last + 1
    if first < begins:  # An interval counts from its first date.
        yield Output(Axis(spans=((first, begins - 1),)), irregular=True)
    seconds = rule.seconds if rule.is_off_beat else rule.day_stride * DAY
    by_length, leads = defaultdict(list), rule.steps.listed
    for time in np.unique((bases[:1] if rule.is_off_beat else bases) % DAY).tolist():
        by_length[dict(rule.longest_steps).get(time, leads[-1])].append(time)
    for longest, times in by_length.items():
        steps = axis_of(leads[leads <= max(longest, leads[0])]) if is_forecast else None
        dates = Axis(spans=((begins, last),))
        yield Output(dates, axis_of(np.array(times)), steps, seconds, rule.months)
