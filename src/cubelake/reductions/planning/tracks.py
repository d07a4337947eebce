"""Series as the planner sees them: rows that cover stretches of time."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct, end_to_end
from cubelake.model.caching import cached_property
from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import SOFT_KEYS, Identity, Variable
from cubelake.model.meaning import Meaning, meaning_of
from cubelake.model.moments import Moments
from cubelake.model.quantities import refuse_mixed_units
from cubelake.model.reduction import Stage
from cubelake.protocol.answer import Basis
from cubelake.protocol.delivery import Delivery, deliveries
from cubelake.query.completeness.timetable import Timetable
from cubelake.query.continuations import first_periods, uneven_stamps
from cubelake.query.match.table import Stock, stock_of
from cubelake.query.match.timelines import Timelines
from cubelake.reductions.aggregator import Factors
from cubelake.reductions.planning.calendar import Unit

PERIOD_KEYS = set(SOFT_KEYS) - {"gridspec"}  # which may change along a series


@dataclass(frozen=True, eq=False)
class Times:
    """Of a series' rows. Series that have the same share one, and all the work done on it."""

    moments: Moments  # their keys
    begin: Ints
    end: Ints  # an instant ends where it begins
    steps: Ints  # the inputs that the last stage over time joined
    whole: Flags
    history: Timetable
    utc_offset: int | None = None  # set once the rows are calendar periods, in this local time
    unit: Unit | None = None  # of those periods
    cause: str | None = None  # of rows that are not whole, if it is not a lack of steps
    changes_grid: bool = False  # The series has other times on another grid.
    runs: Ints | None = None  # of stored rows: which of a join's runs each is of
    stored: "Times | None" = None  # the fields behind the rows, once a stage has joined steps

    def __len__(self) -> int:
        return len(self.begin)

    def __getitem__(self, which: Ints | Flags) -> "Times":
        rows = self.moments[which], self.begin[which], self.end[which]
        runs = None if self.runs is None else self.runs[which]
        return self.with_rows(*rows, self.steps[which], self.whole[which], runs)

    def with_rows(
        self,
        moments: Moments,
        begin: Ints,
        end: Ints,
        steps: Ints,
        whole: Flags,
        runs: Ints | None = None,
    ) -> "Times":
        return replace(
            self, moments=moments, begin=begin, end=end, steps=steps, whole=whole, runs=runs
        )

    def shift_to(self, stage: Stage) -> int:
        """The seconds by which the stage's local time is ahead of the rows' times."""
        return stage.utc_offset if self.utc_offset is None else 0

    def shifted(self, seconds: int) -> "Times":
        return (
            replace(self, begin=self.begin + seconds, end=self.end + seconds) if seconds else self
        )

    @cached_property
    def are_instants(self) -> bool:
        return self.begin is self.end or bool((self.begin == self.end).all())

    @cached_property
    def stride(self) -> int:
        """The seconds from each row to the next, if they are the same and all have one lead.

        What follows for such rows is worked out for each period, since a period may have thousands.
        """
        gaps, lead = np.diff(self.begin), self.moments.lead
        is_even = len(gaps) and (gaps == gaps[0]).all() and (lead == lead[0]).all()
        return max(0, int(gaps[0])) if is_even else 0


@dataclass(frozen=True, slots=True, eq=False)
class InputSeries:
    variable: Variable
    meaning: Meaning  # of the stored fields
    times: Times
    grid: str
    sites: frozenset[str]
    parts: list[Delivery] = field(default_factory=list)  # its rows, if they are stored fields
    per: str = ""  # the time that each stored field adds, if it is the same for all


class Grouping(NamedTuple):
    """How a stage makes the rows of one series."""

    times: Times
    takes: Ints  # the inputs of each row, end to end
    sizes: Ints  # how many each row has
    factors: Factors


def stored_tracks(basis: Basis, *, over_time: bool) -> list[InputSeries]:
    """Over time, fields of all timespans make one series, since they may follow each other."""
    parts: dict[Identity, list[Delivery]] = {}
    stocks: dict[Identity, set[Stock]] = {}
    variables: dict[Identity, Variable] = {}

    identities: dict[int, Identity] = {}
    delivered = list(deliveries(basis.site_results, basis.omitted))
    continued = {} if over_time else _continued(basis, delivered)

    def identity_of(stored: Variable) -> Identity:
        if id(stored) not in identities:
            joins = over_time and not PERIOD_KEYS.isdisjoint(stored.key)
            variable = without_keys(stored, PERIOD_KEYS) if joins else stored
            variable = continued.get(variable.identity, variable)
            identities[id(stored)] = variable.identity
            variables.setdefault(identities[id(stored)], variable)
        return identities[id(stored)]

    for part in delivered:
        parts.setdefault(identity_of(part.series.variable), []).append(part)
    for variable, stock in known_variables(basis):
        stocks.setdefault(identity_of(variable), set()).add(stock)
    moving = _share_cadences(variables, parts, stocks)
    known: dict[object, Times] = {}
    tracks = []
    for identity, own in parts.items():
        if len(own) > 1:
            refuse_mixed_units(part.series.variable for part in own)
        meanings = [meaning_of(part.series.variable) for part in own]
        datings = [meaning.dating for meaning in meanings]
        alike = *datings, *map(_timeline_of, own), frozenset(stocks[identity])
        alike += (identity in moving, *(part.series.precedence for part in own))
        if alike not in known:
            known[alike] = _times(own, datings, stocks[identity], identity in moving)
        # A forecast's first total or mean may be coded as an instant.
        meaning = next((m for m in meanings if m.statistic != "instant"), meanings[0])
        step_type = own[meanings.index(meaning)].series.variable.step_type
        if continued and any(part.series.variable.identity in continued for part in own):
            meaning = meaning_of(variables[identity])
        variable = msgspec.structs.replace(variables[identity], step_type=step_type)
        sites = frozenset(part.site_result.site for part in own)
        tracks.append(InputSeries(variable, meaning, known[alike], own[0].grid, sites, own))
    return tracks


def _continued(basis: Basis, delivered: list[Delivery]) -> dict[Identity, Variable]:
    """The variables that join another's series, even though no stage joins their steps."""
    held: dict[Identity, tuple[Variable, list[Moments]]] = {}
    for part in delivered:
        if "timespan" in (variable := part.series.variable).key:
            held.setdefault(variable.identity, (variable, []))[1].append(part.moments)
    has_baseline = any(stage.baseline for stage in basis.reduction.stages)
    return uneven_stamps(held) | (first_periods(held) if has_baseline else {})


def known_variables(basis: Basis) -> Iterator[tuple[Variable, Stock]]:
    """All that matched the request, delivered or not."""
    for result in basis.site_results:
        yield from ((own.variable, stock_of(result, own)) for own in result.series)
    yield from (
        (seen.variable, Stock("", b"", b"", seen.cadence, silent=True)) for seen in basis.last_known
    )


def without_keys(variable: Variable, names: set[str]) -> Variable:
    key = {name: value for name, value in variable.key.items() if name not in names}
    return msgspec.structs.replace(variable, key=key)


def regrouped(
    track: InputSeries, grouping: Grouping, variable: Variable | None = None
) -> InputSeries:
    variable = variable or track.variable
    return InputSeries(
        variable, track.meaning, grouping.times, track.grid, track.sites, per=track.per
    )


def _timeline_of(part: Delivery) -> tuple[bytes, bytes | int]:
    """Equal for parts with equal moments."""
    unbroken = part.rows[-1] - part.series.row == len(part.rows) - 1
    kept = len(part.rows) if unbroken else (part.rows - part.series.row).tobytes()
    return part.site_result.timelines[part.series.timeline], kept


def _times(
    parts: list[Delivery], datings: list[Dating], stocks: set[Stock], changes_grid: bool
) -> Times:
    columns = []
    for part, dating in zip(parts, datings, strict=True):
        period = dating.periods(part.moments) or (dating.valid_times(part.moments),) * 2
        columns.append((part.moments.base, part.moments.lead, *period))
    base, lead, begin, end = map(end_to_end, zip(*columns, strict=True))
    axes = parts[0].series.variable.axes
    history = Timetable(axes, datings[0], list(stocks), Timelines())
    ones = np.broadcast_to(np.int64(1), len(base))
    runs = end_to_end([np.broadcast_to(one.series.precedence, len(one.rows)) for one in parts])
    rows = Moments(base, lead), begin, end, ones, np.ones(len(base), bool)
    return Times(*rows, history, changes_grid=changes_grid, runs=runs)


def _share_cadences(
    variables: dict[Identity, Variable],
    parts: dict[Identity, list[Delivery]],
    stocks: dict[Identity, set[Stock]],
) -> set[Identity]:
    """A series keeps its cadence as it changes grid. Grids written side by side have their own.

    Returns the series that are delivered partly on another grid.
    """
    moving = set[Identity]()
    if len({variable.key["gridspec"] for variable in variables.values()}) < 2:
        return moving
    families: dict[Identity, list[Identity]] = {}
    for identity, variable in variables.items():
        families.setdefault(without_keys(variable, {"gridspec"}).identity, []).append(identity)
    for family in filter(lambda family: len(family) > 1, families.values()):
        valid = {member: _valid_times(parts[member]) for member in family if member in parts}
        if not valid:
            continue
        every = distinct(np.concatenate(list(valid.values())))
        if len(every) == sum(map(len, valid.values())):
            stocks |= dict.fromkeys(family, set().union(*map(stocks.__getitem__, family)))
            moving.update(family if len(valid) > 1 else ())
        else:
            moving.update(member for member, own in valid.items() if not _keeps_pace(own, every))
    return moving


def _valid_times(parts: list[Delivery]) -> Ints:
    valid = [dating_of(part.series.variable).valid_times(part.moments) for part in parts]
    return distinct(np.concatenate(valid))


def _keeps_pace(own: Ints, every: Ints) -> bool:
    """Whether one grid's times come within a step of their own of the times of all grids."""
    step = np.diff(own)[[0, -1]].max() if len(own) > 1 else 1
    return bool((own.searchsorted(every + step) > own.searchsorted(every - step, "right")).all())
