import pytest

from tests.query.lake import Lake, every, forecast, monthly, seconds, variable


def missing(lake, raw, *axes):
    return [tuple(m.key[axis] for axis in axes) for m in lake.ask(raw)[1].missing]


def test_ranges_follow_each_variables_own_rhythm():
    lake = Lake().add(variable(), every("2020-01-01", 48, hours=1))
    lake.add(variable(param=151), every("2020-01-01T06", 4, hours=12))
    lake.add(variable(param=130), every("2020-01-01", 2))
    keys, verdict = lake.ask("param=2t/msl/t, date=20200101/to/20200102, time=0000/to/2300")
    assert (len(keys), verdict.missing) == (54, [])


def test_gaps_and_both_ends_are_missing():
    days = every("2020-01-06", 5, days=5)
    lake = Lake().add(variable(), days[:2] + days[3:])
    assert missing(lake, "date=20200101/to/20200203", "date") == [("20200101/to/20200131/by/15",)]


def test_a_range_between_two_beats_is_not_a_complete_answer():
    lake = Lake().add(variable(), every("2020-01-01", 5, days=10))
    assert missing(lake, "date=20200102/to/20200105", "date") == [("20200102/to/20200105",)]


def test_monthly_dates():
    lake = Lake().add(variable("date"), monthly(2020, 1))
    assert missing(lake, "date=20200101/to/20210215", "date") == [("20210101/20210201",)]
    ends = [(seconds(day), 0) for day in ("2020-01-31", "2020-02-29", "2020-04-30")]
    lake = Lake().add(variable(), ends)
    assert missing(lake, "date=20200101/to/20200430", "date") == [("20200331",)]


def test_a_rhythm_that_does_not_divide_the_day():
    beats = every("2020-01-01", 15, hours=5)
    lake = Lake().add(variable(), beats[:7] + beats[8:])
    raw = "date=20200101/to/20200103, time=0/to/23"
    assert missing(lake, raw, "date", "time") == [("20200102", "1100")]


WIDENING = [*range(6), *range(6, 18, 3), *range(18, 43, 6)]


@pytest.mark.parametrize(
    ("lost", "asked", "expected"),
    [
        ([], "0/to/42", []),
        ([], "0/to/54", ["48/54"]),
        ([0, 2], "0/to/42", ["0/2"]),
        ([5], "0/to/42", ["5"]),
        ([9], "0/to/42", ["9"]),
        ([30], "0/to/42", ["30"]),
        ([36], "0/to/42", ["36"]),
        ([2, 36], "0/to/42", ["2/36"]),
    ],
)
def test_forecast_steps_widen_with_lead(lost, asked, expected):
    steps = forecast("2020-01-01", [step for step in WIDENING if step not in lost])
    lake = Lake().add(variable("date time step"), steps)
    assert missing(lake, {"step": asked}, "step") == [(text,) for text in expected]


def test_a_forecast_that_has_only_begun_is_not_whole():
    lake = Lake().add(variable("date time step"), forecast("2020-01-01", [0]))
    assert missing(lake, "step=0/to/240", "step") == [("240",)]
    assert missing(lake, "time=0/to/18", "time") == [("1800",)]


def test_dates_and_years_select_each_other():
    lake = Lake().add(variable("year month", stream="clmn"), monthly(2019, 2))
    lake.add(variable(stream="clte"), every("2019-01-01", 731))
    assert len(lake.ask("stream=clmn, date=20190601/to/20200531")[0]) == 12
    raw = "stream=clmn, date=20190101/to/20210331"
    assert missing(lake, raw, "year", "month") == [("2021", "1/to/3/by/1")]
    assert missing(lake, "stream=clmn, date=20190115", "date") == [("20190115",)]
    keys, verdict = lake.ask("stream=clte, year=2019/to/2020, month=2")
    assert (len(keys), verdict.missing) == (57, [])
    raw = "stream=clte, year=2020/2021, month=2"
    assert missing(lake, raw, "date") == [("20210201/to/20210228/by/1",)]
