"""A simulation's log as arrays, for subscribers who merge it with other sites' logs.

A gateway keeps it between calls, and reads only the changes that are new.
"""

import numpy as np

from cubelake.catalog.simulations import epochs
from cubelake.catalog.simulations.changes import hiding_at
from cubelake.catalog.simulations.numbering import ChangeKind, log_rows
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import SimulationRow
from cubelake.catalog.state.veils import sequences_in
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moments

CHANGES_A_TURN = 500  # that need Python for each. A row of plain steps counts as one.
MOST_TOUCHES = 16  # partial withdrawals of one step that are followed. Later ones are passed over.
_WITHDRAWALS = ChangeKind.WITHDRAWAL, ChangeKind.THINNING, ChangeKind.CLEARING
_COLUMNS = {
    "slot": np.int64,  # of its stream, plus 1. Those of forgotten streams have 0.
    "sequence": np.int64,
    "time": complex,
    "copied": bool,  # from another site
    "withdraws": bool,
    "whole": bool,  # a withdrawal of every variable
    "lost": np.int64,  # for any other withdrawal, the number of its set of variables
    "logged_in": complex,  # the epoch
    "since": complex,  # for a withdrawal, the epoch of its step's last change
    "epoch": complex,  # in which it is told, which for a withdrawal may be an earlier one
    "opens": bool,  # one of the withdrawals with which that epoch begins
    "touched_by": np.int64,  # the step's next withdrawal, or 0
    "undone_by": np.int64,  # its next whole withdrawal, or 0
}
Losses = list[tuple[frozenset[int], Ints]]


class WholeLog:
    """Each column is indexed by a change's number."""

    def __init__(self, state: State) -> None:
        self._state, self.last, self._late_taken = state, 0, 0
        self._sets: dict[frozenset[int], int] = {frozenset(): 0}
        self._columns: dict[str, np.ndarray] = {
            name: np.zeros(64, kind) for name, kind in _COLUMNS.items()
        }

    def __getitem__(self, column: str) -> np.ndarray:
        return self._columns[column][: self.last + 1]

    def catch_up(self, simulation: SimulationRow) -> bool:
        """Reads some more of the log. Returns whether it has now read all."""
        if self.last < simulation.last:
            self._read(simulation)
            if self.last < simulation.last:
                return False
        late = np.frombuffer(simulation.late, epochs.LATE)
        for row in late[self._late_taken :][: CHANGES_A_TURN // 10]:
            self._move_forward(row)
            self._late_taken += 1
        return self._late_taken == len(late)

    def in_order(self, numbers: Ints) -> Ints:
        """Sorts changes as they are to be told. Those of one step keep their order."""
        if not self._late_taken:
            return numbers
        opens = self["opens"][numbers]
        times = self["time"][numbers] * opens
        return numbers[np.lexsort((times, ~opens, self["epoch"][numbers]))]

    def moments(self, which: Ints | Flags) -> Moments:
        times = self["time"][which]
        return Moments(times.real.astype(np.int64), times.imag.astype(np.int64))

    @property
    def saves(self) -> Flags:
        return (self["slot"] > 0) & ~self["withdraws"]

    def by_shape(self, numbers: Ints) -> list[tuple[Stream, Ints]]:
        """Groups changes whose streams have the same variables, with one of those streams."""
        spans, slots = self._state.spans, self["slot"][numbers] - 1
        order = np.argsort(shapes := spans.shapes[slots], kind="stable")
        groups = np.split(order, np.flatnonzero(np.diff(shapes[order])) + 1) if len(order) else []
        return [
            (stream, numbers[own]) for own in groups if (stream := spans.streams[slots[own[0]]])
        ]

    def by_loss(self, withdrawals: Ints, counted: Flags | None = None) -> Losses:
        """Groups places among these withdrawals by the variables that each takes.

        With `counted` it adds those of the step's later partial withdrawals, and keeps to the
        ones that are counted. A 0 stands for no withdrawal.
        """
        known, losses, at = list(self._sets), [frozenset[int]()], withdrawals
        groups = np.zeros(len(at), np.int64)
        for _ in range(1 if counted is None else MOST_TOUCHES):
            if not (lost := self["lost"][at]).any():
                break
            more = lost if counted is None else lost * counted[at]
            pairs, groups = np.unique(groups * len(known) + more, return_inverse=True)
            losses = [losses[n // len(known)] | known[n % len(known)] for n in pairs.tolist()]
            at = self["touched_by"][at] * (lost > 0)
        return [(own, np.flatnonzero(groups == group)) for group, own in enumerate(losses)]

    def _read(self, simulation: SimulationRow) -> None:
        first, work = self.last + 1, 0
        for number, count, place, sequence, kind in log_rows(simulation, first, simulation.last):
            withdraws = kind in _WITHDRAWALS
            count = min(count, CHANGES_A_TURN) if withdraws else count
            self._grow(number + count - 1)
            if stream := self._state.tables.streams.get(simulation.streams[place]):
                numbers = np.arange(number, number + count)
                self._add(simulation, stream, numbers, numbers - number + sequence, kind)
            if (work := work + (count if withdraws else 1)) >= CHANGES_A_TURN:
                break
        else:
            self._grow(simulation.last)
        self._link_withdrawals(first)

    def _grow(self, last: int) -> None:
        self.last = last
        if last >= len(self._columns["slot"]):
            for name, column in self._columns.items():
                self._columns[name] = np.append(column, np.zeros(last, column.dtype))

    def _add(
        self, row: SimulationRow, stream: Stream, numbers: Ints, steps: Ints, kind: int
    ) -> None:
        logged = epochs.rows_for(row, numbers)
        self["slot"][numbers] = self._state.spans.slot_of(stream) + 1
        self["sequence"][numbers], self["time"][numbers] = steps, stream.moments(steps).sortable()
        self["logged_in"][numbers] = self["epoch"][numbers] = logged["epoch"]
        if stream.copied and kind < ChangeKind.WITHDRAWAL:
            self["copied"][numbers] = np.isin(steps, sequences_in(stream.copied))
        if kind in _WITHDRAWALS:
            causes = zip(steps.tolist(), logged["entry"].tolist(), strict=True)
            hidings = [hiding_at(stream, *cause, kind) for cause in causes]
            self["withdraws"][numbers] = True
            self["whole"][numbers] = [one.variables is None for one in hidings]
            named = (one.variables or frozenset() for one in hidings)
            self["lost"][numbers] = [self._sets.setdefault(own, len(self._sets)) for own in named]
            self["opens"][numbers] = [one.kind == "superseded" for one in hidings]

    def _link_withdrawals(self, first: int) -> None:
        """Ties each withdrawal from that number on to the earlier changes of its step."""
        if not len(new := first + np.flatnonzero(self["withdraws"][first:])):
            return
        time, undone_by = self["time"], self["undone_by"]
        near = (time >= time[new].min()) & (time <= time[new].max()) & (self["slot"] > 0)
        near = np.flatnonzero(near & (undone_by == 0))
        near = near[np.argsort(time[near], kind="stable")]
        after, before = near[1:], near[:-1]
        follows = (time[after] == time[before]) & (after >= first) & self["withdraws"][after]
        self["since"][after[follows]] = self["logged_in"][before[follows]]
        self["opens"][new] &= self["since"][new] < self["logged_in"][new]
        for column, kind in ("touched_by", "withdraws"), ("undone_by", "whole"):
            if len(places := np.flatnonzero(self[kind][near])):
                earlier = near[: places[-1]]
                later = near[places[np.searchsorted(places, np.arange(places[-1]), "right")]]
                unlinked = (time[earlier] == time[later]) & (self[column][earlier] == 0)
                self[column][earlier[unlinked]] = later[unlinked]

    def _move_forward(self, late: np.void) -> None:
        """Gives a late attempt the withdrawals that it would have made, had it come in time."""
        own, rank = slice(int(late["through"]) + 1), late["rank"]
        time = self["time"][own]
        moved = self["withdraws"][own] & (self["since"][own] < rank)
        moved &= (rank <= self["epoch"][own]) & (late["first"] <= time) & (time <= late["last"])
        self["epoch"][own][moved], self["opens"][own][moved] = rank, True
