"""A figure that fades unless it is renewed."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class Decaying:
    half_life: float
    _value: float = 0.0
    _since: float = -math.inf

    def at(self, now: float) -> float:
        return self._value * math.exp2((self._since - now) / self.half_life)

    def set(self, value: float, now: float) -> None:
        self._value, self._since = value, now
