"""Resolves a request against one catalog state, into a SiteResult and the slices behind it."""

import copy
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Known
from cubelake.catalog.view import View
from cubelake.catalog.views.fields import Match, asked_of
from cubelake.gateway.reading.planning.cuts import Cutter, check_size
from cubelake.gateway.reading.planning.ends import packed_ends
from cubelake.gateway.reading.planning.evidence import RunEvidence
from cubelake.gateway.reading.planning.history import Historian, PlannedHistory
from cubelake.gateway.reading.planning.location import Taker, slices_in_parts
from cubelake.gateway.reading.planning.selection import Selection
from cubelake.host.process import Pacer
from cubelake.model.arrays import Ints
from cubelake.model.calendars import CALENDAR_KEY, Calendar
from cubelake.model.dating import dating_of
from cubelake.model.field import UNDATED_KEY
from cubelake.model.slices import COUNT, VOLUME
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.query import Request, Schedule, Timing
from cubelake.query.joins import joined


@dataclass(slots=True)
class Plan:
    site_result: SiteResult
    slices: dict[str, Ints]  # by grid, in row order
    past: PlannedHistory = field(default_factory=PlannedHistory)
    undated: str | None = None  # the key `undated` of one of its fields


class Narrowed(NamedTuple):
    """Of the streams of a variable, those that the request allows."""

    any_name: str | None
    streams: list[Stream]  # that reach into its times
    schemas: list[Schema]  # of those


class Planner:
    """Copies what it needs of the catalog when it is made, so later entries do not show.

    Whatever it reads of the state must be among `plans.Sources`, or a stale plan would be reused.
    """

    def __init__(
        self, view: View, site: str, request: Request, most_fields: int, *, listing: bool = False
    ) -> None:
        self._view = view
        self._request = request
        self._most_fields = most_fields
        self._site_result = SiteResult(site)
        self._plan = Plan(self._site_result, {})
        selection = Selection(view, request, listing=listing)
        matches, self.variables = selection.matches(view), selection.variables
        self._bounds = cache(partial(_base_bounds, request, matches))  # by calendar
        self._cutter = Cutter(request, self._bounds, most_fields)
        self._candidates: dict[tuple[int, Calendar], Narrowed] = {}
        self._takers: defaultdict[str, list[Taker]] = defaultdict(list)  # by grid, in row order
        self._cadences: dict[bytes, int] = {}
        self._timings: dict[object, Timing] = {}  # by axes and calendar, unless `valid` decides
        self._fields = 0
        self._runs: dict[str, tuple[int, int]] = {}  # the bounds, by default name
        self._matches = [
            (n, known, self._narrow(streams, known.variable.calendar))
            for n, known, streams in matches
        ]
        evidence, result = RunEvidence(view, selection, matches), self._site_result
        self._ends, result.contexts, result.holes = evidence.ends, evidence.contexts, evidence.holes
        result.alternatives = selection.alternatives
        near = [stream for own in self._candidates.values() for stream in own.streams]
        past = PlannedHistory(sorted(self._runs), self._runs)
        self._historian = Historian(view.as_of, near, past)

    def plan(self) -> Plan:
        for _ in self._work():
            pass
        return self._plan

    async def plan_in_turns(self) -> Plan:
        """Plans with pauses for the event loop. The snapshot must be pinned meanwhile."""
        pacer = Pacer(turn=0.008, pause=0.001)  # Most plans end within one turn.
        for _ in self._work():
            await pacer.rest()
        return self._plan

    def _work(self) -> Iterator[None]:
        """Yields wherever it may be interrupted."""
        result = self._site_result
        for number, known, narrowed in self._matches:
            yield from self._add_variable(number, known, narrowed)
        result.timelines, result.cadences = self._cutter.timelines, list(self._cadences)
        self._plan.past = self._historian.finish()
        for grid, takers in self._takers.items():
            parts = []
            for part in slices_in_parts(takers):
                parts.append(part)
                result.whole_bytes += self._view.estimate_bytes(part[:, VOLUME], part[:, COUNT])
                yield
            self._plan.slices[grid] = np.concatenate(parts)

    def _add_variable(self, number: int, known: Known, narrowed: Narrowed) -> Iterator[None]:
        result, (any_name, streams, schemas) = self._site_result, narrowed
        variable, precedence, own_keys = known.variable, 0, None
        if self._request.join:
            variable, precedence, own_keys = joined(self._request, variable)
        places = {schema: place for schema in schemas if (place := schema.column_of(number))}
        rest = -1 - self._cutter.place_of(packed_ends(self._ends.get(number))), precedence, own_keys
        cadence = self._cadences.setdefault(known.cadence, len(self._cadences))
        grid, announced = variable.key["gridspec"], len(result.series)
        dated_by = variable.axes, variable.key.get(CALENDAR_KEY)
        if self._request.by_valid_time or not (timing := self._timings.get(dated_by)):
            timing = self._timings[dated_by] = self._request.timing(variable)
        if self._historian.is_needed:
            streams = self._historian.veil(streams, number)
        self._cutter.survey(streams, timing)
        for stream in streams:
            place = places[stream.schema]
            extents, cut = self._cutter.cut(stream, place.track, timing)
            if cut.rows or cut.expired:
                row = result.rows.get(grid, 0)
                result.rows[grid] = row + cut.rows
                series = SeriesRows(
                    variable, stream.source, cut.timeline, cut.expired, cadence, row, *rest
                )
                if cut.expired and self._historian.is_needed:
                    gone = self._cutter.timelines[cut.expired]
                    self._historian.note_gone(len(result.series), variable, stream, gone)
                elif cut.expired:
                    self._historian.note_entry(stream.expired_at)
                result.series.append(series)
                self._fields += cut.rows
                if cut.rows and self._historian.has_leftovers:
                    delivered = self._cutter.timelines[cut.timeline]
                    self._historian.note_mixed(number, known.variable, stream, delivered)
                if cut.rows:
                    self._takers[grid].append((cut.slices, extents, place.column, row))
                    self._plan.undated = variable.key.get(UNDATED_KEY, self._plan.undated)
            yield
        check_size(self._fields, self._most_fields)
        if any_name and len(result.series) == announced:
            # Nothing in the asked times, but its schedule says which keys are missing.
            result.series.append(SeriesRows(variable, any_name, 0, 0, cadence, 0, *rest))
            result.rows.setdefault(grid, 0)

    def _narrow(self, streams: Streams, calendar: Calendar) -> Narrowed:
        if (id(streams), calendar) not in self._candidates:
            # Only a run that is asked for may refuse a date that its calendar lacks.
            allowed = asked_of(self._request, streams)
            is_read = allowed or calendar == self._request.calendar
            low, high = self._bounds(calendar) if is_read else calendar.seconds
            # From all of them: a restart that has not reached the times asked still hides those.
            for name in (name for s in streams.of_each_kind() for name in s.default_names):
                first, last = self._runs.get(name, (low, high))
                self._runs[name] = min(first, low), max(last, high)
            near = [*map(copy.copy, allowed.reaching((low, -math.inf), (high, math.inf)))]
            schemas = list(dict.fromkeys(stream.schema for stream in near))
            self._candidates[id(streams), calendar] = Narrowed(
                allowed[0].source if allowed else None, near, schemas
            )
        return self._candidates[id(streams), calendar]


def _base_bounds(request: Request, matches: list[Match], calendar: Calendar) -> tuple[int, int]:
    """The first and last run times that the request reaches, given the stored steps."""
    request = request.in_calendar(calendar)
    low, high = request.base_bounds()
    if not (whole := request.valid_bounds):
        return low, high
    knowns = (known for _, known, _ in matches if known.variable.calendar == calendar)
    kinds = dict.fromkeys((dating_of(known.variable), known.cadence) for known in knowns)
    spans = [
        whole.base_spans(dating, Schedule.unpack(cadence).lead_bounds)[0]
        for dating, cadence in kinds
    ]
    firsts, lasts = zip(*spans or [(low, high)], strict=True)
    return max(low, min(firsts)), min(high, max(lasts))
