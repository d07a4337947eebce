"""What is due, on a running federation: schedules, members and levels, and joins."""

import shlex
from datetime import datetime, timedelta

import numpy as np
import pytest
import requests

import cubelake
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.lake import Simulation, eventually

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


def test_denser_and_sparser_output_must_be_declared(lake, run_cli):
    case = {"case": "cadences", "type": "an"}
    january = case | {"date": "20010101/to/20010131"}
    receipt = lake.ingest([field(when) for when in times("2001-01-01", 59, 24)], "orca", set=case)
    assert [(one.schedule, one.declared) for one in receipt.schedules] == [("every=1d", False)]
    before = lake.extract(january, feature=POINT, reduce="monthly-mean")
    later = times("2001-03-01", 124, 6) + times("2001-04-01", 70, 24)
    lake.ingest([field(when) for when in later], "lynx", set=case)
    with pytest.raises(cubelake.Incomplete, match="date=20010101/to/20010131"):
        lake.extract(january | {"time": "all"}, feature=POINT, reduce="monthly-mean")
    lake.declare(case, "date=20010101/to/20010228, every=1d")
    after = lake.extract(january, feature=POINT, reduce="monthly-mean")
    assert after.series()[0].values == before.series()[0].values

    request = case | {"date": "20010101/to/20010531", "time": "all"}
    with pytest.raises(cubelake.Incomplete, match="date=20010401/to/20010531") as refusal:
        lake.extract(request, feature=POINT, reduce="monthly-mean")
    [command] = [line for line in str(refusal.value).splitlines() if "cubelake declare" in line]
    assert "every=1d" in run_cli(*shlex.split(command)[1:]).stdout
    [means] = lake.extract(request, feature=POINT, reduce="monthly-mean").series()
    assert means.steps.tolist() == [31, 28, 124, 30, 31]


def test_a_hole_is_missing_under_all_through_every_interface(shared_cluster, lake, run_cli):
    run, everything = Simulation("hole"), {"expver": "hole", "param": "all", "date": "all"}
    lake.ingest(run.steps(range(4)), "orca")
    lake.ingest(run.steps(range(4, 8)), "lynx")
    whole = lake.extract(everything, feature=POINT).snapshot
    lake.withdraw({"expver": "hole", "date": "19900101/19900108"}, "the ends")
    assert len(lake.extract(everything, feature=POINT)) == 12
    lake.withdraw({"expver": "hole", "date": "19900104"}, "a slip")
    partial = lake.extract(everything, True, feature=POINT)
    assert [(m.reason, m.key["date"], m.count) for m in partial.missing] == [
        ("withdrawn", "19900104", 2)
    ]
    lake.ingest(run.steps([8, 10]), "lynx")
    assert len(lake.extract(everything, feature=POINT, as_of=whole)) == 16
    assert missing(lake, everything, "date", as_of=partial.snapshot) == [("19900104",)]
    for as_of in None, partial.snapshot:
        with pytest.raises(cubelake.Incomplete, match=r"withdrawn.*19900104"):
            lake.open_dataset({"expver": "hole"}, feature=POINT, as_of=as_of)
    assert lake.open_dataset({"expver": "hole"}, partial=True).attrs["partial"] == "true"
    assert len(list(lake.keys({"expver": "hole"}))) == 14

    [listed] = lake.simulations("expver=hole").simulations
    url, token = lake.sites["kestrel"][0], (shared_cluster.folder / "token").read_text()
    headers = {"Authorization": f"Bearer {token}"}
    collections = requests.get(f"{url}/edr/collections", headers=headers).json()["collections"]
    [name] = [one["id"] for one in collections if "hole" in one["keywords"]]
    edr = f"{url}/edr/collections/{name}/position?coords=POINT(10 30)"
    refused = requests.get(edr, headers=headers)
    assert refused.status_code == 409 and f"cubelake declare {url} " in refused.text

    order = {"simulation": listed.name, "schedule": "irregular"}
    declared = requests.post(f"{url}/v1/schedules", json=order, headers=headers).json()
    assert [one["schedule"] for one in declared["schedules"]] == ["irregular"]
    assert requests.get(edr, headers=headers).ok
    assert lake.open_dataset({"expver": "hole"}, feature=POINT).sizes["time"] == 7
    assert "irregular (declared)" in run_cli("ls", shared_cluster, "expver=hole").stdout


def test_a_variable_that_lacks_an_end_of_its_run_has_no_whole_mean(lake, run_cli):
    run, request = Simulation("ends"), {"expver": "ends", "param": "msl", "date": "all"}
    lake.ingest(run.steps(range(2), ["2t"]), "orca")
    lake.ingest(run.steps(range(2, 6), ["2t", "msl"]), "orca")
    early = lake.extract(request, True, feature=POINT).snapshot
    lake.ingest(run.steps([6], ["2t"]), "lynx")  # That site has nothing that is asked for.
    assert missing(lake, request, "date") == [("19900101/19900102/19900107",)]
    assert missing(lake, request, "date", as_of=early) == [("19900101/19900102",)]
    with pytest.raises(cubelake.Incomplete, match="19900107"):
        lake.open_dataset({"expver": "ends", "param": "msl"}, feature=POINT)
    with pytest.raises(cubelake.Incomplete) as refusal:
        lake.extract(request, feature=POINT, reduce="overall-mean")
    [command] = [line for line in str(refusal.value).splitlines() if "cubelake declare" in line]
    run_cli(*shlex.split(command)[1:])
    lake.ingest(run.steps([7], ["2t"]), "lynx")
    assert len(lake.extract(request, feature=POINT)) == 4


def test_a_declaration_holds_for_later_variables_and_sites(lake):
    run = Simulation("latr")
    lake.ingest(run.steps([0], ["2t"]), "orca")
    assert lake.declare({"expver": "latr"}, "1d").waiting == []
    [schedule] = lake.ingest(run.steps([2, 4], ["msl"]), "lynx").schedules
    assert (schedule.params, schedule.schedule, schedule.declared) == (["msl"], "every=1d", True)
    request = {"expver": "latr", "param": "msl", "date": "all", "site": "lynx"}
    assert missing(lake, request, "date") == [("19900104",)]


def test_a_job_that_repeats_its_schedule_does_not_undo_a_correction(lake):
    run, request = Simulation("rept"), {"expver": "rept", "param": "2t", "date": "all"}
    lake.ingest(run.steps([0, 1, 3]), schedule="1d")
    lake.declare({"expver": "rept"}, "date=19900103, irregular")
    lake.ingest(run.steps([5]), schedule="1d")
    assert missing(lake, request, "date") == [("19900105",)]


def test_a_run_that_is_rerun_whole_may_have_another_schedule(lake):
    request = {"expver": "anew", "param": "2t", "date": "all"}
    lake.ingest(Simulation("anew").steps(range(9)))
    old = lake.extract(request, feature=POINT).snapshot
    receipt = Simulation("anew", seed=1).rerun(lake, range(0, 9, 2), attempt=1)
    assert [one.schedule for one in receipt.schedules] == ["every=2d"]
    assert len(lake.extract(request, feature=POINT)) == 5
    assert len(lake.extract(request, feature=POINT, as_of=old)) == 9


def test_a_declaration_that_cannot_be_meant_is_refused(lake):
    lake.ingest(Simulation("refu").steps([0, 1]), project="secret")
    for selector, schedule, error, cause in [
        (
            {"expver": "refu", "date": "19900101"},
            "1d",
            cubelake.BadRequest,
            "dates in the schedule",
        ),
        ({"expver": "refu"}, "param=tp, every=1d", cubelake.BadRequest, "fits none"),
        ({"expver": "refu", "only": "param:167"}, "1d", cubelake.BadRequest, "takes no `only`"),
        ({"expver": "refu"}, "soon", cubelake.BadRequest, "schedule"),
        ({"expver": "none"}, "1d", cubelake.NotFound, "no simulation"),
    ]:
        with pytest.raises(error, match=cause):
            lake.declare(selector, schedule)
    outsider, reader = (
        lake.with_token(lake.issue_token("al", role, "kestrel")["token"])
        for role in ("write", "read")
    )
    with pytest.raises(cubelake.NotFound):
        outsider.declare({"expver": "refu"}, "irregular")
    lake.publish({"expver": "refu"})
    for other in outsider, reader:
        with pytest.raises(cubelake.Forbidden):
            other.declare({"expver": "refu"}, "irregular")


def test_a_site_that_is_down_learns_of_a_declaration_later(make_cluster):
    cluster, run = make_cluster(sites=("kestrel", "orca"), nodes=1, copies=1), Simulation()
    lake = cluster.connect("kestrel")
    lake.ingest(run.steps([0]), "kestrel")
    lake.ingest(run.steps([1, 2, 4]), "orca")
    cluster.stop("orca-gateway-1")
    assert lake.declare({"expver": run.expver}, "irregular").waiting == ["orca"]
    cluster.up()
    request = {"expver": run.expver, "param": "2t", "date": "all", "site": "orca"}
    eventually(lambda: not missing(lake, request))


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
    new.rerun(lake, [4, 5, 6, 8], 1, "kestrel", schedule=daily)
    assert missing(lake, request, "date") == [("19900108",)]


def test_a_job_that_repeats_its_new_cadence_leaves_the_old_one_due(shared_cluster):
    lake, run = shared_cluster.connect("orca"), Simulation("cad7")
    name = lake.ingest(run.steps([0, 1, 3, 4]), schedule="1d").steps[0].stream
    lake.declare(name, "date=19900106/to/20991231, every=7d")
    lake.ingest(run.steps([5, 12]), schedule="7d")
    with pytest.raises(cubelake.Incomplete) as refusal:
        lake.download({"expver": "cad7", "param": "2t", "date": "all"})
    assert [one.key["date"] for one in refusal.value.missing] == ["19900103"]
