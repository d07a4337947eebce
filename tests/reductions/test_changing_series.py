"""Statistics across a change of run or grid, and of numbers with conventions of their own."""

import numpy as np
import pytest
import shapely

import cubelake
from tests import gribs
from tests.client.test_grid_file_versions import outcome
from tests.reductions.test_meanings import BOX, POINT, by_day, field


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=("kestrel",), nodes=1, copies=1).connect()


def test_a_day_in_which_a_join_changes_its_running_total_is_not_whole(lake):
    for expver, an_hour, hours in (("0001", 1, 24), ("0002", 2, 72)):
        keys = {"expver": expver, "paramId": 228228, "stepType": "accum"}
        steps = range(6, hours + 1, 6)
        lake.ingest([field(0, keys | {"stepRange": f"0-{at}"}, an_hour * at) for at in steps])
    request = {"expver": "1/2", "join": "expver", "param": "tp", "step": "all", "feature": POINT}
    for reduce in "daily-total", "overall-total":
        with pytest.raises(cubelake.Incomplete, match="changes its run"):
            lake.extract(request, reduce=reduce)
    [days] = lake.extract(request, partial=True, reduce="daily-total").series()
    assert days.whole.tolist() == [True, False, True]
    assert days.values[days.whole, 0].tolist() == [24, 48]


def test_a_total_that_is_negative_by_convention_may_fall(lake):
    keys = {"expver": "0003", "class": "mc", "paramId": 228082}
    lake.ingest([field(0, keys | {"step": at}, -at, edition=1) for at in range(0, 49, 6)])
    request = {"expver": "0003", "step": "all", "feature": POINT}
    assert outcome(lambda: by_day(lake, request, "daily-total")) == {1: -24, 2: -24}


def test_winds_around_north_are_not_drawn_as_south(lake, tmp_path):
    keys = {"expver": "0004", "paramId": 260260}
    lake.ingest([field(0, keys | {"step": at}, way) for at, way in ((0, 350), (6, 10))])
    result = lake.extract({"expver": "0004", "step": "all"}, feature=BOX)
    has_180_on_its_scale = "<!-- 180 -->" in result.plot(tmp_path / "a.svg").read_text()
    assert not has_180_on_its_scale


def test_an_overall_mean_across_a_change_of_grid_is_not_given_in_whole_halves(lake):
    grids = {0: "global_ll", 6: "global_ll", 12: "regular_ll", 18: "regular_ll"}
    lake.ingest([gribs.message({"expver": "0005", "step": at}, grid=grids[at]) for at in grids])
    result = lake.extract(
        {"expver": "0005", "step": "all"}, True, feature=POINT, reduce="overall-mean"
    )
    assert result.partial and "changes its grid" in result.missing[0].note


@pytest.mark.parametrize(
    ("first", "second", "whole"),
    [
        ((0, 6, 12), (12, 18, 24), [False, False]),
        ((0, 6, 12, 18, 24), (0, 6), [False, True]),
        ((0, 6, 12, 18), (0, 12), [True, True]),
    ],
)
def test_a_grid_that_has_only_some_of_the_time_gives_no_whole_mean(lake, first, second, whole):
    keys = {"expver": f"gr{len(first)}{len(second)}"}
    for grid, steps in ("global_ll", first), ("regular_ll", second):
        lake.ingest([gribs.message(keys | {"step": at}, grid=grid) for at in steps])
    request = keys | {"step": "all", "gridspec": "all"}
    result = lake.extract(request, True, feature=POINT, reduce="overall-mean")
    assert sorted(series.whole.item() for series in result.series()) == whole


def test_a_wave_grid_ends_at_its_last_row_with_cells(lake):
    rows = [0, 0, 12, *[36] * 13, 12, 0, 0]
    keys = {"expver": "wave", "gridType": "reduced_ll", "pl": rows, "numberOfDataPoints": sum(rows)}
    lake.ingest(gribs.message(keys, grid="global_ll", values=np.ones(sum(rows))))
    for north, reasons in (70, []), (89, ["uncovered"]):
        sea = shapely.box(0, 50, 90, north)
        result = lake.extract({"expver": "wave"}, True, feature=sea, reduce="area-sum")
        assert [entry.reason for entry in result.missing] == reasons


def reduced_sub_area():
    """Ones on eight rows of N32, from 10°E to 40°E. Its second row begins at 14.4°E."""
    keys = {"expver": "0006", "Nj": 8, "pl": [72, 75, 80, 90, 90, 96, 100, 108]}
    for corner, north, east in (("First", 65.577607, 10), ("Last", 46.044727, 40)):
        keys[f"latitudeOf{corner}GridPointInDegrees"] = north
        keys[f"longitudeOf{corner}GridPointInDegrees"] = east
    return gribs.message(keys | {"numberOfDataPoints": 62}, grid="reduced_gg", values=np.ones(62))


def test_a_sum_at_a_ragged_edge_covers_its_polygon_or_is_marked(lake):
    lake.ingest(reduced_sub_area())
    strip, how = shapely.box(10, 48, 16, 66), {"area": "sum", "weights": "fraction"}
    result = lake.extract({"expver": "0006"}, True, feature=strip, reduce=how)
    west, south, east, north = np.radians(strip.bounds)
    area = 6371229**2 * (east - west) * (np.sin(north) - np.sin(south))
    assert result.partial or result.series()[0].values.item() == pytest.approx(area, rel=0.01)


def test_a_deposition_that_the_model_empties_is_refused(lake):
    keys = {"expver": "0007", "tablesVersion": 32, "paramId": 223020}
    totals = {12: 12, 24: 24, 36: 12, 48: 24}
    lake.ingest([field(0, keys | {"stepRange": f"0-{at}"}, totals[at]) for at in totals])
    with pytest.raises(cubelake.BadRequest, match="falls by"):
        lake.extract({"expver": "0007", "step": "all"}, feature=POINT, reduce="daily-total")


def test_an_eastward_flux_may_fall(lake):
    keys = {"expver": "0008", "tablesVersion": 32, "paramId": 233022}
    lake.ingest([field(0, keys | {"stepRange": f"0-{at}"}, -at) for at in (24, 48)])
    request = {"expver": "0008", "step": "all", "feature": POINT}
    assert outcome(lambda: by_day(lake, request, "daily-total")) == {1: -24, 2: -24}
