"""How far restarts and reinstatements reach between sites."""

import contextlib
import time

import pytest

import cubelake
from cubelake.gateway.runs.access import is_owner, owners_of
from cubelake.runs.record import RunName, RunRecord, merge
from cubelake.security.tokens import Identity
from tests.lake import Simulation, eventually


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    shape = {"sites": ["orca", "lynx"], "nodes": 1, "copies": 1}
    lake = make_module_cluster(**shape, settings={"silence": 10, "site_deadline": 30}).connect()
    eventually(lambda: all(link["up"] for link in lake.status()["links"]))
    return lake


def writer_of(lake, subject, site, role="write"):
    return lake.with_token(lake.issue_token(subject, role, site)["token"])


def test_a_restart_hides_nothing_at_a_site_that_its_token_may_not_write(lake):
    run, other = Simulation("r001"), Simulation("r001", seed=1)
    writer_of(lake, "model", "lynx").ingest(run.steps([0, 1]), "lynx")
    stranger = writer_of(lake, "stranger", "orca")
    stranger.ingest(run.steps([2]), "orca")
    for hide in (
        lambda: other.restart(stranger, 0, 2, "orca"),
        lambda: stranger.ingest(other.steps([0]), "orca", attempt=2),
        lambda: stranger.ingest(other.steps([1]), "orca", replace=True),
        lambda: stranger.withdraw(run.request([2]), "not its own"),
    ):
        with pytest.raises(cubelake.Forbidden, match="belongs to model"):
            hide()
    run.check_readable(lake, range(3))


def test_a_sites_admin_hides_nothing_at_another_site_but_frees_its_own_copy(lake):
    run, admin = Simulation("r010"), writer_of(lake, "operator", "orca", "admin")
    writer_of(lake, "model", "lynx").ingest(run.steps([0, 1]), "lynx", expires="1y")
    with pytest.raises(cubelake.Forbidden, match="belongs to model"):
        run.restart(admin, 0, 2, "orca")
    admin.copy(run.request([0]), "orca")
    with pytest.raises(cubelake.Forbidden, match="belongs to model"):
        admin.withdraw({"expver": run.expver}, "not its own")
    admin.release(run.request([0]), site="orca")
    run.check_readable(lake, [0, 1])


def test_a_stranger_may_repeat_a_runs_schedule_but_not_change_it(lake):
    run, stranger = Simulation("r011"), writer_of(lake, "stranger", "orca")
    writer_of(lake, "model", "lynx").ingest(run.steps([0, 1, 3]), "lynx", schedule="1d")
    stranger.ingest(run.steps([4]), "orca", schedule="1d")
    for declare in (
        lambda: stranger.declare({"expver": run.expver}, "irregular"),
        lambda: stranger.ingest(run.steps([5]), "orca", schedule="irregular"),
    ):
        with pytest.raises(cubelake.Forbidden, match="belongs to model"):
            declare()
    assert not lake.download(run.request([5]), partial=True)
    with pytest.raises(cubelake.Incomplete):
        lake.download(run.request([]) | {"date": "all"})


def test_a_second_writer_at_the_runs_only_site_corrects_its_variable(lake):
    run, fixed = Simulation("r009"), Simulation("r009", seed=1)
    writer_of(lake, "model", "lynx").ingest(run.steps([0], ["2t"]), "lynx")
    second = writer_of(lake, "post-processor", "lynx")
    second.ingest(run.steps([0], ["msl"]), "lynx")
    second.ingest(fixed.steps([0], ["msl"]), "lynx", replace=True)
    found = set(map(bytes, lake.download(run.request([0])).messages()))
    assert found == {run.field(0, "2t"), fixed.field(0, "msl")}


def test_a_job_moves_and_corrects_its_copies_with_a_token_for_one_site(lake):
    old, new, fixed = (Simulation("r003", seed=seed) for seed in range(3))
    orca, lynx = (writer_of(lake, "model", site) for site in ("orca", "lynx"))
    lynx.ingest(old.steps([0, 1]), "lynx")
    new.rerun(orca, [0], 1, "orca")
    assert not lake.download(old.request([1]), partial=True)
    lynx.copy({"expver": old.expver}, "lynx")
    orca.ingest(fixed.steps([0]), "orca", replace=True)
    fixed.check_readable(lake, [0])


def test_behind_a_cut_the_owner_restarts_a_run_and_a_stranger_does_not(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    eventually(lambda: all(link["up"] for link in lynx.status()["links"]))
    run, new = Simulation("r004"), Simulation("r004", seed=1)
    stranger, moved = (writer_of(orca, subject, "orca") for subject in ("stranger", "model"))
    writer_of(lynx, "model", "lynx").ingest(run.steps([0, 1]))
    cluster.links.cut("orca", "lynx")
    with pytest.raises(cubelake.Forbidden):
        new.restart(stranger, 0, 2, "orca")
    with pytest.raises(cubelake.Forbidden):
        stranger.ingest(new.steps([0]), attempt=2)
    new.rerun(moved, [1], 2, "orca")
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not orca.download(run.request([0, 1]), partial=True).partial)
    run.check_readable(orca, [0])
    new.check_readable(orca, [1])


def begun_on_both_sides_of_a_cut(make_cluster, run):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    brief = cubelake.Timeouts(retry=3)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx", timeouts=brief)
    ana, bo = writer_of(orca, "ana", "orca"), writer_of(lynx, "bo", "lynx")
    cluster.links.cut("orca", "lynx")
    ana.ingest(run.steps([0, 1]))
    bo.ingest(run.steps([2]))

    def heal():
        cluster.links.heal("orca", "lynx")
        eventually(lambda: all(one["up"] for at in (orca, lynx) for one in at.status()["links"]))

    return orca, ana, bo, heal


def test_neither_of_two_writers_who_began_a_run_apart_hides_the_others_steps(make_cluster):
    admin, ana, bo, heal = begun_on_both_sides_of_a_cut(make_cluster, run := Simulation())
    with pytest.raises(cubelake.Unavailable, match="orca has been silent since"):
        run.restart(bo, 0, 2)
    heal()
    for writer in bo, ana:
        with pytest.raises(cubelake.Forbidden, match="ana and bo, who began it apart"):
            run.restart(writer, 0, 2)
    run.check_readable(ana, range(3))
    run.restart(admin, 2, 2)
    assert len(ana.download(run.request(range(3)), partial=True).messages()) == 4


def test_a_run_that_began_behind_a_cut_is_restarted_behind_a_later_one(make_cluster):
    cluster, run = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1), Simulation()
    ana = writer_of(cluster.connect("orca", timeouts=cubelake.Timeouts(retry=3)), "ana", "orca")
    cluster.links.cut("orca", "lynx")
    ana.ingest(run.steps([0, 1]))

    def restart_after_a_while_in_touch():
        cluster.links.heal("orca", "lynx")
        time.sleep(3)
        cluster.links.cut("orca", "lynx")
        with contextlib.suppress(cubelake.Unavailable):
            return run.restart(ana, 1, 2)

    assert eventually(restart_after_a_while_in_touch).unasked == ["lynx"]


def test_a_run_with_no_recorded_writer_belongs_to_the_writers_of_its_sites():
    record = RunRecord(RunName("older"), frozenset(["lynx"]))
    at_lynx, at_orca = (Identity("ana", "write", site, "", 0.0) for site in ("lynx", "orca"))
    copied = merge(record, RunRecord(record.run, frozenset(["orca"]), writers=owners_of(record)))
    assert all(is_owner(one, at_lynx) and not is_owner(one, at_orca) for one in (record, copied))


def test_reinstating_at_one_site_brings_back_no_version_that_another_has_replaced(lake):
    bad, good = Simulation("r002"), Simulation("r002", seed=1)
    lake.ingest(bad.steps([0]), "orca")
    lake.withdraw(bad.request([0]), "wrong")
    lake.ingest(good.steps([0]), "lynx")
    lake.withdraw(good.request([0]), "for now")
    with contextlib.suppress(cubelake.NotFound, cubelake.Conflict):
        lake.reinstate(bad.request([0]), site="orca")
    assert bad.field(0) not in bytes(lake.download(bad.request([0]), partial=True))
