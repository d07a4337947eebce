"""Start-time fair queueing: a few turns at once, and next is whoever has had the least."""

import asyncio
import contextlib
import heapq
import itertools
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any


@dataclass(slots=True, eq=False)
class _Line:
    """One subject's turns."""

    waiting: deque["Turn"] = field(default_factory=deque)
    running: int = 0  # by weight
    present: int = 0  # by weight, waiting or running
    served_until: float = 0.0  # in cost
    listed: bool = False  # in the queue's heap


class Turn:
    """Wait for it and end it, or use it with `async with`. Ending it twice is harmless."""

    __slots__ = ("_queue", "called", "ended", "finish", "start", "started", "subject", "weight")

    def __init__(
        self, queue: "FairQueue", subject: str, start: float, finish: float, weight: int
    ) -> None:
        self.subject, self.start, self.finish, self.weight = subject, start, finish, weight
        self.started = self.ended = False
        self._queue = queue
        self.called: Any = None  # an event, once somebody waits

    async def wait(self) -> None:
        if not self.started:
            self.called = self.called or asyncio.Event()
            await self.called.wait()

    def begin(self) -> None:
        self.started = True
        if self.called:
            self.called.set()

    def dismiss(self) -> None:
        """Unless it has started, it never will, and its wait ends."""
        if not self.started:
            self.end()
            if self.called:
                self.called.set()

    def end(self) -> None:
        if not self.ended:
            self.ended = True
            self._queue.leave(self)

    @contextlib.contextmanager
    def for_at_most(self, seconds: float) -> Iterator[None]:
        """The turn then ends, though its work goes on."""
        lapse = asyncio.get_running_loop().call_later(seconds, self.end)
        try:
            yield
        finally:
            lapse.cancel()

    async def __aenter__(self) -> "Turn":
        try:
            await self.wait()
        except BaseException:
            self.end()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self.end()


class FairQueue:
    """Runs `turns` at once, and `each` for one subject. A heavy turn counts as several.

    A newcomer starts at the clock, which moves with every turn that is served. So newcomers pass
    a waiting turn only until each subject present could have had as much as it costs.
    """

    def __init__(self, turns: int, each: float = math.inf) -> None:
        self.present = 0  # by weight, waiting or running
        self._turns = self._free = turns
        self.each = each
        self._clock = 0.0  # in cost: what a subject that was always present would have had
        self._lines: dict[str, _Line] = {}
        self._next: list[tuple[float, int, _Line]] = []  # lines whose first may start
        self._order = itertools.count()

    @property
    def has_room(self) -> bool:
        return self._free > 0

    @property
    def waiting(self) -> int:
        return self.present - (self._turns - self._free)

    def resize(self, turns: int) -> None:
        """Those that are running go on."""
        self._free += turns - self._turns
        self._turns = turns
        self._start_next()

    def present_of(self, subject: str) -> int:
        line = self._lines.get(subject)
        return line.present if line else 0

    def turn(self, subject: str, cost: float = 1.0, weight: int = 1) -> Turn:
        line = self._lines.get(subject) or self._lines.setdefault(subject, _Line())
        start = max(self._clock, line.served_until)
        line.served_until = start + cost
        turn = Turn(self, subject, start, start + cost, weight)
        line.present += weight
        self.present += weight
        if self._next or line.waiting or self._free <= 0 or line.running >= self.each:
            line.waiting.append(turn)
            self._advance(line)
        else:
            self._start(turn, line)
        return turn

    def leave(self, turn: Turn) -> None:
        line = self._lines[turn.subject]
        if turn.started:
            line.running -= turn.weight
            self._free += turn.weight
            self._clock += (turn.finish - turn.start) / len(self._lines)
        else:
            line.waiting.remove(turn)
        line.present -= turn.weight
        self.present -= turn.weight
        if not line.present:
            del self._lines[turn.subject]
        if self._next or line.waiting:
            self._advance(line)

    def _advance(self, changed: _Line) -> None:
        self._list(changed)
        self._start_next()

    def _start_next(self) -> None:
        while self._free > 0 and self._next:
            line = heapq.heappop(self._next)[2]
            line.listed = False
            if line.waiting:
                self._start(line.waiting.popleft(), line)
                self._list(line)

    def _start(self, turn: Turn, line: _Line) -> None:
        line.running += turn.weight
        self._free -= turn.weight
        self._clock = max(self._clock, turn.start)
        turn.begin()

    def _list(self, line: _Line) -> None:
        if line.waiting and line.running < self.each and not line.listed:
            line.listed = True
            heapq.heappush(self._next, (line.waiting[0].finish, next(self._order), line))
