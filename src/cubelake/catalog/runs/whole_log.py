"""A simulation's log as arrays, for subscribers who merge it with other sites' logs.

A gateway keeps it between calls, and reads only the changes that are new.
"""

from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from cubelake.catalog.runs import stamps
from cubelake.catalog.runs.changes import WITHDRAWALS, Alterations, Numbers, all_variables
from cubelake.catalog.runs.numbering import ChangeKind, log_rows, streams_of
from cubelake.catalog.state.hiding_codes import SHOWN, Hiding, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moments
from cubelake.runs.orders import Origin


class Act(IntEnum):
    """What a change does to its fields. Those of a forgotten stream are not known, and have 0."""

    SAVE = 1
    COPY = 2  # from another site
    REINSTATE = 3
    WITHDRAW = 4
    SUPERSEDE = 5


CHANGES_A_TURN = 500  # that need Python for each. A row of plain steps counts as one.
_COLUMNS = {
    "act": np.int8,
    "fields": np.int64,  # the number of its set of variables
    "copied": np.int64,  # likewise, of those that it saves as copies
    "released": np.int64,  # and of those that the site has since left to others
    "era": np.int64,  # of the versions that it is the first to save
    "cause": complex,  # see `causes`
    "slot": np.int64,  # of its stream
    "sequence": np.int64,
    "live": bool,  # whether that step has yet to expire
    "time": complex,
    "withdraws": bool,
    "whole": bool,  # a withdrawal that leaves nothing of its step
    "logged_in": complex,  # the epoch
    "since": complex,  # for a withdrawal, the epoch of its step's last change
    "epoch": complex,  # in which it is told, which for a withdrawal may be an earlier one
    "opens": bool,  # one of the withdrawals with which that epoch begins
    "undone_by": np.int64,  # the step's next whole withdrawal, or 0
}
# Of the changes from the number `first` on.
CAUSE = np.dtype([("first", "<i4"), ("cause", "<c16"), ("round", "<c16")])
ByFields = Iterator[tuple[Numbers, Ints]]
LogName = tuple[str, str]  # a site, and a simulation's name there


class Alike(NamedTuple):
    """Changes that do the same to the same variables."""

    act: Act
    variables: Numbers
    numbers: Ints
    originals: Ints  # of copies, in the log of their origin
    origin: LogName | None = None  # It is not known of copies from before format 5.
    era: int = 0  # as in their versions' Origin


class WholeLog:
    """Each column is indexed by a change's number."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._begin()

    def _begin(self) -> None:
        self.last, self._late_taken, self._unread = 0, 0, dict(self._state.tables.unread)
        self._index = self._state.index  # up to which expiries have been noted
        # Changes up to this one may be of a copy that names no original, or of such an original.
        self.last_untraced = 0
        self._releases_noted = 0  # up to this entry
        self._copies: dict[tuple[Numbers, Origin | None], Ints] = {}  # numbers, and originals
        self._sets: dict[Numbers, int] = {Numbers(): 0}
        self._columns: dict[str, np.ndarray] = {
            name: np.zeros(64, kind) for name, kind in _COLUMNS.items()
        }

    def __getitem__(self, column: str) -> np.ndarray:
        return self._columns[column][: self.last + 1]

    def catch_up(self, simulation: SimulationRow) -> bool:
        """Reads some more of the log. Returns whether it has now read all."""
        if self._unread != self._state.tables.unread:  # Fields may have other variables now.
            self._begin()
        self._note_expiries()
        if self.last < simulation.last:
            self._read(simulation)
            if self.last < simulation.last:
                return False
        self._note_releases()
        late = np.frombuffer(simulation.late, stamps.LATE)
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
        return Moments.of_sortable(self["time"][which])

    def by_fields(self, which: Flags) -> ByFields:
        """Groups the numbers of those changes by their variables."""
        numbers, sets = np.flatnonzero(which), list(self._sets)
        numbers = numbers[np.argsort(self["fields"][numbers], kind="stable")]
        for own in np.split(numbers, np.flatnonzero(np.diff(self["fields"][numbers])) + 1):
            if len(own):
                yield sets[self["fields"][own[0]]], own

    def by_acts(self) -> Iterator[Alike]:
        """Groups all changes. An upload that has copies among its fields is in several groups."""
        for act in Act:
            for variables, numbers in self._without("copied", self.by_fields(self["act"] == act)):
                for era in np.unique(eras := self["era"][numbers]).tolist():
                    yield Alike(act, variables, own := numbers[eras == era], 0 * own, None, era)
        for (variables, origin), (numbers, originals) in self._copies.items():
            log, era = (origin[:2], origin.era) if origin else (None, 0)
            yield Alike(Act.COPY, variables, numbers, originals, log, era)

    def causes(self) -> bytes:
        """Returns CAUSE rows. What one order or attempt does has the same cause at every site.

        An order's is positive, and sorts as its name does. An attempt's is negative. Others are 0.
        A cause that is heard at one site holds for all, so it must never change.

        Withdrawals of one round are told together. A late attempt can move them to its own.
        """
        causes, by_attempt = self["cause"], np.where(self["opens"], -1 - self["epoch"], 0)
        rounds = np.where(causes.real > 0, causes, by_attempt)
        firsts = np.flatnonzero((np.diff(causes) != 0) | (np.diff(rounds) != 0)) + 1
        return np.rec.fromarrays([firsts, causes[firsts], rounds[firsts]], CAUSE).tobytes()

    def standing(self, heard: Flags) -> ByFields:
        """Yields the fields whose last heard change saved them, by the numbers of those changes."""
        time, heard = self["time"], heard & (self["act"] > 0)
        touched = heard & np.isin(time, time[heard & self["withdraws"]])
        yield from self.by_fields(heard & ~touched)
        groups, alike = list(self.by_fields(touched)), list[Numbers]()
        for variables, _ in groups:
            parts = [part for own in alike for part in (own & variables, own - variables)]
            alike = list(filter(None, [*parts, variables.difference(*alike)]))
        for own in alike:
            numbers = np.sort(np.concatenate([n for among, n in groups if own <= among]))[::-1]
            last = numbers[np.unique(time[numbers], return_index=True)[1]]
            yield own, last[~self["withdraws"][last]]

    def readable(self) -> ByFields:
        """Likewise for the fields that can be read now."""
        standing = self.standing(np.ones(self.last + 1, bool))
        return self._without("released", ((own, at[self["live"][at]]) for own, at in standing))

    def _without(self, column: str, groups: ByFields) -> ByFields:
        """Takes each change's set of variables in that column out of its group's."""
        sets = list(self._sets)
        for variables, numbers in groups:
            for which in np.unique(own := self[column][numbers]).tolist():
                if left := variables - sets[which] if which else variables:
                    yield left, numbers[own == which]

    def _join(self, column: str, numbers: Ints, variables: Numbers) -> None:
        """Adds variables to the sets that these changes have in that column."""
        sets, before = list(self._sets), self[column][numbers]
        for which in np.unique(before).tolist():
            self[column][numbers[before == which]] = self._number_of(sets[which] | variables)

    def _note_releases(self) -> None:
        spans, slots, since = self._state.spans, self["slot"], self._releases_noted
        for slot in np.unique(slots[self["live"] & (spans.changed[slots] > since)]).tolist():
            stream = spans.streams[slot]
            for one in stream.hidings[stream.count_hidings_by(since) :] if stream else ():
                if one.kind == "released" and one.variables:
                    own = (slots == slot) & np.isin(self["sequence"], sequences_in(one.steps))
                    self._join("released", np.flatnonzero(own), one.variables)
        self._releases_noted = self._state.index

    def _note_expiries(self) -> None:
        spans, slots, live = self._state.spans, self["slot"], self["live"]
        for slot in np.unique(slots[live & (spans.changed[slots] > self._index)]).tolist():
            if (stream := spans.streams[slot]) and stream.expired_at > self._index:
                own = np.flatnonzero(live & (slots == slot))
                live[own] = stream.are_live(self["sequence"][own])
        self._index = self._state.index

    def _read(self, simulation: SimulationRow) -> None:
        first, work, tables = self.last + 1, 0, self._state.tables
        altered = Alterations(simulation, streams_of(self._state, simulation.name))
        for number, count, place, sequence, kind in log_rows(simulation, first, simulation.last):
            is_plain = kind < ChangeKind.WITHDRAWAL
            taken = count if is_plain else min(count, CHANGES_A_TURN)
            self._grow(number + taken - 1)
            if stream := tables.streams.get(simulation.streams[place]):
                numbers = np.arange(number, number + taken)
                self._add(simulation, altered, stream, numbers, numbers - number + sequence, kind)
            if (work := work + (1 if is_plain else taken)) >= CHANGES_A_TURN:
                break
        else:
            self._grow(simulation.last)
        self._link_withdrawals(first)

    def _grow(self, last: int) -> None:
        self.last = last
        if last >= len(self._columns["act"]):
            for name, column in self._columns.items():
                self._columns[name] = np.append(column, np.zeros(last, column.dtype))

    def _add(
        self,
        row: SimulationRow,
        altered: Alterations,
        stream: Stream,
        numbers: Ints,
        steps: Ints,
        kind: int,
    ) -> None:
        logged = stamps.rows_for(row, numbers)
        self["slot"][numbers], self["sequence"][numbers] = self._state.spans.slot_of(stream), steps
        self["live"][numbers] = stream.are_live(steps)
        self["time"][numbers] = stream.moments(steps).sortable()
        self["logged_in"][numbers] = self["epoch"][numbers] = logged["epoch"]
        if kind < ChangeKind.WITHDRAWAL:
            sets, which = altered.saved(stream, steps)
            self["fields"][numbers] = np.array([*map(self._number_of, sets)])[which]
            for variables, origin, some, originals in self._copies_in(stream, steps, numbers):
                own = np.stack([some - steps[0] + numbers[0], originals])
                known = self._copies.get((variables, origin), own[:, :0])
                self._copies[variables, origin] = np.hstack([known, own])
                self._join("copied", own[0], variables)
            are_copies = self["copied"][numbers] == self["fields"][numbers]
            self["act"][numbers] = np.where(are_copies, Act.COPY, Act.SAVE)
            return
        causes = zip(steps.tolist(), numbers.tolist(), logged["entry"].tolist(), strict=True)
        made = [altered.of(stream, step, number, kind, entry) for step, number, entry in causes]
        self["fields"][numbers] = [self._number_of(one.variables) for one in made]
        self["act"][numbers] = Act.REINSTATE
        self["cause"][numbers] = [_cause_of(one.hiding) for one in made]
        if len(unnamed := numbers[self["cause"][numbers].real <= 0]) and self.last_untraced:
            self.last_untraced = int(unnamed[-1])
        if kind in WITHDRAWALS:
            hidings = [one.hiding for one in made]
            for_good = [one.kind == "superseded" for one in hidings]
            self["withdraws"][numbers], self["opens"][numbers] = True, for_good
            self["act"][numbers] = np.where(for_good, Act.SUPERSEDE, Act.WITHDRAW)
            if kind != ChangeKind.THINNING:
                self["whole"][numbers] = [h.variables is None or h.leaves != SHOWN for h in hidings]

    def _copies_in(
        self, stream: Stream, steps: Ints, numbers: Ints
    ) -> Iterator[tuple[Numbers, Origin | None, Ints, Ints]]:
        """Yields the copies among consecutive steps: their variables, origin, steps, originals."""
        tables, offset = self._state.tables, numbers[0] - steps[0]
        for alike in stream.alike(all_variables(stream)):
            own = stream.steps_of(alike[0], steps)
            for origin, some, originals in stream.versions_of(alike[0], own):
                if origin.untraced or not origin.era:  # Versions from before format 5 have none.
                    self.last_untraced = max(self.last_untraced, int(some.max() + offset))
                is_here = origin[:2] == (tables.site, stream.source) and not origin.untraced
                copies = (originals != some + offset) | (not is_here)
                self["era"][some[~copies] + offset] = origin.era
                if copies.any():
                    yield Numbers(alike), origin, some[copies], originals[copies]

    def _number_of(self, variables: Numbers) -> int:
        return self._sets.setdefault(variables, len(self._sets))

    def _link_withdrawals(self, first: int) -> None:
        """Ties each withdrawal from that number on to the earlier changes of its step."""
        if not len(new := first + np.flatnonzero(self["withdraws"][first:])):
            return
        time, undone_by = self["time"], self["undone_by"]
        near = (time >= time[new].min()) & (time <= time[new].max()) & (self["act"] > 0)
        near = np.flatnonzero(near & (undone_by == 0))
        near = near[np.argsort(time[near], kind="stable")]
        after, before = near[1:], near[:-1]
        follows = (time[after] == time[before]) & (after >= first) & self["withdraws"][after]
        self["since"][after[follows]] = self["logged_in"][before[follows]]
        self["opens"][new] &= self["since"][new] < self["logged_in"][new]
        unnamed = new[self["opens"][new] & (self["cause"][new] == 0)]  # as before format 5
        self["cause"][unnamed] = -1 - self["logged_in"][unnamed]
        if len(places := np.flatnonzero(self["whole"][near])):
            earlier = near[: places[-1]]
            later = near[places[np.searchsorted(places, np.arange(places[-1]), "right")]]
            same_step = time[earlier] == time[later]
            undone_by[earlier[same_step]] = later[same_step]

    def _move_forward(self, late: np.void) -> None:
        """Gives a late attempt the withdrawals that it would have made, had it come in time."""
        own, rank = slice(int(late["through"]) + 1), late["rank"]
        time = self["time"][own]
        moved = self["withdraws"][own] & (self["since"][own] < rank)
        moved &= (rank <= self["epoch"][own]) & (late["first"] <= time) & (time <= late["last"])
        self["epoch"][own][moved], self["opens"][own][moved] = rank, True


def _cause_of(hiding: Hiding) -> complex:
    if hiding.order:
        return complex(hiding.order.rank + 1, hiding.order.stamp)
    return 0 if hiding.attempt is None else -1 - hiding.attempt
