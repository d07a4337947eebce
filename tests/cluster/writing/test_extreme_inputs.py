"""Whatever a writer sends is saved or refused by name, and harms no other run."""

import os
import random
import urllib.request
from datetime import UTC, datetime

import eccodes
import pytest
from click.testing import CliRunner

import cubelake
from cubelake.cli.data.ls import ls
from tests import gribs
from tests.lake import Simulation

POINT = {"type": "timeseries", "points": [[50, 10]]}
SOUND, DAYS = Simulation("good"), range(5)
SEEDS = range(*map(int, os.environ.get("EXTREME_SEEDS", "0:8").split(":")))

UNITS = [0, 1, 2, 3, 4, 5, 6, 7, 10, 12, 13, 254, 255]
AMOUNTS = [0, 1, 2, 3, 4, 255, 65535, 700_000, 2**31 - 1, -1, -700_000]
IN_MESSAGE = {
    "year": [0, 1, 1582, 1677, 1969, 2263, 9999, 10000, 65534],
    "centuryOfReferenceTimeOfData": [0, 1, 100, 255],
    "month": [0, 1, 2, 12, 13, 255],
    "day": [0, 1, 29, 31, 255],
    "hour": [0, 23, 24, 255],
    "second": [1, 59, 255],
    "indicatorOfUnitOfTimeRange": UNITS,
    "forecastTime": AMOUNTS,
    "P1": [1, 255],
    "P2": [0, 255],
    "timeRangeIndicator": [2, 3, 4, 10, 113, 123],
    "lengthOfTimeRange": [0, 1, 2**32 - 2],
    "indicatorOfUnitForTimeRange": UNITS,
    "yearOfEndOfOverallTimeInterval": [1, 9999, 65534],
    "typeOfFirstFixedSurface": [100, 103, 106, 255],
    "scaledValueOfFirstFixedSurface": [0, 2**32 - 2],
    "scaleFactorOfFirstFixedSurface": [-127, 126],
}
ODD = ["yes", "-1", "0", "1e999", "nan", "inf", "9" * 30, "1e-400", "é²", "٣", ".", "1" * 128]
SPANS = [*ODD, "0h", "1s", "fs", "999999999y", "-999999999y", "999999999mo", "-1h", "999999999h"]
SET = {
    "date": ["00010101", "99991231", "19691231", "22630101", "16770101"],
    "time": ["235959", "000001"],
    "step": ["1s", "-1", "700000d", "-700000d", "48", "68719476735s"],
    "year": ["1", "9999"],
    "hdate": [*ODD, "00000000", "99991231", "00010101", "20210230"],
    "climdate": [*ODD, "0230", "13"],
    "fcmonth": [*ODD, "65536"],
    "undated": [*ODD, "20210230-000000-0"],
    "stream": ["moda", "enfo", "clmn", "mnth"],
    "class": ["od", "ai", "ea", "l5", "d1"],
    **dict.fromkeys(["timespan", "startoffset", "endoffset"], SPANS),
    **dict.fromkeys(["levelist", "levelend", "number", "realization", "generation"], ODD),
    **dict.fromkeys(["levtype", "param", "type", "components", "gridfile", "valid"], ODD),
    **dict.fromkeys(["threshold", "percentile", "derived", "ensemble", "steptype"], ODD),
}
EXPIRIES = ["2000y", "1s", "9999-12-31T23:59:59-23:00", datetime.max.replace(tzinfo=UTC)]
SCHEDULES = ["irregular", "every=1s", "every=2000y", "step=0/to/700000d/by/1d", "date=00010101"]
TERMS = {"attempt": [1, 2, 2**31 - 1, 2**64], "replace": [True], "schedule": SCHEDULES}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    settings = {"silence": 10, "site_deadline": 30}
    cluster = make_module_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1, settings=settings)
    cluster.connect().ingest(SOUND.steps(DAYS))
    return cluster


def some(draw, choices, most):
    names = draw.sample(sorted(choices), draw.randint(0, most))
    return {name: draw.choice(choices[name]) for name in names}


def field(expver, edition=2, **keys):
    """Leaves out whatever ecCodes will not write."""
    message = gribs.message({"class": "rd", "expver": expver}, edition=edition, grid="global_ll")
    for name, value in keys.items():
        try:
            message = gribs.changed(message, {name: value})
        except (eccodes.GribInternalError, OverflowError):
            continue
    return message


def answered_or_refused(call, *arguments, **options):
    try:
        return call(*arguments, **options)
    except cubelake.CubelakeError as error:
        assert 400 <= error.status < 500, (call, arguments, options, error)


def check_the_rest_is_unharmed(cluster):
    assert all(map(cluster.pid, cluster.names()))
    for site in "kestrel", "lynx":
        lake = cluster.connect(site)
        SOUND.check_readable(lake, DAYS)
        assert len(lake.extract(SOUND.request([], date="all"), feature=POINT)) == 2 * len(DAYS)
        by_valid = {"expver": "good", "param": "2t", "valid": "1990-01-01/to/1990-01-05"}
        assert len(lake.extract(by_valid, feature=POINT, reduce="overall-mean")) == 1
        with pytest.raises((cubelake.Incomplete, cubelake.BadRequest)):
            lake.extract(SOUND.request(DAYS, levelist="1/to/9", number="1/to/9"), feature=POINT)
        assert lake.status()["catalog"] and lake.simulations("good").simulations
    listed = CliRunner().invoke(ls, [str(cluster.folder)], catch_exceptions=False)
    assert listed.exit_code == 0 and "good" in listed.output, listed.output
    for path in "/edr/collections", "/metrics":
        bearer = {"Authorization": f"Bearer {cluster.token}"}
        request = urllib.request.Request(cluster.url() + path, headers=bearer)
        with urllib.request.urlopen(request) as response:
            assert response.read()


def read(lake, run):
    for key in (answered_or_refused(lambda: list(lake.keys(run))) or [])[-2:]:
        answered_or_refused(lake.download, key)
        answered_or_refused(lake.extract, key, feature=POINT)
        every = {name: "all" if name in ("date", "time", "step") else key[name] for name in key}
        answered_or_refused(lake.extract, every, feature=POINT, partial=True)
        answered_or_refused(lake.extract, every, feature=POINT, reduce="monthly-mean")
    answered_or_refused(lake.download, run | {"date": "all", "undated": "all"})
    answered_or_refused(lake.extract, run | {"valid": "2020-01-01/to/2020-01-09"}, feature=POINT)
    answered_or_refused(lambda: list(lake.subscribe(run, timeout=0)))
    for simulation in lake.simulations(run["expver"]).simulations[:2]:
        answered_or_refused(lake.simulations, name=simulation.name)


def change(draw, lake, run):
    calls = [
        lambda: lake.extend(run, draw.choice(EXPIRIES)),
        lambda: lake.declare(run, draw.choice(SCHEDULES)),
        lambda: lake.copy(run, "lynx"),
        lambda: lake.withdraw(run | draw.choice([{}, {"step": "1s"}, {"date": "20200102"}]), "odd"),
        lambda: lake.reinstate(run),
    ]
    for call in draw.sample(calls, 3):
        answered_or_refused(call)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", SEEDS)
def test_extreme_messages_keys_and_expiries_harm_no_other_run(cluster, seed):
    draw, run = random.Random(seed), {"expver": f"{seed:04}"}
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=0))
    shared, keys = some(draw, IN_MESSAGE, 1), some(draw, SET, 2)
    shared = {"edition": draw.choice([1, 2, 2])} | draw.choice([{}, {"stepType": "accum"}]) | shared
    unit = {"indicatorOfUnitOfTimeRange": draw.choice([1, 13])}
    start = [field(**run, **shared | unit | {"forecastTime": step}) for step in range(5)]
    answered_or_refused(lake.ingest, start, set=keys)
    for _ in range(4):
        odd = field(**run, **shared | {"day": draw.randint(1, 3)} | some(draw, IN_MESSAGE, 3))
        expires = draw.choice([None, draw.choice(EXPIRIES)])
        terms = {"set": keys | some(draw, SET, 1), "expires": expires} | some(draw, TERMS, 1)
        answered_or_refused(lake.ingest, odd, **terms)
    read(lake, run)
    change(draw, lake, run)
    read(lake, run)
    check_the_rest_is_unharmed(cluster)


def test_one_far_step_after_steps_of_seconds_harms_no_other_run(cluster):
    lake = cluster.connect()
    lake.ingest([field("fast", indicatorOfUnitOfTimeRange=13, forecastTime=n) for n in range(5)])
    far = field("fast", day=2, indicatorOfUnitOfTimeRange=2, forecastTime=700_000)
    lake.ingest(far)
    check_the_rest_is_unharmed(cluster)
    assert bytes(lake.download({"expver": "fast", "date": "20200102", "step": "700000d"})) == far


def test_a_date_without_a_century_harms_no_other_run(cluster):
    message = field("none", edition=1, yearOfCentury=98, centuryOfReferenceTimeOfData=0)
    assert cluster.connect().ingest(message).fields == 1
    check_the_rest_is_unharmed(cluster)


def test_only_the_lake_calls_a_field_undated(cluster):
    with pytest.raises(cubelake.BadRequest, match=r"undated.*cannot be set"):
        cluster.connect().ingest(field("sets"), set={"undated": "yes"})


def test_times_past_the_year_9999_are_listed(cluster):
    lake = cluster.connect()
    lake.ingest(field("ever"), expires=datetime.max.replace(tzinfo=UTC))
    lake.ingest(field("late"), set={"date": "99991231", "step": "48"})
    check_the_rest_is_unharmed(cluster)
