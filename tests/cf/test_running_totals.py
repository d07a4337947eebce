"""A total that runs on from midnight is not taken for each hour's own amount."""

import numpy as np
import pytest

from cubelake.client.cf.fields import Reader
from cubelake.errors import BadRequest
from tests.cf.reading import read
from tests.datasets import dataset

KEYS = {"timespan": "1h", "timeoffset": "end"}
DICE = np.random.default_rng(1)
SHOWERS = DICE.exponential(0.001, (4, 24, 3, 3)) * (DICE.random((4, 24, 3, 3)) < 0.2)
SUNSHINE = np.broadcast_to(1 - np.cos(np.arange(1, 25) * np.pi / 12)[:, None, None], SHOWERS.shape)


def hourly(values, bounds=False):
    days = np.arange(1, 97) / 24
    ends = np.c_[days - 1 / 24, days] if bounds else None
    data = dataset("tp", days, days, ends, units="m", GRIB_stepType="accum")
    data.tp.values = values.reshape(96, 3, 3)
    return data


@pytest.mark.parametrize(
    "values",
    [
        SHOWERS.cumsum(axis=1),
        -SUNSHINE.cumsum(axis=1),
        SHOWERS.reshape(96, 3, 3).cumsum(axis=0),
        SHOWERS.cumsum(axis=1) + DICE.uniform(-1e-7, 1e-7, SHOWERS.shape),
        np.where(np.eye(3), np.nan, SHOWERS.cumsum(axis=1)),
    ],
    ids=["daily", "negative", "never emptied", "packed", "with a sea"],
)
@pytest.mark.parametrize("way", [1, -1])
def test_a_running_total_is_refused(values, way):
    with pytest.raises(BadRequest, match=r"tp rises everywhere .* so it is a running total"):
        read(hourly(values).isel(time=slice(None, None, way)), **KEYS)


def test_a_running_total_is_refused_in_files_of_one_hour():
    data, reader = hourly(SHOWERS.cumsum(axis=1)), Reader(KEYS | {"model": "toy"})
    with pytest.raises(BadRequest, match="running total"):
        for hour in range(24):
            list(reader.fields(data.isel(time=[hour])))


def a_few_hours(values):
    days = np.arange(1, len(values) + 1) / 24
    data = dataset("tp", days, days, lat=np.arange(20.0), lon=np.arange(20.0), units="m")
    data.tp.values, data.tp.attrs["GRIB_stepType"] = values, "accum"
    return data


@pytest.mark.parametrize("hours", [2, 3, 12])
def test_a_few_steps_show_a_running_total_where_the_rain_has_stopped(hours):
    dice = np.random.default_rng(hours)
    rain = dice.exponential(0.001, (hours, 20, 20)) * (dice.random((hours, 20, 20)) < 0.2)
    with pytest.raises(BadRequest, match="so it is a running total"):
        read(a_few_hours(rain.cumsum(axis=0)), **KEYS)
    dawn = np.maximum(0, np.arange(hours)[:, None, None] - np.ones((20, 20)).cumsum(axis=1) / 2)
    for amounts in rain, dawn:
        assert len(read(a_few_hours(amounts), **KEYS).fields) == hours


@pytest.mark.parametrize("values", [SHOWERS, SUNSHINE, SHOWERS * 0, SHOWERS * 0 + 1])
def test_each_hours_own_amounts_pass(values):
    assert len(read(hourly(values), **KEYS).fields) == 96


def test_bounds_vouch_for_amounts_that_only_rise():
    assert len(read(hourly(SHOWERS.cumsum(axis=1), bounds=True), **KEYS).fields) == 96
