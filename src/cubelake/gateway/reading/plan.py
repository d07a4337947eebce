"""Resolves a request against one catalog state, into a Share and the pieces behind it."""

import math
from dataclasses import dataclass, field

import numpy as np

from cubelake.catalog.state import Known, State
from cubelake.catalog.stream import AT, FIRST, IN_COLUMN, IN_VOLUME, LENGTH, SPACING, Stream
from cubelake.errors import TooLarge
from cubelake.model.answer import Series, Share
from cubelake.model.moments import Ints, ramps
from cubelake.model.pieces import COLUMN, COUNT, POSITION, ROW, VOLUME, gather, table_of
from cubelake.query import Request


@dataclass(slots=True)
class Cut:
    """What a request takes from a pattern of runs. Variables written together share one."""

    pieces: Ints  # with a run's number for the volume, and positions and rows from its start
    rows: int
    timeline: int
    expired: int
    takers: dict[str, list[tuple[bytes, int]]] = field(default_factory=dict)  # runs, first row


@dataclass(slots=True)
class Plan:
    share: Share
    pieces: dict[str, Ints]  # by grid, in row order


class Planner:
    """Runs without yielding, so all that it sees is one snapshot."""

    def __init__(self, state: State, site: str, request: Request, most_fields: int) -> None:
        self._state = state
        self._request = request
        self._most_fields = most_fields
        self._share = Share(site)
        self._bounds = request.base_bounds()
        self._windows: dict[str, tuple[int, int]] = {}
        self._cuts: dict[tuple[object, ...], Cut] = {}
        self._timelines: dict[bytes, int] = {b"": 0}
        self._cadences: dict[bytes, int] = {}
        self._fields = 0

    def plan(self) -> Plan:
        share, tables = self._share, self._state.tables
        for number in self._state.searchable.match(self._request):
            self._add_variable(number, tables.variables[number])
        share.timelines, share.cadences = list(self._timelines), list(self._cadences)
        share.alternatives = self._state.searchable.alternatives(self._request)
        pieces = {grid: self._pieces(grid) for grid, rows in share.rows.items() if rows}
        share.whole_bytes = sum(
            self._state.estimate_bytes(own[:, VOLUME], own[:, COUNT]) for own in pieces.values()
        )
        return Plan(share, pieces)

    def _add_variable(self, number: int, known: Known) -> None:
        share, asked = self._share, self._request.streams
        names = known.streams if asked is None else [n for n in known.streams if n in asked]
        cadence = self._cadences.setdefault(known.cadence, len(self._cadences))
        grid = known.variable.key["gridspec"]
        announced = len(share.series)
        for name in names:
            stream = self._state.tables.streams[name]
            runs = stream.runs[number]
            cut = self._cut(stream, runs, known.variable.axes)
            if cut and (cut.rows or cut.expired):
                row = share.rows.get(grid, 0)
                share.rows[grid] = row + cut.rows
                share.series.append(
                    Series(known.variable, name, cut.timeline, cut.expired, cadence, row)
                )
                cut.takers.setdefault(grid, []).append((runs, row))
                self._fields += cut.rows
        self._check_size(self._fields)
        if names and len(share.series) == announced:
            # Nothing in the asked times, but its cadence says which keys are missing.
            share.series.append(Series(known.variable, names[0], 0, 0, cadence, 0))
            share.rows.setdefault(grid, 0)

    def _cut(self, stream: Stream, packed_runs: bytes, axes: tuple[str, ...]) -> Cut | None:
        window = self._windows.get(stream.name)
        if window is None:
            low, high = self._bounds
            window = stream.first_from((low, -math.inf)), stream.first_from((high, math.inf))
            self._windows[stream.name] = window
        if window[0] >= window[1]:
            return None
        runs = table_of(packed_runs)
        pattern = (stream.name, axes, runs[:, :IN_VOLUME].tobytes())
        if pattern not in self._cuts:
            self._cuts[pattern] = self._new_cut(stream, runs, axes, *window)
        return self._cuts[pattern]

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

    def _pieces(self, grid: str) -> Ints:
        parts = []
        for cut in self._cuts.values():
            if cut.rows and grid in cut.takers:
                packed_runs, rows = zip(*cut.takers[grid], strict=True)
                runs = table_of(b"".join(packed_runs)).reshape(len(rows), -1, 6)
                runs = runs[:, cut.pieces[:, VOLUME]]
                pieces = np.repeat(cut.pieces[None], len(rows), axis=0)
                pieces[..., VOLUME] = runs[..., IN_VOLUME]
                pieces[..., COLUMN] = runs[..., IN_COLUMN]
                pieces[..., POSITION] += runs[..., AT]
                pieces[..., ROW] += np.array(rows)[:, None]
                parts.append(pieces.reshape(-1, 6))
        joined = np.concatenate(parts)
        return joined[np.argsort(joined[:, ROW])] if len(parts) > 1 else joined

    def _check_size(self, fields: int) -> None:
        if fields > self._most_fields:
            raise TooLarge(f"the request covers more than {self._most_fields:,} fields at one site")
