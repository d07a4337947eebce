"""Which changes of one log a subscriber has heard."""

import bisect
import itertools
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from cubelake.model.arrays import Ints

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
# Heard events of changes that take several: the number of each one's change, and its hash.
Begun = tuple[tuple[Count, Count], ...]


class Bookmark(NamedTuple):
    """The numbers of the changes that have been heard.

    They can have gaps: a site that learns of a restart late logs its withdrawals after later
    steps, and subscribers are told of the withdrawals first.
    """

    after: Count = 0  # all up to this number
    ahead: tuple[tuple[Count, Count], ...] = ()  # and these later ones, first and last

    @property
    def furthest(self) -> int:
        return self.ahead[-1][1] if self.ahead else self.after

    @property
    def is_in_order(self) -> bool:
        pairs = itertools.pairwise(((0, self.after), *self.ahead))
        return all(end < first <= last for (_, end), (first, last) in pairs)

    def has(self, number: int) -> bool:
        if number <= self.after or not self.ahead:
            return number <= self.after
        at = bisect.bisect_left(self.ahead, (number + 1,))
        return at > 0 and number <= self.ahead[at - 1][1]

    def unheard(self, last: int) -> Ints:
        numbers = np.arange(min(self.after, last) + 1, last + 1)
        if not self.ahead:
            return numbers
        firsts, ends = np.array(self.ahead, np.int64).T
        return numbers[np.searchsorted(firsts, numbers, "right") == np.searchsorted(ends, numbers)]

    def unfinished(self, begun: Begun) -> Begun:
        """Those of the events whose changes have not been heard in full, each once."""
        return tuple(dict.fromkeys(event for event in begun if not self.has(event[0])))

    def adding(self, number: int) -> "Bookmark":
        if number == self.after + 1 and not self.ahead:
            return Bookmark(number)
        at = bisect.bisect_left(self.ahead, (number + 1,))
        before, after = self.ahead[: max(at - 1, 0)], self.ahead[at + 1 :]
        near = Bookmark(self.after, self.ahead[len(before) : at + 1])
        near = near.union(Bookmark(0, ((number, number),)))
        return Bookmark(near.after, before + near.ahead + after)

    def union(self, other: "Bookmark") -> "Bookmark":
        ranges = [(0, max(self.after, other.after))]
        for first, last in sorted(self.ahead + other.ahead):
            if first <= ranges[-1][1] + 1:
                ranges[-1] = ranges[-1][0], max(last, ranges[-1][1])
            else:
                ranges.append((first, last))
        return Bookmark(ranges[0][1], tuple(ranges[1:]))


class CursorPart(msgspec.Struct, array_like=True, frozen=True):
    """The part of a named cursor that is in one log."""

    bookmark: Bookmark
    sequence: int  # of the event that last moved it, which counts other logs' events too
    begun: Begun = ()
    mark: str = ""  # if the log is another site's: of that catalog, once it had this part
