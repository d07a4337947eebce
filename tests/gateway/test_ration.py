"""Sites whose nodes are one queue each, behind many gateways. Every request needs all sites."""

import contextlib
import heapq
import random
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake.flow import ration
from cubelake.flow.ration import Ration, lot_of

CAPACITY, CROWD = 100, 12


class Lake:
    def __init__(self, monkeypatch, sites, gateways):
        self.now, self._free, self._ends, self._rng = 0.0, [0.0] * sites, [], random.Random(0)
        monkeypatch.setattr(ration, "runtime", lambda: SimpleNamespace(monotonic=lambda: self.now))
        self.sites = [[Ration(CROWD) for _ in range(gateways)] for _ in range(sites)]
        for gateway in (one for site in self.sites for one in site):
            gateway.impose()

    def offer(self, rate, seconds):
        """The waits of the requests that every site took."""
        waits = []
        for _ in range(int(rate * seconds)):
            due = self.now + self._rng.expovariate(rate)
            while self._ends and self._ends[0][0] < due:
                self.now, _, reading = heapq.heappop(self._ends)
                reading.close()
            self.now = due
            if all(ends := [self._ask(at, str(due)) for at in range(len(self.sites))]):
                waits.append(max(ends) - due)
        return waits

    def _ask(self, at, name):
        gateway = self._rng.choice(site := self.sites[at])
        elsewhere = (analyst for one in site for analyst in one.waiting())
        if gateway.turns_away(lot_of(name), elsewhere, bulk=False):
            return None
        (reading := contextlib.ExitStack()).enter_context(gateway.serving(name))
        self._free[at] = max(self._free[at], self.now) + 1 / CAPACITY
        heapq.heappush(self._ends, (self._free[at], at, reading))
        return self._free[at]


@pytest.mark.parametrize("gateways", [2, 13])
@pytest.mark.parametrize(("sites", "goodput"), [(1, 0.95), (3, 0.6)])
def test_five_times_the_capacity_keeps_the_nodes_busy_and_the_waits_short(
    monkeypatch, gateways, sites, goodput
):
    lake = Lake(monkeypatch, sites, gateways)
    lake.offer(5 * CAPACITY, 6)
    waits = lake.offer(5 * CAPACITY, 10)
    assert len(waits) > goodput * CAPACITY * 10
    assert max(waits) < 1


def test_nothing_is_refused_once_the_overload_is_over(monkeypatch):
    lake = Lake(monkeypatch, 1, 13)
    lake.offer(5 * CAPACITY, 5)
    lake.offer(0.7 * CAPACITY, 10)
    assert len(lake.offer(0.7 * CAPACITY, 30)) == 21 * CAPACITY


def test_large_answers_are_refused_first(monkeypatch):
    lake = Lake(monkeypatch, 1, 1)
    lake.offer(1.5 * CAPACITY, 20)
    ((gateway,),) = lake.sites
    refused = np.mean([gateway.turns_away(n / 100, bulk=True) for n in range(100)])
    assert 0.4 < refused < 0.9
    assert not gateway.turns_away(1.05 - refused, bulk=False)


def test_one_analysts_stuck_reads_do_not_keep_it_in_force(monkeypatch):
    lake = Lake(monkeypatch, 1, 1)
    with contextlib.ExitStack() as stuck:
        for _ in range(50):
            stuck.enter_context(lake.sites[0][0].serving("greedy"))
        lake.offer(10, 5)
        assert len(lake.offer(10, 10)) == 100
