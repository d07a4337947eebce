"""The lake's CPU for a small point, by the number of gateways at its one site, with etcd.

    python -m benchmarks.many_gateways [--gateways 1 11] [--points 300] [--rounds 3]

The lakes run side by side and take turns. What each spends when idle is subtracted.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.hard_traffic.rig import DAY, Pool, Trial, checked, dates, point
from cubelake.local import LocalCluster

DAYS, IDLE_SECONDS = np.arange(960), 4.0


def spent(cluster: LocalCluster) -> np.ndarray:
    """Its processes' CPU time, and the time."""
    family = (one for name in cluster.names() for one in cluster.processes.family(name))
    return np.array([sum(time.clock_gettime(~one.pid << 3 | 2) for one in family), time.time()])


def cost_of_a_point(cluster: LocalCluster, pool: Pool, points: int) -> float:
    with cluster.connect() as lake:
        began = spent(cluster)
        time.sleep(IDLE_SECONDS)
        rested = spent(cluster)
        for _ in range(points):
            result = lake.extract({"param": "2t", "date": dates(0, len(DAYS) - 1)}, feature=point())
            checked(result, lambda series: pool.values(DAYS, series.index))[1]()
        (idle, idled), (busy, worked) = rested - began, spent(cluster) - rested
    return float(1000 * (busy - idle * worked / idled) / points)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--gateways", type=int, nargs="+", default=[1, 11])
    parser.add_argument("--points", type=int, default=300)
    parser.add_argument("--rounds", type=int, default=3)
    args, pool = parser.parse_args(), Pool(8, 1)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        trial, lakes = Trial(1, 1, Path(folder)), {}
        for count in args.gateways:
            shape = {"gateways": count, "catalog": "etcd"}
            making = trial.lake(f"of-{count}", lambda lake: pool.load(lake, DAYS, DAY), **shape)
            lakes[count] = stack.enter_context(making)
        costs = {count: [] for count in lakes}
        for _ in range(args.rounds + 1):  # The first warms them up.
            for count, cluster in lakes.items():
                costs[count].append(cost_of_a_point(cluster, pool, args.points))
    least = statistics.median(costs[args.gateways[0]][1:])
    for count, (_, *own) in costs.items():
        each = ", ".join(f"{one:.2f}" for one in own)
        print(f"{count} gateways: {each} ms, {statistics.median(own) / least:.2f} times the first")


if __name__ == "__main__":
    main()
