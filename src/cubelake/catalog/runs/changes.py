"""A simulation's log, as its subscribers hear it."""

import itertools
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.runs import stamps
from cubelake.catalog.runs.numbering import LOG_ROW, ChangeKind, log_rows
from cubelake.catalog.runs.stamps import EPOCH
from cubelake.catalog.state.hiding_codes import Hiding, ranges_of
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moment, time_key

Numbers = frozenset[int]  # of variables
Grouped = tuple[list[Numbers], Ints]  # some sets, and each step's place among them
WITHDRAWALS = ChangeKind.WITHDRAWAL, ChangeKind.THINNING, ChangeKind.CLEARING
REINSTATEMENTS = ChangeKind.STEP_AGAIN, ChangeKind.BACKFILL_AGAIN
_of_schemas = weakref.WeakKeyDictionary[Schema, Numbers]()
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


class Altered(NamedTuple):
    variables: Numbers
    hiding: Hiding


def all_variables(stream: Stream) -> Numbers:
    if stream.schema not in _of_schemas:
        _of_schemas[stream.schema] = frozenset(stream.schema.variables.tolist())
    return _of_schemas[stream.schema]


class Alterations:
    """The fields whose readability each change of a simulation's log altered.

    The log names only a stream and a step. A saved step's variables are in the stream's tracks,
    which outlast its expiry. Those of a withdrawal or a reinstatement are in the stream's hidings.
    It remembers what it finds, so it must not be used after the catalog has changed.
    """

    def __init__(self, simulation: SimulationRow, streams: Streams) -> None:
        self._simulation, self._streams = simulation, streams
        self._epochs = np.frombuffer(simulation.epochs, EPOCH)
        self._alike: dict[str, list[Numbers]] = {}
        self._reaches: dict[str, Ints] = {}
        self._unions: dict[tuple[Numbers, ...], Numbers] = {}
        self._numbers_by: dict[int, tuple[int, int] | None] = {}

    def saved(self, stream: Stream, steps: Ints) -> Grouped:
        """The variables of each of these ascending steps."""
        if len(stream.tracks) < 2:
            return [all_variables(stream)], np.zeros(len(steps), np.int64)
        return self._grouped(stream, steps, stream.steps_of)

    def saved_in(self, stream: Stream, step: int) -> Numbers:
        if len(stream.tracks) < 2:
            return all_variables(stream)
        groups = self._groups(stream)
        return self._union([own for own in groups if stream.address(next(iter(own)), step)])

    def shown(self, stream: Stream, steps: Ints) -> Grouped:
        """Likewise, those that are not hidden by now. They may have expired."""
        if not stream.hiding_codes:
            return self.saved(stream, steps)
        return self._grouped(stream, steps, lambda n, s: stream.unhidden(n, stream.steps_of(n, s)))

    def of(self, stream: Stream, step: int, number: int, kind: int, entry: int) -> Altered:
        """What a withdrawal or a reinstatement did. Before format 3, its `entry` is 0."""
        own = self._history(stream, step, entry)
        if not own:  # Its fields have since been given to other variables. See revising.py.
            unknown = Hiding(((step, step),), None, entry, "withdrawn", "")
            return Altered(self.saved_in(stream, step), unknown)
        hiding = own[-1].hiding
        if len(own) > 1:
            own = _share_of(own, self._changes_of(stream, step, entry), number)
            hiding = own[-1].hiding if own else hiding
        if kind == ChangeKind.CLEARING or (kind == ChangeKind.WITHDRAWAL and not entry):
            moment = stream.moment(step)  # One change stands for all streams that lost the step.
            for other in self._streams.reaching(moment, moment, 0):
                if other.hidings_made_by(hiding.entry) and other is not stream:
                    made = self._history(other, other.find(moment) or 0, hiding.entry)
                    if _is_named(hiding):
                        made = [one for one in made if _is_one_order(one.hiding, hiding)]
                    own += [one for one in made if not _shows(one)]
        return Altered(self._union([one.variables for one in own]), hiding)

    def _history(self, stream: Stream, step: int, entry: int) -> list[Altered]:
        """What that entry, or else any, did to the step."""
        if entry:
            return [
                Altered(one.variables or self.saved_in(stream, step), one)
                for one in stream.hidings_made_by(entry)
                if one.has_step(step) and not one.again and one.kind != "released"
            ]
        # A hiding of an older format may name more fields than it changed.
        history, saved = [], self.saved_in(stream, step)
        hidden, (first, last) = Numbers(), self._reach_of_hidings(stream)
        for place in np.flatnonzero((first <= step) & (step <= last)).tolist():
            if (one := stream.hidings[place]).has_step(step) and one.kind != "released":
                named = saved if one.variables is None else saved & one.variables
                if changed := named & hidden if one.kind == "reinstated" else named - hidden:
                    history.append(Altered(changed, one))
                    hidden ^= changed
        return history

    def _changes_of(self, stream: Stream, step: int, entry: int) -> dict[int, bool]:
        """Whether each change of the step by that entry, or else any, reinstates.

        It is empty if the entry has only one order for the simulation, as most have.
        """
        if not (bounds := self._numbers_of(entry)):
            return {}
        rows = np.frombuffer(self._simulation.log, LOG_ROW)
        place = self._simulation.streams.index(stream.name)
        rows = rows[(rows["kind"] >= ChangeKind.WITHDRAWAL) & (rows["place"] == place)]
        rows = rows[(rows["sequence"] <= step) & (step < rows["sequence"] + rows["count"])]
        numbers, kinds = (rows["number"] + step - rows["sequence"]).tolist(), rows["kind"].tolist()
        return {
            number: kind in REINSTATEMENTS
            for number, kind in zip(numbers, kinds, strict=True)
            if bounds[0] < number <= bounds[1]
        }

    def _numbers_of(self, entry: int) -> tuple[int, int] | None:
        """The changes that an entry of several orders came after, and ended with."""
        if not entry:
            return 0, self._simulation.last
        if entry not in self._numbers_by:
            own = np.flatnonzero(self._epochs["entry"] == entry)
            afters = np.append(self._epochs["after"], self._simulation.last)
            self._numbers_by[entry] = (
                (afters[own[0]], afters[own[-1] + 1]) if own[1:].size else None
            )
        return self._numbers_by[entry]

    def _reach_of_hidings(self, stream: Stream) -> Ints:
        if stream.name not in self._reaches:
            ends = [(one.steps[0][0], one.steps[-1][1]) for one in stream.hidings]
            self._reaches[stream.name] = np.array(ends, np.int64).reshape(-1, 2).T
        return self._reaches[stream.name]

    def _grouped(self, stream: Stream, steps: Ints, having: Callable[[int, Ints], Ints]) -> Grouped:
        groups, which = self._groups(stream), np.zeros(len(steps), np.int64)
        has = np.array([np.isin(steps, having(next(iter(own)), steps)) for own in groups])
        for flags in has:
            _, firsts, which = np.unique(2 * which + flags, return_index=True, return_inverse=True)
        return [self._union([*itertools.compress(groups, has[:, at])]) for at in firsts], which

    def _groups(self, stream: Stream) -> list[Numbers]:
        if stream.name not in self._alike:
            self._alike[stream.name] = [*map(frozenset, stream.alike(all_variables(stream)))]
        return self._alike[stream.name]

    def _union(self, sets: list[Numbers]) -> Numbers:
        if (parts := tuple(sets)) not in self._unions:
            self._unions[parts] = sets[0] if len(sets) == 1 else Numbers().union(*sets)
        return self._unions[parts]


def _shows(altered: Altered) -> bool:
    return altered.hiding.kind == "reinstated"


def _share_of(history: list[Altered], changes: dict[int, bool], number: int) -> list[Altered]:
    """Deals a step's hidings out to its changes, in order. Returns those of one change.

    A change takes those of one order, or of several that cannot be told apart. The last of its kind
    in a row takes any unnamed ones that are left. Named ones were logged under another stream.
    """
    if not changes:
        return history
    left, kinds = deque(history), list(changes.values())
    for at, (own, shows) in enumerate(changes.items()):
        if shows and _times_hidden(map(_shows, left)) > _times_hidden(kinds[at:]):
            while left and not _shows(left[0]):  # These were logged under another stream.
                left.popleft()
        share, is_last = list[Altered](), kinds[at + 1 : at + 2] != [shows]
        while left and _shows(left[0]) == shows:
            first, hiding = (share or left)[0].hiding, left[0].hiding
            takes_rest = is_last and not _is_named(hiding)
            if hiding.entry != first.entry or not (takes_rest or _is_one_order(hiding, first)):
                break
            share.append(left.popleft())
        if own == number:
            return share
    return []


def _times_hidden(shows: Iterable[bool]) -> int:
    return sum(not kind for kind, _ in itertools.groupby(shows))


def _is_named(hiding: Hiding) -> bool:
    return bool(hiding.order) or hiding.attempt is not None


def _is_one_order(one: Hiding, other: Hiding) -> bool:
    return (one.at, one.kind, one.reason) == (other.at, other.kind, other.reason)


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
    changes, logged = [], stamps.rows_for(simulation, numbers).tolist()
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
