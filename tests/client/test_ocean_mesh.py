"""A mesh that goes round the globe, and has no cells on land."""

import numpy as np
import shapely

import cubelake
from tests import gribs
from tests.client.test_grid_file_versions import outcome


def test_a_polygon_over_a_coast_gives_its_sea_cells(make_cluster, tmp_path):
    lake = make_cluster(sites=("kestrel",), nodes=1, copies=1).connect()
    cells = [(north, east) for north in range(-87, 90, 6) for east in range(3, 360, 6)]
    sea = [(north, east) for north, east in cells if abs(north) > 35 or east > 50]
    np.savetxt(mesh := tmp_path / "mesh.csv", sea, delimiter=",", header="lat,lon", comments="")
    keys = {"gridDefinitionTemplateNumber": 101, "numberOfDataPoints": len(sea)}
    lake.ingest(gribs.message(keys), grid=mesh)
    got = outcome(lambda: lake.extract({"param": "all"}, feature=shapely.box(-30, -20, 20, 5)))
    assert not isinstance(got, cubelake.Incomplete)
    assert got.series()[0].values.shape == (1, 20)


def test_a_mesh_of_the_atlantic_and_the_arctic_is_not_global(make_cluster, tmp_path):
    lake = make_cluster(sites=("kestrel",), nodes=1, copies=1).connect()
    cells = [(north, east) for north in range(-75, 90, 6) for east in range(3, 360, 6)]
    sea = [(north, east) for north, east in cells if north > 66 or not 20 < east < 290]
    np.savetxt(mesh := tmp_path / "mesh.csv", sea, delimiter=",", header="lat,lon", comments="")
    keys = {"gridDefinitionTemplateNumber": 101, "numberOfDataPoints": len(sea)}
    lake.ingest(gribs.message(keys), grid=mesh)
    assert lake.extract({"param": "all"}, True, feature=shapely.box(-10, -60, 100, -40)).partial
