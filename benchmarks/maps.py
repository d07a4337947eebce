"""What a coarse map or a zonal mean reads, moves and takes, and what `cost` said of it.

python benchmarks/maps.py --nside 256 --days 366
"""

import argparse
import tempfile
import time
from datetime import datetime, timedelta

import numpy as np

from cubelake import CubelakeError
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

MONTHLY = {"reduce": "monthly-mean"}
BOXES = MONTHLY | {"interpolation": "conservative"}
CASES = {
    "linear 1/1": MONTHLY | {"grid": "1/1"},
    "boxes 1/1": BOXES | {"grid": "1/1"},
    "boxes 5/5": BOXES | {"grid": "5/5"},
    "boxes HN32": BOXES | {"grid": "HN32"},
    "zonal": {"reduce": "zonal-mean/monthly-mean"},
    "zonal 1/1": {"reduce": "zonal-mean/monthly-mean", "grid": "1/1"},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nside", type=int, default=256)
    parser.add_argument("--days", type=int, default=366, help="whole months from January 2020")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        lake = cluster.up(sites=["orca"]).connect()
        days = (datetime(2020, 1, 1) + timedelta(day) for day in range(options.days))
        lake.ingest(climate_field("icon", "2t", day, nside=options.nside) for day in days)
        lake.seal()
        for name, keys in list(CASES.items()) * options.repeats:
            request, began = {"param": "2t", "date": "all"} | keys, time.perf_counter()
            try:
                result = lake.extract(request)
            except CubelakeError as error:
                print(f"{name:11} refused: {error}", flush=True)
                continue
            values, seconds = result.series()[0].values, time.perf_counter() - began
            assert np.isfinite(values).all()
            cost = lake.cost(request).total
            print(
                f"{name:11} {seconds:6.2f} s. Read {result.read_bytes / 1e6:.1f} MB"
                f" (cost {cost.disk_bytes / 1e6:.1f}) of {result.whole_bytes / 1e6:.0f}."
                f" Moved {result.bytes_moved / 1e6:.2f} (cost {cost.answer_bytes / 1e6:.2f})"
                f" for {values.nbytes / 1e6:.2f}. Mean {values.mean():.9f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
