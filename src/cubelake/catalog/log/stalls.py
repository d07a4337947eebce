"""Notices that this gateway has not run for a while, in which its catalog may have been set back.

Its machine may have been restored with its memory, and a SQLite file with it. All that shows of
that is a leap of one of its clocks. A short gap counts only if no node has kept running through
it, since one that did has heard from the other gateways how far the log had come.
"""

import math
from collections.abc import Callable

from cubelake.runtime import runtime

LOOK_EVERY = 0.25
SHORT_GAP, LONGEST_GAP = 1.0, 5.0  # seconds between two looks


class Stalls:
    def __init__(self, connected: Callable[[], set[int]]) -> None:
        """`connected` gives the incarnations of the nodes to which this gateway is connected."""
        self._connected = connected
        self._looked_at = runtime().monotonic(), runtime().wall_time()
        self._resumed_at = -math.inf
        self._seen: set[int] = set()  # those nodes, before the last short gap if one is recent
        self._watchful_until = -math.inf  # A broken connection takes a moment to show.

    def is_confirmed(self) -> bool:
        return False

    def may_have_restarted(self, since: float) -> bool:
        self._look()
        return self._resumed_at > since

    async def watch(self) -> None:
        self._look()
        if runtime().monotonic() > self._watchful_until:
            self._seen = self._connected()

    def _look(self) -> None:
        now, wall = runtime().monotonic(), runtime().wall_time()
        gap = max(now - self._looked_at[0], wall - self._looked_at[1])
        self._looked_at = now, wall
        if gap > SHORT_GAP:
            self._watchful_until = now + SHORT_GAP
        has_lost_all = now <= self._watchful_until and self._seen.isdisjoint(self._connected())
        if gap > LONGEST_GAP or has_lost_all:
            self._resumed_at, self._watchful_until = now, -math.inf
