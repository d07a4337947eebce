"""Monthly rain for every sub-basin: basin_rainfall.py LAKE [POLYGONS [PROPERTY THAT NAMES THEM]]"""

import sys

import shapely

import cubelake
from cubelake.demo.places import BASIN_OUTLINE


def made_up_sub_basins() -> dict:
    """A sketch of the Amazon basin, cut in three."""
    basin = shapely.Polygon([(east, north) for north, east in BASIN_OUTLINE])
    parts = {"upper": (-80, -70), "middle": (-70, -60), "lower": (-60, -50)}
    features = [
        {
            "type": "Feature",
            "geometry": (basin & shapely.box(west, -90, east, 90)).__geo_interface__,
            "properties": {"name": name},
        }
        for name, (west, east) in parts.items()
    ]
    return {"type": "FeatureCollection", "features": features}


lake = cubelake.connect(sys.argv[1])
basins = sys.argv[2] if len(sys.argv) > 2 else made_up_sub_basins()
by = sys.argv[3] if len(sys.argv) > 3 else "name" if len(sys.argv) == 2 else None
request = {"model": "icon", "expver": "0001", "param": "avg_tprate", "date": "all"}
# The storage nodes reduce each polygon's cells and each month's days, so little has to travel.
reduce = [{"area": "mean", "by": by, "weights": "fraction"}, {"time": "total", "period": "month"}]
result = lake.extract(request, feature=basins, reduce=reduce)

millimetres = result.to_xarray()["avg_tprate"].to_pandas()  # A kg of water on a m2 is a mm.
print(millimetres.tail(12).round().to_string())
print(f"Moved {result.bytes_moved / 1e3:,.0f} kB of the fields' {result.whole_bytes / 1e3:,.0f} kB")
