"""The series of all shares, gathered by variable and sorted under what the request asked."""

from collections.abc import Callable
from dataclasses import dataclass, field
from operator import getitem, itemgetter
from typing import Any, NamedTuple

from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.query.request import Request
from cubelake.query.selection import Values
from cubelake.query.spelling import canonical_key, fold

Terms = tuple[tuple[str, ...], ...]  # for each asked key, the terms that a variable meets


class Holding(NamedTuple):
    """What one stream holds of one variable. A silent site's has a cadence and nothing else."""

    site: str
    series: int  # in the site's share; -1 for a silent site
    variable: Variable
    timeline: bytes
    expired: bytes
    cadence: bytes
    soft: tuple[str | None, ...]  # its values of SOFT_KEYS
    rows: Ints | None = None  # of the series, when `timeline` is only part of it


@dataclass(slots=True, eq=False)
class Candidate:
    """Variables that differ at most in soft keys, and so make one series."""

    variable: Variable
    layout: "Layout"
    holdings: list[Holding] = field(default_factory=list)


class _TermsMet(dict[str, tuple[str, ...]]):
    """By stored value, worked out on first sight."""

    def __init__(self, name: str, asked: Values) -> None:
        self.name, self.asked = name, asked

    def __missing__(self, stored: str) -> tuple[str, ...]:
        self[stored] = met = self.asked.terms_met(fold(self.name, stored))
        return met


def _getter(names: list[str]) -> Callable[[dict[str, str]], tuple[str, ...]]:
    if len(names) > 1:
        return itemgetter(*names)
    return (lambda key: (key[names[0]],)) if names else lambda key: ()


def _is_all(request: Request, name: str) -> bool:
    asked = request.keys.get(name) or request.axes.get(name)
    return asked is not None and asked.every


class Layout:
    """How variables that have one set of key names and axes stand to the request."""

    def __init__(self, sorter: "Sorter", names: tuple[str, ...], axes: tuple[str, ...]) -> None:
        request, asked = sorter.request, sorter.asked
        stored = {canonical_key(name): name for name in names}
        hard = sorted(name for name in names if name not in SOFT_KEYS)
        own = {canonical_key(name) for name in hard} | set(axes)
        given = (request.keys.keys() | request.axes.keys()) - set(SOFT_KEYS)
        given |= set(axes if request.valid else ())
        self.shape = (tuple(hard), axes)
        self.hard_values = _getter(hard)
        self.fits = request.fits(axes)
        self.spelled = {canonical_key(name) for name in hard} <= given
        self.exact = own <= given and all(k in own or _is_all(request, k) for k in given)
        self.lacking = [name for name in asked if name not in stored]
        present = [name for name in asked if name in stored]
        self.asked_values = _getter([stored[name] for name in present])
        self.tables = [sorter.tables[name] for name in present]
        every = [k for k, v in request.keys.items() if v.every and k not in SOFT_KEYS]
        self.every_shape = tuple(k in stored for k in every) + tuple(
            name in axes for name, axis in request.axes.items() if axis.every
        )
        self.every_values = _getter([stored[k] for k in every if k in stored])
        self.span_values = _getter([stored[k] for k in present if asked[k].spans])


class Sorter:
    """Files candidates as slots[terms met, values of `all` keys][values inside ranges].

    The candidates of one innermost list differ only in keys that the request left out.
    """

    def __init__(self, request: Request) -> None:
        self.request = request
        self.asked = {
            name: values
            for name, values in request.keys.items()
            if not values.every and name != "timespan"  # that one is each Part's business
        }
        self.tables = {name: _TermsMet(name, values) for name, values in self.asked.items()}
        self.slots: dict[tuple[Terms, Any], dict[tuple[str, ...], list[Candidate]]] = {}
        self._surfaces = request.surface_level_types()
        self._param = list(self.asked).index("param") if "param" in self.asked else None
        self._by_grid = "gridspec" in self.asked
        self._layouts: dict[tuple[tuple[str, ...], tuple[str, ...]], Layout] = {}
        self._candidates: dict[tuple[object, ...], Candidate] = {}

    def add(self, holding: Holding) -> None:
        variable = holding.variable
        key = variable.key
        names = (tuple(key), variable.axes)
        layout = self._layouts.get(names)
        if layout is None:
            layout = self._layouts[names] = Layout(self, *names)
        identity = (layout.hard_values(key), layout.shape, self._by_grid and key.get("gridspec"))
        candidate = self._candidates.get(identity)
        if candidate is None:
            terms = self._terms(variable, layout)
            if not (layout.fits and all(terms)):
                return
            candidate = self._candidates[identity] = Candidate(variable, layout)
            slot = self.slots.setdefault(
                (terms, (layout.every_shape, layout.every_values(key))), {}
            )
            slot.setdefault(layout.span_values(key), []).append(candidate)
        candidate.holdings.append(holding)

    def _terms(self, variable: Variable, layout: Layout) -> Terms:
        terms = list(map(getitem, layout.tables, layout.asked_values(variable.key)))
        if layout.lacking:
            if layout.lacking != ["levelist"] or variable.key.get("levtype") not in self._surfaces:
                return ((),)
            terms.insert(list(self.asked).index("levelist"), self.asked["levelist"].terms)
        if self._param is not None and (name := variable.short_name):
            named = self.tables["param"][name]
            if named != terms[self._param]:
                terms[self._param] += named
        return tuple(terms)
