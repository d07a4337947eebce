"""One variable of an answer, merged over streams and sites and sorted by time."""

import copy
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import accumulate, pairwise
from operator import attrgetter
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.client.resources.threads import concatenate, take_columns
from cubelake.client.results.continued import with_continuations_joined
from cubelake.client.results.ledger import Fragment
from cubelake.client.results.memory import empty_matrix
from cubelake.client.results.ordering import (
    first_moment,
    moment_at,
    natural,
    rank_of,
    ranks_at_once,
)
from cubelake.client.results.regions import Region
from cubelake.client.results.statistics import Reduced, relabelled
from cubelake.client.results.times import are_gregorian, as_cftime
from cubelake.geometry.blending import Blender
from cubelake.model.arrays import Floats, Ints
from cubelake.model.caching import cached_property
from cubelake.model.calendars import as_gregorian_months, begin_months, shift_to_gregorian
from cubelake.model.dating import Dating, dating_of, stamps_in
from cubelake.model.field import TIME_OFFSET_KEY, Variable, key_text
from cubelake.model.meaning import Meaning, meaning_of
from cubelake.model.measures import (
    Measure,
    duration_words,
    may_change_units,
    measure_of,
    standard_name_of,
)
from cubelake.model.moments import Moments
from cubelake.model.units import rate_of
from cubelake.protocol.answer import Cells

if TYPE_CHECKING:
    from cubelake.geometry import Trajectory
    from cubelake.model.conversion import Conversion


BLOCK_VALUES = 1 << 18


@dataclass(frozen=True, slots=True, eq=False)
class Field:
    key: dict[str, str]
    values: Floats
    latitude: Floats
    longitude: Floats
    short_name: str = ""


class Series:
    """`values[time, cell]`, with `times` down and `latitude` and `longitude` across."""

    # An ensemble has thousands, so what few series have is set only on those.
    reduced: Reduced | None = None
    region: Region | None = None
    share: Floats | None = None  # [time, region] of it that had values
    steps: Ints | None = None  # the fields in each period
    whole: NDArray[np.bool_] | None = None  # whether those are all of its steps
    interpolation: str | None = None  # the method, if values are derived by one
    _blender: Blender | None = None
    _values: Floats | None = None
    _in_gregorian_months = False
    _converted: "tuple[Conversion, Measure] | None" = None

    def __init__(
        self,
        fragments: list[Fragment],
        path: "Trajectory | None" = None,
        reduced: Reduced | None = None,
    ) -> None:
        self._path = path
        self.fragments = sorted(fragments, key=first_moment) if len(fragments) > 1 else fragments
        self.variable = fragments[0].variable
        self.cells = cells = fragments[0].cells  # those of `values`
        if reduced:
            self.reduced, self.region, self.share = reduced, reduced.region, reduced.share
            self.steps, self.whole = reduced.steps, reduced.whole
            self.variable = reduced.describe(self.variable)
        elif may_change_units(stored := self.variable):
            self.variable = relabelled(stored, self.measure, stored.long_name)
        elif (name := standard_name_of(stored)) != stored.standard_name:  # It loads no Pint.
            self.variable = msgspec.structs.replace(stored, standard_name=name)
        if cells and cells.blend:
            blender = Blender.of(cells.blend, fragments[0].variable, self.meaning.quantity)
            self._blender = None if reduced else blender  # A reduction has applied it first.
            self.cells = cells.blend.places
            self.interpolation = "nearest" if blender.quantity == "category" else cells.blend.method
            name = f"{self.variable.long_name or self.name}, interpolated ({self.interpolation})"
            self.variable = msgspec.structs.replace(self.variable, long_name=name)

    @cached_property
    def key(self) -> dict[str, str]:
        return self.variable.key.copy()  # Other results may share the variable.

    @cached_property
    def sites(self) -> list[str]:
        return sorted({fragment.site for fragment in self.fragments})

    def __len__(self) -> int:
        return sum(len(fragment.rows) for fragment in self.fragments)

    def __repr__(self) -> str:
        return f"<Series {key_text(self.key)}: {len(self)} fields>"

    @property
    def name(self) -> str:
        short_name = self.variable.short_name
        name = short_name if short_name not in ("", "unknown", "~") else f"param{self.key['param']}"
        return name + self.reduced.suffix if self.reduced else name

    @property
    def units(self) -> str:
        return self.variable.units

    @property
    def rank(self) -> tuple:
        """Key order. The parts of a series whose grid changes follow each other in time."""
        return rank_of(self.variable.identity, self.fragments[0])

    @cached_property
    def moments(self) -> Moments:
        return self._unsorted if self._is_end_to_end else self._unsorted[self._time_order]

    @property
    def calendar(self) -> str:
        """Its name in CF."""
        return self.variable.calendar.name

    @property
    def times(self) -> NDArray:
        """Valid times, or the starts of reduced periods: datetime64 if Gregorian, else cftime's."""
        seconds = self.seconds
        return seconds.astype("datetime64[s]") if are_gregorian(seconds) else self._cftimes.copy()

    @cached_property
    def _cftimes(self) -> NDArray[np.object_]:
        return as_cftime(self.seconds)

    @property
    def seconds(self) -> Ints:
        """`times` as the lake counts them, which takes no object for each."""
        if not (self._is_stamped and (periods := self._dating.periods(self.moments))):
            return self.as_shown(self._dating.valid_times(self.moments))
        (starts, ends), stamps = periods, np.empty(len(self), np.int64)
        for stored, rows in self.stored_variables():
            stamps[rows] = stamps_in(starts[rows], ends[rows], stored.key.get(TIME_OFFSET_KEY, ""))
        return self.as_shown(stamps)

    @property
    def _is_stamped(self) -> bool:
        """Whether a file gave its periods other times than their starts."""
        keys = self.variable.key, *(fragment.own_keys or {} for fragment in self.fragments)
        return any(TIME_OFFSET_KEY in key for key in keys)

    @cached_property
    def shift(self) -> int:
        """As in xarray, a series in `standard` that begins after 1582 has Gregorian times."""
        return shift_to_gregorian(self.moments.base.item(0)) if len(self.moments) else 0

    def as_shown(self, times: Ints) -> Ints:
        if self._in_gregorian_months:
            return as_gregorian_months(times)
        return times + self.shift if self.shift else times

    def shifted_by(self, shift: int) -> "Series":
        """Returns the same fields, with their times shown in another calendar's numbers."""
        return self._with_other_times(shift=shift)

    def in_gregorian_months(self) -> "Series | None":
        """Returns the same results under Gregorian dates, if they are all of whole months."""
        if not (self.reduced and self.reduced.bounds and begin_months(*self.reduced.bounds)):
            return None
        return self._with_other_times(_in_gregorian_months=True)

    def _with_other_times(self, **how: int) -> "Series":
        other = copy.copy(self)
        vars(other).update(how)
        for derived in "forecast", "_cftimes":
            vars(other).pop(derived, None)
        return other

    def converted(self, conversion: "Conversion", units: str) -> "Series":
        """Returns the same fields in other units."""
        other, measure = copy.copy(self), replace(self.measure, units=units)
        if not conversion.keeps_dimension:
            measure = replace(measure, standard_name="", per="" if rate_of(units) else measure.per)
        other._converted, other._values = (conversion, measure), None
        other.variable = relabelled(self.variable, measure, self.variable.long_name)
        return other

    @cached_property
    def forecast(self) -> Moments:
        """When each field's run really began, and the time from there to its valid time.

        `moments` are the keys, which differ from this for hindcasts and calendar months.
        """
        moments, dating = self.moments, self._dating
        if self._is_stamped:
            return Moments(self.seconds - moments.lead, moments.lead)
        if dating.is_plain:
            return Moments(self.as_shown(moments.base), moments.lead)
        starts = dating.run_starts(moments)
        return Moments(self.as_shown(starts), dating.valid_times(moments) - starts)

    @property
    def meaning(self) -> Meaning:
        """Of the stored fields, before any reduction."""
        return self.reduced.meaning if self.reduced else meaning_of(self.fragments[0].variable)

    @property
    def measure(self) -> Measure:
        """What its numbers are, after any reduction."""
        if self._converted:
            return self._converted[1]
        if self.reduced:
            return self.reduced.measure
        meaning = self.meaning
        length = meaning.dating.length
        per = duration_words(length) if length else ""
        return measure_of(self.fragments[0].variable, meaning, per=per)

    @property
    def _dating(self) -> Dating:
        if not self.reduced:
            return dating_of(self.fragments[0].variable)
        return self.reduced.meaning.dating if self.reduced.bounds is None else Dating()

    @property
    def values(self) -> Floats:
        """A view of the answer where its rows lie in order; else a copy."""
        if self._values is None:  # not a cached_property, whose lock costs more than the view
            self._values = self._read_all()
        return self._values

    @values.setter
    def values(self, values: Floats) -> None:
        self._values = values

    def _read_all(self) -> Floats:
        """The usual cases skip `read`, whose generality would cost more than they do."""
        fragments = self.fragments
        first = fragments[0]
        if not (self._path or self._blender or self._converted) and _order_of(first.cells) is None:
            if len(fragments) == 1 and (run := _run_of(first)):
                return first.matrix[run]
            if self._is_end_to_end:
                return self._slice(0, len(self))
        return self.read(0, len(self))

    @cached_property
    def latitude(self) -> Floats:
        return self._per_cell("latitude", "<f8")

    @cached_property
    def longitude(self) -> Floats:
        return self._per_cell("longitude", "<f8")

    @cached_property
    def index(self) -> Ints:
        """Each cell's place in the whole field."""
        return self._per_cell("index", "<i8")

    @cached_property
    def on_path(self) -> NDArray[np.bool_] | None:
        """[time, cell] that a trajectory through levels or steps sweeps. The rest is NaN."""
        if self._path is None:
            return None
        from cubelake.geometry import on_path

        kind, level, _ = natural(self.key.get("levelist", ""))
        leads, which = np.unique(self.moments.lead, return_inverse=True)
        place = self._path, self.latitude, self.longitude
        swept = [on_path(*place, levelist=None if kind else level, step=s / 3600) for s in leads]
        return np.array(swept)[which]

    def keys(self) -> Iterator[dict[str, str]]:
        fragments = map(self.fragments.__getitem__, self._interleaving[0].tolist())
        for fragment, base, lead in zip(
            fragments, self.moments.base.tolist(), self.moments.lead.tolist(), strict=True
        ):
            yield self.variable.key_at(base, lead) | (fragment.own_keys or {})

    def stored_variables(self) -> Iterator[tuple[Variable, Ints | slice]]:
        """Each with its rows. Joined runs, and a forecast's first period, have their own keys."""
        alike: dict[tuple[tuple[str, str], ...], list[int]] = {}
        for at, fragment in enumerate(self.fragments):
            alike.setdefault(tuple((fragment.own_keys or {}).items()), []).append(at)
        for own, places in alike.items():
            stored = self.fragments[0].variable
            variable = msgspec.structs.replace(stored, key=stored.key | dict(own))
            if len(alike) == 1:
                yield variable, slice(None)
            else:
                yield variable, np.flatnonzero(np.isin(self._interleaving[0], places))

    def fields(self) -> Iterator[Field]:
        rows = (row for _, block in self.blocks() for row in block)
        latitude, longitude, name, swept = self.latitude, self.longitude, self.name, self.on_path
        for row, (key, values) in enumerate(zip(self.keys(), rows, strict=True)):
            if swept is None:
                yield Field(key, values, latitude, longitude, name)
            elif (own := swept[row]).any():
                yield Field(key, values[own], latitude[own], longitude[own], name)

    def blocks(self, values: int = BLOCK_VALUES) -> Iterator[tuple[slice, Floats]]:
        """`values` in fragments of about this many numbers, each with its slice of `times`."""
        width = self.fragments[0].matrix.shape[1] if self._order is None else len(self._order)
        if self._blender:
            width = max(width, len(self.index))
        step, count = max(1, values // max(1, width)), len(self)
        for start in range(0, count, step):
            stop = min(start + step, count)
            yield slice(start, stop), self.read(start, stop)

    def read(self, start: int, stop: int) -> NDArray:
        """`values[start:stop]`, without touching the rest."""
        block = self._slice(start, stop) if self._is_end_to_end else self._gather(start, stop)
        if self._order is not None:
            block = in_order(block, self._order)
        if self._blender:
            block = self._blender(block)
        if self._converted:
            block = self._converted[0].of_values(block)
        return block if self.on_path is None else np.where(self.on_path[start:stop], block, np.nan)

    @cached_property
    def _is_end_to_end(self) -> bool:
        """The usual case: each fragment is one run of rows, and ends before the next begins."""
        return all(map(_run_of, self.fragments)) and all(
            moment_at(early, -1) < moment_at(late, 0) for early, late in pairwise(self.fragments)
        )

    @cached_property
    def _slabs(self) -> tuple[list[NDArray], list[int]]:
        """The fewest views that hold fragments end to end, and where in the series each starts."""
        runs: list[tuple[NDArray, int, int]] = []
        for fragment in self.fragments:
            first, stop = fragment.rows.item(0), fragment.rows.item(-1) + 1
            if runs and runs[-1][0] is fragment.matrix and runs[-1][2] == first:
                first = runs.pop()[1]
            runs.append((fragment.matrix, first, stop))
        slabs = [matrix[first:stop] for matrix, first, stop in runs]
        return slabs, [0, *accumulate(map(len, slabs[:-1]))]

    def _slice(self, start: int, stop: int) -> NDArray:
        slabs, starts = self._slabs
        first = bisect_right(starts, start) - 1
        own = range(first, max(first + 1, bisect_left(starts, stop)))
        parts = [slabs[at][max(0, start - starts[at]) : stop - starts[at]] for at in own]
        return parts[0] if len(parts) == 1 else concatenate(parts)

    def _gather(self, start: int, stop: int) -> NDArray:
        sources, rows = (column[start:stop] for column in self._interleaving)
        matrix = self.fragments[0].matrix
        block = empty_matrix(len(rows), matrix.shape[1], matrix.dtype)
        if all(fragment.matrix is matrix for fragment in self.fragments):
            return matrix.take(rows, 0, block, "clip")
        for source in np.unique(sources):
            own = sources == source
            block[own] = self.fragments[source].matrix[rows[own]]
        return block

    @cached_property
    def _interleaving(self) -> tuple[Ints, Ints]:
        """For each moment in order, the fragment and the row that hold it."""
        fragments, order = self.fragments, self._time_order
        sources = np.repeat(
            np.arange(len(fragments)), [len(fragment.rows) for fragment in fragments]
        )
        return sources[order], np.concatenate([fragment.rows for fragment in fragments])[order]

    @cached_property
    def _unsorted(self) -> Moments:
        base = np.concatenate([fragment.moments.base for fragment in self.fragments])
        return Moments(base, np.concatenate([fragment.moments.lead for fragment in self.fragments]))

    @cached_property
    def _time_order(self) -> Ints:
        return np.lexsort((self._unsorted.lead, self._unsorted.base))

    @cached_property
    def _order(self) -> Ints | None:
        return _order_of(self.fragments[0].cells)

    def _per_cell(self, name: str, dtype: str) -> NDArray:
        if self.region:
            return getattr(self.region.centres, name)
        assert self.cells
        column = labels_of(self.cells, name, dtype)
        return column if self._order is None else column[self._order]


def in_order(values: NDArray, order: Ints) -> NDArray:
    """The column of each point. Those past the last are of points off the grid, and are NaN."""
    taken = take_columns(values, order)
    if len(strays := np.flatnonzero(order >= values.shape[-1])):
        taken[..., strays] = np.nan
    return taken


def labels_of(cells: Cells, name: str, dtype: str) -> NDArray:
    """The `index`, `latitude` or `longitude` of each column, and of each point off the grid."""
    packed = getattr(cells, name)
    return np.frombuffer(packed + getattr(cells.strays, name) if cells.strays else packed, dtype)


def _run_of(fragment: Fragment) -> slice | None:
    """Its rows, if they follow each other."""
    first, stop = fragment.rows.item(0), fragment.rows.item(-1) + 1
    return slice(first, stop) if stop - first == len(fragment.rows) else None


def _order_of(cells: Cells | None) -> Ints | None:
    """The columns in the order asked, unless they are in it already."""
    if not (cells and cells.order) or len(cells.order) == 8 * cells.count == 8:
        return None
    return _reordering(cells.order, cells.count)


@lru_cache(maxsize=4)
def _reordering(packed: bytes, count: int) -> Ints | None:
    order = np.frombuffer(packed, "<i8")
    return None if np.array_equal(order, np.arange(count)) else order


def places_in(cells: Cells) -> int:
    """The columns of `Series.values`."""
    if cells.blend:
        return cells.blend.places.count
    return len(cells.order) // 8 if cells.order else cells.count


def merge(fragments: Iterable[Fragment], path: "Trajectory | None" = None) -> list[Series]:
    """One Series for each variable, in key order."""
    fragments = with_continuations_joined(list(fragments))
    variables = list(map(attrgetter("variable"), fragments))
    places = ranks_at_once(variables)
    groups: dict[tuple, list[Fragment]] = {}
    labels: Iterable[tuple] = places or (variable.identity for variable in variables)
    for label, fragment in zip(labels, fragments, strict=True):
        groups.setdefault(label, []).append(fragment)
    if places:
        return [Series(groups[place], path) for place in sorted(groups)]
    return sorted((Series(own, path) for own in groups.values()), key=attrgetter("rank"))
