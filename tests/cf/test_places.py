"""Which cells a file's values belong to, and how large those are."""

import numpy as np
import pytest
import xarray as xr

from cubelake.errors import BadRequest
from tests.calendars.runs import POINT
from tests.cf.datasets import EAST, NORTH, cmip, on_cells
from tests.datasets import dataset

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
