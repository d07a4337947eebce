"""The nodes' CPU for a cold request of each class, with every answer checked.

    python by_site.py LAKE RUNNING point:60,small:15,full:6 ONE/src OTHER/src THIRD/src

Each site's nodes run one of the three sources, and then they change places, so a busy machine slows
all alike. Figures are ms, for three such sites, and include what the nodes use when idle.
"""

import sys
import time
from pathlib import Path

import numpy as np

from cubelake.bench.driving import page_cache
from cubelake.bench.driving.running import RunningSimulations
from cubelake.bench.driving.target import Target
from cubelake.bench.once import Prober
from cubelake.bench.workload.oracle import read_oracles


def one_round(target, groups, running, runs):
    """[class, with calls or without, group]"""
    cluster, (oracle,) = target.cluster(), read_oracles(Path(target.lake, "bench"))
    pids, costs = np.array([list(map(cluster.pid, names)) for names in groups]), []

    def used():
        return np.vectorize(time.clock_gettime)(~pids << 3 | 2).sum(axis=1)

    def counted():
        found = prober._calls._read()
        return np.array([sum(found[n]["read_cpu_microseconds"] for n in own) for own in groups])

    with RunningSimulations(target, oracle, running, 0) as simulations:
        prober = Prober(target, oracle, simulations, 1)
        for kind in 3 * list(runs):
            prober.ask(kind, prober.new_place(kind))
        before = counted()
        for kind, count in runs.items():
            took = 0
            for place in [prober.new_place(kind) for _ in range(count)]:
                page_cache.evict_page_cache(target.node_folders())
                began = used()
                assert prober.ask(kind, place).outcome == "ok"
                took += used() - began
            after = counted()
            costs.append(np.array([took, (after - before) / 1e6]) / count)
            before = after
    return np.array(costs)


def main(folder, running, runs, *sources):
    target, rounds = Target(folder), []
    runs = {kind: int(count) for kind, count in (one.split(":") for one in runs.split(","))}
    cluster = target.cluster()
    sites = [cluster.names(site, "node") for site in target.sites()]
    for turn in range(3):
        groups = sites[turn:] + sites[:turn]
        cluster.stop(*cluster.names(role="node"))
        for names, source in zip(groups, sources, strict=True):
            cluster.start(*names, env={"PYTHONPATH": source}, wait=False)
        cluster.wait_ready(*cluster.names(role="node"))
        time.sleep(2)
        rounds.append(one_round(target, groups, int(running), runs))
    print(*sources)
    for kind, (whole, reading) in zip(runs, 3000 * np.mean(rounds, axis=0), strict=True):
        print(kind, "with calls", whole.round(1), "without", reading.round(1), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
