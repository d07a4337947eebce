"""Schedules: what ingest infers, which holes that makes missing, and how a writer corrects it."""

import shlex
from functools import reduce
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from cubelake.catalog.applying import apply
from cubelake.catalog.records import Learn
from cubelake.catalog.runs.recording import record_of
from cubelake.catalog.state.indexed import State
from cubelake.errors import BadRequest, TooLarge
from cubelake.query import Schedule
from cubelake.query.parse.lists import read_values
from cubelake.query.parse.schedules import read_schedule
from cubelake.query.schedules import steps
from cubelake.query.schedules.wording import describe
from cubelake.query.selection import KeyValues
from cubelake.runs import schedules
from cubelake.runs.record import RunName, RunRecord
from tests.query.lake import Lake, as_moments, every, forecast, monthly, seconds, variable
from tests.query.test_completeness import HOURS, JANUARY, RUNS, YEARLY, missing

SIX_HOURLY = every("2000-01-01", 152 * 4, hours=6)
WIDENING = [*range(90), *range(90, 144, 3), *range(144, 241, 6)]


def without(times, first, last, but=()):
    """Those outside of these days, and those at the hours `but`."""
    low, high = seconds(first), seconds(last) + 86399
    return [m for m in times if not low <= m[0] <= high or m[0] % 86400 // 3600 in but]


def runs(days, hours_by_time):
    starts = [(f"2000-01-{day:02}T{time:02}", own) for day in days for time, own in hours_by_time]
    return [moment for start, hours in starts for moment in forecast(start, hours)]


def counts(lake, raw, **options):
    return sorted((entry.reason, entry.count) for entry in lake.ask(raw, **options)[1].missing)


def shown(lake):
    held = [(own[0], own[3]) for site in lake.sites.values() for own in site.held]
    return [one.schedule for one in describe("run", held)]


@pytest.mark.parametrize("in_turn", [False, True])
@pytest.mark.parametrize(
    "raw",
    [
        "date=20000301/to/20000331, time=all",
        f"date=20000301/to/20000331, {HOURS}",
        "date=all, time=all, month=3",
        "year=2000, month=3, time=all",
        "valid=2000-03-01/to/2000-03-31",
        "valid=2000-03-01/to/2000-03-31, date=all, time=all",
    ],
)
def test_hours_that_are_lost_evenly_are_missing_however_long_it_lasts(raw, in_turn):
    thinned = without(SIX_HOURLY, "2000-02-01", "2000-04-30", but=[0])
    assert counts(Lake().add(variable(), thinned, in_turn=in_turn), raw) == [("absent", 93)]
    assert counts(Lake().add(variable(), SIX_HOURLY, in_turn=in_turn), raw) == []


@pytest.mark.parametrize("options", [{}, {"listing": True, "whole": True}])
def test_under_all_only_what_lies_between_the_live_ends_is_missing(options):
    raw, days = "date=all, time=all", every("2000-01-01", 40, hours=12)
    assert counts(Lake().add(variable(), days[5:35], days[:5] + days[35:]), raw, **options) == []
    holed = Lake().add(variable(), days[5:9] + days[12:20] + days[21:], days[:5] + days[9:12])
    assert counts(holed, raw, **options) == [("absent", 1), ("expired", 1), ("expired", 2)]
    assert counts(holed, raw, listing=True) == []
    apart = Lake().add(variable(), days[:10]).add(variable(), days[12:], site="orca")
    assert counts(apart, raw, **options) == [("absent", 2)]


def beside(own, others, held=None, other=None, site="kestrel"):
    """A lake in which the parameter 167 has the times `own`, and the rest of its run `others`."""
    held = held or variable()
    return (
        Lake()
        .add(held, own)
        .add(other or replace(held, key=held.key | {"param": "151"}), others, site=site)
    )


@pytest.mark.parametrize("site", ["kestrel", "orca"])
@pytest.mark.parametrize("kept", [slice(2, None), slice(None, -2), slice(1, -1)])
@pytest.mark.parametrize(
    ("held", "times"),
    [
        (variable(), SIX_HOURLY),
        (variable("year month"), monthly(2000, 2)),
        (variable(timespan="24h"), JANUARY),
        (variable(RUNS), forecast("2000-01-01", range(6, 241, 6))),
        (variable(RUNS, timespan="6h"), forecast("2000-01-01", range(6, 24 * 400, 6))),
        (variable(RUNS), runs(range(1, 9), [(0, [6, 12])])),
    ],
)
def test_a_variable_is_due_as_far_as_its_run_is_live(held, times, kept, site):
    everything = "param=167, " + ", ".join(f"{axis}=all" for axis in held.axes)
    lake = beside(times[kept], times, held, site=site)
    for raw, options in (everything, {}), ("param=167", {"listing": True, "whole": True}):
        assert sum(count for _, count in counts(lake, raw, **options)) == 2
        assert counts(beside(times, times[kept], held, site=site), raw, **options) == []
    text = shlex.split(lake.ask(everything)[1].hints[-1].splitlines()[-1])[-1]
    assert counts(lake.declare(text), everything) == []


def test_members_that_are_asked_for_together_are_held_to_each_others_ends():
    lake = beside(JANUARY[:20], JANUARY, variable(number=1), variable(number=2))
    assert counts(lake, "number=all, date=all") == [("absent", 11)]
    assert counts(lake, "number=1, date=all") == []


def test_an_open_end_of_valid_is_the_end_of_the_run():
    lake = beside(JANUARY[:20], JANUARY)
    assert counts(lake, "param=167, valid=2000-01-10/to/..") == [("absent", 11)]
    assert counts(lake, "param=167, valid=../to/2000-01-10") == []


def test_a_variable_that_has_stopped_is_declared_so_once():
    raw = "param=167, date=all"
    hint = beside(JANUARY[5:20], JANUARY).ask(raw)[1].hints[-1]
    text = "date=20000101/to/20000105/20000121/to/99991231, irregular"
    assert hint.endswith(f"param=167 '{text}'")
    for spelled in text, text.replace("99991231", ".."):
        assert counts(beside(JANUARY[5:20], SIX_HOURLY).declare(spelled), raw) == []


WEEK = forecast("2000-01-01", range(0, 169, 6))
HOURLY = every("2000-01-01T01", 24 * 10, hours=1)
DAILY_PEAK, RAIN = variable(timespan="24h"), variable(RUNS, timespan="fs")


@pytest.mark.parametrize(
    ("lake", "lacking"),
    [
        (beside(JANUARY[1:10], HOURLY, DAILY_PEAK, variable(param=151)), 0),
        (beside(JANUARY[2:9], HOURLY, DAILY_PEAK, variable(param=151)), 2),
        (beside(HOURLY, JANUARY[:10], other=variable(param=151, timespan="24h")), 0),
        (beside(JANUARY[:1], JANUARY), 0),  # as orography is
        (beside(JANUARY, every("1940-01-01", 1)), 0),
        (beside(JANUARY[:9], JANUARY, other=variable(param=151, expver=2)), 0),
        (beside(WEEK[1:], WEEK, variable(RUNS)), 0),
        (beside(WEEK[1:], WEEK, RAIN, variable(RUNS, param=151)), 0),
        (beside(WEEK[1:-3], WEEK, RAIN, variable(RUNS, param=151)), 3),
        (beside(WEEK[1:9], WEEK, variable(RUNS, timespan="6h"), variable(RUNS, param=151)), 0),
    ],
)
def test_only_what_the_rest_of_the_run_proves_is_due(lake, lacking):
    found = counts(lake, "param=167, date=all, time=all, step=all")
    assert sum(count for _, count in found) == lacking


def test_a_hole_counts_though_the_live_steps_around_it_were_not_asked_for():
    lake = Lake().add(variable(), SIX_HOURLY[:4] + SIX_HOURLY[5:11])
    assert missing(lake, "date=20000102, time=all", "time") == [("0000",)]
    assert missing(lake, "date=20000103, time=all") == []
    lake = Lake().add(variable(), JANUARY).add(variable(param=130), JANUARY[:9] + JANUARY[20:])
    lake.add(variable(param=151), JANUARY[:9])
    assert missing(lake, "param=all, date=20000112/to/20000113", "param") == [("130/151",)]
    assert missing(lake, "param=all, date=20000125", "param") == [("151",)]


@pytest.mark.parametrize(
    ("held", "times"),
    [
        (variable("year month"), monthly(2000, 2)),
        (variable("date"), monthly(2000, 2)),
        (variable("year"), YEARLY),
        (variable(), YEARLY),
        (variable(), every("2000-01-01", 20, days=7)),
        (variable(), every("2000-01-01", 20, hours=36)),
        (variable(RUNS), forecast("2000-01-01", WIDENING)),
        (variable(RUNS), forecast("2000-01-01", range(0, 24 * 400, 6))),
        (variable(RUNS, timespan="1h"), runs(range(1, 4), [(6, range(1, 13)), (18, range(1, 13))])),
        (variable(RUNS), runs(range(1, 4), [(0, range(0, 241, 6)), (12, range(0, 91, 6))])),
    ],
)
def test_each_kind_of_run_is_whole_until_it_loses_one_field(held, times):
    raw = ", ".join(f"{axis}=all" for axis in held.axes)
    for in_turn in False, True:
        assert counts(Lake().add(held, times, in_turn=in_turn), raw) == []
        for lost in 2, len(times) // 2, len(times) - 3:
            lake = Lake().add(held, times[:lost] + times[lost + 1 :], in_turn=in_turn)
            assert [e.key | held.key for e in lake.ask(raw)[1].missing] == [
                held.key_at(*times[lost])
            ]


def test_short_runs_that_follow_each_other_must_each_last_until_the_next():
    lake = Lake().add(variable(RUNS), runs([1], [(6, range(1, 10)), (18, range(1, 13))]))
    assert missing(lake, "date=all, time=all, step=all", "time", "step") == [
        ("0600", "10/to/12/by/1")
    ]


def test_a_long_run_with_one_base_may_not_thin_out():
    hours = [*range(0, 24 * 31, 6), *range(24 * 31, 24 * 60, 24)]
    assert counts(Lake().add(variable(RUNS), forecast("2000-01-01", hours)), "step=all") == [
        ("absent", 28 * 3)
    ]


def test_a_long_run_with_one_base_is_selected_by_valid_year_and_month():
    hours = list(range(0, 24 * 500, 24))
    for raw in "date=all, time=all, step=all, year=2021", "valid=2020-06-01/to/2021-03-01":
        lake = Lake().add(variable(RUNS), forecast("2020-01-01", hours))
        assert (len(lake.ask(f"{raw}, month=1")[0]), counts(lake, f"{raw}, month=1")) == (31, [])
        holed = Lake().add(variable(RUNS), forecast("2020-01-01", hours[:370] + hours[371:]))
        assert counts(holed, f"{raw}, month=1") == [("absent", 1)]


def test_monthly_means_are_asked_for_by_any_of_their_keys():
    lake = Lake().add(variable("year month"), monthly(2000, 1)[:5])
    for raw in "date=all", "month=all", "year=2000, month=all", "month=2":
        assert counts(lake, raw) == []
    assert missing(lake, "year=all, month=1/to/12", "month") == [("6/to/12/by/1",)]
    holed = Lake().add(variable("year month"), monthly(2000, 1)[:5] + monthly(2000, 2)[6:])
    assert missing(holed, "date=all", "year", "month") == [("2000", "6")]
    assert (
        counts(Lake().add(variable("year month"), monthly(2000, 1)[:1], schedule="1mo"), {}) == []
    )


def test_a_listed_date_needs_a_field_though_none_is_scheduled():
    lake = Lake().add(variable(), every("2000-01-01T06", 9, hours=36))
    assert missing(lake, "date=20000102/20000103, time=all", "date") == [("20000103",)]


def test_a_few_scattered_steps_show_no_schedule():
    lake = Lake().add(variable(RUNS), forecast("2000-01-01", [0, 3, 6, 9, 48]))
    assert counts(lake, "step=all") == counts(lake, "valid=../to/..") == []
    assert counts(lake, "step=0/to/48") == [("absent", 12)]


def test_a_total_is_not_due_at_step_0():
    rain = replace(variable(RUNS, param=228, timespan="fs"), step_type="accum")
    lake = Lake().add(rain, forecast("2000-01-01", [6, 12, 18]))
    lake.add(variable(RUNS), forecast("2000-01-01", [6, 12, 18]))
    assert missing(lake, "param=all, step=0/to/18", "param", "step") == [("167", "0")]


def test_a_total_from_the_start_lends_no_steps_to_another_timespan():
    lake = Lake().add(variable(RUNS, timespan="fs"), forecast("2000-01-01", range(3, 49, 3)))
    lake.add(variable(RUNS, timespan="6h"), forecast("2000-01-01", range(12, 49, 6)))
    for times in "step=all", "step=6/to/48", "valid=2000-01-01T06:00/to/2000-01-03T00:00":
        keys, verdict = lake.ask(f"timespan=6h, {times}")
        assert (len(keys), verdict.missing) == (8, [])


@pytest.mark.parametrize("site", ["kestrel", "orca"])
@pytest.mark.parametrize(("before", "after"), [(24, 6), (3, 1), (168, 24)])
def test_denser_output_is_due_throughout_until_the_earlier_dates_are_declared(before, after, site):
    first = every("2000-01-01", 70 * 24 // before, hours=before)
    second = every("2000-03-11", 200, hours=after)

    def lake(first, second):
        if site == "kestrel":
            return Lake().add(variable(), first + second, in_turn=True)
        return Lake().add(variable(), first).add(variable(), second, site=site)

    for raw in "date=all, time=all", f"date=20000101/to/20000315, {HOURS}":
        verdict = lake(first, second).ask(raw)[1]
        assert sum(entry.count for entry in verdict.missing) == 70 * 24 // after - len(first)
        text = shlex.split(verdict.hints[-1].splitlines()[-1])[-1]
        assert counts(lake(first, second).declare(text), raw) == []
        assert counts(lake(first[:7] + first[8:], second).declare(text), raw) == [("absent", 1)]
        assert counts(lake(first, second[:3] + second[4:]).declare(text), raw) == [("absent", 1)]


def test_a_time_that_is_listed_is_due_whatever_the_schedule():
    lake = Lake().add(variable(), JANUARY + every("2000-02-01", 40, hours=6), in_turn=True)
    lake.declare("date=20000101/to/20000131, every=1d")
    assert missing(lake, "date=20000101/to/20000102, time=0/6", "time") == [("0600",)]
    assert missing(lake, "date=20000101/to/20000110") == []
    assert missing(lake, "date=all, time=6") == []
    with pytest.raises(BadRequest, match="leaves out time"):
        lake.ask("date=20000101/to/20000202")


@pytest.mark.parametrize("in_turn", [False, True])
@pytest.mark.parametrize("count", [1, 2, 3, 4, 5])
def test_later_runs_with_more_steps_spoil_nothing_that_was_declared(count, in_turn):
    early = runs(range(1, count + 1), [(0, range(0, 25, 6))])
    times = early + runs([count + 1, count + 2], [(0, range(49))])
    lake = Lake().add(variable(RUNS), times, in_turn=in_turn)
    assert counts(lake, "date=20000101, step=0/to/24") == [("absent", 20)]
    lake.declare(text := f"date=20000101/to/2000010{count}, step=0/to/24/by/6")
    assert missing(lake, "date=20000101/20000102, step=0/to/24") == []
    assert missing(lake, f"date=20000101/to/2000010{count + 2}, step=0/to/24") == []
    assert missing(lake, "date=all, step=all") == []
    for lost in len(early) - 3, len(early) + 7:  # Each run is still held to its own steps.
        lake = Lake().add(variable(RUNS), times[:lost] + times[lost + 1 :], in_turn=in_turn)
        found = [entry.key for entry in lake.declare(text).ask("date=all, step=all")[1].missing]
        assert {key["date"] for key in found} == {variable(RUNS).key_at(*times[lost])["date"]}


@pytest.mark.parametrize("in_turn", [False, True])
@pytest.mark.parametrize(
    ("times", "lacking"),
    [
        (runs([1, 2], [(0, range(0, 25, 6))]) + runs([3], [(0, range(0, 49, 6))]), 8),
        (runs([1], [(0, WIDENING[:88] + WIDENING[90:])]) + runs([2], [(0, WIDENING)]), 2),
        (runs([1, 3], [(0, range(0, 25, 6))]) + runs([5, 6], [(0, range(25))]), 90),
    ],
)
def test_early_runs_that_crashed_or_never_came_are_no_sparser_schedule(times, lacking, in_turn):
    lake = Lake().add(variable(RUNS), times, in_turn=in_turn)
    assert sum(count for _, count in counts(lake, "date=all, step=all")) == lacking


@pytest.mark.parametrize("seed", range(10))
def test_jobs_side_by_side_and_backfills_are_held_to_the_same_schedule(seed):
    random, months = Random(seed), [[] for _ in range(6)]
    for moment in every("2000-01-01", 182 * 4, hours=6):
        months[int(variable().key_at(*moment)["date"][4:6]) - 1].append(moment)
    lost = len(months[dead := random.randrange(5)]) - 1
    del months[dead][1:]  # One job dies after its first step.
    order = [job.pop(0) for job in months]
    for job in random.sample(months, len(months)):
        order += job
    found = counts(Lake().add(variable(), order, in_turn=True), "date=all, time=all")
    assert sum(count for _, count in found) == lost


def test_a_sparser_backfill_is_a_gap():
    lake = Lake().add(variable(), SIX_HOURLY[124:] + JANUARY, in_turn=True)
    assert counts(lake, "date=20000101/to/20000131, time=all") == [("absent", 93)]


DAYS = every("2000-01-01", 800)
NO_FIRST_SUMMER = without(DAYS, "2000-06-01", "2000-08-31")
HOURLY_RUNS = runs([1, 2], [(0, range(49))])
CHANGES = {
    "daily for a spell": (variable(), without(SIX_HOURLY, "2000-02-01", "2000-04-30", [0]),
                          "date=20000201/to/20000430, every=1d, time=0000"),
    "daily at noon for good": (variable(), without(SIX_HOURLY, "2000-02-01", "2000-12-31", [12]),
                               "date=20000201/to/99991231, every=1d, time=1200"),
    "weekly": (variable(), JANUARY + every("2000-02-07", 9, days=7),
               "date=20000131/to/99991231, every=7d, time=0000"),
    "monthly": (variable(), DAYS[:32] + monthly(2000, 1)[2:],
                "date=20000201/to/99991231, every=1mo, time=0000"),
    "by day only": (variable(), without(SIX_HOURLY, "2000-01-01", "2000-12-31", [6, 12, 18]),
                    "date=20000101/to/99991231, time=0600/to/1800/by/0600"),
    "no summers": (variable(), without(NO_FIRST_SUMMER, "2001-06-01", "2001-08-31"),
                   "date=20000601/to/20000831/20010601/to/20010831, irregular"),
    "fewer steps": (variable(RUNS), HOURLY_RUNS + runs([3, 4], [(0, range(0, 49, 6))]),
                    "date=20000103/to/20000104, step=0/to/48/by/6"),
    "seasons": (variable("year month"), monthly(2000, 1) + monthly(2001, 2)[::3],
                "date=20010101/to/99991231, every=3mo"),
}  # fmt: skip


@pytest.mark.parametrize("change", CHANGES)
def test_the_refusal_gives_the_declaration_that_makes_the_answer_whole(change):
    held, times, expected = CHANGES[change]
    lake, raw = Lake().add(held, times), ", ".join(f"{axis}=all" for axis in held.axes)
    *command, selector, text = shlex.split(lake.ask(raw)[1].hints[-1].splitlines()[-1])
    assert (command, selector, text) == (["cubelake", "declare", "LAKE"], "param=167", expected)
    assert counts(lake.declare(text), raw) == []
    if "irregular" not in text:
        assert counts(Lake().add(held, times[:-3] + times[-2:]).declare(text), raw) == [
            ("absent", 1)
        ]


def test_irregular_makes_nothing_due_but_what_is_listed():
    lake = Lake().add(variable(), SIX_HOURLY[:7] + SIX_HOURLY[30:31], SIX_HOURLY[9:10])
    lake.declare("irregular")
    for raw in (
        "date=all, time=all",
        f"date=19991201/to/20000301, {HOURS}",
        "valid=../to/2001-01-01",
    ):
        assert (len(lake.ask(raw)[0]), counts(lake, raw)) == (8, [])
    assert missing(lake, f"date=20000102/20000105, {HOURS}", "date") == [("20000105",)]
    assert counts(lake, "date=20000102, time=18") == [("absent", 1)]
    assert counts(lake, "date=20000104/to/20000105, time=all") == [("absent", None)]


@pytest.mark.parametrize(
    ("held", "times", "text"),
    [
        (variable(), JANUARY[:1], "not yet known"),
        (variable(), SIX_HOURLY[1:], "every=6h"),
        (variable(), JANUARY[::9][:2], "every=9d so far"),
        (variable(), every("2000-01-01T06", 9, hours=12), "every=12h, time=0600"),
        (variable(), every("2000-01-01T12", 9, days=7), "every=7d, time=1200"),
        (variable("year month"), monthly(2000, 1)[:1], "every=1mo"),
        (variable(RUNS), forecast("2000-01-01", WIDENING),
         "step=0/to/90/by/1/93/to/144/by/3/150/to/../by/6"),
        (variable(), JANUARY + SIX_HOURLY[124:], "every=6h"),
    ],
)  # fmt: skip
def test_a_schedule_is_shown_in_the_words_that_declare_it(held, times, text):
    assert shown(Lake().add(held, times, in_turn=True)) == [text]


def test_a_schedule_that_lists_millions_of_members_is_refused_at_its_first_part():
    with pytest.raises(TooLarge, match=r"99,999 members.*limit is 20,000"):
        read_schedule("; ".join(["number=1/to/99999"] * 32))


def test_sites_records_merge_alike_in_any_order():
    parts = JANUARY, SIX_HOURLY[124:300], every("2000-04-01", 50, hours=3), YEARLY[3:4]
    packed = [Schedule.of(as_moments(part)).pack() for part in parts]
    merged = {Schedule.merged.__wrapped__(Schedule, order) for order in permutations(packed)}
    assert len(merged) == 1


@pytest.mark.parametrize("seed", range(20))
def test_declared_schedules_merge_alike_in_any_order(seed):
    random = Random(seed)

    def order():
        first, last = sorted(random.choices(range(2000, 2004), k=2))
        text = f"date={first}0101/to/{last}1231, every={random.choice(['1d', '6h', 'irregular'])}"
        keys = random.choice([{}, {"param": KeyValues(("167",))}])
        return schedules.pack(
            [schedules.Order(float(random.randrange(4)), keys, read_schedule(text))]
        )

    merge = schedules.merge
    a, b, c = (reduce(merge, (order() for _ in range(3))) for _ in range(3))
    assert merge(a, b) == merge(b, a) and merge(a, a) == a
    assert merge(merge(a, b), c) == merge(a, merge(b, c)) == merge(merge(c, a), merge(b, a))


def yearly_exceptions(count):
    texts = ["6h", *(f"date={1000 + n}0101/to/{1000 + n}0131, irregular" for n in range(count))]
    return [schedules.Order(float(at), {}, read_schedule(text)) for at, text in enumerate(texts)]


@pytest.mark.parametrize(
    ("site_format", "dropped"), [(3, {0, 1}), (4, {1}), (5, set()), (7, set())]
)
def test_only_a_record_of_an_earlier_format_drops_schedules(site_format, dropped):
    one, *others = yearly_exceptions(257)
    (state := State()).tables.format, run = site_format, RunName("a")
    for orders in [one], others:
        apply(state, Learn(RunRecord(run, schedule=schedules.pack(orders))))
    merged = record_of(state.tables, run).schedule
    assert {order.issued for order in schedules.orders_in(merged)} == set(range(258)) - dropped


def test_a_full_record_refuses_a_schedule_unless_it_replaces_one(monkeypatch):
    monkeypatch.setattr(schedules, "MOST_ORDERS", 9)
    *full, further = yearly_exceptions(9)
    with pytest.raises(TooLarge, match="wider range of dates"):
        schedules.check_room(schedules.pack(full), [further])
    wider = schedules.Order(99.0, {}, read_schedule("date=10000101/to/10091231, irregular"))
    schedules.check_room(schedules.pack(full), [wider])


def test_a_record_with_many_schedules_with_no_end_takes_a_dated_one():
    levels = [{"levelist": read_values("levelist", n)} for n in range(300)]
    full = [schedules.Order(float(at), own, read_schedule("6h")) for at, own in enumerate(levels)]
    dated = schedules.Order(1000.0, {}, read_schedule("date=20000101, every=1h"))
    kept = schedules.orders_in(schedules.merge(schedules.pack(full), schedules.pack([dated])))
    assert [order.issued for order in kept] == [order.issued for order in (*full, dated)]


def test_a_step_costs_and_keeps_no_more_after_a_long_run(monkeypatch):
    unpacked, unpack = [], steps.unpack_set
    monkeypatch.setattr(steps, "unpack_set", lambda b: unpacked.append(len(v := unpack(b))) or v)
    schedule = Schedule.of(as_moments(forecast("2000-01-01", range(100_000))))
    after = schedule.with_steps(Schedule.of(as_moments(forecast("2000-01-01", [100_000]))))
    assert after.lead_bounds[1] == 100_000 * 3600 and max(unpacked) == 1
    assert len(after.pack()) < 120
