"""The steps that wait for parts, by name."""

import asyncio
from collections.abc import Collection, Iterable, Mapping

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, Abandon, FieldSelection
from cubelake.catalog.simulations.hiding import MEMBER_KEY
from cubelake.catalog.state.tables import Staged
from cubelake.catalog.view import View
from cubelake.gateway.writing.committing.owners import Owners
from cubelake.gateway.writing.fields import UploadedField
from cubelake.model.moments import Moment


def step_name(field: UploadedField, owners: Owners) -> str:
    step, project = f"{field.stream} {field.moment[0]} {field.moment[1]}", owners.project_of(field)
    return f"{step}\n{project}" if project else step


def project_staged_for(step: str) -> str:
    return step.partition("\n")[2]


async def abandon(catalog: Replica, steps: Iterable[tuple[str, float]]) -> None:
    await asyncio.gather(*[catalog.propose(Abandon(*step)) for step in steps])


async def abandon_later(catalog: Replica, restarts: Mapping[str, float]) -> None:
    """Drops the staged steps that a dead job left: later ones, begun before the restart."""
    begun = [(step, staged.begun) for step, staged in catalog.view.staged.items()]
    left = {
        (step, at)
        for first, restarted in restarts.items()
        for step, at in begun
        if at < restarted and _follows(step, first)
    }
    await abandon(catalog, sorted(left))


def overtaken(view: View, saved: Collection[str]) -> dict[str, Staged]:
    """The steps before these that still wait with a part that came with `supersede`."""
    return {
        step: staged
        for step, staged in view.staged.items()
        if any(part.supersedes for part in staged.parts.values())
        and step not in saved
        and any(_follows(later, step) for later in saved)
    }


def whole_steps(view: View, fields: Iterable[UploadedField]) -> list[FieldSelection]:
    """The saved steps with these keys, and variables added to them. Members restart apart."""
    steps = set()
    for one in fields:
        saved = view.locate(*one.key)
        if saved and (simulation := view.simulation(saved.stream.source)):
            members = (None, view.variable(one.variable).key.get(MEMBER_KEY))
            for stream in view.streams_in(simulation):
                if stream.key.get(MEMBER_KEY) in members and (at := stream.find(one.moment)):
                    steps.add((stream.name, at))
    return [FieldSelection(name, ((at, at),), None) for name, at in sorted(steps)]


def fields_of(step: str, staged: Staged) -> list[UploadedField]:
    stream, moment = _place_of(step)
    return [
        UploadedField(variable, stream, moment, (volume, *at) if volume else None, size, None)
        for part in staged.parts.values()
        for variable, volume, *at, size in np.frombuffer(part.fields, STAGED_FIELD).tolist()
    ]


def _place_of(step: str) -> tuple[str, Moment]:
    stream, base, lead = step.partition("\n")[0].rsplit(" ", 2)
    return stream, (int(base), int(lead))


def _follows(step: str, other: str) -> bool:
    (stream, moment), (its_stream, its_moment) = _place_of(step), _place_of(other)
    alike = stream == its_stream and project_staged_for(step) == project_staged_for(other)
    return alike and moment > its_moment


def first_steps(fields: Iterable[UploadedField], owners: Owners) -> list[str]:
    """The name of each stream's earliest step among the fields."""
    firsts = {one.stream: one for one in sorted(fields, key=lambda one: one.moment, reverse=True)}
    return [step_name(one, owners) for one in firsts.values()]
