"""Attempts, corrections and their undoing, through real sites."""

import json
import time

import pytest

import cubelake
from tests.cluster.simulations.test_simulations import changes, date, everything, refusal, send
from tests.lake import BOX, PARAMS, Simulation, eventually


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def versions(expver, count=2):
    return [Simulation(expver, seed=seed) for seed in range(count)]


def impatient_at(cluster, site):
    return cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))


def must_name_its_project():
    return pytest.raises(cubelake.Unavailable, match="Nothing was saved: name the `project`")


def hidden(receipt):
    return [(one.site, one.steps, one.fields, one.first["date"]) for one in receipt.hidden]


@pytest.mark.parametrize(("expver", "site"), [("a001", "orca"), ("a002", "lynx")])
def test_a_higher_attempt_replaces_the_steps_that_it_writes_and_no_others(lake, expver, site):
    first, second = versions(expver)
    lake.ingest(first.steps(range(6)), attempt=1)
    receipt = lake.ingest(second.steps([1, 3]), site, attempt=2)
    assert (receipt.attempt, hidden(receipt)) == (2, [("orca", 2, 4, date(1))])
    told = {event.reason for event in lake.subscribe({"expver": expver}, timeout=0)}
    assert told == {None, f"replaced by attempt 2 at {site}"}
    assert not lake.ingest(second.steps([1, 3]), site, attempt=2).hidden
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        lake.ingest(first.steps([3]), attempt=1)
    with pytest.raises(cubelake.Conflict, match="different bytes"):
        lake.ingest(first.steps([3]), attempt=2)
    assert send(lake, first, 6, attempt=1) == "saved"  # The two jobs run side by side.
    assert send(lake, second, 7, site=site) == "saved"
    with pytest.raises(cubelake.Conflict, match="at least attempt=2"):
        send(lake, first, 7, attempt=1)
    first.check_readable(lake, [0, 2, 4, 5, 6])
    second.check_readable(lake, [1, 3, 7])


def test_the_parts_of_two_attempts_never_form_a_step(lake):
    first, second = versions("a003")

    def part(run, day, number, **terms):
        return send(lake, run, day, [PARAMS[number]], part=number, of=2, **terms)

    assert [part(first, 0, n, attempt=1) for n in (0, 1)] == ["pending", "saved"]
    assert [part(first, day, 0, attempt=1) for day in (1, 2)] == ["pending"] * 2
    assert [part(second, day, 1, attempt=2) for day in (0, 1)] == ["pending"] * 2
    first.check_readable(lake, [0])
    with pytest.raises(cubelake.Conflict, match="of attempt 2"):
        part(first, 1, 1, attempt=1)
    assert [part(second, day, 0, attempt=2) for day in (0, 1)] == ["saved"] * 2
    assert part(second, 1, 0, attempt=2) == "replayed"
    assert [part(second, 2, n, attempt=2) for n in (1, 0)] == ["pending", "saved"]
    second.check_readable(lake, range(3))


@pytest.mark.parametrize(("expver", "site"), [("a007", "orca"), ("a008", "lynx")])
def test_replace_corrects_only_the_fields_that_differ(lake, expver, site):
    run, fixed = versions(expver)
    name = lake.ingest(run.steps(range(3))).steps[0].stream
    before = lake.download(everything(run))
    with pytest.raises(cubelake.Conflict, match="pass `replace`"):
        lake.ingest(fixed.field(1), site)
    receipt = lake.ingest(fixed.field(1) + run.field(2), site, replace=True)
    assert hidden(receipt) == [("orca", 1, 1, date(1))]
    fixed.check_readable(lake, [1], ["2t"])
    run.check_readable(lake, [0, 2])
    run.check_readable(lake, [1], ["msl"])
    assert changes(lake, name)[3:5] == [("withdrawn", 1), ("backfill", 1)]
    assert lake.download(everything(run), as_of=before.snapshot) == before
    assert not lake.ingest(fixed.field(1), site, replace=True).hidden


@pytest.mark.parametrize(("expver", "site"), [("a0c1", "orca"), ("a0c2", "lynx")])
def test_a_corrected_field_that_is_withdrawn_is_missing_once(lake, expver, site):
    run, fixed = versions(expver)
    lake.ingest(run.steps(range(5)))
    lake.ingest(fixed.field(2), site, replace=True)
    lake.withdraw(run.request([1, 2, 3]), "a slip")
    with pytest.raises(cubelake.Incomplete, match=r"^3 fields") as refused:
        lake.download(run.request(range(5), ["2t"]))
    assert [(one.reason, one.count) for one in refused.value.missing] == [("withdrawn", 3)]


def test_a_dry_run_says_what_the_real_one_hides(
    lake, shared_cluster, run_cli, tmp_path, monkeypatch
):
    old, new = versions("a009")
    name = lake.ingest(old.steps(range(4))).steps[0].stream
    lake.ingest(old.steps([4]), "lynx")
    monkeypatch.setattr("cubelake.client.write.ingest.BATCH_FIELDS", 1)
    dry = lake.ingest(new.steps([2, 3, 4]), attempt=3, dry_run=True)
    assert hidden(dry) == [
        (site, 1, 2, date(day)) for day, site in enumerate(["orca", "orca", "lynx"], 2)
    ]
    assert [step.status for step in dry.steps] == ["planned"] * 3
    assert hidden(lake.withdraw(old.request([0]), "a slip", dry_run=True)) == [
        ("orca", 1, 2, date(0))
    ]
    (file := tmp_path / "restart.grib").write_bytes(new.steps([2, 3, 4]))
    command = "ingest", shared_cluster, file, "--site", "orca", "--attempt", 3
    assert f"Would hide 4 fields in 2 steps of {name}" in run_cli(*command, "--dry-run").stdout
    old.check_readable(lake, range(5))
    assert len(changes(lake, name)) == 5
    said = json.loads(run_cli(*command, "--json").stdout)
    assert (said["attempt"], [one["fields"] for one in said["hidden"]]) == (3, [4, 2])


def test_a_withdrawal_can_be_undone(lake, shared_cluster, run_cli):
    run = Simulation("a010")
    name = lake.ingest(run.steps(range(3))).steps[0].stream
    lake.ingest(run.steps([0]), "lynx")
    later = f"expver=a010,date={date(1)}/{date(2)}"
    run_cli("withdraw", shared_cluster, later, "--reason", "moved")
    assert {key["date"] for key in lake.keys({"expver": "a010"})} == {date(0)}
    during = lake.download(everything(run))
    assert lake.reinstate(run.request([1, 2]), dry_run=True).steps == 2
    assert lake.reinstate(run.request([2], ["2t"])).shown[0].fields == 1
    assert refusal(lake, run.request([2])) == {("withdrawn", "moved")}
    assert "Reinstated 3 fields in 2 steps" in run_cli("reinstate", shared_cluster, name).stdout
    assert lake.reinstate(name).steps == 0
    run.check(lake.extract(run.request(range(3), site="orca"), feature=BOX), range(3))
    assert lake.download(everything(run), as_of=during.snapshot) == during
    heard = changes(lake, name)
    assert heard[-5:] == [
        ("withdrawn", 1),
        ("withdrawn", 2),
        ("step", 2),
        ("backfill", 1),
        ("backfill", 2),
    ]


@pytest.mark.parametrize(
    ("expver", "sites"), [("a012", ["orca", "lynx"]), ("a013", ["lynx", "orca"])]
)
def test_reinstating_brings_back_one_version_of_each_key(lake, expver, sites):
    (old, new), (first, second) = versions(expver), sites
    name = lake.ingest(old.steps(range(4)), first).steps[0].stream
    lake.withdraw(name, "wrong forcing")
    lake.ingest(new.steps([1, 2]) + old.steps([3]), second)
    lake.withdraw(new.request([2, 3]), "a slip")
    assert lake.reinstate(old.request([1]), site=first).steps == 0
    shown = {one.site: one.steps for one in lake.reinstate(name).shown}
    assert shown == {first: 1, second: 2}
    old.check_readable(lake, [0, 3])
    new.check_readable(lake, [1, 2])
    assert lake.reinstate(name).steps == 0


def test_a_withdrawal_that_is_held_up_spares_the_step_that_was_saved_since(lake):
    wrong, right = versions("a011")
    lake.ingest(wrong.steps(range(2)))
    order = {"selector": wrong.request([1]), "reason": "wrong forcing"}
    order["as_of"] = lake.call("POST", "/v1/withdrawals", order | {"dry_run": True})["snapshot"]
    lake.call("POST", "/v1/withdrawals", order)
    lake.ingest(right.steps([1]))
    assert lake.call("POST", "/v1/withdrawals", order)["hidden"] == []
    right.check_readable(lake, [1])


def test_free_gives_back_whole_steps_unless_they_are_reinstated_in_time(make_cluster):
    lake, run = make_cluster(settings={"keep_aside": 4.0}).connect(), Simulation()
    expires = lake.ingest(run.steps(range(4)), project="p", expires="9d").steps[0].expires
    use = lake.status()["projects"][0]["bytes"]
    lake.withdraw(run.request([0]), "spin-up")
    lake.withdraw(run.request([3], ["2t"]), "units", free=True)
    assert lake.withdraw(run.request([0, 1, 2]), "spin-up", free=True).free_at < time.time() + 5
    lake.reinstate(run.request([2]))
    eventually(lambda: lake.status()["projects"][0]["bytes"] <= use // 2)
    assert lake.reinstate({"expver": "0001"}).steps == 1
    run.check_readable(lake, [2, 3])
    assert lake.ls().sites[0].streams[0].first_expiry == expires


def test_projects_and_publications_hold_across_a_cut(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    private, published = Simulation("0001"), Simulation("0002")

    def acting(role, site, *projects):
        admin = cluster.connect(site)
        return admin.with_token(admin.issue_token("ana", role, site, projects=projects)["token"])

    orca, lynx = acting("write", "orca", "p1"), acting("write", "lynx", "p1", "p2")
    outsider, member = acting("read", "lynx"), acting("read", "lynx", "p1")

    def days(reader, run):
        keys = reader.keys({"expver": run.expver, "param": "2t"}, partial=True)
        return sorted(int(key["date"]) - 19900101 for key in keys)

    cluster.links.cut("orca", "lynx")
    orca.ingest(private.steps([0, 1]), project="p1")
    orca.publish(orca.ingest(published.steps([0]), project="p1").steps[0].stream, "orca")
    lynx.ingest((rerun := Simulation("0001", seed=1)).steps([1]), attempt=1, project="p1")
    lynx.ingest(published.steps([1]), project="p1")
    assert days(member, private) == [1] and not days(outsider, private)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: days(outsider, published) == [0, 1])
    eventually(lambda: list(member.keys(private.request([1], site="lynx"), partial=True)))
    assert len(list(member.keys(private.request([1], site="orca")))) == 2
    private.restart(lynx, 1, attempt=1)
    eventually(lambda: not list(member.keys(private.request([1], site="orca"), partial=True)))
    rerun.check_readable(member, [1])
    lynx.ingest(private.steps([2]), attempt=1)
    assert days(member, private) == [0, 1, 2] and not days(outsider, private)


def test_steps_that_were_saved_behind_a_cut_keep_other_bytes_out_of_another_site(
    make_cluster,
):
    cluster = make_cluster(sites=["kestrel", "orca", "lynx"])
    (run, rival), admin = versions("0001"), cluster.connect("kestrel")
    member = admin.with_token(admin.issue_token("ana", "write", "kestrel", projects=["p"])["token"])
    writer = admin.with_token(admin.issue_token("bo", "write", "lynx")["token"])
    cluster.links.cut("kestrel", "orca")
    member.ingest(run.steps([0]), project="-")
    with pytest.raises(cubelake.Conflict, match="kestrel holds different bytes"):
        writer.ingest(rival.steps([0]), "lynx")


def test_a_correction_is_refused_while_a_site_that_has_the_run_is_silent(make_cluster):
    cluster, (run, fixed) = make_cluster(sites=["orca", "lynx"]), versions("0001")
    lake = cluster.connect("lynx")
    lake.ingest(run.steps([0]))
    lake.ingest(run.steps([1]), "orca")
    cluster.links.cut("orca", "lynx")
    impatient = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))
    with pytest.raises(cubelake.Unavailable, match="nothing was corrected, since orca"):
        impatient.ingest(fixed.field(1), replace=True)
    cluster.links.heal("orca", "lynx")
    assert not lake.ingest(fixed.field(1), replace=True).unasked
    fixed.check_readable(lake, [1], ["2t"])


def test_a_members_part_of_an_open_run_behind_a_cut_is_followed_with_the_rest(make_cluster):
    cluster, run = make_cluster(sites=["kestrel", "orca", "lynx"]), Simulation()
    admin = cluster.connect("orca")
    issued = admin.issue_token("ana", "write", "kestrel", projects=["p"])
    for other in "orca", "lynx":
        cluster.links.cut("kestrel", other)
    admin.ingest(run.steps([1, 2]), "lynx", project="-")
    admin.with_token(issued["token"]).ingest(run.steps([0]), "kestrel", project="-")
    position = list(admin.subscribe({"expver": "0001", "site": "lynx"}, timeout=0))[-1].position
    cluster.links.heal("kestrel", "orca")
    event = next(admin.subscribe({"expver": "0001"}, after=position, timeout=60))
    assert (event.kind, event.site) == ("backfill", "kestrel")


def test_no_lower_attempt_passes_for_a_members_that_was_saved_behind_a_cut(make_cluster):
    cluster, (low, high) = make_cluster(sites=["kestrel", "orca", "lynx"]), versions("0001")
    admin = cluster.connect("orca")
    member = admin.with_token(admin.issue_token("ana", "write", "orca", projects=["p"])["token"])
    kestrel = cluster.connect("kestrel")
    writer = kestrel.with_token(kestrel.issue_token("bo", "write", "kestrel")["token"])
    cluster.links.cut("orca", "lynx")
    writer.ingest(low.steps([2]), attempt=1)
    member.ingest(high.steps([0]), attempt=3, project="-")
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 3"):
        writer.ingest(low.steps([0]), attempt=1)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not kestrel.download(low.request([0, 2]), partial=True).missing)
    high.check_readable(kestrel, [0])


def test_an_outsider_who_uses_the_same_keys_behind_a_cut_opens_no_step_of_a_member(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca", "lynx"])

    def writer(site, *projects):
        admin = impatient_at(cluster, site) if len(projects) > 1 else cluster.connect(site)
        return admin.with_token(admin.issue_token("ana", "write", site, projects=projects)["token"])

    def days(reader, run):
        keys = reader.keys({"expver": run.expver, "param": "2t", "site": "lynx"}, partial=True)
        return [int(key["date"]) - 19900101 for key in keys]

    owner, member = writer("orca", "p1"), writer("lynx", "p1", "p2")
    outsider, rival, colleague = writer("kestrel"), writer("kestrel", "q"), writer("lynx", "p1")
    runs = before, after, of_rival = [Simulation(expver) for expver in ("0001", "0002", "0003")]
    for other in "kestrel", "lynx":
        cluster.links.cut("orca", other)
    outsider.ingest(before.steps([2]))
    for run in runs:
        owner.ingest(run.steps([0]), project="p1")
        with must_name_its_project():
            member.ingest(run.steps([1]))
    outsider.ingest(after.steps([2]), attempt=1)  # A new attempt is spread before its receipt.
    rival.ingest(of_rival.steps([2]), project="q")
    with pytest.raises(cubelake.Unavailable, match="may be p1's at orca"):
        member.ingest(after.steps([1]), project="p1")
    for other in "kestrel", "lynx":
        cluster.links.heal("orca", other)
    for run in runs:
        colleague.ingest(run.steps([1]), project="p1")
    assert [days(colleague, run) for run in runs] == [[1], [1], [1]]
    assert [days(outsider, run) for run in runs] == [[], [], []]


def test_an_upload_that_names_no_project_never_joins_an_outsiders_run_by_mistake(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca", "lynx"])

    def writer(site, *projects):
        admin = cluster.connect(site)
        return admin.with_token(admin.issue_token("ana", "write", site, projects=projects)["token"])

    def days(reader, run):
        keys = reader.keys({"expver": run.expver, "param": "2t", "site": "lynx"}, partial=True)
        return [int(key["date"]) - 19900101 for key in keys]

    def refusal_of(lake, run):
        with pytest.raises((cubelake.Conflict, cubelake.Unavailable)) as error:
            lake.ingest(run.steps([1]))
        return str(error.value)

    owner, outsider = writer("orca", "p1"), writer("lynx")
    admin = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))
    member = admin.with_token(
        admin.issue_token("a", "write", "lynx", projects=["p1", "p2"])["token"]
    )
    far_outsider = writer("kestrel")
    runs = here, far, unheard = [Simulation(expver) for expver in ("0001", "0002", "0003")]
    member.ingest((own := Simulation("0004")).steps([0]), project="-")
    owner.ingest(Simulation("0005").steps([0]), project="p1")
    for other in "kestrel", "lynx":
        cluster.links.cut("orca", other)
    for run in runs:
        owner.ingest(run.steps([0]), project="p1")
    outsider.ingest(here.steps([2]))
    far_outsider.ingest(far.steps([2]))
    for lake in member, admin:
        assert all("name the `project`" in refusal_of(lake, run) for run in runs)
    member.ingest(own.steps([1]))  # Its own open run goes on.
    assert [days(outsider, run) for run in (*runs, own)] == [[2], [], [], [0, 1]]
    for other in "kestrel", "lynx":
        cluster.links.heal("orca", other)
    eventually(lambda: "open to all and of p1" in refusal_of(member, here))
    for run in far, unheard:
        writer("lynx", "p1", "p2").ingest(run.steps([1]))
        assert days(member, run) == [1]
    assert [days(outsider, run) for run in runs] == [[2], [], []]


def test_the_first_project_waits_for_a_site_that_would_take_its_run_as_open(make_cluster):
    cluster, run, plain = make_cluster(sites=["orca", "lynx"]), Simulation(), Simulation("0002")
    orca, lynx = (cluster.connect(s, timeouts=cubelake.Timeouts(retry=0)) for s in ("orca", "lynx"))
    outsider = lynx.with_token(lynx.issue_token("bo", "read")["token"])
    cluster.links.cut("orca", "lynx")
    lynx.ingest(plain.steps([0]))
    assert list(outsider.keys(plain.request([0]), partial=True))  # The lake has no projects.
    with pytest.raises(cubelake.Unavailable, match="first project"):
        orca.ingest(run.steps([0]), project="p")
    cluster.links.heal("orca", "lynx")
    eventually(lambda: cluster.connect("orca").ingest(Simulation("0003").steps([0]), project="q"))
    cluster.links.cut("orca", "lynx")
    orca.ingest(run.steps([0]), project="p")
    with must_name_its_project():
        lynx.ingest(run.steps([1]))
    assert not list(outsider.keys(run.request([1]), partial=True))


def test_keys_that_a_writer_uses_openly_cannot_pass_to_its_project_behind_a_cut(make_cluster):
    cluster, run = make_cluster(sites=["orca", "lynx"]), Simulation()
    orca, lynx = (cluster.connect(s, timeouts=cubelake.Timeouts(retry=0)) for s in ("orca", "lynx"))
    orca.ingest(Simulation("0002").steps([0]), project="p")
    lynx.ingest(run.steps([0]))
    cluster.links.cut("orca", "lynx")  # before the run's record has followed
    with pytest.raises((cubelake.Unavailable, cubelake.Conflict), match="open"):
        orca.ingest(run.steps([1]), project="p")
    lynx.ingest(run.steps([2]))


def test_an_open_run_does_not_open_a_projects_run_that_shares_its_name(make_cluster):
    cluster, plain, secret = make_cluster(sites=["orca", "lynx"]), Simulation(), Simulation("0002")
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    outsider = lynx.with_token(lynx.issue_token("bo", "read", projects=["q"])["token"])
    member = lynx.with_token(lynx.issue_token("ana", "read", projects=["p"])["token"])
    lynx.ingest((older := Simulation("0003")).steps([0]), stream="open")
    cluster.links.cut("orca", "lynx")
    orca.ingest(secret.steps([0]), project="p")
    impatient = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))
    with must_name_its_project():
        impatient.ingest(older.steps([1]) + secret.steps([1]), stream="open")
    with must_name_its_project():
        impatient.ingest(plain.steps([1]) + secret.steps([1]), stream="both")
    lynx.ingest(plain.steps([1]) + secret.steps([1]), stream="both", project="p")
    cluster.links.heal("orca", "lynx")
    eventually(lambda: list(member.keys(secret.request([1]), partial=True)))
    assert not list(outsider.keys(secret.request([1]), partial=True))
