"""The key `valid`, read into a Window."""

from datetime import UTC, date, datetime, timedelta
from typing import Any

from cubelake.model.moments import EPOCH
from cubelake.query.parse.lists import read_terms
from cubelake.query.parse.spelling import DAY, bad_value, parse_date
from cubelake.query.selection import joined_spans
from cubelake.query.window import EARLIEST, LATEST, OPEN, Window

LONGEST_DATE = len("2020-01-31")


def read_window(value: Any, today: date | None) -> Window | None:
    spans, terms = [], list(read_terms("valid", value))
    for term in terms:
        if term.first == OPEN and not term.last and any(own != term for own in terms):
            how = "it is one end of a range, as in ../to/2020-01-31 or 2020-01-31/to/.."
            raise bad_value("valid", term, how)
        if term.by:
            raise bad_value("valid", term, "a range of valid times has no `by`: add time or step")
        first, last = (
            span_of("valid", term.first, today)[0],
            span_of("valid", term.last or term.first, today)[1],
        )
        if first > last:
            raise bad_value("valid", term, "the range ends before it starts")
        spans.append((first, last))
    return Window(joined_spans(spans)) if spans else None


def span_of(key: str, text: str, today: date | None) -> tuple[int, int]:
    """A bare date is that whole day."""
    if text == OPEN:
        return EARLIEST, LATEST
    if len(text) <= LONGEST_DATE:
        midnight = parse_date(text, today) * DAY
        return midnight, midnight + DAY - 1
    try:
        when = datetime.fromisoformat(text.upper())
        when = when.astimezone(UTC).replace(tzinfo=None) if when.tzinfo else when
    except (ValueError, OverflowError):
        raise bad_value(key, text, "write an ISO 8601 time, as 2020-01-31T06:00") from None
    seconds = (when - EPOCH) // timedelta(seconds=1)
    return seconds, seconds
