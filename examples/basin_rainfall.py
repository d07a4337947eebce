"""Monthly rainfall over a basin: basin_rainfall.py LAKE [GEOJSON or SHAPEFILE]"""

import sys

import cubelake
from cubelake.demo.places import BASIN_OUTLINE

lake = cubelake.connect(sys.argv[1])
basin = sys.argv[2] if len(sys.argv) > 2 else {"type": "polygon", "shape": BASIN_OUTLINE}
request = {"model": "icon", "expver": "0001", "param": "avg_tprate", "date": "all"}
# The storage nodes reduce the basin's cells and each month's days, so little has to travel.
result = lake.extract(request, feature=basin, reduce="area-mean/monthly-mean")

rate = result.to_xarray()["avg_tprate"]  # kg m-2 s-1, which is mm a second
millimetres = rate * 86400 * rate.time.dt.days_in_month
for month, total in millimetres.to_series().tail(12).items():
    print(f"{month:%Y-%m} {total:5.0f} mm {'#' * round(total / 10)}")
print(
    f"Moved {result.bytes_moved / 1e3:,.0f} kB; the fields hold {result.whole_bytes / 1e3:,.0f} kB"
)
