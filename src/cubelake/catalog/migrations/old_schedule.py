"""The schedule that formats 1 to 4 recorded, which depended on the order of uploads.

A step that did not fit narrowed the spacing only from its upload on, if the old one had lasted.
"""

from functools import reduce
from itertools import pairwise
from typing import final

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Ints, distinct
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY, Moments
from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.rules import Rule
from cubelake.query.schedules.schedule import FIRST_DAYS_KEPT, Schedule
from cubelake.query.schedules.steps import REPEATS, finest_stride, inferred_steps
from cubelake.query.selection import Axis
from cubelake.query.window import LATEST

MOST_EARLIER = 8


@final
class OldSchedule(Schedule, frozen=True):
    earlier: tuple[tuple[int, "OldSchedule"], ...] = ()  # each holds before its base

    @classmethod
    def unpack(cls, packed: bytes) -> "OldSchedule":
        return msgspec.msgpack.decode(packed, type=cls) if packed else cls()

    @classmethod
    def of(cls, moments: Moments) -> "OldSchedule":
        """What these ascending moments show, if they are saved together."""
        if not len(moments):
            return cls()
        whole, earlier = super().of(moments), []
        for cut in _cuts_before(moments, _new_steps(moments)):
            before, until = super().of(moments[:cut]), int(moments.base[cut])
            intervals = np.count_nonzero(np.diff(moments.base[:cut]) == 0)
            if intervals >= REPEATS and before._has_shown_wider_steps(whole, until):
                earlier.append((until, whole._with_steps_of(before)))
        return replace(whole, earlier=tuple(earlier[:MOST_EARLIER]))

    @classmethod
    def in_turn(cls, moments: Moments) -> "OldSchedule":
        """What they show if they are saved run by run."""
        strides = np.gcd.accumulate(np.diff(moments.base, prepend=moments.base[:1]))
        turns = np.append(np.flatnonzero(np.diff(strides)) + 1, _new_steps(moments))
        cuts = pairwise([0, *_cuts_before(moments, turns), len(moments)])
        return reduce(cls.with_steps, (cls.of(moments[start:stop]) for start, stop in cuts))

    def with_steps(self, new: "OldSchedule") -> "OldSchedule":
        """The schedule once further steps are saved, which show `new`."""
        whole, begins = self, new.first
        for until, part in () if new.empty else (*new.earlier, (LATEST, new)):
            whole, begins = whole._with_part(part, begins), until
        return whole

    def _with_part(self, new: "OldSchedule", begins: int) -> "OldSchedule":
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

    def spaced_like(self, original: "OldSchedule") -> "OldSchedule":
        """A copy is due as often as its original, but its forecasts may be shorter."""
        if self.empty or original.empty:
            return self
        packed = {self.pack(), self._cut_to_own_steps(original).pack()}
        pair = sorted(map(self.unpack, sorted(packed)), key=lambda one: one.first)
        if len(pair) == 1:
            return self
        both = reduce(OldSchedule.with_steps, pair, OldSchedule())
        both = replace(both, declared=self.declared)
        own, theirs = (
            [(until, part._demands) for until, part in (*one.earlier, (LATEST, one))]
            for one in (self, both)
        )
        return self if own == theirs else both

    def _cut_to_own_steps(self, other: "OldSchedule") -> "OldSchedule":
        earlier = (pair for pair in other.earlier if pair[0] > self.first)
        return replace(
            super()._cut_to_own_steps(other),
            first=max(self.first, other.first),
            declared=Declarations(),
            earlier=tuple((until, self._cut_to_own_steps(part)) for until, part in earlier),
        )

    def inferred_on(
        self, day: int, axes: tuple[str, ...], dating: Dating, cautious: bool
    ) -> list[Rule]:
        """One rule, or several if the spacing changes within that day."""
        rules, start = [], None
        for until, part in self._believed_parts():
            if until > day * DAY:
                rules.append(part.inferred_rule(axes, dating, cautious)._replace(start=start))
                start = until
            if until >= (day + 1) * DAY:
                break
        return rules

    def _believed_parts(self) -> list[tuple[int, "OldSchedule"]]:
        """An earlier spacing of days may only have fitted a few fields that lie far apart.

        Unless it was seen between neighbours often enough, the next one holds in its place.
        """
        parts = [(LATEST + 1, self)]
        for until, part in reversed(self.earlier):
            later, seen = parts[0][1], np.count_nonzero(np.diff(part.first_days) == part.day_stride)
            is_chance = part.day_stride > later.day_stride and seen < REPEATS
            parts.insert(0, (until, later._with_steps_of(part) if is_chance else part))
        return parts

    def _has_lasted(self, start: int, until: int) -> bool:
        """A monthly spacing never counts, as one-month jobs side by side begin by showing it."""
        lasted = min(self.last, until) - max(self.first, start)
        is_even = self.day_stride < 2 or self._is_usual(self.day_stride * DAY)
        return 0 < REPEATS * self.stride <= lasted and is_even and not self._is_monthly

    def _has_shown_wider_steps(self, later: "OldSchedule", until: int) -> bool:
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

    def _with_steps_of(self, other: "OldSchedule") -> "OldSchedule":
        return replace(self, packed_leads=other.packed_leads, longest_steps=other.longest_steps)

    def _fitted_to(self, other: "OldSchedule") -> "OldSchedule":
        return replace(super().with_steps(other), declared=Declarations(), earlier=())


def _new_steps(moments: Moments) -> Ints:
    """Where each lead first occurs."""
    return np.unique(moments.lead, return_index=True)[1]


def _cuts_before(moments: Moments, places: Ints) -> list[int]:
    """Where the runs of the moments at these places begin, without the first run."""
    cuts = distinct(moments.base.searchsorted(moments.base[places]))
    return cuts[cuts > 0][-4 * MOST_EARLIER :].tolist()


def has_steps_between(steps: Axis, other: Axis) -> bool:
    """Whether `steps` has any that `other` lacks, from the other's first to its last.

    Either may be far too long to list. But between the ends of their progressions both are even,
    so the first two steps after each end speak for the rest.
    """
    firsts, lasts, strides = steps.columns
    ends = np.concatenate([firsts, other.columns[0], other.columns[1] + 1])
    at = (firsts.searchsorted(ends, "right") - 1).clip(min=0)
    starts = np.maximum(ends, firsts[at])
    starts += (firsts[at] - starts) % strides[at]
    probes, (first, last) = np.stack([starts, starts + strides[at]]), other.bounds
    probes = probes[(probes <= lasts[at]) & (first < probes) & (probes < last)]
    return not other.contains(probes).all()
