"""Which of this site's fields an attempt replaces.

A field belongs to the attempt that its step belonged to when it was saved, and it is hidden once
that step passes to a higher one. So no stored field needs to say whose it is.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from cubelake.catalog.rules import scheduling
from cubelake.catalog.simulations import epochs, hiding
from cubelake.catalog.simulations.sparing import apart_from, sent_before
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import NO_STREAMS, SUPERSEDED, Bound
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.veils import ranges_of
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.field import GRID_FILE_KEY, key_text
from cubelake.model.moments import time_key
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Claims, Times
from cubelake.simulations.record import FieldSelection, RunName


def overtaken(state: State, run: RunName, before: Claims, new: Claims) -> list[FieldSelection]:
    """Returns the fields whose steps the new claims take from a lower attempt.

    Those that are withdrawn are among them.
    """
    selections, new = [], attempts.replacing(new) if state.tables.format >= 4 else new
    for stream in _streams_reached(state, run, new):
        steps = stream.steps_between(*_bounds(new))
        steps = stream.without_withdrawals().unhidden(None, steps)
        times = stream.moments(steps).sortable()
        for member, variables in _members(state, stream, run.name).items() if len(steps) else ():
            ranks = attempts.ranks_at(new, member, times)
            if ranks.any() and (lost := ranks > attempts.ranks_at(before, member, times)).any():
                selections.append(FieldSelection(stream.name, ranges_of(steps[lost]), variables))
    return selections


def steps_with_fields(state: State, name: str, first: Bound, last: Bound) -> dict[int, Times]:
    """Returns each member's steps between two moments that have a field, even a withdrawn one."""
    found = defaultdict[int, list[Times]](list)
    for stream in state.by_default_name.get(name, NO_STREAMS).reaching(first, last, SUPERSEDED):
        kept, steps = stream.without_withdrawals(), stream.steps_between(first, last)
        for member, variables in _members(state, stream, name).items() if len(steps) else ():
            own = (kept.readable(alike[0], steps) for alike in kept.alike(variables))
            found[member] += [stream.moments(some).sortable() for some in own if len(some)]
    return {member: np.unique(np.concatenate(own)) for member, own in found.items() if own}


def hide_overtaken(
    state: State,
    run: RunName,
    before: Claims,
    new: Claims,
    site: str,
    spared: Sequence[FieldSelection] = (),
) -> None:
    """Hides them, for one attempt after another. `site` made the new claims."""
    for rank in np.unique(new["rank"]) if run.name in state.by_default_name else ():
        own = attempts.chosen(new, new["rank"] == rank)
        is_own = site == state.tables.site
        kept = spared if is_own else sent_before(state.tables, run.name, before, own)
        selections = apart_from(overtaken(state, run, before, own), kept)
        restarts = attempts.is_open_ended(own).any()
        is_news = (selections or restarts) and not is_own
        late_for = _late_for(state, run, own, rank) if is_news else []
        if selections:
            reason = _reason(state.tables.streams[selections[0].stream], own, site)
            hiding.hide(state, selections, "superseded", reason, rank)
        if restarts and rank >= before["rank"].max(initial=0):  # No later attempt's steps stay.
            (base, lead), last = _bounds(own)
            variables = sorted({number for one in selections for number in one.variables or ()})
            scheduling.note_restart(state, variables, (int(base), int(lead)), last[0])
        for simulation in map(state.tables.simulations.__getitem__, late_for):
            late = epochs.with_late(simulation, rank, own["first"].min(), own["last"].max())
            state.put_simulation(simulation.name, late)


def _late_for(state: State, run: RunName, claims: Claims, rank: np.complex128) -> list[str]:
    """Returns the simulations whose logs have gone past the place of these claims.

    A restart comes before every step of its own attempt too.
    """
    restarts, names = attempts.is_open_ended(claims).any(), []
    for name in sorted(state.by_default_name[run.name].sources):
        epoch = epochs.current(state.tables.simulations[name])
        is_late = rank <= epoch if restarts else rank < epoch
        if is_late and state.by_simulation[name].reaches(*_bounds(claims)):
            names.append(name)
    return names


def _reason(stream: Stream, claims: Claims, site: str) -> str:
    if not attempts.is_open_ended(claims).any():
        return f"replaced by attempt {claims['number'].max()} at {site}"
    base, lead = _bounds(attempts.chosen(claims, attempts.is_open_ended(claims)))[0]
    return f"restarted at {site} from {key_text(time_key(stream.axes, int(base), int(lead)))}"


def _bounds(claims: Claims) -> tuple[Bound, Bound]:
    first, last = complex(claims["first"].min()), complex(claims["last"].max())
    return (first.real, first.imag), (last.real, last.imag)


def _streams_reached(state: State, run: RunName, claims: Claims) -> list[Stream]:
    streams = state.by_default_name.get(run.name, NO_STREAMS)
    near = streams.reaching(*_bounds(claims), SUPERSEDED) if len(claims) else []
    return [one for one in near if state.tables.simulations[one.source].project == run.project]


def _members(state: State, stream: Stream, name: str) -> dict[int, frozenset[int]]:
    """Returns the stream's variables of that simulation, by member."""
    found: defaultdict[int, list[int]] = defaultdict(list)
    for number in stream.schema.variables.tolist():
        variable = state.tables.variables[number].variable
        is_own = len(stream.default_names) == 1 or simulation_name(variable) == name
        if is_own and GRID_FILE_KEY not in variable.key:
            found[attempts.member_of(variable)].append(number)
    return {member: frozenset(numbers) for member, numbers in found.items()}
