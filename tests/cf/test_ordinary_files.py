"""Sound NetCDF is saved, and the error for other files names the cause."""

import os
import resource
import signal

import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake.model.units import are_same
from tests.as_a_user import POINT, open_bug
from tests.datasets import dataset, months, numbers, saved


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings={"silence": 10})


@pytest.fixture
def lake(cluster):
    return cluster.connect()


def tas(times, units="K", **about):
    return dataset("tas", np.full(len(times), 280.0), times, units=units, **about)


def read(lake, model, **options):
    request = {"model": model, "param": "tas", "date": "all", "time": "all"}
    return list(numbers(lake.extract(request, feature=POINT, **options)))


def test_float32_hours_are_whole_hours(lake):
    hours = (4000 + np.arange(5000) / 24).astype(np.float32)
    lake.ingest(path := saved(tas(hours)), set={"model": "single"})
    lake.ingest(xr.load_dataset(path), set={"model": "single"})
    assert read(lake, "single") == [280] * 5000


def test_an_empty_time_axis_is_named(lake):
    with pytest.raises(cubelake.CubelakeError, match=r"\btimes?\b"):
        lake.ingest(saved(tas(np.arange(0.0))), set={"model": "empty"})


def test_a_full_scratch_folder_is_named(cluster, run_cli, tmp_path):
    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, 2**20))

    data = tas(np.arange(40.0), lat=np.arange(-89.5, 90), lon=np.arange(360.0))
    data["tas"].encoding["chunksizes"] = 40, 10, 10
    env = os.environ | {"TMPDIR": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    command = "ingest", cluster, saved(data), "--set", "model=large", "--site", "kestrel"
    done = run_cli(*command, check=False, env=env, preexec_fn=limit_files)
    assert done.returncode == 1 and str(tmp_path) in done.stderr, done.stderr


def test_kelvin_may_follow_k(lake):
    lake.ingest(saved(tas([0.0, 1.0])), set={"model": "spelled"})
    lake.ingest(saved(tas([2.0, 3.0], "kelvin")), set={"model": "spelled"})
    assert read(lake, "spelled") == [280] * 4


def test_runs_that_spell_their_units_otherwise_are_joined_and_pooled(lake):
    for at, units in enumerate(["W m-2", "W/m^2"]):
        lake.ingest(tas([2.0 * at, 2.0 * at + 1], units), set={"model": "both", "experiment": at})
        lake.ingest(tas([0.0], units), set={"model": f"m{at}"})
    request = {"model": "both", "experiment": "0/1", "date": "all", "feature": POINT}
    joined = lake.extract(request, join="experiment").to_xarray().tas
    assert joined.values.ravel().tolist() == [280] * 4 and joined.units == "W m-2"
    assert read(lake, "m0/m1", reduce="model-mean") == [280]


@pytest.mark.parametrize(
    "units",
    [("kg/kg", "mol/mol"), ("kg kg-1", "1"), ("K", "degC"), ("m", "mm"), ("mm/s", "mm/day")],
)
def test_other_units_are_no_other_spelling(units):
    assert not are_same(*units)


def test_axes_in_km_may_have_a_false_origin_in_metres(lake):
    """A false origin of 4,321,000 km would lie far off the Earth."""
    data = tas([0.0]).rename(lat="y", lon="x")
    for axis, origin in ("x", 4321.0), ("y", 3210.0):
        about = {"units": "km", "standard_name": f"projection_{axis}_coordinate"}
        data[axis] = axis, origin + np.array([-10, 0, 10]), about
    mapping = {"grid_mapping_name": "lambert_azimuthal_equal_area"}
    mapping |= {"latitude_of_projection_origin": 50.0, "longitude_of_projection_origin": 10.0}
    data["crs"] = (), 0, mapping | {"false_easting": 4321e3, "false_northing": 3210e3}
    data["tas"].attrs["grid_mapping"] = "crs"
    data["tas"].values[0, 1, 1] = 290
    lake.ingest(saved(data), set={"model": "projected"})
    assert read(lake, "projected") == [290]


def test_a_time_reference_needs_no_hyphens(lake):
    data = tas([0.0, 1.0])
    data["time"].attrs["units"] = "days since 20000101"
    lake.ingest(saved(data), set={"model": "compact"})
    assert list(numbers(lake.extract("model=compact,date=20000102", feature=POINT))) == [280]


def test_months_that_end_at_their_last_sample_give_a_yearly_mean(lake):
    bounds = months(2000, 12) - [0, 0.25]
    means = np.full(12, 280.0)
    data = dataset("ts", means, bounds.mean(axis=1), bounds, units="K", cell_methods="time: mean")
    lake.ingest(saved(data), set={"model": "cdo"})
    result = lake.extract("model=cdo,date=all,time=all", feature=POINT, reduce="yearly-mean")
    assert list(numbers(result)) == [pytest.approx(280)]


def test_months_without_a_method_are_periods(lake):
    bounds = months(2000, 24, "standard")
    data = dataset("tas", np.arange(24.0), bounds.mean(1), bounds, "standard", units="K")
    lake.ingest(saved(data), set={"model": "plain"})
    assert read(lake, "plain") == list(range(24))
    assert len(read(lake, "plain", reduce="yearly-mean")) == 2


@pytest.mark.parametrize("name", ["constant", "static"], ids=["first", "last"])
def test_a_constant_takes_the_calendar_of_its_run(lake, tmp_path, name):
    tas([0.0, 1.0]).to_netcdf(tmp_path / "daily.nc")
    orography = tas([0.0]).rename(tas="orog").isel(time=0, drop=True)
    orography.to_netcdf(tmp_path / f"{name}.nc")
    assert lake.ingest(tmp_path, set={"model": name}).fields == 3
    assert read(lake, name) == [280] * 2
    assert list(numbers(lake.extract({"model": name, "param": "orog"}, feature=POINT))) == [280]
    keys = {"model": f"{name}-set", "calendar": "noleap"}
    for source in orography, tmp_path:  # It has the same bytes in both.
        lake.ingest(source, set=keys)
    assert len(list(lake.keys(keys))) == 3


def at_two_metres(data):
    return data.assign_coords(height=((), 2.0, {"units": "m", "positive": "up"}))


def test_named_members_are_pooled_though_one_lacks_the_height(lake):
    for number, data in enumerate([tas([0.0]), at_two_metres(tas([0.0]))], 1):
        lake.ingest(data, set={"model": "members", "realization": number})
    request = {"model": "members", "realization": "1/2", "date": "all", "feature": POINT}
    assert list(numbers(lake.extract(request, reduce="realization-mean"))) == [280]


def joined(lake, model, runs, **keys):
    for at, data in enumerate(runs):
        lake.ingest(data, set={"model": model, "experiment": at} | keys)
    request = {"model": model, "experiment": "0/1", "date": "all", "feature": POINT}
    [series] = lake.extract(request, join="experiment").series()
    return series.values[:, 0].tolist()


@pytest.mark.parametrize("keys", [{}, {"calendar": "proleptic_gregorian"}])
def test_runs_in_both_gregorian_calendars_are_joined(lake, keys):
    runs = tas([0.0, 1.0], calendar="standard"), tas([2.0, 3.0], calendar="proleptic_gregorian")
    assert joined(lake, f"gregorian{len(keys)}", runs, **keys) == [280] * 4


def test_a_run_takes_the_other_gregorian_calendar_only_of_its_kin_and_for_the_same_dates(lake):
    def run(experiment, calendar, day=0.0, model="kin"):
        return tas([day], calendar=calendar).assign_attrs(source_id=model, experiment_id=experiment)

    lake.ingest([run("a", "proleptic_gregorian"), run("b", "standard", 1.0)])
    lake.ingest([run("b", "standard", 2.0), run("a", "standard", model="stranger")])
    lake.ingest([run("early", "standard", -200_000.0), run("other", "noleap")])
    lake.ingest(run("early", "proleptic_gregorian", 3.0))
    keys = lake.keys({"model": "kin/stranger"}, partial=True)
    assert {tuple(map(key.get, ("model", "experiment", "calendar", "date"))) for key in keys} == {
        ("kin", "a", None, "20000101"),
        ("kin", "b", None, "20000102"),
        ("kin", "b", None, "20000103"),
        ("kin", "early", "standard", "14520524"),
        ("kin", "early", "standard", "20000104"),
        ("kin", "other", "noleap", "20000101"),
        ("stranger", "a", "standard", "20000101"),
    }


@pytest.mark.parametrize(
    "keys", [pytest.param({}, marks=open_bug(2085)), {"levtype": "hl", "levelist": 2}]
)
def test_runs_with_and_without_a_scalar_height_are_joined(lake, keys):
    runs = tas([0.0, 1.0]), at_two_metres(tas([2.0, 3.0]))
    assert joined(lake, f"height{len(keys)}", runs, **keys) == [280] * 4


@pytest.mark.parametrize("model", ["later", "CESM2-WACCM_2m+4K"])
def test_a_constant_may_follow_its_run_by_itself(lake, model):
    lake.ingest(tas([0.0]), set={"model": model})
    orography = tas([0.0]).rename(tas="orog").isel(time=0, drop=True)
    for _ in range(2):
        assert lake.ingest(orography, set={"model": model}).fields == 1
    assert [key["calendar"] for key in lake.keys({"model": model})] == ["noleap"] * 2


def test_times_that_were_multiplied_in_float32_are_round(lake):
    data = tas(np.arange(3300 * 24, 3301 * 24, dtype=np.float32) * np.float32(1 / 24))
    data.time.attrs["units"] = "days since 2000-01-01"
    lake.ingest(saved(data), set={"model": "products"})
    times = sorted(key["time"] for key in lake.keys({"model": "products"}))
    assert times == [f"{hour:02}00" for hour in range(24)]


def test_exact_stamps_in_the_middle_of_periods_stay_in_float32(lake):
    data = tas((876_576.125 + np.arange(4) / 4).astype(np.float32))
    data.time.attrs["units"] = "hours since 1900-01-01"
    lake.ingest(saved(data), set={"model": "middles"})
    times = sorted(key["time"] for key in lake.keys({"model": "middles"}))
    assert times == ["000730", "002230", "003730", "005230"]


def test_times_that_float32_holds_exactly_stay(lake):
    minutes = 8766 * 1440 + 721 + 5 * np.arange(4)
    data = tas(minutes.astype(np.float32))
    data.time.attrs["units"] = "minutes since 2000-01-01"
    lake.ingest(saved(data), set={"model": "scans"})
    assert sorted(key["time"] for key in lake.keys({"model": "scans"})) == [
        "1201",
        "1206",
        "1211",
        "1216",
    ]
