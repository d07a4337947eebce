"""A series with one stride is planned by its periods, and gets the plan that its rows would."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from cubelake.grib.synthetic import climate_field
from cubelake.reductions.planning.flows import make_plan
from cubelake.reductions.planning.tracks import Times
from tests.reductions.series import stored

REDUCTIONS = [
    "daily-mean",
    "6h-mean/daily-max",
    "10d-p90",
    "monthly-mean/overall-std",
    "overall-mean",
    "hour-of-day-mean",
    "running-4-mean",
    {"time": "spell", "above": 280, "period": "day", "utc_offset": 5.5},
    {"time": "degree_days", "above": 280, "period": "month", "utc_offset": -3},
]


def facts(basis):
    [flow] = make_plan(basis).distributed
    steps = [(own.stage, own.starts, own.factors) for own in flow.program.steps]
    times = flow.outputs[0].times
    return flow.leaves, steps, times.begin, times.end, times.steps, times.whole, times.cause


@pytest.mark.parametrize(("minutes", "first"), [(60, 0), (180, 90), (300, 0), (720, 660)])
def test_both_ways_agree(shared_cluster, monkeypatch, minutes, first):
    lake, start = shared_cluster.connect(), datetime(2001, 1, 27) + timedelta(minutes=first)
    times = (start + timedelta(minutes=minutes * n) for n in range(38 * 1440 // minutes))
    request = stored(lake, [climate_field("icon", "2t", own, nside=1) for own in times])
    choices = [
        {},
        {"date": "20010129/to/20010302"},
        {"date": "2001-01-30T07:00/to/2001-02-09T16:00"},
    ]
    bases = [
        lake.extract(request | more, reduce=reduce, partial=True).basis
        for more in choices
        for reduce in REDUCTIONS
        if minutes != 300 or "running" not in reduce
    ]
    by_periods = list(map(facts, bases))
    monkeypatch.setattr(Times, "stride", 0)
    np.testing.assert_equal(by_periods, list(map(facts, bases)))
