"""The three classes of request, and the waits that the design allows them."""

from typing import NamedTuple

MISSION_RATE = 50_000  # requests an hour


class RequestClass(NamedTuple):
    name: str
    cells: int
    share: float
    p99_at_mission_rate: float  # seconds
    p99_above: float

    def allowed_p99(self, rate: float) -> float:
        return self.p99_at_mission_rate if rate <= MISSION_RATE else self.p99_above


CLASSES = {
    kind.name: kind
    for kind in (
        RequestClass("point", 1, 90, 0.15, 0.25),
        RequestClass("small", 125, 9, 0.4, 0.6),
        RequestClass("full", 1000, 1, 1, 2),
    )
}
SHARES = {name: kind.share for name, kind in CLASSES.items()}
