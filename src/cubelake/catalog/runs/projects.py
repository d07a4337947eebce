"""Whose each simulation is, and how much a project may keep at this site."""

from msgspec.structs import replace

from cubelake.catalog.records import AcceptGridFile, Owner, Ownership
from cubelake.catalog.runs import numbering
from cubelake.catalog.runs.publications import change_owner, open_names
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.spans import NO_STREAMS
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.runs.record import ANY_PROJECT, RunName, RunRecord

SCOPES_KEPT = 256


def owner_by_name(state: State, stream: str) -> Owner | None:
    """The owner of the simulation that steps saved under that name would join."""
    known = state.tables.streams.get(stream)
    name = known.source if known else numbering.owner_of(state, stream)
    simulation = state.tables.simulations.get(name)
    return Owner(simulation.project, simulation.published) if simulation else None


def project_by_keys(state: State, default_name: str) -> str | None:
    """The one project that has data under a default name here. None if there is no data."""
    streams = state.by_default_name.get(default_name)
    return state.tables.simulations[streams[0].source].project if streams else None


def use(state: State, project: str) -> int:
    """Bytes of GRIB that have not expired. Withdrawn and superseded fields take room till then."""
    return sum(state.by_simulation[name].live_bytes for name in state.by_project.get(project, ()))


def has_room(state: State, project: str, more: int) -> bool:
    quota = state.tables.quotas.get(project)
    return quota is None or not more or use(state, project) + more <= quota


def allows(state: State, ownership: Ownership, streams: list[str]) -> bool:
    """Whether the owners and quotas that a commit's proposer saw still hold."""
    for stream in streams:
        owner = owner_by_name(state, stream)
        if owner and owner.project != ownership.of_stream(stream).project:
            return False
        if owner and owner.project and not is_as_seen(state, owner, ownership.of_stream(stream)):
            return False
    claims, charges = ownership.by_keys.items(), ownership.charges.items()
    return all(project_by_keys(state, name) in (None, own) for name, own in claims) and all(
        has_room(state, project, more) for project, more in charges
    )


@revised
def is_as_seen(state: State, owner: Owner, seen: Owner) -> bool:
    return owner == seen


@revised
def give(state: State, stream: Stream, owner: Owner) -> None:
    """Sets the project of a stream's simulation, if that has just begun."""
    simulation = state.tables.simulations[stream.simulation]
    if owner.project and not simulation.project:
        given = replace(simulation, project=owner.project, published=False)
        state.put_simulation(simulation.name, given)
        open_names(state, [simulation.name])


@revised
def publish(state: State, names: list[str], project: str) -> None:
    """Follows a record of the project that has just gained these published names."""
    if names:
        open_names(state, state.unpublished.get(project, ()))


@revised
def reassign(state: State, doubtful: RunName, record: RunRecord) -> None:
    """Gives the simulations that were saved in doubt to the record's project."""
    for name in sorted(state.by_default_name.get(doubtful.name, NO_STREAMS).sources):
        if (simulation := state.tables.simulations[name]).project == doubtful.project:
            change_owner(state, replace(simulation, project=record.run.project, published=False))
            open_names(state, [name])


def set_quota(tables: Tables, project: str, most: int | None) -> None:
    tables.quotas.pop(project, None)
    if most is not None:
        tables.quotas[project] = most


def accept_grid_file(tables: Tables, record: AcceptGridFile) -> None:
    before = () if record.anew else tables.grid_files.get(record.version)
    if record.projects is None:
        tables.grid_files.pop(record.version, None)
    elif before is not None:
        tables.grid_files[record.version] = tuple(sorted({*before, *record.projects}))


def variables_behind(state: State, closed: frozenset[str]) -> frozenset[int]:
    """The variables that only unpublished simulations of these projects have or need."""
    if closed not in state.scoped:
        if len(state.scoped) >= SCOPES_KEPT:
            state.scoped = {}
        names = {name for project in closed for name in state.unpublished.get(project, ())}
        names |= grid_files_behind(state, closed)
        schemas = {s.schema for name in names for s in state.by_simulation[name].of_each_kind()}
        numbers = {number for schema in schemas for number in schema.variables.tolist()}
        state.scoped[closed] = frozenset(state.held_only_by(numbers, names.__contains__))
    return state.scoped[closed]


def grid_files_behind(state: State, closed: frozenset[str]) -> frozenset[str]:
    """The grid files on whose grids only unpublished simulations of these projects lie."""
    return frozenset(file for file, users in _private_grids(state).items() if users <= closed)


def with_secrets(state: State) -> set[str]:
    """The projects that have anything at this site which outsiders may not see."""
    grids = _private_grids(state).values() if state.was_told_of_projects else ()
    return set(state.unpublished).union(*grids)


def _private_grids(state: State) -> dict[str, frozenset[str]]:
    if state.private_grids is None:
        files = (GRID_STREAM_PREFIX + grid for grid in state.tables.grids)
        users = {one: _private_users(state, one) for one in files if one in state.by_simulation}
        state.private_grids = {file: projects for file, projects in users.items() if projects}
    return state.private_grids


def _private_users(state: State, grid_file: str) -> frozenset[str]:
    """The projects with simulations on that file's grid. None count if anyone may read one.

    A file without any may be any project's, whose run is yet to come or has been forgotten.
    """
    on_it = state.searchable.having("gridspec", grid_file.removeprefix(GRID_STREAM_PREFIX))
    groups = set(map(state.streams_of.__getitem__, on_it))
    names = {name for streams in groups for name in streams.sources} - {grid_file}
    users = [state.tables.simulations[name] for name in names]
    is_private = all(one.project and not one.published for one in users)
    return frozenset(
        [one.project for one in users if is_private] if users else [ANY_PROJECT.project]
    )
