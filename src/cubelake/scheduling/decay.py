"""A figure that fades unless it is renewed."""

import math
from dataclasses import dataclass

from cubelake.runtime import runtime


@dataclass(slots=True)
class Decaying:
    half_life: float
    _value: float = 0.0
    _since: float = -math.inf

    def at(self, now: float) -> float:
        return self._value * math.exp2((self._since - now) / self.half_life)

    def set(self, value: float, now: float) -> None:
        self._value, self._since = value, now


class RecentWait:
    """The mean of the last few waits, which fades once there are no more."""

    WEIGHT, HALF_LIFE = 0.3, 1.0

    def __init__(self) -> None:
        self._mean = Decaying(self.HALF_LIFE)

    def seconds(self) -> float:
        return self._mean.at(runtime().monotonic())

    def note(self, wait: float) -> None:
        before = self._mean.at(now := runtime().monotonic())
        self._mean.set(before + self.WEIGHT * (max(0.0, wait) - before), now)
