"""Sends writers of large steps from a busy gateway to a lighter one."""

import math
from collections.abc import Mapping

from cubelake.runtime import runtime
from cubelake.scheduling.decay import Decaying

MEMORY = 15.0  # seconds over which the rate is averaged
PAUSE = 10.0  # between two writers sent away, so that the first shows in the rates
LARGE_STEP = 16 << 20
MARGIN, MARGIN_RATE = 1.2, 10e6  # A move costs a volume, so it must gain this much.


class Intake:
    """The bytes that uploads bring to this gateway."""

    def __init__(self) -> None:
        self.total = 0
        self._rate = Decaying(MEMORY * math.log(2))
        self._advised = -math.inf

    def rate(self) -> float:
        return self._rate.at(runtime().monotonic())

    def count(self, size: int) -> None:
        self.total += size
        self._rate.set(self.rate() + size / MEMORY, runtime().monotonic())

    def lighter(self, step: int, meanwhile: int, rates: Mapping[str, float]) -> str | None:
        """A gateway that is less busy than this one would be without the step's writer.

        `meanwhile` is what all uploads brought while the step's bytes came.
        """
        if step < LARGE_STEP or runtime().monotonic() - self._advised < PAUSE:
            return None
        others = max(0.0, 1 - step / meanwhile)
        rest = self.rate() * others
        choices = [url for url, rate in rates.items() if MARGIN * rate + MARGIN_RATE < rest]
        if not choices:
            return None
        self._rate.set(rest, runtime().monotonic())
        self._advised = runtime().monotonic()
        return runtime().random.choice(choices)  # Busy gateways would all choose the lightest.
