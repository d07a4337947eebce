"""Spaces out the starts of a site's sealing jobs. Nothing here waits or calls.

All the lanes of a run fall due at the same step. Begun together, their jobs would take all of
every disk's time for a while, and then none for long. See journal/pacing-upkeep.md.
"""

import math
from collections.abc import Mapping

from cubelake.scheduling.decay import Decaying

HEADROOM = 1.5  # times the rate of ingest, so that a backlog shrinks
LEAST_SHARE = 1 / 40  # of what the site's disks can move, however little is ingested
HALF_LIFE = 600.0  # seconds, of the ingest that counts towards the rate
BURST = 5.0  # Jobs of so many seconds' worth may begin at once.


class SitePace:
    """Seals and merges each have the whole rate, so no seal waits for a long merge."""

    def __init__(self) -> None:
        self.bytes_a_second = math.inf
        self._ingested = Decaying(HALF_LIFE)
        self._written: dict[str, float] = {}
        self._ahead = {False: 0.0, True: 0.0}  # bytes begun that the rate has yet to cover
        self._now = 0.0

    def observe(self, now: float, written: Mapping[str, float], disk_speed: float) -> None:
        """`written` is each disk's share of the bytes ingested since it started.

        `disk_speed` is the bytes a second that one of them moves.
        """
        new, before = 0.0, self._written
        if written != before:
            new = sum(max(0, size - before.get(name, size)) for name, size in written.items())
            self._written = dict(written)
        self._ingested.set(ingested := self._ingested.at(now) + new, now)
        ingest = ingested * math.log(2) / HALF_LIFE
        self.bytes_a_second = max(HEADROOM * ingest, LEAST_SHARE * disk_speed * len(written))
        covered = self.bytes_a_second * (now - self._now)
        self._ahead = {kind: max(0.0, size - covered) for kind, size in self._ahead.items()}
        self._now = now

    def allows(self, *, by_copying: bool) -> bool:
        return self._ahead[by_copying] <= BURST * self.bytes_a_second

    def note_begun(self, size: int, *, by_copying: bool) -> None:
        self._ahead[by_copying] += size
