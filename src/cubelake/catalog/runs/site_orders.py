"""The orders of formats 3 and 4, each of which names fields by one site's own numbers.

A record may bring one to a site that has since been upgraded, where it has the effect that it had.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.runs.hiding import change_fields, free, groups_in, hide, reinstate
from cubelake.catalog.state.hiding_codes import (
    KINDS,
    SHOWN,
    WITHDRAWN,
    Hiding,
    ranges_of,
    sequences_in,
)
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.spans import NO_STREAMS
from cubelake.catalog.state.spans import SUPERSEDED as SUPERSEDED_STREAM
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moments
from cubelake.runs import copies
from cubelake.runs.orders import code_of
from cubelake.runs.record import FieldSelection, RunName, Withdrawal


def obey_new(
    state: State, run: RunName, orders: Iterable[Withdrawal], seen: float, epoch: complex
) -> None:
    for order in (one for one in orders if one.stamp > seen):
        if order.site == state.tables.site:
            obey(state, order, epoch)
        if order.copies:
            obey_for_copies(state, run, order, epoch)


def obey(state: State, order: Withdrawal, epoch: complex) -> None:
    """Carries out an order for this site, unless the site has since lost the history it names."""
    if not state.has_passed(mark := Mark.parse(order.mark)):
        return
    if order.kind == "reinstated":
        blank = Hiding((), None, state.index, "reinstated", "", at=order.stamp)
        reinstate(state, _unchanged_since(state, order, WITHDRAWN, mark.entry), blank, epoch)
        return
    _carry_out(state, _unchanged_since(state, order, SHOWN, reach_of(state, order)), order, epoch)


@revised
def reach_of(state: State, order: Withdrawal) -> int:
    """A withdrawal spares what was reinstated after its caller looked. A correction does not."""
    return state.index if order.kind == "superseded" else Mark.parse(order.mark).entry


def _unchanged_since(
    state: State, order: Withdrawal, kind: int, entry: int
) -> list[FieldSelection]:
    return [
        FieldSelection(stream.name, ranges_of(steps), frozenset(alike))
        for stream, alike, asked in groups_in(state, order.fields)
        if len(steps := asked[~_changed_since(stream, alike[0], asked, kind, entry)])
    ]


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
    supersede_corrected(state, run, order)


@revised
def supersede_corrected(state: State, run: RunName, order: Withdrawal) -> None:
    """Supersedes the fields with a correction's keys that had been withdrawn here before it."""
    if order.kind != "superseded" or not order.copies:
        return
    keys, streams = order.copies.keys, state.by_default_name.get(run.name, NO_STREAMS)
    times = [at for one in keys for at in Moments.unpack(one.moments).ends()]
    for stream in streams.reaching(min(times), max(times), SUPERSEDED_STREAM):
        if (
            not stream.hiding_codes
            or state.tables.simulations[stream.source].project != run.project
        ):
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
    numbers = {code_of(knowns[n].variable): n for n in stream.schema.variables.tolist()}
    for codes, moments in keys:
        own = steps[np.isin(times, Moments.unpack(moments).sortable())]
        if len(own) and (held := codes.intersection(numbers)):
            yield FieldSelection(stream.name, ranges_of(own), frozenset(numbers[c] for c in held))


def _carry_out(
    state: State, selections: list[FieldSelection], order: Withdrawal, epoch: complex
) -> None:
    assert order.kind != "reinstated"
    hide(state, selections, order.kind, order.reason, epoch, order.stamp)
    if order.free_at:
        free(state, selections, order.free_at)


def _changed_since(stream: Stream, variable: int, steps: Ints, kind: int, entry: int) -> Flags:
    """Returns which of these fields came to be shown, or withdrawn, after that entry."""
    codes = stream.codes_at(variable, steps)
    return (codes % KINDS == kind) & (codes // KINDS > stream.count_hidings_by(entry))
