"""Each place on a NEMO mesh has its area once, however the mesh repeats it."""

import numpy as np
import pytest
import xarray as xr

from cubelake import grib
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.geometry.grids.unstructured import UnstructuredGrid
from tests.client.test_grid_files import field


@pytest.mark.parametrize(
    ("point", "position", "halo"),
    [
        ("t", 1, 1),
        ("t", 1, 0),
        ("v", 3, 1),
    ],
)
def test_what_a_fold_about_t_points_repeats_weighs_nothing(tmp_path, point, position, halo):
    width, pivot = 30 - 2 * halo, 19 - halo
    i, j = np.meshgrid(np.arange(-halo, width + halo) % width, np.arange(20) + (point == "v") / 2)
    folded = (j > pivot) | ((j == pivot) & (i > width / 2))
    i, j = np.where(folded, -i % width, i), np.where(folded, 2 * pivot - j, j)
    planes = {
        "gphi": 4 * j,
        "glam": i * 360 / width,
        "e1": np.ones(i.shape),
        "e2": np.ones(i.shape),
    }
    mesh = xr.Dataset({name + point: (("y", "x"), own) for name, own in planes.items()})
    mesh.to_netcdf(path := tmp_path / "mesh_mask.nc")
    *_, areas = read_grid_file(path, grib.describe(field(1, position=position)).grid)
    assert areas.sum() == len({*zip(i.ravel(), j.ravel(), strict=True)})
    stored = UnstructuredGrid(i.size, planes["gphi"], planes["glam"], planes["e1"])
    assert (stored.areas(stored.everything()) == areas).all()  # as an earlier release saved it


def test_the_cells_around_a_pole_keep_their_areas():
    east, north = np.meshgrid([0.0, 120, 240], [-90.0, 0, 90])
    grid = UnstructuredGrid(9, north, np.where(north == 0, east, 0), np.ones(9))
    assert grid.areas(grid.everything()).sum() == 9
