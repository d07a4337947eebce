"""A simulation's log, as its subscribers hear it."""

import functools
from typing import Literal, NamedTuple

import numpy as np

from cubelake.catalog.simulations.numbering import LOG_ROW, ChangeKind, Logged, read_log
from cubelake.catalog.state.stream import EXPIRED, Hiding, Stream, ranges_of
from cubelake.catalog.state.tables import SimulationRow, Tables
from cubelake.model.arrays import Flags, Ints
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moment, Moments, time_key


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

    @property
    def variables(self) -> frozenset[int] | None:
        """The variables that were withdrawn, or None if the whole step was."""
        return self.hiding.variables if self.hiding else None

    @property
    def is_rivalled(self) -> bool:
        """Whether it withdraws a step for which another site had other bytes."""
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
    return [
        _change(tables, number, logged[number])
        if number in logged
        else Change(number, "step", source, None, expired=True)
        for number in numbers.tolist()
    ]


def _change(tables: Tables, number: int, logged: Logged) -> Change:
    kind, stream, sequence = logged
    key = _key_at(stream, moment := stream.moment(sequence))
    expired, hidden = stream.expiry(sequence) == EXPIRED, stream.is_hidden(None, sequence)
    if kind != ChangeKind.WITHDRAWAL:
        name: Literal["step", "backfill"] = "step" if kind == ChangeKind.STEP else "backfill"
        return Change(number, name, key, moment, expired, hidden, None, stream, sequence)
    hiding = next(one for one in reversed(stream.hidings) if one.has_step(sequence))
    if hiding.variables:
        keys = [tables.variables[n].variable.key for n in sorted(hiding.variables)]
        names = [name for name in keys[0] if name not in SOFT_KEYS and all(name in k for k in keys)]
        key = {name: "/".join(dict.fromkeys(k[name] for k in keys)) for name in names} | key
    reason = hiding.reason
    return Change(number, "withdrawn", key, moment, expired, True, reason, stream, sequence, hiding)


def last_withdrawal(simulation: SimulationRow) -> int:
    rows = np.frombuffer(simulation.log, LOG_ROW)
    rows = rows[rows["kind"] == ChangeKind.WITHDRAWAL]
    return int((rows["number"] + rows["count"] - 1).max(initial=0))


class WholeLog:
    """The log as arrays, indexed by a change's number. Forgotten streams' changes are blank."""

    def __init__(self, tables: Tables, simulation: SimulationRow) -> None:
        size = simulation.last + 1
        self.streams = [tables.streams.get(name) for name in simulation.streams]
        self.place, self.sequence = np.full(size, -1), np.zeros(size, np.int64)
        self.moments = Moments(np.zeros(size, np.int64), np.zeros(size, np.int64))
        self.withdraws, self.whole = np.zeros(size, bool), np.zeros(size, bool)
        for start, count, place, first, kind in np.frombuffer(simulation.log, LOG_ROW).tolist():
            if stream := self.streams[place]:
                own, steps = slice(start, start + count), np.arange(first, first + count)
                self.place[own], self.sequence[own] = place, steps
                moments = stream.moments(steps)
                self.moments.base[own], self.moments.lead[own] = moments.base, moments.lead
                if kind == ChangeKind.WITHDRAWAL:
                    self.withdraws[own] = True
                    self.whole[own] = ~np.isin(steps, stream.unhidden(None, steps))
        self.saves = (self.place >= 0) & ~self.withdraws

    @functools.cached_property
    def _by_step(self) -> Ints:
        """The changes between the first and last withdrawn moments, sorted by moment."""
        bases, withdrawn = self.moments.base, self.moments.base[self.withdraws]
        near = (bases >= withdrawn.min()) & (bases <= withdrawn.max())
        known = np.flatnonzero(near & (self.place >= 0))
        return known[np.lexsort((self.moments.lead[known], bases[known]))]

    def previous(self) -> Ints:
        """For each withdrawal, the number of the change before it with the same moment."""
        return self._paired(self._by_step[1:], self._by_step[:-1])

    def next_among(self, chosen: Flags) -> Ints:
        """For each change, the first chosen withdrawal of its moment after it, or 0."""
        if not chosen.any():
            return np.zeros(len(chosen), np.int64)
        order = self._by_step
        places = np.flatnonzero(chosen[order])
        later = places[np.searchsorted(places, np.arange(places[-1]), "right")]
        return self._paired(order[: places[-1]], order[later])

    def _paired(self, numbers: Ints, others: Ints) -> Ints:
        paired, moments = np.zeros(len(self.place), np.int64), self.moments.sortable()
        paired[numbers] = others * (moments[numbers] == moments[others])
        return paired
