"""Which variables a request asks for, found without looking at the others."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import islice
from typing import TypeVar

from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN
from cubelake.model.field import FROM_START, GRID_FILE_KEY, SOFT_KEYS, Variable
from cubelake.query.parse.spelling import canonical_key, fold
from cubelake.query.request import Request
from cubelake.query.selection import KeyValues

T = TypeVar("T")
KEY_NAMES = "*"  # in alternatives: the keys that the site does have
_ADDED_AT_ONCE = 1024  # so that they stay in the processor's cache
_MOST_ALTERNATIVES = 40
_MOST_NEAR_MISSES = 8  # asked values to look for near misses of
_NEIGHBOURS = 3  # on each side of one


def _grouped(ids: list[int], values: Sequence[T]) -> Iterable[tuple[T, list[int]]]:
    if values and values.count(values[0]) == len(values):
        return [(values[0], ids)]
    groups = defaultdict(list)
    for id, value in zip(ids, values, strict=True):
        groups[value].append(id)
    return groups.items()


def _take_away(postings: dict[T, set[int]], leaving: dict[T, set[int]]) -> None:
    for value, ids in leaving.items():
        postings[value] -= ids
        if not postings[value]:
            del postings[value]


class VariableIndex:
    def __init__(self) -> None:
        self.edition = 0  # rises with every change
        self._postings: dict[str, dict[str, set[int]]] = {}  # by key, then folded value
        self._by_axes: dict[tuple[str, ...], set[int]] = defaultdict(set)
        self._without_levels: dict[str, set[int]] = defaultdict(set)  # by levtype
        self._alphabets: dict[str, tuple[list[str], list[str]]] = {}  # by key; made when needed

    def add(self, id: int, variable: Variable) -> None:
        self.add_all({id: variable})

    def add_all(self, variables: Mapping[int, Variable]) -> None:
        """Key by key, which for many is far quicker than one variable at a time."""
        self.edition += bool(variables)
        for names, ids in _grouped(list(variables), [tuple(v.key) for v in variables.values()]):
            for at in range(0, len(ids), _ADDED_AT_ONCE):
                some = ids[at : at + _ADDED_AT_ONCE]
                self._add_alike(names, some, [variables[id] for id in some])

    def remove_all(self, variables: Mapping[int, Variable]) -> None:
        self.edition += bool(variables)
        leaving = VariableIndex()
        leaving.add_all(variables)
        for name, by_value in leaving._postings.items():
            _take_away(self._postings[name], by_value)
            if not self._postings[name]:
                del self._postings[name]
        _take_away(self._by_axes, leaving._by_axes)
        _take_away(self._without_levels, leaving._without_levels)
        self._alphabets.clear()

    def match(self, request: Request) -> list[int]:
        """Ascending."""
        # A match is in some set of every clause. Starting from the rarest keeps the work small.
        clauses = [self._clause(request, k) for k, v in request.keys.items() if not v.every]
        clauses.append([ids for axes, ids in self._by_axes.items() if request.fits(axes)])
        clauses.sort(key=lambda clause: sum(map(len, clause)))
        found: set[int] = set().union(*clauses[0])
        for clause in clauses[1:]:
            if len(clause) != 1:
                found = set().union(*(found & ids for ids in clause))
            elif not found <= clause[0]:  # A test is quicker than a new set.
                found &= clause[0]
        if GRID_FILE_KEY not in request.keys:
            found.difference_update(*self._postings.get(GRID_FILE_KEY, {}).values())
        for name, stored in self._postings.items() if request.exact else ():
            if name not in request.keys and name not in SOFT_KEYS:
                found -= set().union(*(found & ids for ids in stored.values()))
        return sorted(self._fitting(found, request.only) if request.only else found)

    def _fitting(self, found: set[int], alternatives: Sequence[dict[str, KeyValues]]) -> set[int]:
        names, fitting = {name for keys in alternatives for name in keys}, set[int]()
        lacking = {
            n: found.difference(*self._postings[n].values()) for n in names & {*self._postings}
        }
        for keys in alternatives:
            asked = (name for name in keys if not keys[name].every)
            sets = [set().union(*self._clause(Request(keys), name)) for name in asked]
            sets += [found, *(ids for name, ids in lacking.items() if name not in keys)]
            fitting |= set.intersection(*sorted(sets, key=len))
        return fitting

    def values_of(self, name: str) -> tuple[str, ...]:
        return tuple(self._postings.get(name, ()))

    def having(self, name: str, value: str) -> Set[int]:
        return self._postings.get(name, {}).get(fold(name, value), frozenset())

    def _add_alike(self, names: tuple[str, ...], ids: list[int], alike: list[Variable]) -> None:
        columns = zip(*(variable.key.values() for variable in alike), strict=True)
        stored = dict(zip(map(canonical_key, names), columns, strict=True))
        for name, column in stored.items():
            for value, some in _grouped(ids, column):
                self._post(name, fold(name, value), some)
        for name, some in _grouped(ids, [variable.short_name for variable in alike]):
            if name:
                self._post("param", name.lower(), some)
        for axes, some in _grouped(ids, [variable.axes for variable in alike]):
            self._by_axes[axes].update(some)
        if "levelist" not in stored:
            for levtype, some in _grouped(ids, stored.get("levtype", [""] * len(ids))):
                self._without_levels[fold("levtype", levtype)].update(some)

    def _post(self, name: str, value: str, ids: list[int]) -> None:
        self._postings.setdefault(name, {}).setdefault(value, set()).update(ids)

    def _clause(self, request: Request, name: str) -> list[set[int]]:
        stored, asked = self._postings.get(name, {}), request.keys[name]
        wanted = [value for value in stored if asked.terms_met(value)] if asked.spans else []
        if name == "timespan":
            wanted.append(FROM_START)  # it has the asked length at one step; the judge picks that
        wanted += asked.spelled_as_in(stored)
        clause = [stored[value] for value in wanted if value in stored]
        if name == "levelist":
            clause += [self._without_levels.get(t, set()) for t in request.surface_level_types()]
        if name == CALENDAR_KEY and GREGORIAN.name in asked.listed:  # which is stored as no key
            clause += [ids.difference(*stored.values()) for ids in self._by_axes.values()]
        return clause

    def alternatives(
        self, request: Request, hidden: Set[int] = frozenset()
    ) -> dict[str, list[str]]:
        """Stored values, likeliest first, of each key that has a value which nothing here has.

        A key that nothing here has gets an empty list. It is as if `hidden` were not here.
        """
        found: dict[str, list[str]] = {}
        for name, asked in request.keys.items():
            if not (stored := self._shown(name, hidden)):
                found[name] = []
                found[KEY_NAMES] = sorted(key for key in self._postings if self._shown(key, hidden))
                continue
            listed = asked.spelled_as_in(stored)
            if unmet := [value for value in listed if value not in stored]:
                values = [value for value in listed if value in stored]
                if len(stored) > _MOST_ALTERNATIVES:
                    for value in unmet[:_MOST_NEAR_MISSES]:
                        values += filter(stored.__contains__, self._neighbours(name, value))
                found[name] = list(dict.fromkeys([*values, *islice(stored, _MOST_ALTERNATIVES)]))
        return found

    def _shown(self, name: str, hidden: Set[int]) -> dict[str, set[int]]:
        stored = self._postings.get(name, {})
        return {v: ids for v, ids in stored.items() if not ids <= hidden} if hidden else stored

    def _neighbours(self, name: str, value: str) -> list[str]:
        """The stored values that start or end most like `value`. One slip spares one of its ends.

        This must be cheap: a site also lacks what a good request finds at another.
        """
        stored = self._postings[name]
        forward, backward = self._alphabets.get(name, ([], []))
        if len(forward) != len(stored):
            forward, backward = sorted(stored), sorted(own[::-1] for own in stored)
            self._alphabets[name] = forward, backward
        return _around(forward, value) + [own[::-1] for own in _around(backward, value[::-1])]


def _around(ordered: list[str], value: str) -> list[str]:
    at = bisect(ordered, value)
    return ordered[max(at - _NEIGHBOURS, 0) : at + _NEIGHBOURS]
