"""What a request asks of one key."""

from collections.abc import Container
from operator import itemgetter

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct, ramps
from cubelake.model.caching import cached_property
from cubelake.model.calendars import Calendar, first_days, months_of, years_of
from cubelake.model.moments import Moments
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.query.parse.spelling import DAY, axis_text, parse_number
from cubelake.scheduling.effort import charge

ALL = "all"
_LAST = itemgetter(1)


class KeyValues(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """Of a key that is not a time axis. With neither field, `all`."""

    listed: tuple[str, ...] = ()  # folded
    spans: tuple[tuple[str, str], ...] = ()  # ranges without `by`, both ends included

    @property
    def every(self) -> bool:
        return not (self.listed or self.spans)

    @cached_property
    def terms(self) -> tuple[str, ...]:
        """The things asked for, each of which some stored value has to meet."""
        return self.listed + tuple(f"{low}/to/{high}" for low, high in self.spans) or (ALL,)

    @cached_property
    def _terms_of(self) -> dict[str, tuple[str, ...]]:
        """Only `expver` keeps capitals when folded. GRIB's is stored without, and meets any."""
        terms: dict[str, tuple[str, ...]] = {}
        for term in self.listed:
            terms[term.lower()] = (*terms.get(term.lower(), ()), term)
        return terms | {term: (term,) for term in self.listed}

    def spelled_as_in(self, stored: Container[str]) -> list[str]:
        """The listed values, each in lower case unless it is stored as it was asked."""
        return [term if term in stored else term.lower() for term in self.listed]

    def terms_met(self, folded: str) -> tuple[str, ...]:
        if self.every:
            return (ALL,)
        met = self._terms_of.get(folded, ())
        if self.spans and (number := parse_number(folded)) is not None:
            at = float(number)
            met += tuple(f"{a}/to/{b}" for a, b in self.spans if float(a) <= at <= float(b))
        return met


class Axis(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """Of a time axis, in the units of `column`. With neither field, `all`."""

    progressions: tuple[tuple[int, int, int], ...] = ()  # (first, last, stride), ascending
    spans: tuple[tuple[int, int], ...] = ()  # ranges without `by`: ascending, disjoint

    @property
    def every(self) -> bool:
        return not (self.progressions or self.spans)

    @property
    def is_empty(self) -> bool:
        """So are dates that their calendar lacks: one span, which ends before it starts."""
        return bool(self.spans) and self.spans[0][0] > self.spans[0][1]

    @property
    def listed_count(self) -> int:
        """At least the number of listed values, without expanding them."""
        return sum((last - first) // stride + 1 for first, last, stride in self.progressions)

    @cached_property
    def columns(self) -> Ints:
        """The firsts, the lasts and the strides of its progressions."""
        return np.array(self.progressions, np.int64).reshape(-1, 3).T.copy()

    @cached_property
    def listed(self) -> Ints:
        check_limit(self.listed_count, MAX_MOMENTS, "values of one time key to go through")
        charge(self.listed_count / 4)
        if len(self.progressions) == 1:
            first, last, stride = self.progressions[0]
            return np.arange(first, last + 1, stride)
        firsts, lasts, strides = self.columns
        counts = (lasts - firsts) // strides + 1
        return distinct(np.repeat(firsts, counts) + ramps(counts) * np.repeat(strides, counts))

    @cached_property
    def bounds(self) -> tuple[int, int]:
        pieces = self.progressions + self.spans
        return min(pieces)[0], max(map(_LAST, pieces))

    def contains(self, values: Ints) -> Flags:
        if self.every:
            return np.ones(len(values), bool)
        low, high = self.bounds
        if low == high:
            return values == low
        if len(self.progressions) + len(self.spans) == 1 and (
            self.spans or self.progressions[0][2] == 1
        ):
            return (values >= low) & (values <= high)
        found = self._lists(values) if self.progressions else np.zeros(len(values), bool)
        if self.spans:
            edges = (np.array(self.spans) + np.array([0, 1])).ravel()
            found |= np.searchsorted(edges, values, "right") % 2 == 1
        return found

    def _lists(self, values: Ints) -> Flags:
        """Expands its progressions only if they overlap."""
        firsts, lasts, strides = self.columns
        if (firsts[1:] <= lasts[:-1]).any():
            return self.listed[self.listed.searchsorted(values, "right") - 1] == values
        at = (firsts.searchsorted(values, "right") - 1).clip(min=0)
        beyond = values - firsts[at]
        return (beyond >= 0) & (values <= lasts[at]) & (beyond % strides[at] == 0)

    def holds_all(self, first: int, last: int) -> bool:
        """Whether one of its ranges has every value from `first` to `last`."""
        for low, high, *stride in self.spans + self.progressions:
            if low <= first and last <= high and (stride in ([], [1]) or low == high):
                return True
        return False

    def text(self, name: str) -> str:
        pieces = [
            axis_text(name, first) if first == last else range_text(name, first, last, stride)
            for first, last, stride in self.progressions
        ]
        pieces += [f"{axis_text(name, a)}/to/{axis_text(name, b)}" for a, b in self.spans]
        return "/".join(pieces) or ALL


def range_text(axis: str, first: int, last: int, stride: int) -> str:
    return f"{axis_text(axis, first)}/to/{axis_text(axis, last)}/by/{stride_text(axis, stride)}"


def stride_text(axis: str, stride: int) -> str:
    return axis_text(axis, stride) if axis in ("time", "step") else str(stride)


def joined_spans(spans: list[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Ascending and disjoint."""
    joined: list[tuple[int, int]] = []
    for low, high in sorted(spans):
        if joined and low <= joined[-1][1]:
            joined[-1] = (joined[-1][0], max(high, joined[-1][1]))
        else:
            joined.append((low, high))
    return tuple(joined)


def days_of_years(years: Axis, calendar: Calendar) -> tuple[int, int]:
    """The first day of the first year asked, and the last day of the last."""
    first, last = years.bounds
    start, stop = first_days(calendar.januaries(np.array([first, last + 1]))).tolist()
    return start, stop - 1


def day_column(axis: str, days: Ints) -> Ints:
    if axis == "date":
        return days
    months = months_of(days)
    return years_of(months) if axis == "year" else months % 12 + 1


def column(axis: str, moments: Moments) -> Ints:
    """Each moment's value on an axis: a day's number, seconds, a year, or a month of the year."""
    if axis == "step":
        return moments.lead
    days = moments.base // DAY
    return moments.base - days * DAY if axis == "time" else day_column(axis, days)
