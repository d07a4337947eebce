"""Times of real files, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import tempfile

import numpy as np
import xarray as xr

from tests.as_a_user import POINT, attempt, lake, open_bug, show
from tests.datasets import dataset, differs, months, numbers, saved


@open_bug(2064)
def test_bounds_without_a_method_make_a_whole_series():
    bounds = months(2000, 24, "standard")
    series = np.arange(float(len(bounds)))
    about = {}
    data = dataset("t2m", series, bounds.mean(1), bounds, "standard", units="K", **about)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if isinstance(got, Exception) and "timespan" in str(got):
            got = attempt(
                lambda: client.ingest(saved(data), set={"model": "toy", "timespan": "1mo"})
            )
        if not isinstance(got, Exception):
            request = {"model": "toy", "date": "all", "time": "all"}
            got = attempt(lambda: numbers(client.extract(request, feature=POINT)))
    assert not differs(got, series), f"the whole series gives {show(got)}"


@open_bug(2065)
def test_rain_with_a_timespan_has_a_daily_total():
    series = np.arange(48.0)
    about = {
        "long_name": "Total precipitation",
        "units": "m",
        "GRIB_stepType": "accum",
        "GRIB_paramId": 228,
    }
    about |= {}
    data = dataset("tp", series, (series + 1) / 24, None, "proleptic_gregorian", **about).rename(
        time="valid_time"
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "era5", "timespan": "1h", "timeoffset": "end"})
        request = {"model": "era5", "date": "20000101/20000102", "time": "all"}
        got = [
            attempt(lambda: numbers(client.extract(request, feature=POINT, reduce=how)))
            for how in ("daily-total", "daily-sum")
        ]
    assert not all(differs(own, series.reshape(2, -1).sum(1)) for own in got), (
        f"the daily totals are {show(got[0])}"
    )


@open_bug(2066)
def test_means_with_uneven_stamps_have_anomalies():
    bounds = months(2000, 72, "standard")
    series = np.random.default_rng(1).random(len(bounds))
    times = bounds[:, 1] - 1
    data = dataset("tos", series, times, bounds, "standard", units="K", cell_methods="time: mean")
    stage = {"time": "anomaly", "baseline": "2000/to/2003", "period": "calendar_month"}
    wanted = series - np.tile(
        np.average(series[:48].reshape(4, 12), 0, np.ptp(bounds[:48], axis=1).reshape(4, 12)), 6
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: numbers(
                client.extract({"model": "toy", "date": "all"}, feature=POINT, reduce=stage)
            )
        )
    assert not differs(got, wanted), (
        f"the anomalies are {(show(got) if isinstance(got, Exception) else got[:3])}"
    )


@open_bug(2067)
def test_models_with_other_stamps_have_a_mean():
    bounds = months(2000, 12)
    stamps = [bounds.mean(1), bounds[:, 0] + 14]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, times in enumerate(stamps):
            data = dataset(
                "psl",
                np.arange(12.0) + 2 * at,
                times,
                bounds,
                units="Pa",
                cell_methods="time: mean",
            )
            client.ingest(
                saved(data.assign_attrs(source_id=f"toy{at}", experiment_id="historical"))
            )
        request = {"param": "psl", "model": "all", "date": "all"}
        got = attempt(
            lambda: numbers(client.extract(request, feature=POINT, reduce={"model": "mean"}))
        )
    assert not differs(got, np.arange(12.0) + 1), f"the mean is {show(got)}"


@open_bug(2068)
def test_runs_in_both_gregorian_calendars_combine():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, calendar in enumerate(["gregorian", "proleptic_gregorian"]):
            bounds = months(2014 + at, 12, calendar)
            data = dataset(
                "tas",
                np.arange(12.0) + 12 * at,
                bounds.mean(1),
                bounds,
                calendar,
                units="K",
                cell_methods="time: mean",
            )
            client.ingest(
                saved(
                    data.assign_attrs(source_id="toy", experiment_id=["historical", "ssp245"][at])
                )
            )
        request = {
            "model": "toy",
            "experiment": "historical/ssp245",
            "join": "experiment",
            "date": "all",
        }
        got = attempt(lambda: numbers(client.extract(request, feature=POINT)))
    assert not differs(got, np.arange(24.0)), f"the joined series is {show(got)}"


@open_bug(2071)
def test_a_constant_is_saved_beside_any_calendar():
    calendar = "noleap"
    grid = {
        "lat": ("lat", np.linspace(90, -90, 19), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(36) * 10.0, {"units": "degrees_east"}),
    }
    times = {
        "time": ("time", np.arange(3.0), {"units": "days since 2000-01-01", "calendar": calendar})
    }
    with (
        lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        xr.Dataset(
            {"tas": (("time", "lat", "lon"), np.ones((3, 19, 36)), {"units": "K"})}, grid | times
        ).to_netcdf(folder + "/daily.nc")
        xr.Dataset({"orog": (("lat", "lon"), np.ones((19, 36)), {"units": "m"})}, grid).to_netcdf(
            folder + "/static.nc"
        )
        saved = attempt(lambda: cluster.connect().ingest(folder, set={"model": "toy"}).fields)
    assert saved == 4, f"of 4 fields the ingest saved {show(saved)}"
