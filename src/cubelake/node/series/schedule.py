"""When each changed slot is worth building. Time is passed in, and nothing here touches a disk."""

from dataclasses import dataclass

from cubelake.node.series.segment import SEGMENT_STEPS, Slot

SETTLE = 0.5  # seconds for late appends to land in a slot that the stream has left
IDLE = 2.0  # doubles with each build of a tail, so that a slow stream soon stops causing them
LONGEST_WAIT = 60.0  # for a tail that is never idle, once it has grown enough
ENOUGH_STEPS = 128
ENOUGH_GROWTH = 3  # times the steps of its last build


@dataclass(slots=True)
class Change:
    began: float
    due: float
    steps: int = 0
    is_last: bool = False


class Schedule:
    def __init__(self) -> None:
        self._changes: dict[Slot, Change] = {}
        self._tails: dict[Slot, tuple[int, int]] = {}  # builds so far, and steps in the last

    def __len__(self) -> int:
        return len(self._changes)

    def grew(self, slot: Slot, steps: int, now: float, *, to_its_end: bool) -> None:
        builds, built_steps = self._tails.get(slot, (0, 0))
        change = self._changes.setdefault(slot, Change(now, now))
        change.steps += steps
        change.is_last |= to_its_end
        change.due = now + (SETTLE if change.is_last else IDLE * 2**builds)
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
        builds, _ = self._tails.pop(slot, (0, 0))
        if steps < SEGMENT_STEPS:
            self._tails[slot] = builds + 1, steps

    def forget(self, volume: int) -> None:
        self._changes = {s: one for s, one in self._changes.items() if s.volume != volume}
        self._tails = {s: one for s, one in self._tails.items() if s.volume != volume}
