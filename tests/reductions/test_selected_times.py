"""What the steps of each stage stand for, when only some months, hours or steps are selected."""

import numpy as np
import pytest
from pytest import approx

from tests.datasets import means
from tests.reductions.series import marks, stored, values
from tests.reductions.test_meanings import field, rain, total

RATE = {"paramId": 3059}
JANUARY = {"date": "20200101/to/20200131"}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect("orca")


@pytest.fixture(scope="module")
def hourly(lake):
    """A January of rates, each of which is its hour of the day."""
    return stored(lake, [field(hour, RATE, hour % 24) for hour in range(31 * 24)]) | JANUARY


@pytest.fixture(scope="module")
def forecasts(lake):
    """A January of daily runs, with a rate of 1 every three hours."""
    fields = [
        field(24 * day, RATE | {"step": step}, 1) for day in range(31) for step in range(0, 24, 3)
    ]
    return stored(lake, fields) | JANUARY


def test_a_repeated_smoothing_is_applied_twice(lake):
    request = stored(lake, [field(24 * day, {}, 9 * (day == 3)) for day in range(7)])
    assert values(lake, request, "centred-3-mean/centred-3-mean") == [2, 3, 2]


def test_noon_means_stand_for_their_days(lake):
    noons = stored(lake, means("tas", "K", np.arange(31 * 8 + 1) / 8, 300)) | {"time": 12}
    warm = {"above": 299, "period": "month"}
    for first in [], ["6h-mean"], ["daily-mean"]:
        assert values(lake, noons, [*first, warm | {"time": "spell"}]) == [31]
        assert values(lake, noons, [*first, warm | {"time": "degree_days"}]) == [31]
    assert values(lake, noons, "running-5-mean") == [300] * 27


def test_the_mean_of_a_summer_counts_for_that_summer(lake):
    request = stored(lake, means("pr", "kg m-2 s-1", range(730 + 1), 1 / 86400))
    for months, days in ("6/7/8", 184), ("5/6", 122), ("12", 62):
        for first in "yearly-mean", "seasonal-mean", "10d-mean", "seasonal-mean/yearly-mean":
            assert values(lake, request | {"month": months}, f"{first}/overall-total") == approx(
                [days]
            )


def test_selected_hours_have_a_total_only_where_they_are_unbroken(lake, hourly):
    for hours in "12", "9/12/15", "9/to/11":
        assert marks(lake, hourly | {"time": hours}, "overall-total") == [False]
    noons = lake.extract(hourly | {"time": 12}, reduce="overall-total", partial=True)
    assert noons.series()[0].values.item() == 31 * 12 * 3600
    mornings = hourly | {"time": "9/to/11"}
    assert values(lake, mornings | {"date": 20200105}, "overall-total") == [30 * 3600]
    assert values(lake, mornings, "3h-total") == [30 * 3600] * 31
    assert values(lake, mornings, "running-3-total") == [30 * 3600] * 31
    assert marks(lake, mornings, "3h-total/overall-total") == [False]
    two_days = hourly | {"date": "20200101/20200103", "time": "0/to/23"}
    assert values(lake, two_days, "overall-total") == [2 * 276 * 3600]


@pytest.mark.parametrize("steps", ["0", "12", "21", "0/12", "9/12/15"])
def test_a_total_of_some_steps_a_day_is_not_whole(lake, forecasts, steps):
    for reduce in "monthly-total", "overall-total", "daily-mean/monthly-total":
        assert values(lake, forecasts, reduce) == [31 * 86400]
        assert marks(lake, forecasts | {"step": steps}, reduce) == [False]


def test_one_step_a_day_has_a_mean_and_degree_days(lake, forecasts):
    noons = forecasts | {"step": 12}
    assert values(lake, noons, "monthly-mean") == [1]
    assert values(lake, noons, {"time": "degree_days", "above": 0, "period": "month"}) == [31]


@pytest.mark.parametrize("days", [2, 4])
def test_periods_of_a_running_total_count_from_the_answers_first_day(lake, days):
    request = stored(lake, [total(0, 0, step) for step in range(6, 241, 6)]) | {"step": "72/to/168"}
    fell = [rain(start, start + 24 * days) for start in range(72, 168, 24 * days)]
    assert values(lake, request, f"{days}d-total") == fell


def test_no_window_crosses_a_gap_in_a_running_total(lake):
    request = stored(lake, [total(0, 0, step) for step in range(6, 241, 6) if step != 120])
    result = lake.extract(request, reduce="running-4-total", partial=True)
    assert [own.key["step"] for own in result.missing] == ["120"]
    ends = [*range(24, 115, 6), *range(150, 241, 6)]
    assert result.series()[0].values[:, 0].tolist() == [rain(end - 24, end) for end in ends]


def test_a_month_of_all_years_has_a_diurnal_cycle(lake):
    request = stored(lake, [field(hour, {}, hour % 24) for hour in range(0, 400 * 24, 12)])
    assert values(lake, request | {"month": 1}, "hour-of-day-mean") == [0, 12]


def test_selected_hours_hold_through_all_stages(lake, hourly):
    daytime = hourly | {"time": "11/to/17"}
    assert values(lake, daytime, "3h-mean/daily-max") == [16] * 31
    assert values(lake, daytime, "3h-mean/6h-mean/monthly-mean") == approx([14])
    degree_days = {"time": "degree_days", "above": 0, "period": "31d"}
    for first in [], ["3h-mean"]:
        assert values(lake, daytime, [*first, degree_days]) == approx([14 * 31], rel=1e-12)
    cut = daytime | {"date": "20200102/to/20200131"}
    assert marks(lake, cut, "3h-mean/monthly-max") == [False]


def test_periods_of_days_count_from_the_first_daily_total(lake):
    request = stored(lake, [total(0, 0, step) for step in range(6, 241, 6)])
    assert values(lake, request | {"step": "24/to/72"}, "daily-total/3d-total") == [rain(0, 72)]
