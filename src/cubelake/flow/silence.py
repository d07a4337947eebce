"""Tells a machine that has fallen silent from a site that is busy.

A busy machine answers late, but it answers. One that is paused or cut off answers nothing, and
going round it adds no load that waiting would have saved. See journal/bugs/1640.
"""

from collections import Counter

from cubelake.flow.stragglers import MOST_LATE
from cubelake.runtime import runtime

SILENT_AFTER = 0.35  # seconds. A shorter stall ends before going round it pays.


class Silences:
    """By the small calls that one process makes of other machines."""

    def __init__(self) -> None:
        self._waiting = Counter[str]()
        self._since: dict[str, float] = {}  # when each last answered, or was next called

    def begin(self, machine: str) -> None:
        self._waiting[machine] += 1
        self._since.setdefault(machine, runtime().monotonic())

    def end(self, machine: str, *, answered: bool) -> None:
        """A call that is given up ends no silence."""
        self._waiting[machine] -= 1
        if answered and self._waiting[machine]:
            self._since[machine] = runtime().monotonic()
        elif answered:
            del self._since[machine]

    def is_silent(self, machine: str) -> bool:
        """If many seem so, the site is busy, or this process is."""
        before = runtime().monotonic() - SILENT_AFTER
        silent = [
            one for one, since in self._since.items() if self._waiting[one] and since < before
        ]
        return machine in silent and len(silent) <= MOST_LATE
