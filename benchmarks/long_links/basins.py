"""What basins cost each role and its event loops, and how many one gateway serves a second.

ALONE=benchmarks/long_links/basins.py benchmarks/long_links/trial.sh lake alone

First they come one at a time. Then many clients ask one gateway, and points are timed beside them.
CPU is in ms a request, less the servers' idling. Each client checks its first answer.
"""

import contextlib
import itertools
import multiprocessing
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

import numpy as np
import psutil

import cubelake
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.config import load_config

ALONE = {"small": 24, "full": 8}  # requests
CLIENTS = {"small": 20, "full": 6}
SECONDS = 4.0
WINDOWS_OPEN = 8.0  # seconds, in which filler opens them


def spent(folder: str) -> Counter[str]:
    total = Counter(wall=time.monotonic(), client=time.process_time())
    total["its reader"] = time.thread_time()
    for process in psutil.process_iter(["cmdline"]):
        config, name = ["", "", *(process.info["cmdline"] or ())][-2:]
        for role in ("gateway", "node"):
            if config.startswith(folder) and f"-{role}-" in name:
                for thread in Path(f"/proc/{process.pid}/task").iterdir():
                    with contextlib.suppress(OSError):
                        seconds = int((thread / "schedstat").read_text().split()[0]) / 1e9
                        total[f"{role}s"] += seconds
                        total[f"{role} loops"] += seconds * (thread.name == str(process.pid))
    return total


def waits_of(folder: str, oracles: str, kind: str, seed: int) -> Iterator[float]:
    """Through the first gateway of site1."""
    [oracle], rng = read_oracles(Path(oracles)), np.random.default_rng(seed)
    atlas, lake = oracle.atlas(), cubelake.connect(folder, site="site1")
    lake._gateways.adopt({"site1": load_config(Path(folder, "lake.yaml")).urls()["site1"][:1]})
    lake = lake.with_token(lake.issue_token(f"basins-{seed}", "read", lifetime="1h")["token"])
    cells = CLASSES[kind].cells
    places = [
        atlas.basin(cells, rng) if cells > 1 else atlas.point_near(near, rng) for near in range(24)
    ]
    for turn, place in enumerate(itertools.cycle(places)):
        dates, began = oracle.draw_dates(100 * seed + turn, None), time.perf_counter()
        series = lake.extract(oracle.request_for(dates), feature=place.feature).series()
        assert all(one.values.size for one in series)
        took = time.perf_counter() - began
        assert turn or not oracle.flaw(series, place.cells, dates)
        del series
        yield took


def keep_asking(together: Barrier, folder: str, oracles: str, kind: str, seed: int) -> list[float]:
    next(waits := waits_of(folder, oracles, kind, seed))
    together.wait()
    end, found = time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        found.append(next(waits))
    return found


def percentiles(waits: list[float]) -> str:
    return " ".join(f"p{p} {1000 * np.percentile(waits, p):.0f}" for p in (50, 90, 100))


def time_alone(folder: str, oracles: str, kind: str, idle: Counter[str]) -> None:
    asking = waits_of(folder, oracles, kind, 0)
    list(itertools.islice(asking, 3))
    before = spent(folder)
    waits = list(itertools.islice(asking, ALONE[kind]))
    used = spent(folder) - before
    share = used.pop("wall") / idle["wall"]
    each = {name: 1000 * (used[name] - share * idle[name]) / len(waits) for name in sorted(used)}
    print(f"{kind} alone: {percentiles(waits)};", *(f"{k} {v:.0f}," for k, v in each.items()))


def time_crowd(folder: str, oracles: str, kind: str) -> None:
    kinds = ["point", *[kind] * CLIENTS[kind]]
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(len(kinds)) as clients:
        together = manager.Barrier(len(kinds))
        asking = [
            clients.submit(keep_asking, together, folder, oracles, own, seed)
            for seed, own in enumerate(kinds)
        ]
        points, *others = (one.result() for one in asking)
    waits = [*itertools.chain(*others)]
    rate = sum(len(own) / sum(own) for own in others)
    print(f"{kind} crowd: {rate:.1f} a second, {percentiles(waits)}; points {percentiles(points)}")


def main(folder: str, oracles: str, label: str) -> None:
    if label != "site1":
        return
    time.sleep(WINDOWS_OPEN)
    before = spent(folder)
    time.sleep(2)
    idle = spent(folder) - before
    del idle["client"], idle["its reader"]
    for kind in ALONE:
        time_alone(folder, oracles, kind, idle)
    for kind in CLIENTS:
        time_crowd(folder, oracles, kind)


if __name__ == "__main__":
    main(*sys.argv[1:])
