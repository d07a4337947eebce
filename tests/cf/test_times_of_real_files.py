"""Times of real files, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.

import tempfile

import numpy as np
import xarray as xr

from tests.as_a_user import POINT, attempt, lake, open_bug, show
from tests.datasets import dataset, differs, months, numbers, saved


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
