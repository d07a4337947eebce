"""Times of day in the key `date`: they set `time`, or else they ask by valid time."""

import re
from datetime import date
from typing import NamedTuple

from cubelake.errors import BadRequest
from cubelake.query.limits import MAX_VALUES, check_limit
from cubelake.query.parse.lists import Term
from cubelake.query.parse.spelling import DAY, axis_text, bad_value, parse_duration
from cubelake.query.parse.valid import span_of
from cubelake.query.selection import joined_spans
from cubelake.query.window import Window

_DATE_TIME = re.compile(r"[0-9]{4}-?[0-9]{2}-?[0-9]{2}[t ][0-9].*", re.I)


class Dates(NamedTuple):
    """Either a cross product of dates and times of day, or a window of valid times."""

    dates: list[Term]
    times: list[Term]
    window: Window | None = None


def read_date_times(terms: list[Term], today: date | None) -> Dates:
    ends = (end for term in terms for end in (term.first, term.last or ""))
    if not any(map(_DATE_TIME.fullmatch, ends)):
        return Dates(terms, [])
    if product := _as_product(terms, today):
        return product
    spans: list[tuple[int, int]] = []
    for term in terms:
        spans += _spans(term, today)
        check_limit(len(spans), MAX_VALUES, "or more values of date")
    return Dates([], [], Window(joined_spans(spans)))


def _as_product(terms: list[Term], today: date | None) -> Dates | None:
    """None unless every date has the same times of day."""
    times: dict[Term, set[int]] = {}
    for term in terms:
        ends = (term.first, term.last or term.first)
        (first, at), (last, last_at) = (divmod(span_of("date", end, today)[0], DAY) for end in ends)
        is_open_range = term.last and not term.by
        if at != last_at or (at if is_open_range else _stride(term) % DAY):
            return None
        days = Term(axis_text("date", first), term.last and axis_text("date", last), term.by)
        times.setdefault(days, set()).add(at)
    shared, *others = times.values()
    if any(own != shared for own in others):
        return None
    return Dates(list(times), [Term(axis_text("time", at)) for at in shared if shared != {0}])


def check_no_runs_are_meant(steps: list[Term], valid: Window | None) -> None:
    if valid:
        raise BadRequest("date holds valid times, and so does `valid`: give them once")
    if steps not in ([], [Term("0")]):
        raise BadRequest(
            "these times in `date` could be those of runs, or valid times. With `step`,"
            " give runs by `date` and `time`, or valid times by `valid`"
        )


def _spans(term: Term, today: date | None) -> list[tuple[int, int]]:
    first = span_of("date", term.first, today)[0]
    if not term.last:
        return [(first, first)]
    last = span_of("date", term.last, today)[1]
    if first > last:
        raise bad_value("date", term, "the range ends before it starts")
    if not term.by:
        return [(first, last)]
    if (stride := _stride(term)) <= 0:
        raise bad_value("date", term, "give `by` in days, or as 6h or 30m")
    check_limit((last - first) // stride, MAX_VALUES, "values of date")
    return [(at, at) for at in range(first, last + 1, stride)]


def _stride(term: Term) -> int:
    """In seconds; 0 if there is none that can be read."""
    by = (term.by or "").lower()
    return parse_duration(by if by[-1:].isalpha() else by + "d") or 0
