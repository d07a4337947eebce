"""Statistics of running totals, uneven periods, directions and categories, on a cluster."""

from datetime import datetime, timedelta

import numpy as np
import pytest

import cubelake
from tests import gribs
from tests.reductions.definition import DEFINED

POINT = {"type": "timeseries", "points": [[50, 10]]}
BOX = {"type": "boundingbox", "points": [[40, 4], [56, 20]]}
DAYS = "20200102/to/20200104"


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def rain(start, stop):
    """Between two hours of 2020. Each hour of the nth day has n mm."""
    return sum(hour // 24 + 1 for hour in range(start, stop))


def field(run, keys, value, **more):
    when = datetime(2020, 1, 1) + timedelta(hours=run)
    dated = {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": when.hour * 100}
    return gribs.message(dated | keys, values=np.full(496, float(value)), **more)


def total(run, start, stop):
    keys = {"paramId": 228228, "stepType": "accum", "stepRange": f"{start}-{stop}"}
    return field(run, keys, rain(run + start, run + stop))


def load(lake, name, fields):
    """Every other field is at another site, so that differences span them."""
    for site, own in (("orca", fields[::2]), ("lynx", fields[1::2])):
        lake.ingest(own, site, stream=name, set={"case": name})
    return {"case": name, "date": "all", "time": "all", "step": "all", "feature": POINT}


def by_day(lake, request, reduce="daily-sum", **more):
    [series] = lake.extract(request, reduce=reduce, **more).series()
    days = series.times.astype("M8[D]") - np.datetime64("2019-12-31")
    return dict(zip(days.astype(int).tolist(), series.values[:, 0].tolist(), strict=True))


def test_totals_since_the_start_of_one_forecast(lake):
    steps = [*range(0, 24, 3), *range(24, 97, 6)]
    request = load(lake, "ifs", [total(0, 0, step) for step in steps])
    assert by_day(lake, request) == {1: 24, 2: 48, 3: 72, 4: 96}
    assert by_day(lake, request | {"date": 20200101, "step": "48/72/96"}) == {3: 72, 4: 96}
    run = {"case": "ifs", "date": 20200101, "time": 0, "feature": POINT}
    assert by_day(lake, run | {"valid": "20200102"}) == {2: 48}
    assert by_day(lake, run | {"valid": "20200103/to/.."}) == {3: 72, 4: 96}
    assert by_day(lake, run | {"valid": "../to/20200102"}) == {1: 24, 2: 48}
    assert by_day(lake, request | {"feature": BOX}, "area-mean/daily-sum")[4] == 96
    assert by_day(lake, request | {"feature": BOX}, "area-max/daily-sum/overall-max") == {1: 96}
    assert by_day(lake, request | {"step": "24/to/96/by/6"}, "daily-max")[3] == 18
    for steps, (first, last) in {
        "all": (0, 96),
        "24/48/72": (0, 72),
        "0/48/72": (0, 72),
        "48/to/72": (48, 72),
        "24/to/48/by/6": (24, 48),
        "48/72/96": (48, 96),
    }.items():
        overall = by_day(lake, request | {"step": steps}, "overall-total")
        assert overall == {first // 24 + 1: rain(first, last)}
    for reduce in ("overall-mean", "daily-mean"):
        with pytest.raises(cubelake.BadRequest, match="different lengths"):
            by_day(lake, request, reduce)


def test_totals_that_reset_within_each_run(lake):
    spans = [(0, 3), (0, 6), (6, 9), (6, 12)]
    request = load(lake, "gfs", [total(run, *span) for run in range(0, 120, 12) for span in spans])
    assert by_day(lake, request | {"date": DAYS}) == {2: 48, 3: 72, 4: 96}
    assert by_day(lake, request | {"date": DAYS}, "daily-max") == {2: 6, 3: 9, 4: 12}
    local = {"time": "sum", "period": "day", "utc_offset": 3}
    assert by_day(lake, request | {"date": "20200102/20200104"}, local) == {2: 45, 4: 93}


def test_a_run_with_both_kinds_of_total(lake):
    spans = {(start, stop) for stop in range(3, 49, 3) for start in (0, (stop - 1) // 6 * 6)}
    request = load(
        lake, "both-totals", [total(0, *span) for span in sorted(spans, key=lambda s: s[::-1])]
    )
    assert (
        by_day(lake, request) == by_day(lake, request | {"step": "3/to/48/by/3"}) == {1: 24, 2: 48}
    )
    assert by_day(lake, request | {"timespan": "fs"}, "daily-max") == {1: 3, 2: 6}


def test_the_dates_asked_are_the_days_where_runs_would_cut_them(lake):
    fields = [total(run, step - 2, step) for run in range(6, 120, 12) for step in range(2, 13, 2)]
    request = load(lake, "era5", fields)
    assert by_day(lake, request | {"date": DAYS}) == {2: 48, 3: 72, 4: 96}
    assert by_day(lake, request | {"date": 20200103, "time": "6/18"}) == {3: 72}
    assert by_day(lake, request | {"date": "20200102/20200104"}) == {2: 48, 4: 96}
    assert by_day(lake, request | {"date": "20200102/to/20200104/by/2"}, "overall-sum") == {2: 144}
    assert (
        by_day(lake, request | {"date": "20191230/to/20200104", "month": 1}, partial=True)[4] == 96
    )
    del request["date"]
    assert by_day(lake, request | {"valid": "20200102/20200104"}) == {2: 48, 4: 96}
    assert by_day(lake, request | {"valid": DAYS}) == {2: 48, 3: 72, 4: 96}
    local = {"time": "sum", "period": "day", "utc_offset": 2}
    assert by_day(lake, request | {"date": DAYS}, local) == {2: 46, 3: 70, 4: 94}
    with pytest.raises(cubelake.Incomplete):
        by_day(lake, request | {"date": "20200101/to/20200102"})


def test_runs_after_their_spin_up(lake):
    request = load(
        lake, "spun", [total(run, 0, s) for run in range(0, 120, 12) for s in (6, 12, 18, 24)]
    )
    assert by_day(lake, request | {"date": DAYS, "step": "6/12/18"}) == {2: 48, 3: 72, 4: 96}
    with pytest.raises(cubelake.BadRequest, match="overlap in time"):
        by_day(lake, request)


def test_means_weigh_their_periods_and_rates_become_totals(lake):
    def rate(start, stop):
        keys = {"paramId": 3059, "stepType": "avg", "stepRange": f"{start}-{stop}"}
        return field(0, keys, (stop > 12) + {3: 1, 6: 0.75}.get(stop, 0), mars=False)

    spans = [(0, 3), (0, 6), (6, 12), (12, 13), (13, 24)]
    request = load(lake, "rates", [rate(*span) for span in spans])
    added = DEFINED.added(0.75, 1.0, 6 * 3600, 3 * 3600)
    expected = DEFINED.over_period(np.array([1, added, 0, 1, 1]), np.array([3, 3, 6, 1, 11]) * 3600)
    assert by_day(lake, request, "daily-mean") == {1: expected["mean"]} == {1: 0.6875}
    [series] = lake.extract(request, reduce="daily-total").series()
    assert (series.values.item(), series.units) == (expected["total"], "kg m**-2")
    with pytest.raises(cubelake.BadRequest, match="their total"):
        by_day(lake, request)


def test_instants_that_thin_out_count_until_the_next(lake):
    steps = [*range(12), *range(12, 49, 6)]
    request = load(lake, "thin", [field(0, {"step": step}, step >= 12) for step in steps])
    assert by_day(lake, request | {"step": "0/to/42"}, "daily-mean") == {1: 0.5, 2: 1}


def test_directions_are_averaged_as_vectors(lake):
    fields = [field(hour, {"paramId": 260260}, value) for hour, value in ((0, 350), (12, 20))]
    request = load(lake, "wdir", fields)
    expected = DEFINED.mean_direction(np.array([350.0, 20]), 1)
    assert by_day(lake, request, "daily-mean") == {1: expected} and expected == pytest.approx(5)
    assert by_day(lake, request | {"feature": BOX}, "area-mean/daily-mean")[1] == pytest.approx(5)
    with pytest.raises(cubelake.BadRequest, match="is a direction"):
        by_day(lake, request, "daily-max")


def test_categories_are_counted_and_not_averaged(lake):
    request = load(lake, "ptype", [field(h, {"paramId": 260015}, v) for h, v in ((0, 1), (12, 5))])
    snow = [{"time": "fraction", "equals": 5, "period": "day"}, "overall-mean"]
    assert by_day(lake, request, snow) == {1: 0.5}
    for reduce in ("daily-mean", "area-sum", "daily-max/overall-p50"):
        with pytest.raises(cubelake.BadRequest, match="codes of categories"):
            by_day(lake, request | {"feature": BOX}, reduce)


def test_an_area_that_the_grid_covers_in_part(lake):
    request = load(lake, "half", [field(hour, {}, 1) for hour in (0, 12)])
    request["feature"] = {"type": "boundingbox", "points": [[40, 21], [50, 41]]}
    with pytest.raises(cubelake.Incomplete, match=r"share_covered=0\.5"):
        lake.extract(request, reduce="area-sum")
    result = lake.extract(request, partial=True, reduce="area-sum")
    assert [each.reason for each in result.missing] == ["uncovered"]
    assert result.to_xarray()["t_share"].values.tolist() == [0.5, 0.5]


@pytest.mark.parametrize("reduce", [None, "area-max"])
def test_an_area_on_only_one_of_two_grids(lake, reduce):
    fields = [
        gribs.message({"dataDate": 20200101}),
        gribs.message({"dataDate": 20200102}, grid="global_ll"),
    ]
    request = load(lake, "regridded", fields) | {"reduce": reduce}
    request["feature"] = {"type": "boundingbox", "points": [[-40, 100], [-20, 120]]}
    with pytest.raises(cubelake.Incomplete, match="holds no cell centre"):
        lake.extract(request)
    result = lake.extract(request, partial=True)
    assert [(each.reason, each.key["date"]) for each in result.missing] == [
        ("uncovered", "20200101")
    ]
    assert [key["date"] for key in result.series()[0].keys()] == ["20200102"]  # noqa: SIM118
    with pytest.raises(cubelake.BadRequest, match="holds no cell centre"):
        lake.extract(request | {"date": 20200101}, partial=True)
