"""What a request asks of valid time, whichever runs and steps hold it."""

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.model.caching import cached_property
from cubelake.model.calendars import GREGORIAN, Calendar, calendar_at
from cubelake.model.dating import Dating
from cubelake.model.moments import Moments, iso_time
from cubelake.query.parse.spelling import DAY

OPEN = ".."
EARLIEST, LATEST = GREGORIAN.seconds
CALENDAR_SLACK = 62 * DAY  # by which months can bend the distance from a base to a valid time
Offsets = tuple[int, int]  # the fewest and the most seconds from a base to its valid times


class Window(msgspec.Struct, frozen=True, array_like=True, dict=True, omit_defaults=True):
    """In seconds of one calendar, whose first and last stand for open ends unless they are `meant`.

    An instant is a span whose ends are equal.
    """

    spans: tuple[tuple[int, int], ...]  # ascending and disjoint, with both ends included
    meant: tuple[int, ...] = ()  # those two seconds, if they were given as dates

    @classmethod
    def between(cls, first: int, last: int) -> "Window":
        """Closed, even in year 1."""
        limits = calendar_at(first).seconds
        return cls(((first, last),), tuple(end for end in limits if end in (first, last)))

    @property
    def open_ends(self) -> set[int]:
        return set(self.calendar.seconds).intersection(self.bounds).difference(self.meant)

    @property
    def bounds(self) -> tuple[int, int]:
        return self.spans[0][0], self.spans[-1][1]

    @property
    def calendar(self) -> Calendar:
        return calendar_at(self.spans[0][0])

    @property
    def is_closed(self) -> bool:
        return not self.open_ends

    @property
    def is_everything(self) -> bool:
        return self.spans == (self.calendar.seconds,) and not self.meant

    @property
    def is_empty(self) -> bool:
        return self.spans[0][0] > self.spans[0][1]

    @property
    def instants(self) -> list[int]:
        return [first for first, last in self.spans if first == last]

    def contains(self, times: Ints) -> Flags:
        return np.searchsorted(self._edges, times, "right") % 2 == 1

    def base_spans(self, dating: Dating, leads: Ints) -> list[tuple[int, int]]:
        """Only runs with a base in these can reach into the window, by any of their `leads`."""
        return self.bases_at(valid_offsets(dating, leads, self.calendar))

    def bases_at(self, offsets: Offsets) -> list[tuple[int, int]]:
        (earliest, latest), (near, far) = self.calendar.seconds, offsets
        return [
            (max(first - far, earliest), min(last - near, latest)) for first, last in self.spans
        ]

    def text(self) -> str:
        def spelled(seconds: int) -> str:
            return iso_time(seconds) if seconds in self.meant else time_text(seconds)

        return "/".join("/to/".join(map(spelled, dict.fromkeys(span))) for span in self.spans)

    @cached_property
    def _edges(self) -> Ints:
        return (np.array(self.spans, np.int64).reshape(-1, 2) + np.array([0, 1])).ravel()


def valid_offsets(dating: Dating, leads: Ints, calendar: Calendar) -> Offsets:
    if dating.run_day is not None or not len(leads):
        earliest, latest = calendar.seconds
        return earliest - latest, latest - earliest
    runs = np.full(2, calendar.origin * DAY)
    near, far = (dating.valid_times(Moments(runs, leads[[0, -1]])) - runs).tolist()
    slack = 0 if dating.is_plain else CALENDAR_SLACK
    return near - slack, far + slack


def time_text(seconds: int) -> str:
    return OPEN if seconds in calendar_at(seconds).seconds else iso_time(seconds)
