"""Files, stores and Datasets give the same values, or are refused."""

import os
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

from cubelake import grib
from cubelake.client.cf.fields import Reader
from cubelake.errors import BadRequest
from tests.as_a_user import POINT
from tests.cf.datasets import cmip
from tests.cf.reading import read
from tests.datasets import dataset, saved

DAYS = np.arange(3.0)
PACKED = {"scale_factor": np.float32(0.1), "add_offset": np.float32(1)}


@pytest.fixture(params=["file", "store", "stored Dataset", "decoded Dataset"])
def given(request, tmp_path):
    def in_its_form(data):
        if request.param == "store":
            data.to_zarr(tmp_path / "a.zarr", zarr_format=2)
            return tmp_path / "a.zarr"
        if request.param == "decoded Dataset":
            return xr.load_dataset(saved(data))
        return saved(data) if request.param == "file" else data

    return in_its_form


@pytest.mark.parametrize(
    ("stored", "about", "wanted"),
    [
        (
            np.int8([20, -2, -56]),
            {"_Unsigned": "true", "valid_range": np.int8([0, -56])},
            [20, np.nan, 200],
        ),
        (
            np.int16([3, 998, 997]),
            PACKED | {"valid_range": np.int16([3, 997])},
            [1.3, np.nan, 100.7],
        ),
        (np.int16([3, 998, 997]), PACKED | {"valid_range": [0.5, 200.5]}, [1.3, 100.8, 100.7]),
        (np.float32([-1, 0, 5]), {"valid_min": np.float32(0)}, [np.nan, 0, 5]),
    ],
    ids=["unsigned", "packed", "a range that is not packed", "one end"],
)
def test_values_outside_the_valid_range_are_missing(stored, about, wanted):
    got = read(saved(dataset("v", stored, DAYS, **about)), valid_range="mask").first_cells()
    np.testing.assert_allclose(got, wanted, rtol=1e-6)


@pytest.mark.parametrize(
    "values", [DAYS + 70, np.arange(50.0, 80), np.linspace(-40, 64, 300), np.r_[np.ones(299), 61]]
)
def test_a_range_makes_no_value_missing_unasked(values):
    path = saved(dataset("v", values, np.arange(float(len(values))), valid_range=[-90.0, 60]))
    with pytest.raises(BadRequest, match=r"of v lie outside its `valid_range`.*valid_range=ignore"):
        read(path)
    assert read(path, valid_range="ignore").first_cells() == values.tolist()
    with pytest.raises(BadRequest, match="valid_range is mask or ignore, not 'keep'"):
        read(path, valid_range="keep")


@pytest.mark.parametrize(
    ("stored", "about"),
    [
        (np.int8([20, -2, 90]), {"_Unsigned": "true", "valid_range": np.int8([0, -56])}),
        (np.int16([20, 32761, 90]), {"scale_factor": 1.0, "valid_range": np.int16([0, 20000])}),
        (np.int16([20, -9999, 90]), {"valid_min": np.int16(0)}),
        (np.float32([20, -999.9, 90]), {"valid_min": np.float32(0)}),
        (np.float32([20, 1e20, 90]), {"valid_range": np.float32([0, 100])}),
    ],
)
def test_a_marker_outside_the_range_is_missing_unless_it_is_to_be_kept(stored, about):
    path = saved(dataset("v", stored, DAYS, **about))
    np.testing.assert_array_equal(read(path).first_cells(), [20, np.nan, 90])
    assert np.isfinite(read(path, valid_range="ignore").first_cells()).all()


@pytest.mark.parametrize(
    ("stored", "about"),
    [
        (np.uint8([20, 230, 254]), {"valid_range": np.uint8([0, 200])}),
        (np.int16([20, 32767, 90]), {"valid_range": np.int16([-32000, 32000])}),
        (np.int16([20, 32766, 90]), {"scale_factor": -1.0, "valid_max": np.int16(100)}),
        (np.float32([20, -999, -998]), {"valid_min": np.float32(0)}),
        (np.float32([2e20, 3e20, 4e20]), {"valid_max": np.float32(1)}),
    ],
    ids=["a storm", "packed anew", "packed downwards", "depths", "other units"],
)
def test_what_may_have_been_measured_is_no_marker(stored, about):
    with pytest.raises(BadRequest, match="valid_range=mask"):
        read(saved(dataset("v", stored, DAYS, **about)))


def test_the_choice_for_a_range_is_no_key(shared_cluster):
    lake, keys = shared_cluster.connect("orca"), {"model": "ranged"}
    data = dataset("v", np.array([1.0, 70, 2]), DAYS, valid_max=60.0)
    with pytest.raises(BadRequest, match="such as 70"):
        lake.ingest(saved(data), set=keys)
    assert not lake.simulations("ranged").simulations
    lake.ingest(saved(data.isel(time=[0, 1])), set=keys | {"valid_range": "mask"})
    with lake.step(set=keys | {"valid_range": "ignore"}) as step:
        step.put(data.isel(time=[2]))
    [series] = lake.extract(keys | {"date": "all"}, feature=POINT).series()
    np.testing.assert_array_equal(series.values[:, 0], [1, np.nan, 2])
    assert "valid_range" not in series.key


@pytest.mark.parametrize(
    ("outliers", "valid"),
    [
        (-0.001 * np.arange(1, 41), 20),
        (-np.arange(1.0, 13).repeat(9), 20),
        (-np.arange(1.0, 31), 400),
    ],
    ids=["noise", "codes", "some junk"],
)
def test_many_outliers_of_a_true_range_are_missing(outliers, valid):
    values = np.r_[outliers, np.full(valid, 5.0)]
    days = np.arange(float(len(values)))
    got = read(saved(dataset("v", values, days, valid_min=0.0)), valid_range="mask").first_cells()
    np.testing.assert_array_equal(got, np.where(values < 0, np.nan, values))


@pytest.mark.parametrize("given", ["store", "stored Dataset", "decoded Dataset"], indirect=True)
@pytest.mark.parametrize(
    ("stored", "packing", "wanted"),
    [(np.float32([150, 1240, 155]), {}, [150, 1240, 155]), (np.int16([2770] * 3), PACKED, 278)],
    ids=["sums that outgrew it", "in unpacked units"],
)
def test_a_range_does_not_count_in_stores_and_datasets(given, stored, packing, wanted):
    data = dataset("v", stored, DAYS, valid_range=np.float32([0, 1000]), **packing)
    np.testing.assert_allclose(read(given(data)).first_cells(), wanted, rtol=1e-6)


def test_a_variable_with_a_range_may_have_no_values():
    assert len(read(dataset("v", DAYS * np.nan, DAYS, valid_max=1.0)).fields) == 3


@pytest.mark.parametrize(
    ("given", "most", "units"),
    [
        ("file", 100, "%"),
        ("file", 254, "flag table"),
        ("store", 254, "flag table"),
        ("store", 100, "%"),
        ("decoded Dataset", 100, "%"),
    ],
    indirect=["given"],
)
def test_flags_outside_the_range_leave_the_units(given, most, units):
    about = {"valid_range": np.uint8([0, most]), "flag_values": np.uint8([253, 254])}
    got = read(given(dataset("ice", np.uint8([20, 254, 90]), DAYS, units="%", **about)))
    assert grib.describe(got.fields[0]).variable.units == units
    np.testing.assert_array_equal(got.first_cells(), [20, np.nan if units == "%" else 254, 90])


def test_packed_flags_are_missing_unless_xarray_has_forgotten_the_packing():
    about = {"valid_range": np.uint8([0, 100]), "flag_values": np.uint8([253, 254])}
    data = dataset("ice", np.uint8([20, 254, 90]), DAYS, units="1", scale_factor=0.01, **about)
    decoded = xr.load_dataset(saved(data))
    np.testing.assert_allclose(read(decoded).first_cells(), [0.2, np.nan, 0.9])
    assert grib.describe(read(decoded.drop_encoding()).fields[0]).variable.units == "flag table"


@pytest.mark.parametrize("kind", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize("unlimited", [[], ["time"]])
def test_a_netcdf_3_file_cut_at_any_byte_of_its_values_is_refused(tmp_path, kind, unlimited):
    data = dataset("v", np.int16([1, 2, 0x7A7A]), DAYS).assign_attrs(history="edited " * 100)
    path = tmp_path / "a.nc"
    last = xr.Dataset(coords=data.coords, attrs=data.attrs).assign(v=data.v)
    last.to_netcdf(path, format="NETCDF3_" + kind, engine="netcdf4", unlimited_dims=unlimited)
    with netCDF4.Dataset(path, "a") as file:
        file.delncattr("history")  # That leaves room in the header.
    whole = path.read_bytes()
    end = whole.rindex(b"zz") + 2
    path.write_bytes(whole[:end])
    assert read(path).first_cells() == [1, 2, 0x7A7A]
    for size in range(end - 130, end):
        path.write_bytes(whole[:size])
        with pytest.raises(BadRequest, match="cut short"):
            read(path)


@pytest.mark.parametrize("version", [2, 3])
def test_a_store_with_groups_is_refused(tmp_path, version):
    for group in None, "ocean":
        cmip().to_zarr(tmp_path, mode="a", group=group, zarr_format=version, consolidated=False)
    with pytest.raises(BadRequest, match="it has groups, such as ocean"):
        read(tmp_path)


def test_two_colons_in_a_path_name_no_other_store(tmp_path):
    for model in "draft", "final":
        cmip(model=model).to_zarr(tmp_path / model, zarr_format=2)
    named = (tmp_path / "final").rename(tmp_path / "draft::v2")
    assert set(read(named).keys("model")) == {("final",)}


def test_a_name_that_requests_use_gets_an_underscore():
    assert set(read(dataset("to", DAYS, DAYS)).keys("param")) == {("to_",)}


@pytest.mark.parametrize("blank", [np.nan, ""])
def test_blank_labels_keep_out_only_their_variable(blank):
    data = dataset("pr", DAYS, DAYS)
    data["parts"] = data.pr.expand_dims(part=[blank] * 3)
    got = read(data)
    assert got.first_cells() == DAYS.tolist()
    assert "parts of the Dataset: the labels along part are blank" in got.skipped
    with pytest.raises(BadRequest, match="the labels along part are blank"):
        read(data.drop_vars("pr"))


def test_a_range_from_high_to_low_is_none():
    got = read(saved(dataset("v", DAYS + 280, DAYS, valid_range=[350.0, 150])))
    assert got.first_cells() == [280, 281, 282]
    falling = {"scale_factor": -1.0, "valid_range": np.int16([0, 5])}
    got = read(
        saved(dataset("v", np.int16([1, 9, 3]), DAYS, **falling)), valid_range="mask"
    ).first_cells()
    np.testing.assert_array_equal(got, [-1, np.nan, -3])


@pytest.mark.filterwarnings("ignore:.*multiple fill values")
@pytest.mark.parametrize(
    ("stored", "code"),
    [
        (np.float32(1e20), np.float64(1e20)),
        (np.float64(1e20), np.float32(1e20)),
        (np.float32(-99.9), "-99.9f"),
        (np.int16(-999), "-999"),
    ],
)
@pytest.mark.parametrize("is_opened", [False, True])
def test_a_missing_value_may_have_another_type(stored, code, is_opened):
    data = dataset("v", np.array([1, stored, 2], stored.dtype), DAYS)
    with netCDF4.Dataset(path := saved(data, encoding={"v": {"_FillValue": None}}), "a") as file:
        file["v"].setncattr("missing_value", code)
    got = read(xr.load_dataset(path) if is_opened else path).first_cells()
    np.testing.assert_array_equal(got, [1, np.nan, 2])


def test_repeated_labels_keep_out_only_their_variable():
    data = dataset("pr", DAYS, DAYS)
    data["parts"] = data.pr.expand_dims(tile=["grass", "tree", "grass"])
    assert "parts of the Dataset: two places along tile have the same label" in read(data).skipped
    with pytest.raises(BadRequest, match="two places along tile"):
        read(data.drop_vars("pr"))


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
@pytest.mark.parametrize(("times", "written", "fill"), [(5, 4, None), (5, 2, -999), (1, 0, None)])
def test_a_record_that_is_not_written_is_no_step(form, times, written, fill):
    days = np.arange(float(times))
    path = saved(dataset("tas", days, days), format=form, unlimited_dims=["time"])
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("ts", "f4", ("time", "lat", "lon"), fill_value=fill)
        file["ts"][:written] = np.ones((written, 3, 3))
    with pytest.raises(BadRequest, match="ts has no value at its last time"):
        read(path)
    assert len(read(xr.load_dataset(path)).fields) == 2 * times
    with netCDF4.Dataset(path, "a") as file:
        file["ts"][times - 1] = 1
    assert len(read(path).fields) == 2 * times


def half_written(days, cells, form="NETCDF4"):
    """Two levels with a coast, of which the last time has only so many cells."""
    path = saved(dataset("tas", days, days), format=form, unlimited_dims=["time"])
    values = np.ma.masked_equal(np.tile([1, 1, 0, 1, 1, 1, 1, 1, 0], (len(days), 2)), 0)
    values[-1, cells:] = np.ma.masked
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("depth", 2)
        file.createVariable("depth", "f4", ("depth",))[:] = [5, 10]
        ocean = file.createVariable("so", "f4", ("time", "depth", "lat", "lon"), fill_value=-9)
        ocean[:] = values.reshape(-1, 2, 3, 3)
    return path


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
@pytest.mark.parametrize("cells", [1, 4, 9, 13, 16])
def test_a_record_that_breaks_off_is_no_step(form, cells):
    with pytest.raises(BadRequest, match="so breaks off within its last time"):
        read(half_written(DAYS, cells, form))
    assert len(read(half_written(DAYS, 17, form)).fields) == 3 * len(DAYS)


@pytest.mark.parametrize("cells", [0, 4, 9])
def test_a_file_of_one_record_is_compared_with_the_files_before_it(cells):
    reader = Reader({"model": "toy"})
    list(reader.fields(Path(half_written(DAYS[:1], 18))))
    with pytest.raises(BadRequest, match="so breaks off"):
        list(reader.fields(Path(half_written(DAYS[1:2], cells))))


@pytest.mark.parametrize("cloudy", [[(2, 0), (2, 8)], [(1, 3), (2, 8)], [(2, 4)]])
def test_cells_that_come_and_go_are_no_unfinished_record(cloudy):
    data = dataset("sst", DAYS, DAYS)
    data.sst.values = np.ones((3, 3, 3))
    for day, cell in cloudy:
        data.sst.values[day].flat[cell] = np.nan
    assert len(read(saved(data, unlimited_dims=["time"])).fields) == 3


def test_a_store_that_lacks_its_last_chunk_is_refused(tmp_path):
    encoding = {"v": {"chunks": (1, 3, 3)}}
    dataset("v", DAYS, DAYS).to_zarr(tmp_path, zarr_format=2, encoding=encoding)
    (tmp_path / "v" / "2.0.0").unlink()
    with pytest.raises(BadRequest, match="v has no value at its last time"):
        read(tmp_path)


def test_a_file_that_changes_while_it_is_read_is_refused():
    fields = Reader({"model": "toy"}).fields(path := Path(saved(dataset("v", DAYS, DAYS))))
    next(fields)
    os.utime(path, (0, 0))
    with pytest.raises(BadRequest, match="changed while it was being read"):
        list(fields)


def test_a_stores_broken_metadata_are_named(tmp_path):
    dataset("v", DAYS, DAYS).to_zarr(tmp_path, zarr_format=2)
    (tmp_path / "v" / ".zattrs").write_text('{"units": "K",}')
    with pytest.raises(BadRequest, match=r"v/\.zattrs is no JSON"):
        read(tmp_path)
