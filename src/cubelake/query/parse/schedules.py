"""A writer's schedule, from what it types."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.calendars import Calendar
from cubelake.model.field import Variable
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.query.parse.lists import read_axis, read_terms, read_values, split_items
from cubelake.query.parse.native import plain_value
from cubelake.query.parse.spelling import (
    DAY,
    bad_value,
    canonical_key,
    fold,
    in_some_calendar,
    parse_duration,
    refuse_capital_m,
    shorten,
)
from cubelake.query.parse.text import read_structure, read_text
from cubelake.query.schedules.declared import SIBLING_KEYS, Declarations, Output
from cubelake.query.schedules.rules import IRREGULAR
from cubelake.query.selection import Axis, KeyValues

MOST_OUTPUTS, LONGEST_TEXT, MOST_LISTED = 32, 4096, 20_000
_AXES, _FILTERS = ("date", "time", "step"), ("param", "levtype")
_KEYS = ("every", *_AXES, *SIBLING_KEYS, *_FILTERS)
_INTERVAL = re.compile(r"[0-9.]+ ?[a-z]+")
_BARE_IRREGULAR = re.compile(rf"(^|,)\s*{IRREGULAR}\s*(,|$)", re.IGNORECASE)
_IN_MONTHS = re.compile(r"([0-9]{1,4})(mo|y)")


class SchedulePart(NamedTuple):
    filters: dict[str, KeyValues]
    output: Output


def read_schedule(raw: Any, calendar: Calendar | None = None) -> list[SchedulePart]:
    """From `6h`, a mapping or MARS text, or several: as a list, or as text with `;` between.

    Its dates hold only for runs of that `calendar`. Without one, it is read in any that has them.
    """
    if calendar is None:
        return in_some_calendar(lambda own: read_schedule(raw, own))
    if isinstance(raw, str):
        check_limit(len(raw), LONGEST_TEXT, "characters in a schedule")
        is_json = raw.lstrip().startswith(("[", "{"))
        raw = read_structure("schedule", raw) if is_json else raw.strip("; \n").split(";")
    several = raw if isinstance(raw, list | tuple) else [raw]
    check_limit(len(several), MOST_OUTPUTS, "parts in a schedule")
    parts, listed = [], 0
    for one in several or [""]:
        try:
            parts.append(part := _declared(_pairs(plain_value(one)), calendar))
        except BadRequest as error:
            raise BadRequest(f"in the schedule, {error}") from None
        listed += sum(len(values) for _, values in part.output.values)
        listed += sum(len(values.listed) for values in part.filters.values())
        check_limit(listed, MOST_LISTED, "members, levels and parameters in a schedule")
    return parts


def fits(keys: dict[str, KeyValues], variable: Variable) -> bool:
    """Whether the variable has one of the values of each key. A parameter may go by its name."""

    def has(name: str, values: KeyValues) -> bool:
        words = variable.key.get(name, ""), variable.short_name * (name == "param")
        return any(values.terms_met(fold(name, word)) for word in words if word)

    return all(has(*pair) for pair in keys.items())


def declarations_for(parts: list[SchedulePart], variable: Variable, issued: float) -> Declarations:
    """The parts that apply to the variable, as far as it has their axes."""
    outputs = [output for filters, output in parts if fits(filters, variable)]
    outputs = [replace(own, issued=issued) for own in outputs]
    if "step" not in variable.axes:
        outputs = [replace(own, step=None) for own in outputs]
    if "time" not in variable.axes:  # A run's monthly means are not written every six hours.
        outputs = [
            replace(own, time=None, seconds=own.seconds * (own.seconds % DAY == 0))
            for own in outputs
        ]
    return Declarations((tuple(outputs),) if outputs else ())


def _pairs(raw: Any) -> dict[str, Any]:
    if isinstance(raw, str):
        raw = _BARE_IRREGULAR.sub(rf"\1every={IRREGULAR}\2", raw)
    if isinstance(raw, str) and _INTERVAL.fullmatch(raw.strip().lower()):
        return {"every": raw}
    if not (raw and isinstance(raw, str | Mapping)):
        raise BadRequest(
            "give an interval (6h), irregular, or keys (time=0/12, step=0/to/240/by/6)"
        )
    pairs = read_text(raw) if isinstance(raw, str) else raw.items()
    return {canonical_key(str(name)): value for name, value in pairs}


def _listed(name: str, value: Any) -> tuple[str, ...]:
    values = read_values(name, value)
    if values.spans or values.every:
        raise bad_value(name, value, "list the values, or give `by`")
    return values.listed


def _declared(given: dict[str, Any], calendar: Calendar) -> SchedulePart:
    if unknown := [name for name in given if name not in _KEYS]:
        raise BadRequest(f"{shorten(unknown[0])} is none of the keys {', '.join(_KEYS)}")
    date, time, step = (_axis(key, given[key], calendar) if key in given else None for key in _AXES)
    seconds, months, irregular = _interval(given["every"]) if "every" in given else (0, 0, False)
    listed = tuple((name, _listed(name, given[name])) for name in SIBLING_KEYS if name in given)
    output = Output(date, time, step, seconds, months, listed, irregular)
    _check_sense(output)
    return SchedulePart({k: read_values(k, given[k]) for k in _FILTERS if k in given}, output)


def _check_sense(output: Output) -> None:
    if output.seconds % DAY and output.time and output.time.listed_count > 1:
        raise BadRequest("give `every` or several times, not both")
    if output.irregular and (output.time or output.step):
        raise BadRequest("irregular output has no `time` or `step` that is due")
    if not (output.gives_bases or output.step or output.values):
        raise BadRequest("nothing says when or what is written: add `every`, `time` or `step`")


def _axis(name: str, value: Any, calendar: Calendar) -> Axis:
    if name == "date":  # `ls` shows a schedule without an end as `date=20300114/to/..`
        items = split_items(name, value)
        value = [*items[:-1], "99991231"] if items[-2:] == ["to", ".."] else value
    axis = read_axis(name, read_terms(name, value), None, calendar)
    if axis.is_empty:
        raise bad_value(name, value, f"the calendar {calendar} has no such day")
    if axis.every or (axis.spans and name != "date"):
        raise bad_value(name, value, "list the values, or give `by`")
    check_limit(axis.listed_count, MAX_MOMENTS, f"values of {name}")
    return axis


def _interval(value: Any) -> tuple[int, int, bool]:
    """In seconds or in months, and whether there is none."""
    typed = "".join(map(str, value if isinstance(value, list) else [value]))
    refuse_capital_m("every", typed)
    text = typed.replace(" ", "").lower()
    match = _IN_MONTHS.fullmatch(text)
    months = int(match[1]) * (12 if match[2] == "y" else 1) if match else 0
    seconds = parse_duration(text) or 0
    if not (months or seconds or text == IRREGULAR):
        raise bad_value(
            "every", value, "write an interval, as 30m, 6h, 7d, 1mo or 1y, or irregular"
        )
    return seconds, months, text == IRREGULAR
