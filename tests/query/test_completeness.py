"""What is due comes from the schedule, and from the other members and levels."""

from itertools import product

import pytest
from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.query import parse_request
from cubelake.query.match import candidates
from cubelake.query.parse.schedules import read_schedule
from tests.query.lake import Lake, every, forecast, monthly, seconds, variable

RUNS = "date time step"
JANUARY = every("2000-01-01", 31)
HOURS = "time=0000/to/2300"


def missing(lake, raw, *names):
    """Every entry must be a request."""
    entries = lake.ask(raw)[1].missing
    assert all(parse_request(entry.key) for entry in entries)
    return [tuple(entry.key[name] for name in names) for entry in entries]


def ensemble(lacking=(), times=JANUARY, members=(1, 2, 3), levels=(250, 500, 850), **options):
    lake = Lake()
    for number, level in product(members, levels):
        if (own := dict(lacking).get((number, level), times)) is not None:
            site = "orca" if number == 2 else "kestrel"
            lake.add(variable(number=number, levelist=level), own, site=site, **options)
    return lake


@pytest.mark.parametrize("members", ["1/to/3", "all"])
@pytest.mark.parametrize("levels", ["250/to/850", "all"])
@pytest.mark.parametrize("held", [None, JANUARY[:9], JANUARY[:9] + JANUARY[10:]])
def test_a_member_is_held_to_the_levels_of_its_siblings(members, levels, held):
    raw = f"number={members}, levelist={levels}, date=20000110"
    assert missing(ensemble(), raw) == []
    lake = ensemble({(2, 500): held})
    assert missing(lake, raw, "number", "levelist", "date") == [("2", "500", "20000110")]
    assert "other members and levels" in lake.ask(raw)[1].hints[0]


def test_a_member_is_held_to_the_times_of_its_siblings():
    lake = ensemble({(2, 500): JANUARY[:9] + JANUARY[10:]})
    assert missing(lake, "number=1/2, levelist=500, date=all", "number", "date") == [
        ("2", "20000110")
    ]
    lake = ensemble({(2, 500): JANUARY[::2]})
    raw = "number=1/2, levelist=500, date=20000101/to/20000106"
    assert missing(lake, raw, "number", "date") == [("2", "20000102/to/20000106/by/2")]
    lake = Lake()
    for number, last in ((1, 48), (2, 42)):
        lake.add(variable(RUNS, number=number), forecast("2000-01-01", range(0, last + 1, 6)))
    assert missing(lake, "number=all, step=all", "number", "step") == [("2", "48")]


def test_parameters_have_levels_of_their_own():
    lake = ensemble().add(variable(param=130, number=1, levelist=500), JANUARY)
    assert missing(lake, "param=all, number=all, levelist=all, date=all") == []


def test_a_level_or_member_that_begins_later_spoils_nothing_before():
    lake = ensemble().add(variable(number=1, levelist=700), every("2000-03-01", 5))
    lake.add(variable(number=4, levelist=500), every("2000-03-01", 5))
    assert missing(lake, "number=all, levelist=250/to/850, date=20000101/to/20000131") == []


YEARLY = [(seconds(f"{year}-01-01"), 0) for year in range(2000, 2012)]


@pytest.mark.parametrize(
    ("times", "dates", "whole"),
    [
        (every("1995-01-01", 2, days=3652), "19950101/to/20141231", False),
        (every("2000-01-01", 2, days=7), "20000101/to/20000108", False),
        (every("2000-01-01", 3, days=7), "20000101/to/20000115", False),
        (every("2000-01-01", 5, days=7), "20000101/to/20000115", True),
        ([JANUARY[day] for day in (0, 4, 10, 12, 24)], "20000101/to/20000102", False),
        ([monthly(2000, 1)[month] for month in (0, 2, 5, 11)], "20000101/to/20000131", False),
        (monthly(2000, 1)[:2], "20000101/to/20000201", False),
        (monthly(2000, 1), "20000101/to/20001231", True),
        (YEARLY, "20000101/to/20111231", False),
    ],
)
def test_a_stride_that_could_as_well_be_a_gap_is_not_believed(times, dates, whole):
    assert (missing(Lake().add(variable(), times), f"date={dates}") == []) == whole


def test_periods_that_fill_their_stride_need_no_repeating():
    means = replace(variable(timespan="1y"), step_type="avg")
    assert missing(Lake().add(means, YEARLY[:2]), "date=20000101/to/20011231") == []
    januaries = Lake().add(variable("year month"), YEARLY)
    assert missing(januaries, "year=2000, month=1/to/12", "month") == [("2/to/12/by/1",)]
    ends = Lake().add(variable(RUNS), forecast("2000-01-01", [0, 240]))
    assert missing(ends, "step=0/to/240", "step") == [("24/to/216/by/24",)]


@pytest.mark.parametrize(
    ("axes", "times", "schedule", "raw", "expected"),
    [
        ("date time", YEARLY, "1y", "date=20000101/to/20111231", []),
        ("date time", YEARLY, "1y", "date=20000101/to/20121231", [("20120101", "0000")]),
        ("date time", JANUARY, "12h", "date=20000101, time=all", [("20000101", "1200")]),
        ("date time", JANUARY, "time=0/12", f"date=20000102, {HOURS}", [("20000102", "1200")]),
        ("date time", JANUARY, "1d", "date=20000102, time=0/6", [("20000102", "0600")]),
        ("date time", JANUARY[:3] + JANUARY[4:], "1d", "date=all", [("20000104", "0000")]),
        ("date time", JANUARY[:2] + JANUARY[9:10], "date=20000101/20000102/20000110",
         "date=20000101/to/20000111", [("20000111", "0000")]),
        ("date time", JANUARY[:2] + every("2000-01-03", 4, hours=6),
         "date=20000101/to/20000102, every=1d; date=20000103/to/20000103, every=6h",
         f"date=20000101/to/20000103, {HOURS}", []),
        (RUNS, forecast("2000-01-01", [0, 1, 7, 48]), "step=0/1/7/48", "step=0/to/99", []),
        (RUNS, forecast("2000-01-01", [0, 6, 12]), "step=0/to/18/by/6", "step=all",
         [("20000101", "0000")]),
        (RUNS, forecast("2000-01-01", [0, 6, 12]) + forecast("2000-01-01T06", [0, 6]),
         "time=0, step=0/6/12; time=6, step=0/6", "time=0/6, step=0/to/12", []),
    ],
)  # fmt: skip
def test_a_schedule_says_what_is_due(axes, times, schedule, raw, expected):
    lake = Lake().add(variable(axes), times, schedule=schedule)
    assert missing(lake, raw, "date", "time") == expected


def test_a_schedule_names_members_that_no_site_has_yet():
    lake = ensemble(members=(1, 2), schedule={"number": "1/to/3", "levelist": [250, 500, 850]})
    raw = "number=all, levelist=300/to/900, date=20000101"
    assert missing(lake, raw, "number", "levelist") == [("3", "500/850")]


@pytest.mark.parametrize(
    ("schedule", "cause"),
    [
        ("0h", "write an interval"),
        ("", "give an interval"),
        ("step=0/to/240", "give `by`"),
        ("hours=6", "none of the keys"),
        ("date=20000101/to/20001231", "nothing says when"),
        ("every=6h, time=0/12", "not both"),
        ("irregular, step=0/6", "no `time` or `step`"),
    ],
)
def test_a_bad_schedule_is_refused(schedule, cause):
    with pytest.raises(BadRequest, match=cause):
        read_schedule(schedule)


def scenario(first_day, site="orca"):
    lake = Lake().add(variable(experiment="hist", activity="cmip6"), JANUARY[:20])
    later = variable(experiment="ssp", activity="scenariomip", gridspec="h128")
    return lake.add(later, JANUARY[first_day:], site=site)


@pytest.mark.parametrize("first_day", [20, 15])
@pytest.mark.parametrize("more", ["", ", activity=cmip6/scenariomip"])
def test_a_join_takes_each_time_once_from_the_first_value_that_has_it(first_day, more):
    raw = f"experiment=hist/ssp, date=20000101/to/20000131{more}"
    assert missing(scenario(first_day), raw)
    keys, verdict = scenario(first_day).ask(f"{raw}, join=experiment")
    assert (verdict.missing, verdict.duplicates) == ([], [])
    assert [key["gridspec"] for key in keys] == ["h64"] * 20 + ["h128"] * 11


def test_a_join_is_not_whole_across_a_gap_or_without_one_of_its_runs():
    raw = "experiment=hist/ssp, join=experiment, date=20000101/to/20000131"
    assert missing(scenario(21), raw, "experiment", "date") == [("hist/ssp", "20000121")]
    raw = "experiment=hist/sps, join=experiment, date=all"
    assert missing(scenario(20), raw, "experiment") == [("sps",)]
    verdict = scenario(20).ask(raw.replace("sps", "ssp"), down=["orca"])[1]
    assert {entry.reason for entry in verdict.missing} == {"unreachable"}
    for bad in ("experiment=all, join=experiment", "join=experiment", "param=2t/t, join=param"):
        with pytest.raises(BadRequest, match="join="):
            parse_request(bad)


@pytest.mark.parametrize("date", ["20000101/to/20000131", "20000101/to/20000201"])
def test_a_thousand_series_are_judged_as_a_few(date, monkeypatch):
    lake, made = ensemble(members=range(50), levels=range(1, 21)), []
    holding = candidates.VariableStock
    monkeypatch.setattr(
        candidates, "VariableStock", lambda *facts: made.append(1) or holding(*facts)
    )
    keys, verdict = lake.ask(f"number=all, levelist=1/to/20, date={date}")
    assert len(keys) == 31_000 and len(made) == 2
    assert sum(entry.count for entry in verdict.missing) == 1000 * date.endswith("0201")
