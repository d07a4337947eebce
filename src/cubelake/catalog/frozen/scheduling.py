"""How formats 1 to 4 recorded each variable's schedule, and how format 5 takes that over."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.frozen.old_schedule import OldSchedule
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import ALL_TIME, SUPERSEDED, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Known, Redeclared, Rescheduled
from cubelake.model.arrays import Ints, without
from cubelake.model.dating import Dating, dating_of
from cubelake.model.moments import DAY, Moment
from cubelake.query.schedules.declared import INHERITED, Declarations, Output
from cubelake.query.schedules.rules import Rule, axis_of
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.schedules.steps import pack_set
from cubelake.query.selection import Axis

FEW_DECLARATIONS = 64  # of a variable. Before format 4, it kept no more.
MOST_REDECLARED = 4096  # An older snapshot is judged by the earliest declarations that are left.
MOST_RESCHEDULED = 4096  # An older snapshot's schedules are worked out from its steps.


def note_steps(state: State, stream: Stream, variables: Iterable[int], sequences: Ints) -> None:
    """These variables have been saved in each of these ascending steps of the stream."""
    knowns, moments = state.tables.variables, stream.moments(sequences)
    new, latest = OldSchedule.of(moments), stream.moment(int(sequences[-1]))
    changed, ended = [], {}

    @functools.cache  # Most variables of a step have the same record.
    def with_steps(packed: bytes, previous: Moment | None) -> tuple[bytes, bool, bool]:
        before = OldSchedule.unpack(packed)
        after = before.with_steps(new)
        if state.tables.format < 3:
            after = replace(after, first_days=(), longest_steps=(), earlier=())
        elif latest[1]:
            start = min(stream.first_from(previous or latest) + 1, int(sequences[0]))
            after = _beside_others(after, stream, np.arange(start, sequences[-1]), sequences)
        return after.pack(), after.outline != before.outline, after.continues(before)

    for number in variables:
        known = knowns[number]
        packed, has_changed, goes_on = with_steps(known.cadence, known.latest)
        entry = known.rescheduled if goes_on else _entry(state)
        knowns[number] = Known(known.variable, max(known.latest or latest, latest), packed, entry)
        changed += [number] * has_changed
        if not goes_on:
            ended[number] = known
    _note_rescheduled(state, ended)
    if changed:
        state.note_reshaped(changed)


def declare(state: State, variables: list[int], declarations: Declarations) -> None:
    knowns = state.tables.variables

    @functools.cache
    def declared(packed: bytes, streams: Streams) -> bytes:
        schedule = OldSchedule.unpack(packed).declaring(declarations)
        if len(schedule.declared.in_order) > FEW_DECLARATIONS:
            schedule = replace(schedule, declared=_still_needed(state, schedule, streams))
        return schedule.pack()

    changed: defaultdict[bytes, list[int]] = defaultdict(list)  # by their records until now
    for number in variables:
        before = knowns[number].cadence
        if (packed := declared(before, state.streams_of[number])) != before:
            knowns[number] = replace(knowns[number], cadence=packed)
            changed[before].append(number)
    if state.tables.format >= 4:
        _note_redeclared(state, changed)
    state.note_reshaped(variables)
    for stream in {s.name: s for n in variables for s in state.streams_of[n][-1:]}.values():
        state.note_change(stream)  # Other sites hear of a page only with a stream.


def _still_needed(state: State, schedule: OldSchedule, streams: Streams) -> Declarations:
    """A declaration is dropped only once its days have been saved, and have expired."""
    if state.tables.format < 4:
        return Declarations(schedule.declared.in_order[-FEW_DECLARATIONS:])
    live = ((one, one.all_steps()[one.are_live(one.all_steps())]) for one in streams)
    bases = [stream.moment(int(steps[0]))[0] for stream, steps in live if len(steps)]
    if not bases:
        return schedule.declared
    return schedule.declared.without_those_ending(schedule.first // DAY, min(bases) // DAY - 1)


def _note_redeclared(state: State, by_record: dict[bytes, list[int]]) -> None:
    alike: defaultdict[bytes, list[int]] = defaultdict(list)
    for packed, numbers in by_record.items():
        alike[OldSchedule.unpack(packed).declared.pack()] += numbers
    kept = state.tables.redeclared
    kept += [Redeclared(state.index, pack_set(np.array(own)), was) for was, own in alike.items()]
    del kept[:-MOST_REDECLARED]


def copy_spacing(state: State, variables: list[int], original: OldSchedule) -> None:
    """Makes the steps that a copy has left out between its own count as gaps."""
    knowns, ended = state.tables.variables, {}
    spaced = functools.cache(lambda packed: OldSchedule.unpack(packed).spaced_like(original).pack())
    for number in variables:
        if (known := knowns[number]).latest and spaced(known.cadence) != known.cadence:
            ended[number] = known
            knowns[number] = replace(known, cadence=spaced(known.cadence), rescheduled=state.index)
    _note_rescheduled(state, ended)
    state.tables.spaced.update(ended)
    state.note_reshaped(list(ended))


def note_restart(state: State, variables: list[int], first: Moment, last_base: float) -> None:
    """The steps from `first` to that base are superseded. If that is all, inference restarts.

    It restarts from any steps that the same attempt has saved already.
    """
    knowns = state.tables.variables

    @functools.cache
    def is_whole(packed: bytes) -> bool:
        old = OldSchedule.unpack(packed)
        return first <= (old.first, int(old.lead_bounds[0])) and old.last <= last_base

    @functools.cache
    def restarted(packed: bytes, shown: OldSchedule) -> bytes:
        return replace(shown, declared=OldSchedule.unpack(packed).declared).pack()

    whole = [number for number in variables if is_whole(knowns[number].cadence)]
    groups = {state.streams_of[number] for number in whole if state.tables.format >= 4}
    left = {one.name: one for own in groups for one in own.reaching(*ALL_TIME, SUPERSEDED)}
    ended = {}
    for number, shown in from_steps(whole, [left[n] for n in sorted(left)], in_turn=True).items():
        if (packed := restarted(knowns[number].cadence, shown)) != knowns[number].cadence:
            ended[number] = knowns[number]
            knowns[number] = replace(knowns[number], cadence=packed, rescheduled=_entry(state))
    _note_rescheduled(state, ended)
    state.note_reshaped(variables)


def _note_rescheduled(state: State, ended: dict[int, Known]) -> None:
    """Keeps the schedules that may count superseded or uncopied steps, unlike `as_it_was`."""
    if state.tables.format < 4 or not ended:
        return
    has_hidden = functools.cache(lambda streams: streams.any_amended)
    alike: defaultdict[tuple[int, bytes], list[int]] = defaultdict(list)
    for number, known in ended.items():
        is_past = known.latest and known.rescheduled < state.index
        if is_past and (number in state.tables.spaced or has_hidden(state.streams_of[number])):
            alike[known.rescheduled, known.cadence].append(number)
    kept = state.tables.rescheduled
    kept += [
        Rescheduled(since, state.index, pack_set(np.array(own)), cadence)
        for (since, cadence), own in alike.items()
    ]
    del kept[:-MOST_RESCHEDULED]


def migrate(state: State) -> None:
    """Gives the variables of a site that moves to format 3 the schedules that their steps show."""
    knowns = state.tables.variables
    held = [number for number, known in enumerate(knowns) if known.latest]
    for number, shown in from_steps(held, state.streams_holding(held), in_turn=True).items():
        declared = OldSchedule.unpack(knowns[number].cadence).declared
        packed = shown.declaring(declared).pack()
        knowns[number] = replace(knowns[number], cadence=packed, rescheduled=state.index)
    state.note_reshaped(held)


def _entry(state: State) -> int:
    return state.index if state.tables.format >= 3 else 0


def from_steps(
    variables: Iterable[int], streams: Iterable[Stream], *, in_turn: bool
) -> dict[int, OldSchedule]:
    """What the steps that were not superseded show, if saved `in_turn` or else all at once."""
    found = dict.fromkeys(variables, OldSchedule())
    for stream in sorted(streams, key=lambda stream: stream.begins):
        current = stream.without_withdrawals()
        for alike in current.alike(n for n in stream.schema.variables.tolist() if n in found):
            every = current.unhidden(alike[0], stream.all_steps())
            moments = stream.moments(steps := current.steps_of(alike[0], every))
            shown = OldSchedule.in_turn(moments) if in_turn else OldSchedule.of(moments)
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
