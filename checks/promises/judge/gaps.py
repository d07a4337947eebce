"""Reads an answer's list of missing keys, with a parser of the judge's own."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from math import prod

from checks.promises.record import Key, day_of
from cubelake.errors import Missing


@dataclass(frozen=True)
class Gap:
    reason: str
    sites: list[str]
    counted: bool  # it names keys, and is not just the selector that went unanswered
    axes: tuple[frozenset[int] | None, ...]  # in the order of Key; None is any value

    @classmethod
    def of(cls, missing: Missing) -> "Gap":
        numbers = (values_of(missing.key.get(name), int) for name in Key._fields[:3])
        axes = (*numbers, values_of(missing.key.get("date"), day_of))
        return cls(missing.reason, (missing.site or "").split("/"), missing.count is not None, axes)

    @property
    def size(self) -> int | None:
        """How many keys it spells out, unless it leaves an axis open."""
        return prod(len(axis or ()) for axis in self.axes) or None

    def names_silent(self, site: str) -> bool:
        return self.reason == "unreachable" and site in self.sites

    def covers(self, key: Key) -> bool:
        return key.is_within(self.axes)


def unlisted_holes(delivered: Iterable[Key], gaps: list[Gap]) -> Iterator[Key]:
    """The days within a series that are neither delivered nor missing, if it shows itself daily."""
    days_of: defaultdict[tuple[int, int, int], set[int]] = defaultdict(set)
    for key in delivered:
        days_of[key[:3]].add(key.day)
    for series, days in days_of.items():
        if any(day + 1 in days for day in days):
            holes = (Key(*series, day) for day in range(min(days), max(days)) if day not in days)
            yield from (key for key in holes if not any(gap.covers(key) for gap in gaps))


def values_of(text: str | None, number: Callable[[str], int]) -> frozenset[int] | None:
    """A MARS list, whose items may be ranges: a/b/to/c/by/2/d."""
    if text in (None, "all"):
        return None
    words, values = str(text).split("/"), list[int]()
    while words:
        word = words.pop(0)
        if word != "to":
            values.append(number(word))
            continue
        last, stride = number(words.pop(0)), 1
        if words[:1] == ["by"]:
            stride, words = int(words[1]), words[2:]
        values += range(values[-1], last + 1, stride)
    return frozenset(values)
