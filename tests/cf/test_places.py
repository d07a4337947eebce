"""Which cells a file's values belong to, and how large those are."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from cubelake.errors import BadRequest, Conflict, Incomplete
from tests.calendars.runs import POINT
from tests.cf.datasets import EAST, NORTH, cmip, on_cells
from tests.cf.reading import read
from tests.datasets import dataset, saved

ROW, COLUMN = np.mgrid[0:5, 0:6]
LATITUDE, LONGITUDE = 48 + ROW + 0.1 * COLUMN, 8 + COLUMN + 0.1 * ROW


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=["orca"], gateways=1, nodes=1, copies=1).connect()


def curvilinear(latitude=LATITUDE):
    return on_cells({"lat": (("j", "i"), latitude, NORTH), "lon": (("j", "i"), LONGITUDE, EAST)})


def test_areas_without_units_must_fit_the_spacing(lake, tmp_path):
    def with_areas(size):
        data = curvilinear(LATITUDE + 9).assign_coords(area=(("j", "i"), np.full(ROW.shape, size)))
        data.v.attrs["cell_measures"] = "area: area"
        data.to_netcdf(tmp_path / "grid.nc")
        return data

    in_km = with_areas(7000.0)
    for source, grid in (
        (in_km, None),
        (in_km.drop_vars(["lat", "lon", "area"]), tmp_path / "grid.nc"),
    ):
        with pytest.raises(BadRequest, match="area has no units, and as square metres"):
            lake.ingest(source, grid=grid, set={"model": "areas"})
    assert lake.ingest(with_areas(7e9), set={"model": "areas"}).fields == 1


def test_a_wind_along_a_turned_grid_is_not_regridded(lake):
    axis, request = np.arange(-20.0, 21, 2), {"area": "15/9/14/10", "grid": "1/1"}
    plain = dataset("u", np.array([10.0]), [0.0], lat=axis, lon=axis, standard_name="x_wind")
    lake.ingest(plain, set={"model": "plain"})
    assert (lake.extract(request | {"model": "plain"}).series()[0].values == 10).all()
    pole = {"grid_north_pole_latitude": 80, "grid_north_pole_longitude": -162}
    turned = plain.rename(lat="y", lon="x")
    turned["pole"] = (), 0, pole | {"grid_mapping_name": "rotated_latitude_longitude"}
    turned.y.attrs, turned.x.attrs = {"axis": "Y"}, {"axis": "X"}
    turned.u.attrs["grid_mapping"] = "pole"
    lake.ingest(turned, set={"model": "turned"})
    with pytest.raises(BadRequest, match="along its own grid's axes"):
        lake.extract(request | {"model": "turned"})


def test_a_store_is_saved_under_a_path_with_two_colons(lake, tmp_path):
    lake.ingest(cmip(model="colons"))
    (folder := tmp_path / "run::2").mkdir()
    lake.extract({"model": "colons", "date": "all"}, feature=POINT).save(folder / "a.zarr")
    assert list(tmp_path.iterdir()) == [folder]
    assert xr.open_zarr((folder / "a.zarr").rename(tmp_path / "a.zarr")).tas.count() == 4


def gridspecs(lake, model):
    return {key["gridspec"] for key in lake.keys({"model": model})}


@pytest.mark.parametrize(("by", "together"), [("model", 0), ("model", 1), ("experiment", 0)])
def test_each_run_has_its_own_cell_bounds(lake, by, together):
    rows, east = (
        np.array([250.0, 290, 300, 285, 255]),
        np.arange(0.0, 360, 30) + together + len(by) / 4,
    )
    edges = {
        f"a{together}": [-90.0, -30, -10, 10, 40, 90],
        f"b{together}": [-90.0, -55, -15, 20, 55, 90],
    }

    def bounded(model):
        data = dataset("tas", np.ones(1), [0.0], lat=[-70.0, -25, 0, 35, 70], lon=east)
        data.tas.values *= rows[:, None]
        data["south_north"] = ("lat", "ends"), np.c_[edges[model][:-1], edges[model][1:]]
        data["west_east"] = ("lon", "ends"), np.c_[east - 15, east + 15]
        data.lat.attrs["bounds"], data.lon.attrs["bounds"] = "south_north", "west_east"
        return data.assign_attrs(source_id=model if by == "model" else "one", experiment_id=model)

    first, second = map(bounded, edges)
    if not together:
        lake.ingest(first)
    before = list(lake.keys())
    with pytest.raises(Conflict, match=r"other areas.*--set cell_areas=NAME"):
        lake.ingest([first, second] if together else second)
    assert list(lake.keys()) == before
    for _ in range(2):
        lake.ingest(first)
        lake.ingest(second, set={"cell_areas": "second"})
    for model, own in edges.items():
        request = {"model": "one", by: model, "area": "global"}
        [got] = lake.extract(request, reduce="area-mean").series()
        wanted = np.average(rows, weights=np.diff(np.sin(np.radians(own))))
        assert got.values.item() == pytest.approx(wanted)


@pytest.mark.parametrize(
    ("model", "north"),
    [("poles", np.linspace(-90, 90, 192)[130:160]), ("thirds", 40 + np.arange(1, 30, 2) / 3)],
)
def test_a_statistic_goes_on_across_grids_that_differ_by_rounding(lake, model, north):
    values = np.random.default_rng(1).uniform(1, 2, (10, len(north), 3))
    for name, types in (model, ("f8", "f4")), (model + "-f8", ("f8", "f8")):
        for at, kind in enumerate(types):
            data = dataset("tas", np.ones(5), np.arange(5.0) + 5 * at, lat=north.astype(kind))
            data.tas.values = values[5 * at :][:5]
            lake.ingest(data, set={"model": name, "experiment": "ba"[at]})
    assert len(gridspecs(lake, model)) == 2
    points = {"feature": {"type": "timeseries", "points": [[48, 2], [44, 19], [48, 2]]}}
    anomaly = {"time": "anomaly", "baseline": "20000103/to/20000108"}
    for place, reduce in [
        (points, "running-3-mean"),
        (points, "overall-mean"),
        (points, anomaly),
        ({"area": "49/0/42/20"}, "area-mean/running-3-mean"),
    ]:
        request = place | {"experiment": "b/a", "join": "experiment", "date": "all"}
        [got], [wanted] = (
            lake.extract(request | {"model": own}, reduce=reduce).series()
            for own in (model, model + "-f8")
        )
        assert got.times.tolist() == wanted.times.tolist()
        np.testing.assert_allclose(got.values, wanted.values, atol=1e-4)


def test_a_running_mean_across_two_grids_is_not_whole(lake):
    north = np.linspace(-90, 90, 192)[130:160]
    for at, own in enumerate([north + 0.01, north]):
        lake.ingest(
            dataset("tas", np.ones(5), np.arange(5.0) + 5 * at, lat=own), set={"model": "f4"}
        )
    request = {"model": "f4", "date": "all", "feature": POINT, "reduce": "running-3-mean"}
    with pytest.raises(Incomplete, match="changes its grid"):
        lake.extract(request)
    [first] = lake.extract(request | {"date": "20000101/to/20000105"}).series()
    assert first.values.ravel().tolist() == [1] * 3


def name_of_grid(east):
    [(name,)] = read(dataset("tas", np.ones(1), [0.0], lon=east)).keys("gridspec")
    return name


def test_short_decimals_are_one_grid_in_float32_and_float64():
    east = np.round(229.589 + 0.25 * np.arange(40), 3)
    assert name_of_grid(east.astype(np.float32)) == name_of_grid(east)


def test_a_float32_axis_keeps_the_name_that_stored_runs_have():
    east = ((np.arange(40) + 0.5) * 360 / 432).astype(np.float32)
    assert name_of_grid(east) == "ll-0p8333-ce163f29"


@pytest.mark.parametrize(("start", "then"), [(10, "no bounds"), (11, "mask"), (12, "grid file")])
def test_another_model_s_file_splits_no_run(lake, start, then):
    axes = {"lat": [-70.0, -25, 0, 50, 70], "lon": np.arange(start, 360, 30.0)}
    edges = [-90.0, -55, -15, 20, 55, 90]

    def ingest(model, day, name="tas", has_bounds=True, **how):
        data = dataset(name, np.ones(1), [day], **axes)
        if has_bounds:
            data["south_north"] = ("lat", "ends"), np.c_[edges[:-1], edges[1:]]
            data["west_east"] = ("lon", "ends"), np.c_[axes["lon"] - 15, axes["lon"] + 15]
            data.lat.attrs["bounds"], data.lon.attrs["bounds"] = "south_north", "west_east"
        lake.ingest(data, set={"model": f"{model}{start}"}, **how)

    ingest("other", 0.0, has_bounds=False)
    ingest("own", 0.0)
    if then == "mask":
        ingest("own", 0.0, "mask", has_bounds=False)
    if then == "grid file":
        areas = dataset("areacella", [1e12], [0.0], units="m2", standard_name="cell_area", **axes)
        ingest("own", 1.0, grid=saved(areas.isel(time=0, drop=True)), replace_grid=True)
        ingest("own", 2.0)
    else:
        ingest("own", 1.0, has_bounds=then != "no bounds")
    assert len(gridspecs(lake, f"own{start}")) == 1


@pytest.mark.parametrize("missing", [np.nan, netCDF4.default_fillvals["f8"]])
def test_land_cells_need_no_coordinates(lake, missing):
    is_sea = (ROW < 3) | (COLUMN > 1)
    data = curvilinear(np.where(is_sea, LATITUDE, missing))
    with pytest.raises(BadRequest, match="v has values in cells whose latitude"):
        read(data)
    lake.ingest(data.assign(v=data.v.where(is_sea)), set={"model": "sea"})
    [got] = lake.extract({"model": "sea", "area": "global"}).series()
    assert got.values[0].tolist() == data.v.values[is_sea].tolist()
    assert got.latitude == pytest.approx(LATITUDE[is_sea])


def test_true_coordinates_are_found_beside_nominal_ones():
    nominal = {"j": ("j", 48.0 + ROW[:, 0], NORTH), "i": ("i", 8.0 + COLUMN[0], EAST)}
    assert read(curvilinear().assign_coords(nominal)).fields == read(curvilinear()).fields


def test_coordinates_may_repeat_along_time_but_not_move():
    def two_days(latitude):
        later = curvilinear(latitude).assign_coords(time=np.datetime64("2000-01-02"))
        return xr.concat([curvilinear(), later], "time", coords="all", data_vars="all")

    assert read(two_days(LATITUDE)).fields[:1] == read(curvilinear()).fields
    with pytest.raises(BadRequest, match="lat changes with time"):
        read(two_days(LATITUDE + 1))


def test_a_runs_own_areas_go_before_its_bounds(lake):
    edges, east = np.array([-90.0, -30, -10, 10, 40, 90]), np.arange(7.0, 360, 90)
    data = dataset("tas", np.ones(1), [0.0], lat=[-70.0, -25, 0, 35, 70], lon=east)
    data["south_north"] = ("lat", "ends"), np.c_[edges[:-1], edges[1:]]
    data["west_east"] = ("lon", "ends"), np.c_[east - 45, east + 45]
    data.lat.attrs["bounds"], data.lon.attrs["bounds"] = "south_north", "west_east"
    areas = data.drop_dims("time")
    areas["areacella"] = (
        ("lat", "lon"),
        np.full((5, 4), 1e13),
        {"units": "m2", "standard_name": "cell_area"},
    )
    assert lake.ingest([data, areas], set={"model": "own-areas"}).fields == 2
