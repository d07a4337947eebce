"""Notices that this gateway has not run for a while, and so cannot vouch for a SQLite catalog.

Its machine may have been restored with its memory, and the file with it. All that shows of that
is a leap of one of its clocks. etcd has a witness of its own: see supervisor/witness.py.
"""

import math

from cubelake.runtime import runtime

LOOK_EVERY = 1.0
LONGEST_GAP = 5.0  # seconds between two looks


class Stalls:
    def __init__(self) -> None:
        self._looked_at = runtime().monotonic(), runtime().wall_time()
        self._resumed_at = -math.inf

    def is_confirmed(self) -> bool:
        return False

    def may_have_restarted(self, since: float) -> bool:
        self._look()
        return self._resumed_at > since

    async def watch(self) -> None:
        self._look()

    def _look(self) -> None:
        before, self._looked_at = self._looked_at, (runtime().monotonic(), runtime().wall_time())
        if any(now - then > LONGEST_GAP for now, then in zip(self._looked_at, before, strict=True)):
            self._resumed_at = self._looked_at[0]
