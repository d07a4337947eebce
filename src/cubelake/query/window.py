"""What a request asks of valid time, whichever runs and steps hold it."""

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.model.caching import cached_property
from cubelake.model.dating import Dating
from cubelake.model.moments import Moments, iso_time
from cubelake.query.parse.spelling import DAY, FIRST_DAY, LAST_DAY

OPEN = ".."
EARLIEST, LATEST = FIRST_DAY * DAY, (LAST_DAY + 1) * DAY - 1  # stand for open ends
CALENDAR_SLACK = 62 * DAY  # by which months can bend the distance from a base to a valid time


class Window(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """In seconds since 1970. An instant is a span whose ends are equal."""

    spans: tuple[tuple[int, int], ...]  # ascending and disjoint, with both ends included

    @property
    def bounds(self) -> tuple[int, int]:
        return self.spans[0][0], self.spans[-1][1]

    @property
    def is_closed(self) -> bool:
        return self.bounds[0] > EARLIEST and self.bounds[1] < LATEST

    @property
    def instants(self) -> list[int]:
        return [first for first, last in self.spans if first == last]

    def contains(self, times: Ints) -> Flags:
        return np.searchsorted(self._edges, times, "right") % 2 == 1

    def base_spans(self, dating: Dating, leads: Ints) -> list[tuple[int, int]]:
        """Only runs with a base in these can reach into the window, by any of their `leads`."""
        if dating.run_day is not None or not len(leads):
            return [(EARLIEST, LATEST)]
        ends = leads[[0, -1]]
        near, far = dating.valid_times(Moments(np.zeros_like(ends), ends)).tolist()
        slack = 0 if dating.is_plain else CALENDAR_SLACK
        return [
            (max(first - far - slack, EARLIEST), min(last - near + slack, LATEST))
            for first, last in self.spans
        ]

    def text(self) -> str:
        return "/".join("/to/".join(map(time_text, dict.fromkeys(span))) for span in self.spans)

    @cached_property
    def _edges(self) -> Ints:
        return (np.array(self.spans, np.int64).reshape(-1, 2) + np.array([0, 1])).ravel()


def time_text(seconds: int) -> str:
    return OPEN if seconds in (EARLIEST, LATEST) else iso_time(seconds)
