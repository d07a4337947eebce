"""Asking by valid time: what is delivered, and what the judge finds missing."""

import random
from datetime import date, datetime

import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.query import jsonable, parse_request
from tests.query.lake import Lake, every, forecast, monthly, seconds, variable

RUNS = "date time step"
HOURS = every("2000-01-01", 72, hours=1)


def outcome(lake, valid, more="", **options):
    """The number of fields delivered, and of those missing by reason."""
    keys, verdict = lake.ask(f"param=167, valid={valid}{more}", **options)
    for entry in verdict.missing:
        parse_request(entry.key)
    reasons = {entry.reason for entry in verdict.missing}
    return len(keys), {
        reason: sum(each.count or 0 for each in verdict.missing if each.reason == reason)
        for reason in reasons
    }


@pytest.mark.parametrize("axes", ["date time", RUNS])
@pytest.mark.parametrize(
    ("live", "expired", "valid", "expected"),
    [
        (HOURS, [], "2000-01-01T06:00/to/2000-01-03T06:00", (49, {})),
        (HOURS, [], "2000-01-02", (24, {})),
        (HOURS, [], "2000-01-02T01:00+01:00/2000-01-03T05:00Z", (2, {})),
        (HOURS[:25] + HOURS[48:], [], "2000-01-01/to/2000-01-03", (49, {"absent": 23})),
        (HOURS[:25] + HOURS[48:], [], "../to/..", (49, {"absent": 23})),
        (HOURS[:25] + HOURS[48:], [], "2000-01-03/to/..", (24, {})),
        (HOURS[20:], HOURS[:20], "2000-01-01/to/2000-01-03", (52, {"expired": 20})),
        (HOURS[20:], HOURS[:20], "../to/2000-01-03", (52, {})),
        (HOURS[:26], [], "2000-01-01/to/2000-01-02", (26, {"absent": 22})),
        (HOURS, [], "1999-12-31T22:00/to/2000-01-01T01:00", (2, {"absent": 2})),
        (HOURS, [], "2000-01-01T00:00/2000-01-01T00:30", (1, {"absent": 0})),
        (HOURS, [], "2000-01-05/to/..", (0, {"absent": 0})),
        (HOURS[12:13], [], "2000-01-01", (1, {})),
        (HOURS[12:13], [], "2000-01-01T12:00/to/2000-01-01T18:00", (1, {"absent": 0})),
        (HOURS[12:13], [], "2000-01-01/to/2000-01-03", (1, {"absent": 2})),
    ],
)
def test_one_field_a_time(axes, live, expired, valid, expected):
    assert outcome(Lake().add(variable(axes), live, expired), valid) == expected


def test_a_forecast_has_to_last_through_the_window():
    lake = Lake().add(variable(RUNS), forecast("2000-01-01", [0, 6, 12, 24]))
    assert outcome(lake, "2000-01-01T00:00/to/2000-01-01T12:00") == (3, {})
    assert outcome(lake, "2000-01-01T06:00/to/..") == (3, {"absent": 1})
    assert outcome(lake, "1999-12-31T12:00/to/2000-01-01T00:00") == (1, {"absent": 2})
    lake.add(variable(RUNS), forecast("2000-01-02", [0, 6]), site="orca")
    second = ", date=20000102, time=0"
    assert outcome(lake, "2000-01-02/to/..", second) == (2, {})
    assert outcome(lake, "2000-01-02T00:00/to/2000-01-02T12:00", second) == (2, {"absent": 1})


def test_a_total_has_no_field_at_the_start_of_its_run():
    lake = Lake().add(variable(RUNS, timespan="fs"), forecast("2000-01-01", [6, 12, 18]))
    assert outcome(lake, "2000-01-01") == (3, {})


def test_runs_that_follow_each_other_make_one_series():
    starts = [f"2000-01-0{day}T{hour}:00" for day in (1, 2, 3) for hour in ("06", "18")]
    moments = [moment for start in starts for moment in forecast(start, range(1, 13))]
    lake = Lake().add(variable(RUNS), moments)
    assert outcome(lake, "2000-01-02") == (24, {})
    assert outcome(lake, "2000-01-01") == (17, {"absent": 7})
    assert outcome(lake, "2000-01-04") == (7, {"absent": 17})
    assert outcome(lake, "2000-01-02", ", step=12") == (2, {})


def test_overlapping_runs_are_held_to_each_other_but_not_past_the_ends():
    moments = [m for day in (1, 2, 3) for m in forecast(f"2000-01-0{day}", [0, 24, 48])]
    growing = Lake().add(variable(RUNS), [*moments, *forecast("2000-01-04", [0])])
    assert outcome(growing, "2000-01-01/to/2000-01-05") == (10, {})
    assert outcome(growing, "2000-01-06") == (0, {"absent": 1})
    holed = Lake().add(variable(RUNS), moments[:4] + moments[5:])
    assert outcome(holed, "2000-01-03") == (2, {"absent": 1})
    assert outcome(holed, "2000-01-03", ", date=all, time=all, step=all") == (2, {"absent": 1})
    assert outcome(holed, "2000-01-04", ", date=all, time=all, step=all") == (2, {})
    newest_holed = Lake().add(variable(RUNS), moments[:7] + moments[8:])
    assert outcome(newest_holed, "2000-01-04") == (1, {"absent": 1})


def test_months_hindcasts_and_seasonal_forecasts_go_by_their_own_times():
    lake = Lake().add(variable("year month"), monthly(2000, 1))
    assert outcome(lake, "2000-03-15/to/2000-06-01") == (3, {})
    assert outcome(lake, "2000-11-01/to/2001-02-28") == (2, {"absent": 2})
    lake = Lake().add(variable(RUNS, hdate="19980601"), forecast("2020-06-01", [0, 24, 48]))
    assert outcome(lake, "1998-06-02/to/1998-06-03") == (2, {})
    assert outcome(lake, "1998-06-02/to/1998-06-04") == (2, {"absent": 1})
    lake = Lake().add(variable(fcmonth=3), monthly(2000, 1))
    keys, verdict = lake.ask("valid=2000-06-01/to/2000-07-15")
    assert len(keys) == 2 and not verdict.missing
    assert outcome(Lake().add(variable(fcmonth=3), monthly(2000, 1)[:1]), "../to/..") == (1, {})
    lake = Lake().add(variable(stream="moda"), monthly(2000, 1)[:1])
    assert outcome(lake, "2000-01-01/to/2000-01-31") == (1, {})
    assert outcome(lake, "2000-01-01/to/2000-03-31") == (1, {"absent": 2})


def test_while_a_site_is_silent_only_instants_can_be_whole():
    lake = Lake().add(variable(), HOURS[:24]).add(variable(), HOURS[24:], site="orca")
    for heard in (True, False):
        down = {"down": ["orca"], "heard": heard}
        assert outcome(lake, "2000-01-01T06:00", **down) == (1, {})
        for valid in ("2000-01-01/to/..", "2000-01-01", "2000-01-02T06:00"):
            assert outcome(lake, valid, **down)[1].keys() == {"unreachable"}


@pytest.mark.parametrize("seed", range(40))
def test_a_field_taken_from_within_is_missed_exactly_when_it_is_asked_for(seed):
    draw = random.Random(seed)
    gap = draw.choice([1, 3, 6, 12, 24])
    steps = [n * gap for n in range(draw.choice([1, 5, 9]))]
    bases = [base for base, _ in every("2001-02-25", 30, hours=gap * draw.choice([1, 2]))]
    moments = [(base, hours * 3600) for base in bases for hours in steps]
    lost = moments.pop(draw.randrange(3 * len(steps), len(moments) - 3 * len(steps)))
    valid = sorted(map(sum, moments))
    low, high = sorted(draw.sample(valid, 2))
    text = "/to/".join(str(np.datetime64(end, "s")) for end in (low, high))
    missing = {"absent": 1} if low <= sum(lost) <= high else {}
    delivered = sum(low <= time <= high for time in valid)
    assert outcome(Lake().add(variable(RUNS), moments), text) == (delivered, missing)


def test_a_date_is_a_whole_day_and_a_midnight_is_an_instant():
    first, second = seconds("2000-01-01"), seconds("2000-01-02")

    def spans(value):
        return parse_request(jsonable({"valid": value})).valid.spans

    assert spans(date(2000, 1, 1)) == spans(np.datetime64("2000-01-01")) == ((first, second - 1),)
    assert spans(slice(datetime(2000, 1, 1), datetime(2000, 1, 2))) == ((first, second),)
    assert spans(np.array([first, second], "M8[s]")) == ((first, first), (second, second))
    assert parse_request({"valid": slice(None, date(2000, 1, 1))}).valid.text().startswith("../to/")
    for bad in ("2000-01-02/to/2000-01-01", "2000-01-01T25:00", "2000-01-01/to/2000-01-03/by/2"):
        with pytest.raises(BadRequest, match="valid="):
            parse_request({"valid": bad})
