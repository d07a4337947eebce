"""Small indexes, which spare the catalog's readers a look at every run or order."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import itemgetter

import numpy as np
from cachetools import LRUCache

from cubelake.model.moments import Moment
from cubelake.model.run_names import words_for, words_in
from cubelake.runs import attempts
from cubelake.runs.orders import Order
from cubelake.runs.record import RunName, RunRecord

RECORDS_KEPT = 1000
NO_SPANS = np.zeros((0, 2), complex)
_rank = itemgetter(0)


class OrderSpans:
    """The first and last moments of each site's orders, of which most new ones are the latest."""

    def __init__(self) -> None:
        self._known = LRUCache[tuple[RunName, str], tuple[float, np.ndarray]](RECORDS_KEPT)

    def reaching(self, record: RunRecord, first: Moment, last: Moment) -> Iterator[Order]:
        for site, orders in record.orders.items():
            stamp, spans = self._known.get((record.run, site), (0.0, NO_SPANS))
            if [one.stamp for one in orders[len(spans) - 1 : len(spans)]] != [stamp]:
                spans = NO_SPANS  # The record has been forgotten since, or a hole filled.
            new = [[complex(*end) for end in one.ends] for one in orders[len(spans) :]]
            if new:
                spans = np.concatenate([spans, new])
                self._known[record.run, site] = orders[-1].stamp, spans
            are_near = (spans[:, 0] <= complex(*last)) & (spans[:, 1] >= complex(*first))
            yield from map(orders.__getitem__, np.flatnonzero(are_near).tolist())


class RestartedRuns:
    """It only grows."""

    def __init__(self, records: Iterable[RunRecord]) -> None:
        self._all: set[RunName] = set()
        self._by_word: defaultdict[str, set[RunName]] = defaultdict(set)
        for record in records:
            self.note(record)

    def __bool__(self) -> bool:
        return bool(self._all)

    def note(self, record: RunRecord) -> None:
        if attempts.is_restart(attempts.claims_in(record.claims)).any():
            self._all.add(record.run)
            for word in words_in(record.run.name):
                self._by_word[word].add(record.run)

    def fitting(self, choices: Mapping[str, Sequence[str]]) -> list[RunName]:
        found = self._all
        for words in words_for(choices):
            known = (self._by_word[word] for word in words if word in self._by_word)
            found = set[RunName]().union(*map(found.intersection, known))
        return sorted(found)


class Ranking:
    """Names in the order of a number that changes, so that no periodic work looks at them all."""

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
