"""Compares rules for refusing, on sites whose nodes are one queue each.

Every request needs all three sites, and each site's part goes to any of its gateways.
"""

import heapq
import math
import random

import numpy as np

PATIENCE, MEMORY, SECONDS = 0.3, 2.0, 60


class Gateway:
    def __init__(self):
        self.ends, self.came, self.served, self.now = [], 0.0, 0.0, 0.0

    def pass_time(self, now):
        kept = math.exp((self.now - now) / MEMORY)
        self.came, self.served, self.now = self.came * kept + 1 / MEMORY, self.served * kept, now
        while self.ends and self.ends[0] <= now:
            self.served += math.exp((heapq.heappop(self.ends) - now) / MEMORY) / MEMORY


def by_window(own, lot):
    return len(own.ends) < 1 + own.served * PATIENCE


def by_lot(own, lot):
    spare = 1 + own.served * PATIENCE - len(own.ends)
    return lot * own.came < own.served + spare / 0.6


def by_own_lot(own, lot):
    return by_lot(own, random.random())


def trial(rule, gateways, capacity, rate):
    random.seed(0)
    sites = [[Gateway() for _ in range(gateways)] for _ in range(3)]
    now, free, waits = 0.0, [0.0] * 3, []
    while (now := now + random.expovariate(rate)) < SECONDS:
        lot, ends = random.random(), []
        for at, site in enumerate(sites):
            (own := random.choice(site)).pass_time(now)
            if rule(own, lot):
                free[at] = max(free[at], now) + random.expovariate(capacity)
                heapq.heappush(own.ends, free[at])
                ends.append(free[at])
        if len(ends) == 3 and now > SECONDS / 2:
            waits.append(max(ends) - now)
    goodput = 2 * len(waits) / SECONDS / min(capacity, rate)
    return "{:4.0%} {:.2f}/{:.2f}".format(goodput, *np.percentile(waits, [50, 99]))


for gateways, capacity in [(2, 150), (13, 150), (13, 40)]:
    for rule in (by_window, by_own_lot, by_lot):
        rows = (trial(rule, gateways, capacity, capacity * load) for load in (0.7, 1.2, 2, 5))
        print(gateways, capacity, f"{rule.__name__:10}", *rows, sep=" | ")
