"""Names in the order of a number that changes, so that no periodic work looks at them all."""

import bisect
from collections.abc import Iterable, Iterator
from operator import itemgetter

_rank = itemgetter(0)


class Ranking:
    def __init__(self, pairs: Iterable[tuple[float, str]]) -> None:
        self._pairs = sorted(pairs)
        self._ranks = {name: rank for rank, name in self._pairs}

    def __iter__(self) -> Iterator[str]:
        return iter(self._ranks)

    def __len__(self) -> int:
        return len(self._ranks)

    def put(self, name: str, rank: float | None) -> None:
        """Sets the name's rank. None takes the name out."""
        if name in self._ranks:
            del self._pairs[bisect.bisect_left(self._pairs, (self._ranks.pop(name), name))]
        if rank is not None:
            self._ranks[name] = rank
            bisect.insort(self._pairs, (rank, name))

    def up_to(self, rank: float) -> list[tuple[float, str]]:
        return self._pairs[: bisect.bisect_right(self._pairs, rank, key=_rank)]

    def above(self, rank: float) -> list[tuple[float, str]]:
        return self._pairs[bisect.bisect_right(self._pairs, rank, key=_rank) :]
