"""A simulation's log, as its subscribers hear it."""

from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np

from cubelake.catalog.runs import epochs
from cubelake.catalog.runs.altered import Alterations, Numbers
from cubelake.catalog.runs.numbering import ChangeKind, log_rows
from cubelake.catalog.state.hiding_codes import Hiding, ranges_of
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS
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
    moment: Moment | None = None  # None if its stream has been forgotten
    stream: Stream | None = None
    sequence: int = 0  # in the stream
    logged: int = ChangeKind.STEP
    expired: bool = True
    variables: Numbers = Numbers()  # of the fields whose readability it altered
    shown: Numbers = Numbers()  # those of the step in that stream which are not hidden by now
    hiding: Hiding | None = None  # of a withdrawal or a reinstatement
    epoch: complex = 0  # that it was logged in

    @property
    def is_rivalled(self) -> bool:
        """Whether it withdraws a step for which another site had, or may have, other bytes."""
        if not self.hiding:
            return False
        is_noted = any(first <= self.sequence <= last for first, last in self.hiding.rivalled)
        return is_noted or self.hiding.kind == "superseded"


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """Returns a selector for the step's fields."""
    shared = {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}
    return shared | time_key(stream.axes, *stream.moment(sequence))


def read(
    tables: Tables, simulation: SimulationRow, streams: Streams, numbers: Ints
) -> list[Change]:
    altered = Alterations(simulation, streams)
    rows = (row for ends in ranges_of(np.sort(numbers)) for row in log_rows(simulation, *ends))
    found = {c.number: c for row in rows for c in _changes_in(tables, simulation, altered, row)}
    changes, logged = [], epochs.rows_for(simulation, numbers).tolist()
    for number, (_, entry, epoch) in zip(numbers.tolist(), logged, strict=True):
        changes.append(change := found.get(number) or Change(number, "step"))
        change.epoch = epoch
        if change.stream and change.logged >= ChangeKind.WITHDRAWAL:
            place = change.stream, change.sequence
            change.variables, change.hiding = altered.of(*place, number, change.logged, entry)
    return changes


def _changes_in(
    tables: Tables, simulation: SimulationRow, altered: Alterations, row: list[int]
) -> Iterator[Change]:
    """Yields the changes of one row of the log, unless their stream has been forgotten."""
    first, count, place, sequence, kind = row
    if not (stream := tables.streams.get(simulation.streams[place])):
        return
    steps = np.arange(sequence, sequence + count)
    saved, shown = (
        [sets[at] for at in which.tolist()]
        for sets, which in (altered.saved(stream, steps), altered.shown(stream, steps))
    )
    expired = (~stream.are_live(steps)).tolist()
    for at, moment in enumerate(stream.moments(steps).pairs()):
        fields = expired[at], saved[at], shown[at]
        yield Change(first + at, _KINDS[kind], moment, stream, sequence + at, kind, *fields)
