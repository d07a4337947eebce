"""What format 4 changed in the orders that name fields by one site's own numbers."""

from collections import defaultdict

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.migrations.forms import before, began_in
from cubelake.catalog.runs import numbering, site_orders, stamps
from cubelake.catalog.runs.field_states import change_fields
from cubelake.catalog.runs.hiding import (
    SAVED_AGAIN,
    are_saved,
    supersede_withdrawn,
)
from cubelake.catalog.state.hiding_codes import (
    WITHDRAWN,
    Hiding,
    Ranges,
    ranges_of,
)
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moments
from cubelake.runs.record import FieldSelection, Withdrawal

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
