"""What is named is due, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import datetime as dt
import time

import numpy as np

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show
from tests.lake import eventually


def test_declared_members_are_due_in_any_calendar():
    calendar = {"calendar": "noleap"}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        fields = [grib(day(i), number=n) for i in range(5) for n in (1, 2)]
        client.ingest(
            fields, set=calendar, schedule=f"date={day(0)}/to/.., every=1d, number=1/to/3"
        )
        request = {"param": 167, "number": "all", "date": f"{day(0)}/to/{day(4)}"}
        got = [
            attempt(lambda: client.extract(request, feature=POINT, reduce=how))
            for how in (None, "ensemble-mean")
        ]
    for one in got:
        print(show(one), "inferred:", getattr(one, "inferred", None))
        assert isinstance(one, cubelake.Incomplete) or not isinstance(one, Exception), one
    whole = [one for one in got if not isinstance(one, Exception) and (not one.partial)]
    assert not whole, f"{len(whole)} of 2 answers that lack the declared member 3 are called whole"


def test_only_lists_what_was_never_saved():
    requests = [{"only": "param:167|param:130+levelist:500/850"}, {"only": "param:167|param:228"}]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [
                grib(day(i), param=p, level=level)
                for i in range(4)
                for p, level in ((167, None), (130, 500))
            ]
        )
        dates = {"date": f"{day(0)}/to/{day(3)}/by/1"}
        got = [attempt(lambda: client.extract(one | dates, feature=POINT)) for one in requests]
    for request, one in zip(requests, got, strict=False):
        print(request, show(one), "inferred:", getattr(one, "inferred", None))
    whole = [one for one in got if not isinstance(one, Exception) and (not one.partial)]
    assert not whole, (
        f"{len(whole)} of 2 answers that lack fields which the request names are called whole"
    )


def test_only_lists_an_expired_variable():
    names = {"only": "param:167|param:165"}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i)) for i in range(4)], stream="long")
        client.ingest([grib(day(i), param=165) for i in range(4)], stream="brief", expires="3s")
        for _ in range(60):
            time.sleep(0.5)
            if not client.download({"param": 165, "date": day(0)}, partial=True).messages():
                break
        else:
            raise TimeoutError("the variable did not expire")
        whole = []
        for dates in (day(1), f"{day(0)}/to/{day(3)}", "all"):
            got = attempt(lambda: client.extract(names | {"date": dates}, feature=POINT))
            print(f"date={dates}:", show(got))
            whole += [dates] * (not isinstance(got, Exception) and (not got.partial))
    assert not whole, f"answers without the expired variable are called whole for the dates {whole}"


def test_dates_after_a_run_s_end_are_listed():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        orca, dates = (cluster.connect(), [str(day(i)) for i in range(8, 12)])
        orca.ingest(
            [
                grib(day(i), param=param)
                for param, days in ((167, 10), (151, 6))
                for i in range(days)
            ]
        )
        request = {"param": "151/167", "expver": "all", "date": "/".join(dates), "time": "all"}
        result = orca.extract(request, feature=POINT, partial=True)
    told = {(field.key["param"], field.key["date"]) for field in result.fields()}
    for entry in result.missing:
        words = entry.key["date"].split("/")
        own = [
            date
            for date in dates
            if date in words or "all" in words or ("to" in words and words[0] <= date <= words[2])
        ]
        told |= {(param, date) for param in entry.key["param"].split("/") for date in own}
    untold = sorted({(param, date) for param in ("151", "167") for date in dates} - told)
    assert not untold, f"neither delivered nor listed: {untold}"


def test_years_are_due_from_year_one():
    first = 1
    last = first + 2
    requests = [
        {"year": f"{first}/{first + 1}/{last}"},
        {"year": f"{first}/to/{last}"},
        {"year": f"{first}/to/{last}", "reduce": "overall-mean"},
        {"valid": f"{first:04}-01-01/to/{last:04}-12-31"},
    ]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        analyst = cluster.connect()
        days = [dt.date(last, 1, 1) + dt.timedelta(i) for i in range(366)]
        analyst.ingest(
            [grib(d.year * 10000 + d.month * 100 + d.day) for d in days if d.year == last]
        )
        assert not analyst.extract({"param": 167, "year": last}, feature=POINT).partial
        answers = [
            attempt(lambda: analyst.extract({"param": 167} | one, feature=POINT))
            for one in requests
        ]
    whole = [
        one
        for one, answer in zip(requests, answers, strict=False)
        if not isinstance(answer, Exception)
    ]
    assert not whole, (
        f"{len(whole)} of {len(requests)} requests for three years got one year as a whole"
        f" answer: {whole}"
    )


def test_an_undated_schedule_replaces_a_dated_one():
    calendar = {"calendar": "noleap"}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [grib(day(i)) for i in range(10, 20)],
            set=calendar,
            schedule=f"date={day(0)}/to/.., every=1d",
        )

        def ask():
            return attempt(lambda: client.extract({"param": 167, "date": "all"}, feature=POINT))

        assert isinstance(ask(), cubelake.Incomplete)
        client.declare({"expver": "0001"}, "every=1d")
        got = ask()
    assert not isinstance(got, Exception), (
        f"after the new declaration, `date=all` gives {show(got)}"
    )


def test_a_join_is_judged_only_by_the_runs_that_it_names():
    runs = [{"experiment": "hist", "generation": 1}, {"experiment": "ssp3-7.0", "generation": 2}]
    request = {
        "experiment": "hist/ssp3-7.0",
        "generation": "1/2",
        "join": runs,
        "param": 167,
        "date": "all",
    }
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i)) for i in range(5)], set=runs[0])
        client.ingest([grib(day(i)) for i in range(5, 10)], set=runs[1])
        assert len(client.extract(request, feature=POINT)) == 10
        client.ingest([grib(day(i), seed=1) for i in range(5, 15)], set=runs[1] | {"generation": 1})
        got = attempt(lambda: client.extract(request, feature=POINT))
    assert not isinstance(got, Exception) and len(got) == 10, f"the same join now gives {show(got)}"


def test_a_gregorian_run_is_found_by_its_calendar():
    calendar = "proleptic_gregorian"
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i)) for i in range(3)], set={"model": "a", "calendar": calendar})
        client.ingest([grib(day(i)) for i in range(3)], set={"model": "b", "calendar": "360_day"})
        request = {"model": "all", "param": 167, "date": "all"}
        assert calendar in [
            series.calendar for series in client.extract(request, feature=POINT).series()
        ]
        got = attempt(lambda: client.extract(request | {"calendar": calendar}, feature=POINT))
    assert not isinstance(got, Exception) and len(got) == 3, (
        f"calendar={calendar} gives {show(got)}"
    )


def test_a_joined_view_lists_a_lacking_run():
    joined = {"experiment": "hist/ssp3-7.0", "join": "experiment", "param": 167, "date": "all"}
    selector = joined
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for model, experiment, days in (
            ("a", "hist", range(5)),
            ("b", "hist", range(5)),
            ("a", "ssp3-7.0", range(5, 10)),
        ):
            client.ingest(
                [grib(day(i), seed=model) for i in days],
                set={"model": model, "experiment": experiment},
            )
        assert isinstance(
            attempt(lambda: client.extract(joined | {"model": "all"}, feature=POINT)),
            cubelake.Incomplete,
        )
        view, keys = (
            attempt(lambda: client.open_dataset(selector)),
            attempt(lambda: client.keys(selector, whole=True)),
        )
        if not isinstance(view, Exception):
            print(
                f"the view has partial={view.attrs['partial']}, and these counts of models:",
                view["2t"][:, :, 0, 0].count("model").values,
            )
    whole = [
        name for name, one in dict(view=view, keys=keys).items() if not isinstance(one, Exception)
    ]
    assert not whole, f"these call the join whole, though model b has no scenario: {whole}"


def test_a_member_s_view_lists_a_lacking_level():
    selector = {"param": 130, "number": 2}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [
                grib(day(i), param=130, number=n, level=level)
                for i in range(5)
                for n, level in ((1, 500), (1, 850), (2, 500))
            ]
        )
        assert isinstance(
            attempt(
                lambda: client.extract(selector | {"levelist": "all", "date": "all"}, feature=POINT)
            ),
            cubelake.Incomplete,
        )
        view, keys = (
            attempt(lambda: client.open_dataset(selector)),
            attempt(lambda: client.keys(selector, whole=True)),
        )
    whole = [
        name for name, one in dict(view=view, keys=keys).items() if not isinstance(one, Exception)
    ]
    assert not whole, f"these call member 2 whole, though it lacks a level: {whole}"


@open_bug(2025)
def test_a_snapshot_stays_whole_after_the_next_forecast():
    STEPS = [0, 6, 12, 18, 24, 36, 48, 60, 72, 84, 96]

    def forecast(i):
        return [grib(day(i), step=step) for step in STEPS]

    request = {"param": 167, "valid": f"{day(5)}/to/{day(7)}"}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for i in range(6):
            client.ingest(forecast(i))
        first = client.extract(request, feature=POINT)
        client.ingest(forecast(6))
        again = attempt(lambda: client.extract(request, feature=POINT, as_of=first.snapshot))
    is_same = not isinstance(again, Exception) and np.array_equal(
        again.series()[0].values, first.series()[0].values
    )
    assert is_same, f"at first {first}, and from its snapshot {show(again)}"


@open_bug(2026)
def test_a_partial_snapshot_stays_partial():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client, changed = (cluster.connect(), [])
        runs = {
            "0001": ([day(7 * i) for i in range(8)], 3),
            "0002": ([20000101 + 100 * i for i in range(8)], 2),
        }
        for run, (dates, count) in runs.items():
            client.ingest([grib(one, expver=run) for one in dates[:count]])
            request = {"expver": run, "param": 167, "date": f"{dates[0]}/to/{dates[count - 1]}"}
            first = client.extract(request, feature=POINT, partial=True)
            client.ingest([grib(one, expver=run) for one in dates[count:]])
            again = client.extract(request, feature=POINT, partial=True, as_of=first.snapshot)
            print(
                f"{dates[:count]}: partial is {first.partial} at first, and {again.partial}"
                f" from the snapshot"
            )
            changed += [run] * (first.partial != again.partial)
    assert not changed, f"the partial mark changed under `as_of` for {len(changed)} of 2 runs"


@open_bug(2290)
def test_every_mixed_field_is_listed():
    dates = list(map(day, range(120)))
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
        cluster.links.cut("orca", "lynx")
        orca.ingest([grib(date) for date in dates], attempt=1)
        lynx.ingest([grib(date, param=151) for date in dates], attempt=2)
        cluster.links.heal("orca", "lynx")

        def mixed(some):
            answer = orca.extract({"param": 167, "date": some}, feature=POINT, partial=True)
            return sum(entry.count or 1 for entry in answer.missing if entry.reason == "mixed")

        eventually(lambda: mixed(dates[:60]) == mixed(dates[60:]) == 60, timeout=30)
        assert mixed(dates) == 120
