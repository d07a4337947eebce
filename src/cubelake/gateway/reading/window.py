"""How many batches a long answer may have on their way from one site."""

from cubelake.runtime import runtime

FIRST_WINDOW = 4  # An answer of no more batches is a short one.
WIDEST_WINDOW = 10
UNHURRIED = 0.45  # seconds that a short answer's batch may take before long answers give way
HALF_LIFE = 5.0  # of what a batch showed, when no other follows
NEWEST_SHARE = 0.1


class Window:
    """A full link is shared by the batches on it, so short answers gain what long ones hold back.

    It goes by the harm done, so a long answer that is alone on a slow path keeps its width.
    """

    def __init__(self) -> None:
        self._took = 0.0
        self._noted = runtime().monotonic()

    def note_short_answer(self, batch_seconds: float) -> None:
        took = self._recent()
        self._took, self._noted = (
            took + NEWEST_SHARE * (batch_seconds - took),
            runtime().monotonic(),
        )

    def width(self) -> int:
        return max(1, round(WIDEST_WINDOW * (UNHURRIED / max(self._recent(), UNHURRIED)) ** 2))

    def _recent(self) -> float:
        return float(self._took * 0.5 ** ((runtime().monotonic() - self._noted) / HALF_LIFE))
