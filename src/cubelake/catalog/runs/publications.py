"""Which of a project's runs everyone may read.

A run's record says whether it is published. Readers are let in by name, so a name is open once all
the runs under it are published, and uploads never put published and private runs under one name.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.catalog.runs import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import distinct
from cubelake.model.run_names import (
    EXACTLY,
    exact_name,
    is_operational_forecast,
    run_name,
    simulation_name,
)
from cubelake.runs.record import RunRecord


class SingleRun(NamedTuple):
    """What is published as a whole: a run, or one start of an operational forecast."""

    name: str  # the default name
    base: int | None

    def __str__(self) -> str:
        return self.name if self.base is None else run_name(self.name, self.base)

    def is_published(self, record: RunRecord | None) -> bool:
        names = record.published if record else frozenset()
        return bool(names) if self.base is None else str(self) in names


def runs_in(
    state: State, streams: Iterable[Stream], first: float = -math.inf, last: float = math.inf
) -> set[SingleRun]:
    """Returns the runs that the streams have ever held, with forecasts only of those bases."""
    kinds: dict[Schema, dict[tuple[str, bool], dict[int, int]]] = {}
    runs = set()
    for stream in streams:
        if (schema := stream.schema) not in kinds:
            kinds[schema] = {}
            for number, track in zip(*schema.table[:2].tolist(), strict=True):
                variable = state.tables.variables[number].variable
                kind = simulation_name(variable), is_operational_forecast(variable)
                kinds[schema].setdefault(kind, {})[track] = number
        for (name, is_forecast), by_track in kinds[schema].items():
            if not is_forecast:
                runs.add(SingleRun(name, None))
                continue
            steps = stream.steps_between((first, -math.inf), (last, math.inf))
            for number in by_track.values():
                bases = distinct(stream.moments(stream.steps_of(number, steps)).base)
                runs.update(SingleRun(name, base) for base in bases.tolist())
    return runs


@revised
def open_names(state: State, names: Iterable[str]) -> None:
    """Opens those of the names whose runs are all published."""
    for row in filter(None, map(state.tables.simulations.get, sorted(names))):
        if row.published or not row.project:
            continue
        streams = numbering.streams_of(state, row.name)
        records = {
            name: state.tables.runs.get(name, {}).get(row.project)
            for stream in streams.of_each_kind()
            for name in stream.default_names
        }
        if any(one and one.published for one in records.values()) and all(
            run.is_published(records.get(run.name)) for run in runs_in(state, streams)
        ):
            if has_other_keys(state, streams.of_each_kind(), records):
                continue
            change_owner(state, replace(row, published=True))


@revised
def has_other_keys(
    state: State, streams: Iterable[Stream], records: dict[str, RunRecord | None]
) -> bool:
    """Whether any keys only share the default name of those that were published."""
    schemas = {stream.schema for stream in streams}
    for number in {number for one in schemas for number in one.variables.tolist()}:
        variable = state.tables.variables[number].variable
        record = records.get(simulation_name(variable))
        if record and was_left_out(exact_name(variable), record):
            return True
    return False


def was_left_out(exact: str, record: RunRecord) -> bool:
    """Whether the run was published for other exact names. Earlier releases recorded none."""
    names = record.published
    return exact not in names and any(name.startswith(EXACTLY) for name in names)


def change_owner(state: State, simulation: SimulationRow) -> None:
    state.put_simulation(simulation.name, simulation)
    streams = numbering.streams_of(state, simulation.name)
    for stream in streams:
        state.note_change(stream)
    for stream in streams.of_each_kind():
        state.note_reshaped(stream.schema.variables)
