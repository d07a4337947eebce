"""What a variable means, from its key and names alone."""

import numpy as np
import pytest

from cubelake.model.field import Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.moments import Moments

FORECAST = ("date", "time", "step")


def dated(base, hours, axes=FORECAST, step_type="instant", **key):
    """The valid time, and the period's start and end if there is one."""
    dating = meaning_of(Variable(key, axes, step_type=step_type)).dating
    moments = Moments(np.array([base], "M8[s]").view(np.int64), np.array([3600 * hours]))
    valid = dating.valid_times(moments)
    assert not dating.is_plain or valid == moments.base + moments.lead
    times = [valid, *(dating.periods(moments) or ())]
    return " ".join(str(each.astype("M8[s]").astype("M8[h]")[0]) for each in times)


def test_a_hindcast_is_dated_by_the_day_that_it_forecasts():
    assert dated("2023-06-15T12", 6, hdate="20210615") == "2021-06-15T18"


def test_a_climatology_keeps_its_day():
    assert dated("1970-01-01T12", 0, ("time", "step"), climdate="0229") == "1972-02-29T12"


@pytest.mark.parametrize(
    "hours, timespan, start, end",
    [
        (720, "1mo", "2021-02-01", "2021-03-01"),
        (1440, "1mo", "2021-03-01", "2021-04-01"),
        (672 + 720, "1mo", "2021-03-01", "2021-04-01"),
        (2160, "3mo", "2021-02-01", "2021-05-01"),
        (4 * 8760, "1y", "2024-02-01", "2025-02-01"),
    ],
)
def test_periods_in_months_follow_the_calendar(hours, timespan, start, end):
    got = dated("2021-02-01", hours, step_type="avg", timespan=timespan)
    assert got == f"{end}T00 {start}T00 {end}T00"


def test_a_stated_end_moves_the_start_only_if_it_must():
    key = {"step_type": "max", "timespan": "12h"}
    moved = dated("2011-09-29T22", 14, endoffset="-12h", **key)
    assert moved == "2011-09-30T00 2011-09-29T12 2011-09-30T00"
    shortened = dated("2011-09-29T22", 14, endoffset="-1h", **key)
    assert shortened == "2011-09-30T11 2011-09-30T00 2011-09-30T11"


def test_a_monthly_mean_covers_the_month_that_it_is_filed_under():
    assert dated("2005-02-01", 0, ("date",), "avgfc", stream="moda") == (
        "2005-02-01T00 2005-02-01T00 2005-03-01T00"
    )


@pytest.mark.parametrize(
    "key, start",
    [
        ({"class": "od"}, "00"),
        ({"class": "ea"}, "05"),
        ({"class": "ea", "stream": "enda"}, "03"),
        ({"class": "l5", "timespan": "1h"}, "00"),
    ],
)
def test_where_ecmwf_totals_start(key, start):
    got = dated("2021-01-01", 6, step_type="accum", **key)
    assert got == f"2021-01-01T06 2021-01-01T{start} 2021-01-01T06"


@pytest.mark.parametrize(
    "name, units, quantity",
    [
        ("10 metre wind direction", "Degree true", "direction"),
        ("Mean direction of total swell", "degrees", "direction"),
        ("Total directional spread", "degree true", "number"),
        ("Time-standard-deviation wind direction", "Degree true", "number"),
        ("Precipitation type", "(Code table 4.201)", "category"),
        ("Soil Type", "", "category"),
        ("Aerosol type 1 mass mixing ratio", "kg kg**-1", "number"),
        ("Drought code (as defined by the Canadian Forest Service)", "Numeric", "number"),
    ],
)
def test_directions_and_categories(name, units, quantity):
    assert meaning_of(Variable({}, FORECAST, "", name, units)).quantity == quantity
