"""The rules by which fields leave answers: a withdrawal, or a restart that supersedes them.

Neither frees anything. Earlier snapshots read the fields until they expire.
"""

import math
from collections import defaultdict
from typing import Literal

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import FieldSelection, Restart, Withdraw
from cubelake.catalog.rules import scheduling
from cubelake.catalog.simulations import numbering, stamps
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Hiding, Ranges, Stream, ranges_of, sequences_in
from cubelake.catalog.state.tables import Restarted
from cubelake.grib.naming.streams import run_name, simulation_name
from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.field import GRID_FILE_KEY, Variable, key_text
from cubelake.model.moments import Moment, Moments, time_key

MEMBER_KEY = "number"


def is_among(restart: Restart, variable: Variable) -> bool:
    """Whether it is a variable of the simulation, and of the members, that began again."""
    if restart.members is not None and variable.key.get(MEMBER_KEY) not in restart.members:
        return False
    return simulation_name(variable) == restart.name and GRID_FILE_KEY not in variable.key


def end_of(run: int | None) -> tuple[float, float]:
    return math.inf if run is None else run, math.inf


def supersedes(restart: Restart, variable: Variable, moment: Moment) -> bool:
    """Whether the restart replaces this field at the restart's own site."""
    reached = restart.start <= moment <= end_of(restart.run) and not restart.only_elsewhere
    return reached and is_among(restart, variable)


def is_known(state: State, restart: Restart) -> bool:
    known = (one.restart for one in state.restarts_of.get(restart.name, ()))
    return any((one.site, one.issued) == (restart.site, restart.issued) for one in known)


def apply_restart(state: State, restart: Restart) -> bool:
    """Hides what it replaces. If it comes late, steps saved since a later restart stay."""
    if is_known(state, restart):
        return False
    known = [
        one
        for one in state.restarts_of[restart.name]
        if (one.restart.run, one.restart.project) == (restart.run, restart.project)
    ]
    rank = restart.issued, restart.site
    later = [one.entry for one in known if (one.restart.issued, one.restart.site) > rank]
    selections = []
    axes: tuple[str, ...] = ("date", "time")
    spared = restart.only_elsewhere and (not restart.entry or restart.site == state.tables.site)
    for stream in () if spared else state.by_default_name.get(restart.name, ()):
        if state.tables.simulations[stream.source].project != restart.project:
            continue
        steps = stream.steps_between(restart.start, end_of(restart.run))
        steps = steps[steps <= stream.last_at(min(later) - 1)] if later else steps
        if len(steps):
            numbers, axes = stream.roster.variables.tolist(), stream.axes
            among = [n for n in numbers if is_among(restart, state.tables.variables[n].variable)]
            selections.append(FieldSelection(stream.name, ranges_of(steps), frozenset(among)))
    reason = f"restarted at {restart.site} from {key_text(time_key(axes, *restart.start))}"
    logged = _last_changes(state, restart)
    replaced = _hide(state, selections, "superseded", reason)
    if not later:
        touched = sorted({number for one in selections for number in one.variables or ()})
        scheduling.note_restart(state, touched, restart.start, end_of(restart.run)[0])
    restart = replace(restart, entry=restart.entry or state.index)
    state.tables.restarts.append(restarted := Restarted(restart, state.index, replaced, logged))
    state.restarts_of[restart.name].append(restarted)
    return True


def apply_withdrawal(state: State, record: Withdraw) -> None:
    streams = state.tables.streams
    selections = [one for one in record.selections if one.stream in streams]
    sources = (state.tables.simulations[streams[one.stream].source] for one in selections)
    before = {simulation.name: simulation.last for simulation in sources}
    _hide(state, selections, "withdrawn", record.reason)
    for name, last in before.items():
        stamps.stamp(state, name, last, record.at)


def _last_changes(state: State, restart: Restart) -> dict[str, int]:
    """The last change of each simulation concerned. Other forecast runs are left out."""
    own = restart.name if restart.run is None else run_name(restart.name, restart.run)
    names = (stream.source for stream in state.by_default_name.get(restart.name, ()))
    return {
        name: state.tables.simulations[name].last
        for name in names
        if name == own or restart.run is None or not name.startswith(restart.name + "_")
    }


def _hide(
    state: State,
    selections: list[FieldSelection],
    kind: Literal["withdrawn", "superseded"],
    reason: str,
) -> Moment | None:
    """Hides the fields and logs that. Returns the latest step that lost a field."""
    hidden: defaultdict[str, list[tuple[Stream, Ints]]] = defaultdict(list)
    by_stream: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in selections:
        by_stream[selection.stream].append(selection)
    for name, own in by_stream.items():
        stream = state.tables.streams[name]
        rivalled = _rivalled(state, stream) if kind == "withdrawn" else ()
        if hidings := _hidings(stream, own, Hiding((), None, state.index, kind, reason, rivalled)):
            stream.hidings += hidings
            steps = distinct(np.concatenate([sequences_in(one.steps) for one in hidings]))
            hidden[stream.simulation].append((stream, steps))
            state.note_change(stream)
    for name, steps_by_stream in hidden.items():
        numbering.log_hidden(state, name, steps_by_stream)
    ends = (stream.moment(int(steps[-1])) for own in hidden.values() for stream, steps in own)
    return max(ends, default=None)


def _rivalled(state: State, stream: Stream) -> Ranges:
    noted = (own for (name, _), own in state.tables.rivals.items() if name in stream.default_names)
    steps = {stream.find(moment) for own in noted for moment in Moments.unpack(own).pairs()}
    return ranges_of(np.array(sorted(filter(None, steps)), np.int64))


def _hidings(stream: Stream, selections: list[FieldSelection], blank: Hiding) -> tuple[Hiding, ...]:
    """The hidings that take out those of the selected fields which can still be read.

    Steps that are left with no field get one that names no variables, and so hides them whole.
    """
    everything, none = stream.roster.variables.tolist(), np.zeros(0, np.int64)
    partial = []
    for selection in selections:
        chosen = frozenset(everything) if selection.variables is None else selection.variables
        asked = sequences_in(selection.steps)
        shown = [stream.readable(alike[0], asked) for alike in stream.alike(chosen)]
        partial.append((distinct(np.concatenate([none, *shown])), chosen))
    steps = distinct(np.concatenate([own for own, _ in partial]))
    tried = [replace(blank, steps=ranges_of(own), variables=chosen) for own, chosen in partial]
    after = replace(stream, hidings=(*stream.hidings, *tried))
    left = [after.readable(alike[0], steps) for alike in after.alike(everything)]
    whole = without(steps, np.concatenate([none, *left]))
    rest = [(without(own, whole), chosen) for own, chosen in partial]
    kinds = [(whole, None), *rest]
    return tuple(replace(blank, steps=ranges_of(s), variables=v) for s, v in kinds if len(s))
