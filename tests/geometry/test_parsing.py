from datetime import date

import msgspec
import pytest
import shapely
from hypothesis import given
from hypothesis import strategies as st

from cubelake.errors import BadRequest, TooLarge
from cubelake.geometry import Feature, is_points, parse_feature, select
from tests.geometry.grids import case
from tests.properties import seeded

P = [[48, 2]]
TWO = [[0, 0], [10, 10]]
RING = [[0, 0], [10, 0], [10, 20]]
STEPS = {"start": 0, "end": 24}
VALID = [
    ({"type": "timeseries", "points": P}, {}),
    ({"type": "timeseries", "points": P, "time_axis": "step", "range": STEPS}, {"step": "0/to/24"}),
    ({"type": "timeseries", "points": P, "axes": "step", "range": STEPS}, {"step": "0/to/24"}),
    (
        {
            "Type": "TimeSeries",
            "points": P,
            "time_axis": "date",
            "range": {"start": date(2020, 1, 1), "end": "20200301", "interval": 2},
        },
        {"date": "2020-01-01/to/20200301/by/2"},
    ),
    (
        {"type": "verticalprofile", "points": P, "range": {"start": 0.5, "end": 1000}},
        {"levelist": "0.5/to/1000"},
    ),
    ({"type": "position", "points": P, "labels": ["Paris"]}, {}),
    ({"type": "boundingbox", "points": [[0, 0, 850], [9, 9, 500]]}, {"levelist": "500/to/850"}),
    ({"type": "circle", "center": [[0, 0, 500]], "radius": 9}, {"levelist": "500"}),
    ({"type": "polygon", "shape": RING}, {}),
    ({"type": "frame", "outer_box": TWO, "inner_box": [[2, 2], [3, 3]]}, {}),
    (
        {
            "type": "trajectory",
            "axes": ["step", "longitude", "latitude"],
            "points": [[1, 0, 0], [6, 10, 10]],
            "inflation": [0.5, 5, 5],
        },
        {"step": "30m/to/390m"},
    ),
    ({"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [RING]}}, {}),
]


@pytest.mark.parametrize(("raw", "keys"), VALID)
def test_features_imply_keys_and_survive_the_wire(raw, keys):
    feature, implied = parse_feature(raw)
    assert implied == keys
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(feature), type=Feature) == feature


def test_every_spelling_of_a_polygon_is_the_same():
    flipped = [[x, y] for y, x in RING]
    geometry = {"type": "Polygon", "coordinates": [flipped]}
    spellings = [
        {"type": "polygon", "shape": [RING]},
        {"type": "polygon", "shape": flipped, "axes": ["longitude", "latitude"]},
        {"type": "polygon", "shape": geometry},
        {"type": "polygon", "geojson": {"type": "MultiPolygon", "coordinates": [[flipped]]}},
        {"type": "Polygon", "coordinates": [[[*vertex, 120.0] for vertex in flipped]]},
        {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": geometry}]},
    ]
    expected = parse_feature({"type": "polygon", "shape": RING})
    assert [parse_feature(raw) for raw in spellings] == [expected] * len(spellings)
    assert not is_points(expected[0])


def test_geojson_points_keep_their_names():
    stations = [
        {"type": "Feature", "geometry": shapely.Point(x, y), "properties": {"NAME": name}}
        for name, y, x in [("Paris", 48, 2), ("Suva", -18, 178)]
    ]
    collection = {"type": "FeatureCollection", "features": stations}
    feature, _ = parse_feature({"type": "timeseries", "points": collection})
    assert is_points(feature) and feature.kind == "timeseries"
    assert feature.names == ["Paris", "Suva"]
    assert feature.coordinates.tolist() == [[48, 2], [-18, 178]]


def test_a_radius_in_kilometres():
    feature, _ = parse_feature({"type": "circle", "center": P, "radius_km": 111.2})
    assert feature.radius == pytest.approx(1, rel=1e-4)


@pytest.mark.parametrize(
    ("raw", "words"),
    [
        ("Paris", "must be a mapping"),
        ({"type": "timeserie"}, "did you mean 'timeseries'"),
        ({"type": "shapefile", "file": "basin.shp"}, "read by the client"),
        ({"type": "position"}, "needs `points`"),
        ({"type": "position", "point": P}, "did you mean 'points'"),
        ({"type": "position", "points": []}, "must be a list of"),
        ({"type": "position", "points": [[95, 10]]}, "latitude 95 .* swapped"),
        ({"type": "position", "points": [[95, 100]]}, "latitude 95 is outside -90 to 90$"),
        ({"type": "position", "points": [[5e6, 4e5]]}, "not projected metres"),
        ({"type": "position", "points": [[5, 4000]]}, "longitude 4000"),
        ({"type": "position", "points": [[float("nan"), 1]]}, "NaN"),
        ({"type": "position", "points": [["48,5", 2]]}, "'48,5' is not a number"),
        ({"type": "position", "points": [[True, 2]]}, "True is not a number"),
        ({"type": "position", "points": [[10**400, 2]]}, "too large"),
        ({"type": "position", "points": [[1, 2], [3]]}, r"holds \[3\]"),
        ({"type": "position", "points": [TWO]}, "is not a number"),
        ({"type": "position", "points": P, "names": ["a", "b"]}, "one name for each"),
        ({"type": "timeseries", "points": P, "range": STEPS}, "needs one `time_axis`"),
        ({"type": "timeseries", "points": P, "time_axis": "week"}, "cannot hold 'week'"),
        ({"type": "verticalprofile", "points": P, "range": {"start": 1}}, "`start` and `end`"),
        ({"type": "boundingbox", "points": RING}, "2 opposite corners"),
        ({"type": "polygon", "shape": TWO}, "at least 3 vertices"),
        ({"type": "polygon", "shape": [[RING]]}, "must be a ring"),
        ({"type": "polygon", "shape": shapely.Point(0, 0)}, "must hold polygons"),
        ({"type": "circle", "center": P, "radius": -1}, "negative"),
        ({"type": "circle", "center": P, "radius": 1, "radius_km": 1}, "not both"),
        ({"type": "frame", "outer_box": TWO, "inner_box": [[5, 5], [6, 11]]}, "inside"),
        ({"type": "trajectory", "points": P, "inflation": 1}, "at least 2 points"),
        ({"type": "trajectory", "points": TWO, "inflation": [1]}, "one for each"),
        ({"type": "trajectory", "points": [[0, 0, 1], [1, 1, 2]]}, "needs `inflation`"),
        ({"type": "FeatureCollection", "features": []}, "no geometry"),
        (shapely.GeometryCollection([shapely.Point(0, 0), shapely.box(0, 0, 1, 1)]), "mixes"),
    ],
)
def test_mistakes_are_named(raw, words):
    with pytest.raises(BadRequest, match=words):
        parse_feature(raw)


def test_limits_on_points_and_vertices():
    with pytest.raises(TooLarge, match="100,001 points"):
        parse_feature({"type": "position", "points": P * 100_001})
    with pytest.raises(TooLarge, match="1,000,002 vertices"):
        parse_feature({"type": "MultiPolygon", "coordinates": [[RING * 166_667]] * 2})


JSON = st.recursive(
    st.none() | st.booleans() | st.integers(-99, 99) | st.floats() | st.text(max_size=3),
    lambda inner: st.lists(inner, max_size=4) | st.dictionaries(st.text(max_size=3), inner),
    max_leaves=8,
)


def damaged(draw, value):
    """The value with one part, at any depth, replaced."""
    if not isinstance(value, dict | list) or not draw(st.integers(0, 4)):
        return draw(JSON)
    key = draw(st.sampled_from(list(value) if isinstance(value, dict) else range(len(value))))
    copy = value.copy()
    copy[key] = damaged(draw, value[key])
    return copy


@pytest.mark.filterwarnings("error::RuntimeWarning")
@seeded(1000)
@given(st.data())
def test_any_input_gives_cells_or_a_typed_error(data):
    raw = damaged(data.draw, data.draw(st.sampled_from(VALID))[0])
    try:
        cells = select(case("latlon").spec, parse_feature(raw)[0])
    except BadRequest:
        return
    assert len(cells.index)


@pytest.mark.parametrize("odd", [[3.0, 4.0], [3, 4], ["3", "4.0"], (3.0, 4.0, 250.0)])
def test_a_long_ring_reads_the_same_however_one_vertex_is_written(odd):
    ring = [[at / 7, at * at / 99] for at in range(40)]
    feature, _ = parse_feature({"type": "Polygon", "coordinates": [[*ring, odd]]})
    assert feature.coordinates[:, ::-1].tolist() == [*ring, [3, 4]]
    for wrong in ([True, 4.0], [3.0], [3.0, float("nan")], "x" * 18, None):
        with pytest.raises(BadRequest):
            parse_feature({"type": "Polygon", "coordinates": [[*ring, odd, wrong]]})


@pytest.mark.parametrize("longitudes", [[0, 70, 120, 180, 240, 300], [0, 100, -160, -80]])
@pytest.mark.parametrize("side", [1, -1])
def test_a_coarse_ring_that_may_go_round_a_pole_is_refused(longitudes, side):
    ring = [[side * (40 + 5 * (n % 2)), longitude] for n, longitude in enumerate(longitudes)]
    with pytest.raises(BadRequest, match="may or may not enclose the pole"):
        parse_feature({"type": "polygon", "shape": ring})
