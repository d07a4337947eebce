"""All the series of an answer as columns, so that thousands of them cost little."""

from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import chain, count, repeat
from operator import attrgetter
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from cubelake.model.arrays import Ints, ramps
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.query.parse.spelling import canonical_key

T = TypeVar("T", bound=Hashable)
_STOCK = attrgetter("timeline", "expired", "cadence", "context", "precedence")


class Column(NamedTuple, Generic[T]):
    codes: Ints  # for each row, its place in `values`
    values: list[T]

    def at(self, rows: Ints) -> list[T]:
        if len(self.values) == 1:
            return self.values * len(rows)
        return list(map(self.values.__getitem__, self.codes[rows].tolist()))


class Stock(NamedTuple):
    """What one stream has of the times asked. A silent site's has a schedule and nothing else."""

    site: str
    timeline: bytes
    expired: bytes
    cadence: bytes
    ends: bytes = b""  # its first and last live step at the site, whatever the times asked
    precedence: int = 0
    silent: bool = False


class SeriesTable:
    """A row for each series of each result, each variable of a silent site, and each hole."""

    def __init__(
        self,
        results: list[SiteResult],
        silent: Mapping[str, list[LastKnownVariable]],
        holes: list[LastKnownVariable],
    ) -> None:
        parts: list[Sequence[SeriesRows | LastKnownVariable]] = [
            result.series for result in results
        ]
        parts += [*silent.values(), holes]
        rows = list(chain.from_iterable(parts))
        self.size = len(rows)
        self.variables = list(map(attrgetter("variable"), rows))
        self.numbers = ramps(np.array(list(map(len, parts))))  # of each series in its result
        self.stocks = _stocks(results, [*silent.items(), ("", holes)])
        self._results = results
        self._keys = keys = list(map(attrgetter("key"), self.variables))
        # The names of a variable's keys, and its time axes.
        self.shapes = encode(
            zip(map(tuple, keys), map(attrgetter("axes"), self.variables), strict=True)
        )
        stored = dict.fromkeys(name for names, _ in self.shapes.values for name in names)
        self.names = list(dict.fromkeys([*stored, *map(canonical_key, stored)]))
        if len(self.names) > len(stored) or any(name != canonical_key(name) for name in stored):
            self._keys = [{canonical_key(name): own for name, own in k.items()} | k for k in keys]
        self._zeros = np.zeros(self.size, np.int64)
        self._columns = self._all_columns() if len(self.shapes.values) == 1 else {}

    @cached_property
    def streams(self) -> Column[tuple[str, str] | None]:
        """The site and name under which each series is saved. None for the other rows."""
        saved = [(own.site, series.stream) for own in self._results for series in own.series]
        return encode([*saved, *repeat(None, self.size - len(saved))])

    def column(self, name: str) -> Column[str | None]:
        """A key's values, with None where a variable lacks it."""
        if name not in self.names:
            return Column(self._zeros, [None])
        if name not in self._columns:
            self._columns[name] = encode(map(dict.get, self._keys, repeat(name)))
        return self._columns[name]

    def _all_columns(self) -> dict[str, Column[str | None]]:
        """Of variables that have the same keys in the same order."""
        columns = zip(self._keys[0], zip(*map(dict.values, self._keys), strict=True), strict=True)
        return {
            name: Column(self._zeros, [own[0]]) if own.count(own[0]) == len(own) else encode(own)
            for name, own in columns
        }

    def attribute(self, name: str) -> Column[str]:
        return encode(map(attrgetter(name), self.variables))

    def alike(self, names: Iterable[str], *others: Ints) -> Ints:
        """Codes that are equal for the rows that agree in these keys and other codes."""
        columns = (self.column(name) for name in names if name in self.names)
        return combine(self.size, *(c.codes for c in columns if len(c.values) > 1), *others)


def stock_of(result: SiteResult, series: SeriesRows) -> Stock:
    timelines = result.timelines[series.timeline], result.timelines[series.expired]
    ends = result.timelines[series.ends] if series.ends else b""
    return Stock(result.site, *timelines, result.cadences[series.cadence], ends, series.precedence)


def encode(items: Iterable[T]) -> Column[T]:
    items = list(items)
    if not items or items.count(items[0]) == len(items):
        return Column(np.zeros(len(items), np.int64), items[:1])
    places = dict(zip(dict.fromkeys(items), count()))
    return Column(np.fromiter(map(places.__getitem__, items), np.int64, len(items)), list(places))


def combine(size: int, *columns: Ints) -> Ints:
    """Codes from 0, equal where those of every column are."""
    codes, bound = np.zeros(size, np.int64), 1
    for column in filter(np.count_nonzero, columns):
        width = int(column.max()) + 1
        if bound * width >= 2**62:
            codes, bound = _dense(codes, bound), size
        codes, bound = codes * width + column if bound > 1 else column, bound * width
    return _dense(codes, bound) if bound > 1 else codes


def _dense(codes: Ints, bound: int) -> Ints:
    if bound > 16 * len(codes):
        return np.unique(codes, return_inverse=True)[1]
    return (np.bincount(codes) > 0).cumsum()[codes] - 1


def first_rows(codes: Ints) -> Ints:
    """For each row, the first with its code."""
    firsts = np.zeros(codes.max(initial=0) + 1, np.int64)
    firsts[codes[::-1]] = np.arange(len(codes))[::-1]
    return firsts[codes]


def like_groups(groups: Ints, traits: Ints) -> Iterator[Ints]:
    """Matrices of places. Each line is a group, and all lines have the same traits in turn."""
    order = np.argsort(groups, kind="stable")
    sizes = np.bincount(groups)
    starts = sizes.cumsum() - sizes
    for size in set(sizes.tolist()) - {0}:
        lines = order[starts[sizes == size][:, None] + np.arange(size)]
        if (traits[lines] == traits[lines[0]]).all():
            yield lines
            continue
        kinds = encode(np.ascontiguousarray(traits[lines]).view(f"V{8 * size}").ravel().tolist())
        by_kind = np.argsort(kinds.codes, kind="stable")
        yield from np.split(lines[by_kind], np.bincount(kinds.codes).cumsum()[:-1])


def _stocks(
    results: list[SiteResult], by_site: list[tuple[str, list[LastKnownVariable]]]
) -> Column[Stock]:
    places: dict[Stock, int] = {}
    parts = [np.zeros(0, np.int64)]

    def add(codes: Ints, stocks: list[Stock]) -> None:
        found = [places.setdefault(stock, len(places)) for stock in stocks]
        parts.append(np.array(found, np.int64)[codes])

    for result in results:
        codes = encode(map(_STOCK, result.series)).codes
        some = dict(zip(codes.tolist(), result.series, strict=True))
        add(codes, [stock_of(result, series) for series in some.values()])
    for site, last_known in by_site:
        cadences = encode(map(attrgetter("cadence"), last_known))
        add(
            cadences.codes,
            [Stock(site, b"", b"", own, silent=bool(site)) for own in cadences.values],
        )
    return Column(np.concatenate(parts), list(places))
