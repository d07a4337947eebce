"""The nodes' CPU for a request of each class, at the mix's pace, with every answer checked.

python by_class.py LAKE [SECONDS [CLASS...]]
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.machine import warm_page_cache
from cubelake.bench.driving.target import Target
from cubelake.bench.once import _new_places
from cubelake.bench.workload.oracle import read_oracles

SHARES = {"idle": 0, "point": 0.9, "small": 0.09, "full": 0.01}
GAPS = {"idle": 0.018, "point": 0.018, "small": 0.1, "full": 0.4}  # seconds between requests


def used(pids):
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def main(folder, seconds="3", *kinds):
    target, (oracle,) = Target(folder), read_oracles(Path(folder, "bench"))
    cluster, rng, atlas = target.cluster(), np.random.default_rng(1), oracle.atlas()
    pids = [cluster.pid(name) for name in cluster.names(role=os.environ.get("ROLE", "node"))]
    lakes = [target.connect(site) for site in target.sites()]
    if not kinds:
        warm_page_cache(cluster)
    for lake in lakes:
        ask(lake, oracle, "small", _new_places(atlas, "small", 1, rng)[0])
    idle = mix = 0
    for kind in kinds or SHARES:
        count, waits = round(float(seconds) / GAPS[kind]), [0]
        places = [] if kind == "idle" else _new_places(atlas, kind, count, rng)
        began, before = time.monotonic(), used(pids)
        for turn in range(count):
            time.sleep(max(0, began + turn * GAPS[kind] - time.monotonic()))
            if places:
                seen = ask(lakes[turn % len(lakes)], oracle, kind, places[turn])
                assert seen.outcome == "ok", seen
                waits.append(seen.wait)
        took = time.monotonic() - began
        each = 1000 * (used(pids) - before - idle * took) / count
        idle = each * count / took / 1000 if kind == "idle" else idle
        mix += each * (SHARES[kind] or 1)
        print(f"{kind} {each:.2f} (wait {1000 * np.median(waits):.1f})", end="  ")
    print(f"mix {mix:.2f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
