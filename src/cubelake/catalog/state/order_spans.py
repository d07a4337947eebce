"""Finds a record's orders about some times, without running Python for each of the others."""

from collections.abc import Iterator

import numpy as np
from cachetools import LRUCache

from cubelake.model.moments import Moment
from cubelake.runs.orders import Order
from cubelake.runs.record import RunName, RunRecord

RECORDS_KEPT = 1000
NO_SPANS = np.zeros((0, 2), complex)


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
