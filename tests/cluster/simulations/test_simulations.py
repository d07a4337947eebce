"""A simulation is one thing, whatever streams and sites hold it, through restarts and mistakes."""

import itertools
import json
import time
import urllib.request

import pytest
import xarray

import cubelake
from tests.lake import BOX, PARAMS, Simulation, eventually, when
from tests.skipping import BRIEF, SkippingCluster


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def date(day):
    return f"{when(day):%Y%m%d}"


def changes(lake, name, site="orca"):
    events = lake.call("GET", f"/v1/events?site={site}&stream={name}")["events"]
    return [(event["kind"], int(event["key"]["date"]) - 19900101) for event in events]


def refusal(lake, request, **more):
    with pytest.raises(cubelake.Incomplete) as error:
        lake.download(request, **more)
    return {(entry.reason, entry.note) for entry in error.value.missing}


def everything(run):
    return run.request([]) | {"date": "all"}


def test_backfills_and_added_variables_are_listed_announced_and_extended_as_one(lake):
    run = Simulation("s001")
    name = lake.ingest(run.steps([2, 3], ["2t"]), expires="1h").steps[0].stream
    lake.ingest(run.steps([0, 1], ["2t"]), expires="1h")
    lake.ingest(run.steps([3], ["msl"]), expires="2h")
    lake.ingest(run.steps([4], ["2t"]), site="lynx", expires="1h")
    assert changes(lake, name) == [
        ("step", 2),
        ("step", 3),
        *(("backfill", d) for d in (0, 1, 3)),
        ("step", 4),
    ]
    assert lake.ingest(run.steps([3], ["2t"]), expires="1m").steps[0].expires > time.time() + 7000

    def listed():
        return [one for site in lake.ls().sites for one in site.streams if name in one.name]

    assert sorted((one.name, one.steps, one.fields) for one in listed()) == [
        (name, 1, 1),
        (name, 4, 5),
    ]
    assert lake.extend(name, "9d").steps == 5
    assert min(one.first_expiry for one in listed()) > time.time() + 8 * 86400
    assert lake.extend({"expver": "s001", "date": [date(1), date(4)]}, "20d").steps == 2
    with pytest.raises(cubelake.Conflict, match="nothing was extended"):
        lake.extend(name, "1d")


def test_files_are_parts_of_the_same_steps(lake):
    run = Simulation("s002")
    first = lake.ingest(run.steps(range(5), ["2t"]), part=0, of=2, attempt=1)
    assert {step.status for step in first.steps} == {"pending"}
    assert not list(lake.keys({"expver": "s002"}))
    second = lake.ingest(run.steps(range(5), ["msl"]), part=1, of=2, attempt=1)
    assert changes(lake, second.steps[0].stream) == [("step", day) for day in range(5)]
    again = lake.ingest(run.steps(range(5), ["2t"]), part=0, of=2, attempt=1)
    assert {step.status for step in again.steps} == {"replayed"}
    run.check_readable(lake, range(5))


@pytest.mark.parametrize(("expver", "site"), [("s003", "orca"), ("s004", "lynx")])
def test_a_restart_replaces_the_run_and_an_earlier_snapshot_keeps_it(lake, expver, site):
    old, new = Simulation(expver), Simulation(expver, seed=1)
    name = lake.ingest(old.steps(range(6))).steps[0].stream
    before = lake.extract(everything(old), feature=BOX)
    with pytest.raises(cubelake.Conflict, match="restart"):
        lake.ingest(new.steps([3]), site=site)
    new.restart(lake, 3, 1, site)
    for messages in new.steps([3], ["2t"]), new.steps([3], ["msl"]), new.steps([3]):
        lake.ingest(messages, site=site, attempt=1)
    with lake.step(site=site, attempt=1) as step:
        step.put(new.steps([4]))

    old.check_readable(lake, range(3))
    new.check_readable(lake, [3, 4])
    assert len(lake.download(everything(old)).messages()) == 10
    note = f"restarted by attempt 1 at {site}"
    assert refusal(lake, old.request(range(6))) == {("superseded", note)}
    assert changes(lake, name)[6:9] == [("withdrawn", day) for day in (3, 4, 5)]
    for day in 5, 6:
        with pytest.raises(cubelake.Conflict, match="belongs to attempt 1"):
            lake.ingest(old.steps([day]), attempt=0)
    again = lake.extract(everything(old), feature=BOX, as_of=before.snapshot)
    old.check(again, range(6))
    assert again.snapshot == before.snapshot


def test_a_restart_on_another_grid_replaces_the_run_too(lake):
    old, new = Simulation("s009"), Simulation("s009", nside=4)
    lake.ingest(old.steps(range(4)), attempt=1)
    with pytest.raises(cubelake.Conflict, match="call `restart`"):
        lake.ingest(new.steps([2]), "lynx", attempt=2)
    new.rerun(lake, [2], 2, "lynx")
    grids = [key["gridspec"] for key in lake.keys({"expver": "s009", "param": "2t"})]
    assert sorted(grids) == ["h4-nested", "h8-nested", "h8-nested"]


def test_parts_of_a_restart_replace_a_step_together(lake):
    old, new = Simulation("s005"), Simulation("s005", seed=1)
    lake.ingest(old.steps(range(3)))
    lake.ingest(old.steps([1], ["2t"]), part=0, of=2, attempt=1)
    old.check_readable(lake, range(3))
    lake.ingest(new.steps([1], ["msl"]), part=1, of=2, attempt=1)
    assert lake.download(old.request([1], ["2t"])) == old.field(1)
    new.check_readable(lake, [1], ["msl"])
    old.check_readable(lake, [0, 2])


def test_a_withdrawal_reaches_every_site_and_deletes_nothing(
    lake, shared_cluster, run_cli, tmp_path
):
    run, other = Simulation("s006"), Simulation("s007")
    lake.ingest(run.steps(range(3)) + other.steps([2]))
    lake.ingest(run.steps([3, 4]), site="lynx")
    before = lake.extract(everything(run), feature=BOX)
    with pytest.raises(cubelake.BadRequest, match="expver="):
        lake.withdraw({"model": "icon", "date": date(2)}, "too wide")
    for _ in range(2):
        done = lake.withdraw({"expver": "s006", "date": f"{date(2)}/to/{date(3)}"}, "wrong forcing")
        assert (done.steps, sorted(done.sites)) == (2, ["lynx", "orca"])
    run_cli(
        "withdraw", shared_cluster, f"expver=s006,param=msl,date={date(0)}", "--reason", "units"
    )

    assert refusal(lake, run.request(range(5))) == {
        ("withdrawn", "wrong forcing"),
        ("withdrawn", "units"),
    }
    run.check_readable(lake, [0, 1, 4], ["2t"])
    other.check_readable(lake, [2])
    assert lake.simulations(name=done.simulations[0]).fields == 5
    with xarray.open_dataset(before.save(tmp_path / "figure.nc")) as saved:
        request, snapshot = json.loads(saved.attrs["request"]), saved.attrs["snapshot"]
    run.check(lake.extract(request, as_of=snapshot), range(5))
    assert lake.ingest(run.steps([2])).steps[0].status == "saved"
    run_cli("withdraw", shared_cluster, done.simulations[0], "--reason", "all of it")
    assert not list(lake.keys({"expver": "s006"}))


def test_a_snapshot_is_refused_once_its_fields_expire_or_if_it_is_none(make_cluster):
    cluster, run = make_cluster(SkippingCluster, sites=["orca", "lynx"]), Simulation()
    lake = cluster.connect("orca")
    lake.ingest(run.steps([1]))
    lake.ingest(run.steps([0]), expires=BRIEF)
    snapshot = lake.download(everything(run)).snapshot
    cluster.expire_brief_steps()
    eventually(lambda: len(lake.download(everything(run)).messages()) == 2)
    assert refusal(lake, everything(run), as_of=snapshot) == {("expired", "since the snapshot")}
    with pytest.raises(cubelake.BadRequest, match="not the `snapshot`"):
        lake.download(everything(run), as_of="yesterday")
    with pytest.raises(cubelake.Conflict, match="another lake"):
        lake.download(everything(run), as_of="orca:99999999.1")


def test_a_format_without_attributes_has_its_snapshot_in_a_header(lake, shared_cluster):
    run = Simulation("s010")
    lake.ingest(run.steps([0]))

    def ask(**more):
        body = json.dumps({"request": everything(run) | more}).encode()
        headers = {"Authorization": f"Bearer {shared_cluster.token}"}
        url = f"{lake.sites['orca'][0]}/v1/download?format=grib"
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as answer:
            return answer.headers["X-Snapshot"], answer.read()

    first = ask()
    lake.ingest(run.steps([1]))
    assert ask(as_of=first[0]) == first != ask()


def test_rivals_and_restarts_made_during_a_cut_are_known_once_it_heals(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, rival = Simulation("0001"), Simulation("0001", seed=1)
    old, new = Simulation("0002"), Simulation("0002", seed=1)
    orca.ingest(run.steps(range(2)) + old.steps(range(4)))
    key = next(orca.keys(run.request([1], ["2t"])))
    cluster.links.cut("orca", "lynx")
    lynx.ingest(rival.steps([1]))
    new.rerun(lynx, [2], attempt=1)
    cluster.links.heal("orca", "lynx")

    def whole():
        try:
            return orca.download(old.request([], ["2t"]) | {"date": "all"})
        except cubelake.Incomplete:
            return None

    assert eventually(whole) == old.steps([0, 1], ["2t"]) + new.field(2)
    log = cluster.processes.log
    eventually(
        lambda: any("other bytes" in log(f"{s}-gateway-1").read_text() for s in ("orca", "lynx"))
    )
    with pytest.raises(cubelake.Conflict, match="hold different bytes"):
        orca.download(key)
    cluster.links.cut("orca", "lynx")
    for lake in orca, lynx:
        assert refusal(lake, key) == {("unreachable", "it holds other bytes for this step")}
    assert orca.download(key | {"date": date(0)}) == run.field(0)


def test_a_run_that_moves_away_and_back_during_a_cut_keeps_its_last_restart(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    first, second, away, back = (Simulation(seed=seed) for seed in range(4))
    orca.ingest(first.steps(range(2)))
    second.rerun(orca, [1], attempt=1)
    cluster.links.cut("orca", "lynx")
    away.rerun(lynx, [2, 3], attempt=2)
    back.rerun(orca, [2], attempt=3)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not lynx.download(everything(first), partial=True).partial)
    expected = [run.field(day) for day, run in enumerate([first, second, back])]
    assert lynx.download(everything(first) | {"param": "2t"}).messages() == expected
    back.check_readable(lynx, [2])


def test_a_cursor_resumes_after_each_event_of_two_restarts_made_during_one_cut(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    first, away, back = (Simulation(seed=seed) for seed in range(3))
    name = orca.ingest(first.steps(range(3))).steps[0].stream
    cluster.links.cut("orca", "lynx")
    away.rerun(lynx, [1, 2], attempt=1)
    back.rerun(orca, [2], attempt=2)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not lynx.download(everything(first), partial=True).partial)
    heard = []
    for sequence in range(1, 10):
        event = next([orca, lynx][sequence % 2].subscribe(name, cursor="files", timeout=60))
        event.ack()
        assert event.sequence == sequence
        heard.append(f"{event.kind[0]}{int(event.key['date']) - 19900101} {event.site}")
    assert ", ".join(heard) == (
        "s0 orca, s1 orca, s2 orca, w1 orca, w2 orca, s1 lynx, s2 lynx, w2 lynx, s2 orca"
    )


@pytest.mark.parametrize("begins_at", ["lynx", "orca"])
def test_an_answer_across_a_restart_needs_every_site(make_cluster, begins_at):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    old, new = Simulation(), Simulation(seed=1)
    orca.ingest(old.steps([0]), site=begins_at)
    orca.ingest(old.steps([1, 2, 3]))
    key = next(orca.keys(old.request([1], ["2t"])))

    def spelt(*days):
        return key | {"date": [*map(date, days)]}

    orca.ls()
    cluster.links.cut("orca", "lynx")
    new.rerun(lynx, [2, 3], attempt=1)
    assert orca.download(spelt(1, 2, 3)) == old.steps([1, 2, 3], ["2t"])
    for day in 4, 5:
        new.rerun(orca, [day], attempt=day)
    for days in (3, 4), (4, 5):
        ((reason, note),) = refusal(orca, spelt(*days))
        assert reason == "unreachable" and "may have restarted this run" in note
    assert orca.download(spelt(5)) == new.steps([5], ["2t"])
    assert len(orca.download(spelt(3, 4) | {"site": "orca"}).messages()) == 2


def test_a_restarts_files_may_come_in_any_order(lake):
    old, new = Simulation("s011"), Simulation("s011", seed=1)
    lake.ingest(old.steps(range(9)))
    new.restart(lake, 3, attempt=1)
    for days in [5, 6], [3], [7], [4]:
        assert not lake.ingest(new.steps(days), attempt=1).hidden
    new.check_readable(lake, range(3, 8))
    assert len(lake.download(everything(old)).messages()) == 16
    assert new.restart(lake, 2, attempt=2).hidden[0].fields == 12
    assert len(lake.download(everything(old)).messages()) == 4


def send(lake, run, day, params=PARAMS, **terms):
    with lake.step(**terms) as step:
        step.put(run.steps([day], params))
    return step.receipt.steps[0].status


@pytest.mark.parametrize(("expver", "site"), [("s013", "lynx"), ("s015", "orca")])
def test_a_replaced_job_that_is_level_with_the_new_one_is_refused(
    lake, shared_cluster, expver, site
):
    old, new, later_job = (
        Simulation(expver),
        Simulation(expver, seed=1),
        shared_cluster.connect("orca"),
    )
    assert [send(lake, old, day, attempt=1) for day in range(4)] == ["saved"] * 4
    new.rerun(later_job, [3], 2, site)
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        send(lake, old, 4, attempt=1)
    send(later_job, new, 4, attempt=2)
    lake.withdraw(new.request([4]), reason="a slip")
    send(later_job, new, 4, attempt=2)
    send(later_job, new, 5, attempt=2)
    new.check_readable(lake, [3, 4, 5])


@pytest.mark.parametrize("first", [0, 1], ids=["the same part first", "the other first"])
@pytest.mark.parametrize("start", [2, 3], ids=["from further back", "from that step"])
def test_parts_that_a_dead_job_left_make_no_step_with_those_of_its_restart(lake, start, first):
    old, new = (Simulation(f"s1{start}{first}", seed=seed) for seed in (0, 1))
    lake.ingest(old.steps(range(3)))
    for day in 3, 4:
        assert send(lake, old, day, PARAMS[:1], part=0, of=2, attempt=0) == "pending"
    for part, status in (first, "pending"), (1 - first, "saved"):
        for day in range(start, 5):
            terms = {"part": part, "of": 2, "attempt": 1}
            assert send(lake, new, day, [PARAMS[part]], **terms) == status
    new.check_readable(lake, range(start, 5))
    send(lake, new, 5, PARAMS[:1], part=0, of=2, attempt=1)
    with pytest.raises(cubelake.Conflict, match="has replaced this job"):
        send(lake, old, 5, PARAMS[1:], part=1, of=2, attempt=0)


def test_a_restart_in_parts_leaves_a_step_of_one_job_until_it_is_replaced(lake):
    old, new, third = (Simulation("s142", seed=seed) for seed in range(3))

    def part(run, day, number):
        terms = {"attempt": [old, new, third].index(run)}
        return send(lake, run, day, [PARAMS[number]], part=number, of=2, **terms)

    for day, number in itertools.product(range(3), (0, 1)):
        part(old, day, number)
    assert part(new, 1, 0) == "pending"
    old.check_readable(lake, range(3))
    assert [part(new, 1, 1), part(new, 2, 0), part(new, 2, 1)] == ["saved", "pending", "saved"]
    assert [part(third, 1, number) for number in (0, 1)] == ["pending", "saved"]
    third.check_readable(lake, [1])
    new.check_readable(lake, [2])


def test_subscribers_hear_a_step_again_once_its_rival_bytes_are_withdrawn(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, rival = Simulation(), Simulation(seed=1)
    name = orca.ingest(run.steps(range(4))).steps[0].stream
    cluster.links.cut("orca", "lynx")
    lynx.ingest(run.steps([1]) + rival.steps([2]))
    cluster.links.heal("orca", "lynx")

    def is_known():
        with pytest.raises(cubelake.CubelakeError) as refused:
            orca.download(run.request([2]) | {"site": ["orca", "lynx"]})
        return refused.type is cubelake.Conflict

    eventually(is_known)
    heard = list(orca.subscribe(name, timeout=0))
    assert sorted(one.kind for one in heard) == ["backfill"] + ["step"] * 4
    with pytest.raises(cubelake.BadRequest, match="no other site has other bytes"):
        orca.withdraw(run.request([1, 2], site="orca"), reason="the wrong one")
    orca.withdraw(run.request([2], site="orca"), reason="the wrong one")
    gone, event = orca.subscribe(name, after=heard[-1].position, timeout=0)
    assert (gone.kind, gone.site, gone.key) == ("withdrawn", "orca", event.key)
    assert (event.kind, event.site, event.expired) == ("backfill", "lynx", False)
    assert orca.download(event.key | {"param": "2t"}) == rival.field(2)


def test_files_that_restart_a_run_discard_the_parts_that_it_left(lake):
    old, new = Simulation("s014"), Simulation("s014", seed=1)
    lake.ingest(old.steps(range(3)))
    send(lake, old, 3, PARAMS[:1], part=0, of=2, attempt=0)
    new.rerun(lake, [2], attempt=1)
    with pytest.raises(cubelake.Conflict, match="has replaced this job"):
        send(lake, old, 3, PARAMS[1:], part=1, of=2, attempt=0)
    assert send(lake, new, 3, PARAMS[1:], part=1, of=2, attempt=1) == "pending"


def test_two_withdrawals_with_one_reason_are_both_listed(lake):
    run = Simulation("s031")
    lake.ingest(run.steps(range(4)))
    for day in 1, 2:
        lake.withdraw(run.request([day]), reason="wrong")
    missing = lake.download(run.request(range(4), ["2t"]), partial=True).missing
    assert {entry.reason for entry in missing} == {"withdrawn"}
    assert sum(entry.count for entry in missing) == 2
