"""`copy` takes a run from site to site, through real sites."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import cubelake
from cubelake.client.net.connection import Timeouts
from tests.client.test_grid_files import BOX as GRID_BOX
from tests.client.test_grid_files import INSIDE, csv_file, field
from tests.cluster.simulations.test_simulations import changes, date, everything, refusal
from tests.lake import Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def held(lake, run, site):
    keys = lake.keys({"expver": run.expver, "site": site})
    return sorted({int(key["date"]) - 19900101 for key in keys})


def bytes_at(lake, run, site):
    return lake.download(everything(run) | {"site": site})


def test_a_copy_has_the_keys_name_schedule_and_bytes_and_is_made_once(
    lake, shared_cluster, run_cli
):
    run, source, told = Simulation("c001"), Simulation("0001"), []
    terms = {"set": {"expver": "c001"}, "stream": "kept", "schedule": "1d", "expires": "1h"}
    lake.ingest(source.steps([0, 2, 4]), **terms)
    lake.ingest(source.steps([6]), "kestrel", **terms)
    lake.seal("orca")
    done = lake.copy(
        {"expver": "c001"}, to="lynx", expires="1y", progress=lambda *n: told.append(n)
    )
    assert (done.steps, done.fields, done.present, told[-1]) == (4, 8, 0, (8, 8))
    assert (done.simulations, done.sources) == (["kept"], ["kestrel", "orca"])
    copied = lake.download(run.request([0, 2, 4, 6], site="lynx"))
    assert sorted(copied.messages()) == sorted(
        source.field(d, p) for d in (0, 2, 4, 6) for p in ("2t", "msl")
    )
    assert done.bytes == len(copied)
    assert {reason for reason, _ in refusal(lake, everything(run) | {"site": "lynx"})} == {"absent"}
    assert changes(lake, "kept") == [("step", day) for day in (0, 2, 4, 6)]

    said = run_cli("copy", shared_cluster, "kept", "--to", "lynx", "--expires", "2y").stdout
    assert "Copied 0 fields" in said and "had 8 fields already" in said
    (there,) = (
        s
        for site in lake.ls().sites
        for s in site.streams
        if (site.site, s.name) == ("lynx", "kept")
    )
    assert there.first_expiry > time.time() + 700 * 86400


@pytest.mark.parametrize("sources", [{}, {"site": "orca"}])
def test_a_copy_keeps_the_steps_that_were_written_at_its_target_as_long(lake, sources):
    run = Simulation(f"c1{len(sources)}0")
    name = lake.ingest(run.steps([0]), "orca", expires="1h").steps[0].stream
    lake.ingest(run.steps([1]), "lynx", expires="1h")
    lake.copy({"expver": run.expver} | sources, to="lynx", expires="1y")
    (lynx,) = (site for site in lake.ls().sites if site.site == "lynx")
    (there,) = (stream for stream in lynx.streams if stream.name == name)
    assert held(lake, run, "lynx") == [0, 1]
    assert there.first_expiry > time.time() + 300 * 86400


def test_copy_and_ls_show_how_long_each_site_keeps_the_run(lake, shared_cluster, run_cli):
    name = lake.ingest(Simulation("c130").steps([0, 1]), "orca", expires="3d").steps[0].stream
    said = run_cli("copy", shared_cluster, name, "--to", "lynx", "--expires", "90d").stdout
    assert "expires before" in said and "(in 90 days)" in said
    table = run_cli("ls", shared_cluster, "expver=c130").stdout
    for site, days in ("orca", 3), ("lynx", 90):
        (row,) = (line for line in table.splitlines() if f"{site}: 2 steps" in line)
        assert " 4 fields" in row and f"(in {days} days)" in row


def test_a_correction_lasts_as_long_as_the_copy_that_it_hides(lake):
    name = lake.ingest(Simulation("c140").steps([0]), "orca", expires="1h").steps[0].stream
    lake.copy(name, to="lynx", expires="1y")
    fixed = lake.ingest(Simulation("c140", seed=1).steps([0]), "orca", replace=True, expires="1h")
    assert fixed.steps[0].expires > time.time() + 300 * 86400


def test_hidden_fields_stay_behind_and_attempts_go_on_holding_for_both(lake):
    first, second = Simulation("c002"), Simulation("c002", seed=1)
    name = lake.ingest(first.steps(range(6)), attempt=1).steps[0].stream
    second.rerun(lake, [3, 4], attempt=2)
    lake.withdraw(first.request([0]), "wrong")
    heard = changes(lake, name)
    assert lake.copy(name, to="lynx").steps == 4
    assert bytes_at(lake, first, "lynx") == bytes_at(lake, first, "orca")
    assert changes(lake, name) == heard
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        lake.ingest(first.steps([4]), "lynx", attempt=1)
    lake.ingest(first.steps([4]), "kestrel", attempt=3)
    lake.withdraw(first.request([1]), "wrong")
    assert held(lake, first, "lynx") == held(lake, first, "orca") == [2, 3]
    assert changes(lake, name)[len(heard) :] == [("withdrawn", 4), ("step", 4), ("withdrawn", 1)]


def test_a_withdrawal_that_looked_before_the_copy_hides_it_too(lake):
    run = Simulation("c003")
    name = lake.ingest(run.steps(range(4))).steps[0].stream
    selector = run.request([1, 2], ["2t"])
    seen = lake.withdraw(selector, "wrong", dry_run=True).snapshot
    lake.copy(name, to="lynx")
    order = {"selector": selector, "reason": "wrong", "as_of": seen}
    limited = lake.with_token(lake.issue_token("ana", "write", "orca")["token"])
    with pytest.raises(cubelake.Forbidden):
        limited.call("POST", "/v1/withdrawals", order)
    lake.call("POST", "/v1/withdrawals", order)
    assert refusal(lake, selector | {"site": "lynx"}) == {("withdrawn", "wrong")}
    run.check_readable(lake, range(4), ["msl"])
    assert lake.reinstate(selector).sites == ["orca", "lynx"]
    lake.release(name, site="orca")
    assert bytes_at(lake, run, "lynx") == lake.download(everything(run))
    run.check_readable(lake, range(4))


def test_other_bytes_at_the_target_are_a_conflict(make_cluster):
    cluster = make_cluster(sites=("orca", "lynx"))
    lake, run = cluster.connect("orca"), Simulation()
    cluster.links.cut("orca", "lynx")
    lake.ingest(run.steps([0]))
    lake.ingest(Simulation(seed=1).steps([0]), "lynx")
    with pytest.raises(cubelake.Unavailable, match="orca may hold steps to copy"):
        cluster.connect("lynx", timeouts=Timeouts(retry=0)).copy({"expver": "0001"}, to="lynx")
    cluster.links.heal("orca", "lynx")
    with pytest.raises(cubelake.Conflict, match="orca holds other bytes"):
        lake.copy({"expver": "0001"}, to="lynx")


def test_only_a_member_who_may_write_at_the_target_copies_and_the_project_stays(lake):
    def someone(role, site, *projects):
        return lake.with_token(lake.issue_token("ana", role, site, projects=projects)["token"])

    run = Simulation("c004")
    name = lake.ingest(run.steps(range(2)), project="p1").steps[0].stream
    outsider, member = someone("write", "lynx", "p2"), someone("write", "lynx", "p1")
    for barred in someone("read", None, "p1"), someone("write", "orca", "p1"):
        with pytest.raises(cubelake.Forbidden):
            barred.copy(name, to="lynx")
    with pytest.raises(cubelake.NotFound):
        outsider.copy(name, to="lynx")
    lake.set_quota("p1", 1, "lynx")
    with pytest.raises(cubelake.OverQuota):
        member.copy(name, to="lynx")
    lake.set_quota("p1", None, "lynx")
    member.copy(name, to="lynx")
    assert (held(member, run, "lynx"), held(outsider, run, "lynx")) == ([0, 1], [])
    lake.publish(name)
    assert held(outsider, run, "lynx") == [0, 1]
    with pytest.raises(cubelake.Forbidden, match="writers of its project"):
        outsider.copy(name, to="lynx")
    lake.copy(name, to="kestrel")
    assert held(outsider, run, "kestrel") == [0, 1]


def test_a_grid_file_comes_with_its_fields(lake, tmp_path):
    lake.ingest(field(4), set={"case": "copied"}, grid=csv_file(tmp_path))
    lake.copy({"case": "copied"}, to="lynx")
    result = lake.extract({"case": "copied", "site": "lynx", "feature": GRID_BOX})
    assert result.series()[0].index.tolist() == INSIDE.tolist()


def test_a_run_whose_output_grew_denser_has_no_gaps_at_the_target(lake):
    run = Simulation("c005")
    for days in range(0, 12, 2), range(12, 16):
        lake.ingest(run.steps(days))
    lake.declare({"expver": "c005"}, "date=19900101/to/19900112, every=2d")
    whole = lake.download(everything(run))
    lake.copy({"expver": "c005"}, to="lynx")
    assert bytes_at(lake, run, "lynx") == lake.download(everything(run)) == whole


def test_after_the_source_expires_each_step_is_read_and_told_once(make_cluster):
    cluster = make_cluster(SkippingCluster, sites=("orca", "lynx"))
    lake, run = cluster.connect("orca"), Simulation()
    name = lake.ingest(run.steps(range(4)), expires=BRIEF).steps[0].stream
    position = list(lake.subscribe(name, timeout=0))[-1].position
    lake.copy(run.request([1, 2, 3]), to="lynx", expires="1y")
    cluster.expire_brief_steps()
    eventually(lambda: not held(lake, run, "orca"))
    run.check(
        lake.extract(everything(run) | {"feature": {"type": "timeseries", "points": [[1, 1]]}}),
        [1, 2, 3],
    )
    assert not list(lake.subscribe(name, after=position, timeout=0))
    for followed in name, {"expver": "0001"}:
        events = [(e.kind, e.key["date"], e.expired) for e in lake.subscribe(followed, timeout=0)]
        assert events == [("step", date(day), day == 0) for day in range(4)]


def test_it_ends_with_the_same_bytes_despite_a_cut_dead_gateways_and_a_withdrawal(make_cluster):
    """The run has two names, so the copy takes two commits. The faults come between them."""
    cluster = make_cluster(sites=("orca", "lynx"), gateways=2)
    lake, run = cluster.connect("orca"), Simulation(nside=64)
    parts = range(55, 60), range(60, 84)
    for days, stream in zip(parts, ["0-first", None], strict=True):
        name = lake.ingest(run.steps(days), stream=stream).steps[0].stream
    at_lynx = cluster.connect("lynx")
    days, told = [day for own in parts for day in own], []
    cluster.links.set("orca", "lynx", rate=2e6)
    events = lake.subscribe({"expver": run.expver}, timeout=60)
    heard = [next(events).key["date"] for _ in days]
    with ThreadPoolExecutor() as threads:
        copying = threads.submit(lake.copy, name, "lynx", progress=lambda n, _: told.append(n))
        eventually(lambda: held(at_lynx, run, "lynx"))
        lake.withdraw(run.request([83]), "wrong")
        cluster.links.cut("orca", "lynx")
        cluster.kill(cluster.names("lynx", "gateway")[0], cluster.names("orca", "gateway")[0])
        assert not copying.done() and told[-1] < 2 * len(days)
        cluster.links.set("orca", "lynx", rate=0)
        cluster.links.heal("orca", "lynx")
        while not copying.done():
            assert len(lake.download(everything(run), partial=True).lengths) == 2 * len(days) - 2
        copying.result()
        lake.ingest(run.steps([83]))
        later = [next(events) for _ in range(2)]
    assert heard == [*map(date, days)]
    assert [(one.kind, one.key["date"]) for one in later] == [
        ("withdrawn", date(83)),
        ("step", date(83)),
    ]
    assert bytes_at(lake, run, "lynx") == lake.download(run.request(days[:-1], site="orca"))
    run.check_readable(lake, days)


def test_a_copy_of_a_running_job_ends_though_new_steps_keep_coming(lake):
    run = Simulation("c006")
    name = lake.ingest(run.steps([0]), attempt=1).steps[0].stream
    with ThreadPoolExecutor() as threads:
        copying = threads.submit(lake.copy, name, "lynx")
        for day in range(1, 1000):
            lake.ingest(run.steps([day]), attempt=1)
            if ended := copying.done():
                break
    assert ended
    run.check_readable(lake, range(day + 1))
    days = range(copying.result().steps)
    assert bytes_at(lake, run, "lynx") == lake.download(run.request(days, site="orca"))


def told(lake, name, after=None):
    events = list(lake.subscribe(name, after=after, timeout=0))
    return [(one.kind, one.key.get("param")) for one in events], events[
        -1
    ].position if events else after


@pytest.mark.parametrize(
    ("expver", "site"), [("c101", "lynx"), ("c102", "orca"), ("c103", "kestrel")]
)
def test_corrections_of_a_copied_step_are_told_once_and_field_by_field(lake, expver, site):
    versions = [Simulation(expver, seed=seed) for seed in range(4)]
    name = lake.ingest(versions[0].steps([0]), "lynx").steps[0].stream
    lake.copy(name, "kestrel")
    events, position = told(lake, name)
    for version, param, number in zip(
        versions[1:], ["2t", "2t", "msl"], ["167", "167", "151"], strict=True
    ):
        lake.ingest(version.steps([0], [param]), site, replace=True)
        with contextlib.suppress(cubelake.NotFound):  # In the end, only Orca may have any.
            lake.copy(name, "orca")
        news, position = told(lake, name, position)
        assert news == [("withdrawn", number), ("backfill", number)]
        events += news
    late, standing = told(lake, name)[0], set()
    for kind, param in late:
        params = set(param.split("/")) if param else {"167", "151"}
        standing = standing - params if kind == "withdrawn" else standing | params
    assert standing == {"167", "151"} and len(late) <= len(events)


def test_a_run_that_is_moved_by_a_copy_and_a_release_is_told_once(lake):
    name = lake.ingest(Simulation("c104").steps(range(3)), "kestrel").steps[0].stream
    steps, position = told(lake, name)
    lake.copy(name, "lynx")
    lake.release(name, site="kestrel")
    assert (told(lake, name, position)[0], told(lake, name)[0]) == ([], steps)


@pytest.mark.parametrize(("expver", "site"), [("c105", "orca"), ("c106", "lynx")])
def test_a_corrected_step_is_withdrawn_with_all_its_variables(lake, expver, site):
    run, fixed = Simulation(expver), Simulation(expver, seed=1)
    name = lake.ingest(run.steps([0])).steps[0].stream
    lake.ingest(fixed.steps([0], ["2t"]), site, replace=True)
    position = told(lake, name)[1]
    lake.withdraw(name, "wrong")
    withdrawn = sorted(str(param) for _, param in told(lake, name, position)[0])
    assert withdrawn == (["167/151"] if site == "orca" else ["151", "167"])


def test_corrections_that_share_a_stream_at_another_site_name_only_their_fields(lake):
    run, fixed = Simulation("c107"), Simulation("c107", seed=1)
    name = lake.ingest(run.steps(range(2))).steps[0].stream
    lake.ingest(fixed.steps([0], ["2t"]) + fixed.steps([1], ["msl"]), "lynx", replace=True)
    events, position = told(lake, name)
    assert [param for kind, param in events if kind == "backfill"] == ["167", "151"]
    lake.withdraw(run.request([0], ["msl"]), "wrong")
    assert told(lake, name, position)[0] == [("withdrawn", "151")]


@pytest.mark.parametrize(("expver", "site"), [("c120", "orca"), ("c121", "kestrel")])
def test_a_run_that_is_copied_corrected_and_moved_is_told_once(lake, expver, site):
    run = Simulation(expver)
    name = lake.ingest(run.steps(range(2))).steps[0].stream
    lake.copy(name, to="lynx")
    lake.ingest(Simulation(expver, seed=1).field(0, "2t"), site, replace=True)
    for target in "lynx", "kestrel":
        lake.copy(name, to=target)
    lake.release(name, site="orca")
    events = [one for one in lake.subscribe(name, timeout=0) if one.key["date"] == date(0)]
    assert [(one.kind, one.key.get("param")) for one in events] == [
        ("step", "167/151"),
        ("withdrawn", "167"),
        ("backfill", "167"),
    ]
