"""What statistics make of a field's numbers: their units and kind, or a refusal."""

import pytest

from cubelake.errors import BadRequest
from cubelake.model.field import Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.measures import measure_of, offered_statistics
from cubelake.model.reduction import branches
from cubelake.query.parse.reduce import read_stages


def variable(name, units, step_type="instant", **key):
    return Variable({"param": "1"} | key, ("date", "time", "step"), "x", name, units, "", step_type)


HEAT = variable("2 metre temperature", "K")
RAIN = variable("Total precipitation", "m", "accum")
RATE = variable("Precipitation rate", "kg m**-2 s**-1", "avg", timespan="1h")
MONTHLY_RAIN = variable("Total precipitation", "m", "avgfc", stream="moda")
RAIN_BY_HOUR = variable("Total precipitation", "m", "avgfc", stream="mnth")
RAIN_SPREAD = variable("Total precipitation", "m", "accum", type="es")
WIND_FROM = variable("Wind direction", "Degree true")
UNNAMED = variable("", "")


def measured(variable, words):
    [way] = branches(read_stages(words))
    return measure_of(variable, meaning_of(variable), way, per="3 hours")


@pytest.mark.parametrize(
    ("variable", "words", "units", "per", "is_difference"),
    [
        (HEAT, "monthly-mean", "K", "", False),
        (HEAT, "monthly-std/yearly-max", "K", "", True),
        (HEAT, "ensemble-std", "K", "", True),
        (HEAT, "overall-trend", "K year**-1", "", True),
        (variable("2 metre temperature", "K", type="es"), "daily-mean", "K", "", True),
        (RAIN, "daily-mean", "m", "3 hours", False),
        (RAIN, "daily-total/monthly-mean", "m", "day", False),
        (RAIN, "area-sum/monthly-sum/yearly-total", "m m**2", "year", False),
        (RATE, "daily-mean/monthly-total", "kg m**-2", "month", False),
        (MONTHLY_RAIN, "yearly-mean", "m day**-1", "", False),
        (MONTHLY_RAIN, "yearly-total", "m", "year", False),
        (variable("Rain", "m", "accum", threshold="gt1"), "daily-max", "%", "", False),
    ],
)
def test_units_say_per_what_and_whether_they_are_of_a_difference(
    variable, words, units, per, is_difference
):
    measure = measured(variable, words)
    assert (measure.units, measure.per, measure.is_difference) == (units, per, is_difference)


@pytest.mark.parametrize(
    ("variable", "words", "cause"),
    [
        (HEAT, "yearly-total", "has no total"),
        (variable("Sunshine duration", "s"), "daily-total", "has no total"),
        (RAIN, "monthly-mean/yearly-total", "has no total"),
        (RATE, "daily-max/monthly-total", "has no total"),
        (RAIN_BY_HOUR, "yearly-total", "has no total"),
        (MONTHLY_RAIN, "yearly-sum", "amount of one day"),
        (RAIN_SPREAD, "daily-sum", "do not combine"),
        (UNNAMED, "area-mean", "in no table"),
    ],
)
def test_what_would_mean_nothing_is_refused_by_name(variable, words, cause):
    with pytest.raises(BadRequest, match=f"reduce: x .*{cause}"):
        measured(variable, words)


@pytest.mark.parametrize(
    ("name", "step_type", "never_negative"),
    [
        ("Total precipitation", "accum", True),
        ("Surface net short-wave (solar) radiation", "accum", True),
        ("Surface net long-wave (thermal) radiation", "accum", False),
        ("Evaporation", "accum", False),
        ("", "accum", False),
        ("Surface mass balance", "accum", False),
        ("Surface thermal radiation", "accum", False),
        ("Surface long-wave (thermal) radiation downwards", "accum", True),
        ("Time-integrated surface sensible heat net flux", "accum", False),
        ("Precipitation rate", "avg", True),
        ("10 metre U wind component", "avg", False),
    ],
)
def test_a_balance_may_fall_and_rain_may_not(name, step_type, never_negative):
    assert meaning_of(variable(name, "1", step_type)).never_negative == never_negative


def test_only_statistics_that_suit_a_variable_are_offered():
    def yearly(*variables):
        offered = offered_statistics(variables).items()
        return {words[7:]: units for words, units in offered if words.startswith("yearly")}

    assert yearly(HEAT) == dict.fromkeys(["mean", "max", "min", "p90"], "K")
    assert yearly(RAIN, variable("Total precipitation", "m")) == {"total": "m"}
    assert yearly(RATE)["total"] == "kg m**-2"
    assert yearly(WIND_FROM) == {"mean": "Degree true"}
    assert "total" not in yearly(variable("10 metre U wind component", "m s**-1"))
    assert "area-mean" not in offered_statistics([variable("Soil type", "")])
