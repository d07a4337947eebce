"""Which gateway a writer keeps to. Its steps then share volumes, so it moves seldom."""

from dataclasses import dataclass

FIRST_STAY, LONGEST_STAY = 4, 256  # steps


@dataclass
class Affinity:
    turn: int
    _stay: int = FIRST_STAY
    _steps_to_wait: int = 0

    def after_step(self, lighter: str | None, urls: list[str]) -> None:
        """Follows a gateway's advice, ever more slowly."""
        if self._steps_to_wait:
            self._steps_to_wait -= 1
        elif lighter in urls:
            self.turn = urls.index(lighter)
            self._steps_to_wait, self._stay = self._stay, min(2 * self._stay, LONGEST_STAY)
