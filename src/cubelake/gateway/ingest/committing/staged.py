"""The steps that wait for parts, by name."""

import asyncio
import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, Abandon, StagePart
from cubelake.catalog.state.rows import Staged
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.model.ensembles import MEMBER_TYPES, product_of, type_of_members
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.model.run_names import simulation_name
from cubelake.runs import doubt
from cubelake.runs.attempts import MEMBER_KEY, code_of
from cubelake.security.tokens import is_member

_REALIZATION = "realization"


class _Member(NamedTuple):
    number: str
    realization: str


def _member_of(variable: Variable) -> _Member:
    return _Member(variable.key.get(MEMBER_KEY, ""), variable.key.get(_REALIZATION, ""))


def step_name(stream: str, moment: Moment, project: str, members: Collection[str] = ()) -> str:
    """Each project's parts wait apart, so that an outsider can neither add one nor see them.

    So do the parts of different ensemble members, which may be of different jobs.
    """
    code = f"{code_of(' '.join(sorted(members))):x}" if members else ""
    return f"{stream} {moment[0]} {moment[1]}\n{project}\n{code}".rstrip("\n")


def place_of(step: str) -> tuple[str, Moment]:
    stream, base, lead = step.partition("\n")[0].rsplit(" ", 2)
    return stream, (int(base), int(lead))


def project_staged_for(step: str) -> str:
    return step.partition("\n")[2].partition("\n")[0]


async def abandon(
    catalog: Replica, steps: Iterable[tuple[str, float]], part: int | None = None
) -> None:
    await asyncio.gather(*[catalog.propose(Abandon(*step, part)) for step in steps])


def waiting_bytes(view: View, project: str, counts: Callable[[str], bool] | None = None) -> int:
    """Adds up the project's parts of each waiting step that `counts`."""
    steps = filter(counts, view.staged)
    own = (view.staged[step] for step in steps if project_staged_for(step) == project)
    return sum(part.stored_bytes for staged in own for part in staged.parts.values())


def fields_of(step: str, parts: Iterable[StagePart]) -> list[UploadedField]:
    stream, moment = place_of(step)
    return [
        UploadedField(variable, stream, moment, (volume, *at) if volume else None, size, digest)
        for part in parts
        for (variable, volume, *at, size), digest in itertools.zip_longest(
            np.frombuffer(part.fields, STAGED_FIELD).tolist(), part.digests
        )
    ]


def members_of(view: View, fields: Iterable[UploadedField]) -> set[str]:
    """A default name tells realizations apart by itself."""
    variables = ((view.variable(n), name) for n, name in {(f.variable, f.stream) for f in fields})
    each = ((_member_of(one), name == simulation_name(one)) for one, name in variables)
    return {
        own.number if is_default or not own.realization else "/".join(own)
        for own, is_default in each
    } - {""}


async def with_project_that_waits(
    catalog: Replica, fields: list[UploadedField], terms: Terms
) -> Terms:
    """A run has its project from its first part on, though that step is not whole yet."""
    if terms.project or terms.projects == ():
        return terms
    if not (
        new := {s for s in {one.stream for one in fields} if not catalog.view.owner_by_name(s)}
    ):
        return terms
    view = await catalog.current()
    waiting = {project_staged_for(step) for step in view.staged if place_of(step)[0] in new}
    known = (one for one in waiting if one and not doubt.is_stand_in(one))
    if len(own := sorted(one for one in known if is_member(terms.projects, one))) > 1:
        raise Conflict(f"parts of this run wait for {' and for '.join(own)}: name the `project`")
    return dataclasses.replace(terms, project=own[0]) if own else terms


class _Contents(NamedTuple):
    runs: set[str]  # by their default names
    members: set[_Member]
    variables: set[frozenset[tuple[str, str]]]  # their keys, whatever the member

    def is_related_to(self, other: "_Contents") -> bool:
        """A coupled model's other component may be of no member, and then goes with any."""
        pairs = itertools.product(self.members, other.members)
        is_component = self.runs.isdisjoint(other.runs) and any(
            all(a == b or not (a and b) for a, b in zip(*pair, strict=True)) for pair in pairs
        )
        return bool(
            self.members & other.members or self.variables & other.variables or is_component
        )


class Gatherer:
    """Finds all the parts of a step, under whatever names they wait."""

    def __init__(self, view: View) -> None:
        self._view, self._by_moment = view, defaultdict[Moment, list[str]](list)
        for name in view.staged:
            self._by_moment[place_of(name)[1]].append(name)

    def whole(self, step: str, own: StagePart) -> dict[str, Staged] | None:
        """Returns the parts that make up the step with this one, or None if any is missing.

        Writers may share a step by variable or by member. Parts that have neither in common are
        of jobs that run side by side.
        """
        found = {step: self._view.staged[step]}
        numbers = set(found[step].parts)
        stream, moment = place_of(step)
        others = [name for name in self._by_moment[moment] if name != step]
        streams = self._streams_with(step) if others else ()
        rest = [name for name in others if place_of(name)[0] in streams]
        rest.sort(key=lambda name: place_of(name)[0] != stream)
        while len(numbers) < own.of:
            fitting = (name for name in rest if self._may_join(name, step, own, numbers))
            name = next((name for name in fitting if self._is_related(name, found)), None)
            if name is None:
                return None
            found[name] = self._view.staged[name]
            numbers.update(found[name].parts)
        return found

    def _streams_with(self, step: str) -> set[str]:
        """An ensemble's control and its other members may have different default names."""
        streams = {place_of(step)[0]}
        for field in _fields_in({step: self._view.staged[step]})[:1]:
            one = self._view.variable(field.variable)
            if one.key.get("type") in MEMBER_TYPES and simulation_name(one) in streams:
                kinds = (replace(one, key=one.key | {"type": kind}) for kind in MEMBER_TYPES)
                streams.update(map(simulation_name, kinds))
        return streams

    def _may_join(self, name: str, step: str, own: StagePart, numbers: set[int]) -> bool:
        parts = self._view.staged[name].parts
        if numbers & parts.keys() or {0, own.of} <= numbers | parts.keys():
            return False
        projects, theirs = (
            set(map(project_staged_for, [step, *own.unless])),
            project_staged_for(name),
        )
        return all(map(own.fits, parts.values())) and (
            theirs in projects
            or (
                not theirs
                and place_of(name) == place_of(step)
                and all(_is_by_member(one, own) for one in parts.values())
            )
        )

    def _is_related(self, name: str, found: dict[str, Staged]) -> bool:
        one, other = (
            self._contents(field.variable for field in _fields_in(steps))
            for steps in ({name: self._view.staged[name]}, found)
        )
        return one.is_related_to(other) and self._has_whole_control([name, *found])

    def _has_whole_control(self, names: list[str]) -> bool:
        """A control under another name that lacks any of the members' variables has its own job."""
        if len(set(map(place_of, names))) == 1:
            return True
        fields = _fields_in({name: self._view.staged[name] for name in names})
        every = {one.variable for one in fields}
        control = (one for one in every if _as_member(own := self._view.variable(one)) != own)
        return self._contents(control).variables == self._contents(every).variables

    def _contents(self, numbers: Iterable[int]) -> _Contents:
        known = map(self._view.variable, numbers)
        variables = [_as_member(one) for one in known if one.key]  # One may be forgotten by now.
        return _Contents(
            set(map(simulation_name, variables)),
            set(map(_member_of, variables)),
            {_for_any_member(one.key) for one in variables},
        )


def _fields_in(steps: dict[str, Staged]) -> list[UploadedField]:
    return [one for name, own in steps.items() for one in fields_of(name, own.parts.values())]


def _as_member(variable: Variable) -> Variable:
    """An ensemble's control is no other component, though its `type` differs."""
    kind = type_of_members(variable.key.get("type"))
    return replace(variable, key=variable.key | {"type": kind}) if kind else variable


def _for_any_member(key: dict[str, str]) -> frozenset[tuple[str, str]]:
    """What was made from the members, such as their mean, is of their variable too."""
    own = {MEMBER_KEY, _REALIZATION, "type", *dict(product_of(key))}
    return frozenset(pair for pair in key.items() if pair[0] not in own)


def _is_by_member(part: StagePart, own: StagePart) -> bool:
    """Whether a part that named no project came from a member of this one's."""
    stand_ins = filter(doubt.is_stand_in, map(project_staged_for, part.unless))
    return any(doubt.may_become(one, project_staged_for(own.step)) for one in stand_ins)
