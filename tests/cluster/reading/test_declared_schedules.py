"""What a writer has declared stays due, whatever is declared, sent or hidden afterwards."""

import pytest

from tests import gribs
from tests.lake import Simulation, when

POINT = {"type": "position", "points": [[30, 10]]}
TO_18 = "time=0, step=0/6/12/18"


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1).connect()


def date(day):
    return f"{when(day):%Y%m%d}"


def forecast(day, steps, param=167):
    keys = {"dataDate": int(date(day)), "dataTime": 0, "paramId": param}
    return [gribs.message(keys | {"step": step}) for step in steps]


def missing(lake, name, **request):
    return [one.key[name] for one in lake.extract(request, partial=True, feature=POINT).missing]


def test_a_runs_schedule_outlasts_many_exceptions_for_single_dates(lake):
    run = {"expver": "d001"}
    lake.ingest(forecast(100, [0, 6, 12]), set=run, schedule=TO_18)
    for day in range(64):
        lake.declare(run, f"date={date(day)}, time=0, step=0/6")
    assert missing(lake, "step", **run, date=date(100), step="all") == ["18"]


def test_a_part_that_begins_a_projects_run_keeps_its_schedule(lake):
    run, terms = {"expver": "d002"}, {"of": 2, "attempt": 1, "project": "p1", "schedule": TO_18}
    for part, param in enumerate([151, 167]):
        lake.ingest(forecast(0, [0, 6, 12], param), set=run, part=part, **terms)
    assert missing(lake, "step", **run, param=151, date=date(0), step="all") == ["18"]


def test_a_schedule_for_one_grid_excuses_no_gap_on_another(lake):
    lake.ingest(Simulation("d003", nside=8).steps([0, 1, 2, 4], ["2t"]), schedule="1d")
    lake.ingest(Simulation("d003", nside=4).steps([0, 2, 4], ["2t"]))
    lake.declare({"expver": "d003", "gridspec": "h4-nested"}, "2d")
    assert missing(lake, "date", expver="d003", gridspec="h8-nested", date="all") == [date(3)]


@pytest.mark.parametrize(("expver", "key"), [("d004", "number"), ("d005", "levelist")])
def test_an_uploads_schedule_excuses_no_gap_of_another_jobs_series(lake, expver, key):
    lake.ingest(Simulation(expver).steps([0, 1, 2, 4], ["2t"]), set={key: 1}, schedule="1d")
    lake.ingest(Simulation(expver).steps([0, 2, 4], ["2t"]), set={key: 2}, schedule="2d")
    assert missing(lake, "date", expver=expver, date="all", **{key: 1}) == [date(3)]


def test_an_uploads_schedule_holds_for_members_that_it_lists_or_that_come_later(lake):
    run, request = {"expver": "d007"}, {"date": date(0), "step": "all"}
    lake.ingest(forecast(0, [0, 6, 12]), set=run | {"number": 1}, schedule=TO_18)
    lake.ingest(forecast(0, [0, 6, 12]), set=run | {"number": 2})
    assert missing(lake, "step", **run, number=2, **request) == ["18"]
    listing = "time=0, step=0/6/12, number=1/2"
    lake.ingest(forecast(1, [0, 6, 12]), set=run | {"number": 1}, schedule=listing)
    assert missing(lake, "step", **run, number=2, **request) == []


def test_a_job_that_repeats_its_schedule_keeps_exceptions_on_other_dates(lake):
    run = Simulation("d008")
    lake.ingest(run.steps([0, 1, 5], ["2t"]), schedule="1d")
    lake.declare({"expver": "d008"}, f"date={date(2)}/to/{date(4)}, irregular")
    lake.ingest(run.steps([6], ["2t"]), schedule="1d")
    assert missing(lake, "date", expver="d008", date="all") == []


def test_files_that_are_only_sent_again_end_no_exception(lake):
    run = Simulation("d108")
    lake.ingest(run.steps([0, 1, 3, 5], ["2t"]), schedule="1d")
    lake.declare({"expver": "d108"}, f"date={date(2)}/to/{date(4)}, irregular")
    lake.ingest(run.steps([0, 1, 3, 5], ["2t"]), schedule="1d")
    assert missing(lake, "date", expver="d108", date="all") == []


def test_an_uploads_schedule_replaces_an_exception_on_the_dates_that_it_fills(lake):
    run = Simulation("d006")
    lake.ingest(run.steps([0, 1, 5, 6], ["2t"]), schedule="1d")
    lake.declare({"expver": "d006"}, f"date={date(2)}/to/{date(4)}, irregular")
    lake.ingest(run.steps([2, 4], ["2t"]), schedule="1d")
    assert missing(lake, "date", expver="d006", date="all") == [date(3)]


@pytest.mark.parametrize("how", ["withdrawn", "superseded"])
def test_a_forecast_whose_declared_end_is_hidden_is_not_whole(lake, how):
    run = {"expver": how[:4]}
    lake.ingest(forecast(0, [0, 6, 12, 18]), set=run, schedule=TO_18, attempt=1)
    if how == "withdrawn":
        lake.withdraw(run | {"step": 18}, "bad")
    else:
        lake.restart(run | {"date": date(0), "step": "12/to/.."}, attempt=2)
        lake.ingest(forecast(0, [12]), set=run, attempt=2)
    assert missing(lake, "step", **run, date=date(0), time=0, step="all") == ["18"]


def test_a_schedule_that_lists_its_members_excuses_no_gap_of_others(lake):
    run = Simulation("d021")
    for number, days, schedule in (
        (1, [0, 1, 2, 4], "every=1d, number=1/2"),
        (3, [0, 2, 4], "every=2d, number=3/4"),
    ):
        lake.ingest(run.steps(days, ["2t"]), set={"number": number}, schedule=schedule)
    assert missing(lake, "date", expver="d021", date="all", number=1) == [date(3)]


def test_a_waiting_parts_schedule_excuses_no_gap_of_another_waiting_part(lake):
    run, terms = {"expver": "d022"}, {"of": 3, "attempt": 1}
    for part, schedule in enumerate([TO_18, "time=0, step=0", None]):
        own = run | {"levelist": part + 1}
        lake.ingest(forecast(0, [0]), set=own, part=part, schedule=schedule, **terms)
    assert missing(lake, "step", **run, levelist=1, date=date(0), step="all") == ["6/to/18/by/6"]
