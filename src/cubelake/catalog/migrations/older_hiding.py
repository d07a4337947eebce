"""How formats 2 and 3 hide fields, and how format 4 takes that over.

They hide a step that has no field left as a whole, which overwrites the states of its fields. Those
rules must stay exactly as they were, since stored logs hold such entries.
"""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.runs import epochs
from cubelake.catalog.runs.field_states import (
    NO_STEPS,
    change_fields,
    steps_in,
    variables_in,
)
from cubelake.catalog.runs.numbering import numbers_of
from cubelake.catalog.state.hiding_codes import (
    KINDS,
    SHOWN,
    SUPERSEDED,
    WITHDRAWN,
    Hiding,
    ranges_of,
    sequences_in,
)
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import distinct, without
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.run_names import simulation_name
from cubelake.runs import attempts
from cubelake.runs.record import FieldSelection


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
        known = epochs.rows_for(simulation, numbers_of(simulation, stream.name, own))["epoch"]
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
