"""What a request takes from a track: which of its steps, and the slices that hold them.

Variables with the same steps share the work on their moments, however their volumes divide them.
"""

import struct

import numpy as np

from cubelake.catalog.state.extents import AT, FIRST, IN_VOLUME, LENGTH, SPACING
from cubelake.catalog.state.spans import Bound
from cubelake.catalog.state.stream import STRETCH, Stream
from cubelake.errors import TooLarge
from cubelake.gateway.reading.planning.location import within
from cubelake.gateway.reading.planning.prepared import Group
from cubelake.model.arrays import Ints, ramps
from cubelake.model.moments import DAY, ROW, Beat
from cubelake.model.slices import (
    COUNT,
    POSITION,
    STRIDE,
    VOLUME,
    WIDTH,
    FieldList,
    gather,
    table_of,
)
from cubelake.query import Request

STEPS = struct.Struct("<3q")  # the first, their count and their spacing


# Extents, whose spacing is that of their positions, their rows, and the live and gone moments.
Cut = tuple[bytes, int, bytes, bytes]
# Which of some steps are asked for and live, or None for all. Then the live and gone moments.
Choice = tuple[Ints | None, bytes, bytes]
NOTHING: Cut = b"", 0, b"", b""


def check_size(fields: int, most: int) -> None:
    if fields > most:
        raise TooLarge(f"the request covers more than {most:,} fields at one site")


class Cutter:
    """Cuts copies and chains of a group's streams. No moment outside `ends` is asked for."""

    def __init__(
        self,
        request: Request,
        group: Group,
        streams: list[Stream],
        ends: tuple[Bound, Bound],
        most_fields: int,
    ) -> None:
        self.streams, self._group = streams, group
        self._request, self._timing, self._ends = request, group.timing, ends
        self._most_fields = most_fields
        self._windows: dict[str, tuple[int, int]] = {}  # of steps, by stream
        self._beats: dict[tuple[str, int, int], Beat | None] = {}  # by stream and steps
        self._cuts: dict[tuple[str, int], Cut] = {}  # by stream and track
        self._steps: dict[bytes, bytes] = {}  # by pattern of extents
        self._choices: dict[tuple[str, bytes], Choice] = {}  # by stream and steps
        self._picks: dict[tuple[str, bytes], Ints] = {}  # by stream and pattern

    def cut(self, stream: Stream, track: int) -> Cut:
        if not (cut := self._cuts.get((stream.name, track))):
            window = self._windows.get(stream.name) or self._window_of(stream)
            extents = within(stream.tracks[track], *window)
            cut = self._take(stream, extents) if extents else NOTHING
            self._cuts[stream.name, track] = cut
        return cut

    def plain_windows(self) -> dict[str, tuple[int, int]] | None:
        """Each stream's range of steps, if the request surely asks for all the steps in those."""
        for stream in self.streams:
            start, stop = self._window_of(stream)
            if start < stop and not self._asked_beat(stream, start, stop - 1):
                return None
        return self._windows.copy()

    def _window_of(self, stream: Stream) -> tuple[int, int]:
        window = stream.first_from(self._ends[0]), stream.first_from(self._ends[1])
        return self._windows.setdefault(stream.name, window)

    def _asked_beat(self, stream: Stream, first: int, last: int) -> Beat | None:
        """The beat of these steps, if they make one and all are asked for."""
        if (key := (stream.name, first, last)) not in self._beats:
            beat = stream.beat(first, last)
            is_asked = beat and self._request.takes_all(self._timing, beat)
            self._beats[key] = beat if is_asked else None
        return self._beats[key]

    def _take(self, stream: Stream, extents: bytes) -> Cut:
        numbers = memoryview(extents).cast("q")
        rows, (first, length, spacing) = sum(numbers[LENGTH::WIDTH]), numbers[-WIDTH:][:IN_VOLUME]
        is_dense = first + (length - 1) * spacing == numbers[FIRST] + rows - 1
        steps = STEPS.pack(numbers[FIRST], rows, 1) if is_dense else self._steps_of(extents)
        if not (choice := self._choices.get((stream.name, steps))):
            check_size(rows, self._most_fields)
            choice = self._choices[stream.name, steps] = self._choose(stream, steps)
        taken, live, gone = choice
        if taken is not None:
            extents, rows = self._picked(stream, extents, taken) if live else b"", len(taken)
        elif not is_dense:
            (table := table_of(extents).copy())[:, SPACING] = 1
            extents = table.tobytes()
        return extents, rows, live, gone

    def _steps_of(self, extents: bytes) -> bytes:
        """Rows of STEPS, and only one if they are evenly spaced."""
        if (pattern := table_of(extents)[:, :IN_VOLUME].tobytes()) not in self._steps:
            first, counts, spacing = table_of(pattern, IN_VOLUME).T
            rows = counts.cumsum()
            # An extent of one step has no spacing of its own.
            gap = spacing[0] if counts[0] > 1 or len(first) == 1 else first[1] - first[0]
            even = (first == first[0] + (rows - counts) * gap) & ((spacing == gap) | (counts == 1))
            self._steps[pattern] = STEPS.pack(first[0], rows[-1], gap) if even.all() else pattern
        return self._steps[pattern]

    def _choose(self, stream: Stream, steps: bytes) -> Choice:
        start, count, gap = STEPS.unpack_from(steps)
        is_plain = gap == 1 and len(steps) == STEPS.size and start >= self._group.live_from(stream)
        if is_plain and (beat := self._asked_beat(stream, start, start + count - 1)):  # as usual
            return None, beat.pack(), b""
        if is_plain and count == stream.last > 1 and (timeline := self._whole_forecast(stream)):
            return None, timeline, b""
        first, counts, spacing = table_of(steps, IN_VOLUME).T
        sequences = first.repeat(counts) + ramps(counts) * spacing.repeat(counts)
        moments = stream.moments(sequences)
        asked, live = self._request.mask(self._timing, moments), stream.are_live(sequences)
        if asked is None and live.all():
            return None, moments.pack(), b""
        taken = np.flatnonzero(live if asked is None else live & asked)
        gone = moments[~live if asked is None else asked & ~live]
        return taken, moments[taken].pack(), gone.pack()

    def _whole_forecast(self, stream: Stream) -> bytes:
        """The moments of one start's evenly spaced steps, if all are asked for. Else empty."""
        (base, lead), (last_base, last_lead) = stream.begins, stream.ends
        request, steps = self._request, self._request.axes.get("step")
        if len(stream.stretches) > STRETCH.size or base != last_base or request.valid:
            return b""
        has_steps = not steps or steps.every or steps.holds_all(lead, last_lead)
        if not (has_steps and request.takes_all(self._timing, Beat(base, base, DAY, lead))):
            return b""
        return ROW.pack(stream.last, base, 0, lead, (last_lead - lead) // (stream.last - 1))

    def _picked(self, stream: Stream, extents: bytes, taken: Ints) -> bytes:
        """The extents of some of their fields."""
        table = table_of(extents)
        if (key := (stream.name, table[:, :IN_VOLUME].tobytes())) not in self._picks:
            stops = table[:, LENGTH].cumsum()
            extent = stops.searchsorted(taken, "right")
            offset = taken - (stops - table[:, LENGTH])[extent]
            self._picks[key] = gather(FieldList(extent, extent, offset, np.arange(len(taken))))
        picks = self._picks[key]
        table = table[picks[:, VOLUME]]
        table[:, AT] += picks[:, POSITION]
        table[:, LENGTH], table[:, SPACING] = picks[:, COUNT], picks[:, STRIDE]
        return table.tobytes()
