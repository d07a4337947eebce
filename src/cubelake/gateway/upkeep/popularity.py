"""Which series many analysts read. A family of stripes stands for the series that it holds.

Analysts are counted, and not requests, so that no one of them can make a series popular.
"""

import math
from collections.abc import Iterable

from cubelake.runtime import runtime

POPULAR_FROM = 5  # analysts
REMEMBERED_FOR, HALF_LIFE = 86400.0, 3600.0  # seconds
LATEST = 32  # analysts of a family. How lately they read it tells it from a still busier one.
FORGET_EVERY = 600.0


class Popularity:
    def __init__(self) -> None:
        self._readers: dict[int, dict[str, float]] = {}  # when each last read it, the latest last
        self._popular: set[int] = set()
        self._forgotten_at = runtime().monotonic()

    def learn(self, demand: Iterable[tuple[str, list[int]]]) -> None:
        """It may be told the same again."""
        now = runtime().monotonic()
        for analyst, families in demand:
            for family in families:
                readers = self._readers.setdefault(family, {})
                readers.pop(analyst, None)
                readers[analyst] = now
                if len(readers) > LATEST:
                    del readers[next(iter(readers))]
                elif len(readers) == POPULAR_FROM:
                    self._popular.add(family)
        if now > self._forgotten_at + FORGET_EVERY:
            self._forgotten_at = now
            self._forget(now - REMEMBERED_FOR)

    def scores(self) -> dict[int, float]:
        """For each popular family, about how many analysts read it in an hour."""
        now, scores = runtime().monotonic(), {}
        for family in self._popular:
            times = self._readers[family].values()
            weight = sum(math.exp2((when - now) / HALF_LIFE) for when in times)
            # If it has forgotten others, these stand for as many more in each such time before.
            span = now - next(iter(times)) + 60 if len(times) == LATEST else math.inf
            scores[family] = weight / (1 - math.exp2(-span / HALF_LIFE))
        return scores

    def _forget(self, since: float) -> None:
        for family, readers in list(self._readers.items()):
            for analyst in [analyst for analyst, when in readers.items() if when < since]:
                del readers[analyst]
            if len(readers) < POPULAR_FROM:
                self._popular.discard(family)
            if not readers:
                del self._readers[family]
