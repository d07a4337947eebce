"""The rules by which each variable's schedule is recorded as its steps are saved."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import ALL_TIME, SUPERSEDED, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Known, Redeclared, Rescheduled
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.arrays import Ints, without
from cubelake.model.moments import DAY, Moment
from cubelake.query import Schedule
from cubelake.query.parse.schedules import fits
from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.steps import pack_set, unpack_set
from cubelake.simulations.record import RunName
from cubelake.simulations.schedules import Order, orders_in, pack

FEW_DECLARATIONS = 64  # of a variable. Before format 4, it kept no more.
MOST_REDECLARED = 4096  # An older snapshot is judged by the earliest declarations that are left.
MOST_RESCHEDULED = 4096  # An older snapshot's schedules are worked out from its steps.


def note_steps(state: State, stream: Stream, variables: Iterable[int], sequences: Ints) -> None:
    """These variables have been saved in each of these ascending steps of the stream."""
    knowns, moments = state.tables.variables, stream.moments(sequences)
    new, latest = Schedule.of(moments), stream.moment(int(sequences[-1]))
    changed, ended = [], {}

    @functools.cache  # Most variables of a step have the same record.
    def with_steps(packed: bytes, previous: Moment | None) -> tuple[bytes, bool, bool]:
        before = Schedule.unpack(packed)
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
        schedule = Schedule.unpack(packed).declaring(declarations)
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


def _still_needed(state: State, schedule: Schedule, streams: Streams) -> Declarations:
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
        alike[Schedule.unpack(packed).declared.pack()] += numbers
    kept = state.tables.redeclared
    kept += [Redeclared(state.index, pack_set(np.array(own)), was) for was, own in alike.items()]
    del kept[:-MOST_REDECLARED]


def declared_by(
    entry: int, redeclared: list[Redeclared], now: dict[int, bytes]
) -> dict[int, bytes]:
    """Those of these variables' records that had other declarations at an entry, with those."""

    @functools.cache
    def packed(record: bytes, declared: bytes) -> bytes:
        return replace(Schedule.unpack(record), declared=Declarations.unpack(declared)).pack()

    then: dict[int, bytes] = {}
    for one in itertools.takewhile(lambda one: one.entry > entry, reversed(redeclared)):
        then |= dict.fromkeys(now.keys() & unpack_set(one.variables).tolist(), one.before)
    return {number: packed(now[number], declared) for number, declared in then.items()}


def copy_spacing(state: State, variables: list[int], original: Schedule) -> None:
    """Makes the steps that a copy has left out between its own count as gaps."""
    knowns, ended = state.tables.variables, {}
    spaced = functools.cache(lambda packed: Schedule.unpack(packed).spaced_like(original).pack())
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
        old = Schedule.unpack(packed)
        return first <= (old.first, int(old.lead_bounds[0])) and old.last <= last_base

    @functools.cache
    def restarted(packed: bytes, shown: Schedule) -> bytes:
        return replace(shown, declared=Schedule.unpack(packed).declared).pack()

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


def recorded_at(entry: int, rescheduled: list[Rescheduled]) -> dict[int, bytes]:
    """The schedules that variables had at an entry, where those were kept."""
    later = itertools.takewhile(lambda one: one.until > entry, reversed(rescheduled))
    return {
        number: one.cadence
        for one in later
        if one.since <= entry
        for number in unpack_set(one.variables).tolist()
    }


def migrate(state: State) -> None:
    """Gives the variables of a site that moves to format 3 the schedules that their steps show."""
    knowns = state.tables.variables
    held = [number for number, known in enumerate(knowns) if known.latest]
    for number, shown in from_steps(held, state.streams_holding(held), in_turn=True).items():
        declared = Schedule.unpack(knowns[number].cadence).declared
        packed = shown.declaring(declared).pack()
        knowns[number] = replace(knowns[number], cadence=packed, rescheduled=state.index)
    state.note_reshaped(held)


def _entry(state: State) -> int:
    return state.index if state.tables.format >= 3 else 0


def as_it_was(
    recorded: dict[int, bytes], streams: Iterable[Stream], whole: bool
) -> dict[int, bytes]:
    """The records that these variables would have if only those streams had been saved.

    With `whole`, they are all the variables' streams, as of an earlier entry.
    """

    @functools.cache
    def packed(shown: Schedule, now: bytes) -> bytes:
        record = Schedule.unpack(now)
        earlier = record.earlier if whole else shown.earlier
        return replace(shown, declared=record.declared, earlier=earlier).pack()

    shown = from_steps(recorded, streams, in_turn=not whole)
    return {number: packed(shown[number], now) for number, now in recorded.items()}


def from_steps(
    variables: Iterable[int], streams: Iterable[Stream], *, in_turn: bool
) -> dict[int, Schedule]:
    """What the steps that were not superseded show, if saved `in_turn` or else all at once."""
    found = dict.fromkeys(variables, Schedule())
    for stream in sorted(streams, key=lambda stream: stream.begins):
        current = stream.without_withdrawals()
        for alike in current.alike(n for n in stream.schema.variables.tolist() if n in found):
            every = current.unhidden(alike[0], stream.all_steps())
            moments = stream.moments(steps := current.steps_of(alike[0], every))
            shown = Schedule.in_turn(moments) if in_turn else Schedule.of(moments)
            after = {
                before: _beside_others(before.with_steps(shown), stream, every, steps)
                for before in {found[number] for number in alike}
            }
            found |= {number: after[found[number]] for number in alike}
    return found


def _beside_others(schedule: Schedule, stream: Stream, among: Ints, own: Ints) -> Schedule:
    """Takes account of those steps of a variable's runs that only other variables have."""
    if not len(skipped := without(among, own)):
        return schedule
    others = stream.moments(skipped)
    return schedule.beside(others.lead[np.isin(others.base, stream.moments(own).base)])
