"""Tropical nights a year in many cities: tropical_nights.py LAKE [CSV OF CITIES]"""

import sys
from pathlib import Path

import cubelake

lake = cubelake.connect(sys.argv[1])
cities = sys.argv[2] if len(sys.argv) > 2 else Path(__file__).with_name("cities.csv")
request = {"model": "icon", "expver": "0001", "param": "2t", "date": "all", "time": "all"}
coldest = {"time": "min", "period": "day"}  # With hourly fields, add "utc_offset" for local days.
above_20_c = {"time": "count", "above": "20 degC", "period": "year"}
result = lake.extract(request, feature=cities, reduce=[coldest, above_20_c])

nights = result.to_pandas().groupby("station", observed=True)["value"].mean()
for city, count in nights.sort_values(ascending=False).items():
    print(f"{city:14} {count:5.1f} nights a year")
print(f"Moved {result.bytes_moved / 1e3:,.0f} kB")
