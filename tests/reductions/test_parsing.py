"""The ways to write `reduce`, and what is refused."""

import pytest

from cubelake.errors import BadRequest, TooLarge
from cubelake.query import parse_request

BOX = {"type": "boundingbox", "points": [[0, 0], [9, 9]]}


def stages(spelling):
    asked = parse_request({"feature": BOX, "reduce": spelling}).reduce
    return [(stage.over, stage.statistics, stage.period) for stage in asked.stages]


@pytest.mark.parametrize(
    "spelling",
    [
        "area-mean/area-max/monthly-sum",
        ["Area_Average", "area maximum", "MONTHLY-sum"],
        {"Area": ["mean", "max"], "time": "sum", "period": "monthly"},
        '{"area": "mean/max", "time": ["sum"], "period": "month"}',
        '[{"area": "mean/max"}, "monthly-sum"]',
    ],
)
def test_spellings(spelling):
    assert stages(spelling) == [("area", ("mean", "max"), None), ("time", ("sum",), "month")]


@pytest.mark.parametrize("spelling", ["monthly-sum/area-max", ["monthly-sum", "area-max"]])
def test_words_run_in_the_order_written(spelling):
    assert stages(spelling) == [("time", ("sum",), "month"), ("area", ("max",), None)]


def test_a_period_that_comes_again_is_a_stage_of_its_own():
    assert [over for over, *_ in stages("daily-max/ensemble-mean/daily-min")] == [
        "time",
        "number",
        "time",
    ]


def test_words_chain_periods_and_members():
    assert stages("wind-speed/daily-max/calendar-month-p99.5/ensemble-spread") == [
        ("fields", ("wind_speed",), None),
        ("time", ("max",), "day"),
        ("time", ("p99.5",), "calendar_month"),
        ("number", ("std",), None),
    ]


@pytest.mark.parametrize(
    ("reduce", "cause"),
    [
        ("mean", "area-mean/monthly-sum"),
        ("area-median", "unknown statistic 'median'"),
        ("daily-p101", "unknown statistic"),
        ("yearly-max/daily-mean", "cannot be shorter"),
        ("overall-max/overall-p1/yearly-mean", "no stage over time can follow"),
        ({"time": "max"}, "one `period`"),
        ({"time": "max", "period": "week"}, "unknown period"),
        ({"cells": "max"}, "no key 'cells'"),
        ({}, "needs a statistic"),
        ([], "empty"),
        ({"area": "mean", "period": "day"}, "`period` goes with"),
        ({"time": "count", "period": "day"}, "a threshold"),
        ({"time": "max", "period": "day", "above": 3}, "a threshold"),
        ({"time": "count", "period": "day", "above": "warm"}, "must be a number"),
        ({"time": "max", "period": "day", "utc_offset": 60}, "in hours"),
        ({"time": "anomaly"}, "with a baseline"),
        ({"time": "anomaly", "baseline": "2020/to/1991"}, "range of years"),
        ({"area": "mean", "by": "name"}, "GeoJSON"),
        ({"area": "mean", "mask": "lsm"}, "a mask is the keys"),
        ([{"area": "mean"}, {"area": "max"}], "only one stage"),
        ("area-mean/daily-sum/area-max", "only one stage"),
        ("daily-mean/wind-speed", "first stage"),
        ({"time": "sum", "period": "month", "year_starts": 10}, "goes with the period `year`"),
        ({"time": "sum", "period": "year", "year_starts": 13}, "is a month"),
        ({"time": "sum", "period": "year", "year_starts": "all"}, "is a month"),
        ([{"time": "sum", "period": "year", "year_starts": 4}, "yearly-max"], "the same `year_"),
        ([{"area": "mean"}, {"derive": "wind_speed"}], "first stage"),
        ("0h-mean", "unknown period"),
        ("daily-max/6h-mean", "cannot be shorter"),
        ("daily-max/hour-of-day-mean", "cannot be shorter"),
        ("day-of-year-mean/running-5-mean", "no stage over time can follow"),
        ("running-0-sum", "number of steps"),
        ({"time": "sum", "window": 2.5}, "number of steps"),
        ({"time": "sum", "window": 5, "period": "year"}, "or else"),
        ({"time": "sum", "period": "day", "centred": True}, "goes with a `window`"),
        ({"time": "sum", "period": "month", "origin": 20200106}, "hours or days"),
        ({"time": "sum", "period": "7d", "origin": "Monday"}, "Monday"),
        ({"time": "sum", "period": "all", "whole_only": True}, "successive periods"),
        ({"time": "sum", "period": "day", "whole_only": "perhaps"}, "true or false"),
        ({"time": "spell", "above": 1, "period": "year", "min_length": 3}, "`min_length` goes"),
        ({"time": "excess", "above": 1, "below": 5, "period": "year"}, "one of `above`"),
        ({"time": "count", "above": "p90", "period": "year"}, "a baseline"),
        ({"time": "count", "above": 1, "period": "year", "baseline": 2020}, "a baseline"),
        ({"number": "count", "above": "p90"}, "must be a number"),
        (["running-5-mean", {"time": "anomaly", "baseline": 2020}], "anomaly first"),
        ({"time": {}, "period": "day"}, "each parameter"),
        ({"time": {"2t": "count"}, "above": {"tp": 1}, "period": "day"}, "each parameter"),
        ({"time": {"2t": "count", "tp": "count"}, "above": {"tp": 1}, "period": "day"}, "a thresh"),
        ({"time": {"2t": "anomaly", "tp": "sum"}, "baseline": 2020, "period": "all"}, "its own"),
    ],
)
def test_refusals(reduce, cause):
    with pytest.raises(BadRequest, match=cause):
        stages(reduce)


def test_the_feature_must_fit():
    with pytest.raises(BadRequest, match="needs a feature"):
        parse_request("reduce=area-mean")
    with pytest.raises(BadRequest, match="no area"):
        parse_request('feature={"type": "position", "points": [[1, 2]]}, reduce=area-max')
    with pytest.raises(TooLarge, match="combinations of statistics"):
        stages([{"time": [f"p{n}" for n in range(9)], "period": "day"}] * 2)
