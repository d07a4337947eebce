"""How formats 1 to 4 recorded each variable's schedule, and how format 5 takes that over."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.migrations.old_schedule import OldSchedule
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import ALL_TIME, SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.variable_rows import Known, Redeclared, Rescheduled
from cubelake.model.arrays import Ints, without
from cubelake.model.dating import Dating, dating_of
from cubelake.model.moments import DAY, Moment
from cubelake.query.schedules.declared import INHERITED, Declarations, Output
from cubelake.query.schedules.rules import Rule, axis_of
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.schedules.steps import pack_set
from cubelake.query.selection import Axis

MOST_REDECLARED = 4096  # An older snapshot is judged by the earliest declarations that are left.
MOST_RESCHEDULED = 4096  # An older snapshot's schedules are worked out from its steps.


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


def keep_earlier_spacings(state: State) -> None:
    """A run that became denser stays whole in format 5, as if it had declared its earlier dates."""

    @functools.cache
    def migrated(packed: bytes, axes: tuple[str, ...], dating: Dating) -> bytes:
        old, outputs = OldSchedule.unpack(packed), list[Output]()
        turns = {day for until, _ in old.earlier for day in (until // DAY, -(-until // DAY))}
        for first, stop in itertools.pairwise(sorted({old.first // DAY, *turns})):
            for rule in old.inferred_on(first, axes, dating, False):
                outputs += _outputs(rule, first, stop - 1, old.is_forecast)
        kept = tuple(replace(one, issued=INHERITED) for one in outputs)
        return Schedule.unpack(packed).declaring(Declarations((kept,) if kept else ())).pack()

    knowns = state.tables.variables
    held = [number for number, known in enumerate(knowns) if known.cadence]
    for number in held:
        variable = knowns[number].variable
        packed = migrated(knowns[number].cadence, variable.axes, dating_of(variable))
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
