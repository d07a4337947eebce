"""Basins through the entry gateway, and drawn straight from each site at best.

ALONE=journal/read-cost/straight.py benchmarks/long_links/trial.sh DIR alone

Straight, each of a site's series is asked of its own gateway on a connection of its own. That
leaves out what a real design must add: the round trip for the verdict and the permissions.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import cubelake
from cubelake.bench.workload.oracle import read_oracles

folder, oracles, label = sys.argv[1:]
if label != "site1":
    sys.exit()
[oracle], rng = read_oracles(Path(oracles)), np.random.default_rng(1)
atlas, sites, pool = oracle.atlas(), ["site1", "site2", "site3"], ThreadPoolExecutor(24)
gateways = [
    p for p in psutil.process_iter(["cmdline"])
    if f"{folder}/lake.yaml" in p.info["cmdline"] and "gateway" in p.info["cmdline"][-1]
]  # fmt: skip


def connect():
    return {site: cubelake.connect(folder, site=site) for site in sites}


def through(lakes, feature):
    return lakes["site1"].extract(oracle.request, feature=feature).series()


def straight(lakes, feature):
    asked = [
        pool.submit(lakes[site].extract, oracle.request | part | {"site": site}, feature=feature)
        for site in sites
        for part in parts[site]
    ]
    return [series for one in asked for series in one.result().series()]


kept = connect()
parts = {site: [] for site in sites}
for series in through(kept, atlas.point_near(0, rng).feature):
    for site in series.sites:
        key = {"param": series.key["param"], "model": series.key["model"], "date": "all"}
        parts[site].append(key)
for cells, runs in ((125, 8), (1000, 4)):
    for way, warm in ((through, True), (straight, False), (straight, True)):
        waits, cpu = [], 0
        for _ in range(runs + 1):
            place, lakes = atlas.basin(cells, rng), kept if warm else connect()
            before, began = sum(sum(p.cpu_times()[:2]) for p in gateways), time.perf_counter()
            assert (
                sum(one.values.size for one in way(lakes, place.feature)) == oracle.fields * cells
            )
            waits.append(time.perf_counter() - began)
            cpu += sum(sum(p.cpu_times()[:2]) for p in gateways) - before
        print(
            f"{cells} cells, {way.__name__}, {'kept' if warm else 'new'} connections:",
            f"{np.median(waits[1:]):.2f} s, gateways {1000 * cpu / (runs + 1):.0f} ms",
            flush=True,
        )
