"""Every format agrees, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import contextlib
import csv
import datetime as dt
import itertools
import json
import tempfile
import urllib.error
import urllib.parse
import urllib.request
import warnings
from pathlib import Path

import cftime
import numpy as np
import pytest
import xarray as xr

from cubelake.grib import FieldWriter
from tests.as_a_user import POINT, attempt, day, decode, grib, lake, show
from tests.datasets import means


def test_an_edr_trajectory_has_the_values_of_means():
    days = np.arange(5.0)
    values = 280 + np.random.default_rng(0).random((5, 6, 8))
    stamps = days + 0.5
    dataset = xr.Dataset(
        {
            "tas": (("time", "lat", "lon"), values, {"units": "K", "cell_methods": "time: mean"}),
            "time_bnds": (("time", "bnds"), np.stack([days, days + 1], 1)),
        },
        {
            "time": (
                "time",
                stamps,
                {
                    "units": "days since 2000-01-01",
                    "calendar": "proleptic_gregorian",
                    "bounds": "time_bnds",
                },
            ),
            "lat": ("lat", np.arange(-75.0, 90, 30), {"units": "degrees_north"}),
            "lon": ("lon", np.arange(0.0, 360, 45), {"units": "degrees_east"}),
        },
        {"mip_era": "CMIP6", "source_id": "toy", "experiment_id": "historical", "table_id": "day"},
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        cluster.connect().ingest(dataset)

        def get(path):
            request = urllib.request.Request(
                cluster.url() + "/edr/collections" + path,
                headers={"Authorization": f"Bearer {cluster.token}"},
            )
            try:
                return (200, json.load(urllib.request.urlopen(request)))
            except urllib.error.HTTPError as error:
                return (error.code, json.load(error))

        name, wrong = (get("")[1]["collections"][0]["id"], [])
        for hour in (0, 12):
            first, second = (
                int(dt.datetime(2000, 1, d, hour, tzinfo=dt.UTC).timestamp()) for d in (2, 3)
            )
            status, answer = get(
                f"/{name}/trajectory?"
                + urllib.parse.urlencode(
                    {"coords": f"LINESTRING M (45 45 {first}, 90 15 {second})"}
                )
            )
            got = answer["coverages"][0]["ranges"]["tas"]["values"] if status == 200 else None
            print(
                f"at {hour:02}:00: status {status}, partial {answer.get('cubelake:partial')},"
                f" values {got}"
            )
            assert status == 200 or hour == 12  # `valid` goes by a period's start.
            wrong += [got] * (
                status == 200
                and (not answer["cubelake:partial"])
                and (got != [values[1, 4, 1], values[2, 3, 2]])
            )
    assert not wrong, (
        f"{len(wrong)} whole answers lack the stored values {values[1, 4, 1]} and {values[2, 3, 2]}"
    )


def test_json_does_not_give_infinity_as_missing():
    grid = {
        "gridType": "healpix",
        "Nside": 2,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
    }
    ratio = FieldWriter("bowen", grid, {"model": "toy"}, calendar="proleptic_gregorian", units="1")
    stored, wrong = ([np.inf, -np.inf], {})
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        cluster.connect().ingest(
            [
                ratio.field(np.full(48, one), cftime.DatetimeProlepticGregorian(2000, 1, d))
                for d, one in enumerate(stored, 1)
            ]
        )
        request = {"param": "bowen", "date": "all", "feature": POINT}
        assert cluster.connect().extract(request).series()[0].values.ravel().tolist() == stored
        for form in ("json", "covjson"):
            body, headers = (
                json.dumps({"request": request}).encode(),
                {"Authorization": f"Bearer {cluster.token}"},
            )
            with contextlib.suppress(urllib.error.HTTPError):
                answer = json.load(
                    urllib.request.urlopen(
                        urllib.request.Request(
                            f"{cluster.url()}/v1/extract?format={form}", body, headers
                        )
                    )
                )
                got = np.ravel(
                    answer["series"][0]["values"]
                    if form == "json"
                    else answer["coverages"][0]["ranges"]["bowen"]["values"]
                ).tolist()
                wrong |= {form: got} if None in got else {}
    assert not wrong, f"the lake holds {stored}, and these formats call them missing: {wrong}"


def test_netcdf_with_two_periods_opens_in_any_calendar():
    warnings.simplefilter("ignore")
    calendar = "noleap"
    grid = {
        "gridType": "healpix",
        "Nside": 2,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
    }

    def at(days):
        return cftime.datetime(2001, 1, 1, calendar=calendar) + dt.timedelta(days)

    fields, failures = ([], [])
    for stream, edges in (("day", range(60)), ("amon", [0, 31, 59])):
        tas = FieldWriter(
            "tas",
            grid,
            {"model": "toy", "stream": stream},
            calendar=calendar,
            units="K",
            cell_methods="time: mean",
        )
        fields += [
            tas.field(280 + np.arange(48.0) + a, at(a), at(b)) for a, b in itertools.pairwise(edges)
        ]
    with (
        lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        cluster.connect().ingest(fields)
        request = {"param": "tas", "stream": "day/amon", "date": "20010101/to/20010228"}
        result = cluster.connect().extract(request, feature=POINT)
        assert int(result.to_xarray()["tas"].count()) == 61
        for name, engine in (("a.nc", "netcdf4"), ("a.zarr", "zarr")):
            path = result.save(f"{folder}/{name}")
            try:
                xr.load_dataset(path, engine=engine)
            except Exception as error:
                failures.append(f"{name}: {show(error)[:110]}")
    assert not failures, f"xarray cannot read {len(failures)} of 2 saved answers: {failures}"


def test_two_runs_in_the_standard_calendar_make_a_dataset():
    grid = {
        "gridType": "healpix",
        "Nside": 2,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
    }
    fields = []
    for experiment, year in (("past1000", 1500), ("historical", 1850)):
        tas = FieldWriter(
            "tas", grid, {"model": "toy", "experiment": experiment}, calendar="standard", units="K"
        )
        fields += [
            tas.field(280 + np.arange(48.0), cftime.DatetimeGregorian(year, 1, d))
            for d in range(1, 6)
        ]
    with (
        lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        client = cluster.connect()
        client.ingest(fields)
        result = client.extract(
            {"param": "tas", "experiment": "past1000/historical", "date": "all"}, feature=POINT
        )
        assert {series.calendar for series in result.series()} == {"standard"}
        ways = (
            result.to_xarray,
            lambda: result.save(f"{folder}/a.nc"),
            lambda: client.open_dataset({"model": "toy"}),
        )
        refusals = [one for one in map(attempt, ways) if isinstance(one, Exception)]
    assert not refusals, (
        f"{len(refusals)} of 3 forms refuse an answer in one calendar:"
        f" {[show(one) for one in refusals[:1]]}"
    )


def test_edr_answers_for_a_member_with_fewer_variables():
    grid = {
        "gridType": "healpix",
        "Nside": 2,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
    }
    fields = []
    for member, name in [("r1i1p1f1", "tas"), ("r2i1p1f1", "tas"), ("r1i1p1f1", "pr")]:
        writer = FieldWriter(
            name,
            grid,
            {"model": "toy", "realization": member},
            calendar="proleptic_gregorian",
            units="1",
        )
        fields += [
            writer.field(np.arange(48.0) + d, cftime.DatetimeProlepticGregorian(2000, 1, d))
            for d in range(1, 6)
        ]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        cluster.connect().ingest(fields)
        print(
            "Python:",
            cluster.connect().extract(
                {"realization": "r2i1p1f1", "param": "all", "date": "all"}, feature=POINT
            ),
        )

        def get(path):
            request = urllib.request.Request(
                cluster.url() + "/edr/collections" + path,
                headers={"Authorization": f"Bearer {cluster.token}"},
            )
            try:
                return (200, json.load(urllib.request.urlopen(request)))
            except urllib.error.HTTPError as error:
                return (error.code, json.load(error))

        [second] = [one for one in get("")[1]["collections"] if "r2i1p1f1" in one["id"]]
        status, answer = get(f"/{second['id']}/position?coords=POINT(10%2050)")
    lacking = [one["key"]["param"] for one in answer.get("missing", [])]
    assert status == 200, (
        f"the collection of {list(second['parameter_names'])} answers {status}, lacking {lacking}"
    )


def test_a_chunked_view_is_written_in_any_calendar():
    warnings.simplefilter("ignore")
    grid = {
        "gridType": "healpix",
        "Nside": 2,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
    }
    failures, calendars = ([], ["noleap", "standard"])
    with (
        lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        client = cluster.connect()
        for calendar in calendars:
            tas = FieldWriter(
                "tas",
                grid,
                {"model": calendar},
                calendar=calendar,
                units="K",
                cell_methods="time: mean",
            )

            def at(d):
                return cftime.datetime(2001, 1, d, calendar=calendar)

            client.ingest(
                [tas.field(280 + np.arange(48.0) + d, at(d), at(d + 1)) for d in range(1, 11)]
            )
            view = client.open_dataset({"model": calendar}, chunks={"time": 5})
            for write, suffix in ((view.to_netcdf, "nc"), (view.to_zarr, "zarr")):
                try:
                    write(f"{folder}/{calendar}.{suffix}")
                except ValueError as error:
                    failures.append(f"{calendar}.{suffix}: {show(error)[:130]}")
    assert not failures, f"{len(failures)} of {2 * len(calendars)} writes fail: {failures[:1]}"


def test_a_constant_fits_a_view_in_any_calendar():
    calendar = "noleap"
    run = {"mip_era": "CMIP6", "source_id": "toy", "experiment_id": "historical"}
    places = {
        "lat": ("lat", np.arange(-75.0, 90, 30), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(0.0, 360, 45), {"units": "degrees_east"}),
    }
    times = {
        "time": ("time", np.arange(3.0), {"units": "days since 2000-01-01", "calendar": calendar})
    }
    values = np.random.default_rng(0).random((3, 6, 8))
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            xr.Dataset(
                {"tas": (("time", "lat", "lon"), values, {"units": "K"})},
                places | times,
                run | {"table_id": "day"},
            )
        )
        client.ingest(
            xr.Dataset(
                {"orog": (("lat", "lon"), values[0], {"units": "m"})},
                places,
                run | {"table_id": "fx"},
            )
        )
        result = client.extract(
            {"param": "tas/orog", "stream": "all", "date": "all"}, feature=POINT
        )
        got = [attempt(lambda: client.open_dataset({"model": "toy"})), attempt(result.to_xarray)]
    refusals = [one for one in got if isinstance(one, Exception)]
    assert not refusals, (
        f"{len(refusals)} of 2 forms refuse a model in one calendar:"
        f" {[show(one) for one in refusals[:1]]}"
    )


def test_a_variable_with_an_odd_name_is_saved():
    warnings.simplefilter("ignore")
    NAMES = {".nc": "%cloud", ".zarr": "u\\v"}

    def dataset(model, name="tas", **attributes):
        times = np.datetime64("2000-01-01", "s") + np.arange(4) * np.timedelta64(1, "D")
        axes = {"time": times, "lat": 48 + np.arange(5.0), "lon": 8 + np.arange(6.0)}
        return xr.Dataset(
            {name: ([*axes], np.full((4, 5, 6), 280.0), {"units": "K"} | attributes)},
            axes,
            {"source_id": model},
        )

    faults = []
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        own = c.connect()
        for suffix, name in NAMES.items():
            model, path = (suffix[1:], c.folder.parent / f"out{suffix}")
            if isinstance(
                attempt(lambda: own.ingest([dataset(model), dataset(model, name)])), Exception
            ):
                continue
            request = dict(model=model, param="all", date="all", feature=POINT)
            try:
                found = [*xr.open_dataset(own.extract(request).save(path)).data_vars]
                faults += [f"the {suffix} has only {found}"] if len(found) != 2 else []
            except Exception as error:
                faults.append(f"saving {suffix} raises {show(error)}")
    assert not faults, "; ".join(faults) or "every acknowledged variable is in its file"


def test_zonal_means_keep_their_own_latitudes():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        gaussian = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(16)[0]))
        rows = {"a": np.linspace(-90, 90, 16), "b": gaussian}
        for model, lat in rows.items():
            client.ingest(means("tas", "K", range(3), lat[:, None], model=model, lat=lat))
        got = attempt(
            lambda: client.extract(
                {"model": "a/b", "param": "tas", "date": "all"}, reduce="zonal-mean"
            ).to_xarray()
        )
    assert not isinstance(got, Exception), got
    table = got["tas"].to_dataframe().reset_index().dropna(subset="tas")
    off = abs(table["tas"] - table["latitude"]).max()
    assert len(table) == 64 and (not off > 0.001), (
        f"{len(table)} zonal means lie up to {off:.2f} degrees from their rows"
    )


def test_zonal_means_of_two_grids_make_a_dataset():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(0), expver="0001"), grib(day(0), expver="0002", nj=37)])
        try:
            got = attempt(
                lambda: client.extract(
                    {"expver": "0001/0002", "param": 167}, reduce="zonal-mean"
                ).to_xarray()
            )
        except ValueError as error:
            pytest.fail(show(error))
    assert not isinstance(got, Exception), got
    count = int(got["2t"].count())
    assert count == 56, f"the Dataset has {count} zonal means"


def test_a_wide_csv_names_each_latitude():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i)) for i in range(3)])
        result = client.extract(
            {"param": 167, "date": "all", "area": "global"}, reduce="zonal-mean"
        )
        with tempfile.TemporaryDirectory() as folder:
            got = attempt(lambda: result.save(folder + "/a.csv", wide=True))
            rows = (
                []
                if isinstance(got, Exception)
                else list(csv.reader(Path(folder, "a.csv").read_text().splitlines()))
            )
    assert not isinstance(got, Exception), got
    assert not len({len(row) for row in rows}) > 1, (
        f"the header has {len(rows[0])} columns, and the first row {len(rows[1])}"
    )


def test_the_mean_along_a_parallel_makes_a_dataset():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([(message := grib(day(0)))])
        result = client.extract({"param": 167, "area": "0/120/0/280"}, reduce="area-mean")
    try:
        got = (result.to_xarray()["2t"].item(), result.to_pandas()["value"].item())
    except ZeroDivisionError as error:
        pytest.fail(show(error))
    assert np.allclose(got, decode(message).reshape(19, 36)[9, 12:29].mean()), (
        f"the mean is {got[0]:.3f}"
    )


def test_a_run_from_year_one_is_plotted():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        first = np.datetime64("0001-01")
        edges = ((first + np.arange(37)).astype("M8[D]") - np.datetime64("2001-01-01")).astype(int)
        client.ingest(means("tas", "K", edges, 280, "proleptic_gregorian"))
        result = client.extract(
            {"param": "tas", "date": "all"}, feature=POINT, reduce="yearly-mean"
        )
    with tempfile.TemporaryDirectory() as folder:
        try:
            result.plot(folder + "/a.png")
        except ValueError as error:
            pytest.fail(show(error))
