"""Every cell is where ecCodes, or the GRIB standard, puts it."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.geometry import needs_coordinates, parse_feature, select
from cubelake.geometry.grids import cache
from cubelake.model.field import GridSpec
from tests.geometry import grids
from tests.geometry.grids import EVERY, WORLD, build, case, latlon, placed, plane

MODES = range(0, 256, 16)


def assert_placed(cells, latitude, longitude, tolerance=1e-9):
    assert cells.index.tolist() == list(range(len(latitude)))
    assert np.abs(cells.latitude - latitude).max() < tolerance
    assert np.abs((cells.longitude - longitude + 180) % 360 - 180).max() < tolerance
    assert 0 <= cells.longitude.min() <= cells.longitude.max() < 360


def stored(table, mode):
    """A table with rows from the south and columns from the west, in a scanning mode's order."""
    table = table[:: 1 if mode & 64 else -1, :: -1 if mode & 128 else 1]
    table = (table.T if mode & 32 else table).copy()
    if mode & 16:
        table[1::2] = table[1::2, ::-1]
    return table.ravel()


@pytest.mark.parametrize("name", EVERY)
def test_coordinates_match_eccodes(name):
    grid = case(name)
    tolerance = 1e-4 if "rotated" in name else 1e-6
    assert_placed(grid.select(WORLD), grid.latitude, grid.longitude, tolerance)


@pytest.mark.parametrize("name", EVERY)
def test_parameters_are_small_and_survive_the_wire(name):
    spec = case(name).spec
    packed = msgspec.msgpack.encode(spec)
    assert len(packed) < 500
    assert msgspec.msgpack.decode(packed, type=GridSpec) == spec


@pytest.mark.parametrize("mode", MODES)
def test_latlon_in_every_scanning_mode(mode):
    longitude, latitude = np.meshgrid(np.arange(-4, 7, 2), np.arange(10, 17, 2))
    cells = latlon(10, 16, -4, 6, 2, mode=mode, placed=False).select(WORLD)
    assert_placed(cells, stored(latitude, mode), stored(longitude, mode))


@pytest.mark.parametrize("mode", MODES)
def test_lambert_in_every_scanning_mode(mode):
    usual = case("lambert")
    latitude, longitude = (stored(values.reshape(20, 30), mode) for values in usual[1:])
    start = latitude[0], longitude[0]
    grid = plane(30, start, mode, placed=False, **grids.METRES, **grids.CONE)
    assert_placed(grid.select(WORLD), latitude, longitude, 1e-5)


def test_south_polar_grid_mirrors_the_northern_one():
    north = case("polar")
    keys = {"LaDInDegrees": 60, "orientationOfTheGrid": 255e6, "projectionCentreFlag": 128}
    south = plane(20, (-77, 200), 0, placed=False, **keys, **grids.METRES)
    assert_placed(south.select(WORLD), -north.latitude, north.longitude, 1e-6)


def test_transverse_mercator_starts_at_its_false_origin():
    keys = {"Ni": 3, "Nj": 2, "scanningMode": 64, "Di": 10**5, "Dj": 10**5, "shapeOfTheEarth": 6}
    keys |= {"latitudeOfReferencePoint": 49 * 10**6, "longitudeOfReferencePoint": -2 * 10**6}
    keys |= {"scaleFactorAtReferencePoint": 1.0, "XR": 4 * 10**7, "X1": 4 * 10**7, "Y1": 0}
    grid = build("GRIB2", 6, False, gridDefinitionTemplateNumber=12, **keys)
    cells = grid.select(WORLD)
    assert (cells.latitude[0], cells.longitude[0]) == pytest.approx((49, 358))
    assert cells.latitude[3] == pytest.approx(49 + np.degrees(1000 / 6371229))


def test_both_editions_give_the_same_parameters():
    for sample in ("reduced_gg_pl_32", "regular_gg_sfc"):
        assert build(f"{sample}_grib1").spec == build(f"{sample}_grib2").spec
    one, two = (latlon(-10, 10, -20, 20, 5, sample=sample) for sample in ("GRIB1", "GRIB2"))
    assert one.spec == two.spec


def test_a_fine_healpix_grid_nests_inside_a_coarse_one():
    rng = np.random.default_rng(0)
    coarse = case("healpix-nested")
    chosen = rng.choice(coarse.spec.size, 50)
    points = np.c_[coarse.latitude[chosen], coarse.longitude[chosen]]
    fine = GridSpec("H8192", "healpix", 12 * 8192**2, {"nside": 8192, "order": "nested"})
    cells = select(fine, parse_feature({"type": "position", "points": points})[0])
    assert (cells.index[cells.order] // 1024**2 == chosen).all()


@pytest.mark.parametrize("name", ["latlon", "gaussian", "octahedral", "reduced-rotated"])
def test_weights_cover_the_sphere(name):
    cells = case(name).select(WORLD)
    weights = cells.weights()
    assert weights.sum() == pytest.approx(4 * np.pi * 6_371_229**2)
    mean = np.average(np.sin(np.radians(cells.latitude)) ** 2, weights=weights)
    assert mean == pytest.approx(1 / 3, abs=2e-3)


def test_weights_of_equal_area_and_conformal_grids():
    assert case("healpix-nested").select(WORLD).weights() == pytest.approx(5.1010e14 / 768, 1e-4)
    assert case("equal-area").select(WORLD).weights() == pytest.approx(50_000**2)
    cells = case("mercator").select(WORLD)
    shrinking = np.cos(np.radians(cells.latitude)) / np.cos(np.radians(20))
    assert cells.weights() == pytest.approx((90_000 * shrinking) ** 2)


@pytest.mark.parametrize("name", EVERY)
def test_a_cell_is_the_same_in_any_feature(name):
    grid = placed(name)
    middle = grid.spec.size // 2
    one = grid.select(
        {"type": "position", "points": [grid.latitude[middle], grid.longitude[middle]]}
    )
    assert one.latitude[0] == grid.latitude[one.index[0]] == grid.latitude[middle]
    assert one.weights()[0] == grid.select(WORLD).weights()[one.index[0]]


@pytest.mark.parametrize(
    ("sample", "keys", "words"),
    [
        ("sh_ml_grib2", {}, "sh holds spectral coefficients"),
        ("GRIB2", {"gridDefinitionTemplateNumber": 90}, "space_view.*no coordinates"),
        ("GRIB2", {"gridDefinitionTemplateNumber": 101}, "uuid.*a grid file is needed"),
        ("GRIB2", {"gridDefinitionTemplateNumber": 40}, "Gaussian number 0"),
        ("GRIB2", {"Ni": 2_000_000_000}, "describes .* cells and holds 496"),
    ],
)
def test_grids_without_cells_are_refused_by_name(sample, keys, words):
    with pytest.raises(BadRequest, match=words):
        build(sample, placed=False, **keys).select(WORLD)


def test_unstructured_grid_takes_its_coordinates_from_outside():
    like = case("octahedral-part")
    spec = GridSpec("icon", "unstructured_grid", like.spec.size, {"number": 26})
    coordinates = like.latitude, like.longitude, np.arange(spec.size)
    assert needs_coordinates(spec) and not needs_coordinates(like.spec)
    for raw in (
        {"type": "circle", "center": [50, 0], "radius": 9},
        {"type": "position", "points": [[50, 1], [41, -9], [50, 1]]},
    ):
        cells = select(spec, parse_feature(raw)[0], coordinates)
        assert cells.index.tolist() == like.select(raw).index.tolist() == cells.weights().tolist()
    far = parse_feature({"type": "position", "points": [[0, 0]]})[0]
    with pytest.raises(BadRequest, match="outside the regional grid"):
        select(spec, far, coordinates)
    with pytest.raises(BadRequest, match="grid file has 5 latitudes"):
        select(spec, far, (like.latitude[:5], like.longitude[:5]))


def test_the_cache_drops_coordinates_before_tables(monkeypatch):
    monkeypatch.setattr(cache, "MAX_PLACED_CELLS", 1000)
    held = cache.GridCache()
    table, lambert = held.get(case("latlon").spec), held.get(case("lambert").spec)
    assert held.get(case("lambert").spec) is lambert
    held.get(case("polar").spec)
    assert held.get(case("latlon").spec) is table
    assert held.get(case("lambert").spec) is not lambert


def test_threads_share_grids():
    specs = [msgspec.structs.replace(case(name).spec, name=name) for name in EVERY] * 4
    world = parse_feature(WORLD)[0]
    with ThreadPoolExecutor(8) as pool:
        counts = list(pool.map(lambda spec: len(select(spec, world).index), specs))
    assert counts == [spec.size for spec in specs]
