"""How formats 2 and 3 hide and name fields, and how format 4 takes that over.

They hide a step that has no field left as a whole, which overwrites the states of its fields. Those
rules must stay exactly as they were, since stored logs hold such entries.
"""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.migrations.forms import before, began_in
from cubelake.catalog.runs import numbering, site_orders, stamps
from cubelake.catalog.runs.hiding import (
    NO_STEPS,
    SAVED_AGAIN,
    are_saved,
    change_fields,
    steps_in,
    supersede_withdrawn,
    variables_in,
)
from cubelake.catalog.runs.numbering import numbers_of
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
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.moments import Moments
from cubelake.model.run_names import simulation_name
from cubelake.runs import attempts
from cubelake.runs.record import FieldSelection, Withdrawal


def migrate(state: State) -> None:
    for _, name in list(state.by_change.above(-1)):
        if (stream := state.tables.streams[name]).hidings:
            _redraw(stream)
            _supersede_overtaken(state, stream)
            state.note_change(stream)


def _supersede_overtaken(state: State, stream: Stream) -> None:
    """Supersedes the withdrawn fields that a restart has passed over.

    Those are of steps that now belong to a higher attempt than any that their site knew of when
    they were saved.
    """
    tables, steps = state.tables, stream.all_steps()[stream.first_kept - 1 :]
    simulation, selections = tables.simulations[stream.source], []
    for alike in stream.alike(stream.schema.variables.tolist()):
        if not len(own := stream.in_state(WITHDRAWN, alike[0], steps)):
            continue
        known = stamps.rows_for(simulation, numbers_of(simulation, stream.name, own))["epoch"]
        members: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
        for number in alike:
            if GRID_FILE_KEY not in (variable := tables.variables[number].variable).key:
                members[simulation_name(variable), attempts.member_of(variable)].append(number)
        for (name, member), numbers in members.items():
            record = tables.runs.get(name, {}).get(simulation.project)
            claims = attempts.claims_in(record.claims if record else b"")
            lost = own[attempts.ranks_at(claims, member, stream.moments(own).sortable()) > known]
            selections.append(FieldSelection(stream.name, ranges_of(lost), frozenset(numbers)))
    blank = Hiding((), None, state.index, "superseded", "replaced by a later attempt")
    change_fields(stream, selections, WITHDRAWN, blank)


def _redraw(stream: Stream) -> None:
    """Gives each hidden field its own state. The same fields are readable, after every entry."""
    hidings, stream.hidings, stream.hiding_codes = stream.hidings, (), ()
    for hiding in hidings:
        selections = [FieldSelection(stream.name, hiding.steps, hiding.variables)]
        if hiding.kind == "reinstated":  # Format 3 could bring back a superseded field.
            change_fields(stream, selections, SUPERSEDED, replace(hiding, kind="withdrawn"))
            stream.hide((hiding,))
            continue
        if hiding.kind == "superseded" and hiding.variables is not None:
            change_fields(stream, selections, WITHDRAWN, hiding)
        change_fields(stream, selections, SHOWN, hiding)


def hide_in(
    stream: Stream, selections: list[FieldSelection], blank: Hiding, version: int
) -> tuple[Hiding, ...]:
    """Returns the hidings that took out readable fields."""
    final = _for_good(stream, selections, blank) if version >= 3 else ()
    hidings = _hidings(stream, selections, blank)
    stream.hide(final + hidings)
    return hidings


def _hidings(stream: Stream, selections: list[FieldSelection], blank: Hiding) -> tuple[Hiding, ...]:
    """Returns the hidings that take out those of the selected fields which can still be read.

    Steps that are left with no field get one that names no variables, and so hides them whole.
    """
    partial = []
    for selection in selections:
        chosen, asked = variables_in(stream, selection), sequences_in(selection.steps)
        shown = [stream.readable(alike[0], asked) for alike in stream.alike(chosen)]
        if len(own := distinct(np.concatenate([NO_STEPS, *shown]))):
            partial.append(replace(blank, steps=ranges_of(own), variables=chosen))
    steps, after = steps_in(partial), replace(stream)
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
    for selection in selections if blank.kind == "superseded" and stream.hiding_codes else ():
        asked, chosen = sequences_in(selection.steps), variables_in(stream, selection)
        groups: list[frozenset[int] | None] = [*map(frozenset, stream.alike(chosen))]
        for group in groups + [None] * (len(chosen) == len(stream.schema.variables)):
            codes = stream.codes_at(min(group) if group else None, asked)
            if len(steps := asked[codes % KINDS == WITHDRAWN]):
                hidings.append(replace(blank, steps=ranges_of(steps), variables=group))
    return tuple(hidings)


began_in(4, site_orders.supersede_corrected)


@before(4, site_orders.reach_of)
def _reach_of(state: State, order: Withdrawal) -> int:
    return Mark.parse(order.mark).entry


def supersede_all_saved_again(state: State) -> None:
    """Does so for the keys that were saved again before format 4, and can still be read."""
    for stream in (state.tables.streams[name] for name in sorted(state.tables.streams)):
        for alike in stream.alike(stream.schema.variables.tolist()) if stream.hiding_codes else ():
            times = stream.moments(stream.in_state(WITHDRAWN, alike[0], stream.all_steps()))
            by_moments: defaultdict[bytes, list[int]] = defaultdict(list)
            for variable in alike if len(times) else ():
                by_moments[times[are_saved(state, variable, times)].pack()].append(variable)
            for packed, variables in by_moments.items():
                if len(moments := Moments.unpack(packed)):
                    supersede_withdrawn(state, variables, moments)


def supersede_all_outlived(state: State) -> None:
    """Supersedes the withdrawn fields whose keys were saved again, and have expired since."""
    blank = Hiding((), None, state.index, "superseded", SAVED_AGAIN)
    for stream in (state.tables.streams[name] for name in sorted(state.tables.streams)):
        selections = []
        for alike in stream.alike(stream.schema.variables.tolist()) if stream.hiding_codes else ():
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
    for other in state.streams_of[variable].reaching(*moments.ends()):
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
