"""EDR collections: one for each simulation and kind of level.

OWSLib cannot send MARS keys, so a collection's id stands for all but those that EDR has words for.
"""

import functools
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

import xxhash
from cachetools import TTLCache
from msgspec.structs import replace

from cubelake.gateway.assembly import Gateway
from cubelake.gateway.listing.directory import LiveFields
from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.model.calendars import shift_to_gregorian
from cubelake.model.field import SOFT_KEYS, UNDATED_KEY, Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.measures import may_change_units, measure_of
from cubelake.model.run_names import simulation_name
from cubelake.model.units import are_same
from cubelake.protocol.snapshot import NOT_HEARD, snapshot_text
from cubelake.security.tokens import Projects

FREE_KEYS = ("param", "levelist", "number", *SOFT_KEYS)
USUAL = (("domain", "g"), ("type", "fc"))  # left out of ids
_UNSAFE = re.compile(r"[^A-Za-z0-9._-]+")
REUSE_FOR = 5.0  # seconds for which a listing may name the collection of a query


@dataclass
class Collection:
    id: str
    keys: dict[str, Any]
    axes: tuple[str, ...]
    parameters: dict[str, Variable] = field(default_factory=dict)  # by id
    levels: set[str] = field(default_factory=set)
    members: set[str] = field(default_factory=set)
    parts: list[GroupSteps] = field(default_factory=list)

    def add(self, variable: Variable) -> None:
        """A parameter whose fields differ in their units is listed with none."""
        known = self.parameters.get(param := variable.key["param"], variable)
        if not are_same(known.units, variable.units):
            variable = replace(variable, units="", standard_name="")
        self.parameters[param] = variable

    @property
    def is_spelled_out(self) -> bool:
        """Whether its keys' values can stand in its id unchanged."""
        return not any(_UNSAFE.search(str(value)) for value in self.keys.values())

    @property
    def dated(self) -> bool:
        return "date" in self.axes or "year" in self.axes

    @property
    def interval(self) -> tuple[int, int]:
        first, last = min(part.first for part in self.parts), max(part.last for part in self.parts)
        return first + (shift := shift_to_gregorian(first)), last + shift


@dataclass(frozen=True)
class Listed:
    survey: LiveFields
    collections: dict[str, Collection]

    def find(self, id: str) -> Collection:
        if id not in self.collections:
            raise self.survey.not_found(f"collection named {id[:200]!r}")
        return self.collections[id]


class Collections:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._known: TTLCache[Projects, dict[str, Collection]] = TTLCache(64, REUSE_FOR)

    async def list(self, projects: Projects) -> Listed:
        survey = await self._gateway.directory.survey(projects)
        parts = chain.from_iterable(survey.simulations.values())
        self._known[projects] = known = await self._gateway.threads.run(_gather, parts)
        return Listed(survey, known)

    async def for_query(self, id: str, partial: bool, projects: Projects) -> Collection:
        """A query uses only its keys, which never change. The judge says what it holds."""
        if known := self._known.get(projects, {}).get(id):
            return known
        listed = await self.list(projects)
        if partial and listed.survey.silent and id not in listed.collections:
            # Its keys are unknown, so the answer is empty. The snapshot makes it name the sites
            # that were silent for the listing, even if they have come back since.
            unheard = snapshot_text(dict.fromkeys(listed.survey.silent, NOT_HEARD))
            return Collection(id, {"collection": id, "as_of": unheard}, (), levels={"unknown"})
        return listed.find(id)


def ids_by_run(survey: LiveFields, runs: list[str]) -> dict[str, list[str]]:
    """An id begins with its run's default name, so only names that begin alike can vie for one."""
    stems = tuple({part.group.name for run in runs for part in survey.simulations[run]})
    starts = {stem[:length] for stem in stems for length in range(len(stem))}
    parts = chain.from_iterable(survey.simulations.values())
    found = _gather(p for p in parts if p.group.name in starts or p.group.name.startswith(stems))
    return {
        run: [id for id, own in found.items() if own.parts[0].simulation == run] for run in runs
    }


def _gather(parts: Iterable[GroupSteps]) -> dict[str, Collection]:
    found: dict[tuple, Collection] = {}
    for part in parts:
        for own in _collections_of(part.group):
            name, keys = "_".join([own.id, *part.run.values()]), own.keys | part.run
            identity = name, tuple(sorted(keys.items())), own.axes
            whole = found.setdefault(identity, Collection(name, keys, own.axes))
            for variable in own.parameters.values():
                whole.add(variable)
            whole.levels |= own.levels
            whole.members |= own.members
            whole.parts.append(part)
    named: dict[str, Collection] = {}
    sharing = Counter(own.id for own in found.values() if own.is_spelled_out)
    for identity, collection in sorted(found.items()):
        if not collection.is_spelled_out or sharing[collection.id] > 1:
            collection.id += "_" + xxhash.xxh32_hexdigest(ascii(identity).encode())
        named[collection.id] = collection
    return named


@functools.lru_cache(4096)
def _collections_of(group: VariableGroup) -> list[Collection]:
    """What a group adds to each collection. Shared between calls, so never changed."""
    collections: dict[tuple, Collection] = {}
    for variable in (own for own in group.variables if UNDATED_KEY not in own.key):
        keys = {name: value for name, value in variable.key.items() if name not in FREE_KEYS}
        identity = tuple(sorted(keys.items()))
        if identity not in collections:
            collections[identity] = Collection(_name(variable, keys), keys, variable.axes)
        own = collections[identity]
        own.add(_as_answered(variable))
        own.levels.update(filter(None, [variable.key.get("levelist")]))
        own.members.update(filter(None, [variable.key.get("number")]))
    return list(collections.values())


def _as_answered(variable: Variable) -> Variable:
    if not may_change_units(variable):
        return variable
    measure = measure_of(variable, meaning_of(variable))
    return replace(variable, units=measure.units, standard_name=measure.standard_name)


def _name(variable: Variable, keys: dict[str, str]) -> str:
    stem = simulation_name(variable)

    def is_in_stem(name: str) -> bool:
        without = {k: v for k, v in variable.key.items() if k != name}
        return simulation_name(replace(variable, key=without)) != stem

    rest = [v for k, v in sorted(keys.items()) if (k, v) not in USUAL and not is_in_stem(k)]
    return _UNSAFE.sub("-", "_".join([stem, *rest]))
