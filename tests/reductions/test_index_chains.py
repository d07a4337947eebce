"""Windows, periods and base periods together with running totals, members, winds and maps."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.grib.synthetic import climate_field
from tests.calendars.runs import texts
from tests.reductions.definition import DEFINED
from tests.reductions.test_meanings import DAYS, POINT, field, load, total

HOT = {"time": "count", "above": "p75", "baseline": "19900101/to/19900228", "period": "month"}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def values(lake, request, reduce, **more):
    found = lake.extract({"feature": POINT} | request | more, reduce=reduce).series()
    return {series.name: series.values.ravel().tolist() for series in found}


def test_running_totals_are_subtracted_first(lake):
    added = np.array([3, 0, 5, 1, 0, 0, 7, 2, 4, 0, 1, 6], float)
    keys = [{"paramId": 228228, "stepRange": f"0-{6 * at}"} for at in range(1, 13)]
    lake.ingest(list(map(field, [0] * 12, keys, added.cumsum())), set={"case": "rain"})
    request = {"case": "rain", "step": "all"}
    for reduce, expected in [
        ("12h-total", added.reshape(-1, 2).sum(1).tolist()),
        ("running-3-total", DEFINED.running(added, 3, "sum")),
        ("running-3-total/overall-max", [13]),
        ("daily-total/running-2-sum", [18, 20]),
        ({"time": "total", "period": "2d", "whole_only": True}, [18]),
        ({"time": "excess", "above": 2, "period": "day"}, [4, 5, 6]),
        ({"time": "spells", "at_least": 1, "min_length": 2, "period": "all"}, [3]),
    ]:
        assert values(lake, request, reduce) == {"tp": expected}, reduce
    with pytest.raises(BadRequest, match="no degree days"):
        values(lake, request, {"time": "degree_days", "above": 2, "period": "day"})


def test_the_wettest_day_long_window_of_forecasts_that_start_in_mid_day(lake):
    hours = [total(run, step, step + 1) for run in range(6, 102, 12) for step in range(12)]
    request = load(lake, "twice-a-day", hours) | {"date": DAYS}
    assert values(lake, request, "running-24-total/overall-max") == {"tp": [96]}


def test_a_winds_speed_has_its_own_statistic_and_windows_keep_local_time(lake):
    scales = {165: 3, 166: 4, 167: 1}
    fields = [field(at, {"paramId": p}, at * k) for at in range(72) for p, k in scales.items()]
    lake.ingest(fields, set={"case": "wind"})
    request = {"case": "wind", "param": "10u/10v/2t", "date": "all", "time": "all"}
    each = {"derive": "wind_speed", "time": {"10si": "max", "167": "min"}, "period": "day"}
    assert values(lake, request, each) == {"10si": [115, 235, 355], "2t": [0, 24, 48]}
    request |= {"param": "2t", "date": 20200102, "feature": POINT}
    local = {"time": "mean", "window": 3, "utc_offset": 2}
    [series] = lake.extract(request, reduce=local).series()
    assert (texts(series.times)[0], series.values[0, 0]) == ("2020-01-02T02:00:00", 23)
    peaks = [local, {"time": "max", "period": "8h", "whole_only": True}]
    assert values(lake, request, peaks) == {"2t": [36, 44]}
    with pytest.raises(BadRequest, match="one value a day"):
        values(lake, request, HOT | {"baseline": 2020})


@pytest.fixture(scope="module")
def ensemble(lake):
    """Two months of two members at two sites."""
    for member, site in (1, "kestrel"), (2, "orca"):
        days, keys = (
            (datetime(1990, 1, 1) + timedelta(at) for at in range(59)),
            {"realization": member},
        )
        lake.ingest(
            [climate_field("icon", "2t", day, nside=8, seed=member) for day in days], site, set=keys
        )
    return {"model": "icon", "param": "2t", "realization": "1/2", "date": "all"}


@pytest.mark.parametrize("stage", [HOT, "running-5-max"])
@pytest.mark.parametrize("method", [None, "linear", "conservative"])
def test_members_of_maps(lake, ensemble, stage, method):
    request = ensemble | {"area": "60/0/0/90"}
    request |= {"grid": "30/30", "interpolation": method} if method else {}
    members = [own.values for own in lake.extract(request, reduce=stage).series()]
    [pooled] = lake.extract(request, reduce=[stage, "realization-max"]).series()
    assert np.array_equal(pooled.values, np.maximum(*members)) and not np.array_equal(*members)
    days = lake.extract(request | {"realization": 1}).series()[0].values[:, 2]
    expected = DEFINED.running(days, 5, "max")
    if stage == HOT:
        year = np.pad(days, (0, 365 - 59 + 2), constant_values=np.nan)
        kinds = np.r_[1:60, 0, 0, 60:366]  # Later dates are not of the baseline.
        met = days > DEFINED.daily_thresholds(year, kinds, 0.75, 366)[:59] * (1 + 1e-12)
        expected = [met[:31].sum(), met[31:].sum()]
    assert members[0][:, 2].tolist() == expected
