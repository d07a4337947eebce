"""Where the second copies of shards are, as far as this gateway has heard.

A read asks for one by its own number, in place of the stripe's. So a disk that lacks it, or has
one of another stripe, gives nothing. See journal/second-copies.md.
"""

from collections.abc import Iterable, Set

from cubelake.kernel.slices import count_fields, deal
from cubelake.model.arrays import Ints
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


def in_originals(slices: Ints) -> Ints:
    """The same slices, with those of second copies back in their stripes."""
    originals = {number: original_of(number) for number in count_fields(slices)}
    return deal(slices, [originals], originals)[0]
