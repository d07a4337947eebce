"""Times of day in the key `date`: they set `time`, or else they ask by valid time."""

import re
from datetime import date
from functools import lru_cache
from typing import NamedTuple

from cubelake.errors import BadRequest
from cubelake.model.calendars import DAYS_360, Calendar
from cubelake.model.moments import iso_time
from cubelake.query.parse.lists import Term, read_axis, read_terms
from cubelake.query.parse.spelling import DAY, RELATIVE_DATE, axis_text, parse_date
from cubelake.query.parse.valid import LONGEST_DATE, span_of, split_time, stride_of, window_of
from cubelake.query.selection import Axis
from cubelake.query.window import Window

_DATE_TIME = re.compile(r"[0-9]{4}-?[0-9]{2}-?[0-9]{2}[t ][0-9].*", re.I)
_IN_UTC = re.compile(r"([0-9]{8}|[0-9]{4}-[0-9]{1,2}-[0-9]{1,2})([t ][0-9:.]+z?)?|\.\.", re.I)


class Dates(NamedTuple):
    """Either a cross product of dates and times of day, or valid times."""

    dates: list[Term]
    times: list[Term]
    valid: list[Term]


def read_date_times(terms: list[Term], today: date | None, calendar: Calendar) -> Dates:
    ends = (end for term in terms for end in (term.first, term.last or ""))
    if not any(map(_DATE_TIME.fullmatch, ends)):
        return Dates(terms, [], [])
    if product := _as_product(terms, today, calendar):
        return product
    return Dates([], [], [_as_an_instant(term, today, calendar) for term in terms])


def _as_an_instant(term: Term, today: date | None, calendar: Calendar) -> Term:
    """Among times, a date by itself is its midnight, and not the whole day."""
    if term.last or len(term.first) > LONGEST_DATE:
        return term
    first, last = span_of("date", term.first, today, calendar)
    return Term(iso_time(first)) if first <= last else term


def _day_and_time(text: str, today: date | None, calendar: Calendar) -> tuple[str, int]:
    first, last = span_of("date", text, today, calendar)
    if first > last:
        day, seconds = split_time("date", text)
        return day, (seconds or 0) % DAY
    return axis_text("date", first // DAY), first % DAY


def _as_product(terms: list[Term], today: date | None, calendar: Calendar) -> Dates | None:
    """None unless every date has the same times of day."""
    times: dict[Term, set[int]] = {}
    for term in terms:
        ends = (term.first, term.last or term.first)
        (first, at), (last, last_at) = (_day_and_time(end, today, calendar) for end in ends)
        is_open_range = term.last and not term.by
        if at != last_at or (at if is_open_range else stride_of(term) % DAY):
            return None
        days = Term(first, term.last and last, term.by)
        times.setdefault(days, set()).add(at)
    shared, *others = times.values()
    if any(own != shared for own in others):
        return None
    return Dates(list(times), [Term(axis_text("time", at)) for at in shared if shared != {0}], [])


def check_no_runs_are_meant(steps: list[Term], valid: Window | None) -> None:
    if valid:
        raise BadRequest("date holds valid times, and so does `valid`: give them once")
    if steps not in ([], [Term("0")]):
        raise BadRequest(
            "these times in `date` could be those of runs, or valid times. With `step`,"
            " give runs by `date` and `time`, or valid times by `valid`"
        )


def needs_keeping(terms: list[Term]) -> bool:
    """Whether they say more than the Gregorian dates that they stand for.

    A stride, a day of the year or a time zone comes to other dates in another calendar.
    """
    ends = (end for term in terms for end in (term.first, term.last) if end)
    are_dates = all(_IN_UTC.fullmatch(end) or RELATIVE_DATE.fullmatch(end) for end in ends)
    return not are_dates or any(term.by for term in terms)


def as_written(terms: list[Term], today: date | None) -> str:
    """A request's dates as they were written, to be read again in the calendar of each run.

    Relative dates become dates, since sites may not agree on what day it is.
    """

    def fixed(end: str) -> str:
        return axis_text("date", parse_date(end, today)) if RELATIVE_DATE.fullmatch(end) else end

    return "/".join(str(Term(fixed(one.first), fixed(one.last or ""), one.by)) for one in terms)


def has_times(dates: str) -> bool:
    """Whether a written `date` gives `time` too."""
    return bool(read_date_times(read_terms("date", dates), None, DAYS_360).times)


@lru_cache(maxsize=32)
def read_again(key: str, text: str, calendar: Calendar) -> Axis | Window:
    """Reads `date` or `valid`. A `date` with times of day may stand for valid times."""
    valid = read_terms(key, text)
    if key == "date":
        dates, _, valid = read_date_times(valid, None, calendar)
        if not valid:
            return read_axis(key, dates, None, calendar)
    return window_of(key, valid, None, calendar)
