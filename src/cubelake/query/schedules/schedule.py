"""A variable's recorded schedule. Ingest keeps it, and requests only read it.

The inferred part is the widest even spacing that fits the saved steps. Each of its members is a
greatest common divisor, an extreme or a union, so the order and the sites of the steps do not show.
"""

from collections.abc import Iterable, Iterator
from functools import lru_cache, reduce
from itertools import pairwise
from math import gcd
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Ints, distinct
from cubelake.model.calendars import Calendar, calendar_of_day, first_days, months_of
from cubelake.model.dating import STEP_YEAR, Dating
from cubelake.model.moments import DAY, Beat, Moment, Moments
from cubelake.query.schedules.declared import (
    INHERITED,
    LAST_INHERITED,
    Declarations,
    Output,
    days_of,
)
from cubelake.query.schedules.rules import Rule
from cubelake.query.schedules.steps import (
    REPEATS,
    finest_stride,
    inferred_steps,
    pack_set,
    unite,
    unpack_set,
)
from cubelake.query.selection import Axis

SHORTEST_MONTH, LONGEST_MONTH = 28 * DAY, 31 * DAY
FIRST_DAYS_KEPT = 9


class Schedule(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Each stride is the greatest that divides every distance, and is 0 while there is none."""

    first: int = 0  # the earliest base that was ever saved
    last: int = -1
    stride: int = 0  # seconds
    day_stride: int = 0
    month_stride: int = 0
    day_of_month: int = 0  # if every date has the same, else 0
    month_ends: bool = False  # whether every date is the last of its month
    packed_times: bytes = b""
    packed_leads: bytes = b""
    declared: Declarations = Declarations()
    first_days: tuple[int, ...] = ()  # which show whether a stride of days is a rule or a chance
    longest_steps: tuple[tuple[int, int], ...] = ()  # by time of day, where they are not 0

    @classmethod
    def of(cls, moments: Moments) -> Self:
        """The widest spacing that fits all of these ascending moments."""
        if not len(moments):
            return cls()
        bases = distinct(np.asarray(moments.base, np.int64))
        days = distinct(bases // DAY)
        months = months_of(days)
        into_month = days - first_days(months)
        lasts = moments.base.searchsorted(bases, "right") - 1
        ends = moments[lasts[moments.lead[lasts] > 0]]
        return cls(
            int(bases[0]),
            int(bases[-1]),
            _stride(bases),
            _stride(days),
            _stride(months),
            day_of_month=int(into_month[0]) + 1 if (into_month == into_month[0]).all() else 0,
            month_ends=bool((first_days(months + 1) - 1 == days).all()),
            packed_times=pack_set(bases % DAY),
            packed_leads=pack_set(np.asarray(moments.lead, np.int64)),
            first_days=tuple(days[:FIRST_DAYS_KEPT].tolist()),
            longest_steps=_longest(
                zip((ends.base % DAY).tolist(), ends.lead.tolist(), strict=True)
            ),
        )

    @classmethod
    @lru_cache(1024)
    def merged(cls, packed: frozenset[bytes]) -> "Schedule":
        """One schedule from the records of several sites or variables, in whatever order."""
        records = sorted(map(cls.unpack, sorted(packed)), key=lambda one: one.last)
        if len(records) == 1:
            return records[0]
        whole = reduce(cls.with_steps, records, cls())
        declared = reduce(Declarations.merge, (one._declared_beside(records) for one in records))
        return replace(whole, declared=declared)

    def _declared_beside(self, records: list["Schedule"]) -> Declarations:
        """An inherited spacing is one site's guess, which ends where another went on more densely.

        That other must lie within it. One that reaches the dense dates may hold copies or
        corrections of the sparse ones. The site's last spacing ends where any other begins.
        """
        declared = self.declared
        for other in records if declared.inherited else ():
            if other is not self and not other.empty:
                declared = declared.inherited_until(other.first // DAY, bool, LAST_INHERITED)
            theirs = (one for one in other.declared.in_order if one[0].issued == INHERITED)
            ends = (days_of(one).bounds[1] + 1 for one in theirs)
            if not other.empty and (day := max([other.first // DAY, *ends])) > self.first // DAY:
                declared = declared.inherited_until(day, other._is_denser_within)
        return declared

    def _is_denser_within(self, outputs: list[Output]) -> bool:
        if self.last // DAY > outputs[0].spans[0][1]:
            return False
        times = distinct(np.concatenate([(one.time or Axis()).listed for one in outputs]))
        if 0 < self.stride < gcd(outputs[0].seconds, _stride(times)):
            return True
        leads = unpack_set(self.packed_leads)
        return any(
            not one.step.contains(leads[leads <= one.step.bounds[1]]).all()
            for one in outputs
            if one.step
        )

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Schedule":
        return _decode(packed) if packed else cls()

    @property
    def empty(self) -> bool:
        return self.last < self.first

    @property
    def calendar(self) -> Calendar:
        return calendar_of_day(self.declared.first_day if self.empty else self.first // DAY)

    @property
    def is_forecast(self) -> bool:
        """Whether it has been saved with more than one lead."""
        return len(self.packed_leads) > 8

    @property
    def only_step(self) -> Moment | None:
        """The one step that was ever saved, unless there were more or none."""
        if self.first != self.last or self.is_forecast:
            return None
        return self.first, int(self.lead_bounds[0])

    @property
    def lead_bounds(self) -> Ints:
        return np.array(inferred_steps(self.packed_leads, False).bounds)

    @property
    def outline(self) -> tuple[object, ...]:
        """Its spacings, which stay the same while a run goes on as it began."""
        steps = inferred_steps(self.packed_leads, False).progressions
        spacings = [(first, stride) for first, _, stride in steps]
        return self.stride, self.day_stride, self._is_monthly, spacings

    def is_only(self, beat: Beat) -> bool:
        """Whether it has always been that beat and no other, which is the same on every day."""
        if self.declared or self.day_stride != 1 or self._is_monthly:
            return False
        is_in_step = self.stride == beat.stride and (beat.first - self.first) % beat.stride == 0
        leads = inferred_steps(self.packed_leads, True).bounds
        return is_in_step and DAY % beat.stride == 0 and leads == (beat.lead, beat.lead)

    def continues(self, before: "Schedule") -> bool:
        """Whether it only went on from that state, and so makes the same due up to its end."""
        is_alike = self.outline == before.outline and self.first == before.first
        return (
            is_alike and not before.empty and (not self.stride or self._demands == before._demands)
        )

    def until(self, last: int) -> Self:
        """Without its bases after that one, but with the same spacings."""
        if not self.first <= last < self.last:
            return self
        days = tuple(day for day in self.first_days if day <= last // DAY)
        return replace(self, last=last, first_days=days)

    def declaring(self, declarations: Declarations) -> Self:
        return replace(self, declared=self.declared.merge(declarations))

    def with_steps(self, other: Self) -> Self:
        """The widest spacing that fits the steps of both. It keeps its own declarations."""
        if other.empty:
            return self
        if self.empty:
            return replace(other, declared=self.declared)
        day, other_day = self.first // DAY, other.first // DAY
        month, other_month = months_of(np.array([day, other_day])).tolist()
        return type(self)(
            min(self.first, other.first),
            max(self.last, other.last),
            gcd(self.stride, other.stride, self.first - other.first),
            gcd(self.day_stride, other.day_stride, day - other_day),
            gcd(self.month_stride, other.month_stride, month - other_month),
            self.day_of_month if self.day_of_month == other.day_of_month else 0,
            self.month_ends and other.month_ends,
            unite(self.packed_times, other.packed_times),
            unite(self.packed_leads, other.packed_leads),
            self.declared,
            first_days=tuple(sorted({*self.first_days, *other.first_days})[:FIRST_DAYS_KEPT]),
            longest_steps=_longest(self.longest_steps + other.longest_steps),
        )

    def spaced_like(self, original: Self) -> Self:
        """A copy is due as often as its original, but its forecasts may be shorter."""
        if self.empty or original.empty:
            return self
        return self.with_steps(self._cut_to_own_steps(original))

    def _cut_to_own_steps(self, other: Self) -> Self:
        leads, (first, last) = unpack_set(other.packed_leads), self.lead_bounds
        leads = leads[(first <= leads) & (leads <= last)]
        theirs = dict(other.longest_steps if len(leads) else ())
        longest = ((at, min(own, theirs.get(at, own))) for at, own in self.longest_steps)
        packed = pack_set(leads) if len(leads) else self.packed_leads
        return replace(other, packed_leads=packed, longest_steps=tuple(longest))

    def beside(self, leads: Ints, longest: tuple[tuple[int, int], ...] = ()) -> Self:
        """A run's parameters thin out and end together, so it is due at the others' steps too."""
        own = inferred_steps(self.packed_leads, False)
        (first, last), finest = own.bounds, finest_stride(own)
        shared = leads[(first < leads) & (leads < last) & ((leads - first) % finest == 0)]
        packed = unite(self.packed_leads, pack_set(shared)) if len(shared) else self.packed_leads
        return replace(
            self, packed_leads=packed, longest_steps=_longest(self.longest_steps + longest)
        )

    def rules(
        self, axes: tuple[str, ...], dating: Dating, low: int, high: int, *, cautious: bool
    ) -> Iterator[tuple[int, int, list[Rule]]]:
        """Cuts the days from `low` to `high` into stretches, each with the rules that hold in it.

        A `cautious` reading takes a wide spacing that has not shown itself for daily output.
        """
        edges = sorted({day for day in self.declared.edges() if low < day <= high})
        in_force = self.declared.in_force(np.array([low, *edges]))
        inferred = self.inferred_rule(axes, dating, cautious)
        for (first, stop), outputs in zip(pairwise([low, *edges, high + 1]), in_force, strict=True):
            declared = [own.rule(inferred) for own in outputs if own.meets(first, stop - 1)]
            yield first, stop - 1, declared or [inferred]

    def all_rules(
        self, axes: tuple[str, ...], dating: Dating
    ) -> Iterator[tuple[int, int, list[Rule]]]:
        return self.rules(axes, dating, *self.calendar.days, cautious=False)

    def inferred_rule(self, axes: tuple[str, ...], dating: Dating, cautious: bool) -> Rule:
        filled = _months_filled(axes, dating)
        is_first_of_month = "time" not in axes and self.day_of_month == 1
        if self._is_monthly or (not self.day_stride and (filled or is_first_of_month)):
            days, months = 1, self._months_apart(filled or int("time" not in axes), cautious)
        else:
            days, months = self._days_apart(dating, cautious), 0
        is_off_beat = days == max(self.day_stride, 1) and not months and self.stride % DAY
        seconds = self.stride if is_off_beat else gcd(self.stride, DAY)
        steps = inferred_steps(self.packed_leads, cautious)
        rule = Rule(self.first, seconds, days, months, bool(months) and self.month_ends)
        return rule._replace(steps=steps, longest_steps=self._reach(steps.bounds[1]))

    def _months_apart(self, filled: int, cautious: bool) -> int:
        """A spacing needs no proof if each field's period has `filled` so many months."""
        has_shown = self.last - self.first > LONGEST_MONTH and self._is_usual(LONGEST_MONTH)
        if not cautious or self.month_stride <= max(filled, has_shown):
            return self.month_stride or filled
        return gcd(self.month_stride, filled) if filled else 0

    def _days_apart(self, dating: Dating, cautious: bool) -> int:
        stride = self.day_stride * DAY
        is_filled = stride <= (dating.length or 0)
        has_shown = REPEATS * stride <= self.last - self.first and self._is_usual(stride)
        is_believed = not cautious or is_filled or (has_shown and stride <= LONGEST_MONTH)
        return max(self.day_stride, 1) if is_believed else 1

    def _reach(self, longest: int) -> tuple[tuple[int, int], ...]:
        """Runs may differ in length by their time of day, but each lasts until the next begins."""
        known = dict(self.longest_steps)
        if not known:
            return ()
        times = unpack_set(self.packed_times).tolist()
        reach = [(time, max(known.get(time, 0), self.stride)) for time in times]
        return tuple(pair for pair in reach if pair[1] < longest)

    @property
    def _demands(self) -> tuple[object, ...]:
        """Equal for two of its states that make the same times due."""
        steps = inferred_steps(self.packed_leads, False)
        return self.stride, self.day_stride, self._is_monthly, steps, self.longest_steps

    @property
    def _is_monthly(self) -> bool:
        return bool(self.month_stride and (self.day_of_month or self.month_ends))

    def _is_usual(self, stride: int) -> bool:
        distances = np.diff(self.first_days) * DAY
        return 2 * int(np.count_nonzero(distances <= stride)) >= len(distances)


_decode = msgspec.msgpack.Decoder(Schedule).decode


def _months_filled(axes: tuple[str, ...], dating: Dating) -> int:
    """How many months each field stands for, or 0."""
    if "date" not in axes and "month" not in axes:
        return 12
    is_of_a_month = dating.calendar_month is not None or "month" in axes
    return dating.months or (dating.length or 0) // STEP_YEAR * 12 or int(is_of_a_month)


def _longest(steps: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    return tuple(dict(sorted(steps)).items())


def _stride(ascending: Ints) -> int:
    return int(np.gcd.reduce(np.diff(ascending))) if len(ascending) > 1 else 0
