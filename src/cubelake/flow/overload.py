"""Tells a burst, which may wait, from an overload, which only refusing can end.

journal/overload.md has the trials behind these rules.
"""

import contextlib
import math
import random
import statistics
from collections import deque
from collections.abc import Iterable, Iterator

from cubelake.errors import Overloaded
from cubelake.runtime import runtime

BURST, CALM = 1.0, 3.0  # seconds
SHORT_LINE = 8
FEW = 6  # requests at once, which is more than one analyst can have
QUICK, SLOWDOWN = 0.2, 1.5  # A slow request takes more seconds, and this multiple of the usual.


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

    def __init__(self, patience: float, short_line: int = SHORT_LINE) -> None:
        self._patience, self._short_line = patience, short_line
        self._came, self._served = deque[float](), deque[float]()  # when, of late
        self._too_long, self._lots = Spell(), random.Random(0)

    def note_served(self) -> None:
        self._note(self._served)

    def lets_in(self, waiting: int) -> bool:
        """In an overload the last place goes by lot, or regular arrivals could always miss it."""
        self._note(self._came)
        if waiting + (self._too_long.lasts() and self._lots.getrandbits(1)) < self._room():
            return True
        self._too_long.note()
        return not self._too_long.lasts()

    def excess(self, waiting: int) -> int:
        """Once it is shut: how many were let in as a burst that has proved to be an overload."""
        room = self._room()
        return waiting - room if self._lately(self._came) > room and waiting > 2 * room else 0

    def _room(self) -> int:
        return max(self._short_line, self._lately(self._served))

    def _note(self, times: deque[float]) -> None:
        times.append(runtime().monotonic())
        self._lately(times)

    def _lately(self, times: deque[float]) -> int:
        since = runtime().monotonic() - self._patience
        while times and times[0] < since:
            times.popleft()
        return len(times)


class Concurrency:
    """How many requests should run at once: fewer only if running in a crowd makes them slower."""

    def __init__(self, most: float) -> None:
        self.running, self.limit, self._most = 0, most, most
        self._uncrowded = deque([0.0], maxlen=15)  # the seconds of those that ran beside few

    @property
    def is_crowded(self) -> bool:
        return self.running > FEW

    def note(self, took: float, *, began_in_a_crowd: bool) -> None:
        if not (began_in_a_crowd or self.is_crowded):
            self._uncrowded.append(took)
        slow = max(QUICK, SLOWDOWN * statistics.median(self._uncrowded))
        if took <= slow or began_in_a_crowd:
            self.limit = min(max(self.limit + max(-1.0, 1 - took / slow), FEW), self._most)


class Restraint:
    """Limits the calls to a site from when it refuses one, until they have kept under the limit.

    A request that one site refuses has wasted the work of the others, so it is better not begun.
    """

    def __init__(self) -> None:
        self._calls, self._until = Concurrency(math.inf), -math.inf

    def is_in_force(self) -> bool:
        return runtime().monotonic() < self._until

    def is_idle(self) -> bool:
        return not self._calls.running

    def turns_away(self) -> bool:
        if is_full := self.is_in_force() and self._calls.running + 1 > self._calls.limit:
            self._until = runtime().monotonic() + CALM
        return is_full

    @contextlib.contextmanager
    def calling(self) -> Iterator[None]:
        calls, clock = self._calls, runtime().monotonic
        calls.running += 1
        began, began_in_a_crowd = clock(), calls.is_crowded
        try:
            yield
        except Overloaded:
            calls.limit, self._until = FEW, clock() + CALM
            raise
        else:
            calls.note(clock() - began, began_in_a_crowd=began_in_a_crowd)
        finally:
            calls.running -= 1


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
