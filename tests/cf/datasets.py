"""Datasets as models write them."""

import numpy as np
import xarray as xr

NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}


def cmip(
    name="tas", model="A-1", calendar="noleap", start="2000-01-01", periods=4, freq="D", **more
):
    """Means, dated at their middle, on three by four cells. `more` are global attributes."""
    edges = xr.date_range(start, periods=periods + 1, freq=freq, calendar=calendar, use_cftime=True)
    starts, ends = edges.values[:-1], edges.values[1:]
    dice = np.random.default_rng([*f"{name}{model}{start}".encode()])
    values = dice.uniform(250, 300, (periods, 3, 4)).astype(np.float32)
    about = {"units": "K", "standard_name": "air_temperature", "cell_methods": "area: time: mean"}
    run = {"mip_era": "CMIP6", "source_id": model, "experiment_id": "historical"}
    dataset = xr.Dataset(
        {
            name: (("time", "lat", "lon"), values, about),
            "time_bnds": (("time", "bnds"), np.stack([starts, ends], 1)),
        },
        {
            "time": ("time", starts + (ends - starts) / 2, {"bounds": "time_bnds"}),
            "lat": ("lat", [46.0, 48, 50], NORTH),
            "lon": ("lon", [-2.0, 0, 2, 4], EAST),
        },
        run | {"variant_label": "r1i1p1f1", "table_id": "day"} | more,
    )
    dataset.time.encoding = {"units": "days since 1850-01-01", "dtype": "f8"}
    return dataset


def on_cells(coordinates, **about):
    """One instant of `v`, whose values number its cells."""
    sizes = xr.Dataset(coords=coordinates).sizes
    sizes = {name: size for name, size in sizes.items() if name != "corner"}
    values = np.arange(np.prod([*sizes.values()]), dtype=np.float32).reshape(*sizes.values())
    time = {"time": np.datetime64("2000-01-01")}
    return xr.Dataset({"v": (tuple(sizes), values, about)}, coordinates | time)
