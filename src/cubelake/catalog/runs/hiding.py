"""The rules by which fields leave answers, and by which withdrawn ones come back.

Hiding frees nothing by itself. Earlier snapshots read the fields until they expire.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.runs import numbering, stamps
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.state.hiding_codes import (
    KINDS,
    SHOWN,
    SUPERSEDED,
    WITHDRAWN,
    Hiding,
    Ranges,
    ranges_of,
    sequences_in,
)
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.state.spans import SUPERSEDED as SUPERSEDED_STREAM
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import member_of
from cubelake.runs.record import FieldSelection

SAVED_AGAIN = "withdrawn, and then saved again"
ByStream = list[tuple[Stream, list[FieldSelection]]]
NO_STEPS = np.zeros(0, np.int64)


def free(state: State, selections: list[FieldSelection], at: float) -> None:
    """Lets those of the steps that have no field left expire by then."""
    for stream, own in by_stream(state, selections):
        steps = steps_in(own)
        steps = without(steps, stream.unhidden(None, steps))
        if len(steps):
            steps = without(steps, go_on_beside(state, stream, steps))
        stream.shorten(steps, at)
        state.note_change(stream)


@revised
def go_on_beside(state: State, stream: Stream, steps: Ints) -> Ints:
    """Those with a withdrawn field whose member has a readable one then, in another stream."""
    ends = stream.moment(int(steps[0])), stream.moment(int(steps[-1]))

    def by_member(own: Stream) -> Iterator[tuple[set[int], int]]:
        for alike in own.alike(own.schema.variables.tolist()):
            yield {member_of(state.tables.variables[n].variable) for n in alike}, alike[0]

    found, groups = [steps[:0]], list(by_member(stream))
    for other in numbering.streams_of(state, stream.simulation).reaching(*ends, HIDDEN):
        for theirs, variable in by_member(other) if other is not stream else ():
            times = other.moments(other.readable(variable, other.steps_between(*ends))).sortable()
            for own in (own for members, own in groups if members & theirs):
                withdrawn = stream.in_state(WITHDRAWN, own, steps)
                found.append(withdrawn[np.isin(stream.moments(withdrawn).sortable(), times)])
    return np.unique(np.concatenate(found))


def hide(
    state: State,
    selections: Iterable[FieldSelection],
    kind: Literal["withdrawn", "superseded"],
    reason: str,
    epoch: complex = 0,
    at: float = 0.0,
) -> Moment | None:
    """Hides the fields and logs that. Returns the latest step that lost a field."""
    return hide_as(state, selections, Hiding((), None, state.index, kind, reason, at=at), epoch)


@revised
def hide_as(
    state: State, selections: Iterable[FieldSelection], blank: Hiding, epoch: complex
) -> Moment | None:
    hidden: defaultdict[str, numbering.Steps] = defaultdict(list)
    for stream, own in by_stream(state, selections):
        rivalled = _rivalled(state, stream) if blank.kind == "withdrawn" else ()
        blank = replace(blank, rivalled=rivalled)
        before = len(stream.hidings)
        hidings = hide_in(state, stream, own, blank)
        if len(stream.hidings) > before:
            state.note_change(stream)
        if hidings:
            hidden[stream.simulation].append((stream, steps_in(hidings)))
    for name, steps in hidden.items():
        last = begin_changes(state, name, epoch)
        numbering.log_hidden(state, name, steps)
        stamps.stamp(state, name, last, blank.at)
    ends = (stream.moment(int(steps[-1])) for own in hidden.values() for stream, steps in own)
    return max(ends, default=None)


@revised
def hide_in(
    state: State, stream: Stream, selections: list[FieldSelection], blank: Hiding
) -> tuple[Hiding, ...]:
    """Returns the hidings that took out readable fields. Withdrawn ones are superseded for good."""
    if blank.kind == "superseded" and stream.hiding_codes:
        change_fields(stream, selections, WITHDRAWN, blank)
    asked = ((sequences_in(one.steps), one) for one in selections)
    live = [replace(one, steps=ranges_of(steps[stream.are_live(steps)])) for steps, one in asked]
    return change_fields(stream, live, SHOWN, blank)


def supersede_withdrawn(state: State, variables: list[int], moments: Moments) -> None:
    """Makes sure that no withdrawn field with these keys comes back."""
    first, last = moments.ends()
    groups = dict.fromkeys(state.streams_of[variable] for variable in variables)
    near = {one.name: one for own in groups for one in own.reaching(first, last, SUPERSEDED_STREAM)}
    for stream in (near[name] for name in sorted(near) if near[name].hiding_codes):
        steps = stream.steps_at(moments)
        selection = FieldSelection(stream.name, ranges_of(steps), frozenset(variables))
        blank = Hiding((), None, state.index, "superseded", SAVED_AGAIN)
        if len(steps) and change_fields(stream, [selection], WITHDRAWN, blank):
            state.note_change(stream)


def groups_in(
    state: State, selections: Iterable[FieldSelection]
) -> Iterator[tuple[Stream, list[int], Ints]]:
    """Yields each stream with some of its selected variables, and the steps that those all have."""
    for stream, own in by_stream(state, selections):
        for selection in own:
            asked = sequences_in(selection.steps)
            for alike in stream.alike(sorted(variables_in(stream, selection))):
                yield stream, alike, stream.steps_of(alike[0], asked)


def readable_among(state: State, selections: Iterable[FieldSelection]) -> list[FieldSelection]:
    return [
        FieldSelection(stream.name, ranges_of(steps), frozenset(alike))
        for stream, alike, asked in groups_in(state, selections)
        if len(steps := stream.readable(alike[0], asked))
    ]


def _reinstatable(state: State, selection: FieldSelection) -> list[FieldSelection]:
    """Returns the live fields that are withdrawn, and whose keys are still free."""
    free: defaultdict[Ranges, list[int]] = defaultdict(list)
    for stream, alike, steps in groups_in(state, [selection]):
        if len(steps := stream.in_state(WITHDRAWN, alike[0], steps[stream.are_live(steps)])):
            times = stream.moments(steps)
            for variable in alike:
                free[ranges_of(steps[~are_saved(state, variable, times)])].append(variable)
    return [FieldSelection(selection.stream, s, frozenset(own)) for s, own in free.items() if s]


@revised
def reinstate(
    state: State, selections: Iterable[FieldSelection], blank: Hiding, epoch: complex
) -> None:
    """Takes the selections in turn, so that the first to name a key has it."""
    shown: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in selections:
        for own in _reinstatable(state, selection):
            stream = state.tables.streams[own.stream]
            stream.hide((replace(blank, steps=own.steps, variables=own.variables),))
            stream.restore_expiries(sequences_in(own.steps))
            state.note_change(stream)
            state.note_new_steps()
            shown[stream.simulation].append(own)
    for name, some in shown.items():
        last = begin_changes(state, name, epoch)
        steps = [(stream, steps_in(own)) for stream, own in by_stream(state, some)]
        share_expiries(state, steps)
        numbering.log_reinstated(state, name, steps)
        stamps.stamp(state, name, last, blank.at)


@revised
def begin_changes(state: State, name: str, epoch: complex) -> int:
    """Notes that this entry makes the simulation's next changes. Returns its last one so far."""
    simulation = state.tables.simulations[name]
    state.put_simulation(name, stamps.begin(simulation, epoch, state.index))
    return simulation.last


def are_saved(state: State, variable: int, moments: Moments) -> Flags:
    first, last = moments.ends()
    saved = np.zeros(len(moments), bool)
    for stream in state.streams_of[variable].reaching(first, last, HIDDEN):
        own = stream.readable(variable, stream.steps_between(first, last))
        saved |= np.isin(moments.sortable(), stream.moments(own).sortable())
    return saved


def by_stream(state: State, selections: Iterable[FieldSelection]) -> ByStream:
    grouped: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in selections:
        grouped[selection.stream].append(selection)
    streams = state.tables.streams
    return [(streams[name], own) for name, own in grouped.items() if name in streams]


def _rivalled(state: State, stream: Stream) -> Ranges:
    noted = (own for (name, _), own in state.tables.rivals.items() if name in stream.default_names)
    steps = {stream.find(moment) for own in noted for moment in Moments.unpack(own).pairs()}
    return ranges_of(np.array(sorted(filter(None, steps)), np.int64))


def change_fields(
    stream: Stream, selections: list[FieldSelection], were: int, blank: Hiding
) -> tuple[Hiding, ...]:
    """Moves one stream's fields between the states shown, withdrawn and superseded.

    Hides, as `blank` says, those of the selected fields that are in the state `were`. Returns the
    new hidings. Each step is in just one, which names all that the step lost.
    """
    taken = [
        (frozenset(alike), own)
        for one in selections
        for alike in stream.alike(variables_in(stream, one))
        if len(own := stream.in_state(were, alike[0], sequences_in(one.steps)))
    ]
    if not taken:
        return ()
    steps, after = distinct(np.concatenate([own for _, own in taken])), replace(stream)
    after.hide(tuple(replace(blank, steps=ranges_of(own), variables=v) for v, own in taken))
    left, are_taken = states_of(after, steps), [np.isin(steps, own) for _, own in taken]
    groups, hidings = left, []
    for flags in are_taken:
        groups = np.unique(2 * groups + flags, return_inverse=True)[1]
    for group, first in enumerate(np.unique(groups, return_index=True)[1].tolist()):
        lost = (variables for (variables, _), on in zip(taken, are_taken, strict=True) if on[first])
        hidings.append(
            replace(
                blank,
                steps=ranges_of(steps[groups == group]),
                variables=frozenset[int]().union(*lost),
                leaves=int(left[first]),
                again=blank.again or were != SHOWN,
            )
        )
    stream.hide(tuple(hidings))
    return tuple(hidings)


def states_of(stream: Stream, steps: Ints) -> Ints:
    """Returns each step's state, as `Hiding.leaves` has it."""
    states = np.full(len(steps), SUPERSEDED)
    for alike in stream.alike(stream.schema.variables.tolist()):
        places = np.searchsorted(steps, own := stream.steps_of(alike[0], steps))
        states[places] = np.minimum(states[places], stream.codes_at(alike[0], own) % KINDS)
    return states


def variables_in(stream: Stream, selection: FieldSelection) -> frozenset[int]:
    if selection.variables is None:
        return frozenset(stream.schema.variables.tolist())
    return selection.variables


def steps_in(some: Iterable[FieldSelection | Hiding]) -> Ints:
    return distinct(np.concatenate([NO_STEPS, *(sequences_in(one.steps) for one in some)]))
