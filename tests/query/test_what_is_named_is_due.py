"""Whatever a request names is delivered or listed. Each test has its own run in one real lake."""

import datetime as dt
import itertools

import numpy as np
import pytest

from cubelake import Incomplete
from tests.as_a_user import POINT, day, grib, lake, open_bug
from tests.lake import eventually

NOLEAP = {"calendar": "noleap"}
PROFILE = {"type": "verticalprofile", "points": [[50, 10]]}
EXPVERS = itertools.count(1)


class Run:
    def __init__(self, client):
        self.client, self.keys = client, {"expver": f"{next(EXPVERS):04}"}

    def save(self, days, field=None, **terms):
        fields = [grib(day(i), **self.keys, **field or {}) for i in days]
        return self.client.ingest(fields, **terms)

    def extract(self, request, **terms):
        return self.client.extract(self.keys | request, feature=POINT, **terms)

    def refuses(self, request, **terms):
        with pytest.raises(Incomplete) as refused:
            self.extract(request, **terms)
        return refused.value.missing

    def refuses_to_list(self, selector):
        with pytest.raises(Incomplete):
            self.client.open_dataset(self.keys | selector)
        with pytest.raises(Incomplete):
            self.client.keys(self.keys | selector, whole=True)


@pytest.fixture(scope="module")
def cluster():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        yield cluster


@pytest.fixture
def run(cluster):
    return Run(cluster.connect("orca"))


def test_declared_members_are_due_in_any_calendar(run):
    fields = [grib(day(i), number=n, **run.keys) for i in range(5) for n in (1, 2)]
    schedule = f"date={day(0)}/to/.., every=1d, number=1/to/3"
    run.client.ingest(fields, set=NOLEAP, schedule=schedule)
    for how in None, "ensemble-mean":
        run.refuses({"param": 167, "number": "all", "date": f"{day(0)}/to/{day(4)}"}, reduce=how)


def test_only_lists_what_was_never_saved(run):
    run.save(range(4))
    run.save(range(4), {"param": 130, "level": 500})
    for only in "param:167|param:130+levelist:500/850", "param:167|param:228":
        run.refuses({"only": only, "date": f"{day(0)}/to/{day(3)}/by/1"})


def test_an_alternative_needs_only_one_of_the_level_types(run):
    run.save([0])
    run.save([0], {"param": 130, "level": 500})
    request = {"levtype": "sfc/pl", "date": day(0)}
    assert len(run.extract(request | {"only": "param:167|param:130+levelist:500"})) == 2
    missing = run.refuses(request | {"only": "param:167|param:130+levelist:500/850"})
    assert {(one.key["param"], one.key["levelist"]) for one in missing} == {("130", "850")}


@pytest.mark.parametrize("levtype", [{"levtype": "sfc/pl"}, {"levtype": "all"}, {}])
def test_a_level_does_not_answer_for_an_alternative_at_the_surface(run, levtype):
    run.save([0])
    run.save([0], {"param": 129, "level": 500})
    only = "param:167/129|param:129+levelist:500"
    missing = run.refuses(levtype | {"date": day(0), "only": only})
    assert {(one.key["param"], one.key.get("levelist")) for one in missing} == {("129", None)}


@open_bug(2848)
def test_no_alternative_need_use_a_listed_level_type(run):
    run.save([0], {"param": 130, "level": 500})
    request = {"levtype": "sfc/pl", "date": day(0), "only": "param:130+levelist:500"}
    assert len(run.extract(request)) == 1


def test_an_alternative_is_due_only_at_the_levels_that_a_profile_takes(run):
    profile = PROFILE | {"range": {"start": 400, "end": 600}}
    fields = (167, None), (130, 500), (130, 850), (131, 500), (133, 850)
    run.client.ingest([grib(day(0), param=p, level=level, **run.keys) for p, level in fields])
    (event,) = run.client.subscribe(run.keys, feature=profile, timeout=0)
    for result in event.result, run.client.extract(event.key, feature=profile):
        assert not result.partial
        assert sorted(field.key["param"] for field in result.fields()) == ["130", "131"]
    for only in "param:130|param:133", "param:130+levelist:850|param:133+levelist:500":
        with pytest.raises(Incomplete, match="133"):
            run.client.extract(run.keys | {"only": only, "date": day(0)}, feature=profile)


@pytest.mark.parametrize(
    "levels",
    [
        {"feature": PROFILE | {"range": {"start": 400, "end": 900}}},
        {"feature": POINT, "levelist": "400/to/900"},
    ],
    ids=["profile", "range"],
)
def test_each_level_of_an_alternative_is_due_within_a_range(run, levels):
    saved = (130, 500), (131, 850)
    run.client.ingest([grib(day(0), param=p, level=level, **run.keys) for p, level in saved])

    def lacking(alternative):
        only = f"param:131+levelist:850|{alternative}"
        result = run.client.extract(run.keys | levels | {"only": only, "date": day(0)}, True)
        return [(one.key["param"], one.key["levelist"]) for one in result.missing]

    assert lacking("param:130+levelist:500/700/850/1000") == [("130", "700/850")]
    assert lacking("param:132+levelist:300/to/600") == [("132", "400/to/600")]
    assert lacking("param:132+levelist:all") == [("132", "400/to/900")]
    for levelist in "300/500", "300/to/600", "100/to/300", "all":
        assert not lacking(f"param:130+levelist:{levelist}")


def test_only_lists_an_expired_variable(run):
    run.save(range(4), stream="long")
    run.save(range(4), {"param": 165}, site="lynx", stream="brief", expires="3s")
    eventually(lambda: not len(run.extract({"param": 165, "date": "all"}, partial=True)))
    for dates in day(1), f"{day(0)}/to/{day(3)}", "all":
        run.refuses({"only": "param:167|param:165", "date": dates})


def test_dates_after_a_run_s_end_are_listed(run):
    ends, dates = {167: 10, 151: 6}, [str(day(i)) for i in range(8, 12)]
    fields = [grib(day(i), param=p, **run.keys) for p, end in ends.items() for i in range(end)]
    run.client.ingest(fields, set={"model": "ended"})
    request = {"model": "ended", "param": "151/167", "expver": "all", "date": dates, "time": "all"}
    result = run.extract(request, partial=True)
    told = {(field.key["param"], field.key["date"]) for field in result.fields()}
    for entry in result.missing:
        words = entry.key["date"].split("/")
        own = [date for date in dates if words[0] <= date <= words[2]] if "to" in words else words
        told |= set(itertools.product(entry.key["param"].split("/"), own))
    assert told == set(itertools.product(["151", "167"], dates))


def test_years_are_due_from_year_one(run):
    days = [dt.date(3, 1, 1) + dt.timedelta(i) for i in range(365)]
    run.client.ingest([grib(30000 + d.month * 100 + d.day, **run.keys) for d in days])
    assert len(run.extract({"param": 167, "year": 3})) == 365
    for times in (
        {"year": "1/2/3"},
        {"year": "1/to/3"},
        {"year": "1/to/3", "reduce": "overall-mean"},
        {"valid": "0001-01-01/to/0003-12-31"},
    ):
        run.refuses({"param": 167} | times)


def test_an_undated_schedule_replaces_a_dated_one(run):
    run.save(range(10, 20), set=NOLEAP, schedule=f"date={day(0)}/to/.., every=1d")
    run.refuses({"param": 167, "date": "all"})
    run.client.declare(run.keys, "every=1d")
    assert len(run.extract({"param": 167, "date": "all"})) == 10


def test_a_join_is_judged_only_by_the_runs_that_it_names(run):
    runs = [{"experiment": "hist", "generation": 1}, {"experiment": "ssp3-7.0", "generation": 2}]
    request = {"experiment": "hist/ssp3-7.0", "generation": "1/2", "param": 167, "date": "all"}
    run.save(range(5), set=runs[0])
    run.save(range(5, 10), set=runs[1])
    run.save(range(5, 15), {"seed": 1}, set=runs[1] | {"generation": 1})
    assert len(run.extract(request | {"join": runs})) == 10


def test_a_gregorian_run_is_found_by_its_calendar(run):
    calendar = "proleptic_gregorian"
    run.save(range(3), set={"model": "a", "calendar": calendar})
    run.save(range(3), set={"model": "b", "calendar": "360_day"})
    result = run.extract({"model": "all", "param": 167, "date": "all", "calendar": calendar})
    assert len(result) == 3 and [series.calendar for series in result.series()] == [calendar]


def test_a_joined_view_lists_a_lacking_run(run):
    run.save(range(5), set={"model": "a", "experiment": "hist"})
    run.save(range(5), {"seed": 1}, set={"model": "b", "experiment": "hist"})
    run.save(range(5, 10), set={"model": "a", "experiment": "ssp3-7.0"})
    joined = {"experiment": "hist/ssp3-7.0", "join": "experiment", "param": 167, "date": "all"}
    run.refuses(joined | {"model": "all"})
    run.refuses_to_list(joined)


def test_a_member_s_view_lists_a_lacking_level(run):
    saved = itertools.product(range(5), [(1, 500), (1, 850), (2, 500)])
    run.client.ingest(
        [grib(day(i), param=130, number=n, level=level, **run.keys) for i, (n, level) in saved]
    )
    run.refuses({"param": 130, "number": 2, "levelist": "all", "date": "all"})
    run.refuses_to_list({"param": 130, "number": 2})


def test_a_snapshot_stays_whole_after_the_next_forecast(run):
    def forecast(i):
        steps = [0, 6, 12, 18, 24, 36, 48, 60, 72, 84, 96]
        run.client.ingest([grib(day(i), step=step, **run.keys) for step in steps])

    for i in range(6):
        forecast(i)
    request = {"param": 167, "valid": f"{day(5)}/to/{day(7)}"}
    first = run.extract(request)
    forecast(6)
    again = run.extract(request, as_of=first.snapshot)
    assert np.array_equal(again.series()[0].values, first.series()[0].values)


@pytest.mark.parametrize(
    ("dates", "count"),
    [
        ([day(7 * i) for i in range(8)], 3),
        ([20000101 + 100 * i for i in range(8)], 2),
        ([20010101, 20010401, 20010701, 20011001, 20020101, 20020201], 5),
    ],
    ids=["weekly", "monthly", "quarterly and then monthly"],
)
def test_a_snapshot_keeps_its_verdict_when_its_run_goes_on(run, dates, count):
    run.client.ingest([grib(one, **run.keys) for one in dates[:count]])
    request = {"param": 167, "date": f"{dates[0]}/to/{dates[count - 1]}"}
    first = run.extract(request, partial=True)
    run.client.ingest([grib(one, **run.keys) for one in dates[count:]])
    assert run.extract(request, partial=True, as_of=first.snapshot).missing == first.missing


def test_every_mixed_field_is_listed(cluster, run):
    cluster.links.cut("orca", "lynx")
    run.save(range(120), attempt=1)
    cluster.connect("lynx").ingest(
        [grib(day(i), param=151, **run.keys) for i in range(120)], attempt=2
    )
    cluster.links.heal("orca", "lynx")

    def mixed():
        answer = run.extract({"param": 167, "date": f"{day(0)}/to/{day(119)}"}, partial=True)
        return sum(entry.count for entry in answer.missing if entry.reason == "mixed")

    eventually(lambda: mixed() == 120)
