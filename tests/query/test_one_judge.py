"""Each series is held to its own schedule, and a listing lacks what an extraction would."""

import shlex
from collections import Counter
from itertools import pairwise, product
from random import Random

import pytest
from msgspec.structs import replace

from cubelake import BadRequest
from tests.query.lake import Lake, every, forecast, monthly, seconds, variable
from tests.query.test_schedules import counts

WHOLE_LISTING = {"listing": True, "whole": True}
FORECAST = "date time step"


@pytest.mark.parametrize("name", ["number", "levelist"])
@pytest.mark.parametrize("values", ["1/2", "all"])
def test_what_one_member_or_level_declares_hides_no_gap_of_another(name, values):
    twice, daily = every("2000-01-01", 12, hours=12), every("2000-01-01", 6)
    lake = Lake().add(variable(**{name: 1}), twice[:7] + twice[8:])
    lake.add(variable(**{name: 2}), daily, schedule="1d")
    [gap] = lake.ask(f"{name}={values}, date=all, time=all")[1].missing
    assert (gap.key[name], gap.key["date"], gap.key["time"]) == ("1", "20000104", "1200")


def test_a_day_that_one_members_parameter_has_is_due_for_every_member_and_parameter():
    lake, days = Lake(), every("2000-01-01", 3)
    for number, param in product((1, 2), (165, 167)):
        lake.add(variable(number=number, param=param), days[(number, param) != (2, 167) :])
    missing = lake.ask("number=all, param=all, date=all")[1].missing
    assert sum(gap.count for gap in missing) == 3


@pytest.mark.parametrize("asked", ["165/167", "167"])
def test_a_first_step_that_is_alone_at_its_site_makes_the_other_parameters_due(asked):
    days = every("2000-01-01", 4)
    lake = Lake().add(variable(param=165), days[:1], site="lynx").add(variable(param=165), days[1:])
    lake.add(variable(), days[1:], site="lynx")
    assert counts(lake, f"param={asked}, date=all") == [("absent", 1)]


def test_a_constant_that_two_sites_hold_makes_nothing_due():
    lake, days = Lake(), every("2000-01-01", 4)
    for site in "orca", "lynx":
        lake.add(variable(param=129), days[:1], site=site).add(variable(), days[1:], site=site)
    assert counts(lake, "param=167, date=all") == []


def test_a_level_that_a_member_lacks_is_not_excused_by_another_levels_declaration():
    lake, days = Lake(), every("2000-01-01", 6)
    lake.add(variable(number=1, levelist=850), days)
    for number in 1, 2:
        lake.add(variable(number=number, levelist=500), days[1:], schedule="irregular")
    [gap] = lake.ask("number=all, levelist=all, date=20000103/to/20000104")[1].missing
    assert (gap.key["number"], gap.key["levelist"], gap.count) == ("2", "850", 2)


@pytest.mark.parametrize("dates", ["all", "20000101/to/20000112"])
@pytest.mark.parametrize("daily_first", [True, False])
def test_what_a_joined_run_declares_holds_for_its_own_days(dates, daily_first):
    starts = ["2000-01-01", "2000-01-07"][:: 1 if daily_first else -1]
    daily, twice = every(starts[0], 6), every(starts[1], 12, hours=12)
    raw = f"expver=0001/0005, join=expver, date={dates}, time=all"
    for stored, lacking in (twice, []), (twice[:5] + twice[6:], [("absent", 1)]):
        lake = Lake().add(variable(expver="0001"), daily, schedule="1d")
        assert counts(lake.add(variable(expver="0005"), stored), raw) == lacking


def test_the_days_between_joined_runs_are_due_unless_a_declaration_names_them():
    raw = "expver=0001/0005, join=expver, date=all, time=all"
    for schedule, lacking in [
        ("irregular", [("absent", 3)]),
        ("date=20000107/to/20000109, irregular", []),
    ]:
        lake = Lake().add(variable(expver="0001"), every("2000-01-01", 6), schedule=schedule)
        assert counts(lake.add(variable(expver="0005"), every("2000-01-10", 6)), raw) == lacking


@pytest.mark.parametrize(
    "valid",
    ["2000-01-03T00:00/to/2000-01-03T12:00", "2000-01-03T12:00", "2000-01-03/to/..", "../.."],
)
def test_a_forecast_that_stops_short_of_its_declared_steps_is_missing_by_valid_time(valid):
    def lake(last):
        ends = {"2000-01-01": 48, "2000-01-02": 48, "2000-01-03": last}
        times = [m for day, end in ends.items() for m in forecast(day, range(0, end + 1, 6))]
        return Lake().add(variable(FORECAST), times, schedule="time=0, step=0/to/48/by/6")

    assert counts(lake(48), {"valid": valid}) == []
    assert [gap.key["date"] for gap in lake(6).ask({"valid": valid})[1].missing] == ["20000103"]


def test_an_open_end_of_valid_time_asks_for_no_declared_step_on_its_other_side():
    times = forecast("2000-01-01", range(0, 49, 12))
    lake = Lake().add(variable(FORECAST), times, schedule="time=0, step=0/to/240/by/12")
    keys, verdict = lake.ask("valid=../to/2000-01-02T00:00")
    assert (len(keys), verdict.missing) == (3, [])


@pytest.mark.parametrize("valid", ["../2000-01-02", "2000-01-02/..", ["2000-01-02", ".."]])
def test_an_open_end_in_a_list_of_valid_times_is_refused_and_not_taken_for_all_times(valid):
    with pytest.raises(BadRequest, match=r"\.\./to/2020-01-31"):
        Lake().add(variable(), every("2000-01-01", 6)).ask({"valid": valid})


@pytest.mark.parametrize(("months", "years"), [(3, 3), (12, 12), (12, 3)])
def test_means_of_quarters_and_years_in_hours_are_whole_by_a_range_of_dates(months, years):
    mean = replace(variable(FORECAST, timespan="fs"), step_type="avg")
    starts = monthly(2001, years + 1)[: 12 * years + 1 : months]
    periods = [(start, end - start) for (start, _), (end, _) in pairwise(starts)]
    raw = f"date=20010101/to/{2000 + years}1231, step=all"
    assert counts(Lake().add(mean, periods), raw) == []
    if len(periods) > 3:
        assert counts(Lake().add(mean, periods[:5] + periods[6:]), raw) == [("absent", 1)]


def test_the_declaration_that_a_refusal_prints_names_only_the_series_with_the_gap():
    lake, days = Lake(), every("2000-01-01", 8)
    for number, level in product((1, 2), (500, 850)):
        stored = days[:3] + days[4:] if (number, level) == (2, 850) else days
        lake.add(variable(number=number, levelist=level), stored)
    hint = lake.ask("number=all, levelist=all, date=all")[1].hints[-1]
    assert "declare LAKE param=167,number=2,levelist=850 " in hint


@pytest.mark.parametrize("in_turn", [False, True])
@pytest.mark.parametrize(
    "raw",
    ["date=all, step=all", "date=20200101/to/20201231, step=672/to/744", "valid=../.."],
)
def test_each_monthly_mean_is_due_only_with_the_length_of_its_month(raw, in_turn):
    mean = replace(variable(FORECAST, timespan="fs"), step_type="avg")
    months = [(start, end - start) for (start, _), (end, _) in pairwise(monthly(2020, 2)[:13])]
    assert counts(Lake().add(mean, months, in_turn=in_turn), raw) == []
    [gap] = Lake().add(mean, months[:8] + months[9:], in_turn=in_turn).ask(raw)[1].missing
    assert (gap.key["date"], gap.key["step"], gap.count) == ("20200901", "720", 1)


@pytest.mark.parametrize("site", ["kestrel", "orca"])
def test_a_spacing_that_a_few_scattered_fields_fitted_excuses_no_earlier_day(site):
    days = every("2000-01-01", 14)
    lake = Lake().add(
        variable(), [days[0], days[2], days[10], *days[11:12] * (site == "kestrel")], in_turn=True
    )
    if site == "orca":
        lake.add(variable(), days[11:12], site=site)
    assert counts(lake, "date=all") == [("absent", 8)]
    shown = Lake().add(variable(), days[:10:2] + days[9:], in_turn=True)
    assert counts(shown, "date=all") == [("absent", 4)]


def test_a_whole_listing_lacks_what_an_extraction_of_all_that_it_leaves_out_would():
    dice, days, partial = Random(1), every("2000-01-01", 8), 0
    choices = {
        "param": ["167", "167/151"],
        "number": ["1", "1/2", "1/to/3"],
        "date": ["20000101/to/20000108", "20000102/20000107", "20000103/to/20000105/by/1"],
    }
    for _ in range(200):
        lake = Lake()
        for param, number in (167, 1), (167, 2), (151, 1), (151, 2):
            first, stop = dice.choice([0, 0, 0, 3]), dice.choice([8, 8, 8, 5])
            lake.add(variable(param=param, number=number), days[first:stop], days[:first])
        asked = {name: dice.choice(own) for name, own in choices.items() if dice.random() < 0.6}
        keys, verdict = lake.ask(dict.fromkeys([*choices, "time"], "all") | asked)
        listed, of_listing = lake.ask(asked, **WHOLE_LISTING)
        assert listed == keys
        assert Counter((gap.reason, gap.count) for gap in of_listing.missing) == Counter(
            (gap.reason, gap.count) for gap in verdict.missing
        )
        partial += bool(of_listing.missing)
    assert 50 < partial < 195


def test_a_whole_listing_need_not_choose_between_grids_or_runs():
    lake, days = Lake(), every("2000-01-01", 3, hours=12)
    for key in {}, {"gridspec": "h128"}, {"expver": "0002"}:
        lake.add(variable(**key), days)
    lake.add(variable("year month", param=228), [(seconds("2000-01-01"), 0)])
    keys, verdict = lake.ask({}, **WHOLE_LISTING)
    assert (len(keys), verdict.missing) == (10, [])


@pytest.mark.parametrize("kind", ["sparser member", "late parameter", "stray step"])
def test_output_that_is_uneven_on_purpose_is_refused_until_it_is_declared(kind):
    days, lake = every("2000-01-01", 12), Lake()
    if kind == "stray step":
        lake.add(variable(number=1), sorted([*days, (days[6][0] + 3600, 0)]), in_turn=True)
    elif kind == "late parameter":
        lake.add(variable(number=1), days).add(variable(number=1, param=151), days[6:])
    else:
        lake.add(variable(number=1), days).add(variable(number=2), days[::2])
    verdict = lake.ask(raw := "param=all, number=all, date=all, time=all")[1]
    assert sum(entry.count for entry in verdict.missing) == (252 if kind == "stray step" else 6)
    assert counts(lake.declare(shlex.split(verdict.hints[-1].splitlines()[-1])[-1]), raw) == []


def test_hours_that_are_lost_evenly_from_the_start_are_missing_or_the_answer_is_marked():
    lake = Lake().add(variable(), every("2000-01-01", 40, hours=6)[::4])
    assert lake.ask("date=all, time=all")[1].inferred == ["date", "time"]
    assert counts(lake.declare("6h"), "date=all, time=all") == [("absent", 27)]


@pytest.mark.parametrize(
    ("schedule", "asked", "inferred"),
    [
        (None, {}, []),
        (None, {"step": "0/to/12", "date": "20000101/to/20000102/by/1"}, ["step"]),
        (None, {"number": "1/to/2"}, []),
        ("1d", {"date": "all", "step": "all", "number": "all"}, ["number", "step"]),
        ("step=0/6/12, number=1/2", {"date": "all", "step": "all", "number": "all"}, ["date"]),
        ("date=20000101, every=1d", {"time": "all"}, []),
        ("date=20000101, every=1d", {"date": "all"}, ["date"]),
    ],
)
def test_an_answer_names_the_open_keys_that_no_schedule_declares(schedule, asked, inferred):
    lake, times = Lake(), forecast("2000-01-01", [0, 6, 12]) + forecast("2000-01-02", [0, 6, 12])
    for number in 1, 2:
        lake.add(variable(FORECAST, number=number), times, schedule=schedule)
    verdict = lake.ask({"number": 1, "date": "20000101", "time": 0, "step": 6} | asked)[1]
    assert (verdict.missing, verdict.inferred) == ([], inferred)


@pytest.mark.parametrize("raw", ["date=all", "valid=../to/2000-01-05"])
def test_a_declared_run_is_due_from_its_first_date_until_its_start_expires(raw):
    days, schedule = every("2000-01-01", 6), "date=20000101/to/20000131, every=1d"
    assert counts(Lake().add(variable(), days, schedule=schedule), raw) == []
    assert counts(Lake().add(variable(), days[2:], schedule=schedule), raw) == [("absent", 2)]
    assert counts(Lake().add(variable(), days[2:], schedule="1d"), raw) == []
    for gone in days[:3], days[2:3]:
        assert counts(Lake().add(variable(), days[3:], gone, schedule=schedule), raw) == []


def test_the_last_step_that_is_left_of_a_series_is_no_constant():
    days = every("2000-01-01", 10)
    lake = Lake().add(variable(param=165), days[:2], days[2:]).add(variable(), days[9:], days[:9])
    assert counts(lake, "param=165, date=all") == [("expired", 8)]


def test_a_parameter_that_has_expired_is_due_only_at_the_steps_that_it_never_had():
    for held, times in (
        ("date time", every("2000-01-01", 4)),
        (FORECAST, forecast("2000-01-01", [6, 12, 18, 24])),
    ):
        for had, lacking in (4, []), (2, [("absent", 2)]):
            lake = Lake().add(variable(held, param=165), times).add(variable(held), [], times[:had])
            assert counts(lake, "param=all, date=all, step=all") == lacking


def test_a_member_with_no_live_step_is_missing_on_the_days_that_the_others_have():
    days = every("2000-01-01", 5)
    lake = Lake().add(variable(number=1), days[3:], days[:3]).add(variable(number=2), [], days[:3])
    assert counts(lake, "number=all, date=all") == [("absent", 2)]


def test_orography_makes_nothing_due_though_the_runs_schedule_covers_it():
    days = every("2000-01-01", 6)
    for param, lacking in (129, []), (165, [("absent", 2)]):
        lake = Lake().add(variable(param=param), days[:1]).add(variable(), days[2:])
        assert counts(lake.declare("1d"), "param=167, date=all") == lacking


@pytest.mark.parametrize("name", ["number", "levelist"])
@pytest.mark.parametrize("values", ["1/2", "all"])
@pytest.mark.parametrize("lacks", [1, 3])
def test_by_valid_time_a_forecast_that_another_member_or_level_has_is_due(name, values, lacks):
    lake, runs = Lake(), {day: forecast(f"2000-01-0{day}", range(0, 73, 24)) for day in (1, 2, 3)}
    for value, days in (1, runs), (2, runs.keys() - {lacks}):
        lake.add(variable(FORECAST, **{name: value}), [m for day in days for m in runs[day]])
    [gap] = lake.ask(f"{name}={values}, valid=2000-01-03")[1].missing
    assert (gap.key[name], gap.key["date"], gap.count) == ("2", f"2000010{lacks}", 1)


@pytest.mark.parametrize("times", ["date=20000101", "date=all", "valid=../to/2000-01-09"])
@pytest.mark.parametrize("later_days", [0, 3])
@pytest.mark.parametrize("place", [{"site": "lynx"}, {"source": "wind"}], ids=["site", "name"])
def test_the_half_of_a_step_that_has_expired_elsewhere_is_missing(times, later_days, place):
    days = every("2000-01-01", 1 + later_days)
    lake = Lake().add(variable(), days[1:], days[:1])
    lake.add(variable(param=151), days[:1] if "site" in place else days, **place)
    missing = lake.ask(f"param=all, {times}")[1].missing
    gone = [(gap.key["param"], gap.key["date"]) for gap in missing if gap.reason == "expired"]
    assert gone == [("167", "20000101")]
    assert counts(lake, "param=151, date=20000101") == []


def test_constants_under_their_own_name_are_not_the_rest_of_an_expired_step():
    days = every("2000-01-01", 4)
    lake = Lake().add(variable(), days[2:], days[:2])
    lake.add(variable(param=172), days[:1], source="invariants")
    for params in "all", "167/172":
        assert counts(lake, f"param={params}, date=all") == []


@pytest.mark.xfail(strict=True, reason="journal/bugs/2854-copied-constants-refuse-all.md")
def test_nor_is_their_copy_at_another_site():
    days = every("2000-01-01", 4)
    lake = Lake().add(variable(), days[2:], days[:2])
    for place in {}, {"site": "lynx"}:
        lake.add(variable(param=172), days[:1], source="invariants", **place)
    assert counts(lake, "param=all, date=all") == []


def test_a_step_is_whole_if_all_of_it_was_copied_before_it_expired():
    lake, day = Lake(), every("2000-01-01", 1)
    for param in 151, 167:
        lake.add(variable(param=param), [], day).add(variable(param=param), day, site="lynx")
    assert counts(lake, "param=all, date=all") == []


def test_the_only_step_of_a_declared_parameter_makes_the_others_due():
    days = every("2000-01-01", 4)
    lake = Lake().add(variable(param=165), days[:2]).add(variable(), days[3:]).declare("1d")
    assert counts(lake, "param=165, date=all") == [("absent", 2)]


@pytest.mark.parametrize("lacks", [1, 3])
def test_by_valid_time_a_forecast_that_another_listed_parameter_has_is_due(lacks):
    lake, runs = Lake(), {day: forecast(f"2000-01-0{day}", range(0, 73, 24)) for day in (1, 2, 3)}
    for param, days in (167, runs), (151, runs.keys() - {lacks}), (165, runs.keys() - {lacks}):
        lake.add(variable(FORECAST, param=param), [m for day in days for m in runs[day]])
    [gap] = lake.ask("param=167/151, valid=2000-01-03")[1].missing
    assert (gap.key["param"], gap.key["date"], gap.count) == ("151", f"2000010{lacks}", 1)
    assert counts(lake, "param=151/165, valid=2000-01-03") == []


def test_a_constant_that_is_all_its_site_has_of_a_run_makes_nothing_due():
    days = every("2000-01-01", 6)
    lake = Lake().add(variable(param=129), days[:1], site="lynx").add(variable(), days[3:])
    assert counts(lake, "param=167, date=all") == []
