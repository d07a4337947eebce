"""The key `valid`, read into a Window."""

import re
from datetime import UTC, date, datetime, timedelta
from typing import Any

from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.moments import EPOCH
from cubelake.query.limits import MAX_VALUES, check_limit
from cubelake.query.parse.lists import Term, read_terms
from cubelake.query.parse.spelling import (
    DAY,
    bad_value,
    parse_days,
    parse_duration,
    refuse_capital_m,
)
from cubelake.query.selection import joined_spans
from cubelake.query.window import OPEN, Window

LONGEST_DATE = len("2020-01-31")
_DATE_AND_TIME = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{8})(.+)")
_ISO_TIME = "write an ISO 8601 time, as 2020-01-31T06:00"


def read_window(value: Any, today: date | None, calendar: Calendar = GREGORIAN) -> Window | None:
    return valid_window(read_terms("valid", value), today, calendar)


def valid_window(terms: list[Term], today: date | None, calendar: Calendar) -> Window | None:
    for term in terms:
        if term.first == OPEN and not term.last and any(own != term for own in terms):
            how = "it is one end of a range, as in ../to/2020-01-31 or 2020-01-31/to/.."
            raise bad_value("valid", term, how)
        if term.by:
            raise bad_value("valid", term, "a range of valid times has no `by`: add time or step")
    return window_of("valid", terms, today, calendar) if terms else None


def window_of(key: str, terms: list[Term], today: date | None, calendar: Calendar) -> Window:
    spans: list[tuple[int, int]] = []
    for term in terms:
        spans += _spans(key, term, today, calendar)
        check_limit(len(spans), MAX_VALUES, f"or more values of {key}")
    window = Window(joined_spans([span for span in spans if span[0] <= span[1]] or spans[:1]))
    written = [term.first for term in terms], [term.last or term.first for term in terms]
    ends = zip(calendar.seconds, written, strict=True)
    meant = tuple(end for end, own in ends if end in window.bounds and OPEN not in own)
    return Window(window.spans, meant)


def _spans(key: str, term: Term, today: date | None, calendar: Calendar) -> list[tuple[int, int]]:
    opening = span_of(key, term.first, today, calendar)
    closing = span_of(key, term.last, today, calendar) if term.last else opening
    first, last = opening[0], closing[1]
    if first > last and opening > closing:
        raise bad_value(key, term, "the range ends before it starts")
    if not term.by or first > last:
        return [(first, last)]
    if (stride := stride_of(term)) <= 0:
        raise bad_value(key, term, "give `by` in days, or as 6h or 30m")
    check_limit((last - first) // stride, MAX_VALUES, f"values of {key}")
    return [(at, at) for at in range(first, last + 1, stride)]


def stride_of(term: Term) -> int:
    """In seconds; 0 if there is none that can be read."""
    refuse_capital_m("by", term.by or "")
    by = (term.by or "").lower()
    return parse_duration(by if by[-1:].isalpha() else by + "d") or 0


def span_of(key: str, text: str, today: date | None, calendar: Calendar) -> tuple[int, int]:
    """A bare date is that whole day. On a date that the calendar lacks, the span is empty."""
    if text == OPEN:
        return calendar.seconds
    day, seconds = split_time(key, text)
    first, last = parse_days(day, today, calendar)
    if seconds is None or first > last:
        return first * DAY, (last + 1) * DAY - 1
    earliest, latest = calendar.seconds
    if not earliest <= first * DAY + seconds <= latest:
        raise bad_value(key, text, _ISO_TIME)
    return (first * DAY + seconds,) * 2


def split_time(key: str, text: str) -> tuple[str, int | None]:
    """Returns the date as it is written, and any time as seconds from its midnight in UTC."""
    if len(text) <= LONGEST_DATE:
        return text, None
    try:
        if not (match := _DATE_AND_TIME.fullmatch(text)):
            raise ValueError
        when = datetime.fromisoformat(f"{EPOCH.date()}{match[2].upper()}")
    except ValueError:
        raise bad_value(key, text, _ISO_TIME) from None
    when = when.astimezone(UTC).replace(tzinfo=None) if when.tzinfo else when
    return match[1], (when - EPOCH) // timedelta(seconds=1)
