"""Refuses only the share of requests that a site's nodes have no time for.

Each request has a lot between 0 and 1, which is the same at every site, and the highest lots are
refused. Sites that each chose for themselves would mostly work for requests that another refuses.
See journal/refusing-only-the-excess.md.
"""

import contextlib
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

import xxhash

from cubelake.flow.decay import Decaying
from cubelake.flow.overload import CALM
from cubelake.flow.siding import holding
from cubelake.runtime import runtime

PATIENCE = 0.3  # seconds of the nodes' work that should be under way
CORRECTED_IN = 0.6  # seconds, if there is more or less than that
HALF_LIFE = 1.4  # of the rates at which requests come and end


def lot_of(request: str) -> float:
    return xxhash.xxh32_intdigest(request.encode()) / 2**32


def _count(rate: Decaying) -> None:
    now = runtime().monotonic()
    rate.set(rate.at(now) + math.log(2) / HALF_LIFE, now)


@contextlib.contextmanager
def _counting(requests: Counter[str], analyst: str) -> Iterator[None]:
    requests[analyst] += 1
    try:
        yield
    finally:
        requests[analyst] -= 1
        if not requests[analyst]:
            del requests[analyst]


class Ration:
    """One gateway's. Once imposed, it lasts while it refuses some and a `crowd` is waiting."""

    def __init__(self, crowd: int, in_line: Callable[[], int] = lambda: 0) -> None:
        """`in_line` counts the requests that wait at the gateway, before they come here."""
        self._crowd, self._in_line, self._until = crowd, in_line, -math.inf
        self._coming, self._ending = Decaying(HALF_LIFE), Decaying(HALF_LIFE)  # a second
        self._present = Counter[str]()  # small requests, by analyst
        self._under_way = Counter[str]()  # those that are not just waiting for a slow machine

    def impose(self) -> None:
        self._until = runtime().monotonic() + CALM

    def analysts(self) -> set[str]:
        return set(self._present)

    def waiting(self) -> set[str]:
        """The analysts with work under way, while it is in force."""
        return self.analysts() if runtime().monotonic() < self._until else set()

    def turns_away(self, lot: float, elsewhere: Iterable[str] = (), *, bulk: bool) -> bool:
        """Large answers go first, and none is left once half of the small ones are refused.

        `elsewhere`: the analysts that wait at the site's other gateways.
        """
        if not bulk:
            _count(self._coming)
        if runtime().monotonic() >= self._until or (share := self._share()) >= 1:
            return False
        if len(self.waiting().union(elsewhere)) >= self._crowd:
            self.impose()
        return lot >= (2 * share - 1 if bulk else share)

    @contextlib.contextmanager
    def serving(self, analyst: str) -> Iterator[None]:
        """Around the reading for a small request."""
        with _counting(self._present, analyst), contextlib.ExitStack() as place:
            place.enter_context(_counting(self._under_way, analyst))
            place.callback(_count, self._ending)
            with holding(place.close):
                yield

    def _share(self) -> float:
        """As many may begin as end. An analyst counts once, so that no one shuts the others out."""
        now = runtime().monotonic()
        ending, coming = self._ending.at(now), self._coming.at(now)
        spare = 1 + ending * PATIENCE - len(self._under_way) - self._in_line()
        return (ending + spare / CORRECTED_IN) / coming if coming else 1.0
