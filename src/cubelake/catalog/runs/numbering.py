"""A simulation at one site: its streams, and its changes numbered from 1 without gaps.

A stream only grows forwards in time, so a backfill or an added variable goes into a side stream.
Users see none of that. They see the log: rows of consecutive changes that are consecutive steps of
one stream. A run that was written in order has one row.
"""

import itertools
import re
import struct
from collections.abc import Callable, Iterable
from enum import IntEnum
from sys import intern
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.spans import ALL_TIME, HIDDEN, NO_STREAMS, Bound, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.moments import Moment
from cubelake.model.run_names import simulation_name

# The first change's number, how many there are, the stream's place, and its first sequence.
LOG_ROW = np.dtype([(name, "<i4") for name in ("number", "count", "place", "sequence", "kind")])
ONE_ROW = struct.Struct("<5i")  # the same, one at a time
_SIDE_STREAM = re.compile(r"(.+)\.side([1-9][0-9]*)", re.DOTALL)

Steps = list[tuple[Stream, Ints]]


class ChangeKind(IntEnum):
    STEP = 0  # later than every other
    BACKFILL = 1
    ADDITION = 2  # of variables to a step that was there
    WITHDRAWAL = 3
    STEP_AGAIN = 4  # reinstated, and later than every other
    BACKFILL_AGAIN = 5
    THINNING = 6  # a withdrawal that leaves fields of the step in other streams
    CLEARING = 7  # a withdrawal of the whole step from several streams


class Logged(NamedTuple):
    kind: ChangeKind
    stream: Stream
    sequence: int


def continued_by(simulation: str) -> str:
    """The name that its writers gave, which differs if a rescue had ended that simulation."""
    side = _SIDE_STREAM.fullmatch(simulation)
    return side[1] if side else simulation


def side_stream_name(simulation: str, number: int) -> str:
    return f"{simulation}.side{number}"


def continuations(streams_in: Callable[[str], Streams], name: str) -> list[str]:
    """Returns the name, and that under which its run went on after each rescue."""
    names = [name]
    while streams_in(names[-1]).any_terminated:
        names.append(side_stream_name(name, len(names)))
    return names


def streams_of(state: State, simulation: str) -> Streams:
    """Returns a simulation's streams. A side stream's own name gives that stream alone."""
    if streams := state.by_simulation.get(simulation):
        return streams
    stream = state.tables.streams.get(simulation)
    return Streams([stream]) if stream else NO_STREAMS


def of_one_stream(stream: Stream) -> SimulationRow:
    """A stream as a simulation of its own, which is how format 1 shows it."""
    log = ONE_ROW.pack(1, stream.last, 0, 1, ChangeKind.STEP)
    return SimulationRow(stream.name, (stream.name,), stream.last, stream.ends, log)


def owner_of(state: State, stream: str) -> str:
    """The simulation that a new stream belongs to. A terminated one takes no more."""
    side = _SIDE_STREAM.fullmatch(stream)
    parent = state.by_simulation.get(side[1]) if side else None
    return side[1] if side and parent and not parent.any_terminated else stream


@revised
def enter(state: State, stream: Stream, numbers_used: int = 0) -> None:
    """Adds a stream to its simulation, when it is new."""
    stream.simulation = name = owner_of(state, stream.name)
    simulation = state.tables.simulations.get(name) or SimulationRow(name, last=numbers_used)
    state.put_simulation(name, replace(simulation, streams=(*simulation.streams, stream.name)))
    state.file_under(state.by_simulation, name, stream)


@revised
def learn_names(state: State, stream: Stream, variables: Iterable[Variable]) -> None:
    names = {simulation_name(one) for one in variables if GRID_FILE_KEY not in one.key}
    for name in sorted(names.difference(stream.default_names)):
        stream.default_names += (intern(name),)
        state.file_under(state.by_default_name, name, stream)


def log_saved(state: State, name: str, steps: list[tuple[Moment, Stream, int]]) -> None:
    """Logs the new steps of one commit, which are in their streams already."""
    simulation = state.tables.simulations[name]
    head, changes = simulation.head, []
    steps.sort(key=lambda step: step[0])
    siblings = streams_of(state, name).reaching(steps[0][0], steps[-1][0], HIDDEN)
    for moment, stream, sequence in steps:
        if head is None or moment > head:
            head, kind = moment, ChangeKind.STEP
        else:
            others = (other for other in siblings if other is not stream)
            kind = ChangeKind.ADDITION if has_step(others, moment) else ChangeKind.BACKFILL
        changes.append(Logged(kind, stream, sequence))
    state.put_simulation(name, replace(with_changes(state, simulation, changes), head=head))


@revised
def log_hidden(state: State, name: str, steps: Steps) -> None:
    """Logs one withdrawal for a step that goes whole, and otherwise one for each of its streams."""
    simulation, streams = state.tables.simulations[name], streams_of(state, name)
    changes, hidden = list[Logged](), in_time_order(steps)
    ends, left = (hidden[0][0], hidden[-1][0]), set[Moment]()
    for stream in streams.reaching(*ends, HIDDEN):
        left.update(stream.moments(stream.readable(None, stream.steps_between(*ends))).pairs())
    for moment, own in itertools.groupby(hidden, lambda step: step[0]):
        places = [(stream, sequence) for _, stream, sequence in own]
        if moment in left:
            for stream, at in places:
                is_emptied = stream.is_hidden(None, at)
                kind = ChangeKind.THINNING if is_emptied else ChangeKind.WITHDRAWAL
                changes.append(Logged(kind, stream, at))
        else:
            kind = ChangeKind.CLEARING if len(places) > 1 else ChangeKind.WITHDRAWAL
            changes.append(Logged(kind, *places[0]))
    simulation = with_amendments(state, simulation, changes)
    state.put_simulation(name, replace(simulation, head=latest_step(streams, *ALL_TIME)))


def log_reinstated(state: State, name: str, steps: Steps) -> None:
    simulation = state.tables.simulations[name]
    head, changes = simulation.head, []
    for moment, stream, sequence in in_time_order(steps):
        is_latest = head is None or moment > head
        head = moment if is_latest else head
        kind = ChangeKind.STEP_AGAIN if is_latest else ChangeKind.BACKFILL_AGAIN
        changes.append(Logged(kind, stream, sequence))
    state.put_simulation(name, replace(with_amendments(state, simulation, changes), head=head))


@revised
def with_amendments(state: State, row: SimulationRow, changes: list[Logged]) -> SimulationRow:
    if streams_of(state, row.name).any_terminated:
        row = replace(row, ended_after=row.ended_after or row.last)
    return with_changes(state, row, changes)


def in_time_order(steps: Steps) -> list[tuple[Moment, Stream, int]]:
    each = (
        (moment, stream, sequence)
        for stream, own in steps
        for moment, sequence in zip(stream.moments(own).pairs(), own.tolist(), strict=True)
    )
    return sorted(each, key=lambda step: step[0])


def has_step(streams: Iterable[Stream], moment: Moment) -> bool:
    """Whether any of the streams has a step at that moment which can be read."""
    found = ((s, s.find(moment)) for s in streams if s.begins <= moment <= s.ends)
    return any(at and s.expiry(at) and not s.is_hidden(None, at) for s, at in found)


def latest_step(streams: Streams, first: Bound, last: Bound) -> Moment | None:
    """The latest step between two moments that is not hidden. It may have expired."""
    latest = None
    for stream in streams.latest_first(first, last):
        if latest and stream.ends <= latest:
            break
        if stream.ends <= last and not stream.is_hidden(None, stream.last):
            return stream.ends
        if len(shown := stream.unhidden(None, stream.steps_between(first, last))):
            own = stream.moment(int(shown[-1]))
            latest = max(latest or own, own)
    return latest


def log_rows(simulation: SimulationRow, first: int, last: int) -> list[list[int]]:
    """The rows of the log, cut to the changes `first` to `last`."""
    rows = np.frombuffer(simulation.log, LOG_ROW)
    start, stop = np.searchsorted(rows["number"], [first, last], "right")
    cut = []
    for number, count, place, sequence, kind in rows[max(start - 1, 0) : stop].tolist():
        skipped = max(first - number, 0)
        if (count := min(count, last + 1 - number) - skipped) > 0:
            cut.append([number + skipped, count, place, sequence + skipped, kind])
    return cut


def numbers_of(simulation: SimulationRow, stream: str, sequences: Ints) -> Ints:
    """The numbers of the changes that saved these steps of one of its streams."""
    rows = np.frombuffer(simulation.log, LOG_ROW)
    place = _place_of(simulation, stream)
    own = np.flatnonzero((rows["place"] == place) & (rows["kind"] < ChangeKind.WITHDRAWAL))
    rows = rows[own[np.searchsorted(rows["sequence"][own], sequences, "right") - 1]]
    return rows["number"] + sequences - rows["sequence"]


def _place_of(simulation: SimulationRow, stream: str) -> int:
    """A side stream's number is nearly always its place, which saves a search."""
    side = _SIDE_STREAM.fullmatch(stream)
    place = int(side[2]) if side else 0
    is_there = simulation.streams[place : place + 1] == (stream,)
    return place if is_there else simulation.streams.index(stream)


@revised
def with_changes(state: State, simulation: SimulationRow, changes: list[Logged]) -> SimulationRow:
    """A change lengthens the log's last row if it continues it, and else begins a new one."""
    if changes and not simulation.first_of_format_6:
        simulation = replace(simulation, first_of_format_6=simulation.last + 1)
    log = bytearray(simulation.log)
    names = {change.stream.name for change in changes}
    places = {name: _place_of(simulation, name) for name in names}
    for number, (kind, stream, sequence) in enumerate(changes, simulation.last + 1):
        place = places[stream.name]
        if log:
            first, count, *rest = ONE_ROW.unpack_from(log, -ONE_ROW.size)
            if rest == [place, sequence - count, kind]:
                ONE_ROW.pack_into(log, -ONE_ROW.size, first, count + 1, *rest)
                continue
        log += ONE_ROW.pack(number, 1, place, sequence, kind)
    return replace(simulation, last=simulation.last + len(changes), log=bytes(log))
