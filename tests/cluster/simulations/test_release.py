"""`release` frees one site's copy, and `withdraw` acts on all, through real sites."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from cubelake.client.net.connection import Timeouts
from cubelake.errors import BadRequest, Conflict, Forbidden, Incomplete, NotFound, Unavailable
from tests.cluster.failures.test_loss import delete, flip_a_byte
from tests.cluster.failures.test_lost_copies import lose, missing_at_lynx
from tests.lake import COPIES, Simulation, eventually, volume_files

DAY = 86400


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    sites = "orca", "lynx", "kestrel"
    return make_module_cluster(sites=sites, nodes=1, copies=1, settings=COPIES)


@pytest.fixture
def lake(cluster):
    return cluster.connect("orca")


def copied(lake, expver, days=range(3)):
    """Saves a run at Orca for a year, and copies it to Lynx for a week."""
    run, selector = Simulation(expver), {"expver": expver}
    lake.ingest(run.steps(days), expires="1y")
    lake.copy(selector, "lynx", "7d")
    return run, selector


def lacking(lake, request):
    return {(one.reason, one.note) for one in lake.download(request, partial=True).missing}


def test_a_move_frees_the_source_and_keeps_the_run_whole_for_as_long(cluster, lake, run_cli):
    run, selector = copied(lake, "r001")
    snapshot = lake.download(run.request(range(3), site="orca")).snapshot
    assert lake.release(selector, "orca", dry_run=True).fields == 6
    assert not lacking(lake, run.request(range(3), site="orca"))

    done = lake.release(run.request([1]), site="orca")
    assert (done.steps, done.fields, done.kept_at) == (1, 2, ["lynx"])
    assert not lacking(lake, run.request([]) | {"date": "all"})
    assert lacking(lake, run.request([1], site="orca")) == {("expired", "released at orca")}

    told = run_cli("release", cluster, "expver=r001", "--site", "orca").stdout
    assert "Released 4 fields in 2 steps" in told and "kept at lynx" in told
    assert lake.release(selector, "orca").fields == 0
    run.check_readable(lake, range(3))
    with pytest.raises(Conflict, match="nothing shortens"):
        lake.extend(selector, "300d")

    def is_freed():
        try:
            files = volume_files(cluster, "orca-node-1")
            return not any(run.field(2) in path.read_bytes() for path in files)
        except FileNotFoundError:
            return False

    eventually(is_freed)
    with pytest.raises(Incomplete):
        lake.download(run.request([], site="orca") | {"date": "all"}, as_of=snapshot)
    assert lake.copy(selector, "orca").fields == 6
    assert lake.release(selector, "lynx").kept_at == ["orca"]
    lake.withdraw(run.request([2]), "wrong")
    assert lacking(lake, run.request(range(3))) == {("withdrawn", "wrong")}


def test_nothing_is_released_unless_every_field_has_another_copy(lake):
    run, selector = Simulation("r002"), {"expver": "r002"}
    lake.ingest(run.steps(range(3)))
    lake.copy(run.request(range(2)), "lynx")
    lake.copy(run.request([2], ["2t"]), "lynx")
    with pytest.raises(Conflict, match=r"date=19900103.*Use `copy` first"):
        lake.release(selector, "orca")
    assert not lacking(lake, run.request(range(3), site="orca"))
    with pytest.raises(NotFound):
        lake.release(selector, "kestrel")
    lake.ingest(run.field(2, "msl"), "kestrel")
    assert lake.release(selector, "orca").kept_at == ["kestrel", "lynx"]
    run.check_readable(lake, range(3))


def test_a_damaged_copy_is_not_relied_on_and_a_lost_one_can_be_released(cluster, lake):
    run, selector = copied(lake, "r003", [0])
    lose(cluster, run, lambda data: flip_a_byte(data, run.field(0)))
    eventually(lambda: not lacking(lake, run.request([0], ["msl"], site="lynx")))
    with pytest.raises(Conflict, match="sound copy"):
        lake.release(selector, "orca")
    lose(cluster, SimpleNamespace(field=lambda day: run.field(day, "msl")), delete)
    eventually(lambda: missing_at_lynx(lake, run) == ["lost"])
    assert lake.release(selector, "lynx").fields == 2
    run.check_readable(lake, [0])


def test_of_two_releases_that_race_one_fails(cluster, lake):
    def release(selector, site):
        try:
            return cluster.connect(site).release(selector, site).fields
        except Conflict:
            return 0

    runs = [copied(lake, f"r10{number}") for number in range(3)]
    cluster.links.set("orca", "lynx", delay=0.02)
    try:
        with ThreadPoolExecutor() as pool:
            for run, selector in runs:
                assert sorted(pool.map(release, [selector] * 2, ["orca", "lynx"])) == [0, 6]
                run.check_readable(lake, range(3))
    finally:
        cluster.links.set("orca", "lynx", delay=0)


def test_a_withdrawn_field_keeps_its_step_at_the_site_that_releases_the_rest(lake):
    run = Simulation("r004")
    lake.ingest(run.steps([0]), expires="1y")
    lake.withdraw(run.request([0], ["msl"]), "in doubt")
    lake.copy({"expver": "r004"}, "lynx")
    assert lake.release({"expver": "r004"}, "orca").fields == 1
    assert lake.reinstate({"expver": "r004"}).steps == 1
    run.check_readable(lake, [0])
    assert lake.ingest(run.field(0, "msl"), expires="1d").steps[0].expires > time.time() + 300 * DAY


def test_a_token_for_one_site_extends_no_other_s_copy(cluster, lake):
    writer = cluster.connect("orca", token=lake.issue_token("mo", "write", "orca")["token"])
    run, selector = Simulation("r005"), {"expver": "r005"}
    writer.ingest(run.steps([0]), expires="30d")
    lake.copy(selector, "lynx", "7d")
    for site in "orca", "lynx":
        with pytest.raises(Forbidden):
            writer.release(selector, site)
    lake.extend(selector, "60d", site="lynx")
    stranger = cluster.connect("orca", token=lake.issue_token("other", "write", "orca")["token"])
    with pytest.raises(Forbidden, match="belongs to mo"):
        stranger.release(selector, "orca")
    assert writer.release(selector, "orca").fields == 2


def test_withdrawing_at_one_site_is_refused_unless_it_chooses_a_rival(lake):
    run, selector = copied(lake, "r006")
    lake.ingest(run.steps([3]))
    for request in selector, run.request([3]):
        with pytest.raises(BadRequest, match="use `release`"):
            lake.withdraw(request, "moved", site="orca", free=True)
    with pytest.raises(BadRequest, match="use `release`"):
        lake.withdraw(selector | {"site": "orca"}, "moved")
    assert not lacking(lake, run.request(range(4), site="orca"))
    lake.withdraw(selector, "wrong")
    with pytest.raises(BadRequest, match="would come back at lynx too"):
        lake.reinstate(selector, site="orca")


def test_a_name_withdraws_the_copies_that_have_another(lake):
    run = Simulation("r007")
    lake.ingest(run.steps([0]), stream="r007-first")
    lake.ingest(run.steps([0, 1]), "lynx", stream="r007-second")
    done = lake.withdraw("r007-first", "wrong")
    assert [(one.site, one.fields) for one in done.hidden] == [("lynx", 2), ("orca", 2)]
    assert lacking(lake, run.request([0])) == {("withdrawn", "wrong")}
    run.check_readable(lake, [1])


def test_rivals_are_chosen_by_site_and_never_released_for_each_other(cluster, lake):
    stray, right = Simulation("r008"), Simulation("r008", seed=1)
    moved, selector = copied(lake, "r009")
    lake.copy(moved.request([0]), "kestrel")
    for site in "orca", "kestrel":
        cluster.links.cut(site, "lynx")
    lake.ingest(stray.steps([0]))
    lake.copy({"expver": "r008", "site": "orca"}, "kestrel")
    cluster.connect("lynx").ingest(right.field(0) + stray.field(0, "msl"))
    with pytest.raises(Unavailable, match="only lynx may have another"):
        cluster.connect("orca", timeouts=Timeouts(retry=0)).release(selector, "orca")
    assert lake.release(moved.request([0]), "orca").kept_at == ["kestrel"]
    for site in "orca", "kestrel":
        cluster.links.heal(site, "lynx")
    eventually(lambda: not lacking(lake, moved.request([0], site="lynx")))

    with pytest.raises(Conflict, match="sound copy"):
        lake.release({"expver": "r008"}, "lynx")
    lake.withdraw({"expver": "r008"}, "both")
    with pytest.raises(Conflict, match="Choose one with `site`"):
        lake.reinstate({"expver": "r008"})
    assert lake.reinstate({"expver": "r008"}, site="lynx").steps == 1
    shown = lake.reinstate({"expver": "r008"}).shown
    assert [(one.site, one.fields) for one in shown] == [("kestrel", 1), ("orca", 1)]
    right.check_readable(lake, [0], ["2t"])
    assert lake.release(stray.request([0], ["msl"]), "lynx").fields == 1


def test_a_released_field_is_not_listed_by_the_reason_of_an_older_version(lake):
    lake.ingest(Simulation("r900", seed=1).steps([0]), attempt=1)
    lake.ingest((run := Simulation("r900")).steps([0]), attempt=2)
    lake.copy({"expver": "r900"}, "lynx", "7d")
    lake.release(run.request([0]), site="orca")
    assert lacking(lake, run.request([0], site="orca")) == {("expired", "released at orca")}


def test_a_release_gives_its_reason_to_no_field_that_its_step_lacked(lake):
    old, run = Simulation("r901", seed=1), Simulation("r901")
    lake.ingest(old.steps([0, 1]), attempt=1)
    lake.restart({"expver": "r901"}, 2)
    lake.ingest(run.steps([0], ["2t"]), attempt=2)
    lake.ingest(run.steps([1]), attempt=2)
    lake.copy({"expver": "r901"}, "lynx", "7d")
    lake.release(run.request([0], ["2t"]), site="orca")
    assert {why for why, _ in lacking(lake, run.request([0], ["msl"], site="orca"))} == {
        "superseded"
    }
