"""Sorts one site's log by attempts at the run. No I/O.

Each restart begins an attempt, which opens with the withdrawals of what it replaces. A site that
hears of a restart late has logged those late, perhaps under a later restart of its own. Sorted by
attempt, every site's log agrees with every other's. The changes of one step keep their order.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.catalog.simulations.changes import WholeLog
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moment


class Applied(NamedTuple):
    """A restart, as this site applied it."""

    issued: float
    start: Moment
    after: int  # the log's last change before it


class AttemptRank(NamedTuple):
    attempt: float  # when its restart was issued; 0 for the first
    opens: bool


class Attempts:
    """Ranks changes by attempt. `log` may be None only if none of them is a withdrawal."""

    def __init__(self, restarts: list[Applied], log: WholeLog | None) -> None:
        restarts = sorted(restarts, key=lambda one: one.after)
        self._afters = np.array([one.after for one in restarts], np.int64)
        self._latest = np.maximum.accumulate([0.0, *(one.issued for one in restarts)])
        self._log = log if restarts and log and log.withdraws.any() else None
        self._replaced_by = self._first_to_replace(self._log, restarts) if self._log else None

    def of(self, numbers: Ints) -> list[AttemptRank]:
        attempts, opens = self._turns(numbers)
        return [*map(AttemptRank, attempts.tolist(), opens.tolist())]

    def in_order(self, numbers: Ints) -> Ints:
        if not self._log:
            return numbers
        (attempts, opens), moments = self._turns(numbers), self._log.moments[numbers]
        return numbers[np.lexsort((moments.lead * opens, moments.base * opens, ~opens, attempts))]

    def _turns(self, numbers: Ints) -> tuple[NDArray[np.float64], Flags]:
        logged = self._logged_in(numbers)
        if self._replaced_by is None:
            return logged, np.zeros(len(numbers), bool)
        return np.minimum(logged, self._replaced_by[numbers]), self._replaced_by[numbers] <= logged

    def _logged_in(self, numbers: Ints) -> NDArray[np.float64]:
        """The latest attempt that the site knew of when it logged each change."""
        return self._latest[np.searchsorted(self._afters, numbers)]

    def _first_to_replace(self, log: WholeLog, restarts: list[Applied]) -> NDArray[np.float64]:
        """For each withdrawal, the first restart since its step's last change that reaches it."""
        first, numbers = np.full(len(log.withdraws), np.inf), np.flatnonzero(log.withdraws)
        since, moments = self._logged_in(log.previous()[numbers]), log.moments[numbers].sortable()
        latest = moments.max()
        for one in sorted(restarts, reverse=True):
            if (start := np.complex128(complex(*one.start))) <= latest:
                first[numbers[(since < one.issued) & (moments >= start)]] = one.issued
        return first
