"""One series against the times asked: what is due, and which of that was not delivered.

The times due are a cross product, with one dimension for each time axis. A dimension that
says `all` drops out: any one value of it will do.
"""

from dataclasses import dataclass, field
from math import prod
from operator import itemgetter

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Ints
from cubelake.model.dating import Dating
from cubelake.model.moments import Moments
from cubelake.query.completeness.changes import due_steps, in_a_pause, leads_so_far
from cubelake.query.completeness.compact import TimeBox, boxes, spell_product
from cubelake.query.completeness.excuses import DueTimes, excused
from cubelake.query.completeness.history import History
from cubelake.query.completeness.schedule import Expected
from cubelake.query.completeness.valid_times import ValidTimes
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.query.match.candidates import VariableStock
from cubelake.query.match.table import Stock
from cubelake.query.match.timelines import Timelines, among
from cubelake.query.parse.spelling import DAY, shorten
from cubelake.query.selection import (
    ALL,
    Axis,
    column,
    day_column,
    days_of_years,
    distinct,
    first_days,
    months_of,
)
from cubelake.query.window import Window, time_text

_STOCK = itemgetter(*range(len(Stock._fields)))


@dataclass(slots=True)
class Coverage:
    delivers: bool
    lacking: list[TimeBox] = field(default_factory=list)  # neither delivered nor expired
    expired: list[TimeBox] = field(default_factory=list)
    spelled: bool = True  # nothing stored elsewhere could have added to the times due


class Coverages:
    """Of many series against the same times. Those written together are worked out once."""

    def __init__(
        self, asked: dict[str, Axis], timelines: Timelines, window: Window | None = None
    ) -> None:
        self._asked, self._timelines, self._window = asked, timelines, window
        self._known: dict[object, Coverage] = {}

    def of(
        self,
        axes: tuple[str, ...],
        dating: Dating,
        holdings: list[VariableStock],
        siblings: tuple[bytes, ...],
        others: tuple[bytes, ...],
    ) -> Coverage:
        stocks = tuple(map(Stock._make, map(_STOCK, holdings)))
        facts = axes, dating, stocks, siblings, others
        if facts not in self._known:
            history = History(axes, dating, stocks, self._timelines, siblings, others)
            if self._window:
                self._known[facts] = _cover_window(self._asked, self._window, history)
            else:
                self._known[facts] = _cover(self._asked, history)
        return self._known[facts]


def _cover_window(asked: dict[str, Axis], window: Window, history: History) -> Coverage:
    valid = ValidTimes(asked, window, history)
    if axes := valid.axes():
        coverage = _cover(axes, history, valid)
    else:
        coverage = Coverage(len(history.delivered) > 0)
        if len(history.expired) and not coverage.delivers:
            columns = {name: column(name, history.expired) for name in history.axes}
            coverage.expired = _spell(columns, history)
    coverage.spelled = valid.spelled
    if instants := valid.lacking_instants():
        given = {name: axis.text(name) for name, axis in asked.items() if not axis.every}
        coverage.lacking.append(
            TimeBox(given | {"valid": "/".join(map(time_text, instants))}, None)
        )
    return coverage


def _cover(asked: dict[str, Axis], history: History, valid: ValidTimes | None = None) -> Coverage:
    """Raises BadRequest if a time axis was left out and has several values."""
    coverage = Coverage(len(history.delivered) > 0)
    dimensions = {
        name: _due(name, asked, history, coverage) for name in _dimensions(asked, history.axes)
    }
    due = {name: values for name, values in dimensions.items() if values is not None}
    check_limit(prod(map(len, due.values())), MAX_MOMENTS, "times for each variable")
    expected = history.expected(*_days(asked, history)) if history.cadence.schedule else None
    lacking = _lacking(due, asked, history, expected, valid)
    # Besides the cross product, single times are due by the schedule or by siblings.
    further = _further(asked, history, expected, valid)
    if len(further) and len(lacking):
        places, inside = _locate(due, further)
        if len(due) == len(dimensions):
            lacking[places if inside is None else places[inside]] = True
        listed = lacking.take(places, mode="clip")
        further = further[~listed if inside is None else ~(inside & listed)]
    if lacking.any():
        _report(coverage, lacking, due, list(dimensions), history, valid)
    if coverage.lacking and (unfixed := {name: ALL for name in dimensions if name not in due}):
        if "date" in unfixed and "month" in asked:
            unfixed["month"] = asked["month"].text("month")
        coverage.lacking = [TimeBox(box.key | unfixed, None) for box in coverage.lacking]
    if len(further):
        coverage.lacking += _spell({name: column(name, further) for name in dimensions}, history)
    return coverage


def _lacking(
    due: dict[str, Ints],
    asked: dict[str, Axis],
    history: History,
    expected: Expected | None,
    valid: ValidTimes | None,
) -> Flags:
    """For the flattened cross product."""
    shape = tuple(map(len, due.values()))
    lacking = np.ones(prod(shape), bool)
    if len(lacking):
        places, inside = _locate(due, history.delivered)
        lacking[places if inside is None else places[inside]] = False
    if valid and lacking.any():
        valid.excuse_not_asked(lacking.reshape(shape), due)
    if due and len(places := np.flatnonzero(lacking)):
        cells = DueTimes(_columns(due, lacking), asked, len(places))
        lacking[places[excused(cells, history, expected)]] = False
    return lacking


def _further(
    asked: dict[str, Axis], history: History, expected: Expected | None, valid: ValidTimes | None
) -> Moments:
    moments = history.of_siblings if expected is None else expected.moments
    if not len(moments):
        return moments
    wanted = ~among(moments, history.stored)
    if not {name for name, axis in asked.items() if not axis.every} & {"date", "year"}:
        wanted &= (moments.base >= history.cadence.first) & (moments.base <= history.cadence.last)
    for name, axis in (valid.given if valid else asked).items():
        if name in history.axes or name not in ("time", "step"):
            wanted &= axis.contains(column(name, moments))
    return moments[wanted & valid.wants(moments) if valid else wanted]


def _report(
    coverage: Coverage,
    lacking: Flags,
    due: dict[str, Ints],
    dimensions: list[str],
    history: History,
    valid: ValidTimes | None,
) -> None:
    places, inside = _locate(due, history.expired)
    gone = lacking[places] if inside is None else inside & lacking[np.where(inside, places, 0)]
    if gone.any():
        moments = history.expired[gone]
        coverage.expired = _spell({name: column(name, moments) for name in dimensions}, history)
        lacking[places[gone]] = False
    if valid:
        valid.excuse_beyond_ends(lacking, due)
    if lacking.all() and ("date" not in due or "date" in history.axes):
        coverage.lacking = spell_product(due)
    elif lacking.any():
        coverage.lacking = _spell(_columns(due, lacking), history)


def _columns(due: dict[str, Ints], flags: Flags) -> dict[str, Ints]:
    at = np.nonzero(flags.reshape(tuple(map(len, due.values()))))
    return {name: values[i] for (name, values), i in zip(due.items(), at, strict=True)}


def _days(asked: dict[str, Axis], history: History) -> tuple[int, int]:
    if (dates := asked.get("date")) and not dates.every:
        return dates.bounds
    if (years := asked.get("year")) and not years.every:
        return days_of_years(years)
    return history.cadence.first // DAY, history.cadence.last // DAY


def _dimensions(asked: dict[str, Axis], axes: tuple[str, ...]) -> tuple[str, ...]:
    if "year" in axes and "date" in asked:
        return ("date", *(name for name in axes if name in ("time", "step")))
    return axes


def _due(name: str, asked: dict[str, Axis], history: History, coverage: Coverage) -> Ints | None:
    """The values due on one dimension, ascending; None if any will do."""
    axis = asked.get(name)
    filters = {k: asked[k] for k in ("year", "month") if k in asked} if name == "date" else {}
    if filters and (axis is None or axis.every):
        years = filters.get("year", Axis())
        axis = years if years.every else Axis(spans=(days_of_years(years),))
    if axis is None or axis.every:
        coverage.spelled = False
        return None if axis else _only_value(name, history)
    values = axis.listed if axis.progressions else None
    if axis.spans:
        pieces = [
            due_steps(history, *span)
            if name == "step"
            else history.cadence.due(name, *span, history.axes)
            for span in axis.spans
        ]
        # A cadence is only known to be whole if it could not be finer.
        if sum(map(len, pieces)) < sum(high - low + 1 for low, high in axis.spans):
            monthly = name == "date" and "month" in history.axes
            coverage.spelled &= monthly and history.cadence.month_stride <= 1
        pieces += [] if values is None else [values]
        values = pieces[0] if len(pieces) == 1 else distinct(np.concatenate(pieces))
    assert values is not None
    for key, wanted in filters.items():
        values = values[wanted.contains(day_column(key, values))]
    return values


def _only_value(name: str, history: History) -> Ints | None:
    """The one value of an axis that was left out; None if that is not known."""
    if name in ("time", "step"):
        stored = history.held.times if name == "time" else history.held.leads
        stored = _at_the_times_asked(name, stored, history) if len(stored) > 1 else stored
    else:
        stored = distinct(column(name, history.delivered))
    if len(stored) > 1:
        choices = shorten(spell_product({name: stored})[0].key[name], 200)
        raise BadRequest(
            f"the request leaves out {name}, which has several values: {choices}."
            f" Choose among them, or say {name}=all"
        )
    if len(stored):
        return stored
    cadence = history.cadence
    if name in ("time", "step"):
        stored = cadence.times if name == "time" else cadence.leads
    elif cadence.day_stride == 0:
        stored = day_column(name, np.array([cadence.first // DAY]))
    return stored if len(stored) == 1 else None


def _at_the_times_asked(name: str, ever: Ints, history: History) -> Ints:
    """The times of day or steps that a series had then, if it has others only at other dates."""
    if name == "step":
        return leads_so_far(history)
    bases = distinct(history.stored.base)
    others = np.add.outer(bases // DAY * DAY, ever).ravel()
    is_settled = len(bases) and (np.isin(others, bases) | in_a_pause(history, others)).all()
    return distinct(bases % DAY) if is_settled else ever


def _locate(due: dict[str, Ints], moments: Moments) -> tuple[Ints, Flags | None]:
    """Each moment's place in the flattened product, and whether it has one (None: all do)."""
    places = np.zeros(len(moments), np.int64)
    inside = np.ones(len(moments), bool)
    for name, values in due.items():
        wanted, count = column(name, moments), len(values)
        if values[-1] - values[0] == count - 1:
            at = wanted - values[0]
            inside &= at.view(np.uint64) < count
        else:
            at = np.minimum(np.searchsorted(values, wanted), count - 1)
            inside &= values[at] == wanted
        if count > 1:
            places = places * count + at
    return places, None if inside.all() else inside


def _spell(columns: dict[str, Ints], history: History) -> list[TimeBox]:
    days = columns.get("date")
    if days is not None and "year" in history.axes and (first_days(months_of(days)) == days).all():
        rest = {name: values for name, values in columns.items() if name != "date"}
        own = [name for name in ("year", "month") if name in history.axes]
        columns = {name: day_column(name, days) for name in own} | rest
    return boxes(columns)
