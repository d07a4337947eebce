"""Values of real files, as a user meets it on real processes."""

import os
import subprocess
import sys

import netCDF4
import numpy as np
import pytest
import xarray as xr

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show
from tests.datasets import dataset, differs, months, numbers, saved


@open_bug(2080)
def test_a_zeroed_message_is_no_padding():
    messages = [grib(day(0), param=param, ni=48, nj=31) for param in (167, 151, 165)]
    messages[1] = bytes(len(messages[1]))
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        (file := (c.folder / "step.grib2")).write_bytes(b"".join(messages))
        done = subprocess.run(
            [sys.executable, "-m", "cubelake", "ingest", c.folder, file, "--site", "orca"],
            capture_output=True,
            text=True,
        )
        print(f"exit {done.returncode}:", (said := (done.stdout + done.stderr)))
        got = attempt(
            lambda: len(c.connect().download({"param": "all", "date": day(0)}).messages())
        )
    warned = done.returncode or any(
        word in said.lower() for word in ("warn", "zero", "padding", "skip")
    )
    assert not (got == 2 and (not warned)), (
        f"a whole answer has {show(got)} of 3 fields, and the writer was"
        f" {('told' if warned else 'told nothing')}"
    )


@open_bug(2081)
def test_a_store_s_path_may_have_two_colons():
    MARK = "::"

    def dataset(model, name="tas", **attributes):
        times = np.datetime64("2000-01-01", "s") + np.arange(4) * np.timedelta64(1, "D")
        axes = {"time": times, "lat": 48 + np.arange(5.0), "lon": 8 + np.arange(6.0)}
        return xr.Dataset(
            {name: ([*axes], np.full((4, 5, 6), 280.0), {"units": "K"} | attributes)},
            axes,
            {"source_id": model},
        )

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        own, folder = (c.connect(), c.folder.parent)
        dataset("draft").to_zarr(folder / "tas", zarr_format=2)
        dataset("final").to_zarr(folder / "new", zarr_format=2)
        named = (folder / "new").rename(folder / f"tas{MARK}v2")
        saved = attempt(lambda: {step.stream for step in own.ingest(named).steps})
        own.ingest(dataset("other"))
        ((folder / "run").mkdir(), (folder / f"run{MARK}2").mkdir())
        result = own.extract(dict(model="other", param="tas", date="all"), feature=POINT)
        print(
            "the result is saved:",
            not isinstance(
                attempt(lambda: result.save(folder / f"run{MARK}2" / "out.zarr")), Exception
            ),
        )
        strays = sorted(os.listdir(folder / "run"))
    assert saved != {"draft"} and (not strays), (
        f"the store of the run 'final' was saved as {show(saved)}, and the other folder has"
        f" {strays}"
    )


@open_bug(2082)
def test_a_store_s_groups_are_named(tmp_path):
    series, store = (np.arange(3.0), f"{tmp_path}/run.zarr")
    how = {"zarr_format": 3, "consolidated": False}
    dataset("tas", series, series, units="K").to_zarr(store, **how)
    dataset("tos", series, series, units="degC").to_zarr(store, mode="a", group="ocean", **how)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        sent = attempt(lambda: client.ingest(store, set={"model": "toy"}))
        if isinstance(sent, Exception):
            assert "ocean" in str(sent), f"refused: {show(sent)}"
            return
    is_named = any("ocean" in line or "tos" in line for line in sent.skipped)
    assert not (sent.fields != 6 and (not is_named)), (
        f"{sent.fields} of 6 fields are saved, and skipped is {sent.skipped}"
    )


@open_bug(2083)
def test_a_variable_with_flags_keeps_its_units():
    about = {
        "units": "1",
        "standard_name": "sea_ice_area_fraction",
        "scale_factor": 0.01,
        "valid_range": np.uint8([0, 100]),
    }
    about |= {"flag_values": np.uint8([253, 254]), "flag_meanings": "coast land"}
    data = dataset("conc", np.uint8([20, 40, 90]), np.arange(3.0), **about)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        request = {"model": "toy", "date": "all"}
        units = client.extract(request, feature=POINT).to_xarray()["conc"].attrs.get("units")
        mean = attempt(
            lambda: numbers(client.extract(request, feature=POINT, reduce="overall-mean"))
        )
    assert units == "1" and (not differs(mean, [0.5])), (
        f"the units are {units!r}, and the mean is {show(mean)}"
    )


@open_bug(2084)
def test_a_scalar_height_does_not_split_members():
    bounds = months(2000, 3)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, height in enumerate([None, 2.0, 2.0]):
            data = dataset(
                "tas",
                np.arange(3.0) + 2 * at,
                bounds.mean(1),
                bounds,
                units="K",
                cell_methods="time: mean",
            )
            if height:
                data = data.assign_coords(
                    height=((), height, {"units": "m", "standard_name": "height", "positive": "up"})
                )
            client.ingest(
                saved(
                    data.assign_attrs(
                        source_id="toy",
                        experiment_id="historical",
                        variant_label=f"r{at + 1}i1p1f1",
                    )
                )
            )
        request = {"model": "toy", "realization": "all", "date": "all"}
        got = attempt(
            lambda: numbers(client.extract(request, feature=POINT, reduce={"realization": "mean"}))
        )
    wanted = np.arange(3.0) + 2
    is_refused = isinstance(got, Exception)
    assert not (differs(got, wanted) and (not is_refused)), (
        f"all members give {wanted}, and the lake {show(got)}"
    )


@open_bug(2085)
def test_a_scalar_height_does_not_split_models():
    bounds = months(2000, 12)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, height in enumerate([2.0, 1.5]):
            data = dataset(
                "tas",
                np.arange(12.0) + 2 * at,
                bounds.mean(1),
                bounds,
                units="K",
                cell_methods="time: mean",
            )
            if height:
                data = data.assign_coords(
                    height=((), height, {"units": "m", "standard_name": "height", "positive": "up"})
                )
            client.ingest(
                saved(
                    data.assign_attrs(
                        mip_era="CMIP6",
                        table_id="Amon",
                        source_id=f"toy{at}",
                        experiment_id="historical",
                    )
                )
            )
        request = {"param": "tas", "model": "all", "date": "all"}
        got = attempt(lambda: numbers(client.extract(request, feature=POINT, reduce="model-mean")))
    is_explained = (
        isinstance(got, cubelake.BadRequest) and "levelist" in str(got) and ("--set" in str(got))
    )
    assert not (differs(got, np.arange(12.0) + 1) and (not is_explained)), (
        f"the mean is {show(got)}"
    )


@open_bug(2086)
def test_directions_are_averaged_as_vectors():
    about = {
        "standard_name": "wind_from_direction",
        "units": "degree",
        "long_name": "10 m wind dir",
    }
    data = dataset("wdir", np.array([350.0, 20.0] * 2), np.arange(4.0), **about)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: numbers(
                client.extract(
                    {"model": "toy", "date": "all"}, feature=POINT, reduce="overall-mean"
                )
            )
        )
    is_refused = isinstance(got, cubelake.BadRequest)
    assert not (differs(got, [5]) and (not is_refused)), (
        f"the mean direction is 5 degrees, and the lake gives {show(got)}"
    )


@open_bug(2087)
def test_an_unsigned_variable_has_its_valid_range():
    stored = "i1"
    about = {"units": "%", "scale_factor": 0.5, "valid_range": np.uint8([0, 200]).view(stored)}
    about |= {"_Unsigned": "true"}
    path = saved(dataset("clt", np.uint8([20, 254, 180]).view(stored), np.arange(3.0), **about))
    with netCDF4.Dataset(path) as file:
        wanted = file["clt"][:, 1, 1].filled(np.nan)
    assert np.isnan(wanted).tolist() == [False, True, False]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(path, set={"model": "toy"})
        got = numbers(client.extract({"model": "toy", "date": "all"}, feature=POINT))
    assert np.allclose(got, wanted, equal_nan=True), f"netCDF4 gives {wanted}, and the lake {got}"


@open_bug(2088)
def test_a_file_cut_within_its_padding_s_length_is_refused(tmp_path):
    path = f"{tmp_path}/tas.nc"
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.history = "edited " * 100
        for name, values, units in (
            ("time", np.arange(3), "days since 2000-01-01"),
            ("lat", [40, 50, 60], "degrees_north"),
            ("lon", [0, 10, 20], "degrees_east"),
        ):
            file.createDimension(name, None if name == "time" else len(values))
            file.createVariable(name, "f8", name).units = units
            file[name][:] = values
        file.createVariable("tas", "f4", ("time", "lat", "lon")).setncatts({"units": "K"})
        file["tas"][:] = np.full(file["tas"].shape, 280.0)
    with netCDF4.Dataset(path, "a") as file:
        file.delncattr("history")
    last = np.array(280, ">f4").tobytes()
    with open(path, "rb") as file:
        os.truncate(path, file.read().rindex(last) + len(last) - 20)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        sent = attempt(lambda: client.ingest(path, set={"model": "toy"}))
        if isinstance(sent, Exception):
            return
        got = numbers(client.extract({"model": "toy", "date": "all"}, feature=POINT))
    pytest.fail(f"the cut file is saved, and its last days of 280 K read {got[-3:]}")


@open_bug(2089)
def test_a_total_has_sound_units():
    bounds = months(2000, 12)
    data = dataset(
        "pr", np.ones(12), bounds.mean(1), bounds, units="kg.m-2.s-1", cell_methods="time: mean"
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: (
                client.extract(
                    {"model": "toy", "date": "all"}, feature=POINT, reduce="yearly-total"
                )
                .series()[0]
                .variable.units
            )
        )
    is_right = isinstance(got, str) and got.replace(".", " ").replace("**", "") == "kg m-2"
    assert is_right, f"the total's units are {show(got)!r}"


@open_bug(2090)
def test_a_daily_rate_has_a_total():
    bounds = months(2000, 12)
    series = np.full(len(bounds), 2.0)
    data = dataset(
        "precip",
        series,
        bounds.mean(1),
        bounds,
        units="mm/day",
        standard_name="lwe_precipitation_rate",
        cell_methods="time: mean",
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: numbers(
                client.extract(
                    {"model": "toy", "date": "all", "time": "all"},
                    feature=POINT,
                    reduce="yearly-total",
                )
            )
        )
    assert not differs(got, [730]), f"730 mm fell, and the total is {show(got)}"


@open_bug(2091)
def test_a_variable_may_be_named_to():
    series = np.arange(3.0)
    data = dataset("so", series, series, units="psu")
    data["to"] = (data["so"] + 10).assign_attrs(units="degC")
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if not isinstance(got, Exception):
            got = attempt(
                lambda: np.sort(
                    numbers(client.extract({"param": "all", "date": "all"}, feature=POINT))
                )
            )
    assert not differs(got, [0, 1, 2, 10, 11, 12]), f"the two variables give {show(got)}"


@open_bug(2092)
def test_blank_labels_refuse_only_their_variable():
    series = np.arange(3.0)
    data = dataset("pr", series, series, units="mm s-1")
    data["date_parts"] = (("time", "part", "lat", "lon"), np.ones((3, 3, 3, 3)))
    data["part"] = ("part", [np.nan] * 3, {}, {"dtype": "i2", "_FillValue": -32767})
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        got = attempt(lambda: client.ingest(saved(data), set={"model": "toy"}))
        if not isinstance(got, Exception):
            got = attempt(
                lambda: numbers(client.extract({"param": "pr", "date": "all"}, feature=POINT))
            )
    assert not differs(got, series), f"the point's series is {show(got)}"
