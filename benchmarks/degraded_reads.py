"""What reads cost and how long they wait while a machine is away. Every answer is checked.

    cubelake up DIR --detach --sites orca --nodes 6 --disks 4 && cubelake bench load DIR --nside 16
    python benchmarks/degraded_reads.py DIR orca-node-1 --fault kill

The same requests are sent three times: before the fault, from the moment that it strikes, and once
the gateways know that the machine is down. Reads are warm. A lake may be of any version.
"""

import argparse
import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.driving.machine import Meter
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.local import LocalCluster


class Trial:
    def __init__(self, cluster: LocalCluster, kind: str, rate: float, seconds: float) -> None:
        self._cluster, self._kind, self._rate = cluster, kind, rate
        self._oracle = read_oracles(Path(cluster, "bench"))[0]
        atlas, rng, lake = self._oracle.atlas(), np.random.default_rng(0), cluster.connect()
        self._places = [
            atlas.point_near(int(rng.integers(len(atlas))), rng)
            if kind == "point"
            else atlas.basin(CLASSES[kind].cells, rng)
            for _ in range(round(rate * seconds))
        ]
        tokens = (lake.issue_token(f"degraded-{n}", "read", lifetime="1h") for n in range(32))
        self._analysts = [lake.with_token(issued["token"]) for issued in tokens]

    def run(self) -> str:
        sent, oracle = [], self._oracle
        with Meter(self._cluster) as meter, ThreadPoolExecutor(128) as threads:
            start = time.time()
            for n, (place, lake) in enumerate(zip(self._places, itertools.cycle(self._analysts))):
                sleep_until(due := start + n / self._rate)
                dates = oracle.draw_dates(n, 0)
                sent.append(threads.submit(ask, lake, oracle, self._kind, place, dates, due))
        records, cpu = [one.result() for one in sent], meter.usage(0).cpu_seconds
        waits = np.percentile([record.wait for record in records], [50, 90, 99])
        return (
            f"p50/90/99 {'/'.join(f'{wait:.3f}' for wait in waits)} s; CPU ms a request: "
            + ", ".join(f"{role} {1e3 * cpu[role] / len(sent):.1f}" for role in ("gateway", "node"))
            + f"; {dict(Counter(record.outcome for record in records))}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("lake")
    parser.add_argument("nodes", nargs="+", help="the machine's")
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill")
    parser.add_argument("--kind", choices=CLASSES, default="point")
    parser.add_argument("--rate", type=float, default=40, help="requests a second")
    parser.add_argument("--seconds", type=float, default=8, help="of each phase")
    options = parser.parse_args()
    cluster = LocalCluster(options.lake)
    trial = Trial(cluster, options.kind, options.rate, options.seconds)
    trial.run()
    print("healthy:", trial.run(), flush=True)
    getattr(cluster, options.fault)(*options.nodes)
    try:
        print("struck: ", trial.run(), flush=True)
        print("down:   ", trial.run(), flush=True)
    finally:
        (cluster.start if options.fault == "kill" else cluster.resume)(*options.nodes)


if __name__ == "__main__":
    main()
