"""The catalog's projects and the runs that they own, which are the same for every reader."""

import math
from collections.abc import Mapping

from cubelake.catalog.records import Owner
from cubelake.catalog.runs import numbering, projects, recording
from cubelake.catalog.runs.publications import SingleRun, runs_in
from cubelake.catalog.state.spans import NO_STREAMS
from cubelake.catalog.storage_view import from_tables
from cubelake.catalog.views.simulations import SimulationView
from cubelake.geometry import needs_coordinates
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.model.run_names import simulation_name
from cubelake.runs import doubt
from cubelake.runs.record import RunName


class ProjectView(SimulationView):
    quotas: Mapping[str, int] = from_tables("quotas")
    # Whether the lake may have had projects before this site could be told of them.
    is_new: bool = from_tables("is_new")
    # The incarnations of the nodes that ran when the site last knew the lake to have none.
    acquainted_with: frozenset[int] = from_tables("acquainted_with")
    # Whether a rescue may have lost all trace of a project's run.
    may_lack_runs: bool = from_tables("may_lack_runs")

    @property
    def has_projects(self) -> bool:
        return bool(self._state.by_project)

    def count_by_project(self) -> dict[str, int]:
        """How many simulations each project has."""
        return {project: len(names) for project, names in self._state.by_project.items()}

    def owner_by_name(self, stream: str) -> Owner | None:
        return projects.owner_by_name(self._state, stream)

    def project_by_name(self, stream: str) -> str:
        """It is empty for an open run, and for a name that the site does not have."""
        return owner.project if (owner := self.owner_by_name(stream)) else ""

    def runs_under(self, name: str) -> set[SingleRun]:
        return runs_in(self._state, numbering.streams_of(self._state, name))

    def names_of(self, project: str, run: SingleRun) -> set[str]:
        """The names under which the site has had steps of that project's run."""
        streams = self._state.by_default_name.get(run.name, NO_STREAMS)
        if self.project_by_keys(run.name) != project:
            return set()
        if run.base is None:
            return set(streams.sources)
        ends = (run.base, -math.inf), (run.base, math.inf)
        return {one.source for one in streams.reaching(*ends, 0) if len(one.steps_between(*ends))}

    def is_published(self, project: str, run: SingleRun) -> bool:
        return run.is_published(self.record(RunName(run.name, project)))

    def published_names(self, default_name: str) -> frozenset[str]:
        """Of the run with these keys. None count if two projects have used them."""
        owners = self.recorded_owners(default_name)
        return self.record(RunName(default_name, owners[0] if len(owners) == 1 else "")).published

    def recorded_owners(self, default_name: str) -> list[str]:
        """The projects that have saved steps under these keys, as far as records have come here."""
        records = self._tables.runs.get(default_name, {}).values()
        return [r.run.project for r in records if r.sites and not doubt.is_stand_in(r.run.project)]

    def former_projects(self, default_name: str) -> set[str]:
        """As `recorded_owners`, but only projects, and with those whose run was forgotten here."""
        return {*self.recorded_owners(default_name), *self.forgotten_projects(default_name)} - {""}

    def forgotten_projects(self, default_name: str) -> set[str]:
        owners = (run.project for run in self._tables.lapsed if run.name == default_name)
        return {one for one in owners if one and not doubt.is_stand_in(one)}

    def is_surely_open(self, default_name: str) -> bool:
        return recording.is_surely_open(self._tables, default_name)

    @property
    def projects_known(self) -> list[str]:
        """Those that have a simulation here, or whose records have come here.

        The record of an admin's run that was once in doubt stays, and shows no project.
        """
        recorded = self._state.recorded_projects
        if not self._state.was_told_of_projects:
            recorded = recorded - {doubt.stand_in(None)}
        return sorted({*self._state.by_project, *recorded} - {""})

    def runs_in_doubt(self) -> list[RunName]:
        stand_ins = sorted(filter(doubt.is_stand_in, self._state.by_project))
        names = ((name, one) for one in stand_ins for name in self._state.by_project[one])
        kinds = (
            (s, one) for name, one in names for s in self._state.by_simulation[name].of_each_kind()
        )
        return sorted(
            {RunName(name, one) for stream, one in kinds for name in stream.default_names}
        )

    def may_yet_open(self) -> set[str]:
        """The names in doubt that this reader does not see, and that may turn out to be open."""
        hidden = (run for run in self.runs_in_doubt() if run.project in self.closed)
        return {
            source
            for name, stand_in in hidden
            if self.record(RunName(name)).sites or not doubt.projects_of(stand_in)
            for source in self._state.by_default_name[name].sources
        }

    def project_by_keys(self, default_name: str) -> str | None:
        return projects.project_by_keys(self._state, default_name)

    def projects_accepting(self, grid_file_version: str) -> tuple[str, ...] | None:
        """None if all do."""
        return self._tables.grid_files.get(grid_file_version)

    def projects_placed_by(self, source: str) -> set[str]:
        return {run.project for run in self.runs_placed_by(source)}

    def runs_placed_by(self, source: str) -> set[RunName]:
        """If that is a grid file, saved or not: the runs that have live fields on its grid."""
        name = source.removeprefix(GRID_STREAM_PREFIX)
        grid = self._tables.grids.get(name) if name != source else None
        if not (grid and needs_coordinates(grid)):
            return set()
        knowns = enumerate(self._tables.variables)
        on_it = [number for number, one in knowns if one.variable.key.get("gridspec") == name]
        names = {simulation_name(self.variable(number)) for number in on_it}
        live = (one for one in self.streams_holding(on_it) if one.live_fields)
        held = names.intersection(name for stream in live for name in stream.default_names)
        return {RunName(name, self.project_by_keys(name) or "") for name in held}

    def use_of(self, project: str) -> int:
        return projects.use(self._state, project)
