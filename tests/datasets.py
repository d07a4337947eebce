"""Small CF datasets, and the numbers of an answer."""

import os
import tempfile

import cftime
import numpy as np
import xarray as xr

LATITUDES = np.arange(-75.0, 90, 30)
FOLDER = tempfile.TemporaryDirectory()


def saved(data, **how):
    path = f"{FOLDER.name}/{len(os.listdir(FOLDER.name))}.nc"
    data.to_netcdf(path, **how)
    return path


def months(year, count, calendar="noleap"):
    firsts = [
        cftime.datetime(year + i // 12, i % 12 + 1, 1, calendar=calendar) for i in range(count + 1)
    ]
    edges = cftime.date2num(firsts, "days since 2000-01-01", calendar).astype(float)
    return np.c_[edges[:-1], edges[1:]]


def dataset(
    name,
    series,
    times,
    bounds=None,
    calendar="noleap",
    lat=(40.0, 50.0, 60.0),
    lon=(0.0, 10.0, 20.0),
    **about,
):
    values = np.multiply.outer(series, np.ones((len(lat), len(lon)), np.asarray(series).dtype))
    data = xr.Dataset({name: (("time", "lat", "lon"), values, about)})
    data["time"] = ("time", times, {"units": "days since 2000-01-01", "calendar": calendar})
    data["lat"] = ("lat", np.asarray(lat), {"units": "degrees_north"})
    data["lon"] = ("lon", np.asarray(lon), {"units": "degrees_east"})
    if bounds is not None:
        data["time_bnds"] = (("time", "ends"), bounds)
        data["time"].attrs["bounds"] = "time_bnds"
    return data


def numbers(result):
    rows = sorted(
        (
            (str(t), v[0])
            for own in result.series()
            for t, v in zip(own.times, own.values, strict=False)
        )
    )
    return np.array([value for _, value in rows])


def differs(got, wanted):
    return (
        isinstance(got, Exception)
        or np.shape(got) != np.shape(wanted)
        or (not np.allclose(got, wanted, rtol=0, atol=1e-06))
    )


def means(name, units, edges, values, calendar="noleap", model="toy", lat=LATITUDES):
    """CMIP's means between these days since 2001. `values` are broadcast to [time, lat, lon]."""
    edges, lon = (np.asarray(edges, float), np.arange(0.0, 360, 45))
    values = np.broadcast_to(values, (len(edges) - 1, len(lat), len(lon))).astype(float)
    about = {"units": "days since 2001-01-01", "calendar": calendar, "bounds": "time_bnds"}
    variables = {
        name: (("time", "lat", "lon"), values, {"units": units, "cell_methods": "time: mean"})
    }
    variables["time_bnds"] = (("time", "bnds"), np.stack([edges[:-1], edges[1:]], 1))
    axes = {
        "time": ("time", (edges[:-1] + edges[1:]) / 2, about),
        "lat": ("lat", lat, {"units": "degrees_north"}),
        "lon": ("lon", lon, {"units": "degrees_east"}),
    }
    return xr.decode_cf(
        xr.Dataset(
            variables, axes, {"mip_era": "CMIP6", "source_id": model, "experiment_id": "historical"}
        )
    )
