"""Before format 5, a record listed the names under which its run was published."""

from msgspec.structs import replace

from cubelake.catalog.records import Owner
from cubelake.catalog.runs.publications import change_owner, open_names, runs_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.runs import doubt
from cubelake.runs.record import RunName, RunRecord


def is_born_published(state: State, stream: Stream, owner: Owner) -> bool:
    records = (_record(state, RunName(name, owner.project)) for name in stream.default_names)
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


def migrate(state: State) -> None:
    """Has the records say which runs are published, and whose the forgotten runs were."""
    tables = state.tables
    for name in sorted(name for name, row in tables.simulations.items() if row.published):
        live = (one for one in state.by_simulation[name] if one.expiries)
        for run in sorted(runs_in(state, live), key=str):
            record = _record(state, RunName(run.name, tables.simulations[name].project))
            state.put_record(record.run, replace(record, published=record.published | {str(run)}))
    open_names.present(state, set[str]().union(*state.unpublished.values()))
    for record in (_record(state, run) for run in sorted(tables.lapsed) if run.project):
        if not (record.sites or doubt.is_stand_in(record.run.project)):
            state.put_record(record.run, replace(record, sites=frozenset([tables.site])))


def _record(state: State, run: RunName) -> RunRecord:
    return state.tables.runs.get(run.name, {}).get(run.project) or RunRecord(run)


def _are_all_published(state: State, name: str, project: str) -> bool:
    """Whether every run that has that name here is. Another site may have other runs under it."""
    runs = {run for one in state.by_simulation[name] if one.expiries for run in one.default_names}
    records = (_record(state, RunName(run, project)) for run in runs)
    return state.tables.format < 4 or all(name in record.published for record in records)
