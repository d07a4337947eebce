"""The vertical axis of a NetCDF file, on less usual kinds of level."""

import pytest
import xarray as xr

from tests import gribs
from tests.client.test_netcdf import cdo


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    with make_module_cluster(nodes=1, copies=1).connect() as lake:
        yield lake


def saved(lake, kind, expver, path):
    keys = {"expver": expver, "paramId": 130, "typeOfLevel": kind}
    lake.ingest([gribs.message(keys | {"level": level}, grid="global_ll") for level in (1, 2)])
    lake.extract({"expver": expver, "levelist": "all", "area": "60/0/30/40"}).save(path)
    return path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each is a variable at level 0")
def test_cdo_finds_icons_model_levels(lake, tmp_path):
    path = saved(lake, "generalVerticalLayer", "icon", tmp_path / "out.nc")
    assert cdo("showlevel", path).split() == ["1", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="soil depths have no units")
def test_a_vertical_axis_has_the_units_that_cf_requires(lake, tmp_path):
    with xr.open_dataset(saved(lake, "depthBelowLandLayer", "soil", tmp_path / "out.nc")) as file:
        assert "units" in file["levelist"].attrs
