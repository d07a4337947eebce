"""The time part of keys, as arrays.

A moment is (base, lead). `base` is `date` and `time`, or the start of `year` and
`month`, in seconds since 1970. `lead` is `step` in seconds, or 0.
"""

from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
TIME_AXES = ("date", "time", "step", "year", "month")
EPOCH = datetime(1970, 1, 1)


def ramps(counts: Ints) -> Ints:
    """0..n-1 for each n of `counts`, end to end."""
    ends = np.cumsum(counts)
    return np.arange(ends[-1] if len(ends) else 0) - np.repeat(ends - counts, counts)


def run_starts(*columns: Ints) -> Ints:
    """Where to cut equally long columns so that each piece has one stride in every column."""
    count = len(columns[0])
    if count < 3:
        return np.zeros(min(count, 1), np.int64)
    bends = np.zeros(count - 2, bool)
    for column in columns:
        strides = column[1:] - column[:-1]
        bends |= strides[1:] != strides[:-1]
    at = np.flatnonzero(bends)
    # A jump bends twice in a row, and needs only one cut.
    index = np.arange(len(at))
    chain_start = np.maximum.accumulate(np.where(np.diff(at, prepend=-2) > 1, index, 0))
    return np.concatenate([[0], at[(index - chain_start) % 2 == 0] + 2])


@dataclass(frozen=True, slots=True, eq=False)
class Moments:
    base: Ints
    lead: Ints

    def __len__(self) -> int:
        return len(self.base)

    def __getitem__(self, which: slice | Ints | NDArray[np.bool_]) -> "Moments":
        return Moments(self.base[which], self.lead[which])

    def pack(self) -> bytes:
        """Little-endian int64 rows of (count, base, base stride, lead, lead stride)."""
        if not len(self):
            return b""
        starts = run_starts(self.base, self.lead)
        counts = np.diff(starts, append=len(self))
        second = starts + (counts > 1)
        base, lead = self.base[starts], self.lead[starts]
        rows = [counts, base, self.base[second] - base, lead, self.lead[second] - lead]
        return np.stack(rows, axis=1).astype("<i8").tobytes()

    @classmethod
    def unpack(cls, packed: bytes) -> "Moments":
        rows = np.frombuffer(packed, "<i8").reshape(-1, 5)
        if len(rows) == 1:
            ramp = np.arange(rows[0, 0])
            return cls(rows[0, 1] + ramp * rows[0, 2], rows[0, 3] + ramp * rows[0, 4])
        ramp = ramps(rows[:, 0])
        _, base, base_stride, lead, lead_stride = np.repeat(rows.T, rows[:, 0], axis=1)
        return cls(base + ramp * base_stride, lead + ramp * lead_stride)


def duration_text(seconds: int) -> str:
    """As MARS spells a step: hours bare, else with a unit."""
    if seconds % 3600 == 0:
        return str(seconds // 3600)
    return f"{seconds // 60}m" if seconds % 60 == 0 else f"{seconds}s"


def time_key(axes: tuple[str, ...], base: int, lead: int) -> dict[str, str]:
    """One moment as MARS strings, for the axes that a variable has."""
    when = EPOCH + timedelta(seconds=base)
    spelled = {
        "date": f"{when.year:04}{when.month:02}{when.day:02}",
        "time": f"{when.hour:02}{when.minute:02}" + (f"{when.second:02}" if when.second else ""),
        "step": duration_text(lead),
        "year": str(when.year),
        "month": str(when.month),
    }
    return {axis: spelled[axis] for axis in axes}
