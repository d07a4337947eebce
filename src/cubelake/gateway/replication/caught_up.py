"""The time before which a mirror has copied all that its sources acknowledged. No I/O."""

import math
from collections.abc import Iterable

CLOCK_SLACK = 2.0  # seconds


class CaughtUp:
    """A released field may have moved to a source that was asked before the field got there.

    So after one source has told of a release, the time waits until the others are asked again.
    Passes are ordered by the monotonic clock.
    """

    def __init__(self, sites: Iterable[str]) -> None:
        self._earliest: tuple[float, float] | None = None
        self._needed = dict.fromkeys(sites, -math.inf)  # the earliest beginning that will do
        # For each source whose last whole pass will do: its beginning, by both clocks.
        self._asked_at: dict[str, tuple[float, float]] = {}

    def time(self, monotonic: float, now: float) -> float | None:
        """If the site's clock has been put back since, the time goes back with it."""
        if not self._earliest:
            return None
        began, asked_at = self._earliest
        by_this_clock = now - (monotonic - began)
        return by_this_clock if asked_at > by_this_clock + CLOCK_SLACK else asked_at

    def note_release(self, site: str, heard: float) -> None:
        for other in self._needed.keys() - {site}:
            self._needed[other] = heard
            self._asked_at.pop(other, None)

    def note_whole_pass(self, site: str, began: float, asked_at: float) -> None:
        if began >= self._needed[site]:
            self._asked_at[site] = began, asked_at
        if len(self._asked_at) == len(self._needed):
            self._earliest = min(self._asked_at.values())
