"""When a simulation's first and latest changes were saved, to order them among other sites'."""

import bisect
import struct

from msgspec.structs import replace

from cubelake.catalog.state.indexed import State

# The first and last changes of one entry, the site's time, and whether it was behind another site.
STAMP = struct.Struct("<iid?")
STAMPS_KEPT = 32


class Stamps:
    def __init__(self, packed: bytes) -> None:
        self._stamps = list(STAMP.iter_unpack(packed))

    @property
    def first(self) -> float:
        """When the first change was saved, or 0 if the simulation is older than its stamps."""
        return self.of(1)[0] or 0.0

    def of(self, number: int) -> tuple[float | None, bool]:
        """When a change was saved, if that is known, and whether it was behind."""
        if place := bisect.bisect_left(self._stamps, (number + 1,)):
            _, last, at, behind = self._stamps[place - 1]
            if number <= last:
                return at, behind
        return None, False

    def not_before(self, number: int) -> float:
        """A time at or after which a change was saved: that of the last stamp up to it, or 0."""
        place = bisect.bisect_left(self._stamps, (number + 1,))
        return self._stamps[place - 1][2] if place else 0.0

    def by(self, number: int) -> float | None:
        """A time by which a change had been saved: that of the next one with a stamp."""
        place = bisect.bisect_left(self._stamps, (number,))
        return self._stamps[place][2] if place < len(self._stamps) else None


def stamp(state: State, name: str, after: int, at: float, *, behind: bool = False) -> None:
    """Notes that the simulation's changes after that number were saved at this time."""
    simulation = state.tables.simulations[name]
    if at and simulation.last > after:
        packed = simulation.stamps + STAMP.pack(after + 1, simulation.last, at, behind)
        if len(packed) > STAMPS_KEPT * STAMP.size:
            packed = packed[: STAMP.size] + packed[2 * STAMP.size :]
        state.put_simulation(name, replace(simulation, stamps=packed))
