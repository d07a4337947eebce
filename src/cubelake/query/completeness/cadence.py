"""The rhythm of a series: which values a range without `by` stands for."""

from collections.abc import Callable
from math import gcd

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Ints, distinct
from cubelake.model.dating import STEP_YEAR, Dating
from cubelake.model.moments import Moments
from cubelake.query.completeness.schedule import Schedule
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.query.parse.spelling import DAY
from cubelake.query.selection import first_days, months_of

SHORTEST_MONTH, LONGEST_MONTH = 28 * DAY, 31 * DAY
FIRST_REPEATS = 4  # intervals, after which the cadence that a series starts with counts
NEARBY = LONGEST_MONTH  # how far from the times asked a series' other times count


class Cadence(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A summary of moments that does not depend on the order in which they were merged.

    Each stride is the greatest that divides every distance, and 0 while there is one value.
    """

    first: int = 0  # base
    last: int = -1
    stride: int = 0  # seconds
    day_stride: int = 0
    month_stride: int = 0
    day_of_month: int = 0  # if every date has the same, else 0
    month_ends: bool = False  # every date is the last of its month
    packed_times: bytes = b""
    packed_leads: bytes = b""
    schedule: Schedule = Schedule()  # as declared

    @classmethod
    def of(cls, moments: Moments) -> "Cadence":
        if not len(moments):
            return cls()
        bases = distinct(np.asarray(moments.base, np.int64))
        days = distinct(bases // DAY)
        months = months_of(days)
        into_month = days - first_days(months)
        return cls(
            int(bases[0]),
            int(bases[-1]),
            _stride(bases),
            _stride(days),
            _stride(months),
            int(into_month[0]) + 1 if (into_month == into_month[0]).all() else 0,
            bool((first_days(months + 1) - 1 == days).all()),
            _pack_set(bases % DAY),
            _pack_set(np.asarray(moments.lead, np.int64)),
        )

    def merge(self, other: "Cadence") -> "Cadence":
        # Of two sites' schedules, that of the one which the run has reached counts as the later.
        earlier, later = (self, other) if self.last <= other.last else (other, self)
        schedule = earlier.schedule.then(later.schedule)
        if self.empty or other.empty:
            return replace(other if self.empty else self, schedule=schedule)
        return Cadence(
            min(self.first, other.first),
            max(self.last, other.last),
            gcd(self.stride, other.stride, self.first - other.first),
            gcd(self.day_stride, other.day_stride, self.first // DAY - other.first // DAY),
            gcd(self.month_stride, other.month_stride, self._first_month - other._first_month),
            self.day_of_month if self.day_of_month == other.day_of_month else 0,
            self.month_ends and other.month_ends,
            _unite(self.packed_times, other.packed_times),
            _unite(self.packed_leads, other.packed_leads),
            schedule,
        )

    def declaring(self, schedule: Schedule) -> "Cadence":
        return replace(self, schedule=self.schedule.then(schedule))

    def as_far_as_shown(
        self, axes: tuple[str, ...], dating: Dating, nearby: Callable[[], Moments]
    ) -> "Cadence":
        """This cadence, but daily where its stride of over a day could as well be a gap.

        One counts if each field's period fills it. Else it must be a month at most, have lasted,
        and be the usual distance between the fields `nearby`, not just divide all distances.
        """
        covered = LONGEST_MONTH if dating.calendar_month is not None else dating.length or 0
        if "date" not in axes or (self.is_monthly(axes) and "time" not in axes):
            covered = max(covered, SHORTEST_MONTH if {"date", "month"} & {*axes} else STEP_YEAR)
        if self.is_monthly(axes):
            months = covered // SHORTEST_MONTH if covered < STEP_YEAR else covered // STEP_YEAR * 12
            repeats = self.last - self.first > LONGEST_MONTH and _is_usual(LONGEST_MONTH, nearby())
            if self.month_stride <= max(months, repeats):
                return self
            if months:
                return replace(self, month_stride=gcd(self.month_stride, months))
        else:
            stride = self.day_stride * DAY
            lasted = self.last - self.first >= FIRST_REPEATS * stride and stride <= LONGEST_MONTH
            if stride <= max(covered, DAY) or (lasted and _is_usual(stride, nearby())):
                return self
        daily = gcd(self.stride, DAY)
        return replace(self, stride=daily, day_stride=1, day_of_month=0, month_ends=False)

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Cadence":
        return _decode(packed) if packed else cls()

    @property
    def empty(self) -> bool:
        return self.last < self.first

    @property
    def times(self) -> Ints:
        return _unpack_set(self.packed_times)

    @property
    def leads(self) -> Ints:
        return _unpack_set(self.packed_leads)

    @property
    def _first_month(self) -> int:
        return int(months_of(np.array([self.first // DAY]))[0])

    def due(self, axis: str, low: int, high: int, axes: tuple[str, ...]) -> Ints:
        """The values from `low` to `high` that a variable with `axes` would have, without gaps."""
        if axis == "date":
            return self._due_days(low, high, axes)
        if axis == "time":
            if not self.stride:
                return _with_ends(self.times, low, high)
            stride = gcd(self.stride, DAY) if self.day_stride else self.stride
            return _lattice(self.first % DAY, stride, low, high)
        if axis == "step":
            return due_leads(self.leads, low, high)
        year, month = divmod(self._first_month, 12)
        if axis == "month":
            return _lattice(month + 1, gcd(self.month_stride or 1, 12), low, high)
        years = self.month_stride // 12 if self.month_stride % 12 == 0 else 1
        return _lattice(year + 1970, years or 1, low, high)

    def is_monthly(self, axes: tuple[str, ...]) -> bool:
        on_one_day = self.day_of_month or self.month_ends
        # One date shows no rhythm. Then only a variable without times of day counts as monthly.
        monthly = self.month_stride or ("time" not in axes and self.day_of_month == 1)
        return bool(on_one_day and monthly)

    def _due_days(self, low: int, high: int, axes: tuple[str, ...]) -> Ints:
        if not self.is_monthly(axes):
            return _lattice(self.first // DAY, self.day_stride or 1, low, high)
        first, last = months_of(np.array([low, high])).tolist()
        months = _lattice(self._first_month, self.month_stride or 1, first, last)
        days = first_days(months + 1) - 1
        if not self.month_ends:
            days = np.minimum(days, first_days(months) + self.day_of_month - 1)
        return days[(days >= low) & (days <= high)]


_decode = msgspec.msgpack.Decoder(Cadence).decode


def _is_usual(stride: int, moments: Moments) -> bool:
    distances = np.diff(distinct(moments.base // DAY)) * DAY
    return 2 * int(np.count_nonzero(distances <= stride)) >= len(distances)


def _stride(ascending: Ints) -> int:
    return int(np.gcd.reduce(np.diff(ascending)))


def _pack_set(values: Ints) -> bytes:
    values = distinct(values)
    if len(values) == 1:
        return values.astype("<i8").tobytes()
    return Moments(values, np.zeros_like(values)).pack()


def _unpack_set(packed: bytes) -> Ints:
    return np.frombuffer(packed, "<i8") if len(packed) <= 8 else Moments.unpack(packed).base


def _unite(a: bytes, b: bytes) -> bytes:
    return a if a == b else _pack_set(np.concatenate([_unpack_set(a), _unpack_set(b)]))


def _lattice(anchor: int, stride: int, low: int, high: int) -> Ints:
    start = low + (anchor - low) % stride
    check_limit((high - start) // stride + 1, MAX_MOMENTS, "times for each variable")
    return np.arange(start, high + 1, stride)


def _with_ends(stored: Ints, low: int, high: int) -> Ints:
    """One value shows no rhythm. The range's own ends are then all that is surely asked for."""
    return np.concatenate([[low], stored[(stored > low) & (stored < high)], [high]])


def due_leads(leads: Ints, low: int, high: int) -> Ints:
    """Forecasts thin out with lead: hourly, then 3-hourly, then 6-hourly.

    So a distance is a gap if a narrower one comes later, or if it is wider than the one
    before and is not repeated.
    """
    if len(leads) < 2:
        return _with_ends(leads, low, high)
    distances = np.diff(leads)
    strides = np.minimum.accumulate(distances[::-1])[::-1].copy()
    lone = (np.diff(strides, prepend=strides[0]) > 0) & (np.diff(strides, append=0) != 0)
    for at in np.flatnonzero(lone):
        strides[at] = strides[at - 1]
    strides = np.where(distances % strides, distances, strides)
    first, last = int(leads[0]), int(leads[-1])
    pieces = [
        leads[(leads >= low) & (leads <= high)],
        _lattice(first, int(strides[0]), low, min(high, first)),
        _lattice(last, int(strides[-1]), max(low, last), high),
    ]
    for at in np.flatnonzero(strides < distances):
        start, stop = int(leads[at]), int(leads[at + 1])
        pieces.append(_lattice(start, int(strides[at]), max(low, start), min(high, stop)))
    return distinct(np.concatenate(pieces))
