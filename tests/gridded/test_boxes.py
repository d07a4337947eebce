"""Areas have rows and columns, or corners, and the real CDO remaps them."""

import numpy as np
import pytest
import xarray as xr

from cubelake import grib
from tests.client.test_netcdf import cdo, complaints
from tests.gridded.holdings import BOX, DAYS, EVERY, daily, field, request, smooth

DIMENSIONS = {"regular": ("latitude", "longitude"), "gaussian": ("latitude", "longitude")}
DIMENSIONS |= {"rotated": ("rlat", "rlon"), "lambert": ("y", "x")}
STATIONS = {"type": "timeseries", "points": [[48.86, 2.35], [40.4, -3.7]], "names": ["P", "M"]}
MODELS = {"class": "d1", "model": "icon/ifs-nemo", "param": "2t", "date": "all"}


@pytest.mark.parametrize("name", EVERY)
def test_each_value_is_exact_at_its_place(lake, name):
    result = lake.extract(request(name) | BOX)
    got = result.to_xarray()["2t"].isel(time=0)
    assert got.dims == DIMENSIONS.get(name, ("cell",))
    held = got.notnull().values
    assert held.sum() == len(result.series()[0].index)
    assert (got.values == grib.decode(field(name))[got.cell_index.values])[held].all()
    assert abs(got - smooth(got.latitude, got.longitude)).max() < 1e-3
    assert -20 < got.longitude.min() < -4 and 8 < got.longitude.max() < 25
    assert np.array_equal(got.in_box, held) if name in ("rotated", "lambert") else held.all()


@pytest.mark.parametrize("name", EVERY)
def test_cdo_remaps_the_file_and_agrees_on_its_areas(lake, name, tmp_path):
    result = lake.extract(request(name, area="66/-18/34/22"))
    path = result.save(tmp_path / "box.nc")
    assert not (found := complaints(path)), "\n".join(found)
    target = "gridtype=lonlat\nxsize=3\nysize=2\nxfirst=-4\nxinc=6\nyfirst=47\nyinc=6\n"
    (tmp_path / "target").write_text(target)
    for method in ["remapcon", "remapbil"][: 1 + (name in DIMENSIONS)]:
        words = (
            "outputtab,nohead,lat,lon,value",
            f"-{method},{tmp_path / 'target'}",
            "-seltimestep,1",
        )
        north, east, values = np.array(cdo(*words, path).split(), float).reshape(6, 3).T
        assert abs(values - smooth(north, east)).max() < 0.15
    stated = result.to_xarray()
    plain = stated.drop_vars("cell_area")
    del plain["2t"].attrs["cell_measures"]
    plain.reset_coords(["latitude_bounds", "longitude_bounds"]).drop_vars(
        ["step", "reference_time", "cell_index", "in_box", "crs"], errors="ignore"
    ).to_netcdf(tmp_path / "plain.nc")
    from_corners = np.array(
        cdo("outputf,%.8g,1", "-gridarea", tmp_path / "plain.nc").split(), float
    )
    assert from_corners == pytest.approx(stated.cell_area.values.ravel(), rel=0.01)


def test_longitudes_run_on_and_the_old_list_is_one_call_away(lake):
    def longitudes(area):
        return lake.extract(request("regular", area=area)).to_xarray().longitude.values.tolist()

    assert longitudes("50/-4/48/4") == longitudes("50/356/48/4") == [-4, -2, 0, 2, 4]
    assert longitudes("50/176/48/-176") == [176, 178, 180, 182, 184]
    assert longitudes("90/-180/-90/180") == list(range(-180, 180, 2))
    assert longitudes("global") == list(range(0, 360, 2))
    result = lake.extract(request("regular") | BOX)
    listed = result.to_xarray()["2t"].stack(cell=("latitude", "longitude")).sortby("cell_index")
    assert np.array_equal(listed, result.series()[0].values)


def test_models_on_different_grids_share_stations_and_regions(lake, tmp_path):
    lake.ingest([daily(model, "2t", day) for model in ("icon", "ifs-nemo") for day in range(3)])
    result = lake.extract(MODELS, feature=STATIONS)
    got = result.to_xarray()
    assert dict(got["2t"].sizes) == {"model": 2, "time": 3, "point": 2}
    assert got.station.values.tolist() == ["P", "M"] and "2t_present" not in got
    assert got.gridspec.values.tolist() == ["h8-nested", "h4-nested"]
    for model, grid in zip(got.model.values, got.gridspec.values, strict=True):
        cells = got.cell_index.sel(grid=grid).values
        expected = [grib.decode(daily(model, "2t", day))[cells] for day in range(3)]
        assert np.array_equal(got["2t"].sel(model=model), expected)
    with xr.open_dataset(result.save(tmp_path / "models.nc")) as saved:
        assert np.array_equal(saved["2t"].transpose(*got["2t"].dims), got["2t"])
    assert complaints(tmp_path / "models.nc") == []
    means = lake.extract(MODELS | {"area": "70/-20/20/50"}, reduce="area-mean").to_xarray()["2t"]
    assert means.dims == ("time", "model") and means.notnull().all()
    assert means.time[0] == np.datetime64(DAYS[0])
    both = lake.extract(MODELS | BOX | {"grid": "4/4"}).to_xarray()["2t"]
    assert both.dims == ("time", "model", "latitude", "longitude") and both.notnull().all()
