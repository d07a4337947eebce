"""A run's files differ in how they are written. What is saved is right, and the rest is named."""

import random
from dataclasses import dataclass

import netCDF4
import numpy as np
import pytest
import xarray as xr

from cubelake.errors import BadRequest
from tests.calendars.runs import CALENDARS
from tests.cf.datasets import EAST, NORTH
from tests.cf.reading import read
from tests.datasets import dataset, months, saved

pytestmark = pytest.mark.filterwarnings("ignore:.*(Zarr|consolidated)")
FORMS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF4", "store", "Dataset"]
MONTHS = 4  # in each file
GRIDS = {
    "regular": ([40.0, 50, 60], [0.0, 10, 20, 30]),
    "southward, across Greenwich": ([60.0, 50, 40], [-20.0, -10, 0, 10]),
    "uneven": ([40.0, 43, 60], [0.0, 10, 15, 30]),
    "curvilinear": ([40.0, 50, 60], [0.0, 10, 20, 30]),
}


@dataclass
class File:
    data: xr.Dataset
    values: np.ndarray  # that the lake must give
    skipped: str = ""  # the variable that the receipt must name
    refused: str = ""  # words of its error


def stamped_at_the_start(file):
    file.data["time"] = file.data.time.copy(data=file.data.time_bnds.values[:, 0])


def stamped_at_the_end(file):
    file.data["time"] = file.data.time.copy(data=file.data.time_bnds.values[:, 1])


def bounded_by_its_samples(file):
    file.data.time_bnds.values[:, 1] -= 0.25


def dated_by_its_frequency(file):
    file.data = file.data.drop_vars("time_bnds").assign_attrs(frequency="mon", table_id="Amon")


def times_in_float32(file):
    file.data["time"] = file.data.time.astype(np.float32)


def packed_reference(file):
    file.data.time.attrs["units"] = "days since 20000101"


def units_spelt_out(file):
    file.data.tas.attrs["units"] = "kelvin"


def transposed(file):
    file.data["tas"] = file.data.tas.transpose(*reversed(file.data.tas.dims))


def with_a_fill_value(file):
    file.data.tas.attrs["_FillValue"] = file.data.tas.values[1, 0, 2] = -999.0
    file.values[1, 0, 2] = np.nan


def with_flags_outside_its_range(file):
    file.data.tas.attrs |= {"valid_range": [0.0, 400], "flag_values": [998.0, 999]}
    file.data.tas.values[2, 1, 1], file.values[2, 1, 1] = 999, np.nan


def beside_a_variable_without_places(file):
    file.data["co2"], file.skipped = ("time", np.ones(MONTHS)), "co2"


def stale_range(file):
    file.data.tas.attrs["valid_range"], file.refused = [-90.0, 260], "valid_range"


def times_outside_their_bounds(file):
    file.data["time"], file.refused = file.data.time.copy(data=file.data.time + 99), "outside"


def a_time_twice(file):
    file.data, file.refused = file.data.isel(time=[0, 1, 1, 2]), "twice"


TIMES = [stamped_at_the_start, stamped_at_the_end, bounded_by_its_samples, dated_by_its_frequency]
OTHERS = [times_in_float32, packed_reference, units_spelt_out, with_a_fill_value]
OTHERS += [with_flags_outside_its_range, beside_a_variable_without_places, transposed]
UNSOUND = [stale_range, times_outside_their_bounds, a_time_twice]


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=["orca"], gateways=1, nodes=1, copies=1).connect()


def drawn_file(dice, bounds, calendar, grid, kinds):
    north, east = GRIDS[grid]
    about = {"units": "K", "cell_methods": "time: mean"}
    data = dataset(
        "tas", np.ones(MONTHS), bounds.mean(1), bounds.copy(), calendar, north, east, **about
    )
    data.tas.values *= np.reshape([dice.uniform(250, 300) for _ in range(MONTHS * 12)], (-1, 3, 4))
    if grid == "curvilinear":
        row, column = np.meshgrid(north, east, indexing="ij")
        data = data.drop_vars(["lat", "lon"]).rename_dims(lat="j", lon="i")
        data.coords["lat"] = ("j", "i"), row + column / 10, NORTH
        data.coords["lon"] = ("j", "i"), column + row / 10, EAST
    file = File(data.assign_attrs(table_id="Amon"), data.tas.values.copy())
    for kind in kinds:
        kind(file)
    return file


def in_its_form(data, form, path):
    if form == "store":
        data.to_zarr(path, zarr_format=2)
    elif form != "Dataset":
        data.to_netcdf(path, format=form, engine="netcdf4")
    return data if form == "Dataset" else path


def check_run(lake, folder, seed, kinds_of_files):
    dice, model = random.Random(seed), {"model": f"run{seed}"}
    calendar, grid = dice.choice(CALENDARS), dice.choice(list(GRIDS))
    bounds = months(2001, MONTHS * len(kinds_of_files), calendar).reshape(-1, MONTHS, 2)
    files = [
        drawn_file(dice, b, calendar, grid, k) for b, k in zip(bounds, kinds_of_files, strict=True)
    ]
    sources = [
        in_its_form(f.data, dice.choice(FORMS), folder / str(n)) for n, f in enumerate(files)
    ]
    for kind in UNSOUND if len(files) > 1 else ():
        bad = drawn_file(dice, bounds[0] + 3650, calendar, grid, [kind])
        with pytest.raises(BadRequest, match=bad.refused):
            lake.ingest([*sources, saved(bad.data)], set=model)
    assert not list(lake.keys(model, partial=True))
    for file, source in dice.sample(list(zip(files, sources, strict=True)), len(files)):
        skipped = lake.ingest(source, set=model).skipped
        assert [own.split()[0] for own in skipped] == file.skipped.split()
    request = model | {"date": "all", "area": "global"}
    wanted = np.concatenate([file.values for file in files]).reshape(-1, 12)
    north, east = (own.values.ravel() for own in xr.broadcast(files[0].data.lat, files[0].data.lon))
    parts = lake.extract(request).series()
    stamps = np.concatenate([file.data.time.values for file in files])
    assert len(parts) == 1 or len(set(stamps)) < len(stamps)  # One series has each time once.
    cells = [
        np.flatnonzero(np.isclose(north, a) & np.isclose(east % 360, b % 360)).item()
        for a, b in zip(parts[0].latitude, parts[0].longitude, strict=True)
    ]
    assert sorted(cells) == list(range(12))
    rows = (row for own in parts for row in zip(own.keys(), own.times, own.values, strict=True))
    keys, times, values = zip(*sorted(rows, key=lambda row: row[0]["date"]), strict=True)
    np.testing.assert_array_equal(values, wanted[:, cells])
    firsts = [f"{2001 + n // 12}{n % 12 + 1:02}01" for n in range(len(wanted))]
    assert [(key["date"], key["timespan"]) for key in keys] == [(own, "1mo") for own in firsts]
    due = netCDF4.num2date(stamps, "days since 2000-01-01", calendar)
    assert [str(own)[:16].replace("T", " ") for own in times] == [str(own)[:16] for own in due]
    [means] = lake.extract(request, reduce="overall-mean").series()
    days, whole = np.ptp(bounds, axis=2).ravel(), ~np.isnan(wanted[:, cells]).any(axis=0)
    np.testing.assert_allclose(means.values[0, whole], np.average(wanted[:, cells], 0, days)[whole])


@pytest.mark.parametrize(("seed", "kind"), enumerate(TIMES + OTHERS, 100))
def test_each_kind_of_file_alone(lake, tmp_path, seed, kind):
    check_run(lake, tmp_path, seed, [[kind]])


@pytest.mark.parametrize("seed", range(12))
def test_several_kinds_of_file_in_one_run(lake, tmp_path, seed):
    dice = random.Random(-seed)
    kinds = [
        [dice.choice(TIMES), *(own for own in OTHERS if dice.random() < 0.4)] for _ in range(4)
    ]
    check_run(lake, tmp_path, seed, kinds)


@pytest.mark.parametrize("seed", range(9))
def test_a_netcdf_3_file_that_is_cut_anywhere_is_refused_or_lacks_only_padding(tmp_path, seed):
    dice, path = random.Random(seed), tmp_path / "cut.nc"
    data = dataset("v", np.arange(1, 4).astype(dice.choice(["i1", "i2", "f4"])), np.arange(3.0))
    if dice.random() < 0.5:
        data["w"] = data.v.astype(dice.choice(["i1", "i2"]))
    form = "NETCDF3_" + ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"][seed % 3]
    data.to_netcdf(path, format=form, engine="netcdf4", unlimited_dims=["time"] * (seed % 2))
    whole, fields = path.read_bytes(), read(path).fields
    for size in range(len(whole)):
        path.write_bytes(whole[:size])
        try:
            assert read(path).fields == fields and size > len(whole) - 4
        except BadRequest as error:
            assert path.name in str(error)
