import numpy as np
import pytest

from cubelake.geometry.grids.healpix import healpix_grid


@pytest.mark.parametrize("nside", [1, 4, 32])
def test_a_point_alone_finds_the_cell_that_it_finds_among_others(nside):
    grid, rng = healpix_grid(nside, "nested"), np.random.default_rng(nside)
    points = rng.uniform([-90, -360], [90, 360], (600, 2))
    points[:300] = np.round(points[:300] / 11.25) * 11.25  # many of which are ties
    together = grid.nearest(*points.T)[0].index.tolist()
    assert [grid.nearest(*point[:, None])[0].index.item() for point in points] == together
