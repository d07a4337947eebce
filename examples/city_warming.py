"""A city's warming in three models: city_warming.py LAKE LATITUDE LONGITUDE"""

import sys

import cubelake

lake = cubelake.connect(sys.argv[1])
city = [float(sys.argv[2]), float(sys.argv[3])]
result = lake.extract(
    {
        "model": ["icon", "ifs-fesom", "ifs-nemo"],
        "expver": "0001",
        "param": "2t",
        "date": "all",
        "feature": {"type": "timeseries", "points": [city]},
    }
)

yearly = result.to_xarray()["2t"].squeeze("point").groupby("time.year").mean()
trends = yearly.polyfit("year", 1).polyfit_coefficients.sel(degree=1)
for model, trend in trends.to_series().items():
    print(f"{model:10} {10 * trend:+.2f} K a decade")
print(f"{len(result):,} fields in {result.seconds:.2f} s")
