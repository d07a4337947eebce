"""Grid files that differ between sites or over time, and NEMO's repeated columns."""

import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake import grib
from tests import gribs
from tests.client.test_grid_files import AREA, BOX, INSIDE, LATITUDE, LONGITUDE, SIZE, field
from tests.frontends.conftest import PATIENT, SHAPE, address, away_from_home  # noqa: F401


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(**SHAPE, settings=PATIENT)


@pytest.fixture
def lake(cluster):
    with cluster.connect() as lake:
        yield lake


@pytest.fixture
def grid_file(tmp_path):
    def write(shift=0):
        path, rows = tmp_path / f"{shift}.csv", np.c_[LATITUDE + shift, LONGITUDE, AREA]
        np.savetxt(path, rows, delimiter=",", header="lat,lon,area", comments="")
        return path

    return write


def outcome(call):
    try:
        return call()
    except cubelake.CubelakeError as error:
        return error


def test_an_area_statistic_is_refused_if_the_sites_files_disagree(lake, grid_file):
    run = {"expver": "two1"}
    lake.ingest(field(1), "kestrel", set=run, grid=grid_file())
    lake.ingest(field(1, step=6), "orca", set=run, grid=grid_file(5))
    got = outcome(lambda: lake.extract(run | {"step": "0/6"}, feature=BOX, reduce="area-mean"))
    assert isinstance(got, cubelake.Conflict)


def test_a_copy_is_refused_until_both_sites_have_the_same_grid_file(lake, grid_file):
    run = {"expver": "copy"}
    lake.add_grid(grid_file(5), field(2), "orca")
    lake.ingest(field(2), "kestrel", set=run, grid=grid_file())
    with pytest.raises(cubelake.Conflict, match="orca has another grid file"):
        lake.copy(run, "orca")
    lake.add_grid(grid_file(), field(2), "orca", replace=True)
    lake.copy(run, "orca")
    lake.release(run, site="kestrel")
    assert lake.extract(run, feature=BOX).series()[0].index.tolist() == INSIDE.tolist()


def test_a_copy_brings_the_grid_file_if_the_target_has_withdrawn_its_own(lake, grid_file):
    run = {"expver": "anew"}
    lake.ingest(field(6), "kestrel", set=run, grid=grid_file())
    [name] = lake.add_grid(grid_file(5), field(6), "orca")
    lake.withdraw({"gridfile": "all", "gridspec": name}, reason="the wrong file", site="orca")
    lake.copy(run, "orca")
    [series] = lake.extract(run | {"site": "orca"}, feature=BOX).series()
    assert series.index.tolist() == INSIDE.tolist()


def test_a_snapshots_region_has_the_cells_of_its_own_grid_file(lake, grid_file):
    request = {"expver": "snap", "feature": BOX, "reduce": "area-mean"}
    lake.ingest(field(3), set={"expver": "snap"}, grid=grid_file())
    snapshot = lake.extract(request).snapshot
    lake.add_grid(grid_file(5), field(3), replace=True)
    [series] = lake.extract(request, as_of=snapshot).series()
    assert series.region.index.tolist() == INSIDE.tolist()


def test_a_withdrawn_version_does_not_hide_a_regions_weights(lake, grid_file):
    lake.ingest(field(4), set={"expver": "gone"}, grid=grid_file())
    for shift in (5, 0):
        [name] = lake.add_grid(grid_file(shift), field(4), replace=True)
    lake.withdraw({"gridfile": "all", "gridspec": name, "step": 1}, reason="the wrong file")
    [series] = lake.extract({"expver": "gone"}, feature=BOX, reduce="area-mean").series()
    assert outcome(lambda: series.region.weights.tolist()) == AREA[INSIDE].tolist()


def test_the_columns_that_nemo_repeats_weigh_nothing(lake, tmp_path):
    columns, rows, radius = 28, 20, 6371229.0
    edges, with_halo = np.linspace(-90, 90, rows + 1), np.arange(-1, columns + 1) % columns
    east, north = np.meshgrid((73 + with_halo * 360 / columns) % 360, (edges[1:] + edges[:-1]) / 2)
    east[-1], north[-1] = east[-2, ::-1], north[-2]  # the fold
    width = np.full(east.shape, radius * 2 * np.pi / columns)
    height = np.ones(east.shape) * radius * np.diff(np.sin(np.radians(edges)))[:, None]
    planes = {"gphit": north, "glamt": east, "e1t": width, "e2t": height}
    mesh = tmp_path / "mesh_mask.nc"
    xr.Dataset({name: (("y", "x"), own) for name, own in planes.items()}).to_netcdf(mesh)
    keys = {"gridDefinitionTemplateNumber": 101, "numberOfDataPoints": SIZE}
    lake.ingest(gribs.message(keys, values=np.ones(SIZE)), set={"expver": "nemo"}, grid=mesh)
    [series] = lake.extract({"expver": "nemo", "area": "63/0/-63/360"}, reduce="area-sum").series()
    belt = 4 * np.pi * radius**2 * np.sin(np.radians(63))
    assert series.values.item() == pytest.approx(belt, rel=1e-6)
    [series] = lake.extract({"expver": "nemo", "area": "global"}, True, reduce="area-sum").series()
    below_the_fold = 2 * np.pi * radius**2 * (1 + np.sin(np.radians(81)))
    assert series.values.item() == pytest.approx(below_the_fold, rel=1e-6)


def test_polytope_interpolates_to_a_fine_grid_by_the_grid_file(lake, grid_file, address, tmp_path):  # noqa: F811
    from polytope.api import Client
    from polytope.api.helpers import HTTPResponseError

    lake.ingest(field(5), set={"expver": "fine"}, grid=grid_file())
    path, refusal = tmp_path / "fine.grib", ""
    try:
        Client(**address).retrieve("any", {"expver": "fine", "grid": "0.125/0.125"}, str(path))
    except HTTPResponseError as error:
        refusal = str(error)
    assert not refusal
    assert len(grib.decode(path.read_bytes())) == 2880 * 1441
