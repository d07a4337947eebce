"""A parsed request: what crosses sites."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.geometry import Feature
from cubelake.geometry.targets import Interpolation
from cubelake.model.arrays import Flags
from cubelake.model.calendars import BY_NAME, GREGORIAN, Calendar
from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import Variable
from cubelake.model.moments import Beat, Moments
from cubelake.model.reduction import Reduction
from cubelake.query.limits import A_VALUE
from cubelake.query.parse.date_times import has_times, read_again
from cubelake.query.parse.spelling import DAY
from cubelake.query.selection import Axis, KeyValues, column, day_column, days_of_years
from cubelake.query.window import Window

SURFACE_LEVEL_TYPES = ("sfc", "o2d")
CALENDAR_AXES = ("year", "month")  # Of a variable that has dates, these select by valid time.
_SOME_DATES = Axis(spans=((1, 1),))
_SOME_TIMES, _ALL_TIMES = Window(((0, 0),)), Window((GREGORIAN.seconds,))


class StepPart(msgspec.Struct, frozen=True, array_like=True):
    """Steps that go with one timespan. `step=0-24/18-24` is two parts, not a cross product."""

    timespan: str | None = None
    step: Axis | None = None  # None: the request's


class Timing(NamedTuple):
    """Of variables with equal timings, a request asks the same moments."""

    axes: tuple[str, ...]
    dating: Dating | None = None  # only where the request asks by valid time
    calendar: Calendar = GREGORIAN


class Request(msgspec.Struct, omit_defaults=True):
    keys: dict[str, KeyValues] = {}
    axes: dict[str, Axis] = {}
    parts: tuple[StepPart, ...] = (StepPart(),)
    feature: Feature | None = None
    sites: list[str] | None = None
    streams: list[str] | None = None
    reduce: Reduction | None = None
    format: str | None = None  # `headers` downloads messages without their values
    valid: Window | None = None
    exact: bool = False  # a field with a further key does not match
    join: tuple[str, ...] = ()  # a key whose values make one series, and keys that change with it
    interpolation: Interpolation | None = None
    as_of: dict[str, str] | None = None  # a mark for each site
    runs: tuple[dict[str, KeyValues], ...] = ()  # if any, `join` takes only these, in this order
    pooled: tuple[str, ...] = ()  # keys whose `all` means the members, for a statistic over them
    # If any, a variable must fit one of these too.
    only: tuple[dict[str, KeyValues], ...] = ()
    calendar_name: str = GREGORIAN.name  # in which `axes` and `valid` count
    written: dict[str, str] = {}  # `date` and `valid` as they were written, if those say less
    windows: dict[str, Window] = {}  # `valid` by calendar, if a statistic has restated it for each
    named: tuple[dict[str, KeyValues], ...] = ()  # `only` as given, if a feature has freed its keys

    @property
    def calendar(self) -> Calendar:
        return BY_NAME[self.calendar_name]

    def in_calendar(self, calendar: Calendar) -> "Request":
        """What it asks of a run in that calendar. The Gregorian refuses a date that it lacks."""
        if calendar.name == self.calendar_name:
            return self
        written, axes, valid = self._as_written(), dict(self.axes), None
        for key, text in written.items():
            if isinstance(own := read_again(key, text, calendar), Window):
                valid = self.valid and own
            elif key in axes:
                axes[key] = own
        valid = self.windows.get(calendar.name, valid)
        return replace(self, axes=axes, valid=valid, calendar_name=calendar.name, written=written)

    def in_each(self, calendars: Iterable[Calendar]) -> Iterator["Request"]:
        """For runs that it may not mean, so a calendar that refuses its dates is left out."""
        for calendar in calendars:
            with suppress(BadRequest):
                yield self.in_calendar(calendar)

    def with_times(self, axes: dict[str, Axis], valid: Window | None) -> "Request":
        """The same request for other times, which count in its own calendar."""
        same = {"date": axes.get("date") == self.axes.get("date"), "valid": valid == self.valid}
        same["date"] &= "date" in axes or same["valid"]
        written = {key: text for key, text in self.written.items() if same[key]}
        return replace(self, axes=axes, valid=valid, written=written, windows={})

    @property
    def packed_times(self) -> bytes:
        """All that it says of its dates, which `keys_only` leaves out."""
        times = self.axes, self.valid, self.calendar_name, self.written, self.windows
        return msgspec.msgpack.encode(times)

    def keys_only(self) -> "Request":
        """Without its cells and stages, and with stand-ins for its dates. Open ones stay open."""
        axes = {
            name: replace(axis) if name in ("time", "step") or axis.every else _SOME_DATES
            for name, axis in self.axes.items()
        }
        return replace(
            self,
            axes=axes,
            valid=self.valid and (_SOME_TIMES if self.valid.is_closed else _ALL_TIMES),
            calendar_name=GREGORIAN.name,
            written={},
            windows={},
            feature=None,
            interpolation=None,
            reduce=None,
            format=None,
        )

    def _as_written(self) -> dict[str, str]:
        written = dict(self.written)
        # Times of day in `date` may have made the window.
        is_from_date = "date" in written and "date" not in self.axes
        if self.valid and not ("valid" in written or is_from_date):
            written["valid"] = self.valid.text()
        if "date" in self.axes and "date" not in written:
            written["date"] = self.axes["date"].text("date")
        return written

    @property
    def names_no_day(self) -> bool:
        """Whether its calendar has none of its dates."""
        return any(own and own.is_empty for own in (self.axes.get("date"), self.valid))

    @property
    def effort(self) -> int:
        """Of going through the values that it lists, in the units of `scheduling.effort`."""
        values = sum(len(own.listed) for own in self.keys.values())
        return A_VALUE * (values + sum(len(own.progressions) for own in self.axes.values()))

    @property
    def infers_times(self) -> bool:
        """Whether what is stored has a say in which times are due."""
        is_open = any(axis.every or axis.spans for axis in self.axes.values())
        return bool(is_open or self.valid or self.reduce or not {"date", "year"} & {*self.axes})

    @property
    def gives_dates(self) -> bool:
        """Whether it says where its times begin and end."""
        dates = [self.axes[name] for name in ("date", "year") if name in self.axes]
        return any(not axis.every for axis in dates) or bool(self.valid and self.valid.is_closed)

    @property
    def by_valid_time(self) -> bool:
        """Whether some key tests the time at which fields hold."""
        return self.valid is not None or self.by_calendar

    @property
    def by_calendar(self) -> bool:
        """Whether it selects some years or months."""
        return any(name in self.axes and not self.axes[name].every for name in CALENDAR_AXES)

    @property
    def valid_bounds(self) -> Window | None:
        """One span that holds every valid time asked for, if the request bounds them."""
        bounds = [self.valid.bounds] if self.valid else []
        if (years := self.axes.get("year")) and not years.every:
            first, last = days_of_years(years, self.calendar)
            bounds.append((first * DAY, (last + 1) * DAY - 1))
        if not bounds:
            return None
        firsts, lasts = zip(*bounds, strict=True)
        return Window(((max(firsts), min(lasts)),))

    def timing(self, variable: Variable) -> Timing:
        dating = dating_of(variable) if self.by_valid_time else None
        return Timing(variable.axes, dating, variable.calendar)

    def mask(self, timing: Timing, moments: Moments) -> Flags | None:
        """Which moments of a matching variable are asked for; None for all of them."""
        (axes, dating, calendar), mask = timing, None
        if calendar.name != self.calendar_name:
            return self.in_calendar(calendar).mask(timing, moments)
        if self.valid and dating:
            mask = self.valid.contains(dating.valid_times(moments))
        for name, axis in self.axes.items():
            if axis.every or (name in ("time", "step") and name not in axes):
                continue
            if name in CALENDAR_AXES and "date" in axes and dating:
                inside = axis.contains(day_column(name, dating.valid_times(moments) // DAY))
            else:
                inside = axis.contains(column(name, moments))
            mask = inside if mask is None else mask & inside
        return None if mask is None or mask.all() else mask

    def takes_all(self, timing: Timing, beat: Beat) -> bool:
        """True only if `mask` would take every moment of the beat, which its ends often show."""
        if timing.calendar.name != self.calendar_name:
            return self.in_calendar(timing.calendar).takes_all(timing, beat)
        first, last = beat.first + beat.lead, beat.last + beat.lead
        if self.valid:
            is_plain = timing.dating and timing.dating.is_plain
            if not (is_plain and any(a <= first and last <= b for a, b in self.valid.spans)):
                return False
        reached = {"date": (beat.first // DAY, beat.last // DAY), "step": (beat.lead, beat.lead)}
        reached["time"] = (0, DAY - 1) if beat.stride % DAY else (beat.first % DAY,) * 2
        for name, axis in self.axes.items():
            if not ((name in reached and axis.holds_all(*reached[name])) or axis.every):
                return False
        return True

    def base_bounds(self) -> tuple[int, int]:
        """In its own calendar, it asks for no base before the first or after the second."""
        low, high = self.calendar.days
        if (dates := self.axes.get("date")) and not dates.every:
            low, high = dates.bounds
        if (years := self.axes.get("year")) and not years.every:
            high = min(
                high, days_of_years(years, self.calendar)[1]
            )  # A run of any earlier year may reach them.
        return low * DAY, (high + 1) * DAY - 1

    def fits(self, axes: tuple[str, ...]) -> bool:
        """Whether a variable with these time axes can meet the time keys asked."""
        for name, axis in self.axes.items():
            if name in axes or axis.every:
                continue
            if name in ("time", "step"):
                # Such a variable sits at time 0000 and step 0, and at no other.
                if axis.bounds != (0, 0):
                    return False
            elif ("year" if name == "date" else "date") not in axes:
                return False
        return True

    def surface_level_types(self) -> list[str]:
        """The level types asked for whose variables need no `levelist`."""
        asked = self.keys.get("levtype", KeyValues()).listed
        return [levtype for levtype in SURFACE_LEVEL_TYPES if levtype in asked]

    def axes_of(self, part: StepPart) -> dict[str, Axis]:
        return self.axes if part.step is None else self.axes | {"step": part.step}

    def selector(self, part: StepPart) -> dict[str, str]:
        """One part's selecting keys as MARS strings."""
        key = {name: "/".join(values.terms) for name, values in self.keys.items()}
        if part.timespan:
            key["timespan"] = part.timespan
        if self.valid:
            key["valid"] = self.valid.text()
        key |= {name: axis.text(name) for name, axis in self.axes_of(part).items()}
        if self.calendar == GREGORIAN:
            return key
        key.pop("valid", None)
        written = self._as_written()
        if "date" in self.axes and has_times(written["date"]):
            key.pop("time", None)
        return key | written
