"""A simulation's log, as its subscribers hear it."""

from typing import Literal, NamedTuple

from cubelake.catalog.simulations import Kind, Logged, read_log
from cubelake.catalog.stream import EXPIRED, Stream
from cubelake.catalog.tables import Simulation, Tables
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moment, time_key


class Change(NamedTuple):
    number: int
    kind: Literal["step", "backfill", "withdrawn"]
    key: dict[str, str]  # a selector for its fields
    moment: Moment | None  # None if its stream has been forgotten
    expired: bool
    hidden: bool = False  # by now withdrawn or superseded
    adds_variables: bool = False  # a backfill of a step that was there
    reason: str | None = None  # of a withdrawal


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """A selector for the step's fields."""
    shared = {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}
    return shared | time_key(stream.axes, *stream.moment(sequence))


def read(tables: Tables, simulation: Simulation, after: int, limit: int) -> list[Change]:
    last = min(simulation.last, after + limit)
    logged, source = read_log(tables, simulation, after + 1, last), {"source": simulation.name}
    return [
        _change(tables, number, logged[number])
        if number in logged
        else Change(number, "step", source, None, expired=True)
        for number in range(after + 1, last + 1)
    ]


def _change(tables: Tables, number: int, logged: Logged) -> Change:
    kind, stream, sequence = logged
    key, moment = step_key(stream, sequence), stream.moment(sequence)
    expired, hidden = stream.expiry(sequence) == EXPIRED, stream.is_hidden(None, sequence)
    if kind == Kind.STEP:
        return Change(number, "step", key, moment, expired, hidden)
    if kind != Kind.WITHDRAWAL:
        return Change(number, "backfill", key, moment, expired, hidden, kind == Kind.ADDITION)
    hiding = next(one for one in reversed(stream.hidings) if one.has_step(sequence))
    if hiding.variables:
        keys = [tables.variables[n].variable.key for n in sorted(hiding.variables)]
        names = [name for name in keys[0] if name not in SOFT_KEYS and all(name in k for k in keys)]
        key = {name: "/".join(dict.fromkeys(k[name] for k in keys)) for name in names} | key
    return Change(number, "withdrawn", key, moment, expired, hidden=True, reason=hiding.reason)
