"""Clips a prepared selection to a request's dates, into a SiteResult and the slices behind it."""

import copy
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain
from operator import attrgetter

import msgspec
import numpy as np

from cubelake.catalog.view import View
from cubelake.gateway.reading.planning.chains import announced_name, chained
from cubelake.gateway.reading.planning.cuts import Cutter, check_size
from cubelake.gateway.reading.planning.history import Historian, PlannedHistory
from cubelake.gateway.reading.planning.location import slices_in_parts
from cubelake.gateway.reading.planning.prepared import Group, Prepared
from cubelake.gateway.reading.planning.selection import Selection
from cubelake.host.process import Pacer
from cubelake.kernel.slices import Taker
from cubelake.model.arrays import Ints
from cubelake.model.calendars import Calendar
from cubelake.model.field import UNDATED_KEY
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.query import Request

WORK_A_TURN, A_SERIES = 200_000, 2000  # in fields
_STREAMS = attrgetter("streams")


class Plan(msgspec.Struct):
    site_result: SiteResult
    slices: dict[str, Ints]  # by grid, in row order
    past: PlannedHistory = msgspec.field(default_factory=PlannedHistory)
    undated: str | None = None  # the key `undated` of one of its fields
    # For each series, its variable's number, and its stream's name unless it has no step asked for.
    sources: list[tuple[int, str]] = []
    links: dict[str, list[str]] = {}  # of the streams that are chains
    basis: tuple[View, int, object, Prepared] | None = None  # the catalog then, and the reader

    def streams_in(self, source: str) -> list[str]:
        """The catalog's streams behind one of `sources`, in the order of their times."""
        return self.links.get(source) or [source]

    def reads_the_same_as(self, other: "Plan") -> bool:
        """Whether it has the same fields in the same rows, of the same variables."""
        own, theirs = self.site_result, other.site_result
        if (own.series, own.rows, [*self.slices]) != (theirs.series, theirs.rows, [*other.slices]):
            return False
        is_of_one_catalog = self.basis and other.basis and self.basis[0] is other.basis[0]
        pairs = self.slices.values(), other.slices.values()
        return bool(is_of_one_catalog) and all(map(np.array_equal, *pairs))

    def take_cells_of(self, other: "Plan") -> None:
        own, theirs = self.site_result, other.site_result
        own.cells, own.off_grid = theirs.cells, theirs.off_grid


class Planner:
    """Copies the streams that it needs when it is made, so later entries do not show.

    It prepares the selection itself, unless it is given one that is current.
    """

    def __init__(
        self,
        view: View,
        site: str,
        request: Request,
        most_fields: int,
        *,
        listing: bool = False,
        prepared: Prepared | None = None,
    ) -> None:
        self._view, self._site, self._request, self._most_fields = view, site, request, most_fields
        prepared = prepared or Prepared(view, Selection(view, request.keys_only(), listing=listing))
        self._prepared, self._past = prepared, PlannedHistory()
        self._bounds: dict[Calendar, tuple[int, int]] = {}
        self.links: dict[str, list[str]] = {}
        self._cutters = {group: self._cutter_for(group) for group in prepared.groups}
        self._past.names = sorted(self._past.bounds)

    def steps_taken(self) -> object:
        """If it is not None, other dates with the same give the same plan, but for `past_of`."""
        windows = list(map(Cutter.plain_windows, self._cutters.values()))
        return None if None in windows else (windows, self.links)

    def past_of(self, plan: Plan) -> PlannedHistory:
        return msgspec.structs.replace(plan.past, bounds=self._past.bounds)

    def plan(self) -> Plan:
        for _ in self._work(plan := Plan(SiteResult(self._site), {}, self._past)):
            pass
        return plan

    async def plan_in_turns(self) -> Plan:
        """Plans with pauses for the event loop. The snapshot must be pinned meanwhile."""
        pacer = None
        for _ in self._work(plan := Plan(SiteResult(self._site), {}, self._past)):
            await (pacer := pacer or Pacer(turn=0.008, pause=0.001)).rest()
        return plan

    def _cutter_for(self, group: Group) -> Cutter:
        calendar, runs = group.timing.calendar, self._past.bounds
        # Only a run that is asked for may refuse a date that its calendar lacks.
        is_read = calendar.name == self._request.calendar_name or group.streams
        low, high = bounds = self._base_bounds(calendar) if is_read else calendar.seconds
        for name in group.default_names:
            first, last = runs.get(name, bounds)
            runs[name] = min(first, low), max(last, high)
        ends = (low, -math.inf), (high, math.inf)
        steps = self._request.axes.get("step") if "step" in group.timing.axes else None
        leads = steps.bounds if steps and not steps.every else None
        near, links = chained(group.streams, ends, group.variables, leads, self._most_fields)
        self.links |= links
        return Cutter(self._request, group, [*map(copy.copy, near)], ends, self._most_fields)

    def _base_bounds(self, calendar: Calendar) -> tuple[int, int]:
        """The first and last run times that the request reaches, given the stored steps."""
        if calendar not in self._bounds:
            request = self._request.in_calendar(calendar)
            low, high = request.base_bounds()
            if valid := request.valid_bounds:
                [(first, last)] = valid.bases_at(self._prepared.offsets[calendar])
                low, high = max(low, first), min(high, last)
            self._bounds[calendar] = low, high
        return self._bounds[calendar]

    def _work(self, plan: Plan) -> Iterator[None]:
        """Yields wherever it may be interrupted, which a small plan never does."""
        result, prepared = plan.site_result, self._prepared
        result.cadences, result.alternatives = prepared.cadences, prepared.selection.alternatives
        result.contexts, result.holes = prepared.evidence.contexts, prepared.evidence.holes
        plan.links = self.links
        takers = defaultdict[str, list[Taker]](list)  # by grid, in row order
        yield from self._add_series(plan, takers)
        for grid, own in takers.items():
            parts: list[Ints] = []
            for part in slices_in_parts(own):
                result.whole_bytes += self._view.estimate_bytes(part)
                if parts:
                    yield
                parts.append(part)
            plan.slices[grid] = np.concatenate(parts) if len(parts) > 1 else parts[0]

    def _add_series(self, plan: Plan, takers: dict[str, list[Taker]]) -> Iterator[None]:
        series, rows = plan.site_result.series, plan.site_result.rows
        near = [*chain.from_iterable(map(_STREAMS, self._cutters.values()))]
        historian = Historian(self._view.as_of, near, self._past)
        names: dict[str, str] = {}  # as announced, by stream
        timelines, fields, work = dict(self._prepared.timelines), 0, 0
        for number, group, variable, cadence, rest in self._prepared.variables:
            cutter, grid, announced = self._cutters[group], variable.key["gridspec"], len(series)
            streams, schema = cutter.streams, None
            if historian.is_needed:
                streams = historian.with_hidden_as_expired(streams, number)
            for stored, stream in zip(cutter.streams, streams, strict=True):
                if stream.schema is not schema:
                    place = (schema := stream.schema).column_of(number)
                assert place
                extents, count, live, gone = cutter.cut(stream, place.track)
                if gone:
                    historian.note_gone(len(series), variable, stream, gone)
                if count or gone:
                    rows[grid] = (row := rows.get(grid, 0)) + count
                    timeline = timelines.setdefault(live, len(timelines))
                    expired = timelines.setdefault(gone, len(timelines))
                    if not (name := names.get(stream.name)):
                        name = names[stream.name] = announced_name(stream)
                    series.append(
                        SeriesRows(variable, name, timeline, expired, cadence, row, *rest)
                    )
                    plan.sources.append((number, stored.name))
                if count:
                    check_size(fields := fields + count, self._most_fields)
                    takers[grid].append((extents, place.column, row))
                    plan.undated = variable.key.get(UNDATED_KEY, plan.undated)
                    if historian.has_leftovers:
                        historian.note_mixed(number, self._view.variable(number), stream, live)
                if (work := work + A_SERIES + count) > WORK_A_TURN or gone:
                    work = 0
                    yield
            if len(series) == announced and group.streams:
                # Nothing in the asked times, but its schedule says which keys are missing.
                name = group.streams[0].source
                series.append(SeriesRows(variable, name, 0, 0, cadence, 0, *rest))
                plan.sources.append((number, ""))
                rows.setdefault(grid, 0)
        plan.site_result.timelines = list(timelines)
        historian.finish()
