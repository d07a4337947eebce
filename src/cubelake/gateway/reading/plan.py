"""Resolves a request against one catalog state, into a Share and the pieces behind it."""

import copy
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from cubelake.catalog.runs import AT, FIRST, IN_COLUMN, IN_VOLUME, LENGTH, SPACING, around
from cubelake.catalog.state import State, Streams
from cubelake.catalog.stream import Stream
from cubelake.catalog.tables import Known
from cubelake.errors import TooLarge
from cubelake.model.answer import Series, Share
from cubelake.model.arrays import Ints, ramps
from cubelake.model.pieces import COLUMN, COUNT, POSITION, ROW, VOLUME, gather, table_of
from cubelake.process import Pacer
from cubelake.query import Request

PIECES_A_TURN = 8192


@dataclass(slots=True)
class Cut:
    """What a request takes from a pattern of runs. Variables written together share one."""

    pieces: Ints  # with a run's number for the volume, and positions and rows from its start
    rows: int
    timeline: int
    expired: int
    # By grid: the runs, the column and the first row of each variable.
    takers: dict[str, list[tuple[bytes, int, int]]] = field(default_factory=dict)


@dataclass(slots=True)
class Plan:
    share: Share
    pieces: dict[str, Ints]  # by grid, in row order


class Planner:
    """Takes its snapshot when it is made. Later entries do not show in the plan."""

    def __init__(self, state: State, site: str, request: Request, most_fields: int) -> None:
        self._state = state
        self._request = request
        self._most_fields = most_fields
        self._share = Share(site)
        self._plan = Plan(self._share, {})
        self._bounds = request.base_bounds()
        self._candidates: dict[int, tuple[str | None, list[Stream]]] = {}
        self._tracks: dict[tuple[object, ...], tuple[bytes, Cut]] = {}
        self._windows: dict[str, tuple[int, int]] = {}
        self._cuts: dict[tuple[object, ...], Cut] = {}
        self._timelines: dict[bytes, int] = {b"": 0}
        self._cadences: dict[bytes, int] = {}
        self._fields = 0
        self._share.alternatives = state.searchable.alternatives(request)
        self._matches = [
            (number, state.tables.variables[number], self._narrow(state.streams_of[number]))
            for number in state.searchable.match(request)
        ]

    def plan(self) -> Plan:
        for _ in self._work():
            pass
        return self._plan

    async def plan_in_turns(self) -> Plan:
        """For the event loop. The snapshot must be pinned meanwhile."""
        pacer = Pacer(turn=0.008, pause=0.001)  # Most plans end within one turn.
        for _ in self._work():
            await pacer.rest()
        return self._plan

    def _work(self) -> Iterator[None]:
        """Yields wherever it may be interrupted."""
        share = self._share
        for number, known, (any_name, streams) in self._matches:
            yield from self._add_variable(number, known, any_name, streams)
        share.timelines, share.cadences = list(self._timelines), list(self._cadences)
        for grid in [grid for grid, rows in share.rows.items() if rows]:
            parts = []
            for cut in self._cuts.values():
                if cut.rows and grid in cut.takers:
                    parts.append(part := _pieces(cut, grid))
                    for at in range(0, len(part), PIECES_A_TURN):
                        some = part[at : at + PIECES_A_TURN]
                        share.whole_bytes += self._state.estimate_bytes(
                            some[:, VOLUME], some[:, COUNT]
                        )
                        yield
            joined = np.concatenate(parts)
            self._plan.pieces[grid] = (
                joined[np.argsort(joined[:, ROW])] if len(parts) > 1 else joined
            )

    def _add_variable(
        self, number: int, known: Known, any_name: str | None, streams: list[Stream]
    ) -> Iterator[None]:
        share, variable = self._share, known.variable
        cadence = self._cadences.setdefault(known.cadence, len(self._cadences))
        grid, announced = variable.key["gridspec"], len(share.series)
        for stream in streams:
            seat = stream.roster.seat(number)
            assert seat
            runs, cut = self._cut(stream, seat[0], variable.axes)
            if cut.rows or cut.expired:
                row = share.rows.get(grid, 0)
                share.rows[grid] = row + cut.rows
                series = Series(variable, stream.name, cut.timeline, cut.expired, cadence, row)
                share.series.append(series)
                cut.takers.setdefault(grid, []).append((runs, seat[1], row))
                self._fields += cut.rows
            yield
        self._check_size(self._fields)
        if any_name and len(share.series) == announced:
            # Nothing in the asked times, but its cadence says which keys are missing.
            share.series.append(Series(variable, any_name, 0, 0, cadence, 0))
            share.rows.setdefault(grid, 0)

    def _narrow(self, streams: Streams) -> tuple[str | None, list[Stream]]:
        """The name of one that the request allows, and all such that reach into its times."""
        if id(streams) not in self._candidates:
            asked, (low, high) = self._request.streams, self._bounds
            allowed = streams if asked is None else [s for s in streams if s.name in asked]
            near = [copy.copy(s) for s in allowed if s.begins[0] <= high and low <= s.ends[0]]
            self._candidates[id(streams)] = allowed[0].name if allowed else None, near
        return self._candidates[id(streams)]

    def _window(self, stream: Stream) -> tuple[int, int]:
        if stream.name not in self._windows:
            low, high = self._bounds
            window = stream.first_from((low, -math.inf)), stream.first_from((high, math.inf))
            self._windows[stream.name] = window
        return self._windows[stream.name]

    def _cut(self, stream: Stream, track: int, axes: tuple[str, ...]) -> tuple[bytes, Cut]:
        if found := self._tracks.get((stream.name, track, axes)):
            return found
        start, stop = self._window(stream)
        packed = around(stream.tracks[track], start, stop - 1)
        runs = table_of(packed)
        pattern = (stream.name, axes, runs[:, :IN_VOLUME].tobytes())
        if pattern not in self._cuts:
            empty = start >= stop or not packed
            cut = Cut(runs, 0, 0, 0) if empty else self._new_cut(stream, runs, axes, start, stop)
            self._cuts[pattern] = cut
        found = self._tracks[stream.name, track, axes] = packed, self._cuts[pattern]
        return found

    def _new_cut(
        self, stream: Stream, runs: Ints, axes: tuple[str, ...], start: int, stop: int
    ) -> Cut:
        first, spacing = runs[:, FIRST], runs[:, SPACING]
        skipped, end = np.clip(-((first - [[start], [stop]]) // spacing), 0, runs[:, LENGTH])
        counts = end - skipped
        self._check_size(int(counts.sum()))
        run = np.repeat(np.arange(len(runs)), counts)
        offset = ramps(counts) + skipped[run]
        sequences = first[run] + offset * spacing[run]
        moments = stream.moments(sequences)
        asked, live = self._request.mask(axes, moments), stream.are_live(sequences)
        if asked is None and live.all():
            number = np.flatnonzero(counts)
            counts, ones = counts[number], np.ones_like(number)
            rows = np.cumsum(counts) - counts
            pieces = np.stack([number, ones, skipped[number], counts, ones, rows], axis=1)
            return Cut(pieces, len(run), self._timeline(moments.pack()), 0)
        taken = np.flatnonzero(live if asked is None else live & asked)
        expired = moments[~live if asked is None else asked & ~live]
        pieces = gather(np.stack([run[taken], run[taken], offset[taken], np.arange(len(taken))]))
        timelines = self._timeline(moments[taken].pack()), self._timeline(expired.pack())
        return Cut(pieces, len(taken), *timelines)

    def _timeline(self, packed: bytes) -> int:
        return self._timelines.setdefault(packed, len(self._timelines))

    def _check_size(self, fields: int) -> None:
        if fields > self._most_fields:
            raise TooLarge(f"the request covers more than {self._most_fields:,} fields at one site")


def _pieces(cut: Cut, grid: str) -> Ints:
    packed_runs, columns, rows = zip(*cut.takers[grid], strict=True)
    runs = table_of(b"".join(packed_runs)).reshape(len(rows), -1, 6)[:, cut.pieces[:, VOLUME]]
    pieces = np.repeat(cut.pieces[None], len(rows), axis=0)
    pieces[..., VOLUME] = runs[..., IN_VOLUME]
    pieces[..., COLUMN] = runs[..., IN_COLUMN] + np.array(columns)[:, None]
    pieces[..., POSITION] += runs[..., AT]
    pieces[..., ROW] += np.array(rows)[:, None]
    return pieces.reshape(-1, 6)
