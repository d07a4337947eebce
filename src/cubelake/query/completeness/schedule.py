"""What a writer has declared that it will write. Where that applies, nothing is inferred."""

from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.dating import add_months
from cubelake.model.moments import DAY, Moments
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.query.parse.spelling import FIRST_DAY, LAST_DAY
from cubelake.query.selection import Axis, months_of

MOST_DECLARATIONS = 64  # that a variable keeps; the oldest dates go back to being inferred


class Output(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """One cross product of times. What it leaves out is inferred."""

    date: Axis | None = None
    time: Axis | None = None
    step: Axis | None = None
    seconds: int = 0  # from one date and time to the next
    months: int = 0  # or so many of these
    values: tuple[tuple[str, tuple[str, ...]], ...] = ()  # of the keys for members and levels

    @property
    def days(self) -> tuple[int, int]:
        return self.date.bounds if self.date else (FIRST_DAY, LAST_DAY)

    @property
    def gives_bases(self) -> bool:
        return bool(
            self.time or self.seconds or self.months or (self.date and self.date.progressions)
        )

    def bases(self, low: int, high: int, stored: "Undeclared") -> Ints:
        """On the days from `low` to `high`."""
        low, high = max(low, self.days[0]), min(high, self.days[1])
        if not self.gives_bases:
            bases = stored.bases
        elif self.seconds or self.months:
            bases = self._lattice(low, high, stored)
        else:
            times = self.time.listed if self.time else stored.times
            check_limit((high - low + 1) * len(times), MAX_MOMENTS, "times for each variable")
            bases = np.add.outer(np.arange(low, high + 1) * DAY, times).ravel()
        days = bases // DAY
        wanted = (low <= days) & (days <= high)
        return bases[wanted & self.date.contains(days) if self.date else wanted]

    def _lattice(self, low: int, high: int, stored: "Undeclared") -> Ints:
        day = self.days[0] if self.date else stored.first // DAY
        anchor = day * DAY + (self.time.bounds[0] if self.time else stored.first % DAY)
        if self.months:
            first, last = (months_of(np.array([low, high])) - months_of(np.array([day]))).tolist()
            later = np.arange(first + -first % self.months, last + 1, self.months)
            return add_months(np.full(len(later), anchor), later)
        start = low * DAY + (anchor - low * DAY) % self.seconds
        check_limit(
            ((high + 1) * DAY - start) // self.seconds, MAX_MOMENTS, "times for each variable"
        )
        return np.arange(max(start, anchor) if self.date else start, (high + 1) * DAY, self.seconds)


class Undeclared(NamedTuple):
    """What stands in for the parts that a declaration leaves out."""

    first: int
    times: Ints
    leads: Ints
    bases: Ints  # of those asked for


class Expected(NamedTuple):
    moments: Moments
    # For the days from `low`, whether the schedule gives their runs, and whether their steps.
    low: int
    gives_bases: Flags
    gives_steps: Flags


Declaration = tuple[Output, ...]


class Schedule(msgspec.Struct, frozen=True, array_like=True):
    """Of two declarations for a date, the later holds."""

    declarations: tuple[Declaration, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.declarations)

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Schedule":
        return msgspec.msgpack.decode(packed, type=cls)

    def then(self, later: "Schedule") -> "Schedule":
        kept = self.declarations
        for declaration in later.declarations:
            first, last = _days(declaration)
            kept = (
                *(own for own in kept if not first <= _days(own)[0] <= _days(own)[1] <= last),
                declaration,
            )
        return Schedule(kept[-MOST_DECLARATIONS:])

    def values_of(self, name: str, low: int, high: int) -> list[str]:
        """The members or levels that are declared for any of these days."""
        outputs = [each for own in self.declarations for each in own]
        near = [each for each in outputs if each.days[0] <= high and low <= each.days[1]]
        return [value for each in near for value in dict(each.values).get(name, ())]

    def expected(self, low: int, high: int, stored: Undeclared) -> Expected:
        """On the days from `low` to `high`."""
        owner = np.full(max(high - low + 1, 0), -1)
        for number, declaration in enumerate(self.declarations):
            first, last = _days(declaration)
            owner[max(first - low, 0) : max(last + 1 - low, 0)] = number
        parts = [np.zeros(0, complex)]
        for number in distinct(owner[owner >= 0]).tolist():
            for output in self.declarations[number]:
                bases = output.bases(low, high, stored)
                bases = bases[owner[bases // DAY - low] == number]
                leads = output.step.listed if output.step else stored.leads[:1]
                check_limit(len(bases) * len(leads), MAX_MOMENTS, "times for each variable")
                parts.append(np.add.outer(bases, 1j * leads).ravel())
        pairs = parts[1] if len(parts) == 2 else distinct(np.concatenate(parts))
        moments = Moments(pairs.real.astype(np.int64), pairs.imag.astype(np.int64))
        bases = np.array([*(all(o.gives_bases for o in own) for own in self.declarations), False])
        steps = np.array([*(all(o.step for o in own) for own in self.declarations), False])
        return Expected(moments, low, bases[owner], steps[owner])


def _days(declaration: Declaration) -> tuple[int, int]:
    return min(own.days[0] for own in declaration), max(own.days[1] for own in declaration)
