"""A stream's summary, divided among the simulations that it holds. No I/O."""

import builtins
import functools
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from cubelake.catalog.summaries.listing import TimeExtent
from cubelake.gateway.federation.summaries import PackedVariables, StreamSummary, unpack_variables
from cubelake.model.caching import cached_property
from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.run_names import (
    is_operational_forecast,
    run_name,
    simulation_keys,
    simulation_name,
)
from cubelake.protocol.api import LastKnownVariable
from cubelake.protocol.simulations import Box
from cubelake.query import Schedule
from cubelake.query.parse.spelling import DAY, parse_days, parse_step, parse_time


@dataclass(frozen=True, eq=False)
class VariableGroup:
    """Variables of one simulation with equal times. A forecast's thousand runs share theirs."""

    name: str  # of the simulation, without its run
    by_run: bool
    dating: Dating
    variables: tuple[Variable, ...]
    cadences: tuple[bytes, ...]  # each variable's packed schedule

    @cached_property
    def schedule(self) -> Schedule:
        return Schedule.merged(frozenset(self.cadences))

    @cached_property
    def records(self) -> list[tuple[Variable, bytes]]:
        """Each distinct schedule of each parameter, with one of the variables that have it."""
        pairs = zip(self.variables, self.cadences, strict=True)
        return list({(v.key["param"], v.key.get("levtype"), s): (v, s) for v, s in pairs}.values())

    @cached_property
    def keys(self) -> list[dict[str, str]]:
        """The keys that name the simulation. A control and its members have different ones."""
        distinct = {tuple(simulation_keys(variable).items()) for variable in self.variables}
        return list(map(dict, sorted(distinct)))

    @cached_property
    def params(self) -> dict[str, Variable]:
        return {variable.key["param"]: variable for variable in self.variables}

    @cached_property
    def grids(self) -> frozenset[str]:
        return frozenset(variable.key["gridspec"] for variable in self.variables)

    @cached_property
    def last_saved(self) -> int:
        """A valid time that it has reached, even if those steps have since been withdrawn."""
        own = self.schedule
        lead = own.lead_bounds[int(own.first == own.last)]
        return _valid_times(self.dating, ((own.last, int(lead)),))[0]

    @cached_property
    def pairs(self) -> frozenset[tuple[str, str]]:
        """Every key and value, with the names of parameters as values of `param`."""
        names = (name for v in self.params.values() for name in (v.short_name, v.long_name))
        own = (pair for variable in self.variables for pair in variable.key.items())
        return frozenset([*own, *(("param", name) for name in names)])


@dataclass(frozen=True, slots=True, eq=False)
class GroupSteps:
    """The live steps of one group in one stream."""

    simulation: str
    run: dict[str, str]  # the date and time of an operational forecast
    site: str
    stream: str
    group: VariableGroup
    first: int  # valid time
    last: int
    steps: int
    bytes: int
    first_expiry: float
    last_expiry: float
    corners: tuple[Moment, ...]
    breaks: list[tuple[int, int]]  # the valid times around hidden steps
    sequence: int = 0  # of the stream's last change
    packed: builtins.bytes = b""  # as TimeExtent.moments
    furthest: tuple[int, ...] = ()  # as in TimeExtent, by valid time

    def moments(self) -> Moments:
        if self.packed:
            return Moments.unpack(self.packed)
        even = np.linspace(min(self.corners), max(self.corners), self.steps)
        return Moments(*even.round().astype(np.int64).T.copy())

    @property
    def fields(self) -> int:
        return self.steps * len(self.group.variables)


class RunFacts(NamedTuple):
    """What is known of a simulation apart from its fields."""

    credits: dict[str, str]
    extents: list[Box]


def parts_of(site: str, summary: StreamSummary) -> list[GroupSteps]:
    stream, parts = summary.listing, []
    for extent in summary.extents or [_whole(summary)]:
        for group in _groups(PackedVariables(extent.members, summary.last_known.pages)):
            base, valid = extent.corners[0][0], _valid_times(group.dating, extent.corners)
            around = _valid_times(group.dating, sum(extent.breaks, ()))
            parts.append(
                GroupSteps(
                    run_name(group.name, base) if group.by_run else group.name,
                    time_key(("date", "time"), base, 0) if group.by_run else {},
                    site,
                    summary.source,
                    group,
                    min(valid),
                    max(valid),
                    extent.steps,
                    stream.bytes * extent.steps * len(group.variables) // stream.fields,
                    extent.first_expiry,
                    extent.last_expiry,
                    extent.corners,
                    list(zip(around[::2], around[1::2], strict=True)),
                    stream.sequence,
                    extent.moments,
                    tuple(_valid_times(group.dating, extent.furthest)),
                )
            )
    return parts


def _valid_times(dating: Dating, moments: tuple[Moment, ...]) -> list[int]:
    if dating.is_plain:
        return list(map(sum, moments))
    return dating.valid_times(Moments.of(moments)).tolist() if moments else []


def _whole(summary: StreamSummary) -> TimeExtent:
    stream = summary.listing
    groups = _groups(summary.last_known)
    calendar = max((one.calendar for own in groups for one in own.variables), default=GREGORIAN)
    corners = tuple(_moment(calendar, **key) for key in (stream.first, stream.last))
    expiries = stream.first_expiry or 0.0, stream.last_expiry or 0.0
    return TimeExtent(summary.last_known.members, corners, stream.steps, *expiries)


@functools.lru_cache(4096)  # Many runs have the same dates.
def _moment(calendar: Calendar, **key: str) -> Moment:
    day = key.get("date") or f"{int(key.get('year', 1970)):04}{int(key.get('month', 1)):02}01"
    base = parse_days(day, None, calendar)[0] * DAY
    return base + parse_time(key.get("time", "0000")), parse_step(key.get("step", "0"))


@functools.lru_cache(4096)
def _groups(packed: PackedVariables) -> list[VariableGroup]:
    alike: dict[tuple[str, bool, Dating, tuple[str, ...]], list[LastKnownVariable]] = {}
    for seen in unpack_variables(packed):
        if GRID_FILE_KEY not in (variable := seen.variable).key:
            kind = simulation_name(variable), is_operational_forecast(variable), dating_of(variable)
            alike.setdefault((*kind, variable.axes), []).append(seen)
    return [
        VariableGroup(
            *kind[:3], tuple(one.variable for one in own), tuple(one.cadence for one in own)
        )
        for kind, own in alike.items()
    ]
