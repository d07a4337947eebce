"""Regions as segments against the cells listed one by one, and fractions against shapely."""

import numpy as np
import pytest
import shapely

from cubelake.geometry import OffGrid, parse_feature
from cubelake.geometry.parsing.geojson import read_regions
from cubelake.geometry.regions.selection import list_regions, select_regions
from cubelake.geometry.regions.shapes import centres
from cubelake.geometry.sphere import EARTH_RADIUS
from cubelake.model.arrays import aranges
from cubelake.model.field import GridSpec
from cubelake.model.reduction import Stage
from tests.geometry import grids
from tests.geometry.grids import GLOBAL, WORLD, case

CENTRE, FRACTION = Stage("area", ("mean",)), Stage("area", ("mean",), fractions=True)


def healpix(nside):
    return GridSpec(f"h{nside}", "healpix", 12 * nside**2, {"nside": nside, "order": "nested"})


def blob(random, latitude, longitude, size):
    turn = np.sort(random.uniform(0, 2 * np.pi, 12))
    reach = size * random.uniform(0.3, 1, 12)
    ring = np.c_[longitude + reach * np.cos(turn), (latitude + reach * np.sin(turn)).clip(-90, 90)]
    return shapely.make_valid(shapely.Polygon(ring), method="structure")


def regions(shapes):
    features = [
        {"type": "Feature", "geometry": shape.__geo_interface__, "properties": {"id": at}}
        for at, shape in enumerate(shapes)
    ]
    return read_regions({"type": "FeatureCollection", "features": features}, "ID")


def true_area(shape):
    flat = shapely.transform(
        shapely.segmentize(shape, 0.01),
        lambda p: np.c_[np.radians(p[:, 0]), np.sin(np.radians(p[:, 1]))],
    )
    return flat.area * EARTH_RADIUS**2


def assert_runs_are_the_listed_cells(spec, feature, stage):
    segments, listed = (
        select_regions(spec, feature, None, stage).segments,
        list_regions(spec, feature, None, stage),
    )
    counts, kept = segments["stop"] - segments["start"], listed.weights > 0
    assert np.array_equal(aranges(segments["start"], counts), listed.cells.index[kept])
    assert np.array_equal(segments["region"].repeat(counts), listed.regions[kept])
    assert np.array_equal(segments["weight"].repeat(counts), listed.weights[kept])


@pytest.mark.parametrize("stage", [CENTRE, FRACTION])
@pytest.mark.parametrize("name", [*GLOBAL, *grids.REGIONAL])
def test_runs_hold_the_listed_cells(name, stage):
    grid, random = case(name), np.random.default_rng(1)
    around = random.integers(0, grid.spec.size, 6)
    shapes = [blob(random, grid.latitude[at], grid.longitude[at], 30) for at in around]
    assert_runs_are_the_listed_cells(grid.spec, regions(shapes), stage)
    assert_runs_are_the_listed_cells(grid.spec, parse_feature(WORLD)[0], stage)


@pytest.mark.parametrize("seed", range(8))
def test_nested_ranges_of_shapes_anywhere(seed):
    random = np.random.default_rng(seed)
    places = random.uniform([-90, -200, 1], [90, 380, 70], (5, 3))
    shapes = [blob(random, *place) for place in places] + [shapely.box(-20, 10.2, 95, 90)]
    assert_runs_are_the_listed_cells(healpix(2 ** (seed % 7 + 1)), regions(shapes), CENTRE)
    disc = {"type": "circle", "center": [places[0, :2].tolist()], "radius": 40}
    assert_runs_are_the_listed_cells(healpix(64), parse_feature(disc)[0], CENTRE)


def test_the_globe_is_one_run_at_any_resolution():
    found = select_regions(healpix(8192), parse_feature(WORLD)[0], None, CENTRE)
    assert found.segments[["start", "stop"]].tolist() == [(0, 12 * 8192**2)]
    assert found.areas[0] == pytest.approx(4 * np.pi * EARTH_RADIUS**2, 1e-6)


# One has no lattice, and the other has rows without cells.
@pytest.mark.parametrize("name", sorted(GLOBAL.keys() - {"reduced-rotated", "reduced-latlon"}))
def test_fractions_add_up_to_each_polygons_area(name):
    random = np.random.default_rng(2)
    places = random.uniform([-90, -200, -2], [90, 380, 1.5], (30, 3))
    shapes = [blob(random, north, east, 10**size) for north, east, size in places]
    shapes += [
        shapely.box(-180, -90, 180, 90),
        shapely.box(0, 40, 90, 90) - shapely.box(9, 50, 20, 60),
    ]
    found = select_regions(case(name).spec, regions(shapes), None, FRACTION)
    assert found.areas == pytest.approx(list(map(true_area, shapes)), rel=2e-3)


def test_each_cells_fraction_is_its_overlap():
    grid, shape = case("latlon"), blob(np.random.default_rng(3), 50, 2, 25)
    listed = list_regions(grid.spec, regions([shape]), None, FRACTION)
    east, north = (grid.longitude + 180) % 360 - 180, grid.latitude
    cells = shapely.intersection(
        shapely.box(east - 2.5, north - 2.5, east + 2.5, north + 2.5), shape
    )
    expected = np.array([true_area(cell) for cell in cells])
    assert np.array_equal(listed.cells.index, np.flatnonzero(expected))
    assert listed.weights == pytest.approx(expected[expected > 0], abs=1e-5 * expected.max())


@pytest.mark.parametrize("name", ["lambert", "rotated"])
def test_tiles_share_out_a_regional_grids_cells(name):
    grid = case(name)
    middle = grid.spec.size // 2 + 12
    north, east = grid.latitude[middle], grid.longitude[middle]
    tiles = [
        shapely.box(east + x, north + y, east + x + 1, north + y + 1)
        for x in (-1, 0)
        for y in (-1, 0)
    ]
    found = select_regions(grid.spec, regions(tiles), None, FRACTION)
    assert found.areas == pytest.approx(list(map(true_area, tiles)), rel=1e-2)
    assert found.shares.tolist() == [1] * 4


def test_fractions_of_cells_without_outlines():
    like, shapes = case("gaussian"), [shapely.box(3, 40, 31, 57), shapely.box(11, 42, 11.2, 42.1)]
    exact = list_regions(like.spec, regions(shapes), None, FRACTION)
    spec = GridSpec("mesh", "unstructured_grid", like.spec.size)
    coordinates = like.latitude, like.longitude, like.select(WORLD).weights()
    found = list_regions(spec, regions(shapes), coordinates, FRACTION)
    got, expected = np.zeros((2, 2, spec.size))
    got[found.regions, found.cells.index] = found.weights
    expected[exact.regions, exact.cells.index] = exact.weights
    assert (np.abs(got - expected).max(axis=1) < 0.1 * expected.max(axis=1)).all()
    assert got.sum(axis=1) == pytest.approx(expected.sum(axis=1), rel=0.01)


def test_a_repeated_meridian_counts_once():
    spec = grids.latlon(-90, 90, 0, 360, 5).spec
    for stage in (CENTRE, FRACTION):
        found = select_regions(spec, parse_feature(WORLD)[0], None, stage)
        assert found.areas[0] == pytest.approx(4 * np.pi * EARTH_RADIUS**2, 1e-6)


@pytest.mark.parametrize("stage", [CENTRE, FRACTION])
def test_the_share_that_a_regional_grid_covers(stage):
    spec = grids.latlon(40.5, 59.5, 0.5, 19.5, 1).spec
    shapes = [shapely.box(west, 45, west + 10, 50) for west in (0, 15, 17.5, 40)]
    found = select_regions(spec, regions(shapes), None, stage)
    assert found.shares == pytest.approx([1, 0.5, 0.25, 0], abs=0.005) and found.shares[0] == 1
    with pytest.raises(OffGrid):
        select_regions(spec, regions(shapes[3:]), None, stage)


def test_polygons_of_one_name_are_one_region():
    feature = regions(
        [shapely.box(0, 0, 2, 2), shapely.box(-12, -2, -10, 2) | shapely.box(-8, -2, -6, 2)]
    )
    assert feature.regions == ["0", "1"]
    assert np.ravel(centres(feature)) == pytest.approx([1, 0, 1, 351], abs=0.01)
