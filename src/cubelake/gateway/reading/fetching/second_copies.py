"""Where the second copies of shards are, as far as this gateway has heard.

A read asks for one by its own number, in place of the stripe's. So a disk that lacks it, or has
one of another stripe, gives nothing. See journal/second-copies.md.
"""

from collections.abc import Iterable, Mapping, Set

from cubelake.model.arrays import Ints
from cubelake.model.slices import VOLUME
from cubelake.node.calls import original_of
from cubelake.runtime import runtime

DOUBTED_FOR = 10.0  # seconds, after a copy has not given what it was asked for


class SecondCopies:
    def __init__(self) -> None:
        self.disks: dict[int, str] = {}  # by the copy's number, but for those in doubt
        self._held: dict[int, list[str]] = {}  # A copy may be on two disks for a while.
        self._doubted: dict[int, float] = {}  # until when

    def note(self, disk: str, before: Set[int], now: Set[int]) -> None:
        """That disk's list has changed."""
        for number in before ^ now:
            others = [one for one in self._held.pop(number, ()) if one != disk]
            if holders := others + [disk] * (number in now):
                self._held[number] = holders
            self._doubted.pop(number, None)
            self._offer(number)

    def doubt(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._doubted[number] = runtime().monotonic() + DOUBTED_FOR
            self.disks.pop(number, None)

    def end_doubts(self) -> None:
        now = runtime().monotonic()
        for number in [number for number, until in self._doubted.items() if until <= now]:
            del self._doubted[number]
            self._offer(number)

    def _offer(self, number: int) -> None:
        if number in self._held:
            self.disks[number] = self._held[number][0]
        else:
            self.disks.pop(number, None)


def renumbered(slices: Ints, numbers: Mapping[int, int]) -> Ints:
    """The same slices, with each of these volumes asked for by another number."""
    slices = slices.copy()
    slices[:, VOLUME] = [numbers.get(number, number) for number in slices[:, VOLUME].tolist()]
    return slices


def in_originals(slices: Ints) -> Ints:
    """The same slices, with those of second copies back in their stripes."""
    return renumbered(slices, {n: original_of(n) for n in set(slices[:, VOLUME].tolist())})
