"""Which members and levels are due: each member of a parameter has every level of the others.

A family is the series that differ in nothing but member and level. They share one spacing.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import product, repeat
from operator import attrgetter
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Flags, Ints
from cubelake.model.caching import cached_property
from cubelake.model.ensembles import type_of_members
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.protocol.api import LastKnownVariable
from cubelake.query.match.candidates import RowCodes
from cubelake.query.match.index import VariableIndex
from cubelake.query.match.table import Column, SeriesTable, Stock, combine, encode, like_groups
from cubelake.query.match.timelines import Timelines
from cubelake.query.parse.spelling import DAY, canonical_key
from cubelake.query.request import Request
from cubelake.query.schedules.declared import (
    LEVEL_KEY,
    MEMBER_KEYS,
    SIBLING_KEYS,
    Declaration,
    Declarations,
)
from cubelake.query.schedules.schedule import LONGEST_MONTH, Schedule
from cubelake.query.schedules.steps import REPEATS
from cubelake.query.selection import KeyValues

T = TypeVar("T")
_NEVER = 2**62
Place = tuple[str | None, ...]  # a series' member and level, as far as they are asked for


class Families:
    """Each array has a value for each row of the table."""

    def __init__(self, request: Request, sorting: RowCodes, timelines: Timelines) -> None:
        self._sorting, self._timelines, table = sorting, timelines, sorting.table
        lines = encode(stock.timeline for stock in table.stocks.values)
        self._lines = Column(lines.codes[table.stocks.codes], lines.values)
        # The distinct stocks of each row's family. They matter only where a family has several.
        self.stocks = Column(np.zeros(table.size, np.int64), [tuple[Stock, ...]()])
        has_siblings = any(len(table.column(name).values) > 1 for name in SIBLING_KEYS)
        if request.infers_times and has_siblings and len(table.stocks.values) > 1:
            self.stocks = _distinct_by(self._families, table.stocks)
        # By valid time, the timelines that each row's family and its other parameters deliver.
        self.beside = Column(np.zeros(table.size, np.int64), [tuple[bytes, ...]()])
        if request.valid and len(lines.values) > 1:
            self.beside = _distinct_by(self._ensembles("param", "levtype"), self._lines)

    def shared(self, column: Column[T]) -> Column[tuple[T, ...]]:
        """For each row, the values of the family whose `stocks` it shares, if any."""
        if not (any(self.stocks.values) and len(column.values) > 1):
            return Column(np.zeros(len(column.codes), np.int64), [()])
        return _distinct_by(self._families, column)

    @cached_property
    def _families(self) -> Ints:
        return self._ensembles()

    def _ensembles(self, *but: str) -> Ints:
        table, (codes, types) = self._sorting.table, self._sorting.table.column("type")
        ensembles = encode(map(type_of_members, types)).codes[codes]
        return combine(table.size, _families(table, (*SIBLING_KEYS, "type", *but)), ensembles)

    def idle(self, rows: Ints) -> Flags:
        """The rows that deliver nothing and need not, as `all` or a range means what is stored."""
        sorting, idle = self._sorting, np.zeros(self._sorting.table.size, bool)
        if not (sorting.every or sorting.ranged) or all(self._lines.values):
            return idle
        delivers = np.zeros_like(idle)
        has_fields = np.array(list(map(bool, self._lines.values)), bool)
        delivers[rows] = has_fields[self._lines.codes[rows]]
        if sorting.every:
            idle |= ~_any(sorting.slots, delivers)
        if sorting.ranged:
            idle |= ~_any(sorting.groups, delivers) & _any(self._families, delivers)
        return idle & ~_any(sorting.groups, self._is_written_then(delivers))

    def _is_written_then(self, delivers: Flags) -> Flags:
        """Whether it had begun at the times that its family delivers.

        One that begins a few fields after the others has a gap. Only levels under `all` may end.
        """
        stocks, timelines = self._sorting.table.stocks, self._timelines
        held = [timelines.schedule((stock.cadence,)) for stock in stocks.values]
        facts = np.array([(own.first, own.last, own.stride) for own in held])
        begins, ends, strides = facts[stocks.codes].T
        bases = [timelines.moments(line).base for line in self._lines.values]
        spans = np.array([own[[0, -1]] if len(own) else [0, 0] for own in bases])
        first, last = spans[self._lines.codes[delivers]].T
        earliest, latest = np.full((2, len(delivers)), [[_NEVER], [-_NEVER]])
        rows = _any(self._sorting.groups, delivers) & (begins <= ends)  # at all their sites
        own, start, stride = self._families[rows], earliest.copy(), np.zeros_like(latest)
        np.minimum.at(start, own, begins[rows])
        np.gcd.at(stride, own, np.gcd(strides[rows], begins[rows] - start[own]))
        latest[own] = start[own] + REPEATS * stride[own]
        np.minimum.at(earliest, self._families[delivers], first)
        np.maximum.at(latest, self._families[delivers], last)
        has_begun = begins <= latest[self._families]
        if set(self._sorting.every).intersection(SIBLING_KEYS) == {LEVEL_KEY}:
            return has_begun & (ends >= earliest[self._families] - LONGEST_MONTH)
        return has_begun


def _distinct_by(groups: Ints, column: Column[T]) -> Column[tuple[T, ...]]:
    """For each row, the distinct values that its group has."""
    codes = column.codes
    some = np.unique(combine(len(codes), groups, codes), return_index=True)[1]
    numbers, values = np.zeros(len(codes), np.int64), list[tuple[T, ...]]()
    for alike in like_groups(groups[some], codes[some]):
        numbers[groups[some[alike[:, 0]]]] = len(values)
        values.append(tuple(column.at(some[alike[0]])))
    return Column(numbers[groups], values)


def inferred_keys(request: Request) -> list[str]:
    """The keys for members or levels whose values the request leaves to what is stored."""
    asked = ((name, request.keys.get(name)) for name in SIBLING_KEYS)
    return [name for name, values in asked if values and (values.every or values.spans)]


def holes(request: Request, table: SeriesTable, timelines: Timelines) -> list[LastKnownVariable]:
    """Variables that nothing stores, though their siblings or a schedule call for them."""
    if not set(inferred_keys(request)).intersection(table.names):
        return []
    asked = [name for name in SIBLING_KEYS if name in request.keys and name in table.names]
    names = [name for name in asked if name in MEMBER_KEYS][:1]
    names += [LEVEL_KEY] * (LEVEL_KEY in asked)
    families = _families(table, tuple(names))

    def count(keys: list[str]) -> Ints:
        return np.bincount(families[np.unique(table.alike(keys, families), return_index=True)[1]])

    ragged = count(names) != np.prod([count([name]) for name in names], axis=0)
    declared = [
        bool(timelines.schedule((stock.cadence,)).declared) for stock in table.stocks.values
    ]
    ragged[families[np.array(declared)[table.stocks.codes]]] = True
    found = [
        hole
        for family in np.flatnonzero(ragged)
        for hole in _holes_in(request, table, np.flatnonzero(families == family), names, timelines)
    ]
    if request.only:
        (index := VariableIndex()).add_all({at: one.variable for at, one in enumerate(found)})
        return [found[at] for at in index.match(Request(only=request.only))]
    return found


def _holes_in(
    request: Request, table: SeriesTable, rows: Ints, names: list[str], timelines: Timelines
) -> Iterator[LastKnownVariable]:
    codes, stocks = table.stocks
    cadences = {at: timelines.schedule((stocks[at].cadence,)) for at in set(codes[rows].tolist())}
    begins = np.zeros(len(stocks), np.int64)
    begins[list(cadences)] = [cadence.first for cadence in cadences.values()]
    rows = rows[np.argsort(-begins[codes[rows]], kind="stable")]
    columns = {name: table.column(name).at(rows) for name in names}
    # For each value, the row that has had it longest.
    earliest = {name: dict(zip(own, rows.tolist(), strict=True)) for name, own in columns.items()}
    asked = request.in_calendar(table.variables[rows[0]].calendar)
    for name, value in _declared_values(asked, list(cadences.values()), names):
        if None not in earliest[name]:
            earliest[name].setdefault(value, int(rows[-1]))
    stored = set(zip(*columns.values(), strict=True))
    declared: defaultdict[Declaration, set[Place]] = defaultdict(set)
    for place, code in zip(zip(*columns.values(), strict=True), codes[rows].tolist(), strict=True):
        for declaration in cadences[code].declared.in_order:
            declared[declaration].add(place)
    left_out = {one: _left_out_by(places, stored) for one, places in declared.items()}
    for values in sorted(set(product(*earliest.values())) - stored, key=str):
        given = {name: value for name, value in zip(names, values, strict=True) if value}
        if len(given) == len(names) or any(set(own) == {None} for own in earliest.values()):
            models = [earliest[name][own] for name, own in given.items()]
            row = models[begins[codes[models]].argmax()]
            variable, schedule = table.variables[row], cadences[codes[row]]
            own = tuple(one for one in schedule.declared.in_order if not left_out[one](values))
            cadence = replace(schedule, declared=Declarations(own)).pack()
            yield LastKnownVariable(replace(variable, key=variable.key | given), cadence)


def _left_out_by(declared: set[Place], stored: set[Place]) -> Callable[[Place], bool]:
    """Tells whether a declaration is for other members or levels, from the series that have it."""
    named = [set(values) for values in zip(*declared, strict=True)]

    def unnamed(place: Place) -> list[int]:
        return [at for at, value in enumerate(place) if value not in named[at]]

    limited = {own[0] for own in map(unnamed, stored - declared) if len(own) == 1}
    return lambda place: not limited.isdisjoint(unnamed(place))


def _declared_values(
    request: Request, schedules: list[Schedule], names: list[str]
) -> Iterator[tuple[str, str]]:
    """The members and levels that are asked for, and that a writer declared for the days asked."""
    days = [bound // DAY for bound in request.base_bounds()]
    for schedule, name in product(schedules, names):
        for value in filter(request.keys[name].terms_met, schedule.declared.values_of(name, *days)):
            yield name, value


def with_all_for(request: Request, names: Iterable[str]) -> Request:
    """As a listing means it: with `all` for those of these stored keys that it leaves out."""
    left_out = set(map(canonical_key, names)).difference(SOFT_KEYS, request.join, request.keys)
    return replace(request, keys=request.keys | dict.fromkeys(sorted(left_out), KeyValues()))


def with_siblings(request: Request) -> Request | None:
    """If it lists members and leaves levels open, or the reverse: the request for all of both."""
    inferred = inferred_keys(request)
    listed = [name for name in SIBLING_KEYS if name in request.keys and name not in inferred]
    others = [name for name in listed if (name == LEVEL_KEY) != (LEVEL_KEY in inferred)]
    if not (inferred and others):
        return None
    return replace(request, keys=request.keys | dict.fromkeys(others, KeyValues()))


def holes_beside(
    request: Request, asked: list[Variable], siblings: list[Variable], cadences: list[bytes]
) -> list[LastKnownVariable]:
    """What a site's `siblings`, which only `with_siblings` matches, call for beside those asked."""
    wider = with_siblings(request)
    assert wider
    widened = {k: v.listed[0] for k, v in request.keys.items() if v != wider.keys[k]}
    varying = [k for k, v in request.keys.items() if k not in widened and len(v.listed) != 1]

    def values(variables: list[Variable]) -> Iterator[tuple[str | None, ...]]:
        keys = list(map(attrgetter("key"), variables))
        return zip(*(map(dict.get, keys, repeat(name)) for name in varying), strict=True)

    places = dict(zip(values(siblings), range(len(siblings)), strict=True))
    return [
        LastKnownVariable(replace(siblings[at], key=siblings[at].key | widened), cadences[at])
        for at in sorted(map(places.__getitem__, places.keys() - values(asked)))
        if widened.keys() <= siblings[at].key.keys()
    ]


def _families(table: SeriesTable, but: tuple[str, ...]) -> Ints:
    axes = encode(axes for _, axes in table.shapes.values).codes[table.shapes.codes]
    return table.alike((name for name in table.names if name not in (*but, *SOFT_KEYS)), axes)


def _any(codes: Ints, flags: Flags) -> Flags:
    """For each row, whether any with its code is flagged."""
    return np.bincount(codes, flags)[codes] > 0
