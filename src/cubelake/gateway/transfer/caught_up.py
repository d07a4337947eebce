"""The time before which a mirror has copied all that its sources acknowledged. No I/O."""

import math
from collections.abc import Iterable


class CaughtUp:
    """A released field may have moved to a source that was asked before the field got there.

    So after one source has told of a release, the time waits until the others are asked again.
    Passes are ordered by the monotonic clock.
    """

    def __init__(self, sites: Iterable[str]) -> None:
        self.time: float | None = None
        self._needed = dict.fromkeys(sites, -math.inf)  # the earliest beginning that will do
        self._asked_at: dict[str, float] = {}  # of each source whose last whole pass will do

    def note_release(self, site: str, heard: float) -> None:
        for other in self._needed.keys() - {site}:
            self._needed[other] = heard
            self._asked_at.pop(other, None)

    def note_whole_pass(self, site: str, began: float, asked_at: float) -> None:
        if began >= self._needed[site]:
            self._asked_at[site] = asked_at
        if len(self._asked_at) == len(self._needed):
            self.time = min(self._asked_at.values())
