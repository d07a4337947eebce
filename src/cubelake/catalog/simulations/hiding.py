"""The rules by which fields leave answers, and by which withdrawn ones come back.

Hiding frees nothing by itself. Earlier snapshots read the fields until they expire.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.simulations import epochs, numbering, stamps
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.veils import (
    KINDS,
    SHOWN,
    WITHDRAWN,
    Hiding,
    Ranges,
    ranges_of,
    sequences_in,
)
from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.moments import Moment, Moments
from cubelake.simulations import copies
from cubelake.simulations.record import FieldSelection, RunName, Withdrawal

NO_STEPS = np.zeros(0, np.int64)
ByStream = list[tuple[Stream, list[FieldSelection]]]


def obey(state: State, order: Withdrawal, epoch: complex) -> None:
    """Carries out an order for this site, unless the site has since lost the history it names."""
    if not state.has_passed(mark := Mark.parse(order.mark)):
        return
    if order.kind == "reinstated":
        _reinstate(state, order.fields, mark.entry, epoch, order.stamp)
        return
    selections = [
        FieldSelection(stream.name, ranges_of(steps), frozenset(alike))
        for stream, alike, asked in groups_in(state, order.fields)
        if len(steps := asked[~_changed_since(stream, alike[0], asked, SHOWN, mark.entry)])
    ]
    _carry_out(state, selections, order, epoch)


def obey_for_copies(state: State, run: RunName, order: Withdrawal, epoch: complex) -> None:
    """Hides the copies of an order's fields that were saved here after its caller had looked."""
    site, meant = state.tables.site, order.copies
    if not meant or (meant.sites is not None and site not in meant.sites):
        return
    mark, selections = dict(meant.marks).get(site), list[FieldSelection]()
    for stream in state.by_default_name.get(run.name, ()):
        if stream.copied and state.tables.simulations[stream.source].project == run.project:
            steps = sequences_in(stream.copied)
            steps = steps[steps > stream.last_at(Mark.parse(mark).entry)] if mark else steps
            selections += _with_keys(state, stream, steps, meant.keys)
    _carry_out(state, selections, order, epoch)


def _with_keys(
    state: State, stream: Stream, steps: Ints, keys: Iterable[copies.Keys]
) -> Iterator[FieldSelection]:
    knowns, times = state.tables.variables, stream.moments(steps).sortable()
    numbers = {copies.code_of(knowns[n].variable): n for n in stream.schema.variables.tolist()}
    for codes, moments in keys:
        own = steps[np.isin(times, Moments.unpack(moments).sortable())]
        if len(own) and (held := codes.intersection(numbers)):
            yield FieldSelection(stream.name, ranges_of(own), frozenset(numbers[c] for c in held))


def _carry_out(
    state: State, selections: list[FieldSelection], order: Withdrawal, epoch: complex
) -> None:
    assert order.kind != "reinstated"
    hide(state, selections, order.kind, order.reason, epoch, order.stamp)
    for stream, own in _by_stream(state, selections) if order.free_at else ():
        steps = _steps_in(own)
        stream.shorten(without(steps, stream.unhidden(None, steps)), order.free_at)
        state.note_change(stream)


def hide(
    state: State,
    selections: Iterable[FieldSelection],
    kind: Literal["withdrawn", "superseded"],
    reason: str,
    epoch: complex = 0,
    at: float = 0.0,
) -> Moment | None:
    """Hides the fields and logs that. Returns the latest step that lost a field."""
    hidden: defaultdict[str, numbering.Steps] = defaultdict(list)
    for stream, own in _by_stream(state, selections):
        rivalled = _rivalled(state, stream) if kind == "withdrawn" else ()
        blank = Hiding((), None, state.index, kind, reason, rivalled, at)
        final = _for_good(stream, own, blank) if state.tables.format >= 3 else ()
        hidings = _hidings(stream, own, blank)
        if final or hidings:
            stream.hide(final + hidings)
            state.note_change(stream)
        if hidings:
            hidden[stream.simulation].append((stream, _steps_in(hidings)))
    for name, steps in hidden.items():
        last = _begin_changes(state, name, epoch)
        numbering.log_hidden(state, name, steps)
        stamps.stamp(state, name, last, at)
    ends = (stream.moment(int(steps[-1])) for own in hidden.values() for stream, steps in own)
    return max(ends, default=None)


def groups_in(
    state: State, selections: Iterable[FieldSelection]
) -> Iterator[tuple[Stream, list[int], Ints]]:
    """Yields each stream with some of its selected variables, and the steps that those all have."""
    for stream, own in _by_stream(state, selections):
        for selection in own:
            asked = sequences_in(selection.steps)
            for alike in stream.alike(sorted(_variables_in(stream, selection))):
                yield stream, alike, stream.steps_of(alike[0], asked)


def reinstatable(state: State, selection: FieldSelection, entry: int) -> list[FieldSelection]:
    """Returns the live fields that were withdrawn by that entry, and whose keys are still free."""
    free: defaultdict[Ranges, list[int]] = defaultdict(list)
    for stream, alike, steps in groups_in(state, [selection]):
        withdrawn = stream.veil_codes(alike[0], steps) % KINDS == WITHDRAWN
        withdrawn &= ~_changed_since(stream, alike[0], steps, WITHDRAWN, entry)
        if len(steps := steps[withdrawn & stream.are_live(steps)]):
            times = stream.moments(steps)
            for variable in alike:
                free[ranges_of(steps[~_are_saved(state, variable, times)])].append(variable)
    return [FieldSelection(selection.stream, s, frozenset(own)) for s, own in free.items() if s]


def _reinstate(
    state: State, selections: Iterable[FieldSelection], entry: int, epoch: complex, at: float
) -> None:
    """Takes the selections in turn, so that the first to name a key has it."""
    shown: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in selections:
        for own in reinstatable(state, selection, entry):
            stream = state.tables.streams[own.stream]
            stream.hide((Hiding(own.steps, own.variables, state.index, "reinstated", ""),))
            stream.restore_expiries(sequences_in(own.steps))
            state.note_change(stream)
            state.note_new_steps()
            shown[stream.simulation].append(own)
    for name, some in shown.items():
        last = _begin_changes(state, name, epoch)
        steps = [(stream, _steps_in(own)) for stream, own in _by_stream(state, some)]
        numbering.log_reinstated(state, name, steps)
        stamps.stamp(state, name, last, at)


def _begin_changes(state: State, name: str, epoch: complex) -> int:
    """Notes that this entry makes the simulation's next changes. Returns its last one so far."""
    simulation = state.tables.simulations[name]
    if state.tables.format >= 3:
        state.put_simulation(name, epochs.begin(simulation, epoch, state.index))
    return simulation.last


def _are_saved(state: State, variable: int, moments: Moments) -> Flags:
    (first,), (last,) = moments[:1].pairs(), moments[-1:].pairs()
    saved = np.zeros(len(moments), bool)
    for stream in state.streams_of[variable].reaching(first, last, HIDDEN):
        own = stream.readable(variable, stream.steps_between(first, last))
        saved |= np.isin(moments.sortable(), stream.moments(own).sortable())
    return saved


def _changed_since(stream: Stream, variable: int, steps: Ints, kind: int, entry: int) -> Flags:
    """Returns which of these fields came to be shown, or withdrawn, after that entry."""
    codes = stream.veil_codes(variable, steps)
    return (codes % KINDS == kind) & (codes // KINDS > stream.count_hidings_by(entry))


def _by_stream(state: State, selections: Iterable[FieldSelection]) -> ByStream:
    grouped: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in selections:
        grouped[selection.stream].append(selection)
    streams = state.tables.streams
    return [(streams[name], own) for name, own in grouped.items() if name in streams]


def _variables_in(stream: Stream, selection: FieldSelection) -> frozenset[int]:
    if selection.variables is None:
        return frozenset(stream.schema.variables.tolist())
    return selection.variables


def _steps_in(some: Iterable[FieldSelection | Hiding]) -> Ints:
    return distinct(np.concatenate([NO_STEPS, *(sequences_in(one.steps) for one in some)]))


def _rivalled(state: State, stream: Stream) -> Ranges:
    noted = (own for (name, _), own in state.tables.rivals.items() if name in stream.default_names)
    steps = {stream.find(moment) for own in noted for moment in Moments.unpack(own).pairs()}
    return ranges_of(np.array(sorted(filter(None, steps)), np.int64))


def _hidings(stream: Stream, selections: list[FieldSelection], blank: Hiding) -> tuple[Hiding, ...]:
    """Returns the hidings that take out those of the selected fields which can still be read.

    Steps that are left with no field get one that names no variables, and so hides them whole.
    """
    partial = []
    for selection in selections:
        chosen, asked = _variables_in(stream, selection), sequences_in(selection.steps)
        shown = [stream.readable(alike[0], asked) for alike in stream.alike(chosen)]
        if len(own := distinct(np.concatenate([NO_STEPS, *shown]))):
            partial.append(replace(blank, steps=ranges_of(own), variables=chosen))
    steps, after = _steps_in(partial), replace(stream)
    after.hide(tuple(partial))
    groups = after.alike(after.schema.variables.tolist())
    left = np.concatenate([NO_STEPS, *(after.readable(alike[0], steps) for alike in groups)])
    whole = without(steps, left)
    rest = [(without(sequences_in(one.steps), whole), one.variables) for one in partial]
    kinds = [(whole, None), *rest]
    return tuple(replace(blank, steps=ranges_of(s), variables=v) for s, v in kinds if len(s))


def _for_good(
    stream: Stream, selections: list[FieldSelection], blank: Hiding
) -> tuple[Hiding, ...]:
    """Returns the hidings that supersede withdrawn fields, which can then not be reinstated."""
    hidings = []
    for selection in selections if blank.kind == "superseded" and stream.veils else ():
        asked, chosen = sequences_in(selection.steps), _variables_in(stream, selection)
        groups: list[frozenset[int] | None] = [*map(frozenset, stream.alike(chosen))]
        for group in groups + [None] * (len(chosen) == len(stream.schema.variables)):
            codes = stream.veil_codes(min(group) if group else None, asked)
            if len(steps := asked[codes % KINDS == WITHDRAWN]):
                hidings.append(replace(blank, steps=ranges_of(steps), variables=group))
    return tuple(hidings)
