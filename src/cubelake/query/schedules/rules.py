"""A rule is the plain form of any schedule: on these days, at these times, with these steps."""

from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.calendars import add_months, first_days, months_of
from cubelake.model.moments import DAY, Moments, duration_text
from cubelake.query.limits import A_MOMENT, MAX_MOMENTS, check_limit
from cubelake.query.selection import Axis
from cubelake.scheduling.effort import charge

IRREGULAR = "irregular"


class Rule(NamedTuple):
    """Days are numbered by their calendar, and all other times are in seconds."""

    anchor: int  # one base at which a field is due
    seconds: int = DAY  # from one base to the next, on the days that are due
    day_stride: int = 1  # or 0, if no day is due
    months: int = 0  # in place of `day_stride`
    month_ends: bool = False
    dates: Axis | None = None  # that the days are limited to
    listed_times: Axis | None = None  # in place of `seconds`
    start: int | None = None  # the first base, where it begins within a day
    steps: Axis = Axis(((0, 0, 1),))
    longest_steps: tuple[tuple[int, int], ...] = ()  # by the time of day at which a run starts
    declares_bases: bool = False
    declares_steps: bool = False
    months_a_step: int = 0  # if each run has just the step that is the length of so many months

    @property
    def is_declared(self) -> bool:
        return self.declares_bases or self.declares_steps

    @property
    def is_off_beat(self) -> bool:
        """Whether the times differ from day to day, as for output every 5 or 36 hours."""
        return bool(DAY % self.seconds)

    @property
    def times(self) -> Ints:
        """The times of day."""
        if self.listed_times:
            return self.listed_times.listed
        stride = int(np.gcd(self.seconds, DAY))
        return np.arange(self.anchor % stride, DAY, stride)

    def days(self, dates: Axis, low: int, high: int) -> Ints:
        """The days from `low` to `high` that are due, and are among the `dates`."""
        if not self.day_stride:
            return np.zeros(0, np.int64)
        if self.months:
            own, first, last = months_of(np.array([self.anchor // DAY, low, high])).tolist()
            months = lattice(own, self.months, first, last)
            days = add_months(np.full(len(months), self.anchor), months - own) // DAY
            days = first_days(months + 1) - 1 if self.month_ends else days
            days = days[(low <= days) & (days <= high)]
        else:
            days = lattice(self.anchor // DAY, self.day_stride, low, high)
        days = days[self.dates.contains(days)] if self.dates else days
        return days[dates.contains(days)]

    def bases(self, days: Ints, times: Axis) -> Ints:
        """The bases that are due on these days, and at any of the `times`."""
        if self.is_off_beat and len(days):
            low, high = int(days[0]) * DAY, int(days[-1] + 1) * DAY - 1
            bases = lattice(self.anchor, self.seconds, low, high)
            bases = bases[np.isin(bases // DAY, days) & times.contains(bases % DAY)]
        else:
            bases = bases_of(days, self.times[times.contains(self.times)])
        return bases if self.start is None else bases[bases >= self.start]

    def lasting(self, months: int) -> "Rule":
        """For periods of so many calendar months, whose lengths are stated in hours."""
        lengths = Axis(((28 * DAY * months, 31 * DAY * months, DAY),))
        return self if self.declares_steps else self._replace(steps=lengths, months_a_step=months)

    def within_reach(self, moments: Moments) -> Moments:
        """Leaves out the steps that lie beyond the end of their run."""
        if self.months_a_step:
            return moments[last_months(moments, self.months_a_step)]
        if not self.longest_steps:
            return moments
        times, longest = np.array(self.longest_steps).T
        at = times.searchsorted(moments.base % DAY).clip(max=len(times) - 1)
        return moments[(times[at] != moments.base % DAY) | (moments.lead <= longest[at])]

    def interval_text(self, *, with_time: bool = False) -> str:
        """When its bases are, as a writer would declare it. Midnight is named only `with_time`."""
        if not self.day_stride:
            return IRREGULAR
        times = self.times
        if self.months:
            every = f"{self.months}mo" if self.months % 12 else f"{self.months // 12}y"
        elif self.seconds == DAY or (self.day_stride > 1 and not self.is_off_beat):
            every = f"{self.day_stride}d"
        else:
            every = duration_text(self.seconds) + "h" * (self.seconds % 3600 == 0)
            times = np.array([self.anchor % DAY]) if with_time or self.is_off_beat else times[:1]
        time = f", time={axis_of(times).text('time')}"
        return f"every={every}" + time * bool(with_time or times.any())


def last_months(moments: Moments, months: int) -> Flags:
    """Whether each step ends so many calendar months after its base."""
    ends_then: Flags = moments.base + moments.lead == add_months(moments.base, months)
    return ends_then


def lattice(anchor: int, stride: int, low: int, high: int) -> Ints:
    """The values from `low` to `high` that lie whole strides away from `anchor`."""
    start = low + (anchor - low) % stride
    check_count((high - start) // stride + 1)
    return np.arange(start, high + 1, stride)


def bases_of(days: Ints, times: Ints) -> Ints:
    check_count(len(days) * len(times))
    return np.add.outer(days * DAY, times).ravel()


def moments_of(bases: Ints, leads: Ints) -> Moments:
    check_count(len(bases) * len(leads))
    if len(leads) == 1:
        return Moments(bases, np.full(len(bases), leads[0]))
    return Moments(bases.repeat(len(leads)), np.tile(leads, len(bases)))


def axis_of(values: Ints) -> Axis:
    """The axis that lists exactly these values, in as few ranges as it can."""
    values = distinct(values)
    rows = np.frombuffer(Moments(values, np.zeros_like(values)).pack(), "<i8").reshape(-1, 5)
    ranges: list[tuple[int, int, int]] = []
    for count, first, stride, _, _ in rows.tolist():
        last = first + (count - 1) * stride
        ranges += [(first, last, stride)] if count > 2 else [(v, v, 1) for v in {first: 0, last: 0}]
    return Axis(tuple(ranges))


def check_count(count: int) -> None:
    what = "times for each variable by its schedule, which `ls` shows and `declare` corrects"
    check_limit(count, MAX_MOMENTS, what)
    charge(A_MOMENT * count)
