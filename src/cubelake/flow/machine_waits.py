"""Tells slow machines from a busy site, by how long each machine takes for a small call.

A wait is slow if it is several times that at the site's median machine. Only then do the others
have the room to rebuild what is waited for. See journal/one-slow-machine.md.
"""

import math
import statistics
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from cubelake.flow.decay import Decaying
from cubelake.flow.hedging import LEAST_DELAY
from cubelake.runtime import runtime

SLOWER = 4
WEIGHT, HALF_LIFE = 0.1, 1.0  # of a call, in its machine's mean
# A machine that is late for less of its time only has stalls, which end before going round it pays.
LATE_SHARE, SHARE_SPAN = 0.5, 2.0  # of about so many seconds in which it was called
LONGEST_GAP = 0.2  # seconds before a call, for which that speaks too
JUDGE_EVERY = 0.02  # seconds
IN_USE_FOR = 3.0  # seconds from a machine's last call


@dataclass(slots=True)
class _Machine:
    calls: dict[Hashable, float] = field(default_factory=dict)  # when each is due, oldest first
    took: Decaying = field(default_factory=lambda: Decaying(HALF_LIFE))
    late_share: float = 0.0
    ended: float = -math.inf  # its last call

    def wait(self, now: float) -> float:
        return max(self.took.at(now), now - next(iter(self.calls.values()), now))


class MachineWaits:
    """As one gateway sees them."""

    def __init__(self, count_machines: Callable[[], int]) -> None:
        self._count_machines = count_machines
        self._machines: dict[str, _Machine] = {}
        self._slow, self._judged = frozenset[str](), -math.inf

    def begin(self, name: str, call: Hashable, work: float) -> None:
        """Its wait counts only after the seconds of `work`, which any machine would take."""
        machine = self._machines.get(name) or self._machines.setdefault(name, _Machine())
        machine.calls[call] = runtime().monotonic() + work

    def end(self, name: str, call: Hashable, *, finished: bool) -> None:
        """One that was given up would have taken longer still."""
        machine, now = self._machines.get(name), runtime().monotonic()
        if not (machine and call in machine.calls):
            return
        took, before = max(0.0, now - machine.calls.pop(call)), machine.took.at(now)
        if finished or took > before:
            machine.took.set(before + WEIGHT * (took - before), now)
        if (is_late := took > LEAST_DELAY) or finished:
            weight = -math.expm1(-min(now - machine.ended, took + LONGEST_GAP) / SHARE_SPAN)
            machine.late_share += weight * (is_late - machine.late_share)
        machine.ended = now

    def usual(self) -> float:
        """What most machines, and at least two, have lately taken. Idle ones have room."""
        now, rank = runtime().monotonic(), max(1, self._count_machines() // 2)
        waits = sorted((one.took.at(now) for one in self._machines.values()), reverse=True)
        return waits[rank] if rank < len(waits) else 0.0

    def of_those_in_use(self) -> float:
        """Their median, with calls that are still waiting. Nothing may be wanted of the idle."""
        now = runtime().monotonic()
        used = (one for one in self._machines.values() if one.calls or now - one.ended < IN_USE_FOR)
        return statistics.median_high([one.wait(now) for one in used] or [0.0])

    def slow(self) -> frozenset[str]:
        """A machine's mean fades while it gets no calls, so it is soon tried again."""
        if (now := runtime().monotonic()) >= self._judged + JUDGE_EVERY:
            limit, self._judged = LEAST_DELAY + SLOWER * self.usual(), now
            self._slow = frozenset(
                name
                for name, one in self._machines.items()
                if one.late_share > LATE_SHARE and one.took.at(now) > limit
            )
        return self._slow
