"""Where each change of a log stands, in time and among attempts, so that sites' logs can be merged.

A run that only this site has keeps the times of its first and latest changes. The others come
before all that a second site does with it. From then on every time is kept.

A change's epoch is the rank of the highest attempt that its site had heard of. A site that hears of
an attempt late logs the withdrawals of what that replaces after its own later steps. It notes the
attempt as late, and subscribers are then told of those withdrawals in their proper place.
"""

import bisect

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cubelake.catalog.runs.numbering import ONE_ROW
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import SimulationRow
from cubelake.model.arrays import Ints

# The first and last changes of one entry, the site's time, and whether it was behind another site.
STAMP = np.dtype([("first", "<i4"), ("last", "<i4"), ("at", "<f8"), ("behind", "?")])
STAMPS_KEPT = 32
# The changes after the number `after` have this epoch. If they hide fields, `entry` did it.
EPOCH = np.dtype([("after", "<i8"), ("entry", "<i8"), ("epoch", "<c16")])
# An attempt from before the log's epoch, and the steps that it may have replaced up to a change.
LATE = np.dtype([("through", "<i8"), ("rank", "<c16"), ("first", "<c16"), ("last", "<c16")])


class Stamps:
    def __init__(self, packed: bytes) -> None:
        self._rows = np.frombuffer(packed, STAMP)
        self._firsts = self._rows["first"]

    @property
    def first(self) -> float:
        """When the first change was saved, or 0 if the simulation is older than its stamps."""
        return self.of(1)[0] or 0.0

    def of(self, number: int) -> tuple[float | None, bool]:
        """When a change was saved, if that is known, and whether it was behind."""
        if place := self._begun_by(number):
            _, last, at, behind = self._rows.item(place - 1)
            if number <= last:
                return at, bool(behind)
        return None, False

    def not_before(self, number: int) -> float:
        """A time at or after which a change was saved: that of the last stamp up to it, or 0."""
        place = self._begun_by(number)
        return self._rows.item(place - 1)[2] if place else 0.0

    def by(self, number: int) -> float | None:
        """A time by which a change had been saved: that of the next one with a stamp."""
        place = self._begun_by(number - 1)
        return self._rows.item(place)[2] if place < len(self._rows) else None

    def nearest(self, numbers: Ints, *, early: bool) -> NDArray[np.float64]:
        """Each change's time. With no stamp, it is the one before if `early`, or else the next."""
        places = np.searchsorted(self._rows["first"], numbers, "right")
        if not early:
            places = np.minimum(np.searchsorted(self._rows["last"], numbers) + 1, len(self._rows))
        return np.append(0.0, self._rows["at"])[places]

    def outside(self, after: int, through: int) -> bytes:
        """Returns the stamps that say anything of the changes before and after that range."""
        early = self._begun_by(after)
        late = max(self._begun_by(through) - 1, early)
        return self._rows[:early].tobytes() + self._rows[late:].tobytes()

    def _begun_by(self, number: int) -> int:
        return bisect.bisect_right(self._firsts, number)


def stamp(state: State, name: str, after: int, at: float, *, behind: bool = False) -> None:
    """Notes that the simulation's changes after that number were saved at this time."""
    simulation, size = state.tables.simulations[name], STAMP.itemsize
    if at and simulation.last > after:
        row = np.array((after + 1, simulation.last, at, behind), STAMP)
        packed = simulation.stamps + row.tobytes()
        if len(packed) > STAMPS_KEPT * size and not keeps_all(state, simulation):
            packed = packed[:size] + packed[2 * size :]
        state.put_simulation(name, replace(simulation, stamps=packed))


@revised
def keeps_all(state: State, simulation: SimulationRow) -> bool:
    """Whether another site has had the run that the last change is of."""
    tables = state.tables
    _, _, place, _, _ = ONE_ROW.unpack_from(simulation.log, -ONE_ROW.size)
    names = tables.streams[simulation.streams[place]].default_names
    records = (record for name in names for record in tables.runs.get(name, {}).values())
    return any(record.sites - {tables.site} for record in records)


def current(simulation: SimulationRow) -> np.complex128:
    rows = np.frombuffer(simulation.epochs, EPOCH)
    return rows["epoch"][-1] if len(rows) else np.complex128(0)


def begin(simulation: SimulationRow, epoch: complex, entry: int = 0) -> SimulationRow:
    """Returns the row, ready for changes of that epoch. The log's epoch never goes back."""
    if (before := current(simulation)) >= epoch and not entry:
        return simulation
    row = np.array((simulation.last, entry, np.maximum(before, epoch)), EPOCH)
    return replace(simulation, epochs=simulation.epochs + row.tobytes())


def with_late(
    simulation: SimulationRow, rank: complex, first: complex, last: complex
) -> SimulationRow:
    row = np.array((simulation.last, rank, first, last), LATE)
    return replace(simulation, late=simulation.late + row.tobytes())


def rows_for(simulation: SimulationRow, numbers: Ints) -> NDArray[np.void]:
    """Returns the row of EPOCH that each of these changes was logged under."""
    rows, found = np.frombuffer(simulation.epochs, EPOCH), np.zeros(len(numbers), EPOCH)
    places = np.searchsorted(rows["after"], numbers) - 1
    found[places >= 0] = rows[places[places >= 0]]
    return found
