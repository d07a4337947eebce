"""Grids of real files, as a user meets it on real processes."""

import numpy as np
import xarray as xr

from tests.as_a_user import POINT, attempt, lake, open_bug, show
from tests.datasets import dataset, differs, months, numbers, saved


@open_bug(2073)
def test_each_run_has_its_own_cell_bounds():
    NORTH = np.array([-70.0, -25, 0, 35, 70])
    EAST, ROWS = (np.arange(0.0, 360, 30), np.array([250.0, 290, 300, 285, 255]))
    THEIRS, OURS = (
        np.array([-90.0, -30, -10, 10, 40, 90]),
        np.array([-90.0, -55, -15, 20, 55, 90]),
    )

    def dataset(model, edges):
        about = {"time": [np.datetime64("2000-01-01", "s")]}
        about |= {
            name: (name, own, {"bounds": name + "_bnds"})
            for name, own in (("lat", NORTH), ("lon", EAST))
        }
        variables = {
            "tas": (
                ("time", "lat", "lon"),
                np.broadcast_to(ROWS[:, None], (1, 5, 12)),
                {"units": "K"},
            ),
            "lat_bnds": (("lat", "ends"), np.column_stack([edges[:-1], edges[1:]])),
            "lon_bnds": (("lon", "ends"), np.column_stack([EAST - 15, EAST + 15])),
        }
        return xr.Dataset(variables, about, {"source_id": model})

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        c.connect().ingest(dataset("theirs", THEIRS))
        saved = attempt(lambda: c.connect().ingest(dataset("ours", OURS)))
        if isinstance(saved, Exception):
            return
        result = c.connect().extract(
            dict(model="ours", param="tas", date="all", area="global"), reduce="area-mean"
        )
        got = result.to_xarray()["tas"].item()
    right = np.average(ROWS, weights=np.diff(np.sin(np.radians(OURS))))
    assert not abs(got - right) > 0.01, (
        f"the global mean is {got:.2f} K, and by the file's own bounds it is {right:.2f} K"
    )


@open_bug(2074)
def test_float32_rounding_makes_no_second_grid():
    axis = np.linspace(-90, 90, 192)[130:160]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, own in enumerate([axis.astype(np.float32), axis]):
            bounds = months(2014 + at, 12, "360_day")
            data = dataset(
                "tas",
                np.arange(12.0) + 12 * at,
                bounds.mean(1),
                bounds,
                "360_day",
                lat=own,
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
        got = attempt(
            lambda: numbers(client.extract(request, feature=POINT, reduce="running-5-mean"))
        )
    assert not differs(got, np.arange(2.0, 22)), f"the 20 running means are {show(got)}"


@open_bug(2075)
def test_land_cells_need_no_coordinates():
    row, column = np.mgrid[0:5, 0:6]
    north, east = (48 + row + 0.1 * (column - 2), 8 + column + 0.1 * (row - 2))
    values = np.random.default_rng(1).random((3, *north.shape))
    land = (row > 2) & (column > 3)
    values[:, land] = np.nan
    north[land] = east[land] = np.nan
    data = xr.Dataset({"simass": (("time", "j", "i"), values, {"units": "kg m-2"})})
    data["time"] = ("time", [0, 1, 2], {"units": "days since 2020-01-01"})
    data.coords["latitude"] = (("j", "i"), north, {"units": "degrees_north"}, {"_FillValue": 1e20})
    data.coords["longitude"] = (("j", "i"), east, {"units": "degrees_east"}, {"_FillValue": 1e20})
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if not isinstance(got, Exception):
            got = attempt(
                lambda: numbers(client.extract({"param": "simass", "date": "all"}, feature=POINT))
            )
    assert not differs(got, values[:, 2, 2]), f"the point's series is {show(got)}"


@open_bug(2076)
def test_true_coordinates_are_found_beside_nominal_ones():
    row, column = np.mgrid[0:5, 0:6]
    north, east = (48 + row + 0.1 * (column - 2), 8 + column + 0.1 * (row - 2))
    axes = ("lat", "lon")
    values = np.random.default_rng(1).random((3, *north.shape))
    data = xr.Dataset({"tos": (("time", *axes), values, {"units": "degC"})})
    data["time"] = ("time", [0, 1, 2], {"units": "days since 2020-01-01"})
    northward, eastward = (
        {"units": "degrees_north", "standard_name": "latitude"},
        {"units": "degrees_east", "standard_name": "longitude"},
    )
    data = data.assign_coords(latitude=(axes, north, northward), longitude=(axes, east, eastward))
    data = data.assign_coords(
        {
            axes[0]: (axes[0], 49.0 + row[:, 0], northward),
            axes[1]: (axes[1], 8.0 + column[0], eastward),
        }
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if not isinstance(got, Exception):
            got = attempt(
                lambda: numbers(client.extract({"param": "tos", "date": "all"}, feature=POINT))
            )
    assert not differs(got, values[:, 2, 2]), f"the point's series is {show(got)}"


@open_bug(2077)
def test_coordinates_may_repeat_along_time():
    row, column = np.mgrid[0:5, 0:6]
    north, east = (48 + row + 0.1 * (column - 2), 8 + column + 0.1 * (row - 2))
    axes = ("Time", "south_north", "west_east")
    values = np.random.default_rng(1).random((3, *north.shape))
    data = xr.Dataset({"T2": (axes, values, {"units": "K"})})
    data.coords["XTIME"] = (
        axes[0],
        np.float32([0, 60, 120]),
        {"units": "minutes since 2020-01-01 00:00:00"},
    )
    for name, own, units in (("XLAT", north, "degree_north"), ("XLONG", east, "degree_east")):
        data.coords[name] = (axes, np.stack([own] * 3), {"units": units})
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if not isinstance(got, Exception):
            got = attempt(
                lambda: numbers(
                    client.extract({"model": "toy", "date": "all", "time": "all"}, feature=POINT)
                )
            )
    assert not differs(got, values[:, 2, 2]), f"the point's series is {show(got)}"
