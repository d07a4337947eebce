"""Valid times and periods of every kind of message, against ecCodes and the calendar."""

from datetime import datetime, timedelta

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cubelake.errors import BadGrib
from cubelake.grib import decode, describe
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming.keys import read_identity
from cubelake.model.meaning import meaning_of
from cubelake.model.moments import Moments
from cubelake.verify.reference import times
from tests import gribs
from tests.properties import seeded

runs = st.datetimes(datetime(1901, 1, 1), datetime(2199, 1, 1)).map(
    lambda when: when.replace(second=0, microsecond=0)
)
HOUR = timedelta(hours=1)
UNITS = {0: HOUR / 60, 1: HOUR, 2: 24 * HOUR, 10: 3 * HOUR, 11: 6 * HOUR, 12: 12 * HOUR}
MONTH, YEAR = 3, 4
INSTANTS, PERIODS = (0, 1, 2, 5, 6, 15, 40, 48, 60), (8, 9, 10, 11, 12, 42, 46, 61)
PARTS = "year", "month", "day", "hour", "minute", "second"


def dated(message):
    """The valid time and period, which must be the same through the cache and without it."""
    header, reading = describe(message, {"endoffset": "stated"}), read_identity(only_field(message))
    assert header.variable == reading.variable
    assert (header.base, header.lead) == (reading.timing.base, reading.timing.lead)
    dating = meaning_of(header.variable).dating
    moments = Moments(np.array([header.base]), np.array([header.lead]))
    period = dating.periods(moments)
    valid = dating.valid_times(moments).astype("M8[s]").item()
    return valid, period and tuple(each.astype("M8[s]").item() for each in period)


def check(message, valid, period=None):
    """Against what the message was made to say, ecCodes, and the referee of `verify`."""
    assert dated(message) == (valid, period)
    stated = gribs.get(message, "validityDate"), gribs.get(message, "validityTime")
    assert stated == (int(f"{valid:%Y%m%d}"), int(f"{valid:%H%M}"))
    assert times(message).disagreement(valid, period) == ""


def starting(run):
    return {"dataDate": int(f"{run:%Y%m%d}"), "dataTime": int(f"{run:%H%M}")}


def ending(end):
    return {f"{part}OfEndOfOverallTimeInterval": getattr(end, part) for part in PARTS}


def step(template, amount, unit):
    keys = {"productDefinitionTemplateNumber": template, "indicatorOfUnitForForecastTime": unit}
    return keys | {"forecastTime": amount}


def lasting(amount, unit, process=1, increment=2):
    keys = {"typeOfStatisticalProcessing": process, "typeOfTimeIncrement": increment}
    return keys | {"indicatorOfUnitForTimeRange": unit, "lengthOfTimeRange": amount}


def later(when, months):
    year, month = divmod(12 * when.year + when.month - 1 + months, 12)
    return when.replace(year, month + 1)


@seeded(150)
@given(
    runs,
    st.sampled_from(INSTANTS),
    st.sampled_from(list(UNITS)),
    st.integers(-50, 900),
    st.booleans(),
)
def test_grib2_instants(run, template, unit, amount, mars):
    message = gribs.message(step(template, amount, unit) | starting(run), mars=mars)
    valid = run + amount * UNITS[unit]
    if amount < 0 and valid.minute:  # ecCodes gives times such as -1.
        assert dated(message) == (valid, None) and times(message).valid == valid
    else:
        check(message, valid)


@seeded(150)
@given(
    runs,
    st.sampled_from(PERIODS),
    st.tuples(st.integers(-30, 3) | st.integers(0, 400), st.sampled_from(list(UNITS))),
    st.tuples(st.integers(1, 3) | st.integers(27, 32), st.sampled_from(list(UNITS))),
    st.sampled_from([0, 1, 2, 196]),
    st.sampled_from([1, 2, 255]),
    st.sampled_from([0, 0, -0.5, 1]),
    st.booleans(),
)
def test_grib2_periods(run, template, offset, length, process, increment, error, mars):
    """`error` is how far the stated end is from the counted one, as a share of the length."""
    start, span = run + offset[0] * UNITS[offset[1]], length[0] * UNITS[length[1]]
    end = start + span + int(error * span / UNITS[0]) * UNITS[0]
    keys = step(template, *offset) | starting(run) | lasting(*length, process, increment)
    check(gribs.message(keys | ending(end), mars=mars), end, (start, end))


@seeded(150)
@given(runs, st.sampled_from([MONTH, YEAR]), st.integers(-3, 14), st.integers(1, 12), st.booleans())
def test_periods_in_months_and_years(run, unit, offset, length, across_runs):
    run, months = run.replace(day=min(run.day, 28)), 1 if unit == MONTH else 12
    start, end = later(run, offset * months), later(run, (offset + length) * months)
    keys = step(8, offset, unit) | starting(run) | lasting(length, unit, 0, 2 - across_runs)
    check(gribs.message(keys | ending(end), mars=False), end, (start, end))
    if offset >= 0:  # GRIB1 states no end, and ecCodes takes a month for 30 days.
        keys = {"timeRangeIndicator": 3, "unitOfTimeRange": unit, "P1": offset}
        older = gribs.message(keys | {"P2": offset + length} | starting(run), edition=1)
        assert dated(older) == (end, (start, end))


@seeded(150)
@given(
    runs,
    st.sampled_from([0, 2, 3, 4, 5, 118, 119]),
    st.sampled_from(list(UNITS)),
    st.integers(0, 200),
    st.integers(1, 50),
    st.booleans(),
)
def test_grib1(run, indicator, unit, first, length, mars):
    keys = {"timeRangeIndicator": indicator, "unitOfTimeRange": unit, "P1": first}
    keys |= {"P2": first + length if indicator else 0} | starting(run)
    start, end = run + first * UNITS[unit], run + (first + length) * UNITS[unit]
    message = gribs.message(keys, edition=1, mars=mars)
    check(message, *((end, (start, end)) if indicator else (start, None)))


@seeded(150)
@given(runs, st.integers(1, 20), st.integers(0, 250), st.sampled_from([1, 2]))
def test_hindcasts(run, years, hours, edition):
    filed = starting(run.replace(year=run.year + years, day=1))["dataDate"]
    keys = {"localDefinitionNumber": 30, "stream": "enfh", "type": "cf", "referenceDate": filed}
    message = gribs.message(keys | starting(run) | {"step": hours}, edition=edition)
    assert describe(message).variable.key["hdate"] == f"{run:%Y%m%d}"
    check(message, run + hours * HOUR)


@pytest.mark.parametrize("hours", [-7, -1])
def test_a_start_in_twos_complement(hours):
    run = datetime(2024, 3, 10, 12)
    start, end = run + hours * HOUR, run + (hours + 23) * HOUR
    message = bytearray(gribs.message(step(8, 0, 1) | starting(run) | lasting(23, 1) | ending(end)))
    only_field(message).product[18:22] = hours.to_bytes(4, signed=True)
    check(bytes(message), end, (start, end))


@pytest.mark.parametrize("hours", [1, 6, 24])
@pytest.mark.parametrize("stated", ["later", "earlier"])
def test_a_length_in_twos_complement_has_the_time_that_eccodes_gives(hours, stated):
    for day, start in [(10, 0), (11, 0), (10, 24), (10, 6), (10, 30), (12, 1), (12, 48)]:
        run = datetime(2024, 3, day, 12)
        end = run + (start - hours * (stated == "earlier")) * HOUR
        keys = step(8, start, 1) | starting(run) | lasting(23, 1) | ending(end)
        message = bytearray(gribs.message(keys))
        only_field(message).product[49:53] = (-hours).to_bytes(4, signed=True)
        assert gribs.get(bytes(message), "validityDate") == int(f"{end:%Y%m%d}")
        assert dated(bytes(message)) == (end, (end - hours * HOUR, end))


def test_a_period_whose_end_is_given_as_its_start():
    run = datetime(2011, 9, 29, 22)
    keys = step(8, 2, 1) | starting(run) | lasting(12, 1, 2, 255) | ending(run + 2 * HOUR)
    check(gribs.message(keys, mars=False), run + 2 * HOUR, (run - 10 * HOUR, run + 2 * HOUR))


def test_an_end_that_was_left_behind_when_the_date_changed_is_ignored():
    first = gribs.message({"stepType": "accum", "stepRange": "0-6"})
    moved, day = gribs.changed(first, {"dataDate": 20200105}), datetime(2020, 1, 5)
    assert describe(moved).variable == describe(first).variable
    assert dated(moved) == (day + 6 * HOUR, (day, day + 6 * HOUR))
    assert times(moved).disagreement(*dated(moved)) == ""


@pytest.mark.parametrize(("month", "days"), [(1, 31), (2, 29), (4, 30)])
def test_a_mean_of_a_months_analyses_covers_the_month(month, days):
    first = datetime(2020, month, 1)
    keys = {"timeRangeIndicator": 123, "P2": 6, "numberIncludedInAverage": 4 * days}
    message = gribs.message(keys | starting(first), edition=1, mars=False)
    check(message, first, (first, later(first, 1)))
    assert meaning_of(describe(message).variable).statistic == "mean"


@pytest.mark.parametrize(
    ("param", "kind", "statistic"),
    [(228, "fc", "total"), (169, "pf", "total"), (167, "fc", "instant"), (228, "an", "instant")],
)
def test_totals_that_are_coded_as_plain_steps(param, kind, statistic):
    message = gribs.message({"type": kind, "paramId": param, "P1": 6}, edition=1)
    meaning = meaning_of(describe(message).variable)
    assert (meaning.statistic, meaning.dating.from_start) == (statistic, statistic == "total")


@pytest.mark.parametrize(
    ("grid", "param", "flag", "name", "along"),
    [
        ("rotated_ll", 131, 1, "x_wind", True),
        ("polar_stereographic", 132, 1, "y_wind", True),
        ("rotated_ll", 131, 0, "eastward_wind", False),
        ("regular_ll", 131, 1, "eastward_wind", False),
        ("rotated_ll", 130, 1, "air_temperature", False),
    ],
)
@pytest.mark.parametrize("edition", [1, 2])
def test_components_along_the_grid(grid, param, flag, name, along, edition):
    keys = {"paramId": param, "resolutionAndComponentFlags": 8 * flag}
    variable = describe(gribs.message(keys, grid=grid, edition=edition)).variable
    assert (variable.standard_name, meaning_of(variable).along_grid) == (name, along)


@pytest.mark.parametrize(("number", "cells"), [(21, 1333), (61, 4096)])
def test_a_numbered_grid_is_as_large_as_its_data(number, cells):
    shape = {"Ni": cells, "Nj": 1}
    field = only_field(gribs.message(shape, edition=1, mars=False, values=np.arange(cells)))
    product = bytearray(field.product)
    product[6:8] = number, 0
    body = bytes(product) + bytes(field.data) + b"7777"
    message = b"GRIB" + (len(body) + 8).to_bytes(3) + b"\1" + body
    header = describe(message)
    assert (header.grid.kind, header.packing.cells) == ("predefined", cells)
    assert np.array_equal(decode(message), np.arange(cells))


@pytest.mark.parametrize("change", [{"dataDate": 20200102}, {"dataDate": 20191230}, {"hour": 6}])
def test_a_total_that_was_given_another_date_is_refused_until_its_writer_chooses(change):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    original = gribs.message(keys | {"stepRange": "48-72"})
    moved, variable = gribs.changed(original, change), describe(original).variable
    for _ in "read", "recalled":
        with pytest.raises(BadGrib, match=r"endoffset=steps.*endoffset=stated"):
            describe(moved)
    assert describe(moved, {"endoffset": "steps"}).variable == variable
    assert describe(original, {"endoffset": "stated"}).variable == variable
    assert dated(moved)[0] == datetime(2020, 1, 4)


def test_an_end_that_differs_by_convention_needs_no_choice():
    run = starting(datetime(2020, 1, 1))
    ndfd = {"centre": 8} | step(8, 26, 1) | run | lasting(12, 1) | ending(datetime(2020, 1, 2, 2))
    month = step(8, 0, 1) | run | lasting(1, MONTH, 0, 1) | ending(datetime(2020, 1, 31, 18))
    for keys, offset in (ndfd, "-12h"), (month, "-6h"):
        assert describe(gribs.message(keys, mars=False)).variable.key["endoffset"] == offset
