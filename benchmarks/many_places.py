"""Whether the client's time for a Dataset of points, and for NetCDF of basins, is linear.

Run it as `python -m benchmarks.many_places FOLDER`, on a lake that `benchmarks.indices` has loaded.
"""

import sys
import time
from typing import Any

from benchmarks.portfolio import REQUEST, portfolio
from cubelake.local import LocalCluster

MONTHLY = {"area": "mean", "by": "id", "time": "mean", "period": "month"}


def basin(number: int, y: float, x: float) -> dict[str, Any]:
    ring = [[x, y], [x + 2, y], [x + 2, y + 2], [x, y + 2], [x, y]]
    shape = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "properties": {"id": number}, "geometry": shape}


def main() -> None:
    with LocalCluster(sys.argv[1]) as cluster:
        lake = cluster.up().connect()
        for count in (500, 5000) * 3:
            assets = portfolio(count)
            basins = list(map(basin, range(count), assets.lat, assets.lon * 0.98))
            feature = {"type": "FeatureCollection", "features": basins}
            points = lake.extract(REQUEST, feature=assets)
            means = lake.extract(REQUEST, feature=feature, reduce=MONTHLY)
            began = time.process_time()
            points.to_xarray().load()
            between = time.process_time()
            means.save(cluster.folder / "basins.nc")
            print(
                f"{count:5} places: to_xarray {between - began:.3f} s of CPU,"
                f" basins as NetCDF {time.process_time() - between:.3f} s"
            )


if __name__ == "__main__":
    main()
