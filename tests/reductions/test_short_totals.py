"""Requests by valid time that the stored forecasts do not fill."""

import contextlib

import numpy as np
import pytest

import cubelake
from tests import gribs

POINT = {"type": "position", "points": [[50, 10]]}
ELEVEN_DAYS = "2020-01-02/to/2020-01-12"


def rain(step, date=20200101):
    """1 mm an hour, since the forecast began."""
    keys = {"dataDate": date, "productDefinitionTemplateNumber": 8, "paramId": 228228}
    keys |= {"stepRange": f"0-{step}"}
    return gribs.message(keys, grid="global_ll", values=np.full(684, step))


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    with make_module_cluster(nodes=1, copies=1).connect() as lake:
        runs = [rain(step, 20200101 + day) for day in range(5) for step in range(6, 241, 6)]
        lake.ingest(runs, set={"expver": "runs"})
        thinning = [*range(3, 145, 3), *range(150, 241, 6)]
        lake.ingest(list(map(rain, thinning)), set={"expver": "thin"})
        yield lake


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="steps not asked for excuse the days")
@pytest.mark.parametrize(
    "asked",
    [
        {"valid": ELEVEN_DAYS, "step": "6/to/24"},
        {"valid": "2020-01-02/to/2020-01-08", "step": 120},
        {
            "date": "20200102/to/20200112",
            "step": "6/to/24",
            "reduce": {"time": "total", "period": "all", "utc_offset": -6},
        },
    ],
    ids=["after the last run", "before the first", "a local total"],
)
def test_days_that_no_forecast_gives_at_the_steps_asked_for_are_missing(lake, asked):
    assert lake.extract({"expver": "runs"} | asked, True, feature=POINT).partial


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the last three hours are left out")
def test_a_local_total_that_ends_within_a_longer_step_is_not_whole(lake):
    request = {"expver": "thin", "valid": "2020-01-05/to/2020-01-06"}
    total = {"time": "total", "period": "all", "utc_offset": -3}
    with contextlib.suppress(cubelake.Incomplete):
        [series] = lake.extract(request, feature=POINT, reduce=total).series()
        assert series.values.item() == 48
