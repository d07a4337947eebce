"""The CPU that a read costs a site before and after a machine is killed. Every answer is checked.

    cubelake up lake --detach --sites orca --nodes 14 --disks 4 --gateways 1 --tls
    cubelake bench load lake --nside 32
    python -m benchmarks.rebuild_cpu lake orca-node-7

Reads are cold, and come one at a time. Each phase has the same requests, only some of which need
the dead machine. What the lake spends without requests is taken off. The node is left dead.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from benchmarks.read_cpu import kept_cold
from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.target import Target
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import read_oracles

COUNTS = {"point": 150, "small": 30}
ROLES = "node", "gateway"
NOTICED_IN = 3.0  # seconds


class Trial:
    def __init__(self, target: Target) -> None:
        self.cluster, self._lake = target.local_cluster("this benchmark"), target.connect()
        self._oracle = read_oracles(Path(target.lake, "bench"))[0]

    def time(self, kind: str, seed: int) -> str:
        """After others, which open the shards and connections."""
        self._send(kind, COUNTS[kind] // 2, seed + 1)
        idle, busy = self._spent(kind, 0, seed), self._spent(kind, COUNTS[kind], seed)
        *spent, _ = (busy - idle * busy[-1] / idle[-1]) * 1000 / COUNTS[kind]
        return "{}: nodes {:.1f}, gateways {:.1f}, wait {:.0f} ms".format(
            kind, *spent, busy[-1] * 1000 / COUNTS[kind]
        )

    def _spent(self, kind: str, count: int, seed: int) -> np.ndarray:
        with Meter(self.cluster) as meter:
            began = time.monotonic()
            self._send(kind, count, seed) if count else time.sleep(1)
            seconds = time.monotonic() - began
        return np.array([*(meter.usage(0).cpu_seconds[role] for role in ROLES), seconds])

    def _send(self, kind: str, count: int, seed: int) -> None:
        oracle, rng = self._oracle, np.random.default_rng(seed)
        atlas = oracle.atlas()
        for turn in range(count):
            if kind == "point":
                place = atlas.point_near(int(rng.integers(len(atlas))), rng)
            else:
                place = atlas.basin(CLASSES[kind].cells, rng)
            record = ask(
                self._lake, oracle, kind, place, oracle.draw_dates(turn, None), time.time()
            )
            if record.outcome != "ok":
                raise SystemExit(record.cause)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("lake")
    parser.add_argument("node")
    parser.add_argument("--phases", nargs="+", choices=["sound", "dead"], default=["sound", "dead"])
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    trial = Trial(target := Target(options.lake))
    with kept_cold(target.node_folders()):
        for phase in options.phases:
            if phase == "dead":
                trial.cluster.kill(options.node)
                time.sleep(NOTICED_IN)
            print(phase, *(trial.time(kind, options.seed) for kind in COUNTS), sep="  ", flush=True)


if __name__ == "__main__":
    main()
