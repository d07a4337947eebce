"""A shape that reaches beyond a regional grid is missing in part. A box only crops the grid."""

import pytest

import cubelake
from tests import gribs

REQUEST = {"case": "half-off"}
SHAPES = {
    "basin": ({"type": "polygon", "shape": [[40, 21], [40, 41], [50, 41], [50, 21]]}, 0.5),
    "disc": ({"type": "circle", "center": [[30, 31]], "radius": 8}, 0.5),
    "path": ({"type": "trajectory", "points": [[30, 1], [30, 61]]}, 0.5),
    "corridor": ({"type": "trajectory", "points": [[30, 11], [30, 51]], "inflation": 2}, 0.5),
}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect()
    days = [gribs.message({"dataDate": 20200101 + day}) for day in range(2)]
    lake.ingest(days, stream="half-off", set=REQUEST)
    return lake


@pytest.mark.parametrize("more", [{}, {"reduce": "overall-mean"}])
@pytest.mark.parametrize("name", SHAPES)
def test_a_shape_partly_off_the_grid_is_refused_or_marked(lake, name, more):
    (feature, share), request = SHAPES[name], REQUEST | {"date": "all"} | more
    with pytest.raises(cubelake.Incomplete, match="share_covered"):
        lake.extract(request, feature=feature)
    result = lake.extract(request, partial=True, feature=feature)
    [entry] = result.missing
    assert entry.reason == "uncovered" and result.series()[0].values.size
    assert float(entry.key["share_covered"]) == pytest.approx(share, abs=0.03)


def test_a_view_of_such_a_shape_is_refused_or_marked(lake):
    basin, _ = SHAPES["basin"]
    with pytest.raises(cubelake.BadRequest, match="share_covered"):
        lake.open_dataset(REQUEST, feature=basin)
    view = lake.open_dataset(REQUEST, feature=basin, partial=True)
    [cells] = lake.extract(REQUEST | {"date": "all"}, partial=True, feature=basin).series()
    [values] = view.load().data_vars.values()
    assert view.attrs["partial"] == "true" and values.count() == cells.values.size


@pytest.mark.parametrize(
    "cut",
    [
        {"area": "90/-180/-90/180"},
        {"feature": {"type": "circle", "center": [[30, 15]], "radius": 8}},
    ],
)
def test_a_wide_box_and_a_shape_on_the_grid_are_whole(lake, cut):
    assert not lake.extract(REQUEST | {"date": "all"} | cut).partial
