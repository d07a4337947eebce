"""every_nth.py LAKE: cold requests for every 24th step of `cubelake bench load`'s archive.

A daily series out of hourly output lies just so. Figures are scaled to 87,656 fields.
"""

import sys
from pathlib import Path

import numpy as np

from cubelake.bench.driving import page_cache
from cubelake.bench.driving.fan_out import CallMeter
from cubelake.bench.driving.target import Target
from cubelake.bench.workload.archive import same_bits
from cubelake.bench.workload.oracle import read_oracles

EVERY, RUNS, FIELDS = 24, 10, 87_656

target, rng = Target(sys.argv[1]), np.random.default_rng()
(oracle,) = read_oracles(Path(sys.argv[1], "bench"))
atlas, folders, counters = oracle.atlas(), target.node_folders(), CallMeter(target)
request = oracle.request | {"date": f"{oracle.request['date']}/by/{EVERY}"}
days = np.arange(0, oracle.archive.steps, EVERY)
with target.connect() as lake:
    for cells in (1, 125, 1000):
        reads = size = fields = 0
        for _ in range(RUNS):
            anywhere = int(rng.integers(len(atlas)))
            place = atlas.basin(cells, rng) if cells > 1 else atlas.point_near(anywhere, rng)
            page_cache.evict_page_cache(folders)
            result = lake.extract(request, feature=place.feature)
            cost = page_cache.read_since_eviction(folders)
            reads, size, fields = reads + cost.reads, size + cost.bytes, fields + len(result)
            for own in result.series():
                expected = oracle.archive.values(own.key["model"], own.name, days, place.cells)
                assert same_bits(own.values, expected)
        counted, scale = counters.totals(), FIELDS / fields
        print(
            f"{cells:5} cells: {scale * (reads + counted['direct_reads']):7.0f} reads,"
            f" {scale * (size + counted['direct_bytes']) / 1e6:6.0f} MB,"
            f" {scale * counted['read_cpu_microseconds'] / 1e3:6.0f} ms without calls"
        )
