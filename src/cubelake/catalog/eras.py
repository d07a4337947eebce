"""Tells one history of a catalog from another that reached the same index.

Whenever a gateway comes to believe the store, its next entry begins an era with a random name.
Histories that part, as after a restore, therefore differ in their eras from there on.
"""

import bisect
from operator import attrgetter
from typing import NamedTuple

from cubelake.errors import BadRequest
from cubelake.runtime import runtime

ERAS_KEPT = 4096


class Era(NamedTuple):
    start: int  # the index of its first entry
    name: int


class Mark(NamedTuple):
    """A position in one history of the catalog."""

    entry: int
    era: int  # 0 if it is not known

    def __str__(self) -> str:
        return f"{self.entry}.{self.era:x}"

    @classmethod
    def parse(cls, text: str) -> "Mark":
        entry, _, era = text.partition(".")
        try:
            if len(text) < 28 and entry.isdigit() and era.isalnum():
                return cls(int(entry), int(era, 16))
        except ValueError:
            pass
        raise BadRequest(f"{text[:40]!r} is not a mark that the lake gave out")


def new_era() -> int:
    return runtime().random.getrandbits(30) + 1


def mark_at(eras: list[Era], index: int) -> Mark:
    if eras and eras[-1].start <= index:  # as for nearly every read
        return Mark(index, eras[-1].name)
    begun = bisect.bisect_right(eras, index, key=attrgetter("start"))
    return Mark(index, eras[begun - 1].name if begun else 0)


def contradicts(eras: list[Era], mark: Mark) -> bool:
    """Whether the mark is surely of another history. The log must have reached its index."""
    own = mark_at(eras, mark.entry).era
    return bool(own and mark.era and own != mark.era)
