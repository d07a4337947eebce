"""Whose each simulation is, and how much a project may keep at this site."""

from msgspec.structs import replace

from cubelake.catalog.records import AcceptGridFile, Owner, Ownership
from cubelake.catalog.simulations import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import Tables

SCOPES_KEPT = 256


def owner_by_name(tables: Tables, stream: str) -> Owner | None:
    """The owner of the simulation that steps saved under that name would join."""
    known = tables.streams.get(stream)
    name = known.source if known else numbering.owner_of(tables, stream)
    simulation = tables.simulations.get(name)
    return Owner(simulation.project, simulation.published) if simulation else None


def project_by_keys(state: State, default_name: str) -> str | None:
    """The one project that has data under a default name here. None if there is no data."""
    streams = state.by_default_name.get(default_name)
    return state.tables.simulations[streams[0].source].project if streams else None


def use(state: State, project: str) -> int:
    """Bytes of GRIB that have not expired. Withdrawn and superseded fields take room till then."""
    own = (state.tables.simulations[name] for name in state.by_project.get(project, ()))
    return sum(s.live_bytes for one in own for s in numbering.streams_of(state.tables, one))


def has_room(state: State, project: str, more: int) -> bool:
    quota = state.tables.quotas.get(project)
    return quota is None or not more or use(state, project) + more <= quota


def allows(state: State, ownership: Ownership, streams: list[str]) -> bool:
    """Whether the owners and quotas that a commit's proposer saw still hold."""
    for stream in streams:
        owner = owner_by_name(state.tables, stream)
        if owner and owner.project != ownership.of_stream(stream).project:
            return False
    claims, charges = ownership.by_keys.items(), ownership.charges.items()
    return all(project_by_keys(state, name) in (None, own) for name, own in claims) and all(
        has_room(state, project, more) for project, more in charges
    )


def give(state: State, name: str, owner: Owner) -> None:
    """Sets the project of a simulation that has just begun."""
    simulation = state.tables.simulations[name]
    if owner.project and not simulation.project:
        given = replace(simulation, project=owner.project, published=owner.published)
        state.put_simulation(name, given)


def publish(state: State, names: list[str]) -> None:
    tables = state.tables
    for simulation in filter(None, map(tables.simulations.get, names)):
        state.put_simulation(simulation.name, replace(simulation, published=True))
        for stream in numbering.streams_of(tables, simulation):
            state.note_change(stream)
            state.note_reshaped(stream.roster.variables)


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
    """The variables that only unpublished simulations of these projects have."""
    if closed not in state.scoped:
        if len(state.scoped) >= SCOPES_KEPT:
            state.scoped = {}
        names = {name for project in closed for name in state.unpublished[project]}
        own = (state.tables.simulations[name] for name in names)
        rosters = {s.roster for one in own for s in numbering.streams_of(state.tables, one)}
        numbers = {number for roster in rosters for number in roster.variables.tolist()}
        state.scoped[closed] = frozenset(state.held_only_by(numbers, lambda s: s.source in names))
    return state.scoped[closed]
