"""The earlier forms of the rules by which fields are hidden, numbered, scheduled and published."""

import itertools
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.migrations import older_hiding
from cubelake.catalog.migrations import scheduling as older_scheduling
from cubelake.catalog.migrations.forms import before, began_in, in_force
from cubelake.catalog.migrations.scheduling import OldSchedule
from cubelake.catalog.records import Owner
from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import hiding, numbering, projects, publications, stamps
from cubelake.catalog.runs.numbering import ChangeKind, Logged
from cubelake.catalog.runs.publications import change_owner, open_names, runs_in
from cubelake.catalog.runs.recording import record_of
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.state.hiding_codes import Hiding
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.spans import ALL_TIME, NO_STREAMS, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.moments import Moment
from cubelake.query import Schedule
from cubelake.query.schedules.declared import Declarations
from cubelake.runs import doubt
from cubelake.runs.record import FieldSelection, RunName, RunRecord


def is_born_published(state: State, stream: Stream, owner: Owner) -> bool:
    """Before format 5, a record listed the names under which its run was published."""
    records = (
        record_of(state.tables, RunName(name, owner.project)) for name in stream.default_names
    )
    return owner.published or (
        any(stream.simulation in one.published for one in records)
        and _are_all_published(state, stream.simulation, owner.project)
    )


def publish(state: State, names: list[str], project: str | None = None) -> None:
    """Publishes those of the simulations that are of that project, or of any."""
    for simulation in filter(None, map(state.tables.simulations.get, names)):
        if project in (None, simulation.project) and _are_all_published(
            state, simulation.name, simulation.project
        ):
            change_owner(state, replace(simulation, published=True))


def migrate_publications(state: State) -> None:
    """Has the records say which runs are published, and whose the forgotten runs were."""
    tables = state.tables
    for name in sorted(name for name, row in tables.simulations.items() if row.published):
        live = (one for one in state.by_simulation[name] if one.expiries)
        for run in sorted(runs_in(state, live), key=str):
            record = record_of(state.tables, RunName(run.name, tables.simulations[name].project))
            state.put_record(record.run, replace(record, published=record.published | {str(run)}))
    open_names.present(state, set[str]().union(*state.unpublished.values()))
    for record in (record_of(state.tables, run) for run in sorted(tables.lapsed) if run.project):
        if not (record.sites or doubt.is_stand_in(record.run.project)):
            state.put_record(record.run, replace(record, sites=frozenset([tables.site])))


def _are_all_published(state: State, name: str, project: str) -> bool:
    """Whether every run that has that name here is. Another site may have other runs under it."""
    runs = {run for one in state.by_simulation[name] if one.expiries for run in one.default_names}
    records = (record_of(state.tables, RunName(run, project)) for run in runs)
    return state.tables.format < 4 or all(name in record.published for record in records)


began_in(4, hiding.go_on_beside, np.zeros(0, np.int64))
began_in(4, stamps.keeps_all, False)
began_in(5, projects.is_as_seen, True)
began_in(5, publications.open_names)
began_in(5, scheduling.forget_changes)
began_in(6, publications.has_other_keys, False)
before(5, scheduling.with_steps)(older_scheduling.with_steps)
before(5, scheduling.note_redeclared)(older_scheduling.note_redeclared)
before(5, scheduling.keep_rescheduled)(older_scheduling.keep_rescheduled)
before(5, projects.publish)(publish)


@before(5, hiding.hide_as)
def _hide_as(
    state: State, selections: Iterable[FieldSelection], blank: Hiding, epoch: complex
) -> Moment | None:
    return hiding.hide_as.present(state, selections, replace(blank, attempt=None), epoch)


@before(4, hiding.hide_in)
def _hide_in(
    state: State, stream: Stream, selections: list[FieldSelection], blank: Hiding
) -> tuple[Hiding, ...]:
    return older_hiding.hide_in(stream, selections, blank, state.tables.format)


@before(4, hiding.reinstate)
def _reinstate(
    state: State, selections: Iterable[FieldSelection], blank: Hiding, epoch: complex
) -> None:
    with in_force(state, {**state.older_rules, share_expiries: lambda *_: None}):
        hiding.reinstate.present(state, selections, replace(blank, at=0.0), epoch)


@before(3, hiding.begin_changes)
def _begin_changes(state: State, name: str, epoch: complex) -> int:
    return state.tables.simulations[name].last


@before(3, numbering.log_hidden)
def _log_hidden(state: State, name: str, steps: numbering.Steps) -> None:
    """Each step had one withdrawal, whatever was left of it."""
    by_moment = itertools.groupby(numbering.in_time_order(steps), lambda step: step[0])
    changes = [Logged(ChangeKind.WITHDRAWAL, *next(own)[1:]) for _, own in by_moment]
    simulation = numbering.with_amendments(state, state.tables.simulations[name], changes)
    head = numbering.latest_step(numbering.streams_of(state, name), *ALL_TIME)
    state.put_simulation(name, replace(simulation, head=head))


@before(6, numbering.with_amendments)
def _with_amendments(state: State, row: SimulationRow, changes: list[Logged]) -> SimulationRow:
    """A simulation that a rescue had ended logged none."""
    is_ended = numbering.streams_of(state, row.name).any_terminated
    return row if is_ended else numbering.with_changes(state, row, changes)


@before(6, numbering.with_changes)
def _with_changes(state: State, simulation: SimulationRow, changes: list[Logged]) -> SimulationRow:
    changed = numbering.with_changes.present(state, simulation, changes)
    return replace(changed, first_of_format_6=simulation.first_of_format_6)


@before(5, scheduling.read_schedule)
def _read_schedule(state: State, packed: bytes) -> Schedule:
    return OldSchedule.unpack(packed)


@before(4, scheduling.still_needed)
def _still_needed(state: State, schedule: Schedule, streams: Streams) -> Declarations:
    return Declarations(schedule.declared.in_order[-scheduling.FEW_DECLARATIONS :])


@before(5, projects.give)
def _give(state: State, stream: Stream, owner: Owner) -> None:
    simulation = state.tables.simulations[stream.simulation]
    if owner.project and not simulation.project:
        shown = is_born_published(state, stream, owner)
        given = replace(simulation, project=owner.project, published=shown)
        state.put_simulation(simulation.name, given)


@before(5, projects.reassign)
def _reassign(state: State, doubtful: RunName, record: RunRecord) -> None:
    for name in sorted(state.by_default_name.get(doubtful.name, NO_STREAMS).sources):
        if (row := state.tables.simulations[name]).project == doubtful.project:
            given = replace(row, project=record.run.project, published=name in record.published)
            publications.change_owner(state, given)
