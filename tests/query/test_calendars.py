"""Requests, schedules and completeness in every calendar. cftime says which days there are."""

import random
from datetime import timedelta

import cftime
import pytest

from cubelake.errors import BadRequest
from cubelake.model.calendars import CALENDARS, DAY, DAYS_360, GREGORIAN, NOLEAP
from cubelake.query import jsonable
from cubelake.query.schedules.wording import describe
from tests.query.lake import Lake, variable

each_calendar = pytest.mark.parametrize("calendar", CALENDARS, ids=str)


def run_in(calendar, axes="date time", **key):
    return variable(axes, **key, **({} if calendar == GREGORIAN else {"calendar": calendar}))


def times_from(calendar, year, count, **stride):
    first = cftime.datetime(year, 1, 1, calendar=calendar.name)
    return [first + timedelta(**stride or {"days": 1}) * n for n in range(count)]


def moments(calendar, times):
    seconds = cftime.date2num(times, "seconds since 1970-01-01", calendar.name)
    return [(int(own) + calendar.origin * DAY, 0) for own in seconds]


def daily(calendar, lake=None, year=2019, days=1200, **key):
    held = moments(calendar, times_from(calendar, year, days))
    return (lake or Lake()).add(run_in(calendar, **key), held)


def date(when):
    return f"{when.year:04}{when.month:02}{when.day:02}"


def dates(lake, **request):
    keys, verdict = lake.ask(request)
    assert not verdict.missing
    return [key["date"] for key in keys]


@each_calendar
@pytest.mark.parametrize("seed", range(4))
def test_what_is_delivered_and_missing_is_what_cftime_finds_between_the_dates(calendar, seed):
    dice = random.Random(seed)
    year = dice.choice([1, 1581, 2019, 2099])
    written = times_from(calendar, year, 2400, hours=12)
    lost = set(dice.sample(written[20:-20], 12))
    whole = Lake().add(run_in(calendar), moments(calendar, written))
    kept = moments(calendar, [one for one in written if one not in lost])
    lake = Lake().add(run_in(calendar), kept, schedule=dice.choice([None, "12h"]))
    days = [1, 15, 28] if calendar == GREGORIAN else [1, 28, 29, 30]
    for _ in range(12):
        ends = [
            f"{year + n:04}{dice.choice([1, 2, 10, 12]):02}{dice.choice(days):02}" for n in (0, 2)
        ]
        between = [one for one in written if ends[0] <= date(one) <= ends[1]]
        span, by = "/to/".join(ends), dice.choice([1, 2, 7])
        february = [one for one in written if (one.year, one.month) == (year + 1, 2)]
        for request, due in [
            ({"date": span, "time": "all"}, between),
            ({"date": f"{span}/by/{by}", "time": 12}, between[1 :: 2 * by]),
            ({"valid": span}, between),
            ({"valid": f"{ends[1]}/to/.."}, [one for one in written if date(one) >= ends[1]]),
            ({"year": year + 1, "month": 2, "time": "all"}, february),
            ({"date": "all", "time": "all"}, written),
        ]:
            keys, verdict = lake.ask(request)
            named = [key for entry in verdict.missing for key in whole.ask(entry.key)[0]]
            for found, are_lost in (keys, False), (named, True):
                expected = [(date(t), f"{t.hour:02}00") for t in due if (t in lost) == are_lost]
                assert sorted((key["date"], key["time"]) for key in found) == expected, request


def test_30_february_is_a_day_in_360_day_and_no_date_for_a_gregorian_run():
    lake = daily(DAYS_360, daily(GREGORIAN, model="a"), model="b")
    assert dates(lake, model="b", date="20210230") == ["20210230"]
    assert dates(lake, model="b", valid="2021-02-30T00:00") == ["20210230"]
    assert dates(lake, model="b", date="2021-060") == ["20210230"]
    assert dates(lake, model="b", date="2021-03-01T02:00+02:00/to/2021-02-30")[0] == "20210230"
    assert dates(lake, **jsonable({"model": "b", "date": cftime.Datetime360Day(2021, 2, 30)}))
    for model in "a", "a/b", "nobody":
        with pytest.raises(BadRequest, match=r"date=20210230: not a date"):
            lake.ask({"model": model, "date": "20210230"})
    with pytest.raises(BadRequest, match="no day 366"):
        lake.ask({"model": "a", "date": "2019-366"})


def test_a_day_that_the_calendar_lacks_is_never_missing():
    lake = daily(NOLEAP)
    assert dates(lake, date="20200228/20200229/20200301") == ["20200228", "20200301"]
    assert dates(lake, valid="2020-02-29T00/2020-03-01T00") == ["20200301"]
    assert dates(daily(DAYS_360), date="20201229/to/20201231") == ["20201229", "20201230"]
    for request in {"date": "20200229"}, {"valid": "2020-02-29"}, {"date": "2020-02-29T00"}:
        with pytest.raises(BadRequest, match="no such day in the calendar noleap"):
            lake.ask(request)


def test_a_stride_of_hours_counts_in_the_calendar():
    held = moments(NOLEAP, times_from(NOLEAP, 2020, 400, hours=6))
    keys, verdict = Lake().add(run_in(NOLEAP), held).ask("date=2020-02-28T12/to/2020-03-02/by/18h")
    assert [key["date"][4:] + key["time"] for key in keys] == [
        *("02281200", "03010600", "03020000", "03021800")
    ]
    assert not verdict.missing


def test_series_of_all_calendars_share_an_answer():
    lake = Lake()
    for calendar in CALENDARS:
        daily(calendar, lake, model=calendar)
    keys, verdict = lake.ask("model=all,date=20200101/to/20211231")
    counts = [sum(key["model"] == calendar.name for key in keys) for calendar in CALENDARS]
    assert (counts, verdict.missing) == ([731, 730, 732, 720, 731, 731], [])
    assert len(dates(lake, calendar="365_day", date="20200101/to/20201231")) == 365


def test_a_join_needs_one_calendar():
    request = {"experiment": "hist/ssp", "join": "experiment", "date": "20190101/to/20201231"}
    lake = daily(NOLEAP, days=365, experiment="hist")
    assert len(dates(daily(NOLEAP, lake, 2020, experiment="ssp"), **request)) == 730
    lake = daily(DAYS_360, daily(NOLEAP, days=365, experiment="hist"), 2020, experiment="ssp")
    with pytest.raises(BadRequest, match="experiment=hist is in noleap, and experiment=ssp in 360"):
        lake.ask(request)


@each_calendar
def test_months_are_due_by_the_calendar(calendar):
    firsts = [cftime.datetime(1, month, 1, calendar=calendar.name) for month in range(1, 13)]
    lake = Lake().add(run_in(calendar, "year month"), moments(calendar, firsts[:2] + firsts[3:]))
    for request in "year=1,month=all", "year=all,month=1/to/12", "date=00010101/to/00011231":
        keys, verdict = lake.ask(request)
        [entry] = verdict.missing
        assert (len(keys), entry.key["year"], entry.key["month"]) == (11, "1", "3")


@each_calendar
def test_the_refusal_gives_a_declaration_in_the_runs_calendar(calendar):
    written = times_from(calendar, 2020, 200)
    lake = Lake().add(run_in(calendar), moments(calendar, written[:59] + written[70:]))
    _, verdict = lake.ask("date=all")
    text = f"date={date(written[59])}/to/{date(written[69])}, irregular"
    assert text in verdict.hints[-1]
    assert len(dates(lake.declare(text), date="all")) == 189
    [(own, *_, packed)] = lake.sites["kestrel"].held
    assert text in describe("run", [(own, packed)])[0].schedule
