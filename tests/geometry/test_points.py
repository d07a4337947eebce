import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.model.field import GridSpec
from tests.geometry.grids import GLOBAL, REGIONAL, WORLD, Case, case, placed


def position(*points, **fields):
    return {"type": "position", "points": list(points), **fields}


def assert_nearest(grid, points):
    cells = grid.select(position(*points))
    assert (np.diff(cells.index) > 0).all()
    for point, index in zip(points, cells.index[cells.order], strict=True):
        distances = grid.distances(*point)
        assert distances[index] <= distances.min() + 1e-9, point


@pytest.mark.parametrize("name", GLOBAL)
def test_nearest_by_great_circle_anywhere(name):
    rng = np.random.default_rng(1)
    points = np.c_[rng.uniform(-90, 90, 400), rng.uniform(-360, 360, 400)].tolist()
    awkward = [[90, 0], [-90, 77], [0, 180], [0, -180], [10, -0.01], [10, 359.99], [89.9, 200]]
    assert_nearest(placed(name), points + awkward)


@pytest.mark.parametrize("name", REGIONAL)
def test_nearest_within_a_region(name):
    grid, rng = placed(name), np.random.default_rng(2)
    accepted = []
    for cell in rng.choice(grid.spec.size, 150):
        point = [grid.latitude[cell], grid.longitude[cell]]
        grid.select(position(point))  # a centre is always on its grid
        moved = [min(point[0] + rng.uniform(-1, 1), 90), point[1] + rng.uniform(-1, 1)]
        try:
            grid.select(position(moved))
        except BadRequest:
            continue
        accepted.append(moved)
    assert len(accepted) > 100
    assert_nearest(grid, accepted)


def test_many_points_are_searched_in_batches():
    grid = placed("healpix-nested")
    chosen = np.random.default_rng(3).choice(grid.spec.size, 100_000)
    points = np.c_[grid.latitude[chosen], grid.longitude[chosen]].tolist()
    cells = grid.select(position(*points))
    assert (cells.index[cells.order] == chosen).all()


def test_order_and_duplicates_are_kept():
    cells = case("latlon").select(position([0, 5], [90, 0], [0.1, 5.1], [0, 10]))
    assert cells.index.tolist() == [0, 1297, 1298]
    assert cells.ranges.tolist() == [[0, 1], [1297, 1299]]
    wire = cells.cells()
    assert wire.count == 3
    assert np.frombuffer(wire.order, np.int64).tolist() == [1, 0, 1, 2]
    assert np.frombuffer(wire.longitude).tolist() == [0, 5, 10]


@pytest.mark.parametrize("name", REGIONAL)
def test_a_point_off_a_regional_grid_is_refused(name):
    with pytest.raises(BadRequest, match=r"point 'Perth' .* outside the regional grid"):
        case(name).select(position([-32, 116], names=["Perth"]))


def test_a_region_ends_half_a_cell_beyond_its_centres():
    grid = case("over-greenwich")
    cells = grid.select(position([60.24, -12.19], [34.76, 20.19]))
    assert cells.latitude.tolist() == [35, 60]
    assert cells.longitude.tolist() == [20, 348]
    for point in ([60.26, 0], [34.74, 0], [50, -12.21], [50, 20.21]):
        with pytest.raises(BadRequest, match="outside"):
            grid.select(position(point))


def test_swapped_coordinates_are_named_when_that_would_fit():
    with pytest.raises(BadRequest, match="swapped"):
        case("over-greenwich").select(position([2.35, 48.86]))
    with pytest.raises(BadRequest, match=r"^(?!.*swapped)"):
        case("over-greenwich").select(position([0, 0]))


@pytest.mark.filterwarnings("error")
def test_cells_off_the_earth_are_never_taken():
    plane = {"proj": "laea", "lat_0": 90.0, "lon_0": 0.0, "R": 6_371_229.0}
    layout = {"ni": 21, "nj": 21, "dx": 1e6, "dy": 1e6, "scan": 64, "origin": [-1e7, -1e7]}
    spec = GridSpec(
        "hemisphere", "lambert_azimuthal_equal_area", 441, layout | {"projection": plane}
    )
    grid = Case(spec, None, None)
    on_earth = np.hypot(*np.mgrid[-10:11, -10:11]).ravel() < 2 * 6.371229
    assert grid.select(WORLD).index.tolist() == np.flatnonzero(on_earth).tolist()
    assert on_earth[grid.select({"type": "position", "points": [[-80, 45]]}).index].all()
