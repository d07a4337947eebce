"""Where each change of a log stands among the attempts, so that several sites' logs can be merged.

A change's epoch is the rank of the highest attempt that its site had heard of. A site that hears of
an attempt late logs the withdrawals of what that replaces after its own later steps. It notes the
attempt as late, and subscribers are then told of those withdrawals in their proper place.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cubelake.catalog.state.rows import SimulationRow
from cubelake.model.arrays import Ints

# The changes after the number `after` have this epoch. If they hide fields, `entry` did it.
EPOCH = np.dtype([("after", "<i8"), ("entry", "<i8"), ("epoch", "<c16")])
# An attempt from before the log's epoch, and the steps that it may have replaced up to a change.
LATE = np.dtype([("through", "<i8"), ("rank", "<c16"), ("first", "<c16"), ("last", "<c16")])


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
