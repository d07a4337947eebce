"""A grid file shows to whoever sees a run on its grid."""

import contextlib
from unittest import mock

import dask
import numpy as np
import pytest
import xarray as xr

import cubelake
from tests.as_a_user import grib
from tests.client.test_grid_files import csv_file, field
from tests.lake import Simulation
from tests.security.test_issuers import token_from

FILES = {"gridfile": "coordinates", "param": "all", "step": "all"}


def run_on_a_grid(name, north):
    y, x = np.mgrid[:5, :6].astype(float)
    places = {"lat": (("y", "x"), north + y + x / 10), "lon": (("y", "x"), x + y / 10)}
    return xr.Dataset({"tos": (("y", "x"), x)}, places, {"source_id": name})


def files_listed(lake):
    return {
        one["name"]
        for site in lake.call("GET", "/v1/streams")["sites"]
        for one in site["streams"]
        if one["name"].startswith("grid-")
    }


def member(lake, role, project, site=None):
    return lake.with_token(lake.issue_token(project, role, site, projects=[project])["token"])


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=["kestrel", "orca"], nodes=1, copies=1)


def test_an_outsider_sees_a_grid_file_only_once_a_run_on_it_is_published(cluster):
    lake = cluster.connect("kestrel")
    before = files_listed(lake)
    lake.ingest(run_on_a_grid("ours", 44), project="p1", stream="ours")
    [file] = files_listed(lake) - before
    grid = FILES | {"gridspec": file.removeprefix("grid-")}
    outsiders = [
        token_from(cluster.connect(site), "ana", "read")[0] for site in ("kestrel", "orca")
    ]
    for ana in outsiders:
        assert file not in files_listed(ana)
        assert file not in str(ana.call("GET", "/v1/simulations"))
        assert grid["gridspec"] not in str(list(ana.keys(FILES, partial=True)))
        assert not ana.download(grid, partial=True).messages()
        with pytest.raises(cubelake.CubelakeError) as refusal:
            ana.download(FILES | {"gridspec": "another"})
        assert grid["gridspec"] not in str(refusal.value)
    assert len(member(lake, "read", "p1").download(grid).messages()) == 3

    lake.publish("ours")
    for ana in outsiders:
        assert file in files_listed(ana) and len(ana.download(grid).messages()) == 3


def test_a_writer_finds_the_version_of_a_hidden_file_for_a_grid_that_it_has(cluster):
    lake = cluster.connect("kestrel")
    before = files_listed(lake)
    lake.ingest(run_on_a_grid("first", 10), project="p1")
    [file] = files_listed(lake) - before
    writer, grid = member(lake, "write", "p2", "kestrel"), {"gridspec": file.removeprefix("grid-")}
    assert {key["step"] for key in writer.keys(FILES | grid)} == {"0"}
    assert not writer.download(FILES | grid, partial=True).messages()
    writer.ingest(run_on_a_grid("second", 10), project="p2")
    assert len(writer.download(FILES | grid).messages()) == 3


def test_an_outsider_does_not_see_a_grid_file_that_came_before_its_run(make_cluster, tmp_path):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1)
    job = member(lake := cluster.connect("kestrel"), "write", "p1", "kestrel")
    job.add_grid(csv_file(tmp_path), field(6))
    [file] = files_listed(lake)
    grid = FILES | {"gridspec": file.removeprefix("grid-")}
    outsiders = [token_from(cluster.connect(s), "ana", "read")[0] for s in ("kestrel", "orca")]
    for ana in outsiders:
        assert not files_listed(ana) and not ana.download(grid, partial=True).messages()
        assert grid["gridspec"] not in str(list(ana.keys(FILES, partial=True)))
    job.add_grid(csv_file(tmp_path), field(6))  # Its writer can send it again.
    job.ingest(field(6), project="-")
    for ana in outsiders:
        assert files_listed(ana) == {file} and ana.download(grid).messages()


def test_a_private_runs_copy_brings_its_grid_file(cluster):
    lake, point = cluster.connect("kestrel"), {"type": "timeseries", "points": [[-28, 2]]}
    lake.ingest(run_on_a_grid("copied", -30), project="p1")
    writer = member(cluster.connect("orca"), "write", "p1", "orca")
    writer.copy({"model": "copied"}, "orca")
    assert len(writer.extract({"model": "copied", "site": "orca"}, feature=point)) == 1


def bounded(name, edges, east):
    places = {"lat": [-70.0, -25, 0, 35, 70], "lon": east}
    data = xr.Dataset({"tas": (("lat", "lon"), np.ones((5, len(east))))}, places)
    data["lat_bnds"] = ("lat", "ends"), np.c_[edges[:-1], edges[1:]]
    data["lon_bnds"] = ("lon", "ends"), np.c_[east - 15, east + 15]
    data.lat.attrs["bounds"], data.lon.attrs["bounds"] = "lat_bnds", "lon_bnds"
    return data.assign_attrs(source_id=name)


def test_an_outsider_can_write_on_a_grid_whose_file_is_hidden(cluster):
    lake, edges = cluster.connect("kestrel"), [-90.0, -30, -10, 10, 40, 90]
    lake.ingest(bounded("a", edges, east := np.arange(0.0, 360, 30)), project="p1")
    writer = member(lake, "write", "p2", "kestrel")
    assert writer.ingest(bounded("b", edges, east), project="p2").fields == 1


@pytest.mark.parametrize("columns", [12, 4500], ids=["all cells", "a sample"])
def test_other_areas_are_refused_though_the_grids_file_is_hidden(cluster, columns):
    lake, east = cluster.connect("kestrel"), np.linspace(1.0, 331, columns)
    edges, others = np.array([[-90.0, -30, -10, 10, 40, 90], [-90.0, -55, -15, 20, 55, 90]])
    lake.ingest(bounded(f"c{columns}", edges, east), project="p1")
    writer = member(lake, "write", "p2", "kestrel")
    before, run = files_listed(writer), bounded(f"d{columns}", others, east)
    with pytest.raises(cubelake.Conflict, match="other areas"):
        writer.ingest(run, project="p2")
    assert files_listed(writer) == before
    assert writer.ingest(run, project="p2", set={"cell_areas": "own"}).fields == 1
    nearly = bounded(f"e{columns}", edges * (1 - 1e-6), east)
    assert writer.ingest(nearly, project="p2").fields == 1


def test_a_run_whose_keys_its_writer_has_never_seen_can_share_a_hidden_grid(make_cluster):
    lake, edges = make_cluster(nodes=1, copies=1).connect(), [-90.0, -30, -10, 10, 40, 90]
    lake.ingest(grib(20000101))
    lake.ingest(bounded("a", edges, east := np.arange(0.0, 360, 30)), project="p1")
    writer = member(lake, "write", "p2", "kestrel")
    assert writer.ingest(bounded("b", edges, east), project="p2").fields == 1


def test_two_users_chunked_views_of_one_selector_keep_their_own_values(make_cluster):
    lake, selector = make_cluster(nodes=1, copies=1).connect(), {"param": "2t"}
    for seed, project in enumerate(["p1", "p2"]):
        lake.ingest(Simulation(f"000{seed}", seed=seed).steps([0, 1]), project=project)
    users = [member(lake, "read", project) for project in ("p1", "p2")]
    snapshot = lake.keys(selector).snapshot
    views = [one.open_dataset(selector, chunks={}, as_of=snapshot)["2t"] for one in users]
    for together, view in zip(dask.compute(*views), views, strict=True):
        xr.testing.assert_identical(together, view.compute())


def test_other_areas_are_refused_after_the_grids_file_was_unreadable(cluster):
    lake, east = cluster.connect("kestrel"), np.arange(2.0, 360, 30)
    lake.ingest(bounded("f", [-90.0, -30, -10, 10, 40, 90], east))
    other = bounded("g", [-90.0, -55, -15, 20, 55, 90], east)
    unreadable = mock.patch.object(cubelake.Lake, "download", side_effect=cubelake.Incomplete(""))
    for trouble in unreadable, contextlib.nullcontext():
        with trouble, pytest.raises(cubelake.Conflict, match="other areas"):
            lake.ingest(other)
