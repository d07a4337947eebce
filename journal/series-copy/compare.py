"""Times the installed form of the series copy on a cluster of one site, two nodes and two copies.

python compare.py FOLDER [--off]. FOLDER keeps the GRIB files for the next run.
"""

import itertools
import shutil
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np

from cubelake import grib
from cubelake.bench import machine
from cubelake.bench.places import Atlas
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

START = datetime(1990, 1, 1)
SITE = "kestrel"
# By expver: steps, hours between them, and each variable's param and keys.
SETS = {
    "0001": (2922, 24, [(param, {}) for param in ("2t", "avg_tprate", "msl", "10u")]),
    "0002": (8760, 1, [("2t", {})]),
    "0003": (120, 24, [("t", {"levelist": 100 * n}) for n in range(1, 11)]),
    "0004": (20, 24, [("2t", {"realization": n}) for n in range(1, 51)]),
}
DAILY = {"expver": "0001", "param": "all", "date": "all"}
FROM_HOURLY = {"expver": "0002", "date": "all", "time": "1200"}
CASES = {  # request, cells
    "point": (DAILY, 1),
    "125 cells": (DAILY, 125),
    "1,000 cells": (DAILY, 1000),
    "profile": ({"expver": "0003", "levelist": "all", "date": "all"}, 1),
    "ensemble": ({"expver": "0004", "realization": "all", "date": "all"}, 1),
    "daily of hourly, point": (FROM_HOURLY, 1),
    "daily of hourly, 1,000 cells": (FROM_HOURLY, 1000),
    "download": ({**DAILY, "date": "19900101/to/19900410"}, 0),
}


def write(path: Path, expver: str, steps: range) -> Path:
    _, hours, variables = SETS[expver]
    if not path.exists():
        fields = (
            climate_field(
                "icon", param, START + timedelta(hours=step * hours), keys=keys | {"expver": expver}
            )
            for step, (param, keys) in itertools.product(steps, variables)
        )
        path.write_bytes(b"".join(fields))
    return path


def counted(lake, name: str) -> int:
    return sum(node["counters"].get(name, 0) for node in lake.status()["nodes"])


def settle(lake) -> None:
    time.sleep(1)
    while counted(lake, "series_backlog"):
        time.sleep(0.1)


def time_case(cluster, lake, atlas, request: dict, cells: int, cold: bool) -> float:
    rng, waits = np.random.default_rng(cells + cold), []
    for _ in range(3 if cold else 9):
        if cells > 1:
            feature = atlas.basin(cells, rng).feature
        else:
            feature = atlas.point_near(rng.integers(len(atlas)), rng).feature
        if cold:
            machine.evict_page_cache(cluster)
        began = time.perf_counter()
        result = lake.extract(request, feature=feature) if cells else lake.download(request)
        waits.append(time.perf_counter() - began)
    for field in itertools.islice(result.fields() if cells else [], 0, None, 97):
        expected = grib.decode(lake.download(field.key))[next(iter(result.series())).index]
        assert field.values.tobytes() == expected.tobytes()
    return statistics.median(waits) * 1e3


def compare(cluster: LocalCluster, files: list[Path]) -> None:
    lake = cluster.connect(SITE)
    with machine.Meter(cluster) as meter:
        began = time.perf_counter()
        size = sum(lake.ingest(path, site=SITE).bytes for path in files)
        print(f"ingest: {size / (time.perf_counter() - began) / 1e6:.0f} MB/s")
        settle(lake)
    seconds = meter.usage(0).cpu_seconds["node"]
    print(f"nodes' CPU: {seconds / size / 2 * 1e9:.2f} s a GB of each copy")
    print(f"storage: {machine.stored_bytes(cluster) / size / 2:.2f} a byte of each copy")

    world = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    (whole,) = lake.extract({**DAILY, "param": "2t", "date": "19900101"}, feature=world).series()
    atlas = Atlas(whole.latitude, whole.longitude)
    machine.warm_page_cache(cluster)
    warm = {name: time_case(cluster, lake, atlas, *case, False) for name, case in CASES.items()}
    for name, case in CASES.items():
        cold = time_case(cluster, lake, atlas, *case, True)
        print(f"{name}: {warm[name]:.1f} ms warm, {cold:.1f} ms cold")

    node = cluster.names(role="node")[0]
    cluster.kill(node)
    shutil.rmtree(cluster.data(node))
    began = time.perf_counter()
    cluster.start(node)
    while counted(lake, "repaired_bytes") < size:
        time.sleep(0.1)
    print(f"repair: fields back in {time.perf_counter() - began:.1f} s", end="")
    settle(lake)
    print(f", settled in {time.perf_counter() - began:.1f} s")


def main() -> None:
    folder = Path(sys.argv[1])
    folder.mkdir(exist_ok=True)
    jobs = [
        (folder / f"{expver}-{first}.grib2", expver, range(first, min(steps, first + 365)))
        for expver, (steps, _, _) in SETS.items()
        for first in range(0, steps, 365)
    ]
    with ProcessPoolExecutor(8) as pool:
        files = list(pool.map(write, *zip(*jobs, strict=True)))
    settings = {"series_copy": "--off" not in sys.argv, "scrub_pause": 3600}
    try:
        with LocalCluster(folder / "lake") as cluster:
            cluster.up(sites=[SITE], nodes=2, gateways=1, copies=2, settings=settings)
            compare(cluster, files)
    finally:
        shutil.rmtree(folder / "lake")


if __name__ == "__main__":
    main()
