"""Sorts an answer's series under what the request asked, and finds the groups that are alike.

A group is the series that meet the same asked values. Groups that hold the same times at the same
sites make one case, so an ensemble's thousands are judged as one.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain, product, starmap
from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN
from cubelake.model.ensembles import are_members
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.query.match.table import Column, SeriesTable, combine, encode, first_rows, like_groups
from cubelake.query.parse.spelling import canonical_key, fold
from cubelake.query.request import Request

Terms = tuple[str, ...]


class VariableStock(NamedTuple):
    """A Stock of one variable."""

    site: str
    timeline: bytes
    expired: bytes
    cadence: bytes
    ends: bytes
    precedence: int
    silent: bool
    place: int  # in its group
    variable: Variable
    soft: tuple[str | None, ...]  # its values of SOFT_KEYS
    rows: Ints | None = None  # of the series, when `timeline` is only part of it


class KeyPattern(NamedTuple):
    """How variables that have one set of key names and axes stand to the request."""

    fits: bool
    left_out: frozenset[str]  # of their keys, by the request
    exact: bool  # It gives all their keys and time axes, and nothing more.
    axes_under_all: tuple[bool, ...]


@dataclass(slots=True, eq=False)
class Candidate:
    """Variables that differ at most in soft keys, and so make one series."""

    variable: Variable
    layout: KeyPattern
    place: int  # of its first holding
    holdings: list[VariableStock] = field(default_factory=list)


class RowCodes:
    """Each array has a code for each row of the table."""

    def __init__(self, request: Request, table: SeriesTable) -> None:
        self.table = table
        # `timespan` is each Part's business.
        self.asked = {k: v for k, v in request.keys.items() if not v.every and k != "timespan"}
        self.every = [k for k, v in request.keys.items() if v.every and k not in SOFT_KEYS]
        self.ranged = [name for name, values in self.asked.items() if values.spans]
        self._layouts = [_layout(request, *shape) for shape in table.shapes.values]
        shapes = table.shapes.codes
        axes = encode(axes for _, axes in table.shapes.values).codes[shapes]
        self.hard_keys = [name for name in table.names if name not in SOFT_KEYS]
        self.candidates = table.alike([*self.hard_keys, *self.asked], axes)
        firsts = first_rows(self.candidates)
        self._terms = [terms_met(request, name, table, firsts) for name in self.asked]
        self.wanted, self.slots = self._wanted_rows(), self._slots()
        for name in request.pooled:
            self.wanted &= ~self._beside_members(name)
        self.groups = table.alike(self.ranged, self.slots)  # Ranges divide a slot further.
        self._traits = table.alike(SOFT_KEYS, table.stocks.codes, shapes)

    def _slots(self) -> Ints:
        """A slot is one combination of terms and of values under `all`."""
        under_all = encode(own.axes_under_all for own in self._layouts).codes
        varying = [terms.codes for terms in self._terms if len(terms.values) > 1]
        return self.table.alike(self.every, under_all[self.table.shapes.codes], *varying)

    def _wanted_rows(self) -> Flags:
        """Flags the rows that have fitting time axes, and meet a term of every asked key."""
        wanted: Flags = np.array([own.fits for own in self._layouts], bool)[self.table.shapes.codes]
        for terms in self._terms:
            if not all(terms.values):
                wanted &= np.array(list(map(bool, terms.values)), bool)[terms.codes]
        return wanted

    def _beside_members(self, over: str) -> Flags:
        """Flags the rows that are no members, unless the request has singled them out."""
        if None not in self.table.column(over).values:
            return np.zeros(self.table.size, bool)
        members = np.array(are_members(over, [own.key for own in self.table.variables]), bool)
        asked = combine(self.table.size, *(terms.codes for terms in self._terms))
        return ~members & np.isin(asked, asked[members & self.wanted])

    def cases(self, rows: Ints, *traits: Ints) -> list[Ints]:
        """Matrices of these rows, with a line for each group. Further `traits` set cases apart."""
        groups = self.groups[rows]
        order = np.argsort(groups, kind="stable")
        places = np.empty(len(rows), np.int64)
        places[order] = np.arange(len(rows)) - np.searchsorted(groups[order], groups[order])
        candidate = places[first_rows(self.candidates[rows])]
        kinds = combine(len(rows), candidate, *(own[rows] for own in (self._traits, *traits)))
        return sorted((rows[lines] for lines in like_groups(groups, kinds)), key=lambda m: m[0, 0])

    def rivals(self, group: Ints) -> list[Candidate]:
        """They differ only in keys that the request left out."""
        table, found = self.table, dict[int, Candidate]()
        columns = group.tolist(), self.candidates[group].tolist(), table.stocks.at(group)
        for place, (row, code, stock) in enumerate(zip(*columns, strict=True)):
            variable = table.variables[row]
            if code not in found:
                found[code] = Candidate(variable, self._layouts[table.shapes.codes[row]], place)
            soft = tuple(map(variable.key.get, SOFT_KEYS))
            found[code].holdings.append(VariableStock(*stock, place, variable, soft))
        return list(found.values())

    def combinations(self, rows: Ints) -> Iterable[Terms]:
        """Of one term for each asked key: all those that these rows meet."""
        if not (self._terms and len(rows)):
            return [()] * bool(len(rows))
        met = zip(*(terms.at(rows) for terms in self._terms), strict=True)
        return chain.from_iterable(starmap(product, met))


def _layout(request: Request, names: tuple[str, ...], axes: tuple[str, ...]) -> KeyPattern:
    hard = {canonical_key(name) for name in names if name not in SOFT_KEYS}
    own = hard | set(axes)
    given = (request.keys.keys() | request.axes.keys()) - set(SOFT_KEYS)
    given |= set(axes if request.valid else ())
    given -= {CALENDAR_KEY} - hard  # A Gregorian variable meets that key without having it.
    under_all = {name for name, asked in (request.keys | request.axes).items() if asked.every}
    return KeyPattern(
        fits=request.fits(axes),
        left_out=frozenset(hard - given),
        exact=own <= given <= own | under_all,
        axes_under_all=tuple(name in axes for name in request.axes if name in under_all),
    )


def terms_met(request: Request, name: str, table: SeriesTable, firsts: Ints) -> Column[Terms]:
    """By each row's candidate. A parameter meets terms by its short name too."""
    asked, stored = request.keys[name], table.column(name)
    if name != "param" and asked.listed == tuple(stored.values) and not asked.spans:
        return Column(stored.codes, [(value,) for value in asked.listed])
    other: Column = table.column("")
    if name == "param":
        other = table.attribute("short_name")
    elif name == "levelist" and None in stored.values:
        other = table.column("levtype")

    def met(value: str | None, second: str | None) -> Terms:
        if value is None and name == CALENDAR_KEY:
            value = GREGORIAN.name
        if value is None:
            return (
                asked.terms
                if name == "levelist" and second in request.surface_level_types()
                else ()
            )
        words = [value, second] if name == "param" and second else [value]
        return tuple(dict.fromkeys(t for word in words for t in asked.terms_met(fold(name, word))))

    if len(stored.values) == len(other.values) == 1:
        return Column(stored.codes, [met(stored.values[0], other.values[0])])
    codes = combine(table.size, stored.codes, other.codes)
    some = np.zeros(codes.max(initial=-1) + 1, np.int64)
    some[codes] = np.arange(table.size)
    terms = encode(map(met, stored.at(some), other.at(some)))
    return Column(terms.codes[codes[firsts]], terms.values)
