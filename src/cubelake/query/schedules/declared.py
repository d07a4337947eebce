"""What writers have declared that a run writes. Where that applies, nothing is inferred."""

import itertools
from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.model.calendars import NEVER, calendar_of_day
from cubelake.model.moments import DAY
from cubelake.query.parse.spelling import FIRST_DAY, LAST_DAY
from cubelake.query.schedules.rules import Rule
from cubelake.query.selection import Axis, joined_spans

MEMBER_KEYS, LEVEL_KEY = ("number", "realization"), "levelist"
SIBLING_KEYS = (*MEMBER_KEYS, LEVEL_KEY)
INHERITED = -1.0  # as `issued`: no writer declared it, but an earlier format had inferred it
LAST_INHERITED = -2.0  # likewise, for the spacing with which one of a run's sites ended


class Output(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """One part of a declaration, which is a cross product of times."""

    date: Axis | None = None
    time: Axis | None = None
    step: Axis | None = None
    seconds: int = 0  # from one date and time to the next
    months: int = 0  # or so many of these
    values: tuple[tuple[str, tuple[str, ...]], ...] = ()  # of the keys for members and levels
    irregular: bool = False
    issued: float = 0.0  # when it was declared, or 0 if that was before format 3

    @property
    def spans(self) -> list[tuple[int, int]]:
        """The days that it speaks for. A list of dates also speaks for those between them."""
        if not self.date:
            return [(FIRST_DAY, LAST_DAY)]
        listed = self.date.progressions
        return [*self.date.spans, *([Axis(listed).bounds] if listed else [])]

    @property
    def gives_bases(self) -> bool:
        lists_dates = self.date and self.date.progressions
        return bool(self.time or self.seconds or self.months or self.irregular or lists_dates)

    def meets(self, low: int, high: int) -> bool:
        return not self.date or any(first <= high and low <= last for first, last in self.spans)

    def rule(self, inferred: Rule) -> Rule:
        """Whatever it leaves out is as inferred."""
        rule = self._with_bases(inferred) if self.gives_bases else inferred
        if self.step:
            rule = rule._replace(steps=self.step, longest_steps=(), declares_steps=True)
        if self.issued <= INHERITED:
            rule = rule._replace(declares_bases=False, declares_steps=False)
        return rule._replace(dates=self.date)

    def _with_bases(self, inferred: Rule) -> Rule:
        day = self.date.bounds[0] if self.date else inferred.anchor // DAY
        anchor = day * DAY + (self.time.bounds[0] if self.time else inferred.anchor % DAY)
        rule = Rule(
            anchor,
            day_stride=int(not self.irregular),
            months=self.months,
            listed_times=self.time,
            steps=inferred.steps,
            longest_steps=inferred.longest_steps,
            declares_bases=True,
        )
        if self.seconds % DAY:
            start = anchor if self.date and self.time else None
            return rule._replace(seconds=self.seconds, listed_times=None, start=start)
        if self.seconds:
            return rule._replace(day_stride=self.seconds // DAY)
        return rule if self.time or self.months else rule._replace(seconds=inferred.seconds)


Declaration = tuple[Output, ...]


class Declarations(msgspec.Struct, frozen=True, array_like=True):
    """Of two declarations for a date, the later holds."""

    in_order: tuple[Declaration, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.in_order)

    @property
    def last_issued(self) -> float:
        return self.in_order[-1][0].issued if self else 0.0

    @property
    def by_a_writer(self) -> bool:
        return bool(self) and self.last_issued > INHERITED

    @property
    def inherited(self) -> "Declarations":
        return Declarations(tuple(one for one in self.in_order if one[0].issued <= INHERITED))

    @property
    def _unreplaced(self) -> tuple[Declaration, ...]:
        """One without dates replaces all before it, which `merge` sees only in Gregorian days."""
        dateless = (at for at, own in enumerate(self.in_order) if not all(one.date for one in own))
        return self.in_order[max(dateless, default=0) :]

    @property
    def first_day(self) -> int:
        """The earliest date from which a writer says that something is written."""
        outputs = (one for own in self._unreplaced for one in own if one.issued > INHERITED)
        firsts = (one.date.bounds[0] for one in outputs if one.date and not one.irregular)
        return min((day for day in firsts if day > calendar_of_day(day).days[0]), default=NEVER)

    def without(self, other: "Declarations") -> "Declarations":
        left_out = set(other.in_order)
        return Declarations(tuple(one for one in self.in_order if one not in left_out))

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Declarations":
        return msgspec.msgpack.decode(packed, type=cls)

    def merge(self, other: "Declarations") -> "Declarations":
        """Their order does not matter, except that undated ones of `other` count as later."""
        if self == other or not (self and other):
            return self or other
        ranked = sorted(self.in_order + other.in_order, key=_rank)
        firsts, lasts = np.array([days_of(one).bounds for one in ranked]).T

        def is_replaced(at: int) -> bool:
            wider = (firsts[at + 1 :] <= firsts[at]) & (lasts[at] <= lasts[at + 1 :])
            return any(covers(ranked[at + 1 + on], ranked[at]) for on in np.flatnonzero(wider))

        return Declarations(tuple(one for at, one in enumerate(ranked) if not is_replaced(at)))

    def without_those_ending(self, low: int, high: int) -> "Declarations":
        """Leaves out those whose last day is one of these."""
        kept = (one for one in self.in_order if not low <= days_of(one).bounds[1] <= high)
        return Declarations(tuple(kept))

    def inherited_until(
        self, day: int, ends: Callable[[list[Output]], bool], issued: float = INHERITED
    ) -> "Declarations":
        """Leaves that day and the later ones out of each inherited spacing that `ends`."""

        def cut(declaration: Declaration) -> Iterator[Output]:
            for _, alike in itertools.groupby(declaration, lambda one: one.date):
                outputs = list(alike)
                first, last = outputs[0].spans[0]
                if last < day or not ends(outputs):
                    yield from outputs
                elif first < day:
                    dates = Axis(spans=((first, day - 1),))
                    yield from (msgspec.structs.replace(one, date=dates) for one in outputs)

        left = (tuple(cut(one)) if one[0].issued == issued else one for one in self.in_order)
        return Declarations(tuple(filter(None, left)))

    def includes(self, other: "Declarations") -> bool:
        """Whether each of the other's is among these, whenever it was declared."""
        own = list(map(_undated, self.in_order))
        return all(_undated(declaration) in own for declaration in other.in_order)

    def already_hold(self, other: "Declarations", days: Ints) -> bool:
        """Whether declaring the other would change nothing on these days."""
        (wanted,) = other.in_order
        held = self.in_force(days[_speaks_for(wanted, days)])
        if not held:
            return self.includes(other)
        dateless = ([msgspec.structs.replace(one, date=None) for one in own] for own in held)
        return all(
            _undated(wanted) in (_undated(own), _undated(tuple(bare)))
            for own, bare in zip(held, dateless, strict=True)
        )

    def edges(self) -> list[int]:
        """The days on which another declaration may begin to hold."""
        spans = (span for one in self.in_order for span in days_of(one).spans)
        return [edge for first, last in spans for edge in (first, last + 1)]

    def in_force(self, days: Ints) -> list[Declaration]:
        """The declaration that holds on each of the days, which is empty if none does."""
        places = np.zeros(len(days), np.int64)
        for place, declaration in enumerate(self.in_order, 1):
            places[_speaks_for(declaration, days)] = place
        return [((), *self.in_order)[place] for place in places.tolist()]

    def values_of(self, name: str, low: int, high: int) -> list[str]:
        """The members or levels that are declared for any of these days."""
        near = [one for outputs in self._unreplaced for one in outputs if one.meets(low, high)]
        return [value for one in near for value in dict(one.values).get(name, ())]


def days_of(declaration: Declaration) -> Axis:
    return Axis(spans=joined_spans([span for output in declaration for span in output.spans]))


def _speaks_for(declaration: Declaration, days: Ints) -> Flags:
    """A part without dates speaks for every day, whatever the calendar."""
    return (days_of(declaration) if all(one.date for one in declaration) else Axis()).contains(days)


def _undated(declaration: Declaration) -> list[Output]:
    return [msgspec.structs.replace(output, issued=0.0) for output in declaration]


def _rank(declaration: Declaration) -> tuple[float, bytes]:
    issued = declaration[0].issued
    return issued, msgspec.msgpack.encode(declaration) if issued else b""


def covers(later: Declaration, earlier: Declaration) -> bool:
    own = days_of(later).spans
    return all(any(a <= c and d <= b for a, b in own) for c, d in days_of(earlier).spans)
