"""Tells a burst, which may wait, from an overload, which only refusing can end.

journal/overload.md has the trials behind these rules.
"""

import math
from collections import deque

BURST, CALM = 1.0, 3.0  # seconds
SHORT_LINE = 8


class Spell:
    """A trouble that keeps coming back. It is over once it has stayed away for a while."""

    def __init__(self) -> None:
        self._began = self._last = -math.inf

    def note(self, now: float) -> None:
        if now - self._last > CALM:
            self._began = now
        self._last = now

    def lasts(self, now: float) -> bool:
        return now - self._last <= CALM and self._last - self._began > BURST


class Door:
    """Keeps a queue so short that it is served within `patience` seconds, except in a burst."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._served: deque[float] = deque()  # when, of late
        self._too_long = Spell()

    def note_served(self, now: float) -> None:
        self._served.append(now)
        self._served_lately(now)

    def lets_in(self, waiting: int, now: float) -> bool:
        if waiting < max(SHORT_LINE, self._served_lately(now)):
            return True
        self._too_long.note(now)
        return not self._too_long.lasts(now)

    def _served_lately(self, now: float) -> int:
        while self._served and self._served[0] < now - self._patience:
            self._served.popleft()
        return len(self._served)
