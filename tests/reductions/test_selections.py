"""Summers, noons, water years, local months, uneven steps and places between cells."""

import io
import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import cubelake
from cubelake.geometry.blending import Blender
from tests import gribs
from tests.frontends.conftest import Http
from tests.reductions.test_meanings import BOX, POINT, field, load, total

DAYS = pd.date_range("2020-01-01", "2021-12-31")


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


@pytest.fixture(scope="module")
def years(lake):
    """Two years of noons and midnights. Each holds its number of hours since the first."""
    return load(lake, "years", [field(hour, {}, hour) for hour in range(0, 24 * len(DAYS), 12)])


def hours_until(day):
    return 24 * DAYS.get_loc(day)


def reduced(lake, request, reduce):
    [series] = lake.extract(request, reduce=reduce).series()
    return dict(zip(series.times.astype("M8[D]").astype(str), series.values[:, 0], strict=True))


@pytest.mark.parametrize("dates", ["all", "20200101/to/20211231", "20200501/to/20210930"])
def test_the_same_months_of_each_year_make_whole_years(lake, years, dates):
    summers = years | {"date": dates, "month": "5/to/9"}
    last = {f"{year}-01-01": hours_until(f"{year}-09-30") + 12 for year in (2020, 2021)}
    assert reduced(lake, summers, "yearly-max") == last
    assert reduced(lake, summers, "daily-max/seasonal-max/yearly-max") == last
    middles = [(hours_until(f"{year}-05-01") + last[f"{year}-01-01"]) / 2 for year in (2020, 2021)]
    assert reduced(lake, summers, "overall-mean") == {"2020-05-01": np.mean(middles)}


def test_a_summer_that_the_range_cuts_is_not_whole(lake, years):
    request = years | {"date": "20200701/to/20211231", "month": "6/7/8"}
    [series] = lake.extract(request, partial=True, reduce="yearly-mean").series()
    assert series.whole.tolist() == [False, True]


def test_noons_make_whole_months(lake, years):
    means = reduced(lake, years | {"time": 12, "date": "20200101/to/20200229"}, "monthly-mean")
    assert means == {"2020-01-01": 15 * 24 + 12, "2020-02-01": 45 * 24 + 12}


def test_counts_of_noons_add_up(lake, years):
    noons = years | {"time": 12, "date": "20200101/to/20200131"}
    counts = [{"time": "count", "above": "0 K", "period": "day"}, "monthly-total"]
    assert reduced(lake, noons, counts) == {"2020-01-01": 31}


def test_hours_of_the_day_count_equally_and_make_no_total(lake):
    rate = {"paramId": 3059}
    request = load(lake, "hours", [field(hour, rate, hour % 24) for hour in range(72)])
    request["time"] = "9/10/14"
    assert set(reduced(lake, request, "daily-mean").values()) == {11}
    with pytest.raises(cubelake.Incomplete):
        reduced(lake, request, "daily-total")


def test_a_local_month_takes_the_fields_of_its_own_days(lake, years):
    request = years | {"date": "20200201/to/20200229", "time": 0}
    new_york = {"time": ["min"], "period": "month", "utc_offset": -5}
    assert reduced(lake, request, new_york) == {"2020-02-01": hours_until("2020-02-02")}
    request |= {"date": "all", "month": 2}
    assert reduced(lake, request, new_york | {"time": "max"}) == {
        "2020-02-01": hours_until("2020-03-01"),
        "2021-02-01": hours_until("2021-03-01"),
    }


def test_water_years_through_every_interface(shared_cluster, lake, years, run_cli, tmp_path):
    request = years | {"date": "20201001/to/20210930"}
    request["reduce"] = {"time": "min", "period": "year", "year_starts": 10}
    assert reduced(lake, request, None) == {"2020-10-01": hours_until("2020-10-01")}
    with Http(shared_cluster) as http:
        answer = http.post("/v1/extract?format=csv", json={"request": request})
    run_cli("extract", shared_cluster, json.dumps(request), "-o", tmp_path / "out.csv")
    for table in map(pd.read_csv, [io.BytesIO(answer.content), tmp_path / "out.csv"]):
        assert (table.time[0][:10], table.value.tolist()) == ("2020-10-01", [24 * 274])
    with pytest.raises(cubelake.Incomplete):
        reduced(lake, request | {"date": "20200101/to/20201231"}, None)


def test_months_and_years_of_one_long_run_go_by_valid_time(lake):
    days = pd.date_range("2020-01-01", "2021-02-10")
    fields = [field(0, {"step": 24 * at}, day.month) for at, day in enumerate(days)]
    request = load(lake, "long-run", fields)
    [january] = lake.extract(request | {"month": 1}).series()
    assert january.values.ravel().tolist() == [1] * 62
    [later] = lake.extract(request | {"year": 2021, "month": 1}).series()
    assert np.array_equal(later.times, pd.date_range("2021-01-01", "2021-01-31"))
    by_valid_time = {"case": "long-run", "valid": "20200101/to/20210210", "feature": POINT}
    assert reduced(lake, by_valid_time | {"month": 1}, "overall-mean") == {"2020-01-01": 1}


@pytest.mark.parametrize("since_the_start", [True, False])
def test_a_month_of_rain_ends_with_the_total_that_is_valid_in_the_next(lake, since_the_start):
    hours = range(24, 70 * 24, 24)
    fields = [total(0, 0 if since_the_start else hour - 24, hour) for hour in hours]
    request = load(lake, f"february-{since_the_start}", fields) | {"month": 2}
    assert reduced(lake, request, "monthly-sum") == {"2020-02-01": 24 * sum(range(32, 61))}


@pytest.mark.parametrize("since_the_start", [True, False])
def test_valid_days_are_the_days_on_which_daily_totals_fell(lake, since_the_start):
    fields = [total(0, 0 if since_the_start else hour - 24, hour) for hour in range(24, 241, 24)]
    load(lake, name := f"days-{since_the_start}", fields)
    request = {"case": name, "feature": POINT}
    assert reduced(lake, request | {"valid": 20200105}, "overall-sum") == {"2020-01-05": 120}
    assert reduced(lake, request | {"valid": "20200105/to/20200106"}, "daily-sum") == {
        "2020-01-05": 120,
        "2020-01-06": 144,
    }


def test_the_last_hourly_step_lasts_until_the_first_six_hourly_one(lake):
    steps = [*range(19), *range(24, 73, 6)]
    request = load(lake, "last-hourly", [field(0, {"step": step}, step == 18) for step in steps])
    assert reduced(lake, request | {"step": "0/to/18"}, "daily-mean") == {"2020-01-01": 0.25}


def test_every_statistic_weighs_uneven_steps_as_the_mean_does(lake):
    steps = np.array([*range(12), *range(12, 49, 6)])
    values = np.random.default_rng(1).integers(0, 100, len(steps))
    request = load(
        lake, "uneven", [field(0, {"step": s}, v) for s, v in zip(steps, values, strict=True)]
    )
    reduce = {"time": ["mean", "std", "p25", "fraction"], "above": "50 K", "period": "day"}
    series = lake.extract(request | {"step": "0/to/18"}, reduce=reduce).series()
    day, hours = xr.DataArray(values[:14]), xr.DataArray(np.diff(steps)[:14])
    weighted = day.weighted(hours)
    expected = (
        weighted.mean(),
        weighted.std(),
        weighted.quantile(0.25),
        (day > 50).weighted(hours).mean(),
    )
    assert [each.values.item() for each in series] == pytest.approx(list(map(float, expected)))


def test_a_place_between_cells_has_the_statistics_of_its_own_series(lake):
    times = [{"dataDate": 20200101 + day} for day in range(20)]
    request = load(lake, "between", [gribs.message(when, seed=n) for n, when in enumerate(times)])
    request |= {"feature": POINT | {"points": [[49, 11], [45.3, 8.1]]}, "interpolation": "linear"}
    [plain] = lake.extract(request).series()
    reduce = {"time": ["max", "count"], "above": 282, "period": "all"}
    peak, count = lake.extract(request, reduce=reduce).series()
    assert np.array_equal(peak.values[0], plain.values.max(axis=0))
    assert np.array_equal(count.values[0], (plain.values > 282).sum(axis=0))
    assert (count.interpolation, count.latitude.tolist()) == ("linear", [49, 45.3])


@pytest.mark.parametrize("holes", ["none", "always", "once"])
@pytest.mark.parametrize("statistic", ["mean", "max"])
def test_a_statistic_on_a_finer_grid_is_that_of_the_interpolated_fields(
    lake, monkeypatch, holes, statistic
):
    values = np.random.default_rng(0).normal(280, 10, (4, 496))
    values[{"none": slice(0), "always": slice(None), "once": slice(1)}[holes], ::7] = np.nan
    fields = [gribs.message({"step": 6 * n}, values=own) for n, own in enumerate(values)]
    request = load(lake, f"finer-{holes}", fields) | {"feature": BOX, "grid": "0.7/0.7"}
    expected = getattr(np, statistic)(lake.extract(request).series()[0].values, axis=0)
    rows, blend = [], Blender.__call__
    monkeypatch.setattr(Blender, "__call__", lambda b, v: rows.append(len(v)) or blend(b, v))
    [series] = lake.extract(request, reduce=f"daily-{statistic}").series()
    np.testing.assert_allclose(series.values[0], expected, rtol=1e-14)
    assert sum(rows) == (1 if statistic == "mean" and holes != "once" else 4)
