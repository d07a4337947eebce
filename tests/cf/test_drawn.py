"""Datasets drawn over calendars, dimension orders, types, packing, masks, chunks and formats."""

import random

import netCDF4
import numpy as np
import pytest
import xarray as xr

from cubelake.client.cf import slabs
from tests.calendars.runs import CALENDARS, POINT, texts
from tests.cf.datasets import cmip

pytestmark = pytest.mark.filterwarnings("ignore:.*(Zarr|consolidated|multiple fill)")
FORMS = ["NETCDF3_64BIT", "NETCDF4", 2, 3, "Dataset"]
PACKINGS = [
    {"dtype": "f4", "_FillValue": 1e20},
    {"dtype": "f8"},
    {"dtype": "i2", "scale_factor": 0.0017, "add_offset": 275.3, "_FillValue": -32767},
    {
        "dtype": "i2",
        "scale_factor": np.float32(0.01),
        "add_offset": np.float32(9),
        "_FillValue": -1,
    },
]


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster().connect()


def draw(seed, folder):
    """Returns what to ingest, and its `ta` as xarray and netCDF4 have it."""
    dice, form = random.Random(seed), FORMS[seed % len(FORMS)]
    calendar, start = CALENDARS[seed % len(CALENDARS)], dice.choice(["1900-01-01", "2000-01-01"])
    freq, periods = dice.choice([("D", 95), ("MS", 24)])
    dataset = cmip("ta", f"m{seed}", calendar, start, periods, freq)
    factors = xr.DataArray([1, 1 / 1.01], {"plev": ("plev", [85000.0, 50000], {"units": "Pa"})})
    ta = (dataset.ta * factors).assign_attrs(dataset.ta.attrs)
    ta = ta.where((ta < 290) | (ta.lat == 48))
    dataset["ta"] = ta.transpose(*dice.sample(ta.dims, 4))
    dataset.time.encoding = {"units": "hours since 0001-01-01", "dtype": "f8"}
    if form == "Dataset":
        return dataset.chunk(time=7) if seed % 2 else dataset, dataset.ta
    encoding, path = dict(PACKINGS[seed % len(PACKINGS)]), folder / "drawn"
    chunks = tuple(dice.randint(1, size) for size in dataset.ta.shape)
    if isinstance(form, int):
        dataset.to_zarr(path, zarr_format=form, encoding={"ta": encoding | {"chunks": chunks}})
        return path, xr.load_dataset(path, engine="zarr").ta
    if encoding["dtype"] == "f8":
        dataset.ta.attrs["valid_max"] = 400.0
        dataset.ta.loc[{"lat": 46, "lon": 0}] = 401
    encoding |= {"chunksizes": chunks, "zlib": True} if form == "NETCDF4" else {}
    dataset.to_netcdf(path, format=form, encoding={"ta": encoding})
    with netCDF4.Dataset(path) as file:
        masked = np.ma.getmaskarray(file["ta"][:])
    return path, xr.load_dataset(path).ta.where(~masked)


@pytest.mark.parametrize("seed", range(20))
def test_series_are_xarrays_and_statistics_follow_the_calendar(lake, seed, tmp_path, monkeypatch):
    monkeypatch.setattr(slabs, "BLOCK_VALUES", 200)
    source, ta = draw(seed, tmp_path)
    receipt = lake.ingest(source, set={"valid_range": "mask"})
    assert (receipt.fields, receipt.skipped) == (2 * len(ta.time), [])
    ta = ta.astype(np.float64).transpose("time", "plev", "lat", "lon")
    request = {"model": f"m{seed}", "param": "ta", "levelist": "850/500", "date": "all"}
    if seed % 7 == 0:
        lake.seal()
    for series in lake.extract(request | {"area": "global"}, partial=True).series():
        level = ta.sel(plev=100 * float(series.key["levelist"]))
        assert texts(series.times) == texts(ta.time.values)
        cells = level.sel(
            lat=xr.DataArray(series.latitude), lon=xr.DataArray((series.longitude + 9) % 360 - 9)
        )
        assert cells.shape[1] == 12
        assert np.array_equal(series.values, cells, equal_nan=True)
    point = ta.sel(plev=85000, lat=48, lon=2)
    if len(point) == 24:
        days = point.time.dt.days_in_month.values.reshape(2, 12)
        reduce, expected = "yearly-mean", np.average(point.values.reshape(2, 12), 1, days)
    else:
        reduce, expected = "monthly-mean", point.resample(time="MS").mean()[:3]
        request["month"] = "1/2/3"
    [series] = lake.extract(request | {"levelist": 850}, feature=POINT, reduce=reduce).series()
    np.testing.assert_allclose(series.values[:, 0], expected, rtol=1e-13)


@pytest.mark.parametrize("chunks", [(1, 1, 6, 10), (50, 1, 2, 3), (7, 2, 6, 1), (1, 1, 1, 1)])
def test_each_chunk_is_read_once_and_no_read_is_large(chunks, monkeypatch):
    monkeypatch.setattr(slabs, "BLOCK_VALUES", 300)
    values = np.arange(50 * 3 * 6 * 10).reshape(50, 3, 6, 10)
    reads = np.zeros_like(values)

    def read(region):
        assert all(own.start % size == 0 for own, size in zip(region, chunks, strict=True))
        assert values[region].size <= 300
        reads[region] += 1
        return values[region]

    found = {place: own.tolist() for place, own in slabs.slabs(read, values.shape, chunks, 2)}
    assert found == {place: values[place].ravel().tolist() for place in np.ndindex(50, 3)}
    assert (reads == 1).all()
