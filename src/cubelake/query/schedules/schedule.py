"""A variable's recorded schedule. Ingest keeps it, and requests only read it.

The inferred part is the widest even spacing that fits the saved steps. Steps that fit it change
nothing, so sparser output is a gap however long it lasts. A step that does not fit proves the
spacing too wide. A narrower one then holds from that upload's first step on, and the old one is
kept for the time before, if it had lasted. The same goes for the spacing of a forecast's steps.
"""

from collections.abc import Iterable, Iterator
from functools import lru_cache, reduce
from itertools import pairwise
from math import gcd

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Ints, distinct
from cubelake.model.dating import STEP_YEAR, Dating
from cubelake.model.moments import DAY, Beat, Moments
from cubelake.query.parse.spelling import FIRST_DAY, LAST_DAY
from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.rules import Rule
from cubelake.query.schedules.steps import (
    REPEATS,
    finest_stride,
    has_steps_between,
    inferred_steps,
    pack_set,
    unite,
    unpack_set,
)
from cubelake.query.selection import first_days, months_of
from cubelake.query.window import LATEST

SHORTEST_MONTH, LONGEST_MONTH = 28 * DAY, 31 * DAY
FIRST_DAYS_KEPT, MOST_EARLIER = 9, 8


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
    # The rest is kept from format 3 on.
    first_days: tuple[int, ...] = ()  # which show whether a stride of days is a rule or a chance
    longest_steps: tuple[tuple[int, int], ...] = ()  # by time of day, where they are not 0
    earlier: tuple[tuple[int, "Schedule"], ...] = ()  # each holds before the base that it is with

    @classmethod
    def of(cls, moments: Moments) -> "Schedule":
        """What these ascending moments show, if they are saved together."""
        if not len(moments):
            return cls()
        whole, earlier = cls._fitting(moments), []
        for cut in _cuts_before(moments, _new_steps(moments)):
            before, until = cls._fitting(moments[:cut]), int(moments.base[cut])
            intervals = np.count_nonzero(np.diff(moments.base[:cut]) == 0)
            if intervals >= REPEATS and before._has_shown_wider_steps(whole, until):
                earlier.append((until, whole._with_steps_of(before)))
        return replace(whole, earlier=tuple(earlier[:MOST_EARLIER]))

    @classmethod
    def in_turn(cls, moments: Moments) -> "Schedule":
        """What they show if they are saved run by run."""
        strides = np.gcd.accumulate(np.diff(moments.base, prepend=moments.base[:1]))
        turns = np.append(np.flatnonzero(np.diff(strides)) + 1, _new_steps(moments))
        cuts = pairwise([0, *_cuts_before(moments, turns), len(moments)])
        return reduce(cls.with_steps, (cls.of(moments[start:stop]) for start, stop in cuts))

    @classmethod
    def _fitting(cls, moments: Moments) -> "Schedule":
        """The widest spacing that fits all of these ascending moments."""
        bases = distinct(np.asarray(moments.base, np.int64))
        days = distinct(bases // DAY)
        months = months_of(days)
        into_month = days - first_days(months)
        ends = moments[(np.diff(moments.base, append=bases[-1] + 1) > 0) & (moments.lead > 0)]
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
        records = sorted(map(cls.unpack, sorted(packed)), key=lambda one: one.first)
        if len(records) == 1:
            return records[0]
        whole = reduce(cls.with_steps, records, cls())
        by_progress = sorted(records, key=lambda one: one.last)
        declared = reduce(Declarations.merge, (one.declared for one in by_progress), whole.declared)
        return replace(whole, declared=declared)

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Schedule":
        return _decode(packed) if packed else cls()

    @property
    def empty(self) -> bool:
        return self.last < self.first

    @property
    def is_forecast(self) -> bool:
        """Whether it has been saved with more than one lead."""
        return len(self.packed_leads) > 8

    @property
    def lead_bounds(self) -> Ints:
        return np.array(inferred_steps(self.packed_leads, False).bounds)

    @property
    def outline(self) -> tuple[object, ...]:
        """Its spacings, which stay the same while a run goes on as it began."""
        steps = inferred_steps(self.packed_leads, False).progressions
        spacings = [(first, stride) for first, _, stride in steps]
        return self.stride, self.day_stride, self._is_monthly, spacings, len(self.earlier)

    def is_only(self, beat: Beat) -> bool:
        """Whether it has always been that beat and no other, which is the same on every day."""
        if self.declared or self.earlier or self.day_stride != 1 or self._is_monthly:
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

    def declaring(self, declarations: Declarations) -> "Schedule":
        return replace(self, declared=self.declared.merge(declarations))

    def with_steps(self, new: "Schedule") -> "Schedule":
        """The schedule once further steps are saved, which show `new`."""
        whole, begins = self, new.first
        for until, part in () if new.empty else (*new.earlier, (LATEST, new)):
            whole, begins = whole._with_part(part, begins), until
        return whole

    def _with_part(self, new: "Schedule", begins: int) -> "Schedule":
        """Narrows it to fit `new` from the base `begins` on, and keeps what had shown itself."""
        whole, earlier, start = self._fitted_to(new), [], self.first
        for until, part in (*self.earlier, (LATEST, self)):
            if until > begins and part._demands != part._fitted_to(new)._demands:
                until = begins
            if not start < until < LATEST:
                continue
            if part._has_lasted(start, until):
                kept = replace(part, declared=Declarations(), earlier=())
            elif part._has_shown_wider_steps(whole, until):
                kept = whole._with_steps_of(part)
            else:
                continue
            earlier.append((until, kept))
            start = until
        if earlier:  # Whether the present spacing is a rule shows in the days since it began.
            days = {day for day in (*self.first_days, *new.first_days) if day >= start // DAY}
            whole = replace(whole, first_days=tuple(sorted(days)[:FIRST_DAYS_KEPT]))
        return replace(whole, declared=self.declared, earlier=tuple(earlier[:MOST_EARLIER]))

    def spaced_like(self, original: "Schedule") -> "Schedule":
        """A copy is due as often as its original, but its forecasts may be shorter."""
        if self.empty or original.empty:
            return self
        both = Schedule.merged(frozenset([self.pack(), self._cut_to_own_steps(original).pack()]))
        own, theirs = (
            [(until, part._demands) for until, part in (*one.earlier, (LATEST, one))]
            for one in (self, both)
        )
        return self if own == theirs else both

    def _cut_to_own_steps(self, other: "Schedule") -> "Schedule":
        leads, (first, last) = unpack_set(other.packed_leads), self.lead_bounds
        leads = leads[(first <= leads) & (leads <= last)]
        theirs = dict(other.longest_steps if len(leads) else ())
        longest = ((at, min(own, theirs.get(at, own))) for at, own in self.longest_steps)
        earlier = (pair for pair in other.earlier if pair[0] > self.first)
        return replace(
            other,
            first=max(self.first, other.first),
            packed_leads=pack_set(leads) if len(leads) else self.packed_leads,
            declared=Declarations(),
            longest_steps=tuple(longest),
            earlier=tuple((until, self._cut_to_own_steps(part)) for until, part in earlier),
        )

    def beside(self, leads: Ints) -> "Schedule":
        """A run's parameters thin out together, so it is due at these leads of the others too."""
        own = inferred_steps(self.packed_leads, False)
        (first, last), finest = own.bounds, finest_stride(own)
        shared = leads[(first < leads) & (leads < last) & ((leads - first) % finest == 0)]
        packed = unite(self.packed_leads, pack_set(shared)) if len(shared) else self.packed_leads
        return replace(self, packed_leads=packed)

    def rules(
        self, axes: tuple[str, ...], dating: Dating, low: int, high: int, *, cautious: bool
    ) -> Iterator[tuple[int, int, list[Rule]]]:
        """Cuts the days from `low` to `high` into stretches, each with the rules that hold in it.

        A `cautious` reading takes a wide spacing that has not shown itself for daily output.
        """
        turns = (until // DAY + later for until, _ in self.earlier for later in (0, 1))
        edges = sorted({day for day in (*self.declared.edges(), *turns) if low < day <= high})
        in_force = self.declared.in_force(np.array([low, *edges]))
        for (first, stop), outputs in zip(pairwise([low, *edges, high + 1]), in_force, strict=True):
            inferred = self._inferred_on(first, axes, dating, cautious)
            declared = [own.rule(inferred[-1]) for own in outputs if own.meets(first, stop - 1)]
            yield first, stop - 1, declared or inferred

    def all_rules(
        self, axes: tuple[str, ...], dating: Dating
    ) -> Iterator[tuple[int, int, list[Rule]]]:
        return self.rules(axes, dating, FIRST_DAY, LAST_DAY, cautious=False)

    def _inferred_on(
        self, day: int, axes: tuple[str, ...], dating: Dating, cautious: bool
    ) -> list[Rule]:
        """One rule, or several if the spacing changes within that day."""
        rules, start = [], None
        for until, part in self._believed_parts():
            if until > day * DAY:
                rules.append(part._inferred_rule(axes, dating, cautious)._replace(start=start))
                start = until
            if until >= (day + 1) * DAY:
                break
        return rules

    def _believed_parts(self) -> list[tuple[int, "Schedule"]]:
        """An earlier spacing of days may only have fitted a few fields that lie far apart.

        Unless it was seen between neighbours often enough, the next one holds in its place.
        """
        parts = [(LATEST + 1, self)]
        for until, part in reversed(self.earlier):
            later, seen = parts[0][1], np.count_nonzero(np.diff(part.first_days) == part.day_stride)
            is_chance = part.day_stride > later.day_stride and seen < REPEATS
            parts.insert(0, (until, later._with_steps_of(part) if is_chance else part))
        return parts

    def _inferred_rule(self, axes: tuple[str, ...], dating: Dating, cautious: bool) -> Rule:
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

    def _has_lasted(self, start: int, until: int) -> bool:
        """A monthly spacing never counts, as one-month jobs side by side begin by showing it."""
        lasted = min(self.last, until) - max(self.first, start)
        is_even = self.day_stride < 2 or self._is_usual(self.day_stride * DAY)
        return 0 < REPEATS * self.stride <= lasted and is_even and not self._is_monthly

    def _has_shown_wider_steps(self, later: "Schedule", until: int) -> bool:
        """Whether `later` has steps between its own, and it is no chance that it lacks them.

        The runs before `until` must add up to four intervals. A lone one may have lost steps
        where it widens, so its finest spacing must be the wider too.
        """
        own, denser = (inferred_steps(one.packed_leads, False) for one in (self, later))
        if self.empty or not has_steps_between(denser, own):
            return False
        runs = len(range(self.first, min(self.last + 1, until), self.stride or 1))
        is_wider = finest_stride(own) > finest_stride(denser)
        return runs * (own.listed_count - 1) >= REPEATS and (runs > 1 or is_wider)

    def _with_steps_of(self, other: "Schedule") -> "Schedule":
        return replace(self, packed_leads=other.packed_leads, longest_steps=other.longest_steps)

    def _fitted_to(self, other: "Schedule") -> "Schedule":
        """The widest spacing that fits the steps of both."""
        if self.empty:
            return replace(other, declared=Declarations(), earlier=())
        days = np.array([self.first // DAY, other.first // DAY])
        return Schedule(
            min(self.first, other.first),
            max(self.last, other.last),
            gcd(self.stride, other.stride, self.first - other.first),
            gcd(self.day_stride, other.day_stride, int(np.ptp(days))),
            gcd(self.month_stride, other.month_stride, int(np.ptp(months_of(days)))),
            self.day_of_month if self.day_of_month == other.day_of_month else 0,
            self.month_ends and other.month_ends,
            unite(self.packed_times, other.packed_times),
            unite(self.packed_leads, other.packed_leads),
            first_days=tuple(sorted({*self.first_days, *other.first_days})[:FIRST_DAYS_KEPT]),
            longest_steps=_longest(self.longest_steps + other.longest_steps),
        )


_decode = msgspec.msgpack.Decoder(Schedule).decode


def _months_filled(axes: tuple[str, ...], dating: Dating) -> int:
    """How many months each field stands for, or 0."""
    if "date" not in axes and "month" not in axes:
        return 12
    is_of_a_month = dating.calendar_month is not None or "month" in axes
    return dating.months or (dating.length or 0) // STEP_YEAR * 12 or int(is_of_a_month)


def _new_steps(moments: Moments) -> Ints:
    """Where each lead first occurs."""
    return np.unique(moments.lead, return_index=True)[1]


def _cuts_before(moments: Moments, places: Ints) -> list[int]:
    """Where the runs of the moments at these places begin, without the first run."""
    cuts = distinct(moments.base.searchsorted(moments.base[places]))
    return cuts[cuts > 0][-4 * MOST_EARLIER :].tolist()


def _longest(steps: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    return tuple(dict(sorted(steps)).items())


def _stride(ascending: Ints) -> int:
    return int(np.gcd.reduce(np.diff(ascending)))
