"""How many batches a long answer may have on their way from one site."""

from cubelake.runtime import runtime
from cubelake.scheduling.decay import Decaying

USUAL_WINDOW, WIDEST_WINDOW = 10, 32
UNHURRIED = 0.45  # seconds that a short answer's batch may take before long answers give way
HALF_LIFE = 5.0  # of what a batch showed, when no other follows
NEWEST_SHARE = 0.3


class LinkWindow:
    """A full link is shared by the batches on it, so short answers gain what long ones hold back.

    It goes by the harm done, so a long answer that is alone on a slow path keeps the usual
    width. Beyond that, the window opens only while all batches cross quickly.
    """

    def __init__(self) -> None:
        self._took = Decaying(HALF_LIFE)
        self._widest = WIDEST_WINDOW

    def note(self, batch_seconds: float, *, is_short: bool) -> None:
        step = 1 if batch_seconds <= UNHURRIED else -1
        self._widest = min(max(self._widest + step, USUAL_WINDOW), WIDEST_WINDOW)
        if is_short:
            took = self._took.at(now := runtime().monotonic())
            self._took.set(took + NEWEST_SHARE * (batch_seconds - took), now)

    def width(self) -> int:
        if (took := self._took.at(runtime().monotonic())) <= UNHURRIED:
            return self._widest
        return max(1, round(USUAL_WINDOW * (UNHURRIED / took) ** 2))
