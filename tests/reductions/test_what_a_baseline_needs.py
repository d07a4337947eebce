"""Which steps a baseline takes, and when it has them all."""

import numpy as np
import pytest
from pytest import approx

from tests.datasets import means
from tests.reductions.series import marks, stored, values
from tests.reductions.test_meanings import field, rain, total


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect("orca")


@pytest.fixture(scope="module")
def monthly(lake):
    """The 48 months of 2001 to 2004, each of which holds its number."""
    return stored(
        lake, means("tas", "K", np.arange(49) * 30, np.arange(48)[:, None, None], "360_day")
    )


def anomaly(period, baseline):
    return {"time": "anomaly", "period": period, "baseline": baseline}


def test_a_baseline_that_lacks_its_first_winter_is_not_whole(lake, monthly):
    from_march = monthly | {"date": "20010301/to/20021130"}
    whole = marks(lake, from_march, anomaly("calendar_season", "20010101/to/20021130"))
    assert whole == [True] * 9 + [False] * 3 + [True] * 9


def test_a_baseline_that_lacks_its_first_step_is_not_whole(lake):
    edges = (
        np.arange("2003-03", "2006-01", dtype="M8[M]").astype("M8[D]") - np.datetime64("2001-01-01")
    ).astype(int)
    request = stored(lake, means("tas", "K", [*edges, 1826], 280, "proleptic_gregorian"))
    assert not any(marks(lake, request, anomaly("all", "20030201/to/20051231")))
    assert values(lake, request, anomaly("all", "20030202/to/20051231")) == [0] * 34
    years = request | {"year": "2004/2005"}
    assert marks(lake, years, ["yearly-mean", anomaly("all", "2003/to/2005")]) == [False] * 2
    assert values(lake, years, ["yearly-mean", anomaly("all", "2004/to/2005")]) == [0] * 2


def test_whole_only_hides_no_short_baseline(lake, monthly):
    seasons = {"time": "mean", "period": "season", "whole_only": True}
    whole = marks(lake, monthly, [seasons, anomaly("calendar_season", "2001/to/2004")])
    assert whole == [at % 4 != 3 for at in range(15)]
    shorter = values(lake, monthly, [seasons, anomaly("calendar_season", "20010101/to/20041130")])
    assert (len(shorter), shorter[3::4]) == (15, [-12, 0, 12])


def test_a_baseline_of_years_cuts_its_winters_at_new_year(lake, monthly):
    months = np.arange(48)
    season, inside = (months + 1) % 12 // 3, (months >= 12) & (months < 36)
    expected = [at - months[inside & (season == season[at])].mean() for at in months]
    assert values(lake, monthly, anomaly("calendar_season", "2002/to/2003")) == approx(expected)


def test_hourly_rain_has_anomalies(lake):
    fields = [total(run, step, step + 1) for run in range(6, 96, 12) for step in range(12)]
    stage = anomaly("all", "20200102/to/20200103")
    [series] = lake.extract(stored(lake, fields), reduce=stage).series()
    assert series.values[:, 0].tolist() == [rain(hour, hour + 1) - 2.5 for hour in range(6, 102)]
    assert np.array_equal(series.times, np.datetime64("2020-01-01T07") + np.arange(96))


@pytest.mark.parametrize("period", ["hour_of_day", "day_of_year", "calendar_season", "all"])
def test_a_baseline_needs_only_the_selected_months(lake, period):
    request = stored(lake, [field(hour, {}, 1) for hour in range(0, 731 * 24, 24)])
    summers = request | {"month": "6/7/8"}
    assert values(lake, summers, anomaly(period, "2020/to/2021")) == [0] * 184
    assert sum(marks(lake, summers, anomaly(period, "2019/to/2021"))) == (period == "day_of_year")


def test_a_baseline_may_lie_before_the_year_1000(lake):
    edges = (850 - 2001) * 360 + np.arange(37) * 30
    request = stored(lake, means("tas", "K", edges, np.arange(36)[:, None, None], "360_day"))
    expected = np.repeat([-6, 6, 18], 12).tolist()
    assert values(lake, request, anomaly("calendar_month", "850/to/851")) == expected
