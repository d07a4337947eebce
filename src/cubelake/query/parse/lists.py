"""The lists and ranges of one key, read into a selection."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date
from functools import lru_cache
from itertools import islice
from typing import Any

from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.query.limits import A_VALUE, MAX_PERIODS, MAX_SPANS, MAX_VALUES, check_limit
from cubelake.query.parse.native import plain_value
from cubelake.query.parse.spelling import (
    AXIS_PARSERS,
    DAY,
    axis_text,
    bad_value,
    canonical_value,
    fold,
    number_text,
    parse_days,
    parse_duration,
    parse_integer,
    parse_number,
    parse_step,
    parse_time,
    refuse_capital_m,
)
from cubelake.query.selection import ALL, Axis, KeyValues, joined_spans
from cubelake.scheduling.effort import charge

# Numbered one by one, so a range without `by` names each number, stored or not.
COUNTED_KEYS = ("number", "realization", "generation", "param", "expver", "fcmonth")
DATE_KEYS = ("date", "hdate", "valid")
PERIODS_APART = "12"  # hours, in a range of periods without `by`, as in MARS
# No date is a bare year, so this is no list.
_SLASHED_DATE = re.compile(r"(?<![^/])([0-9]{4})/([0-9]{1,2})/([0-9]{1,2})(?![0-9-])")
_YEAR_LAST = re.compile(r"(?<![^/])[0-9]{1,2}/[0-9]{1,2}/[0-9]{4}(?![0-9-])")


@dataclass(frozen=True, slots=True)
class Term:
    """One value, or `first/to/last[/by/by]`."""

    first: str
    last: str | None = None
    by: str | None = None

    def __str__(self) -> str:
        ranged = f"{self.first}/to/{self.last}" if self.last else self.first
        return f"{ranged}/by/{self.by}" if self.by else ranged


def split_items(key: str, value: Any) -> list[str]:
    items = list(islice(_items(key, value), MAX_VALUES + 1))
    check_limit(len(items), MAX_VALUES, f"or more values of {key}")
    charge(A_VALUE * len(items))
    if not items or not all(items):
        raise bad_value(key, "/".join(items), "a value is empty")
    if key in DATE_KEYS:
        text = _SLASHED_DATE.sub(r"\1-\2-\3", "/".join(items))
        if found := _YEAR_LAST.search(text):
            raise bad_value(key, found[0], "day and month could be either; write year-month-day")
        return text.split("/")
    return items


def _items(key: str, value: Any) -> Iterator[str]:
    if isinstance(value, str):
        yield from (item.strip() for item in value.split("/", MAX_VALUES))
    elif isinstance(value := plain_value(value), list):
        for item in value:
            yield from _items(key, item)
    elif isinstance(value, bool | dict):
        raise bad_value(key, value, "expected a value, a list or a range")
    else:
        yield "" if value is None else str(value).removesuffix(".0" * isinstance(value, float))


def read_terms(key: str, value: Any) -> list[Term]:
    """An empty list stands for `all`."""
    items = split_items(key, value)
    words = [item.lower() for item in items]
    if ALL in words:
        if len(items) > 1:
            raise bad_value(key, "/".join(items), "`all` cannot be part of a list or range")
        return []
    terms: list[Term] = []
    at = 0
    while at < len(items):
        if words[at] not in ("to", "by") or len(items) == 1:  # MARS has a class `to`
            terms.append(Term(items[at]))
            at += 1
            continue
        before = terms[-1] if terms else None
        if not before or at + 1 == len(items) or words[at + 1] in ("to", "by"):
            raise bad_value(key, "/".join(items), "write a range as a/to/b or a/to/b/by/n")
        if words[at] == "by":
            if not before.last or before.by:
                raise bad_value(key, "/".join(items), "`by` must follow a/to/b")
            terms[-1] = Term(before.first, before.last, items[at + 1])
        elif before.last:  # a/to/b/to/c goes on from b
            terms.append(Term(before.last, items[at + 1]))
        else:
            terms[-1] = Term(before.first, items[at + 1])
        at += 2
    return terms


def read_values(key: str, value: Any) -> KeyValues:
    """Requests repeat the same few words, so those are remembered. A range may be huge."""
    if type(value) is str and len(key + value) <= 200 and "to" not in value.lower():
        return _read_words(key, value)
    return _read_values(key, value)


@lru_cache(maxsize=1024)
def _read_words(key: str, words: str) -> KeyValues:
    return _read_values(key, words)


def _read_values(key: str, value: Any) -> KeyValues:
    listed: list[str] = []
    spans = []
    for term in read_terms(key, value):
        if key == "hdate":
            days = read_axis("date", [term])
            check_limit(len(listed) + days.listed_count, MAX_VALUES, f"values of {key}")
            charge(A_VALUE * days.listed_count)
            listed += [axis_text("date", day) for day in days.listed.tolist()]
            spans += [(axis_text("date", a), axis_text("date", b)) for a, b in days.spans]
            continue
        if term.last is None:
            listed.append(fold(key, canonical_value(key, term.first)))
            continue
        first, last = (parse_number(canonical_value(key, end)) for end in (term.first, term.last))
        by = parse_number(term.by or "1")
        if first is None or last is None or by is None:
            raise bad_value(key, term, "only numbers make a range")
        if term.by is None and key not in COUNTED_KEYS and first != last:
            spans.append((number_text(min(first, last)), number_text(max(first, last))))
            continue
        _check_stride(key, term, float(by), float(last - first))
        count = int(abs(last - first) / abs(by)) + 1
        check_limit(len(listed) + count, MAX_VALUES, f"values of {key}")
        charge(A_VALUE * count)
        by = abs(by) if last >= first else -abs(by)
        listed += [fold(key, number_text(first + by * n)) for n in range(count)]
    check_limit(len(spans), MAX_SPANS, f"ranges of {key}")
    return KeyValues(tuple(dict.fromkeys(listed)), tuple(dict.fromkeys(spans)))


def _check_stride(key: str, term: Term, stride: float, distance: float) -> None:
    if stride == 0:
        raise bad_value(key, term, "`by` cannot be 0")
    if stride < 0 < distance:
        raise bad_value(key, term, "a negative `by` needs a descending range")


def read_axis(
    name: str, terms: list[Term], today: date | None = None, calendar: Calendar = GREGORIAN
) -> Axis:
    """A date that the calendar lacks is no day, and as an end it moves into its range."""

    def parse(text: str) -> tuple[int, int]:
        if name == "date":
            return parse_days(text, today, calendar)
        if name == "step":
            refuse_capital_m(name, text)
        return (AXIS_PARSERS[name](text.lower()),) * 2

    progressions, spans, empty = [], [], []
    for term in terms:
        opening = parse(term.first)
        closing = parse(term.last) if term.last else opening
        low, high = min(opening, closing)[0], max(opening, closing)[1]
        first, last = (low, high) if opening <= closing else (high, low)
        if low > high:
            empty = [(low, high)]
        elif term.by:
            stride = _read_stride(name, term)
            _check_stride(name, term, stride, last - first)
            stride = abs(stride)
            reach = abs(last - first) // stride * stride
            start = first if last >= first else first - reach
            progressions.append((start, start + reach, stride if reach else 1))
        elif first == last:
            progressions.append((first, first, 1))
        else:
            spans.append((low, high))
    if not (progressions or spans):
        return Axis(spans=tuple(empty))
    return Axis(tuple(sorted(set(progressions))), joined_spans(spans))


def _read_stride(name: str, term: Term) -> int:
    refuse_capital_m("by", term.by or "")
    signed = (term.by or "").lower()
    text = signed.removeprefix("-")
    if name == "time" and re.fullmatch(r"[0-9]{3,6}|[0-9:]+:[0-9]+", text):
        stride: int | None = parse_time(text)
    elif name in ("time", "step"):
        stride = parse_duration(text)
    elif name == "date" and text[-1:].isalpha():
        seconds = parse_duration(text)
        stride = None if seconds is None or seconds % DAY else seconds // DAY
    else:
        stride = parse_integer(text)
    if stride is None:
        unit = {"date": "whole days", "time": "hours or HHMM", "step": "hours, or as 30m"}
        raise bad_value(name, term, f"give `by` in {unit.get(name, f'whole {name}s')}")
    return stride if text == signed else -stride


def split_periods(terms: list[Term]) -> tuple[list[Term], dict[int, list[Term]]]:
    """Plain steps, and the ends of periods such as `0-24` by their length in seconds."""
    plain = []
    periods: dict[int, list[Term]] = {}
    expanded = 0
    for term in terms:
        if "-" not in term.first[1:] + (term.last or "")[1:]:
            plain.append(term)
            continue
        start, end = _read_period(term.first)
        last_start, last_end = _read_period(term.last or term.first)
        if last_start != start or last_end == end:
            ends = _period_ends(term, (start, end), (last_start, last_end))
            periods.setdefault(end - start, []).append(ends)
        else:  # MARS would stop after the first, which nobody who writes 0-24/to/0-72 wants
            ends = Term(f"{end}s", f"{last_end}s", term.by or f"{end - start or 1}s")
            axis = read_axis("step", [ends])
            expanded += axis.listed_count
            check_limit(expanded, MAX_PERIODS, "periods of different lengths")
            for lead in axis.listed.tolist():
                periods.setdefault(lead - start, []).append(Term(f"{lead}s"))
    return plain + periods.pop(0, []), periods


def _period_ends(term: Term, first: tuple[int, int], last: tuple[int, int]) -> Term:
    """The first period moves by `by` until it would pass the last: by its start, then its end."""
    by = term.by or PERIODS_APART
    way = 1 if last >= first else -1
    reach = abs(last[0] - first[0])
    passes = way * (first[1] + way * reach - last[1]) > 0
    return Term(f"{first[1]}s", f"{first[1] + way * (reach - passes)}s", by)


def _read_period(text: str) -> tuple[int, int]:
    refuse_capital_m("step", text)
    if "-" not in text[1:]:
        return parse_step(text.lower()), parse_step(text.lower())
    start, _, end = text.lower().partition("-")
    if not start or not end or parse_step(start) > parse_step(end):
        raise bad_value("step", text, "write a period as start-end, as in 0-24")
    return parse_step(start), parse_step(end)
