"""The time part of keys, as arrays.

A moment is (base, lead). `base` is `date` and `time`, or the start of `year` and
`month`, in seconds as `calendars` counts them. `lead` is `step` in seconds, or 0.
"""

import functools
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Flags, Ints, lengths_from, ramps, stride_starts
from cubelake.model.calendars import DAY as DAY
from cubelake.model.calendars import date_of

Moment = tuple[int, int]  # base and lead
TIME_AXES = ("date", "time", "step", "year", "month")
EPOCH = datetime(1970, 1, 1)
ROW = struct.Struct("<5q")  # of a packed timeline: count, base, its stride, lead, its stride


@dataclass(frozen=True, slots=True, eq=False)
class Moments:
    base: Ints
    lead: Ints

    def __len__(self) -> int:
        return len(self.base)

    def __getitem__(self, which: slice | Ints | Flags) -> "Moments":
        return Moments(self.base[which], self.lead[which])

    def sortable(self) -> NDArray[np.complex128]:
        """One exact number for each, in the order of moments, to search and intersect by."""
        return self.base + 1j * self.lead

    @classmethod
    def of_sortable(cls, times: NDArray[np.complex128]) -> "Moments":
        return cls(times.real.astype(np.int64), times.imag.astype(np.int64))

    def pairs(self) -> list[Moment]:
        return list(zip(self.base.tolist(), self.lead.tolist(), strict=True))

    def ends(self) -> tuple[Moment, Moment]:
        """The first and the last."""
        return self[:1].pairs()[0], self[-1:].pairs()[0]

    @classmethod
    def of(cls, pairs: Iterable[Moment]) -> "Moments":
        return cls(*np.array(list(pairs), np.int64).reshape(-1, 2).T.copy())

    def pack(self) -> bytes:
        """Little-endian int64 rows of (count, base, base stride, lead, lead stride)."""
        if not len(self):
            return b""
        starts = stride_starts(self.base, self.lead)
        if len(starts) == 1 < len(self):  # the usual case
            (base, next_base), (lead, next_lead) = self.base[:2].tolist(), self.lead[:2].tolist()
            return ROW.pack(len(self), base, next_base - base, lead, next_lead - lead)
        counts = lengths_from(starts, len(self))
        second = starts + (counts > 1)
        base, lead = self.base[starts], self.lead[starts]
        rows = [counts, base, self.base[second] - base, lead, self.lead[second] - lead]
        return np.stack(rows, axis=1).astype("<i8").tobytes()

    @classmethod
    def unpack(cls, packed: bytes) -> "Moments":
        if len(packed) == ROW.size:  # An answer may have thousands of these.
            count, first, gap, first_lead, lead_gap = ROW.unpack(packed)
            return cls(_ramp(count, first, gap), _ramp(count, first_lead, lead_gap))
        rows = np.frombuffer(packed, "<i8").reshape(-1, 5)
        counts, *_ = rows.T
        _, base, base_stride, lead, lead_stride = rows.T.repeat(counts, axis=1)
        ramp = ramps(counts)
        return cls(base + ramp * base_stride, lead + ramp * lead_stride)


class Beat(NamedTuple):
    """Evenly spaced bases, which have one lead."""

    first: int
    last: int
    stride: int
    lead: int

    def pack(self) -> bytes:
        count = (self.last - self.first) // self.stride + 1
        return ROW.pack(count, self.first, self.stride if count > 1 else 0, self.lead, 0)


def one_beat(timelines: Iterable[bytes]) -> Beat | None:
    """The beat that packed timelines make end to end, if each is one row of it."""
    lines = set(timelines) - {b""}
    if set(map(len, lines)) != {ROW.size}:
        return None
    rows = sorted(map(ROW.unpack, lines), key=itemgetter(1))
    due, stride, only_lead = rows[0][1], max(map(itemgetter(2), rows)), rows[0][3]
    for count, base, gap, lead, lead_gap in rows:
        if (base, lead) != (due, only_lead) or (count > 1 and (gap, lead_gap) != (stride, 0)):
            return None
        due += count * stride
    return Beat(rows[0][1], due - stride, stride, only_lead) if stride > 0 else None


def ends_of(packed: bytes) -> tuple[Moment, Moment]:
    """The first and last moment of a packed timeline that has any."""
    _, first, _, first_lead, _ = ROW.unpack_from(packed)
    count, base, gap, lead, lead_gap = ROW.unpack_from(packed, len(packed) - ROW.size)
    return (first, first_lead), (base + (count - 1) * gap, lead + (count - 1) * lead_gap)


def _ramp(count: int, start: int, stride: int) -> Ints:
    if stride and count > 1:
        return np.arange(start, start + count * stride, stride)
    column = np.empty(count, np.int64)
    column.fill(start)
    return column


def duration_text(seconds: int) -> str:
    """As MARS spells a step: hours bare, else with a unit."""
    if seconds % 3600 == 0:
        return str(seconds // 3600)
    return f"{seconds // 60}m" if seconds % 60 == 0 else f"{seconds}s"


def iso_time(seconds: int) -> str:
    """Such as 2030-01-31T12:00:00. Unlike `datetime`, it takes any year."""
    day, time = divmod(int(seconds), DAY)
    return "{:04}-{:02}-{:02}".format(*date_of(day)) + str(np.datetime64(time, "s"))[10:]


def time_key(axes: tuple[str, ...], base: int, lead: int) -> dict[str, str]:
    """One moment as MARS strings, for the axes that a variable has."""
    date, year, month = _day_texts(base // DAY)
    time, step = _time_text(base % DAY), duration_text(lead)
    spelled = {"date": date, "time": time, "step": step, "year": year, "month": month}
    return {axis: spelled[axis] for axis in axes}


@functools.lru_cache(maxsize=1024)
def _day_texts(day: int) -> tuple[str, str, str]:
    year, month, in_month = date_of(day)
    return f"{year:04}{month:02}{in_month:02}", str(year), str(month)


@functools.lru_cache(maxsize=2048)
def _time_text(seconds: int) -> str:
    minutes, rest = divmod(seconds, 60)
    return f"{minutes // 60:02}{minutes % 60:02}" + (f"{rest:02}" if rest else "")
