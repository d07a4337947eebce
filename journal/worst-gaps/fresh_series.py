"""A point series over fields that were just written, under default settings, on either release.

    python fresh_series.py make FOLDER     # once, from this checkout
    python fresh_series.py time FOLDER [CASE...]

It prints seconds since the writer began, the fields in the answer, and the wait in ms.
"""

import pickle
import shutil
import sys
import threading
import time
from datetime import timedelta
from pathlib import Path

import numpy as np

from cubelake.local import LocalCluster

PARIS = {"type": "timeseries", "points": [[48.86, 2.35]]}
# fields, how many of them a call saves, and the pause after each call
CASES = {
    "bulk": ("ccsds", 100_800, 100_800, 0),
    "complex": ("complex", 2000, 2000, 0),
    "live": ("ccsds", 6000, 50, 0.2),
    "live-complex": ("complex", 2000, 10, 0.1),
}


def make(folder):
    sys.path.insert(0, ".")
    from benchmarks.everything import samples

    ccsds = samples.healpix(16, timedelta(hours=1))
    complex_ = samples.lat_lon(2, "grid_complex_spatial_differencing")
    for name, run, count in (("ccsds", ccsds, 100_800), ("complex", complex_, 2000)):
        fields = [run.field(n) for n in range(count)]
        (folder / name).write_bytes(pickle.dumps((fields, run._values)))


def watch(lake, folder, case):
    name, count, each, pause = CASES[case]
    fields, pool = pickle.loads((folder / name).read_bytes())
    saved = threading.Event()

    def write():
        for at in range(0, count, each):
            lake.ingest(b"".join(fields[at : at + each]), set={"case": case}, stream=case)
            saved.set()
            time.sleep(pause)

    began, writer = time.monotonic(), threading.Thread(target=write)
    writer.start()
    saved.wait()
    print(case, end=": ")
    for _ in range(16):
        asked = time.monotonic()
        result = lake.extract({"case": case, "date": "all", "time": "all", "feature": PARIS})
        (series,) = result.series()
        values, wait = np.ravel(series.values), time.monotonic() - asked
        cell = np.flatnonzero(pool[0] == values[0])
        assert (values == pool[:, cell][np.arange(len(values)) % len(pool)].T).all(axis=1).any()
        print(f"{asked - began:.0f}s {len(values)} {1000 * wait:.0f}", end=" | ", flush=True)
        time.sleep(1.3)
    writer.join()
    print()


def main(action, folder, *cases):
    folder = Path(folder)
    if action == "make":
        return make(folder)
    shutil.rmtree(folder / "fresh", ignore_errors=True)
    with LocalCluster(folder / "fresh").up(sites=["a"], nodes=4) as own, own.connect() as lake:
        for case in cases or CASES:
            watch(lake, folder, case)


if __name__ == "__main__":
    main(*sys.argv[1:])
