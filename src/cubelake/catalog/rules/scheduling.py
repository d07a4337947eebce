"""The rules by which each variable's schedule is recorded as its steps are saved."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Container, Iterable

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import Known, Redeclared, Rescheduled
from cubelake.catalog.state.spans import ALL_TIME, FEW, SUPERSEDED, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints
from cubelake.model.moments import DAY
from cubelake.model.run_names import simulation_name
from cubelake.query import Schedule
from cubelake.query.parse.schedules import fits
from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.steps import pack_set, unpack_set
from cubelake.runs.record import RunName
from cubelake.runs.schedules import Order, orders_in, pack

FEW_DECLARATIONS = 64  # A variable that has more drops those whose days have expired.
LONG_RUN = 10_000  # steps


def note_steps(state: State, stream: Stream, variables: Iterable[int], sequences: Ints) -> None:
    """These variables have been saved in each of these ascending steps of the stream."""
    knowns, latest = state.tables.variables, stream.moment(int(sequences[-1]))
    changed, ended, extended = [], {}, with_steps(state, stream, sequences)
    for number in variables:
        known = knowns[number]
        packed, has_changed, goes_on = extended(known)
        entry = known.rescheduled if goes_on else state.index
        knowns[number] = Known(known.variable, max(known.latest or latest, latest), packed, entry)
        changed += [number] * has_changed
        if not goes_on:
            ended[number] = known
    if ended:
        _note_rescheduled(state, ended)
    if changed:
        state.note_reshaped(changed)


@revised
def with_steps(
    state: State, stream: Stream, sequences: Ints
) -> Callable[[Known], tuple[bytes, bool, bool]]:
    """Gives a variable's new record, whether its outline changed, and whether it only went on."""
    new = Schedule.of(stream.moments(sequences))

    @functools.cache  # Most variables of a step have the same record.
    def changed(packed: bytes) -> tuple[bytes, bool, bool]:
        before = Schedule.unpack(packed)
        after = before.with_steps(new)
        return after.pack(), after.outline != before.outline, after.continues(before)

    return lambda known: changed(known.cadence)


@revised
def read_schedule(state: State, packed: bytes) -> Schedule:
    return Schedule.unpack(packed)


def learn(state: State, run: RunName, packed: bytes, known: bytes) -> None:
    """Gives a simulation's variables the orders that are new in its record."""
    streams, simulations = state.by_default_name.get(run.name, ()), state.tables.simulations
    schemas = {s.schema for s in streams if simulations[s.source].project == run.project}
    numbers = sorted({number for schema in schemas for number in schema.variables.tolist()})
    own = [n for n in numbers if simulation_name(state.tables.variables[n].variable) == run.name]
    old = {pack([order]) for order in orders_in(known)}
    _follow(state, own, [order for order in orders_in(packed) if pack([order]) not in old])


def adopt(state: State, stream: Stream, newcomers: list[int]) -> None:
    """Gives variables that are new to a stream what their simulation's record declares."""
    project, knowns = state.tables.simulations[stream.source].project, state.tables.variables
    for name in stream.default_names if newcomers else ():
        if (record := state.tables.runs.get(name, {}).get(project)) and record.schedule:
            own = [n for n in newcomers if simulation_name(knowns[n].variable) == name]
            _follow(state, own, orders_in(record.schedule))


def _follow(state: State, variables: list[int], orders: list[Order]) -> None:
    knowns, fitting = state.tables.variables, dict[bytes, list[int]]()
    for order in orders:
        if (keys := order.packed_keys) not in fitting:
            fitting[keys] = [n for n in variables if fits(order.keys, knowns[n].variable)]
        alike: defaultdict[Declarations, list[int]] = defaultdict(list)
        for number in fitting[keys]:
            alike[order.for_variable(knowns[number].variable)].append(number)
        for declarations, numbers in alike.items():
            if declarations:
                declare(state, numbers, declarations)


def declare(state: State, variables: list[int], declarations: Declarations) -> None:
    knowns = state.tables.variables

    @functools.cache
    def declared(packed: bytes, streams: Streams) -> bytes:
        schedule = read_schedule(state, packed).declaring(declarations)
        if len(schedule.declared.in_order) > FEW_DECLARATIONS:
            schedule = replace(schedule, declared=still_needed(state, schedule, streams))
        return schedule.pack()

    changed: defaultdict[bytes, list[int]] = defaultdict(list)  # by their records until now
    for number in variables:
        before = knowns[number].cadence
        if (packed := declared(before, state.streams_of[number])) != before:
            knowns[number] = replace(knowns[number], cadence=packed)
            changed[before].append(number)
    note_redeclared(state, changed)
    state.note_reshaped(variables)
    _touch_streams(state, variables)


def _touch_streams(state: State, variables: Iterable[int]) -> None:
    """Snapshots and other sites look for a changed schedule only where a stream has changed."""
    for stream in {s.name: s for n in variables for s in state.streams_of[n][-1:]}.values():
        state.note_change(stream)


@revised
def still_needed(state: State, schedule: Schedule, streams: Streams) -> Declarations:
    """A declaration is dropped only once its days have been saved, and have expired."""
    live = ((one, one.all_steps()[one.are_live(one.all_steps())]) for one in streams)
    bases = [stream.moment(int(steps[0]))[0] for stream, steps in live if len(steps)]
    if not bases:
        return schedule.declared
    return schedule.declared.without_those_ending(schedule.first // DAY, min(bases) // DAY - 1)


@revised
def note_redeclared(state: State, by_record: dict[bytes, list[int]]) -> None:
    declared = functools.cache(lambda packed: Schedule.unpack(packed).declared)
    alike: defaultdict[tuple[bytes, bytes], list[int]] = defaultdict(list)
    for packed, numbers in by_record.items():
        for number in numbers:
            alike[packed, state.tables.variables[number].cadence].append(number)
    for records, own in alike.items():
        before, after = map(declared, records)
        change = before.without(after).pack(), after.without(before).pack()
        state.tables.redeclared.append(Redeclared(state.index, pack_set(np.array(own)), *change))


def declared_by(
    entry: int, redeclared: list[Redeclared], now: dict[int, bytes]
) -> dict[int, bytes]:
    """Those of these variables' records that had other declarations at an entry, with those."""

    @functools.cache
    def undone(record: bytes, change: Redeclared) -> bytes:
        schedule = Schedule.unpack(record)
        after = schedule.declared
        kept = after.without(Declarations.unpack(change.added)) if change.added else after.inherited
        return replace(schedule, declared=Declarations.unpack(change.before).merge(kept)).pack()

    then: dict[int, bytes] = {}
    for one in itertools.takewhile(lambda one: one.entry > entry, reversed(redeclared)):
        for number in now.keys() & unpack_set(one.variables).tolist():
            then[number] = undone(then.get(number, now[number]), one)
    return then


def copy_spacing(state: State, variables: list[int], original: Schedule) -> None:
    """Makes the steps that a copy has left out between its own count as gaps."""
    knowns = state.tables.variables
    spaced = functools.cache(
        lambda packed: read_schedule(state, packed).spaced_like(original).pack()
    )
    changed = _reschedule(
        state, {n: spaced(knowns[n].cadence) for n in variables if knowns[n].latest}
    )
    state.tables.spaced.update(changed)
    state.note_reshaped(changed)


def start_afresh(state: State, variables: list[int]) -> None:
    """Their schedules forget every step that has expired or been superseded."""

    @functools.cache
    def restarted(packed: bytes, left: Schedule) -> bytes:
        declared = Schedule.unpack(packed).declared
        return replace(left, declared=declared.without(declared.inherited)).pack()

    knowns, groups = state.tables.variables, {state.streams_of[number] for number in variables}
    streams = {one.name: one for own in groups for one in own.reaching(*ALL_TIME, SUPERSEDED)}
    left = from_steps(variables, streams.values(), only_live=True)
    records = {number: restarted(knowns[number].cadence, own) for number, own in left.items()}
    _touch_streams(state, note_restart(state, records))


def note_restart(state: State, records: dict[int, bytes]) -> list[int]:
    changed = _reschedule(state, records)
    state.note_reshaped(list(records))
    return changed


def _reschedule(state: State, records: dict[int, bytes]) -> list[int]:
    """Gives variables these records, and returns those that had others."""
    knowns = state.tables.variables
    ended = {n: knowns[n] for n, packed in records.items() if packed != knowns[n].cadence}
    for number, known in ended.items():
        knowns[number] = replace(known, cadence=records[number], rescheduled=state.index)
    _note_rescheduled(state, ended)
    return list(ended)


def _note_rescheduled(state: State, ended: dict[int, Known]) -> None:
    """Keeps the schedules that may count superseded or uncopied steps, unlike `from_steps`."""
    has_hidden = functools.cache(lambda streams: streams.any_amended)
    alike: defaultdict[tuple[int, bytes], list[int]] = defaultdict(list)
    for number, known in ended.items():
        is_past = known.latest and known.rescheduled < state.index
        if is_past and (number in state.tables.spaced or has_hidden(state.streams_of[number])):
            alike[known.rescheduled, known.cadence].append(number)
    rows = [
        Rescheduled(since, state.index, pack_set(np.array(own)), cadence)
        for (since, cadence), own in alike.items()
    ]
    keep_rescheduled(state, rows)


@revised
def keep_rescheduled(state: State, rows: list[Rescheduled]) -> None:
    for row in rows:
        inferred = replace(Schedule.unpack(row.cadence), declared=Declarations())
        state.tables.rescheduled.append(replace(row, cadence=inferred.pack()))


def recorded_at(entry: int, rescheduled: list[Rescheduled]) -> dict[int, bytes]:
    """The schedules that variables had at an entry, where those were kept."""
    later = itertools.takewhile(lambda one: one.until > entry, reversed(rescheduled))
    return {
        number: one.cadence
        for one in later
        if one.since <= entry
        for number in unpack_set(one.variables).tolist()
    }


@revised
def forget_changes(state: State) -> None:
    """Snapshots need the changes of a schedule until the site has forgotten all its variables."""
    tables = state.tables

    @functools.cache
    def is_held(variables: bytes) -> bool:
        return any(tables.variables[n].cadence for n in unpack_set(variables).tolist())

    tables.redeclared = [one for one in tables.redeclared if is_held(one.variables)]
    tables.rescheduled = [one for one in tables.rescheduled if is_held(one.variables)]


def as_it_was(
    recorded: dict[int, bytes], streams: Iterable[Stream], kept: dict[int, bytes]
) -> dict[int, bytes]:
    """These records with the spacings that were `kept`, or else that only those streams show."""
    unpack = functools.cache(Schedule.unpack)
    packed = functools.cache(
        lambda shown, now: replace(shown, declared=unpack(now).declared).pack()
    )
    shown = from_steps(recorded, streams) | {number: unpack(own) for number, own in kept.items()}
    return {number: packed(shown[number], now) for number, now in recorded.items()}


def before_going_on(
    recorded: dict[int, bytes], streams: Streams, spaced: Container[int], *, is_amended: bool
) -> dict[int, bytes]:
    """These records as they were when their runs had only those streams, and the same spacings.

    A record may count steps that the streams lack, as a `spaced` copy's does. It is then only cut
    short, and so is that of a long run, whose first steps show nothing new.
    """

    @functools.cache
    def earlier(packed: bytes, shown: Schedule, saved: Schedule, is_spaced: bool) -> bytes:
        now = Schedule.unpack(packed)
        if shown.empty:
            return packed
        is_kept = is_spaced or (is_amended and now.stride)  # Going on changed none of its steps.
        if is_kept or (shown.first, shown.stride) != (now.first, now.stride):
            return now.until(shown.last).pack()
        leads = unpack_set(now.packed_leads)  # The record also counts superseded steps.
        leads = leads[leads <= saved.lead_bounds[1]]
        own = pack_set(leads) if is_amended and len(leads) else shown.packed_leads
        return replace(shown, declared=now.declared, packed_leads=own).pack()

    is_long = len(streams) > FEW or sum(one.last for one in streams) > LONG_RUN
    if is_long and not is_amended:
        last = streams.last_base
        cut = functools.cache(lambda packed: Schedule.unpack(packed).until(last).pack())
        return {number: cut(packed) for number, packed in recorded.items()}
    shown = from_steps(recorded, streams)
    saved = from_steps(recorded, streams, superseded=True) if is_amended else shown
    return {n: earlier(packed, shown[n], saved[n], n in spaced) for n, packed in recorded.items()}


def from_steps(
    variables: Iterable[int],
    streams: Iterable[Stream],
    *,
    only_live: bool = False,
    superseded: bool = False,
) -> dict[int, Schedule]:
    """What the steps show. Superseded ones count only if that is asked for."""
    found = dict.fromkeys(variables, Schedule())
    for stream in streams:
        current, every = stream.without_withdrawals(), stream.all_steps()
        every = every[stream.are_live(every)] if only_live else every
        for alike in current.alike(n for n in stream.schema.variables.tolist() if n in found):
            counted = every if superseded else current.unhidden(alike[0], every)
            steps = current.steps_of(alike[0], counted)
            shown = Schedule.of(stream.moments(steps))
            after = {one: one.with_steps(shown) for one in {found[number] for number in alike}}
            found |= {number: after[found[number]] for number in alike}
    return found
