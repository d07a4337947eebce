import numpy as np
import pytest
import shapely

from cubelake.errors import BadRequest, TooLarge
from cubelake.geometry import on_path, parse_feature, select
from cubelake.model.field import GridSpec
from tests.geometry.grids import EVERY, WORLD, case, placed

H2048 = GridSpec("H2048", "healpix", 12 * 2048**2, {"nside": 2048, "order": "nested"})


def chosen(grid, raw):
    try:
        cells = grid.select(raw)
    except BadRequest as error:
        assert "holds no cell centre" in str(error)
        return []
    assert cells.order is None
    assert np.concatenate([np.arange(*run) for run in cells.ranges]).tolist() == list(cells.index)
    assert (cells.latitude == grid.latitude[cells.index]).all()
    return cells.index.tolist()


def within(grid, shape, distance=1e-10):
    shapely.prepare(shape)
    turns = [shapely.points(grid.longitude + turn, grid.latitude) for turn in (-720, -360, 0, 360)]
    return np.flatnonzero(shapely.dwithin(shape, turns, distance).any(axis=0)).tolist()


def places(grid, rng, count):
    """Longitude and latitude near random cells, in either convention for longitude."""
    for cell in rng.choice(grid.spec.size, count):
        middle = np.array([grid.longitude[cell] - rng.choice([0, 360]), grid.latitude[cell]])
        yield (middle + rng.uniform(-1, 1, 2)).clip([-400, -90], [400, 90])


def star(rng, middle, radius):
    angle = np.linspace(0, 2 * np.pi, 24, endpoint=False)
    reach = radius * rng.uniform(0.4, 1, (24, 1))
    return shapely.Polygon(middle + reach * np.c_[np.cos(angle), np.sin(angle)])


@pytest.mark.parametrize("name", EVERY)
def test_polygons_with_holes_and_overlapping_parts_match_shapely(name):
    grid, rng = placed(name), np.random.default_rng(4)
    for middle in places(grid, rng, 4):
        size = rng.choice([6, 30])
        parts = [star(rng, middle, size) - star(rng, middle, size / 3), star(rng, middle + 4, 5)]
        parts = [part & shapely.box(-720, -90, 720, 90) for part in parts]
        expected = within(grid, shapely.union_all(parts))
        assert chosen(grid, shapely.GeometryCollection(parts)) == expected


@pytest.mark.parametrize("name", ["latlon", "latlon-from-180", "latlon-repeated-meridian"])
def test_edges_and_vertices_on_cell_centres_are_inside(name):
    grid, rng = placed(name), np.random.default_rng(5)
    for _ in range(20):
        ring = rng.integers([-40, -18], [40, 19], (6, 2)) * 5.0  # often crosses itself
        ring[:, 0] -= 360  # where an edge of over 180° can only be meant as written
        edges = shapely.LinearRing(ring)
        filled = shapely.make_valid(shapely.Polygon(ring), method="linework")
        expected = sorted({*within(grid, filled), *within(grid, edges)})
        assert chosen(grid, {"type": "polygon", "shape": ring[:, ::-1]}) == expected


@pytest.mark.parametrize("name", EVERY)
def test_circles_are_great_circle_discs(name):
    grid, rng = placed(name), np.random.default_rng(6)
    for x, y in [*places(grid, rng, 5), (0, 90), (10, -88)]:
        for radius in (3.3, 21, 101, 180):
            expected = np.flatnonzero(grid.distances(y, x) <= radius + 1e-10).tolist()
            assert (
                chosen(grid, {"type": "circle", "center": [[y, x]], "radius": radius}) == expected
            )


def test_a_circle_holds_the_cells_on_its_rim():
    cells = case("latlon").select({"type": "circle", "center": [0, 0], "radius": 5})
    assert cells.latitude.tolist() == [5, 0, 0, 0, -5]


@pytest.mark.parametrize("name", ["healpix-nested", "octahedral", "over-greenwich", "lambert"])
@pytest.mark.parametrize("inflate", ["round", "box"])
def test_trajectories_sweep_their_shape(name, inflate):
    grid, rng = placed(name), np.random.default_rng(7)
    path = np.array(list(places(grid, rng, 4)))
    path[2] = path[1]
    raw = {"type": "trajectory", "points": path[:, ::-1], "inflation": [2, 3], "inflate": inflate}
    if inflate == "round":  # a disc, once longitudes shrink by a third
        line = shapely.LineString(path * [2 / 3, 1])
        shrunk = [
            shapely.points((grid.longitude + turn) * 2 / 3, grid.latitude)
            for turn in (-360, 0, 360)
        ]
        expected = np.flatnonzero(shapely.dwithin(line, shrunk, 2).any(axis=0)).tolist()
    else:
        boxes = [shapely.box(x - 3, y - 2, x + 3, y + 2) for x, y in path]
        legs = shapely.convex_hull(shapely.union(boxes[1:], boxes[:-1]))
        expected = within(grid, shapely.union_all(legs))
    assert expected and chosen(grid, raw) == expected


@pytest.mark.parametrize(("inflate", "norm"), [("round", 2), ("box", np.inf)])
def test_a_trajectory_through_levels_and_time(inflate, norm):
    path = np.array([[40, -10, 1000, 0], [48, 3, 500, 6], [57, 15, 700, 12]])
    half = np.array([1.3, 1.7, 130, 2])
    raw = {"type": "trajectory", "points": path, "inflation": half, "inflate": inflate}
    feature, implied = parse_feature(raw)
    assert implied == {"levelist": "370/to/1130", "step": "0/to/14"}
    cells = select(case("over-greenwich").spec, feature)
    flown = np.concatenate([np.linspace(path[i], path[i + 1], 1500) for i in (0, 1)])
    for level, step, any_held in [(850, 2, True), (500, 6, True), (1000, 12, False)]:
        longitude = (cells.longitude + 180) % 360 - 180
        at = np.stack(np.broadcast_arrays(cells.latitude, longitude, level, step), axis=1)
        gap = np.linalg.norm((at[:, None] - flown) / half, norm, axis=2).min(axis=1)
        held = on_path(feature, cells.latitude, cells.longitude, levelist=level, step=step)
        assert held.any() == any_held
        assert held[gap <= 1].all() and not held[gap > 1.01].any()


def test_lines_without_inflation_take_the_cells_they_pass():
    lines = shapely.MultiLineString([[(-6, 1), (11, 1)], [(100, 39), (100, 46)]])
    cells = case("latlon").select(lines)
    found = set(zip(cells.latitude, cells.longitude, strict=True))
    assert found == {(0, 355), (0, 0), (0, 5), (0, 10), (40, 100), (45, 100)}


@pytest.mark.parametrize(
    ("corners", "longitudes"),
    [
        ([[0, -5], [0, 5]], [0, 5, 355]),
        ([[0, 185], [0, 175]], [175, 180, 185]),
        ([[0, -175], [0, 175]], [x for x in range(0, 360, 5) if x != 180]),
        ([[0, 0], [0, 360]], list(range(0, 360, 5))),
        ([[0, -700], [0, 700]], list(range(0, 360, 5))),
    ],
)
def test_boxes_across_meridians(corners, longitudes):
    cells = case("latlon").select({"type": "boundingbox", "points": corners})
    assert cells.longitude.tolist() == longitudes


def test_edges_allow_for_arithmetic_and_no_more():
    grid = case("over-greenwich")  # steps of 0.4 are not exact in binary
    on = grid.select({"type": "boundingbox", "points": [[40, 0], [40, 1.2]]})
    assert on.longitude.tolist() == [0, 0.4, 0.8, 1.2]
    short = grid.select({"type": "boundingbox", "points": [[40, 1e-8], [40, 1.2 - 1e-8]]})
    assert short.longitude.tolist() == [0.4, 0.8]


def test_a_second_polytope_ring_adds_and_a_frame_takes_away():
    grid = placed("latlon")
    outer, inner = shapely.box(-20, -20, 20, 20), shapely.box(-10, -10, 10, 10)
    rings = [list(box.exterior.coords) for box in (outer, inner)]
    assert chosen(grid, {"type": "polygon", "shape": rings}) == within(grid, outer)
    boxes = {"outer_box": [[-20, -20], [20, 20]], "inner_box": [[-10, 350], [10, 370]]}
    assert chosen(grid, {"type": "frame", **boxes}) == within(grid, outer - inner)


def test_a_shape_smaller_than_a_cell_names_the_nearest():
    with pytest.raises(BadRequest, match=r"cell 577 at latitude 50, longitude 5\b"):
        case("latlon").select(shapely.box(3, 48, 4, 49))


def test_an_outline_too_dense_for_one_batch_of_scattered_cells(monkeypatch):
    grid, shape = placed("reduced-rotated"), shapely.Point(10, 0).buffer(80)
    monkeypatch.setattr("cubelake.geometry.grids.scattered._SMALLEST_BATCH", 128)
    monkeypatch.setattr("cubelake.geometry.areas.MAX_CROSSINGS", 1500)
    assert chosen(grid, shape) == within(grid, shape)


def test_limits_on_cells_and_crossings():
    with pytest.raises(TooLarge, match="50,331,648 cells"):
        select(H2048, parse_feature(WORLD)[0])
    saw = [[80 * (-1) ** i, i / 100] for i in range(10_000)]
    with pytest.raises(TooLarge, match="crosses the grid's rows"):
        select(H2048, parse_feature({"type": "polygon", "shape": saw})[0])
