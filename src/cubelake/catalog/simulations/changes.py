"""A simulation's log, as its subscribers hear it."""

from typing import Literal, NamedTuple

import numpy as np

from cubelake.catalog.simulations import epochs
from cubelake.catalog.simulations.numbering import ChangeKind, Logged, read_log
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.state.tables import SimulationRow, Tables
from cubelake.catalog.state.veils import Hiding, ranges_of
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moment, time_key

_LATEST = ChangeKind.STEP, ChangeKind.STEP_AGAIN


class Change(NamedTuple):
    number: int
    kind: Literal["step", "backfill", "withdrawn"]
    key: dict[str, str]  # a selector for its fields
    moment: Moment | None  # None if its stream has been forgotten
    expired: bool
    hidden: bool = False  # by now withdrawn or superseded
    reason: str | None = None  # of a withdrawal
    stream: Stream | None = None
    sequence: int = 0  # in the stream
    hiding: Hiding | None = None  # of a withdrawal
    epoch: complex = 0  # that it was logged in

    @property
    def variables(self) -> frozenset[int] | None:
        """The variables that were withdrawn, or None if the whole step was."""
        return self.hiding.variables if self.hiding else None

    @property
    def is_rivalled(self) -> bool:
        """Whether it withdraws a step for which another site had, or may have, other bytes."""
        if self.hiding and self.hiding.kind == "superseded":
            return True
        ranges = self.hiding.rivalled if self.hiding else ()
        return any(first <= self.sequence <= last for first, last in ranges)


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """A selector for the step's fields."""
    return _key_at(stream, stream.moment(sequence))


def _key_at(stream: Stream, moment: Moment) -> dict[str, str]:
    key = stream.key.copy()  # far quicker than picking its items
    for name in SOFT_KEYS:
        key.pop(name, None)
    key.update(time_key(stream.axes, *moment))
    return key


def read(tables: Tables, simulation: SimulationRow, numbers: Ints) -> list[Change]:
    logged, source = dict[int, Logged](), {"source": simulation.name}
    for first, last in ranges_of(np.sort(numbers)):
        logged |= read_log(tables, simulation, first, last)
    rows = epochs.rows_for(simulation, numbers)
    return [
        _change(tables, number, logged[number], entry)._replace(epoch=epoch)
        if number in logged
        else Change(number, "step", source, None, expired=True)
        for number, (_, entry, epoch) in zip(numbers.tolist(), rows.tolist(), strict=True)
    ]


def hiding_at(stream: Stream, sequence: int, entry: int) -> Hiding:
    """What an entry did to a step. Before format 3 the entry was not kept: it is then 0."""
    hidings = stream.hidings_made_by(entry) if entry else stream.hidings
    return next(h for h in reversed(hidings) if h.kind != "reinstated" and h.has_step(sequence))


def _change(tables: Tables, number: int, logged: Logged, entry: int) -> Change:
    kind, stream, sequence = logged
    key = _key_at(stream, moment := stream.moment(sequence))
    expired, hidden = stream.expiry(sequence) == EXPIRED, stream.is_hidden(None, sequence)
    if kind != ChangeKind.WITHDRAWAL:
        name: Literal["step", "backfill"] = "step" if kind in _LATEST else "backfill"
        return Change(number, name, key, moment, expired, hidden, None, stream, sequence)
    hiding = hiding_at(stream, sequence, entry)
    if hiding.variables:
        keys = [tables.variables[n].variable.key for n in sorted(hiding.variables)]
        names = [name for name in keys[0] if name not in SOFT_KEYS and all(name in k for k in keys)]
        key = {name: "/".join(dict.fromkeys(k[name] for k in keys)) for name in names} | key
    reason = hiding.reason
    return Change(number, "withdrawn", key, moment, expired, True, reason, stream, sequence, hiding)
