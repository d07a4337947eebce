"""A simulation at one site: its streams, and its changes numbered from 1 without gaps.

A stream only grows forwards in time, so a backfill or an added variable goes into a side stream.
Users see none of that. They see the log: rows of consecutive changes that are consecutive steps of
one stream. A run that was written in order has one row.
"""

import math
import re
import struct
from collections.abc import Iterable
from enum import IntEnum
from sys import intern
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import SimulationRow, Tables
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.arrays import Ints
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.moments import Moment

# The first change's number, how many there are, the stream's place, and its first sequence.
LOG_ROW = np.dtype([(name, "<i4") for name in ("number", "count", "place", "sequence", "kind")])
ONE_ROW = struct.Struct("<5i")  # the same, one at a time
ALL_TIME = (-math.inf, 0), (math.inf, 0)
_SIDE_STREAM = re.compile(r"(.+)\.side[1-9][0-9]*", re.DOTALL)


class ChangeKind(IntEnum):
    STEP = 0  # later than every other
    BACKFILL = 1
    ADDITION = 2  # of variables to a step that was there
    WITHDRAWAL = 3


class Logged(NamedTuple):
    kind: ChangeKind
    stream: Stream
    sequence: int


def side_stream_name(simulation: str, number: int) -> str:
    return f"{simulation}.side{number}"


def streams_of(tables: Tables, simulation: SimulationRow) -> list[Stream]:
    return [tables.streams[name] for name in simulation.streams if name]


def is_terminated(tables: Tables, simulation: SimulationRow) -> bool:
    return any(stream.terminated for stream in streams_of(tables, simulation))


def of_one_stream(stream: Stream) -> SimulationRow:
    """A stream as a simulation of its own, which is how format 1 shows it."""
    log = ONE_ROW.pack(1, stream.last, 0, 1, ChangeKind.STEP)
    return SimulationRow(stream.name, (stream.name,), stream.last, stream.ends, log)


def owner_of(tables: Tables, stream: str) -> str:
    """The simulation that a new stream belongs to. A terminated one takes no more."""
    side = _SIDE_STREAM.fullmatch(stream)
    parent = tables.simulations.get(side[1]) if side else None
    return parent.name if parent and not is_terminated(tables, parent) else stream


def enter(state: State, stream: Stream, numbers_used: int = 0) -> None:
    """Adds a stream to its simulation, when it is new or the site takes up format 2."""
    stream.simulation = name = owner_of(state.tables, stream.name)
    simulation = state.tables.simulations.get(name) or SimulationRow(name, last=numbers_used)
    state.put_simulation(name, replace(simulation, streams=(*simulation.streams, stream.name)))


def learn_names(state: State, stream: Stream, variables: Iterable[Variable]) -> None:
    names = {simulation_name(one) for one in variables if GRID_FILE_KEY not in one.key}
    for name in sorted(names.difference(stream.default_names)):
        stream.default_names += (intern(name),)
        state.by_default_name[name].append(stream)


def begin(state: State) -> None:
    """Gives format 1's streams their logs. The steps of side streams become backfills."""
    tables, samples = state.tables, {}
    for stream in sorted(tables.streams.values(), key=lambda one: (len(one.name), one.name)):
        if stream.roster not in samples:
            variables = (tables.variables[n].variable for n in stream.roster.variables.tolist())
            samples[stream.roster] = {simulation_name(one): one for one in variables}.values()
        learn_names(state, stream, samples[stream.roster])
        enter(state, stream)
        simulation = tables.simulations[stream.simulation]
        kind = ChangeKind.BACKFILL if simulation.last else ChangeKind.STEP
        row = ONE_ROW.pack(simulation.last + 1, stream.last, len(simulation.streams) - 1, 1, kind)
        grown = replace(
            simulation,
            last=simulation.last + stream.last,
            head=max(simulation.head or stream.ends, stream.ends),
            log=simulation.log + row,
        )
        state.put_simulation(grown.name, grown)
        if simulation.last:
            state.note_change(stream)
        share_expiry(state, stream, np.arange(stream.first_kept, stream.last + 1))


def log_saved(state: State, name: str, steps: list[tuple[Moment, Stream, int]]) -> None:
    """Logs the new steps of one commit, which are in their streams already."""
    simulation = state.tables.simulations[name]
    head, changes = simulation.head, []
    steps.sort(key=lambda step: step[0])
    siblings = _reaching(streams_of(state.tables, simulation), steps[0][0], steps[-1][0])
    for moment, stream, sequence in steps:
        if head is None or moment > head:
            head, kind = moment, ChangeKind.STEP
        else:
            others = (other for other in siblings if other is not stream)
            kind = ChangeKind.ADDITION if has_step(others, moment) else ChangeKind.BACKFILL
        changes.append(Logged(kind, stream, sequence))
    state.put_simulation(name, replace(_with_changes(simulation, changes), head=head))


def log_hidden(state: State, name: str, steps: list[tuple[Stream, Ints]]) -> None:
    """Logs one withdrawal for each moment, however many streams held it."""
    simulation = state.tables.simulations[name]
    by_moment: dict[Moment, Logged] = {}
    for stream, sequences in steps:
        pairs = zip(stream.moments(sequences).pairs(), sequences.tolist(), strict=True)
        for moment, sequence in pairs:
            by_moment.setdefault(moment, Logged(ChangeKind.WITHDRAWAL, stream, sequence))
    if not is_terminated(state.tables, simulation):
        simulation = _with_changes(simulation, [by_moment[one] for one in sorted(by_moment)])
    head = latest_step(streams_of(state.tables, simulation), *ALL_TIME)
    state.put_simulation(name, replace(simulation, head=head))


def has_step(streams: Iterable[Stream], moment: Moment) -> bool:
    """Whether any of the streams has a step at that moment which can be read."""
    found = ((s, s.find(moment)) for s in streams if s.begins <= moment <= s.ends)
    return any(at and s.expiry(at) and not s.is_hidden(None, at) for s, at in found)


def latest_step(
    streams: Iterable[Stream], first: tuple[float, float], last: tuple[float, float]
) -> Moment | None:
    """The latest step between two moments that is not hidden. It may have expired."""
    ends = []
    for stream in _reaching(streams, first, last):
        if not stream.hidings and stream.ends <= last:
            ends.append(stream.ends)
        elif len(shown := stream.unhidden(None, stream.steps_between(first, last))):
            ends.append(stream.moment(int(shown[-1])))
    return max(ends, default=None)


def share_expiry(state: State, stream: Stream, sequences: Ints) -> None:
    """Every stream's part of these steps gets the latest of their expiries."""
    simulation = state.tables.simulations[stream.simulation]
    if len(simulation.streams) < 2 or not len(sequences := stream.readable(None, sequences)):
        return
    ends = stream.moment(int(sequences[0])), stream.moment(int(sequences[-1]))
    moments, latest, parts = stream.moments(sequences).sortable(), np.zeros(len(sequences)), []
    for other in _reaching(streams_of(state.tables, simulation), *ends):
        own = other.readable(None, other.steps_between(*ends))
        _, at, among = np.intersect1d(moments, other.moments(own).sortable(), True, True)
        expiries = other.expiry_array()[own[among] - other.first_kept]
        latest[at] = np.maximum(latest[at], expiries)
        parts.append((other, own[among], at, expiries))
    for other, own, at, expiries in parts:
        if (expiries < latest[at]).any():
            other.lengthen(own, latest[at])
            state.note_change(other)


def read_log(tables: Tables, simulation: SimulationRow, first: int, last: int) -> dict[int, Logged]:
    """The changes `first` to `last`, by number. Those of forgotten streams are left out."""
    rows, changes = np.frombuffer(simulation.log, LOG_ROW), {}
    rows = rows[(rows["number"] <= last) & (rows["number"] + rows["count"] > first)]
    for start, count, place, sequence, kind in rows.tolist():
        if stream := tables.streams.get(simulation.streams[place]):
            for number in range(max(first, start), min(last + 1, start + count)):
                changes[number] = Logged(ChangeKind(kind), stream, sequence + number - start)
    return changes


def numbers_of(simulation: SimulationRow, stream: str, sequences: Ints) -> Ints:
    """The numbers of the changes that saved these steps of one of its streams."""
    rows = np.frombuffer(simulation.log, LOG_ROW)
    place = simulation.streams.index(stream)
    rows = rows[(rows["place"] == place) & (rows["kind"] != ChangeKind.WITHDRAWAL)]
    rows = rows[np.searchsorted(rows["sequence"], sequences, "right") - 1]
    return rows["number"] + sequences - rows["sequence"]


def _reaching(
    streams: Iterable[Stream], first: tuple[float, float], last: tuple[float, float]
) -> list[Stream]:
    return [stream for stream in streams if stream.begins <= last and first <= stream.ends]


def _with_changes(simulation: SimulationRow, changes: list[Logged]) -> SimulationRow:
    """A change lengthens the log's last row if it continues it, and else begins a new one."""
    log = bytearray(simulation.log)
    places = {name: place for place, name in enumerate(simulation.streams)}
    for number, (kind, stream, sequence) in enumerate(changes, simulation.last + 1):
        place = places[stream.name]
        if log:
            first, count, *rest = ONE_ROW.unpack_from(log, -ONE_ROW.size)
            if rest == [place, sequence - count, kind]:
                ONE_ROW.pack_into(log, -ONE_ROW.size, first, count + 1, *rest)
                continue
        log += ONE_ROW.pack(number, 1, place, sequence, kind)
    return replace(simulation, last=simulation.last + len(changes), log=bytes(log))
