"""Which variables a request asks for, found without looking at the others."""

from collections import defaultdict
from difflib import get_close_matches
from functools import lru_cache
from itertools import islice

from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.query.request import Request
from cubelake.query.spelling import FROM_START, canonical_key, fold

KEY_NAMES = "*"  # in alternatives: the keys that the site does have
_MOST_ALTERNATIVES = 40
_MOST_NEAR_MISSES = 8  # asked values to look for near misses of


@lru_cache(maxsize=1 << 14)
def _folded(name: str, value: str) -> tuple[str, str]:
    return canonical_key(name), fold(canonical_key(name), value)


class VariableIndex:
    def __init__(self) -> None:
        self._postings: dict[str, dict[str, set[int]]] = {}  # by key, then folded value
        self._by_axes: dict[tuple[str, ...], set[int]] = defaultdict(set)
        self._without_levels: dict[str, set[int]] = defaultdict(set)  # by levtype

    def add(self, id: int, variable: Variable) -> None:
        key = dict(map(_folded, variable.key, variable.key.values()))
        entries = list(key.items())
        if variable.short_name:
            entries.append(("param", variable.short_name.lower()))
        for name, value in entries:
            self._postings.setdefault(name, {}).setdefault(value, set()).add(id)
        self._by_axes[variable.axes].add(id)
        if "levelist" not in key:
            self._without_levels[key.get("levtype", "")].add(id)

    def match(self, request: Request) -> list[int]:
        """Ascending."""
        # A match is in some set of every clause. Starting from the rarest keeps the work small.
        clauses = [self._clause(request, k) for k, v in request.keys.items() if not v.every]
        clauses.append([ids for axes, ids in self._by_axes.items() if request.fits(axes)])
        clauses.sort(key=lambda clause: sum(map(len, clause)))
        found: set[int] = set().union(*clauses[0])
        for clause in clauses[1:]:
            found = set().union(*(found & ids for ids in clause))
        if GRID_FILE_KEY not in request.keys:
            found.difference_update(*self._postings.get(GRID_FILE_KEY, {}).values())
        return sorted(found)

    def _clause(self, request: Request, name: str) -> list[set[int]]:
        stored, asked = self._postings.get(name, {}), request.keys[name]
        wanted = [value for value in stored if asked.terms_met(value)] if asked.spans else []
        if name == "timespan":
            wanted.append(FROM_START)  # it has the asked length at one step; the judge picks that
        clause = [stored[value] for value in (*asked.listed, *wanted) if value in stored]
        if name == "levelist":
            clause += [self._without_levels.get(t, set()) for t in request.surface_level_types()]
        return clause

    def alternatives(self, request: Request) -> dict[str, list[str]]:
        """Stored values, likeliest first, of each key that has a value which nothing here has.

        A key that nothing here has gets an empty list.
        """
        found: dict[str, list[str]] = {}
        for name, asked in request.keys.items():
            stored = self._postings.get(name)
            if stored is None:
                found[name] = []
                found[KEY_NAMES] = sorted(self._postings)
            elif unmet := [value for value in asked.listed if value not in stored]:
                values = [value for value in asked.listed if value in stored]
                if len(stored) > _MOST_ALTERNATIVES:
                    for value in unmet[:_MOST_NEAR_MISSES]:
                        values += get_close_matches(value[:80], stored)
                found[name] = list(dict.fromkeys([*values, *islice(stored, _MOST_ALTERNATIVES)]))
        return found
