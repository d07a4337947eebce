"""Tells a node that is slow from a site that is busy.

Going round a shard's node makes up to ten others each do its work. That helps if it is ill, and
makes a busy site busier. So only one node's late disks are gone round, while the rest keep up.
"""

from collections.abc import Callable, Hashable
from typing import Generic, NamedTuple, TypeVar

K = TypeVar("K", bound=Hashable)
LATE_CALLS = 3
MOST_LATE = 2  # nodes. With more, the site is busy.
LONGEST_REST = 32.0


class Streak(NamedTuple):
    late: int = 0  # calls, each begun after the last had ended. One that is on time halves it.
    ended: float = 0.0

    def holds(self, now: float) -> bool:
        """For a second, and twice as long each time that another try is late too."""
        rest = min(LONGEST_REST, 2.0 ** min(self.late - LATE_CALLS, 8))
        return self.late >= LATE_CALLS and now < self.ended + rest


ON_TIME = Streak()


class Stragglers(Generic[K]):
    def __init__(self, node_of: Callable[[K], Hashable] = lambda disk: disk) -> None:
        self._node_of = node_of
        self._streaks: dict[K, Streak] = {}

    def note(self, disk: K, began: float, now: float, limit: float, *, finished: bool) -> None:
        """A call that was given up within its limit says nothing, nor one that came close."""
        streak = self._streaks.get(disk, ON_TIME)
        if now - began > limit:
            if began >= streak.ended:
                self._streaks[disk] = Streak(streak.late + 1, now)
        elif finished and now - began < limit / 3 and streak.late:
            self._streaks[disk] = Streak(streak.late // 2, streak.ended)
            if streak.late == 1:  # so that asking for the worst of a healthy site costs nothing
                del self._streaks[disk]

    def worst(self, now: float) -> list[K]:
        """The disks to go round."""
        late: dict[Hashable, list[K]] = {}
        for disk, streak in self._streaks.items():
            if streak.holds(now):
                late.setdefault(self._node_of(disk), []).append(disk)
        return next(iter(late.values())) if 0 < len(late) <= MOST_LATE else []
