"""Thresholds that are a base period's percentile for each day of the year, as for TX90p."""

import numpy as np

from cubelake.model import calendars
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.moments import DAY

NEIGHBOURS = np.arange(-2, 3)  # the days around a date that are in its sample
SORTED_AT_ONCE = 1 << 19  # values


def days_of(period: tuple[int, int], calendar: calendars.Calendar) -> tuple[int, int]:
    """The same dates in this calendar, as [start, stop) in days."""
    first, last = (calendars.date_of(day) for day in (period[0] // DAY, period[1] // DAY - 1))
    return calendar.nearest_days(*first)[0], calendar.nearest_days(*last)[1] + 1


def days_into_year(days: Ints) -> Ints:
    """0 for 1 January."""
    return days - calendars.first_days(calendars.months_of(days) // 12 * 12)


class Samples:
    """Which rows of a daily series decide the threshold of each of its days."""

    def __init__(self, days: Ints, period: tuple[int, int]) -> None:
        calendar = calendars.calendar_of_day(days[0])
        start, stop = days_of(period, calendar)
        start = max(start, days.min() + NEIGHBOURS[0])
        stop = max(start, min(stop, days.max() + NEIGHBOURS[-1] + 1))
        inside = np.flatnonzero((start <= days) & (days < stop))
        row_of = np.full(stop - start + len(NEIGHBOURS), -1)  # Its end also serves before `start`.
        row_of[days[inside] - start] = inside
        longest = {calendars.DAYS_360: 360, calendars.NOLEAP: 365}.get(calendar, 366)
        kind = days_into_year(np.arange(start, stop))
        year = np.cumsum(np.diff(kind, prepend=0) < 0)
        rows = np.full((longest, year.max(initial=0) + 1, len(NEIGHBOURS)), -1)
        rows[kind, year] = row_of[np.arange(stop - start)[:, None] + NEIGHBOURS]
        self._rows = rows[:365].reshape(min(longest, 365), -1)  # [day of year, sample]; -1 for none
        # Day 366 has too few samples, so the thresholds of 365 days are stretched over 366.
        place = np.arange(longest) * (len(self._rows) - 1) / (longest - 1)
        self._early, self._late = np.floor(place).astype(int), np.ceil(place).astype(int)
        self._share, self._kinds = place % 1, days_into_year(days)

    @property
    def have_thresholds(self) -> Flags:
        sampled = self._rows.max(axis=1) >= 0
        return (sampled[self._early] & sampled[self._late])[self._kinds]

    def thresholds(self, values: Floats, quantile: float) -> Floats:
        """One for each of values[row, ...]. Missing values are left out of the samples."""
        flat = values.reshape(len(values), -1)
        found = np.empty((len(self._rows), flat.shape[1]))
        step = 1 + SORTED_AT_ONCE // self._rows.size
        for first in range(0, flat.shape[1], step):
            own = flat[:, first : first + step].T
            series = np.empty((len(own), len(values) + 1))
            series[:, :-1], series[:, -1] = own, np.nan
            found[:, first : first + step] = _quantile(series.take(self._rows, 1), quantile).T
        early, late = found[self._early], found[self._late]
        return (early + (late - early) * self._share[:, None])[self._kinds].reshape(values.shape)


def _quantile(samples: Floats, quantile: float) -> Floats:
    """Along the last axis, which it sorts. This is type 8 of Hyndman and Fan (1996)."""
    samples.sort()
    count, lacking = (
        np.full((*samples.shape[:-1], 1), samples.shape[-1]),
        np.isnan(samples[..., -1]),
    )
    count[lacking] -= np.isnan(samples[lacking]).sum(-1, keepdims=True)
    place = (quantile * (count + 1 / 3) - 2 / 3).clip(0, np.maximum(count - 1, 0))
    low, high = (
        np.take_along_axis(samples, near(place).astype(int), -1) for near in (np.floor, np.ceil)
    )
    return (low + (high - low) * (place - np.floor(place)))[..., 0]
