"""Single requests through site1: on a kept connection, and as a script's first, `connect` included.

python alone.py LAKE ORACLE LABEL    (trial.sh runs it, at the site and from 30 ms away)
"""

import sys
import time
from pathlib import Path

import numpy as np

import cubelake
from cubelake.bench.workload.oracle import read_oracles

RUNS = {1: 100, 125: 10, 1000: 3}  # by cells


def main(folder: str, oracles: str, label: str) -> None:
    [oracle], rng = read_oracles(Path(oracles)), np.random.default_rng()
    atlas, kept = oracle.atlas(), cubelake.connect(folder, site="site1")

    def wait(cells: int, first: bool) -> float:
        near = atlas.point_near(rng.integers(len(atlas)), rng)
        place = near if cells == 1 else atlas.basin(cells, rng)
        began = time.perf_counter()
        lake = cubelake.connect(folder, site="site1") if first else kept
        series = lake.extract(oracle.request, feature=place.feature).series()
        assert all(one.values.size for one in series)
        took = time.perf_counter() - began
        assert not oracle.flaw(series, place.cells)
        return took

    for cells, runs in RUNS.items():
        for first in (False, True):
            waits = [wait(cells, first) for _ in range(2 + runs // (1 + 2 * first))][2:]
            figures = ", ".join(f"p{p} {np.percentile(waits, p):.3f}" for p in (50, 90, 99))
            kind = "first" if first else "kept"
            print(f"from {label}, {cells} cells, {len(waits)} {kind}: {figures}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
