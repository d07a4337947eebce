"""When a variable was written at and around the times asked, so that the judge sees its cadence."""

import math
from operator import attrgetter

import numpy as np

from cubelake.catalog.state.extents import EXTENT, LENGTH, around, sequences_of
from cubelake.catalog.state.roster import Roster, Seat
from cubelake.catalog.state.stream import STRETCH, STRETCH_ROW, Stream, sequences_in, timeline_rows
from cubelake.model.arrays import without
from cubelake.model.moments import ROW
from cubelake.model.slices import table_of
from cubelake.protocol.answer import Context
from cubelake.query.completeness.cadence import NEARBY

MOST_STREAMS, MOST_ROWS = 256, 512  # Past these it is left out, and the finest cadence holds.
Seats = dict[Roster, Seat]  # of one variable
_TRACK = attrgetter("track")


class Contexts:
    def __init__(self, bounds: tuple[int, int]) -> None:
        self.bounds = bounds[0] - NEARBY, bounds[1] + NEARBY
        self.found: dict[Context, int] = {}
        self._numbers: dict[tuple[object, ...], int] = {}
        self._tracks: dict[tuple[str, int], Context | None] = {}

    def number(self, seats: Seats, streams: list[Stream]) -> int:
        """The number in `found` of a variable's context, or -1. `streams` hold it nearby."""
        if len(streams) > MOST_STREAMS:
            return -1
        alike = id(streams), *map(_TRACK, seats.values())
        if alike not in self._numbers:
            parts = [self._of_track(stream, seats[stream.roster].track) for stream in streams]
            known = [part for part in parts if part]
            context = Context(b"".join(p.own for p in known), b"".join(p.others for p in known))
            fits = len(known) == len(parts) and sum(map(len, context)) <= MOST_ROWS * ROW.size
            self._numbers[alike] = self.found.setdefault(context, len(self.found)) if fits else -1
        return self._numbers[alike]

    def _of_track(self, stream: Stream, track: int) -> Context | None:
        if (stream.name, track) not in self._tracks:
            self._tracks[stream.name, track] = self._look(stream, track)
        return self._tracks[stream.name, track]

    def _look(self, stream: Stream, track: int) -> Context | None:
        packed = stream.tracks[track]
        lengths = memoryview(packed).cast("q")[LENGTH :: EXTENT.size // 8]
        has_all = len(stream.tracks) == 1 or sum(lengths) == stream.last
        superseded = [hiding for hiding in stream.hidings if hiding.kind == "superseded"]
        if has_all and len(stream.stretches) == STRETCH.size and not superseded:  # the usual case
            _, base, lead, base_stride, lead_stride = STRETCH.unpack(stream.stretches)
            return Context(ROW.pack(stream.last, base, base_stride, lead, lead_stride), b"")
        start = stream.first_from((self.bounds[0], -math.inf))
        stop = stream.first_from((self.bounds[1], math.inf))
        if superseded:  # The run that replaced those steps may have another cadence.
            every = np.arange(start, stop)
            for hiding in superseded:
                every = every if hiding.variables else without(every, sequences_in(hiding.steps))
            own = every[np.isin(every, sequences_of(table_of(around(packed, start, stop - 1))))]
            others = stream.moments(every).pack() * (len(own) < len(every))
            return Context(stream.moments(own).pack(), others)
        if (steps := _steps(stream, start, stop)) is None or has_all:
            return None if steps is None else Context(steps, b"")
        sequences = sequences_of(table_of(around(packed, start, stop - 1)))
        sequences = sequences[(sequences >= start) & (sequences < stop)]
        return Context(stream.moments(sequences).pack(), steps * (len(sequences) < stop - start))


def _steps(stream: Stream, start: int, stop: int) -> bytes | None:
    """The stream's moments from `start` to `stop`, packed. None if they take too many rows."""
    stretches = np.frombuffer(stream.stretches, STRETCH_ROW)
    first = stretches["first"]
    begin = np.maximum(first, start)
    count = np.minimum(np.append(first[1:], stream.last + 1), stop) - begin
    rows = timeline_rows(count, stretches, begin - first)[count > 0]
    return rows.tobytes() if len(rows) <= MOST_ROWS else None
