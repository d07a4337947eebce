"""Headers that do not place their cells in the plain way: rightly placed, or refused."""

import eccodes
import numpy as np
import pytest

from cubelake.errors import BadGrib, BadRequest
from cubelake.grib import describe
from cubelake.grib.grids import reading
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming.keys import read_identity
from cubelake.model.field import GridSpec
from tests import gribs
from tests.geometry.grids import WORLD, Case, first, last
from tests.geometry.test_grids import assert_placed

LATITUDES = list(eccodes.codes_get_gaussian_latitudes(32))
CIRCLES = [20, 27, 36, 40, 45, 50, 60, 64, 72, 75, 80, 90]  # the first rows of N32


def reduced_gaussian(edition, west, east, size, pl=CIRCLES, missing=False, top=0):
    keys = {"Nj": len(pl), "pl": pl} | first(LATITUDES[top], west)
    keys |= last(LATITUDES[top + len(pl) - 1], east)
    keys |= {"numberOfDataPoints": size} if edition == 2 else {}
    values = np.where(missing & (np.arange(size) % 7 == 0), np.nan, np.arange(size))
    return gribs.message(keys, edition=edition, grid="reduced_gg", values=values, bits=11)


def cells_of(message, feature=WORLD):
    return Case(describe(message).grid, None, None).select(feature)


def assert_as_in_eccodes(message):
    handle = eccodes.codes_new_from_message(message)
    places = [eccodes.codes_get_array(handle, name) for name in ("latitudes", "longitudes")]
    eccodes.codes_release(handle)
    assert_placed(cells_of(message), *places)


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("missing", [False, True])
def test_a_sub_area_has_the_cells_that_its_producer_counted(edition, missing):
    west, east = 61.4, 93
    between_edges = sum(int(east * n // 360 + -west * n // 360) + 1 for n in CIRCLES)
    steps_in_width = sum(int((east - west) * n / 360) + 1 for n in CIRCLES)
    sizes = between_edges, steps_in_width
    messages = [reduced_gaussian(edition, west, east, size, missing=missing) for size in sizes]
    for message in messages * 2:  # In GRIB1 their headers are the same.
        assert_as_in_eccodes(message)
    assert len({describe(message).grid.name for message in messages}) == 2


@pytest.mark.parametrize("edition", [1, 2])
def test_a_sub_area_is_placed_as_in_eccodes_or_refused(edition):
    random, placed, disputed = np.random.default_rng(edition), 0, 0
    for attempt in range(80):
        top, older = int(random.integers(3)), attempt % 2
        west, width = int(random.integers(3600)), int(random.integers(200, 3000))  # in tenths
        pl = CIRCLES[top:]
        between_edges = sum((west + width) * n // 3600 + -west * n // 3600 + 1 for n in pl)
        size = sum(width * n // 3600 + 1 for n in pl) if older else between_edges
        message = reduced_gaussian(
            edition, west / 10, (west + width) % 3600 / 10, size, pl, top=top
        )
        try:
            cells_of(message)
        except BadRequest as refusal:
            assert older
            disputed += "its header and ecCodes disagree" in str(refusal)
        else:
            assert_as_in_eccodes(message)
            placed += 1
    assert placed > 45 and disputed > 5


def test_a_disputed_grid_is_not_named_as_one_that_eccodes_confirms():
    """ecCodes finds an older sub-area's first row from a latitude that the editions round apart."""
    pl = CIRCLES[1:]
    size = sum(50 * n // 360 + 1 for n in pl)
    usual = reduced_gaussian(2, 61.4, 111.4, size, pl, top=1)
    up, down = (gribs.changed(usual, first(LATITUDES[1] + by, 61.4)) for by in (1e-4, -1e-4))
    assert_as_in_eccodes(down)
    with pytest.raises(BadRequest, match="disagree on where they lie"):
        cells_of(up)
    assert describe(up).grid.name != describe(down).grid.name


@pytest.mark.parametrize("edition", [1, 2])
def test_nearly_whole_rows_of_a_sub_area_are_not_taken_for_circles(edition):
    with pytest.raises(BadRequest, match="its header and ecCodes disagree"):
        cells_of(reduced_gaussian(edition, 0, 320, sum(CIRCLES)))


def test_a_globe_that_ends_on_its_first_meridian_is_the_usual_one():
    usual = gribs.message(grid="reduced_gg")
    closed = gribs.changed(usual, {"longitudeOfLastGridPointInDegrees": 0})
    assert describe(closed).grid == describe(usual).grid


def test_a_sub_area_too_large_to_compare_must_be_cut_exactly(monkeypatch):
    monkeypatch.setattr(reading, "MOST_COMPARED", 10)
    between_edges = sum(53 * n // 360 + -22 * n // 360 + 1 for n in CIRCLES)
    exact, older = (
        Case(read_identity(only_field(reduced_gaussian(2, 22, 53, size))).grid, None, None)
        for size in (between_edges, sum(31 * n // 360 + 1 for n in CIRCLES))
    )
    assert len(exact.select(WORLD).index) == between_edges
    with pytest.raises(BadRequest, match="too large to check"):
        older.select(WORLD)


def test_a_sub_area_that_was_stored_as_whole_circles_is_refused():
    rows = {"n": 32, "nj": 3, "top_row": 20, "west": 10.0, "width": 360.0, "scan": 0}
    stored = GridSpec("n32-stored", "reduced_gg", 45, rows | {"pl": [15, 15, 15]})
    with pytest.raises(BadRequest, match="too few cells to go around the globe"):
        Case(stored, None, None).select(WORLD)


def test_short_data_are_not_taken_for_a_smaller_grid():
    with pytest.raises(BadGrib, match="600 values for its 659 cells"):
        describe(reduced_gaussian(1, 0, 356, 600))


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("west", [-180, -30])
def test_whole_gaussian_circles_keep_a_cell_on_greenwich(edition, west):
    assert_as_in_eccodes(reduced_gaussian(edition, west, west + 359.9, sum(CIRCLES)))


@pytest.mark.parametrize("edition", [1, 2])
def test_rows_that_count_only_their_sub_area_stay_inside_it(edition):
    cells = cells_of(reduced_gaussian(edition, 10, 50, sum(CIRCLES)))
    longitudes = np.concatenate([np.linspace(10, 50, count) for count in CIRCLES])
    assert_placed(cells, np.repeat(LATITUDES[:12], CIRCLES), longitudes)


def test_an_area_takes_the_columns_that_overlap():
    keys = {"Ni": 39, "Nj": 1} | first(0, -180) | last(0, 200)
    message = gribs.message(keys, edition=1, values=np.arange(39))
    box = {"type": "boundingbox", "points": [[-1, -175], [1, -155]]}
    assert cells_of(message, box).index.tolist() == [1, 2, 37, 38]


@pytest.mark.parametrize(
    ("grid", "keys", "words"),
    [
        ("global_ll", {"jScansPositively": 1}, "contradict its scanning mode"),
        ("regular_gg", {"jScansPositively": 1}, "contradict its scanning mode"),
        ("global_ll", first(-90, 0) | last(90, 350), "contradict its scanning mode"),
        ("healpix_ring", {"ordering": 192}, "neither ring nor nested"),
    ],
)
def test_an_order_that_would_be_a_guess_is_refused(grid, keys, words):
    usual = gribs.message(grid=grid)
    odd = gribs.changed(usual, keys)
    assert describe(odd).grid.name != describe(usual).grid.name
    with pytest.raises(BadRequest, match=words):
        cells_of(odd)


def test_a_grib1_header_that_describes_too_few_cells_is_refused():
    with pytest.raises(BadGrib, match="packs 684 values for its 570 cells"):
        describe(gribs.changed(gribs.message(edition=1, grid="global_ll"), {"Ni": 30}))
