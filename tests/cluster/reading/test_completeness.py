"""What is due, on a running federation: siblings, changes of cadence, and joins."""

from datetime import datetime, timedelta

import numpy as np
import pytest

import cubelake
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.lake import Simulation

POINT = {"type": "position", "points": [[30, 10]]}


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect()


def field(when, **keys):
    return gribs.message({"dataDate": int(f"{when:%Y%m%d}"), "dataTime": when.hour * 100} | keys)


def times(start, count, hours):
    return [datetime.fromisoformat(start) + timedelta(hours=hours * n) for n in range(count)]


def missing(lake, request, *names, **options):
    found = lake.extract(request, partial=True, feature=POINT, **options).missing
    return [tuple(entry.key[name] for name in names) for entry in found]


def test_siblings_count_though_the_request_does_not_name_them(lake):
    day, case = datetime(2000, 1, 1), {"case": "siblings"}
    for number, level in [(1, 250), (1, 500), (1, 850), (2, 250), (2, 850)]:
        lake.ingest([field(day)], set=case | {"number": number, "levelist": level})
    for asked in ({"number": 2, "levelist": "250/to/850"}, {"number": "all", "levelist": 500}):
        assert missing(lake, case | asked, "number", "levelist") == [("2", "500")]
    assert missing(lake, case | {"number": 2, "levelist": [250, 850]}) == []
    lake.ingest([field(day)], set=case | {"number": 2, "levelist": 500})
    assert missing(lake, case | {"number": 2, "levelist": "250/to/850"}) == []

    steps = [(167, [0, 6, 12, 18, 24, 36, 48]), (151, range(0, 49, 6))]
    fields = [field(day, paramId=param, step=step) for param, own in steps for step in own]
    lake.ingest(fields, set={"case": "thinned"})
    assert missing(lake, {"case": "thinned", "param": "2t", "step": "0/to/48"}, "step") == [
        ("30/42",)
    ]


def test_each_month_is_judged_by_its_own_cadence(lake):
    case = {"case": "cadences", "type": "an"}
    every_time = case | {"time": "0000/to/2300"}
    lake.ingest([field(when) for when in times("2001-01-01", 59, 24)], "orca", set=case)
    before = lake.extract(
        case | {"date": "20010101/to/20010131"}, feature=POINT, reduce="monthly-mean"
    )
    later = times("2001-03-01", 124, 6) + times("2001-04-01", 30, 24)
    lake.ingest([field(when) for when in later], "lynx", set=case)
    after = lake.extract(
        case | {"date": "20010101/to/20010131"}, feature=POINT, reduce="monthly-mean"
    )
    assert after.series()[0].values == before.series()[0].values
    request = every_time | {"date": "20010101/to/20010430"}
    with pytest.raises(cubelake.Incomplete, match=r"declare a schedule(?s:.*)date=20010401"):
        lake.extract(request, feature=POINT)  # One month of fewer hours may be a loss.
    lake.ingest([field(when) for when in times("2001-05-01", 5, 24)], "lynx", set=case)
    [means] = lake.extract(request, feature=POINT, reduce="monthly-mean").series()
    assert means.steps.tolist() == [31, 28, 124, 30]
    with pytest.raises(cubelake.Incomplete, match="20010301/to/20010331"):
        lake.extract(request | {"time": "0000"}, feature=POINT, reduce="monthly-mean")


def test_a_schedule_decides_what_is_due_from_the_first_step_on(lake):
    case, schedule = {"case": "scheduled", "type": "an"}, {"every": timedelta(hours=12)}
    day = case | {"date": "20020101", "time": "all"}
    for when, lacking in zip(times("2002-01-01", 2, 12), ([("1200",)], []), strict=True):
        with lake.step("orca", set=case, schedule=schedule) as step:
            step.put(field(when))
        assert missing(lake, day, "time") == lacking
    assert len(lake.extract(day, feature=POINT, reduce="daily-mean")) == 1

    case = {"case": "annual"}
    years = [field(datetime(year, 1, 1)) for year in (2000, 2001, 2002)]
    request = case | {"date": "20000101/to/20021231"}
    lake.ingest(years, set=case)
    assert missing(lake, request)
    lake.ingest(years[:1], set=case, schedule="1y")
    assert len(lake.extract(request, feature=POINT, reduce="yearly-mean")) == 3
    lake.ingest(years[:1], set=case, schedule=[{"every": "6mo"}])
    assert missing(lake, request, "date") == [("20000701/to/20020701/by/365",)]
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, feature=POINT, reduce="yearly-mean")

    case = {"case": "stepped"}
    run = [field(datetime(2000, 1, 1), step=hours) for hours in (0, 6, 12, 18, 24, 30)]
    lake.ingest(run, set=case, schedule="step=0/to/42/by/6")
    means = lake.extract(case | {"step": "all"}, True, feature=POINT, reduce="daily-mean")
    assert means.series()[0].whole.tolist() == [True, False]


def test_a_historical_run_and_its_scenario_make_one_series(lake):
    days, runs = times("2014-12-01", 62, 24), {"hist": "cmip6", "ssp3-7.0": "scenariomip"}

    def output(experiment, own):
        keys = {"experiment": experiment, "activity": runs[experiment], "expver": "join"}
        return [climate_field("icon", "2t", when, nside=2, keys=keys) for when in own]

    history, scenario = output("hist", days[:31]), output("ssp3-7.0", days[28:])
    lake.ingest(history, "orca")
    lake.ingest(history[:2], "kestrel")
    lake.ingest(scenario, "lynx")
    asked = {"expver": "join", "experiment": "hist/ssp3-7.0", "date": "20141201/to/20150131"}
    joined = asked | {"join": "experiment"}
    assert bytes(lake.download(asked, join="experiment")) == b"".join(history + scenario[3:])
    result = lake.extract(asked, feature=POINT, join="experiment")
    [series] = result.series()
    assert np.array_equal(series.times, np.array(days, "M8[s]"))
    assert [key["experiment"] for key in series.keys()] == ["hist"] * 31 + ["ssp3-7.0"] * 31  # noqa: SIM118
    assert result.to_xarray()["2t"].squeeze().dims == ("time",)
    [means] = lake.extract(joined, feature=POINT, reduce="monthly-mean").series()
    assert means.values.ravel() == pytest.approx(series.values.reshape(2, 31).mean(axis=1))

    lake.withdraw({"expver": "join", "experiment": "hist", "date": "20141202/20141231"}, "a slip")
    assert missing(lake, joined, "date") == [("20141202",)]  # The scenario has the other.
    again = lake.extract(joined, feature=POINT, as_of=result.snapshot).series()[0]
    assert again.values.tobytes() == series.values.tobytes()


def test_a_schedule_follows_its_run_to_another_site_and_through_a_restart(lake):
    old, new = Simulation("schd"), Simulation("schd", seed=1)
    request = {"expver": old.expver, "param": "2t", "date": "19900101/to/19900109"}
    lake.ingest(old.steps([0, 2]), "orca", schedule="2d")
    lake.ingest(old.steps([4, 8]), "lynx")
    assert missing(lake, request, "date") == [("19900107",)]
    with pytest.raises(cubelake.Conflict):
        lake.ingest(new.steps([0]), "orca", schedule="1d")
    assert missing(lake, request, "date") == [("19900107",)]
    daily = "date=19900105/to/19901231, every=1d"
    lake.ingest(new.steps([4, 5, 6, 8]), "kestrel", supersede=True, schedule=daily)
    assert missing(lake, request, "date") == [("19900108",)]
