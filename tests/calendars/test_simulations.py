"""A run in `360_day` is followed, restarted, withdrawn, copied and declared by its own dates."""

from itertools import islice

import pytest

from cubelake.errors import BadRequest, Conflict, Incomplete
from tests.calendars.runs import CELL, POINT, drawn, fields
from tests.lake import Simulation

DATES = ["20300227", "20300228", "20300229", "20300230", "20300301", "20300302"]
RUN = drawn("360_day", "2030-02-27", len(DATES))


@pytest.fixture(scope="module")
def lake(shared_cluster):
    """With a Gregorian run, which must not mind the dates of others."""
    lake = shared_cluster.connect()
    lake.ingest(Simulation().steps(range(3)), "kestrel")
    return lake


def dates(lake, model, **more):
    return [key["date"] for key in lake.keys({"model": model} | more)]


def missing(lake, model):
    result = lake.extract({"model": model, "date": "all", "feature": POINT}, partial=True)
    return [(entry.key["date"], entry.reason) for entry in result.missing]


def test_a_subscriber_gets_each_day_with_its_values(lake):
    for day in range(len(DATES)):
        with lake.step(
            "kestrel" if day < 3 else "orca", schedule="date=20300227/to/.., every=1d"
        ) as step:
            step.put(fields(RUN[day : day + 1], model="followed"))
    events = list(islice(lake.subscribe("followed", after=0, timeout=30, feature=POINT), 6))
    assert [event.key["date"] for event in events] == DATES
    assert [event.result.series()[0].values.item() for event in events] == RUN[
        :, CELL
    ].values.tolist()
    selector = {"model": "followed", "date": "20300230/to/20300301"}
    events = islice(lake.subscribe(selector, after=0, timeout=30), 2)
    assert [event.key["date"] for event in events] == DATES[3:5]


@pytest.mark.parametrize("times", [{"date": "20300230/to/.."}, {"valid": "2030-02-30/to/.."}])
def test_a_restart_hides_from_its_date(lake, times):
    model = "restarted" + min(times)
    lake.ingest(fields(RUN[:4], model=model), "kestrel")
    lake.ingest(fields(RUN[4:], model=model), "orca")
    lake.restart({"model": model} | times, 1, site="lynx")
    assert dates(lake, model) == DATES[:3]
    lake.ingest(fields(RUN[3:5] + 1, model=model), "lynx", attempt=1)
    [series] = lake.extract({"model": model, "date": DATES[2:5], "feature": POINT}).series()
    assert series.values[:, 0].tolist() == [RUN[2, CELL], *(RUN[3:5, CELL] + 1)]


def test_selectors_name_30_february(lake):
    lake.ingest(fields(RUN, model="chosen"), "kestrel")
    lake.copy({"model": "chosen", "date": "20300229/to/20300301"}, "orca")
    assert dates(lake, "chosen", site="orca") == DATES[2:5]
    before = lake.simulations(name="chosen").simulations[0]
    lake.extend({"source": "chosen", "date": "20300230"}, "20y")
    after = lake.simulations(name="chosen").simulations[0]
    assert after.first_expiry == before.first_expiry
    assert after.last_expiry > before.last_expiry
    lake.withdraw({"source": "chosen", "date": "20300230"}, "a bad day")
    assert missing(lake, "chosen") == [("20300230", "withdrawn")]
    lake.reinstate({"model": "chosen", "valid": "2030-02-30"})
    assert dates(lake, "chosen") == DATES
    with pytest.raises(BadRequest, match="date=19900230: not a date"):
        lake.withdraw({"model": "icon", "date": "19900101/to/19900230"}, "no such day")


def test_a_schedule_is_declared_in_the_runs_calendar(lake):
    lake.ingest(fields(RUN[[0, 1, 4, 5]], model="paused"), "kestrel")
    with pytest.raises(Incomplete, match="date=20300229/20300230"):
        lake.extract({"model": "paused", "date": "all", "feature": POINT})
    lake.declare("paused", "date=20300229/to/20300230, irregular")
    assert missing(lake, "paused") == []
    with pytest.raises(BadRequest, match="not a date"):
        lake.ingest(Simulation("0002").steps([0]), "orca", schedule="date=19900230/to/.., every=1d")
    assert dates(lake, "icon", expver="0002") == []


def test_a_simulation_has_one_calendar(lake):
    lake.ingest(fields(RUN, model="single"), "kestrel")
    for calendar in "noleap", "proleptic_gregorian":
        other = drawn(calendar, "2031-01-01", 1)
        with pytest.raises(Conflict, match=f"{calendar} and in 360_day"):
            lake.ingest(fields(other, "pr", model="single"), "kestrel")
        with pytest.raises(Conflict, match="one calendar"):
            lake.ingest(fields(other, model="another"), "kestrel", stream="single")
    assert dates(lake, "single/another") == DATES
