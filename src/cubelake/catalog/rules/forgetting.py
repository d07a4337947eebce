"""Streams that expired long ago leave memory, with the variables that only they had.

Each leaves 16 bytes: a hash of its name, and the last number that was given out under that name.
"""

import itertools

import numpy as np
import xxhash
from msgspec.structs import replace

from cubelake.catalog.state.extents import IN_VOLUME
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Known, Tables
from cubelake.model.field import Variable
from cubelake.model.slices import table_of

SPENT_KEPT = 1000  # streams with no live step, whose keys still read as `expired`
FORGOTTEN_AT_ONCE = 250
TRACE = np.dtype([("name", "<u8"), ("last", "<i8")])
NO_VARIABLE = Known(Variable({}, ()))  # keeps the numbers of the others


def name_hash(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode())


def forgotten_names(traces: bytes) -> set[int]:
    return set(np.frombuffer(traces, TRACE)["name"].tolist())


def forgotten_steps(tables: Tables, name: str) -> int:
    traces = np.frombuffer(tables.forgotten, TRACE)
    return int(traces["last"][traces["name"] == name_hash(name)].max(initial=0))


def is_spent(stream: Stream) -> bool:
    """Whether every step has expired, and every volume was dropped."""
    if stream.expiries or stream.terminated:
        return False
    return not table_of(b"".join(stream.tracks))[:, IN_VOLUME].any()


def due(state: State) -> list[str]:
    """The spent streams to forget, oldest first. It gives none until enough have gathered."""
    streams = state.tables.streams
    if len(streams) - len(state.live_streams) < SPENT_KEPT + FORGOTTEN_AT_ONCE:
        return []
    oldest = [name for _, name in state.by_change.above(-1) if not streams[name].expiries]
    spent = (name for name in oldest[:-SPENT_KEPT] if is_spent(streams[name]))
    return list(itertools.islice(spent, 4 * FORGOTTEN_AT_ONCE))


def forget(state: State, names: list[str]) -> None:
    tables = state.tables
    gone = [s for name in dict.fromkeys(names) if (s := tables.streams.get(name)) and is_spent(s)]
    traces = []
    for stream in gone:
        simulation = tables.simulations[stream.simulation]
        kept = tuple("" if name == stream.name else name for name in simulation.streams)
        state.put_simulation(
            simulation.name, replace(simulation, streams=kept) if any(kept) else None
        )
        secret = simulation.project and not simulation.published
        used = {stream.name: 0}
        if not (any(kept) or secret):
            used[simulation.name] = simulation.last
        traces += [(name_hash(name), last) for name, last in used.items()]
        tables.unread.pop(stream.name, None)
    tables.forgotten += np.array(traces, TRACE).tobytes()
    unheld = set(state.remove_streams(gone)).difference(state.staged_fields()["variable"].tolist())
    variables = {number: tables.variables[number].variable for number in sorted(unheld)}
    state.searchable.remove_all(variables)
    for number, variable in variables.items():
        del state.numbers[variable.identity]
        tables.variables[number] = NO_VARIABLE
    state.note_reshaped(list(variables))
