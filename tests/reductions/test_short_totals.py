"""A total that lacks some of the hours asked for is not whole."""

import pytest

import cubelake
from tests.reductions.test_meanings import POINT, load, total


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def local(hours):
    return {"time": "total", "period": "all", "utc_offset": hours}


def test_a_longer_step_across_the_end_of_the_local_days_is_not_dropped(lake):
    steps = [*range(3, 73, 3), *range(78, 121, 6)]
    load(lake, "widening", [total(0, 0, step) for step in steps])
    request = {"case": "widening", "valid": "2020-01-02/to/2020-01-03", "feature": POINT}
    with pytest.raises(cubelake.Incomplete, match="2020-01-03T21:00 to 2020-01-04T00:00"):
        lake.extract(request, reduce=local(-3))
    assert lake.extract(request, reduce=local(-6)).series()[0].values.item() == 36 + 72 + 24


@pytest.fixture(scope="module")
def forecasts(lake):
    runs = [total(run, 0, step) for run in range(0, 120, 24) for step in range(6, 241, 6)]
    load(lake, "long", runs)
    return {"case": "long", "feature": POINT}


@pytest.mark.parametrize(
    "asked",
    [
        {"step": "6/to/24", "valid": "2020-01-02/to/2020-01-12"},
        {"step": "6/to/24", "valid": "2020-01-02/2020-01-12"},
        {"step": "120", "valid": "2020-01-02/to/2020-01-08"},
        {"step": "6/to/24", "date": "20200102/to/20200112", "time": "all", "reduce": local(-6)},
    ],
)
def test_days_that_no_forecast_gives_at_the_steps_asked_are_missing(lake, forecasts, asked):
    with pytest.raises(cubelake.Incomplete, match="absent"):
        lake.extract(forecasts | asked)


def test_days_that_the_steps_asked_do_give_are_whole(lake, forecasts):
    assert len(lake.extract(forecasts | {"step": "6/to/24", "valid": "20200102/to/20200105"})) == 16
