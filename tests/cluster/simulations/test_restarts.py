"""`restart` hides a range of a run, and keeps lower attempts out of it, through real sites."""

import json

import pytest
import requests

import cubelake
from cubelake.protocol.snapshot import parse_snapshot, snapshot_text
from tests import gribs
from tests.cluster.simulations.test_attempts import hidden, versions
from tests.cluster.simulations.test_jobs import THIRD, held, of_members
from tests.cluster.simulations.test_simulations import date, everything, refusal, send
from tests.lake import PARAMS, Simulation, eventually

JANUARY, FEBRUARY, MARCH = range(0, 31, 10), range(40, 59, 10), range(60, 90, 10)


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


@pytest.mark.parametrize(("expver", "first"), [("t001", 0), ("t002", None)])
def test_a_month_is_rerun_after_later_months_exist(lake, expver, first):
    old, new = versions(expver)
    lake.ingest(old.steps([*JANUARY, *FEBRUARY]), attempt=first)
    done = lake.restart({"expver": expver, "year": 1990, "month": 1}, attempt=2)
    assert (done.attempt, hidden(done), done.unasked) == (2, [("orca", 4, 8, date(0))], [])
    assert not lake.ingest(new.steps(JANUARY), "lynx", attempt=2).hidden
    lake.ingest(old.steps(MARCH), attempt=first)
    with pytest.raises(cubelake.Conflict, match="attempt 2"):
        lake.ingest(old.steps([5]), attempt=first)
    expected = new.steps(JANUARY, ["2t"]) + old.steps([*FEBRUARY, *MARCH], ["2t"])
    assert lake.download(everything(old) | {"param": "2t"}) == expected


def test_each_month_counts_its_own_tries(lake):
    old, new = versions("t003")
    lake.ingest(old.steps([*JANUARY, *FEBRUARY, *MARCH]), attempt=0)
    for month, days, attempt in (1, JANUARY, 2), (2, FEBRUARY, 1):
        lake.restart({"expver": "t003", "year": 1990, "month": month}, attempt)
        lake.ingest(new.steps(days), attempt=attempt)
    lake.ingest(new.steps(MARCH), attempt=1)
    new.check_readable(lake, [*JANUARY, *FEBRUARY, *MARCH])


@pytest.mark.parametrize(("expver", "site"), [("t004", "orca"), ("t005", "lynx")])
def test_two_io_servers_restart_from_a_checkpoint_and_resend_the_orography(
    shared_cluster, lake, expver, site
):
    (old, new), servers = versions(expver), [shared_cluster.connect(site) for _ in PARAMS]

    def write(run, day, part, **terms):
        return send(servers[part], run, day, [PARAMS[part]], part=part, of=2, **terms)

    for day in range(6):
        assert [write(old, day, n, attempt=1, site="orca") for n in (0, 1)][1] == "saved"
    lake.ingest(orography := old.steps([0], THIRD), attempt=1)
    write(old, 6, 0, attempt=1, site="orca")
    receipts = [old.restart(server, 3, attempt=2) for server in servers]
    assert [*map(hidden, receipts)] == [[("orca", 3, 6, date(3))], []]
    assert not servers[0].ingest(orography, attempt=2).hidden
    for day in 3, 4:
        assert [write(new, day, n, attempt=2) for n in (1, 0)] == ["pending", "saved"]
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        write(old, 6, 1, attempt=1, site="orca")
    old.check_readable(lake, range(3))
    old.check_readable(lake, [0], THIRD)
    new.check_readable(lake, [3, 4])
    assert refusal(lake, old.request([5])) == {("superseded", f"restarted by attempt 2 at {site}")}


def test_a_rerun_comes_as_one_file_for_each_variable(lake, shared_cluster, run_cli, tmp_path):
    old, new = versions("t006")

    def ingest(run, param, attempt):
        (file := tmp_path / f"{param}.grib").write_bytes(run.steps(range(3), [param]))
        return run_cli("ingest", shared_cluster, file, "--site", "orca", "--attempt", attempt)

    for param in PARAMS:
        ingest(old, param, 1)
    with pytest.raises(cubelake.Conflict, match="call `restart` with attempt=2"):
        lake.ingest(new.steps(range(3), ["2t"]), attempt=2)
    command = "restart", shared_cluster, f"expver=t006,date={date(0)}/to/..", "--attempt", 2
    assert "Would hide 6 fields in 3 steps" in run_cli(*command, "--dry-run").stdout
    old.check_readable(lake, range(3))
    lake.ingest(old.steps([3]), attempt=1)  # The dry run keeps nobody out.
    said = json.loads(run_cli(*command, "--json").stdout)
    assert (said["attempt"], [one["fields"] for one in said["hidden"]]) == (2, [8])
    ingest(new, "2t", 2)
    ingest(old, "msl", 2)
    new.check_readable(lake, range(3), ["2t"])
    old.check_readable(lake, range(3), ["msl"])


def test_a_job_moves_behind_a_cut(make_cluster):
    cluster, (old, new) = make_cluster(sites=["orca", "lynx"]), versions("0001")
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    orca.ingest(old.steps(range(4)) + (other := Simulation("0002")).steps([3]), attempt=1)
    cluster.links.cut("orca", "lynx")
    with pytest.raises(cubelake.BadRequest, match="may fit 2 runs"):
        lynx.restart({"model": "icon"}, attempt=2)
    done = old.restart(lynx, 2, attempt=2)
    assert (done.hidden, done.unasked) == ([], ["orca"])
    lynx.ingest(new.steps([2]), attempt=2)
    orca.ingest(old.steps([4]), attempt=1)  # The old job runs on.
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not list(orca.keys(old.request([3, 4], site="orca"), partial=True)))
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        orca.ingest(old.steps([5]), attempt=1)
    eventually(lambda: not orca.download(everything(old), partial=True).partial)
    old.check_readable(orca, [0, 1])
    new.check_readable(orca, [2])
    other.check_readable(orca, [3])


def test_a_restart_takes_only_its_members_and_ends_their_withdrawn_fields(lake):
    old, new = versions("t007")
    lake.ingest(of_members(old, [1, 2], range(3)))
    lake.withdraw(blown_up := old.request([1, 2], number=2), "unstable")
    assert not old.restart(lake, 1, attempt=1, number=2).hidden
    lake.ingest(again := of_members(new, [2], [1]), "lynx", attempt=1)
    assert lake.reinstate(blown_up).steps == 0
    with pytest.raises(cubelake.Conflict, match="attempt 1 has restarted"):
        lake.ingest(of_members(old, [2], [3]))
    lake.ingest(of_members(old, [1], [3]))
    assert held(lake, new) == {*again, *of_members(old, [2], [0]), *of_members(old, [1], range(4))}


@pytest.mark.parametrize(
    ("expver", "times", "left"),
    [
        ("t010", {"valid": "1990-01-02T12:00/to/.."}, [0, 0.5, 1]),
        ("t011", {"date": "../to/19900102"}, [2, 2.5]),
        ("t012", {"date": [19900101, 19900103]}, [1, 1.5]),
        ("t013", {"date": 19900102, "time": 12}, [0, 0.5, 1, 2, 2.5]),
        ("t020", {"date": slice(19900102, None)}, [0, 0.5]),
        ("t014", {}, []),
    ],
)
def test_a_restart_hides_exactly_the_times_that_it_names(lake, expver, times, left):
    run = Simulation(expver)
    lake.ingest(run.steps([half / 2 for half in range(6)], ["2t"]))
    lake.restart({"expver": expver} | times, attempt=1)
    answer = lake.download(run.request(range(3), ["2t"], time=[0, 12]), partial=True)
    assert answer.messages() == [run.field(day) for day in left]


def test_one_operational_forecast_is_restarted_from_a_step(lake):
    def forecast(time, steps, **terms):
        fields = [gribs.message({"dataDate": 20300101, "dataTime": time, "step": s}) for s in steps]
        return lake.ingest(fields, set={"class": "od", "expver": "t015"}, **terms)

    name = forecast(0, [0, 6, 12]).steps[0].stream
    forecast(1200, [0, 6])
    with pytest.raises(cubelake.BadRequest, match="each operational forecast is a run"):
        lake.restart({"expver": "t015", "step": "6/to/.."}, attempt=1)
    (changed,) = lake.restart({"source": name, "step": "6/to/.."}, attempt=1).hidden
    assert (changed.stream, changed.fields) == (name, 2)
    assert forecast(1200, [12]).steps[0].status == "saved"
    with pytest.raises(cubelake.Conflict, match="has restarted"):
        forecast(0, [18])


def test_a_restart_that_cannot_be_meant_hides_nothing(lake):
    run = Simulation("t016")
    lake.ingest(run.steps([0]) + Simulation("t017").steps([0]))
    lake.ingest(run.steps([1]), stream="t016-later")
    for selector, error, words in (
        ({"expver": "t016", "param": "2t"}, cubelake.BadRequest, "takes no `param`"),
        ({"expver": "t016", "levtype": "sfc"}, cubelake.BadRequest, "takes no `levtype`"),
        ({"expver": "t016", "site": "orca"}, cubelake.BadRequest, "takes no `site`"),
        ({"date": date(0)}, cubelake.BadRequest, "must name its run"),
        ({"model": "icon"}, cubelake.BadRequest, "expver="),
        ("t016-later", cubelake.BadRequest, "under the name"),
        ({"expver": "t099"}, cubelake.NotFound, "no such run"),
    ):
        with pytest.raises(error, match=words):
            lake.restart(selector, attempt=1)
    for attempt in -1, 10**16, "two", None:
        with pytest.raises(cubelake.BadRequest, match="`attempt` is a"):
            lake.restart({"expver": "t016"}, attempt)
    run.check_readable(lake, [0, 1])


def test_a_late_restart_hides_nothing_of_a_later_job(lake):
    old, new = versions("t018")
    lake.ingest(old.steps([0]), attempt=0)
    lake.ingest(new.steps([1]), attempt=2)
    lake.ingest(new.steps([2]))
    with pytest.raises(cubelake.Conflict, match="saved with no number"):
        old.restart(lake, 0, attempt=1)
    done = lake.restart({"expver": "t018", "date": f"../to/{date(1)}"}, attempt=1)
    assert hidden(done) == [("orca", 1, 2, date(0))]
    new.check_readable(lake, [1, 2])


def test_supersede_is_refused_with_what_to_call(lake, shared_cluster):
    old, new = versions("t019")
    lake.ingest(old.steps([0]))
    for call in lake.ingest, lake.step:
        with pytest.raises(cubelake.BadRequest, match=r"lake\.restart"):
            call("orca", supersede=True)
    reply = requests.post(
        f"{lake.sites['orca'][0]}/v1/ingest?supersede=true&attempt=2",
        new.steps([0]),
        headers={"Authorization": f"Bearer {shared_cluster.token}"},
    )
    assert reply.status_code == 400 and "cubelake restart" in reply.json()["message"]
    old.check_readable(lake, [0])


def test_a_request_applies_a_restart_that_only_sites_without_the_run_have_heard_of(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx", "kestrel"], nodes=1, copies=1)
    orca, lynx, kestrel = map(cluster.connect, ["orca", "lynx", "kestrel"])
    runs = [Simulation(f"000{number}") for number in range(3)]
    for run in runs:
        orca.ingest(run.steps([0, 1]), attempt=1)
        eventually(lambda run=run: not run.restart(lynx, 9, attempt=1).unasked)
    cluster.links.cut("orca", "lynx")
    for run in runs:
        assert "orca" in run.restart(lynx, 1, attempt=2).unasked
        answer = kestrel.download(run.request([1]), partial=True)
        assert {one.reason for one in answer.missing} & {"superseded", "unreachable"}


def test_a_later_restart_spoils_no_snapshot_that_was_read_as_an_attempt_began(lake):
    old, new = versions("t960")
    request = old.request([0], area="50/0/20/30")
    lake.ingest(old.steps([0]), attempt=1)
    before = lake.extract(request)
    lake.ingest(new.steps([0]), attempt=2)
    early, late = parse_snapshot(before.snapshot), parse_snapshot(lake.extract(request).snapshot)
    old.restart(lake, 5, attempt=3)
    again = lake.download(old.request([0]), as_of=snapshot_text(late | {"orca": early["orca"]}))
    assert set(map(bytes, again.messages())) == {old.field(0, param) for param in PARAMS}
