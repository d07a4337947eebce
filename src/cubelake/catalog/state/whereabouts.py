"""What a read needs to know of each volume, as arrays. A long series lies in thousands of them."""

from collections.abc import Mapping

import numpy as np

from cubelake.catalog.state.rows import Volume
from cubelake.kernel.slices import moved, weight
from cubelake.model.arrays import Ints
from cubelake.model.slices import POSITION, SLOT_POSITIONS, VOLUME

# The last two are added to a slice's position and volume, to give the address at which it is read.
# The kernel's module_slices.c has the same layout.
FACTS = np.dtype(
    [
        ("stripe", "<i8"),
        ("field_bytes", "<f8"),
        ("slot", "<i4"),
        ("shift", "<i4"),
        ("onward", "<i8"),
    ]
)
UNKNOWN = 0, 0.0, 0, 0, 0
UNUSED = np.iinfo(np.int64).max  # the number in each spare row, of which there is always one


def _facts(number: int, volume: Volume) -> tuple[int, float, int, int, int]:
    stripe, slot = volume.sealed_in, volume.slot
    move = (slot * SLOT_POSITIONS, stripe - number) if stripe and not volume.disks else (0, 0)
    return stripe, volume.bytes / (volume.fields or 1), slot, *move


class Whereabouts:
    """An index over the table of volumes, which must tell it of each change."""

    _numbers: Ints  # ascending
    _facts: np.ndarray  # of each

    def __init__(self, volumes: Mapping[int, Volume]) -> None:
        self._volumes = volumes
        numbers = sorted(volumes)
        facts = np.fromiter((_facts(n, volumes[n]) for n in numbers), FACTS, len(numbers))
        self._fill(np.array(numbers, np.int64), facts)

    def note(self, number: int) -> None:
        """After a volume was added, changed or dropped. Dropped ones go when the rows run out."""
        volume, at = self._volumes.get(number), self._numbers.searchsorted(number)
        if self._numbers[at] not in (number, UNUSED):
            self._numbers = np.insert(self._numbers, at, number)
            self._facts = np.insert(self._facts, at, UNKNOWN)
        self._numbers[at], self._facts[at] = number, _facts(number, volume) if volume else UNKNOWN
        if at == len(self._numbers) - 1:
            kept = self._facts != np.array(UNKNOWN, FACTS)
            self._fill(self._numbers[kept], self._facts[kept])

    def of(self, numbers: Ints) -> np.ndarray:
        """FACTS for each. A volume that has been dropped is UNKNOWN."""
        at = self._numbers.searchsorted(numbers)
        at[self._numbers.take(at) != numbers] = -1
        return self._facts.take(at)

    def bytes_in(self, slices: Ints) -> float:
        return weight(slices, self._numbers, self._facts)

    def into_stripes(self, slices: Ints, *, despite_copies: bool) -> Ints:
        if not despite_copies:
            return moved(slices, self._numbers, self._facts)
        sealed, facts = slices.copy(), self.of(slices[:, VOLUME])
        np.copyto(sealed[:, VOLUME], facts["stripe"], where=(are_sealed := facts["stripe"] != 0))
        sealed[:, POSITION] += are_sealed * facts["slot"] * SLOT_POSITIONS
        return sealed

    def _fill(self, numbers: Ints, facts: np.ndarray) -> None:
        spare = len(numbers) // 4 + 16
        self._numbers = np.concatenate([numbers, np.full(spare, UNUSED)])
        self._facts = np.concatenate([facts, np.zeros(spare, FACTS)])
