"""The rules by which fields leave answers, and by which withdrawn ones come back.

Hiding frees nothing by itself. Earlier snapshots read the fields until they expire.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.frozen import older_hiding
from cubelake.catalog.simulations import epochs, numbering, stamps
from cubelake.catalog.simulations.field_states import change_fields, steps_in, variables_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import HIDDEN, NO_STREAMS
from cubelake.catalog.state.spans import SUPERSEDED as SUPERSEDED_STREAM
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
from cubelake.model.arrays import Flags, Ints, without
from cubelake.model.moments import Moment, Moments
from cubelake.simulations import copies
from cubelake.simulations.attempts import member_of
from cubelake.simulations.record import FieldSelection, RunName, Withdrawal

SAVED_AGAIN = "withdrawn, and then saved again"
ByStream = list[tuple[Stream, list[FieldSelection]]]


def obey(state: State, order: Withdrawal, epoch: complex) -> None:
    """Carries out an order for this site, unless the site has since lost the history it names."""
    if not state.has_passed(mark := Mark.parse(order.mark)):
        return
    if order.kind == "reinstated":
        _reinstate(state, order.fields, mark.entry, epoch, order.stamp)
        return
    # A withdrawal spares what was reinstated after its caller had looked. A correction does not.
    seen = state.index if order.kind == "superseded" and state.tables.format >= 4 else mark.entry
    selections = [
        FieldSelection(stream.name, ranges_of(steps), frozenset(alike))
        for stream, alike, asked in groups_in(state, order.fields)
        if len(steps := asked[~_changed_since(stream, alike[0], asked, SHOWN, seen)])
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
    if state.tables.format >= 4:
        supersede_corrected(state, run, order)


def supersede_corrected(state: State, run: RunName, order: Withdrawal) -> None:
    """Supersedes the fields with a correction's keys that had been withdrawn here before it."""
    if order.kind != "superseded" or not order.copies:
        return
    keys, streams = order.copies.keys, state.by_default_name.get(run.name, NO_STREAMS)
    times = [at for one in keys for at in _ends(Moments.unpack(one.moments))]
    for stream in streams.reaching(min(times), max(times), SUPERSEDED_STREAM):
        if not stream.veils or state.tables.simulations[stream.source].project != run.project:
            continue
        named = _with_keys(state, stream, stream.steps_between(min(times), max(times)), keys)
        selections = []
        for _, alike, asked in groups_in(state, named):
            steps = stream.in_state(WITHDRAWN, alike[0], asked)
            hidings, places = stream.hidings_of(alike[0], steps)
            steps = steps[np.array([one.at for one in hidings])[places] < order.stamp]
            selections.append(FieldSelection(stream.name, ranges_of(steps), frozenset(alike)))
        blank = Hiding((), None, state.index, "superseded", order.reason, at=order.stamp)
        if change_fields(stream, selections, WITHDRAWN, blank):
            state.note_change(stream)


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
        steps = steps_in(own)
        steps = without(steps, stream.unhidden(None, steps))
        if state.tables.format >= 4 and len(steps):
            steps = without(steps, _go_on_beside(state, stream, steps))
        stream.shorten(steps, order.free_at)
        state.note_change(stream)


def _go_on_beside(state: State, stream: Stream, steps: Ints) -> Ints:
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
    hidden: defaultdict[str, numbering.Steps] = defaultdict(list)
    for stream, own in _by_stream(state, selections):
        rivalled = _rivalled(state, stream) if kind == "withdrawn" else ()
        blank = Hiding((), None, state.index, kind, reason, rivalled, at)
        before = len(stream.hidings)
        if state.tables.format >= 4:
            hidings = _hide_in(stream, own, blank)
        else:
            hidings = older_hiding.hide_in(stream, own, blank, state.tables.format)
        if len(stream.hidings) > before:
            state.note_change(stream)
        if hidings:
            hidden[stream.simulation].append((stream, steps_in(hidings)))
    for name, steps in hidden.items():
        last = _begin_changes(state, name, epoch)
        numbering.log_hidden(state, name, steps)
        stamps.stamp(state, name, last, at)
    ends = (stream.moment(int(steps[-1])) for own in hidden.values() for stream, steps in own)
    return max(ends, default=None)


def _hide_in(stream: Stream, selections: list[FieldSelection], blank: Hiding) -> tuple[Hiding, ...]:
    """Returns the hidings that took out readable fields. Withdrawn ones are superseded for good."""
    if blank.kind == "superseded" and stream.veils:
        change_fields(stream, selections, WITHDRAWN, blank)
    asked = ((sequences_in(one.steps), one) for one in selections)
    live = [replace(one, steps=ranges_of(steps[stream.are_live(steps)])) for steps, one in asked]
    return change_fields(stream, live, SHOWN, blank)


def supersede_withdrawn(state: State, variables: list[int], moments: Moments) -> None:
    """Makes sure that no withdrawn field with these keys comes back."""
    first, last = _ends(moments)
    groups = dict.fromkeys(state.streams_of[variable] for variable in variables)
    near = {one.name: one for own in groups for one in own.reaching(first, last, SUPERSEDED_STREAM)}
    for stream in (near[name] for name in sorted(near) if near[name].veils):
        steps = stream.steps_at(moments)
        selection = FieldSelection(stream.name, ranges_of(steps), frozenset(variables))
        blank = Hiding((), None, state.index, "superseded", SAVED_AGAIN)
        if len(steps) and change_fields(stream, [selection], WITHDRAWN, blank):
            state.note_change(stream)


def supersede_all_saved_again(state: State) -> None:
    """Does so for the keys that were saved again before format 4, and can still be read."""
    for stream in (state.tables.streams[name] for name in sorted(state.tables.streams)):
        for alike in stream.alike(stream.schema.variables.tolist()) if stream.veils else ():
            times = stream.moments(stream.in_state(WITHDRAWN, alike[0], stream.all_steps()))
            by_moments: defaultdict[bytes, list[int]] = defaultdict(list)
            for variable in alike if len(times) else ():
                by_moments[times[_are_saved(state, variable, times)].pack()].append(variable)
            for packed, variables in by_moments.items():
                if len(moments := Moments.unpack(packed)):
                    supersede_withdrawn(state, variables, moments)


def supersede_all_outlived(state: State) -> None:
    """Supersedes the withdrawn fields whose keys were saved again, and have expired since."""
    blank = Hiding((), None, state.index, "superseded", SAVED_AGAIN)
    for stream in (state.tables.streams[name] for name in sorted(state.tables.streams)):
        selections = []
        for alike in stream.alike(stream.schema.variables.tolist()) if stream.veils else ():
            steps = stream.in_state(WITHDRAWN, alike[0], stream.all_steps())
            steps, outlived = steps[stream.are_live(steps)], defaultdict[Ranges, list[int]](list)
            for variable in alike if len(steps) else ():
                own = steps[_have_expired_successors(state, stream, variable, steps)]
                outlived[ranges_of(own)].append(variable)
            selections += [
                FieldSelection(stream.name, s, frozenset(v)) for s, v in outlived.items()
            ]
        if change_fields(stream, [one for one in selections if one.steps], WITHDRAWN, blank):
            state.note_change(stream)


def _have_expired_successors(state: State, stream: Stream, variable: int, steps: Ints) -> Flags:
    """Changes are numbered in order under one name. Between two names, the stamps must tell."""
    simulations, moments = state.tables.simulations, stream.moments(steps)
    found = np.zeros(len(steps), bool)
    for other in state.streams_of[variable].reaching(*_ends(moments)):
        theirs = other.steps_of(variable, other.steps_at(moments))
        if not len(theirs := theirs[~other.are_live(theirs)]):
            continue
        at = np.searchsorted(moments.sortable(), other.moments(theirs).sortable())
        numbers = numbering.numbers_of(simulations[other.source], other.name, theirs)
        if other.source == stream.source:
            own = numbering.numbers_of(simulations[stream.source], stream.name, steps[at])
            found[at] |= numbers > own
        else:
            saved = map(
                stamps.Stamps(simulations[other.source].stamps).not_before, numbers.tolist()
            )
            hidings, places = stream.hidings_of(variable, steps[at])
            withdrawn = np.take([one.at or np.inf for one in hidings], places)
            found[at] |= (np.array([*saved]) > withdrawn) | (
                steps[at] <= stream.last_at(other.born)
            )
    return found


def groups_in(
    state: State, selections: Iterable[FieldSelection]
) -> Iterator[tuple[Stream, list[int], Ints]]:
    """Yields each stream with some of its selected variables, and the steps that those all have."""
    for stream, own in _by_stream(state, selections):
        for selection in own:
            asked = sequences_in(selection.steps)
            for alike in stream.alike(sorted(variables_in(stream, selection))):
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
            hiding = Hiding(own.steps, own.variables, state.index, "reinstated", "")
            stream.hide((replace(hiding, at=at) if state.tables.format >= 4 else hiding,))
            stream.restore_expiries(sequences_in(own.steps))
            state.note_change(stream)
            state.note_new_steps()
            shown[stream.simulation].append(own)
    for name, some in shown.items():
        last = _begin_changes(state, name, epoch)
        steps = [(stream, steps_in(own)) for stream, own in _by_stream(state, some)]
        for stream, sequences in steps if state.tables.format >= 4 else ():
            numbering.share_expiry(state, stream, sequences)
        numbering.log_reinstated(state, name, steps)
        stamps.stamp(state, name, last, at)


def _begin_changes(state: State, name: str, epoch: complex) -> int:
    """Notes that this entry makes the simulation's next changes. Returns its last one so far."""
    simulation = state.tables.simulations[name]
    if state.tables.format >= 3:
        state.put_simulation(name, epochs.begin(simulation, epoch, state.index))
    return simulation.last


def _are_saved(state: State, variable: int, moments: Moments) -> Flags:
    first, last = _ends(moments)
    saved = np.zeros(len(moments), bool)
    for stream in state.streams_of[variable].reaching(first, last, HIDDEN):
        own = stream.readable(variable, stream.steps_between(first, last))
        saved |= np.isin(moments.sortable(), stream.moments(own).sortable())
    return saved


def _ends(moments: Moments) -> tuple[Moment, Moment]:
    return moments[:1].pairs()[0], moments[-1:].pairs()[0]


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


def _rivalled(state: State, stream: Stream) -> Ranges:
    noted = (own for (name, _), own in state.tables.rivals.items() if name in stream.default_names)
    steps = {stream.find(moment) for own in noted for moment in Moments.unpack(own).pairs()}
    return ranges_of(np.array(sorted(filter(None, steps)), np.int64))
