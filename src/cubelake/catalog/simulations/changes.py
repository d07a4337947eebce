"""A simulation's log, as its subscribers hear it."""

from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.simulations import epochs
from cubelake.catalog.simulations.numbering import ChangeKind, log_rows
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import SimulationRow, Tables
from cubelake.catalog.state.veils import SHOWN, Hiding, ranges_of
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import Moment, time_key

Kind = Literal["step", "backfill", "withdrawn"]
_KINDS: dict[int, Kind] = {
    ChangeKind.STEP: "step",
    ChangeKind.BACKFILL: "backfill",
    ChangeKind.ADDITION: "backfill",
    ChangeKind.WITHDRAWAL: "withdrawn",
    ChangeKind.THINNING: "withdrawn",
    ChangeKind.CLEARING: "withdrawn",
    ChangeKind.STEP_AGAIN: "step",
    ChangeKind.BACKFILL_AGAIN: "backfill",
}


class Change(msgspec.Struct, gc=False):
    number: int
    kind: Kind
    key: dict[str, str]  # a selector for its fields
    moment: Moment | None  # None if its stream has been forgotten
    expired: bool
    hidden: bool = False  # by now withdrawn or superseded
    stream: Stream | None = None
    sequence: int = 0  # in the stream
    logged: int = ChangeKind.STEP
    hiding: Hiding | None = None  # of a withdrawal
    epoch: complex = 0  # that it was logged in

    @property
    def variables(self) -> frozenset[int] | None:
        """The variables that were withdrawn, or None if the whole step was."""
        return self.hiding.variables if self.hiding else None

    @property
    def is_rivalled(self) -> bool:
        """Whether it withdraws a step for which another site had, or may have, other bytes."""
        if not self.hiding:
            return False
        is_noted = any(first <= self.sequence <= last for first, last in self.hiding.rivalled)
        return is_noted or self.hiding.kind == "superseded"


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """Returns a selector for the step's fields."""
    return _shared_key(stream) | time_key(stream.axes, *stream.moment(sequence))


def _shared_key(stream: Stream) -> dict[str, str]:
    return {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}


def read(
    tables: Tables, simulation: SimulationRow, streams: Streams, numbers: Ints
) -> list[Change]:
    rows = (row for ends in ranges_of(np.sort(numbers)) for row in log_rows(simulation, *ends))
    found = {one.number: one for row in rows for one in _changes_in(tables, simulation, row)}
    changes, source = [], {"source": simulation.name}
    logged = epochs.rows_for(simulation, numbers).tolist()
    for number, (_, entry, epoch) in zip(numbers.tolist(), logged, strict=True):
        changes.append(change := found.get(number) or Change(number, "step", source, None, True))
        change.epoch = epoch
        if change.kind == "withdrawn":
            _add_hiding(tables, streams, change, entry)
    return changes


def hiding_at(stream: Stream, sequence: int, entry: int, kind: int) -> Hiding:
    """What an entry did to a step. Before format 3 the entry was not kept: it is then 0.

    A thinning took all that this stream had left, and is given the names of those variables.
    """
    last = _last_hiding(stream, sequence, entry)
    if kind == ChangeKind.THINNING:
        return replace(last, variables=_last_variables(stream, sequence, last))
    return last if last.leaves == SHOWN else replace(last, variables=None)


def _last_hiding(stream: Stream, sequence: int, entry: int) -> Hiding:
    hidings = stream.hidings_made_by(entry) if entry else stream.hidings
    own = (h for h in reversed(hidings) if h.kind != "reinstated" and not h.again)
    # None has the step if its fields have since been given to other variables. See relabelling.py.
    unknown = Hiding(((sequence, sequence),), None, entry, "withdrawn", "")
    return next((hiding for hiding in own if hiding.has_step(sequence)), unknown)


def _last_variables(stream: Stream, sequence: int, hiding: Hiding) -> frozenset[int]:
    """Returns the variables that a step had left until that hiding.

    Before format 4 those are taken to be the ones that were not hidden apart from the others.
    """
    if hiding.leaves != SHOWN and hiding.variables:
        return hiding.variables
    partly = replace(stream, veils=tuple(one for one in stream.veils if one[0] is not None))
    groups, step = partly.alike(stream.schema.variables.tolist()), np.array([sequence])
    held = [own for own in groups if len(stream.steps_of(own[0], step))] or groups  # if it expired
    shown = [own for own in held if not partly.is_hidden(own[0], sequence)] or held
    return frozenset(number for own in shown for number in own)


def _changes_in(tables: Tables, simulation: SimulationRow, row: list[int]) -> Iterator[Change]:
    """Yields the changes of one row of the log, unless their stream has been forgotten."""
    first, count, place, sequence, kind = row
    if not (stream := tables.streams.get(simulation.streams[place])):
        return
    steps, key, name = np.arange(sequence, sequence + count), _shared_key(stream), _KINDS[kind]
    shown, live = set(stream.unhidden(None, steps).tolist()), stream.are_live(steps).tolist()
    for more, moment in enumerate(stream.moments(steps).pairs()):
        own, step = key | time_key(stream.axes, *moment), sequence + more
        gone = step not in shown
        yield Change(first + more, name, own, moment, not live[more], gone, stream, step, kind)


def _add_hiding(tables: Tables, streams: Streams, change: Change, entry: int) -> None:
    """Says why a step was withdrawn, and fits its key to the variables that were."""
    assert change.stream
    change.hidden = True
    change.hiding = hiding_at(change.stream, change.sequence, entry, change.logged)
    variables, stream = change.hiding.variables, change.stream
    if change.logged == ChangeKind.CLEARING:
        for other in (k for k in streams.of_each_kind() if k.default_names == stream.default_names):
            unlike = {name for name, value in stream.key.items() if other.key.get(name) != value}
            change.key = {name: own for name, own in change.key.items() if name not in unlike}
    elif not variables and any(own is not None for own, _ in stream.veils):
        last = _last_hiding(stream, change.sequence, entry)
        variables = _last_variables(stream, change.sequence, last)
        variables = variables if len(variables) < len(stream.schema.variables) else None
    if variables:
        change.key = narrowed_key(
            change.key, [tables.variables[n].variable for n in sorted(variables)]
        )


def narrowed_key(key: dict[str, str], variables: list[Variable]) -> dict[str, str]:
    """Adds the keys that tell these variables from the others of their stream."""
    keys = [variable.key for variable in variables]
    names = [name for name in keys[0] if name not in SOFT_KEYS and all(name in k for k in keys)]
    return {name: "/".join(dict.fromkeys(k[name] for k in keys)) for name in names} | key
