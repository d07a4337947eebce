"""A request's dates as they were written, to be read again in the calendar of each run."""

import re
from datetime import date
from functools import lru_cache

from cubelake.model.calendars import DAYS_360, Calendar
from cubelake.query.parse.date_times import read_date_times
from cubelake.query.parse.lists import Term, read_axis, read_terms
from cubelake.query.parse.spelling import RELATIVE_DATE, axis_text, parse_date
from cubelake.query.parse.valid import window_of
from cubelake.query.selection import Axis
from cubelake.query.window import Window

_IN_UTC = re.compile(r"([0-9]{8}|[0-9]{4}-[0-9]{1,2}-[0-9]{1,2})([t ][0-9:.]+z?)?|\.\.", re.I)


def needs_keeping(terms: list[Term]) -> bool:
    """Whether they say more than the Gregorian dates that they stand for.

    A stride, a day of the year or a time zone comes to other dates in another calendar.
    """
    ends = (end for term in terms for end in (term.first, term.last) if end)
    are_dates = all(_IN_UTC.fullmatch(end) or RELATIVE_DATE.fullmatch(end) for end in ends)
    return not are_dates or any(term.by for term in terms)


def as_written(terms: list[Term], today: date | None) -> str:
    """Relative dates become dates, since sites may not agree on what day it is."""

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
