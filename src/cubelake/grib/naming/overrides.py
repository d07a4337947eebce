"""Applies `--set KEY=VALUE` to a field's key. The message is never changed."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.grib.naming.keys import RESERVED_KEYS
from cubelake.grib.naming.parameters import look_up, names_along_grid
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, GREGORIAN, Calendar, date_of
from cubelake.model.field import UNDATED_KEY, Variable, key_for
from cubelake.model.moments import TIME_AXES
from cubelake.query.parse.spelling import (
    AXIS_PARSERS,
    DAY,
    bad_value,
    canonical_key,
    canonical_value,
    parse_date,
)

# As values of `endoffset`, these say which holds where a period's steps and stated end differ.
BY_STEPS, AS_STATED = "steps", "stated"
REQUEST_WORDS = ("all", "to", "by")  # No request could name these as values.

_NAME = re.compile(r"[a-z][a-z0-9_]{0,63}")
_VALUE = re.compile(r"[^/,=\x00-\x1f\x7f]{1,128}")


class Overrides(NamedTuple):
    keys: dict[str, str]
    times: dict[str, int]  # by axis, as AXIS_PARSERS gives them
    calendar: Calendar  # in which the message's dates count

    @classmethod
    def parse(cls, pairs: Iterable[tuple[str, object]]) -> "Overrides":
        keys, times, date = {}, {}, None
        for typed, value in pairs:
            name = canonical_key(typed)
            if name in (*RESERVED_KEYS, "gridspec", UNDATED_KEY) or not _NAME.fullmatch(name):
                raise bad_value(typed, value, "this key cannot be set")
            if name == "date":
                date = str(value).strip()
                continue
            text = canonical_value(name, value)
            if not _VALUE.fullmatch(text) or text in REQUEST_WORDS:
                raise bad_value(name, value, "give one value, without '/', ',' or '='")
            if name in TIME_AXES:
                times[name] = AXIS_PARSERS[name](text)
            else:
                keys[name] = text
        if (stated := keys.pop(CALENDAR_KEY, GREGORIAN.name)) not in BY_NAME:
            raise bad_value(CALENDAR_KEY, stated, f"the calendars are {', '.join(BY_NAME)}")
        if date is not None:
            times["date"] = parse_date(date, None, BY_NAME[stated])
        if "date" in times and times.keys() & {"year", "month"}:
            raise BadRequest("set either date, or year and month")
        return cls(keys | key_for(BY_NAME[stated]), times, BY_NAME[stated])

    def variable(self, variable: Variable) -> Variable:
        key, axes = variable.key | self.keys, {*variable.axes, *self.times}
        if key.get("endoffset") in (BY_STEPS, AS_STATED):
            stated = variable.key.get("endoffset")
            if key.pop("endoffset") == AS_STATED and stated:
                key["endoffset"] = stated
        if "date" in self.times:
            key.pop("climdate", None)
        if "date" in axes:
            axes -= {"year", "month"}
        names: dict[str, str] = {}
        if key["param"] != variable.key["param"]:
            key["param"], names = look_up(key["param"])
            names = names_along_grid(names) if key.get("components") == "grid" else names
        ordered = tuple(axis for axis in TIME_AXES if axis in axes)
        return replace(variable, key=key, axes=ordered, **names)

    def moment(self, base: int, lead: int) -> tuple[int, int]:
        day, time = divmod(base, DAY)
        if self.times.keys() & {"year", "month"}:
            year, month, in_month = date_of(day)
            year, month = self.times.get("year", year), self.times.get("month", month)
            try:
                day = self.calendar.day(year, month, in_month)
            except ValueError:
                raise BadRequest(f"{year}-{month:02} has no day {in_month}") from None
        day, time = self.times.get("date", day), self.times.get("time", time)
        return day * DAY + time, self.times.get("step", lead)
