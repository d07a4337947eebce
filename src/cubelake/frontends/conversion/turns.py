"""Whose job gets a worker next. No I/O."""

from collections import Counter, deque
from dataclasses import dataclass
from typing import Generic, TypeVar

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class Turn(Generic[T]):
    subject: str
    large: bool
    waiter: T


class Turns(Generic[T]):
    """Large jobs get half of the workers at most, and one for each subject.

    No subject gets every worker, since a small answer can still take long. Among those that
    may start, the subject with the fewest running goes first, then the one served longest ago.
    """

    def __init__(self, workers: int) -> None:
        self._workers = max(2, workers)
        self._waiting: dict[tuple[str, bool], deque[Turn[T]]] = {}  # served longest ago first
        self._running: set[Turn[T]] = set()

    def join(self, turn: Turn[T]) -> None:
        self._waiting.setdefault((turn.subject, turn.large), deque()).append(turn)

    def leave(self, turn: Turn[T]) -> None:
        if turn in self._running:
            self._running.remove(turn)
            return
        line = self._waiting[turn.subject, turn.large]
        line.remove(turn)
        if not line:
            del self._waiting[turn.subject, turn.large]

    def start(self) -> list[Turn[T]]:
        """The turns that begin now."""
        return list(iter(self._next, None))

    def _next(self) -> Turn[T] | None:
        if len(self._running) >= self._workers:
            return None
        running = Counter(turn.subject for turn in self._running)
        busy_large = {turn.subject for turn in self._running if turn.large}
        room = len(busy_large) < self._workers // 2
        ready = [
            (subject, large)
            for subject, large in self._waiting
            if running[subject] < self._workers - 1
            and (not large or (room and subject not in busy_large))
        ]
        if not ready:
            return None
        chosen = min(ready, key=lambda line: running[line[0]])
        line = self._waiting.pop(chosen)
        self._running.add(turn := line.popleft())
        if line:
            self._waiting[chosen] = line
        return turn
