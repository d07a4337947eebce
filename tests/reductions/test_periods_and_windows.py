"""Periods of any length, running windows, whole periods, and a statistic for each parameter."""

import numpy as np
import pytest

from cubelake.errors import BadRequest, Incomplete
from tests.calendars.runs import CELL, POINT, drawn, fields, texts
from tests.reductions.definition import DEFINED, statistic

CALENDARS = ["proleptic_gregorian", "noleap", "360_day"]
RUNS = {name: drawn(name, "2020-02-20", 16 * 8, "3h", at) for at, name in enumerate(CALENDARS)}
each_calendar = pytest.mark.parametrize("calendar", CALENDARS)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    """Sixteen days of instants and of mean rates, which change their site within a day."""
    lake = shared_cluster.connect()
    for site, steps in ("kestrel", slice(51)), ("orca", slice(51, None)):
        for model, run in RUNS.items():
            lake.ingest(fields(run[steps], method="point", model=model), site)
            lake.ingest(fields(run[steps], "pr", "kg m-2 s-1", model=model), site)
    for model in CALENDARS:
        lake.ingest(fields(drawn(model, "2019-01-01", 1100), model=f"{model}-daily"))
    return lake


def series_of(lake, reduce, calendar="noleap", partial=False, **more):
    request = {"model": calendar, "param": "tas", "date": "all", "time": "all"} | more
    return lake.extract(request, partial, feature=POINT, reduce=reduce).series()


def at_point(calendar="noleap"):
    return RUNS[calendar][:, CELL].drop_vars("end").astype(float)


def means(groups):
    return [statistic("mean", own.values) for _, own in groups]


@each_calendar
@pytest.mark.parametrize("param", ["tas", "pr"])
def test_periods_of_hours_and_days_are_xarrays(lake, calendar, param):
    for period, hours in ("6h", 6), ("2d", 48), ("36h", 36), ("5d", 120):
        groups = at_point(calendar).resample(time=f"{hours}h")
        [series] = series_of(lake, f"{period}-mean", calendar, True, param=param)
        assert texts(series.times) == texts(groups.mean().time.values)
        assert series.values[:, 0].tolist() == means(groups)
        assert np.array_equal(series.whole, groups.count() == hours // 3)


@each_calendar
def test_an_origin_and_whole_periods_only(lake, calendar):
    weeks = {"time": "mean", "period": "7d", "origin": "2020-02-14"}
    with pytest.raises(Incomplete):
        series_of(lake, weeks, calendar)
    [series] = series_of(lake, weeks | {"whole_only": True}, calendar)
    assert texts(series.times) == texts(RUNS[calendar].time.values[[8, 64]])
    assert series.values[:, 0].tolist() == means(at_point(calendar)[8:120].resample(time="168h"))
    with pytest.raises(Incomplete):  # An empty answer would hide that no month is whole.
        series_of(lake, {"time": "mean", "period": "month", "whole_only": True}, calendar)


@each_calendar
def test_hours_of_the_day_and_days_of_the_year(lake, calendar):
    [series] = series_of(lake, "hour-of-day-mean", calendar)
    assert series.values[:, 0].tolist() == means(at_point(calendar).groupby("time.hour"))
    assert texts(series.times) == texts(RUNS[calendar].time.values[:8])
    days = drawn(calendar, "2019-01-01", 1100)[:, CELL].astype(float)
    [series] = series_of(lake, "day-of-year-mean", f"{calendar}-daily")
    assert series.values[:, 0].tolist() == means(days.groupby("time.dayofyear"))
    anomaly = {"time": "anomaly", "period": "day_of_year", "baseline": "2019/to/2020"}
    [series] = series_of(lake, anomaly, f"{calendar}-daily")
    usual = np.array(means(days.sel(time=slice("2020")).groupby("time.dayofyear")))
    assert np.array_equal(series.values[:, 0], days - usual[days.time.dt.dayofyear - 1])


@pytest.mark.parametrize(
    ("over", "second"),
    [
        ("6h", ("20200220", "0600")),
        ("2d", ("20200222", None)),
        ("hour-of-day", ("20200220", "0300")),
        ("day-of-year", ("20200221", None)),
        ("running-3", ("20200220", "0900")),
    ],
)
def test_each_result_has_its_own_key(lake, over, second):
    key = list(series_of(lake, f"{over}-mean")[0].keys())[1]
    assert (key["date"], key.get("time")) == second


def test_degree_days_weigh_each_step_by_its_length(lake):
    [series] = series_of(lake, {"time": "degree_days", "above": "1.5 K", "period": "2d"})
    expected = [DEFINED.excess(v, 1.5, days=1 / 8) for v in at_point().values.reshape(-1, 16)]
    assert series.values[:, 0].tolist() == expected
    with pytest.raises(Incomplete, match="no whole number of the series' steps"):
        series_of(lake, {"time": "degree_days", "above": "1.5 K", "period": "4h"})


@pytest.mark.parametrize("param", ["tas", "pr"])
@pytest.mark.parametrize(("window", "centred"), [(1, False), (5, False), (5, True), (4, True)])
def test_windows_are_xarrays(lake, param, window, centred):
    names = ["mean", "max", "std", "p90"]
    found = series_of(lake, {"time": names, "window": window, "centred": centred}, param=param)
    rolled = at_point().rolling(time=window, center=centred).mean().dropna("time")
    np.testing.assert_allclose(found[0].values[:, 0], rolled, rtol=1e-12)
    for name, series in zip(names, found, strict=True):
        assert texts(series.times) == texts(rolled.time.values)
        assert series.values[:, 0].tolist() == DEFINED.running(at_point().values, window, name)
        begin, end = series.reduced.bounds
        assert set(end - begin) == {(window - (param == "tas")) * 3 * 3600}


def test_a_window_spans_no_gap_and_needs_its_earlier_steps(lake):
    peaks = at_point().values.reshape(-1, 8).max(axis=1)
    dates = "20200220/20200221/20200223/20200224"
    [series] = series_of(lake, "daily-max/running-2-min", date=dates)
    assert series.values[:, 0].tolist() == [peaks[:2].min(), peaks[3:5].min()]
    [noons] = series_of(lake, "running-2-min", date=dates, time=12)
    assert noons.values[:, 0].tolist() == at_point().values[[[4, 12], [28, 36]]].min(1).tolist()
    with pytest.raises(Incomplete, match="needs the 8 steps before it"):
        series_of(lake, "running-9-mean/2d-max")
    with pytest.raises(BadRequest, match="no 3 successive steps"):
        series_of(lake, "daily-max/running-3-min", date=dates)
    with pytest.raises(BadRequest, match="has no total"):
        series_of(lake, "running-8-total/overall-total", param="pr")


def test_each_parameter_gets_its_own_statistic(lake):
    each = {"time": {"TAS": ["min", "count"], "pr": "total"}, "above": {"tas": "1.5 K"}}
    found = series_of(lake, [each | {"period": "day"}, "4d-max"], param="tas/pr")
    warm = {"time": ["min", "count"], "above": "1.5 K", "period": "day"}
    alone = series_of(lake, "daily-total/4d-max", param="pr") + series_of(lake, [warm, "4d-max"])

    def facts(several):
        return {own.name: (own.units, own.reduced.methods, own.values.tolist()) for own in several}

    assert len(found) == 3 and facts(found) == facts(alone)
    with pytest.raises(BadRequest, match=r"holds pr .* must be named"):
        series_of(lake, {"time": {"tas": "mean"}, "period": "day"}, param="tas/pr")
