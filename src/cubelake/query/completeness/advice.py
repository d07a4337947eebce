"""Words for a refusal: how to declare a series' holes, and how to ask while a site is silent."""

import json
import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence

import numpy as np

from cubelake.errors import Missing
from cubelake.model.arrays import Ints, distinct, stride_starts, without
from cubelake.model.calendars import calendar_of_day
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import DAY, Moments
from cubelake.protocol.api import DECLARE_COMMAND
from cubelake.query.completeness.compact import key_products, merge_missing
from cubelake.query.completeness.coverage import Coverage
from cubelake.query.completeness.timetable import Timetable
from cubelake.query.parse.schedules import LONGEST_TEXT, declarations_for, read_schedule
from cubelake.query.schedules.rules import IRREGULAR, axis_of
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.selection import Axis, joined_spans

MOST_COMMANDS, MOST_STRETCHES = 4, 20_000
_PLAIN = re.compile(r"[\w./+-]+")
MOST_REQUESTS = 5  # that a hint spells out


def declaration_for(
    series: Timetable, variable: Variable, holes: Moments, cover: Callable[[Timetable], Coverage]
) -> str | None:
    """The first of a few schedules with which the same request would find no hole."""
    if len(stride_starts(holes.base)) > MOST_STRETCHES:  # Trying each would take seconds.
        return f"{_dates([(holes.base[0] // DAY, holes.base[-1] // DAY)])}, {IRREGULAR}"
    for text in _schedules(series, holes):
        if len(text) <= LONGEST_TEXT:
            issued = series.schedule.declared.last_issued + 1
            declarations = declarations_for(
                read_schedule(text, variable.calendar), variable, issued
            )
            if not len(cover(series.declaring(declarations)).holes):
                return text
    return None


def commands(declarations: list[tuple[dict[str, str], str]]) -> list[str]:
    """A hint with one command for each schedule, given the keys of the series that need it."""
    distinct_ones = {(key_text(key), text): Missing(key, text) for key, text in declarations}
    lines = [
        f"\n  {DECLARE_COMMAND} LAKE {shlex.join([_selector(entry.key), entry.reason])}"
        for entry in merge_missing(list(distinct_ones.values()))[:MOST_COMMANDS]
    ]
    opening = "If the run was meant to write only what it did there, a writer can declare that:"
    return [opening + "".join(lines)] if lines else []


def _selector(key: dict[str, str]) -> str:
    is_plain = all(_PLAIN.fullmatch(word) for pair in key.items() for word in pair)
    return key_text(key) if is_plain else json.dumps(key)


def _schedules(series: Timetable, holes: Moments) -> Iterator[str]:
    days, delivered = distinct(holes.base // DAY), series.delivered
    bases = distinct(delivered.base)
    if len(without(holes.base, bases)):
        start, stop = bases.searchsorted(holes.base[[0, -1]]).tolist()
        for before, after in (1, 1), (0, 0):  # The steps on either side may be of the old spacing.
            around = bases[max(start - before, 0) : stop + after]
            if len(around) > 2 or (len(around) == 2 and np.ptp(around) <= DAY):
                yield from _even_schedules(series, around, days)
    else:
        in_those_runs = delivered.lead[np.isin(delivered.base, holes.base)]
        leads, counts = np.unique(in_those_runs, return_counts=True)
        if len(shared := leads[counts == counts.max()]):
            yield f"{_dates([(days[0], days[-1])])}, step={axis_of(shared).text('step')}"
    assert series.own_ends
    first, last = (base // DAY for base, _ in series.own_ends)
    inner = days[(first <= days) & (days <= last)]
    pauses = np.split(inner, np.flatnonzero(np.diff(inner) > 31) + 1) if len(inner) else []
    # A variable that began late, or that has stopped for good.
    outer = [(days[0], first - 1)] * bool(days[0] < first)
    outer += [(last + 1, calendar_of_day(last).days[1])] * bool(last < days[-1])
    spans = joined_spans([*outer, *((own[0], own[-1]) for own in pauses)])
    yield f"{_dates(list(spans))}, {IRREGULAR}"
    yield f"{_dates([(days[0], days[-1])])}, {IRREGULAR}"


def _even_schedules(series: Timetable, bases: Ints, days: Ints) -> Iterator[str]:
    """From the bases among the holes of these days. At the run's end, the change is for good."""
    assert series.ends
    is_for_good = max(bases[-1] // DAY, days[-1]) == series.ends[1][0] // DAY
    last = calendar_of_day(days[-1]).days[1] if is_for_good else days[-1]
    dates = _dates([(min(bases[0] // DAY, days[0]), last)])
    shown = Schedule.of(Moments(bases, np.zeros_like(bases)))
    _, _, [rule] = next(shown.all_rules(series.axes, series.dating))
    yield f"{dates}, {rule.interval_text(with_time='time' in series.axes)}"
    yield f"{dates}, time={axis_of(bases % DAY).text('time')}"


def _dates(spans: list[tuple[int, int]]) -> str:
    return "date=" + Axis(spans=tuple((int(a), int(b)) for a, b in spans)).text("date")


class LeftOut:
    """The keys that a request leaves out while a site is silent, and how to ask with them all."""

    def __init__(self) -> None:
        self.names = set[str]()
        self._found = defaultdict[tuple[str, ...], set[tuple[str, ...]]](set)  # by their keys

    def note(
        self, values: Mapping[str, Sequence[str]], listed: Mapping[str, Sequence[str]]
    ) -> None:
        """Each has a value for each variable found. The request has several of a `listed` key."""
        self.names.update(values)
        columns = dict(sorted({**listed, **values}.items()))
        self._found[tuple(columns)].update(zip(*columns.values(), strict=True))

    def hint(self) -> str:
        """A request is a cross product, so variables that differ in these keys are asked apart."""
        cause = "A silent site may have other values of the keys that are left out"
        products = [
            key
            for names, found in sorted(self._found.items())
            if names
            for key, _ in key_products(_columns(names, sorted(found)))
        ]
        if len(products) < 2:
            known = products[0] if products else {}
            return f"{cause}, so add: {_text({n: known.get(n, '') for n in sorted(self.names)})}"
        listed = " and ".join(map(_text, products[:MOST_REQUESTS]))
        more = " and so on" * (len(products) > MOST_REQUESTS)
        return f"{cause}. These fields differ in them, so ask apart, with: {listed}{more}"


def _columns(names: tuple[str, ...], rows: list[tuple[str, ...]]) -> dict[str, list[str]]:
    return {name: [row[at] for row in rows] for at, name in enumerate(names)}


def _text(key: Mapping[str, str]) -> str:
    return ",".join(f"{name}={value or '...'}" for name, value in key.items())
