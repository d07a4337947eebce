"""When each changed slot is worth building. Time is passed in, and nothing here touches a disk."""

from dataclasses import dataclass

from cubelake.node.series.segment import SEGMENT_STEPS, Slot

SETTLE = 0.5  # seconds for late appends to land in a slot that the stream has left
IDLE = 2.0  # doubles with each build of a tail, so that a slow stream soon stops causing them
LONGEST_WAIT = 60.0  # for a tail that is never idle, once it has grown enough
ENOUGH_STEPS = 128
ENOUGH_GROWTH = 3  # times the steps of its last build
LONGEST_PACE = 1800.0  # a slower stream's builds are too rare to matter


@dataclass(slots=True)
class Change:
    began: float
    due: float
    steps: int = 0
    is_last: bool = False


class Schedule:
    def __init__(self) -> None:
        self._changes: dict[Slot, Change] = {}
        # By volume: builds so far, and steps in the last.
        self._tails: dict[int, dict[Slot, tuple[int, int]]] = {}
        # By volume, for large fields: when the last came, and the longest of the recent gaps.
        self._paces: dict[int, dict[Slot, tuple[float, float]]] = {}

    def __len__(self) -> int:
        return len(self._changes)

    def grew(
        self, slot: Slot, steps: int, now: float, *, to_its_end: bool, large: bool = False
    ) -> None:
        """A tail of large fields is too dear to build between two steps of its stream."""
        builds, built_steps = self._tails.get(slot.volume, {}).get(slot, (0, 0))
        change = self._changes.setdefault(slot, Change(now, now))
        change.steps += steps
        change.is_last |= to_its_end
        idle = max(IDLE * 2**builds, 2 * self._pace(slot, now) if large else 0)
        change.due = now + (SETTLE if change.is_last else idle)
        if change.steps >= max(ENOUGH_STEPS, ENOUGH_GROWTH * built_steps):
            change.due = min(change.due, change.began + LONGEST_WAIT)

    def ask(self, slot: Slot, now: float, *, urgently: bool = False) -> None:
        """Unless urgent, a slot that is waiting for its stream goes on waiting."""
        if urgently or slot not in self._changes:
            self._changes[slot] = Change(now, now)

    def due(self, now: float) -> list[Slot]:
        return [slot for slot, change in self._changes.items() if change.due <= now]

    def take(self, slot: Slot) -> None:
        self._changes.pop(slot, None)

    def built(self, slot: Slot, steps: int) -> None:
        tails = self._tails.setdefault(slot.volume, {})
        builds, _ = tails.pop(slot, (0, 0))
        if steps < SEGMENT_STEPS:
            tails[slot] = builds + 1, steps

    def forget(self, volume: int) -> None:
        self._changes = {s: one for s, one in self._changes.items() if s.volume != volume}
        self._tails.pop(volume, None)
        self._paces.pop(volume, None)

    def _pace(self, slot: Slot, now: float) -> float:
        paces = self._paces.setdefault(slot.volume, {})
        last, pace = paces.get(slot, (now, 0.0))
        pace = min(max(now - last, 0.8 * pace), LONGEST_PACE)
        paces[slot] = now, pace
        return pace
