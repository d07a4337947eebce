"""What a request takes from a track: which of its steps, and the slices that hold them.

Streams that were written alike share the slices, and variables with the same steps share the
work on their moments, however their volumes divide them.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from cubelake.catalog.state.extents import FIRST, IN_VOLUME, LENGTH, SPACING, around
from cubelake.catalog.state.stream import EXPIRED, STRETCH, STRETCH_ROW, Stream, timeline_rows
from cubelake.errors import TooLarge
from cubelake.model.arrays import Ints, ramps
from cubelake.model.calendars import Calendar
from cubelake.model.moments import Moments
from cubelake.model.slices import POSITION, ROW, VOLUME, FieldList, gather, table_of
from cubelake.query import Request, Timing

MANY_STREAMS, SHORT_STREAM = 4, 512


class Cut(NamedTuple):
    slices: bytes  # with an extent's number for the volume, and positions and rows from its start
    rows: int
    timeline: int
    expired: int


class Clipped(NamedTuple):
    """A pattern of extents, within a window of steps."""

    slices: bytes  # as in a Cut
    rows: int
    steps: bytes  # int64 rows of first, count and spacing; one row if they are evenly spaced


class Choice(NamedTuple):
    """Which of some steps are asked for and live."""

    taken: Ints | None  # None for all
    timeline: int
    expired: int


def check_size(fields: int, most: int) -> None:
    if fields > most:
        raise TooLarge(f"the request covers more than {most:,} fields at one site")


class Cutter:
    def __init__(
        self, request: Request, bounds: Callable[[Calendar], tuple[int, int]], most_fields: int
    ) -> None:
        self.timelines = [b""]  # packed moments, which cuts refer to by their place here
        self._places = {b"": 0}
        self._request = request
        self._most_fields = most_fields
        self._bounds = bounds  # of the bases that can be asked for
        self._windows: dict[tuple[str, Calendar], tuple[int, int]] = {}
        self._tracks: dict[tuple[str, int, Timing], tuple[bytes, Cut]] = {}
        self._cuts: dict[tuple[str, bytes, Timing], Cut] = {}
        self._clipped: dict[tuple[bytes, int, int], Clipped] = {}
        self._choices: dict[tuple[str, bytes, Timing], Choice] = {}
        self._surveyed: set[tuple[int, Timing]] = set()
        self._whole: dict[tuple[str, Timing], bytes] = {}  # timelines

    def survey(self, streams: list[Stream], timing: Timing) -> None:
        """A fast path: finds at once the short, regular streams of which every step is taken."""
        if len(streams) < MANY_STREAMS or (id(streams), timing) in self._surveyed:
            return
        self._surveyed.add((id(streams), timing))
        short = [s for s in streams if s.last <= SHORT_STREAM and s.first_kept == 1]
        if not (short := [s for s in short if len(s.stretches) == STRETCH.size]):
            return
        stretches = np.frombuffer(b"".join(stream.stretches for stream in short), STRETCH_ROW)
        counts = np.array([stream.last for stream in short])
        timelines = timeline_rows(counts, stretches)
        taken = np.frombuffer(b"".join(stream.expiries for stream in short), "<f8") != EXPIRED
        if (asked := self._request.mask(timing, Moments.unpack(timelines.tobytes()))) is not None:
            taken &= asked
        for at in np.flatnonzero(np.logical_and.reduceat(taken, counts.cumsum() - counts)).tolist():
            self._whole[short[at].name, timing] = timelines[at].tobytes()
            self._windows[short[at].name, timing.calendar] = 1, short[at].last + 1

    def cut(self, stream: Stream, track: int, timing: Timing) -> tuple[bytes, Cut]:
        """The track's extents in the times asked, and the cut whose slices refer to them."""
        if found := self._tracks.get((stream.name, track, timing)):
            return found
        start, stop = self._window(stream, timing.calendar)
        extents = around(stream.tracks[track], start, stop - 1) if start < stop else b""
        pattern = table_of(extents)[:, :IN_VOLUME].tobytes()
        if (stream.name, pattern, timing) not in self._cuts:
            if (pattern, start, stop) not in self._clipped:
                self._clipped[pattern, start, stop] = _clip(pattern, start, stop)
            clipped = self._clipped[pattern, start, stop]
            self._cuts[stream.name, pattern, timing] = self._take(stream, clipped, timing)
        found = self._tracks[stream.name, track, timing] = (
            extents,
            self._cuts[stream.name, pattern, timing],
        )
        return found

    def _window(self, stream: Stream, calendar: Calendar) -> tuple[int, int]:
        if (stream.name, calendar) not in self._windows:
            low, high = self._bounds(calendar)
            window = stream.first_from((low, -math.inf)), stream.first_from((high, math.inf))
            self._windows[stream.name, calendar] = window
        return self._windows[stream.name, calendar]

    def _take(self, stream: Stream, clipped: Clipped, timing: Timing) -> Cut:
        if not clipped.rows:
            return Cut(b"", 0, 0, 0)
        if clipped.rows == stream.last and (whole := self._whole.get((stream.name, timing))):
            return Cut(clipped.slices, clipped.rows, self.place_of(whole), 0)
        if (stream.name, clipped.steps, timing) not in self._choices:
            check_size(clipped.rows, self._most_fields)
            self._choices[stream.name, clipped.steps, timing] = self._choose(
                stream, clipped, timing
            )
        taken, *timelines = self._choices[stream.name, clipped.steps, timing]
        if taken is None:
            return Cut(clipped.slices, clipped.rows, *timelines)
        if not len(taken):
            return Cut(b"", 0, *timelines)
        slices = table_of(clipped.slices)
        held = slices[slices[:, ROW].searchsorted(taken, "right") - 1]
        extent, offset = held[:, VOLUME], held[:, POSITION] + taken - held[:, ROW]
        slices = gather(FieldList(extent, extent, offset, np.arange(len(taken))))
        return Cut(slices.tobytes(), len(taken), *timelines)

    def _choose(self, stream: Stream, clipped: Clipped, timing: Timing) -> Choice:
        start, count, gap, *others = memoryview(clipped.steps).cast("q")[:4]
        beat = None if others or gap != 1 else stream.live_beat(start, start + count - 1)
        if beat and self._request.takes_all(timing, beat):  # the usual case
            return Choice(None, self.place_of(beat.pack()), 0)
        first, counts, spacing = table_of(clipped.steps, 3).T
        sequences = first.repeat(counts) + ramps(counts) * spacing.repeat(counts)
        moments = stream.moments(sequences)
        asked, live = self._request.mask(timing, moments), stream.are_live(sequences)
        if asked is None and live.all():
            return Choice(None, self.place_of(moments.pack()), 0)
        taken = np.flatnonzero(live if asked is None else live & asked)
        expired = moments[~live if asked is None else asked & ~live]
        return Choice(taken, self.place_of(moments[taken].pack()), self.place_of(expired.pack()))

    def place_of(self, packed: bytes) -> int:
        """The place of these moments in `timelines`, to which they are added if they are new."""
        if packed not in self._places:
            self._places[packed] = len(self.timelines)
            self.timelines.append(packed)
        return self._places[packed]


def _clip(pattern: bytes, start: int, stop: int) -> Clipped:
    extents = table_of(pattern, IN_VOLUME)
    first, length, spacing = extents[:, FIRST], extents[:, LENGTH], extents[:, SPACING]
    skipped, end = np.minimum(np.maximum(-((first - [[start], [stop]]) // spacing), 0), length)
    number = np.flatnonzero(end > skipped)
    if not len(number):
        return Clipped(b"", 0, b"")
    skipped, counts, spacing = skipped[number], (end - skipped)[number], spacing[number]
    first, rows, ones = first[number] + skipped * spacing, counts.cumsum(), np.ones_like(number)
    slices = np.array([number, ones, skipped, counts, ones, rows - counts]).T
    # An extent of one step has no spacing of its own.
    gap = spacing[0] if counts[0] > 1 or len(number) == 1 else first[1] - first[0]
    even = (first == first[0] + (rows - counts) * gap) & ((spacing == gap) | (counts == 1))
    steps = np.array([first[0], rows[-1], gap] if even.all() else [first, counts, spacing]).T
    return Clipped(slices.tobytes(), int(rows[-1]), steps.tobytes())
