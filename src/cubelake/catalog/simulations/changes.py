"""A simulation's log, as its subscribers hear it."""

from typing import Literal, NamedTuple

import numpy as np

from cubelake.catalog.simulations.numbering import LOG_ROW, ChangeKind, Logged, read_log
from cubelake.catalog.state.stream import EXPIRED, Hiding, Stream
from cubelake.catalog.state.tables import SimulationRow, Tables
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moment, Moments, time_key


class Change(NamedTuple):
    number: int
    kind: Literal["step", "backfill", "withdrawn"]
    key: dict[str, str]  # a selector for its fields
    moment: Moment | None  # None if its stream has been forgotten
    expired: bool
    hidden: bool = False  # by now withdrawn or superseded
    adds_variables: bool = False  # a backfill of a step that was there
    reason: str | None = None  # of a withdrawal
    stream: Stream | None = None
    sequence: int = 0  # in the stream
    hiding: Hiding | None = None  # of a withdrawal

    @property
    def variables(self) -> frozenset[int] | None:
        """Those withdrawn, unless the whole step was."""
        return self.hiding.variables if self.hiding else None

    def came_with(self, entry: int) -> bool:
        """Whether that entry of the catalog, or a later one, made it."""
        if self.hiding:
            return self.hiding.entry >= entry
        return self.stream is not None and self.sequence > self.stream.last_at(entry - 1)


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """A selector for the step's fields."""
    shared = {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}
    return shared | time_key(stream.axes, *stream.moment(sequence))


def read(tables: Tables, simulation: SimulationRow, after: int, limit: int) -> list[Change]:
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
    if kind != ChangeKind.WITHDRAWAL:
        name: Literal["step", "backfill"] = "step" if kind == ChangeKind.STEP else "backfill"
        adds = kind == ChangeKind.ADDITION
        return Change(number, name, key, moment, expired, hidden, adds, None, stream, sequence)
    hiding = next(one for one in reversed(stream.hidings) if one.has_step(sequence))
    if hiding.variables:
        keys = [tables.variables[n].variable.key for n in sorted(hiding.variables)]
        names = [name for name in keys[0] if name not in SOFT_KEYS and all(name in k for k in keys)]
        key = {name: "/".join(dict.fromkeys(k[name] for k in keys)) for name in names} | key
    return Change(
        number,
        "withdrawn",
        key,
        moment,
        expired,
        True,
        False,
        hiding.reason,
        stream,
        sequence,
        hiding,
    )


def standing(
    tables: Tables, simulation: SimulationRow, after: int
) -> tuple[dict[str, Ints], Moments]:
    """By stream, the steps that the first changes leave. Also the moments withdrawn after those."""
    parts: dict[str, list[Ints]] = {}
    later: list[Moment] = []
    for start, count, place, first, kind in np.frombuffer(simulation.log, LOG_ROW).tolist():
        if not (stream := tables.streams.get(simulation.streams[place])):
            continue
        steps, heard = np.arange(first, first + count), max(after + 1 - start, 0)
        if kind != ChangeKind.WITHDRAWAL:
            parts.setdefault(stream.name, []).append(steps[:heard])
            continue
        later += stream.moments(steps[heard:]).pairs()
        whole = np.setdiff1d(steps[:heard], stream.unhidden(None, steps[:heard]))
        gone = stream.moments(whole).sortable()
        for name, own in parts.items() if len(gone) else ():
            kept = np.concatenate(own)
            parts[name] = [kept[~np.isin(tables.streams[name].moments(kept).sortable(), gone)]]
    return {name: np.concatenate(own) for name, own in parts.items()}, Moments.of(later)
