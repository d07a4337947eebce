"""Resolves a request against one catalog state, into a SiteResult and the slices behind it."""

import copy
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cubelake.catalog.state.extents import AT, IN_COLUMN, IN_VOLUME
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Known
from cubelake.catalog.view import Match, View, asked_of
from cubelake.gateway.reading.planning.cuts import Cutter, check_size
from cubelake.gateway.reading.planning.ends import live_ends, packed_ends, reach_beyond
from cubelake.gateway.reading.planning.history import Historian, PlannedHistory
from cubelake.host.process import Pacer
from cubelake.model.arrays import Ints
from cubelake.model.dating import dating_of
from cubelake.model.field import UNDATED_KEY
from cubelake.model.moments import Moment
from cubelake.model.slices import COLUMN, COUNT, POSITION, ROW, VOLUME, table_of
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.query import Request, Schedule, Timing
from cubelake.query.completeness import runs
from cubelake.query.completeness.members import holes_beside, with_siblings
from cubelake.query.joins import is_named, joined

BYTES_A_TURN = 400_000  # of slices and extents
ROW_BYTES = 6 * 8  # of a slice, and of an extent
Taker = tuple[bytes, bytes, int, int]  # a series' cut slices, extents, column and first row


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
        matches = view.match(request)
        if request.runs:
            matches = [own for own in matches if is_named(request, own.known.variable.key)]
        wider = None if request.streams else with_siblings(request)
        siblings = view.match(wider) if wider else []  # They include the matches.
        whole_runs = runs.whole_runs(request, listing=listing)
        in_runs, groups = view.match_streams(whole_runs) if whole_runs else ([], set())
        self.variables = [match.number for match in siblings or matches] + in_runs
        self._bounds = _base_bounds(request, (match.known for match in matches))
        self._cutter = Cutter(request, self._bounds, most_fields)
        self._candidates: dict[int, Narrowed] = {}
        self._takers: defaultdict[str, list[Taker]] = defaultdict(list)  # by grid, in row order
        self._cadences: dict[bytes, int] = {}
        self._timings: dict[tuple[str, ...], Timing] = {}  # by axes, which decide unless `valid`
        self._fields = 0
        self._default_names: set[str] = set()
        self._site_result.alternatives = view.alternatives(request)
        self._matches = [(n, known, self._narrow(streams)) for n, known, streams in matches]
        self._ends = _live_ends(request, matches)
        peers, ends = matches if whole_runs else [], self._ends
        if whole_runs and not _span_their_runs(matches, ends, groups):
            peers = view.match(whole_runs)  # seldom, which saves a look at each of thousands
            ends = _live_ends(request, peers) if len(peers) > len(matches) else ends
        elif whole_runs and any(first == last for first, last in set(ends.values())):
            others = view.match_kinds(whole_runs)[1]  # The matches may be constants.
            peers, ends = matches + others, ends | _live_ends(request, others)
        held = ((known.variable, known.cadence, ends.get(number)) for number, known, _ in peers)
        self._site_result.contexts = runs.told(request, held) if peers else []
        if runs.asks_for_steps(request):
            self._tell_steps(matches, in_runs)
        self._site_result.holes = _holes(request, matches, siblings) if siblings else []
        near = [stream for own in self._candidates.values() for stream in own.streams]
        past = PlannedHistory(sorted(self._default_names), self._bounds)
        self._historian = Historian(view.as_of, near, past)

    def _tell_steps(self, matches: list[Match], in_runs: list[int]) -> None:
        """A forecast's parameter is held to the steps of the others, asked for or not."""
        if matches and not any("step" in match.known.variable.axes for match in matches):
            return
        whole_runs = runs.whole_runs(self._request, listing=True)
        assert whole_runs
        numbers, kinds = self._view.match_kinds(whole_runs)
        self.variables += [] if in_runs else numbers
        held = ((known.variable, known.cadence) for _, known, _ in kinds)
        self._site_result.contexts += runs.told_steps(self._request, held)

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
            for some in _turns(takers):
                parts.append(part := _slices(some))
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
        if self._request.by_valid_time or not (timing := self._timings.get(variable.axes)):
            timing = self._timings[variable.axes] = self._request.timing(variable)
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

    def _narrow(self, streams: Streams) -> Narrowed:
        if id(streams) not in self._candidates:
            # From all of them: a restart that has not reached the times asked still hides those.
            self._default_names.update(
                name for s in streams.of_each_kind() for name in s.default_names
            )
            request, (low, high) = self._request, self._bounds
            allowed = asked_of(request, streams)
            near = [*map(copy.copy, allowed.reaching((low, -math.inf), (high, math.inf)))]
            schemas = list(dict.fromkeys(stream.schema for stream in near))
            self._candidates[id(streams)] = Narrowed(
                allowed[0].source if allowed else None, near, schemas
            )
        return self._candidates[id(streams)]


def _live_ends(request: Request, matches: list[Match]) -> dict[int, tuple[Moment, Moment]]:
    alike: dict[int, list[Match]] = {}
    for match in matches:
        alike.setdefault(id(match.streams), []).append(match)
    ends: dict[int, tuple[Moment, Moment]] = {}
    for own in alike.values():
        allowed = asked_of(request, own[0].streams)
        ends |= live_ends(allowed, [match.number for match in own])
    return ends


def _span_their_runs(
    matches: list[Match], ends: dict[int, tuple[Moment, Moment]], groups: set[Streams]
) -> bool:
    """Whether the matches are live from the first to the last step of all these streams."""
    spans = {(match.streams, ends.get(match.number)) for match in matches}
    is_spanned = all(span and not reach_beyond(streams, *span) for streams, span in spans)
    return is_spanned and groups == {streams for streams, _ in spans}


def _holes(request: Request, matches: list[Match], others: list[Match]) -> list[LastKnownVariable]:
    """Members and levels that were asked for and are absent, though their siblings are stored."""
    asked, siblings = (list(map(attrgetter("known.variable"), own)) for own in (matches, others))
    holes = holes_beside(request, asked, siblings, list(map(attrgetter("known.cadence"), others)))
    return [LastKnownVariable(joined(request, own.variable).variable, own.cadence) for own in holes]


def _base_bounds(request: Request, knowns: Iterable[Known]) -> tuple[int, int]:
    """The first and last run times that the request reaches, given the stored steps."""
    low, high = request.base_bounds()
    if not (whole := request.valid_bounds):
        return low, high
    kinds = dict.fromkeys((dating_of(known.variable), known.cadence) for known in knowns)
    spans = [
        whole.base_spans(dating, Schedule.unpack(cadence).lead_bounds)[0]
        for dating, cadence in kinds
    ]
    firsts, lasts = zip(*spans or [(low, high)], strict=True)
    return max(low, min(firsts)), min(high, max(lasts))


def _turns(takers: list[Taker]) -> Iterator[list[Taker]]:
    start = size = 0
    for at, (slices, extents, _, _) in enumerate(takers, 1):
        size += len(slices) + len(extents)
        if size > BYTES_A_TURN or at == len(takers):
            yield takers[start:at]
            start, size = at, 0


def _slices(takers: list[Taker]) -> Ints:
    cuts, tracks, columns, rows = zip(*takers, strict=True)
    slices = table_of(b"".join(cuts)).copy()
    counts, lengths = np.array([list(map(len, cuts)), list(map(len, tracks))]) // ROW_BYTES
    first_extents, column, row = np.array([lengths.cumsum() - lengths, columns, rows]).repeat(
        counts, 1
    )
    extents = table_of(b"".join(tracks))[first_extents + slices[:, VOLUME]]
    slices[:, VOLUME] = extents[:, IN_VOLUME]
    slices[:, COLUMN] = extents[:, IN_COLUMN] + column
    slices[:, POSITION] += extents[:, AT]
    slices[:, ROW] += row
    return slices
