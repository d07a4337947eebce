"""The nodes' CPU for a request of each class, at the mix's pace, with every answer checked.

    python by_class.py LAKE SECONDS ONE/src OTHER/src THIRD/src

Each site's nodes run one of the three sources, and then they change places. The sites have equal
parts of every request, so a busy machine slows all alike. Figures are ms, for three such sites.
"""

import sys
import time
from pathlib import Path

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.machine import warm_page_cache
from cubelake.bench.driving.target import Target
from cubelake.bench.once import _new_places
from cubelake.bench.workload.oracle import read_oracles

SHARES = {"idle": 1, "point": 0.9, "small": 0.09, "full": 0.01}
GAPS = {"idle": 0.018, "point": 0.018, "small": 0.1, "full": 0.4}  # seconds between requests


def one_round(target, groups, seconds):
    """[class, group]. What the nodes use when idle is taken off the other classes."""
    cluster, (oracle,) = target.cluster(), read_oracles(Path(target.lake, "bench"))
    pids = np.array([list(map(cluster.pid, names)) for names in groups])
    lakes, rng = [target.connect(site) for site in target.sites()], np.random.default_rng(1)
    atlas, costs = oracle.atlas(), []

    def used():
        return np.vectorize(time.clock_gettime)(~pids << 3 | 2).sum(axis=1)

    warm_page_cache(cluster)
    for lake in 2 * lakes:
        ask(lake, oracle, "full", _new_places(atlas, "full", 1, rng)[0])
    for kind, gap in GAPS.items():
        count = round(seconds / gap)
        places = [] if kind == "idle" else _new_places(atlas, kind, count, rng)
        began, before = time.monotonic(), used()
        for turn in range(count):
            time.sleep(max(0, began + turn * gap - time.monotonic()))
            if places:
                assert ask(lakes[turn % 3], oracle, kind, places[turn]).outcome == "ok"
        idle = costs[0] / GAPS["idle"] * (time.monotonic() - began) if costs else 0
        costs.append((used() - before - idle) / count)
    return np.array(costs)


def main(folder, seconds, *sources):
    target, rounds = Target(folder), []
    cluster = target.cluster()
    sites = [cluster.names(site, "node") for site in target.sites()]
    for turn in range(3):
        groups = sites[turn:] + sites[:turn]
        cluster.stop(*cluster.names(role="node"))
        for names, source in zip(groups, sources, strict=True):
            cluster.start(*names, env={"PYTHONPATH": source})
        time.sleep(2)
        rounds.append(one_round(target, groups, float(seconds)))
    costs = 3000 * np.mean(rounds, axis=0)
    for kind, own in [*zip(SHARES, costs, strict=True), ("mix", list(SHARES.values()) @ costs)]:
        print(kind, own.round(2), (own / own[0]).round(3))


if __name__ == "__main__":
    main(*sys.argv[1:])
