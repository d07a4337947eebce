"""When a simulation's first and latest changes were saved, to order them among other sites'."""

import struct

from msgspec.structs import replace

from cubelake.catalog.state.indexed import State

# The first and last changes of one entry, the site's time, and whether it was behind another site.
STAMP = struct.Struct("<iid?")
STAMPS_KEPT = 32


class Stamps:
    def __init__(self, packed: bytes) -> None:
        self._packed = packed

    @property
    def first(self) -> float:
        """0 if the simulation is older than its stamps."""
        number, _, at, _ = STAMP.unpack_from(self._packed) if self._packed else (0, 0, 0.0, False)
        return at if number == 1 else 0.0

    def between(self, after: int, last: int) -> dict[int, tuple[float, bool]]:
        """By number, for those that are known."""
        return {
            number: (at, behind)
            for start, end, at, behind in STAMP.iter_unpack(self._packed)
            for number in range(max(start, after + 1), min(end, last) + 1)
        }


def stamp(state: State, name: str, after: int, at: float, *, behind: bool = False) -> None:
    """The simulation's changes after that number were saved at this time."""
    simulation = state.tables.simulations[name]
    if at and simulation.last > after:
        packed = simulation.stamps + STAMP.pack(after + 1, simulation.last, at, behind)
        if len(packed) > STAMPS_KEPT * STAMP.size:
            packed = packed[: STAMP.size] + packed[2 * STAMP.size :]
        state.put_simulation(name, replace(simulation, stamps=packed))
