"""Tells a burst, which may wait, from an overload, which only refusing can end.

journal/overload.md has the trials behind these rules.
"""

import contextlib
import math
from collections import deque
from collections.abc import Iterable, Iterator

from cubelake.runtime import runtime

BURST, CALM = 1.0, 3.0  # seconds
SHORT_LINE = 8


class Spell:
    """A trouble that keeps coming back. It is over once it has stayed away for a while."""

    def __init__(self) -> None:
        self._began = self._last = -math.inf

    def note(self) -> None:
        if (now := runtime().monotonic()) - self._last > CALM:
            self._began = now
        self._last = now

    def lasts(self) -> bool:
        return runtime().monotonic() - self._last <= CALM and self._last - self._began > BURST


class Door:
    """Keeps a queue so short that it is served within `patience` seconds, except in a burst."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._came, self._served = deque[float](), deque[float]()  # when, of late
        self._too_long = Spell()

    def note_served(self) -> None:
        self._note(self._served)

    def lets_in(self, waiting: int) -> bool:
        self._note(self._came)
        if waiting < self._room():
            return True
        self._too_long.note()
        return not self._too_long.lasts()

    def excess(self, waiting: int) -> int:
        """Once it is shut: how many were let in as a burst that has proved to be an overload."""
        room = self._room()
        return waiting - room if self._lately(self._came) > room and waiting > 2 * room else 0

    def _room(self) -> int:
        return max(SHORT_LINE, self._lately(self._served))

    def _note(self, times: deque[float]) -> None:
        times.append(runtime().monotonic())
        self._lately(times)

    def _lately(self, times: deque[float]) -> int:
        since = runtime().monotonic() - self._patience
        while times and times[0] < since:
            times.popleft()
        return len(times)


class Backlog:
    """Work that is under way, and when each piece is due.

    One analyst's may be slow for reasons of its own. If that of a crowd is overdue, and that
    lasts, whatever does the work is behind, and catches up only if it is given no more.
    """

    def __init__(self) -> None:
        self._due: dict[object, tuple[float, str]] = {}
        self._behind = Spell()

    @contextlib.contextmanager
    def awaiting(self, analyst: str, seconds: float) -> Iterator[None]:
        self._due[piece := object()] = runtime().monotonic() + seconds, analyst
        try:
            yield
        finally:
            del self._due[piece]

    def overdue(self) -> set[str]:
        """The analysts whose work is."""
        now = runtime().monotonic()
        return {analyst for due, analyst in self._due.values() if due < now}

    def is_behind(self, crowd: int, elsewhere: Iterable[str] = ()) -> bool:
        """`elsewhere`: those whose work others see overdue. That counts only if some here is."""
        if not (here := self.overdue()) or len(here.union(elsewhere)) < crowd:
            return False
        self._behind.note()
        return self._behind.lasts()
