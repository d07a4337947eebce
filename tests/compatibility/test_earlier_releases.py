"""Lakes that the earlier releases' own processes write, before this one opens them."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import cubelake
from checks.upgrade import (
    BOX,
    RELEASES,
    SITES,
    check_run,
    configure,
    field,
    formats_of,
    request,
    running,
    wait_for_the_format,
)
from cubelake.protocol.formats import FORMAT
from tests.lake import eventually
from tests.security.test_restored_sites import wait_until_none_is_new

NEW, OLD = SITES
LAST = max(RELEASES)
AT_ONCE = cubelake.Timeouts(retry=0)


@pytest.fixture(scope="module")
def release():
    def build(stored):
        known = ["git", "cat-file", "-e", RELEASES[stored]]
        if subprocess.run(known, cwd=Path(__file__).parent, capture_output=True).returncode:
            pytest.skip("the release is built from the repository's history, which this copy lacks")
        return running(stored)

    return build


def lake_of(make_cluster, earlier):
    cluster = make_cluster(start=False)
    configure(cluster, earlier, sites=SITES, nodes=3, gateways=1)
    cluster.start(*cluster.names(), env=earlier)
    return cluster


def restart(cluster, names, env=None):
    cluster.stop(*names)
    cluster.start(*names, env=env or {})


@pytest.mark.parametrize("stored", [2, 4, 5, 6])
def test_nothing_is_saved_or_answered_with_a_site_of_another_release(make_cluster, release, stored):
    cluster = lake_of(make_cluster, release(stored))
    cluster.connect(OLD).ingest([field("0001", day) for day in range(3)])
    restart(cluster, cluster.names(NEW))
    lake = cluster.connect(NEW, timeouts=AT_ONCE)

    def refuses():
        try:
            lake.revoke(subject="nobody")
        except cubelake.Unavailable as error:
            return "cannot work beside this one" in str(error)

    eventually(refuses)
    with pytest.raises(cubelake.Unavailable, match="cannot work beside this one"):
        lake.ingest(field("0001", 3))
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request("0001", 3), feature=BOX, reduce="running-2-max")
    restart(cluster, cluster.names(OLD))
    wait_for_the_format(cluster)
    lake = cluster.connect(NEW)
    assert lake.ingest(field("0001", 3)).steps[0].status == "saved"
    check_run(lake, "0001", 4)


def test_a_subscriber_resumes_and_acknowledges_steps_of_the_last_release(make_cluster, release):
    cluster, run = lake_of(make_cluster, release(LAST)), {"expver": "0001"}
    eventually(lambda: formats_of(cluster.connect()) == {LAST})
    cluster.connect(OLD).ingest([field("0001", day) for day in range(3)])
    restart(cluster, cluster.names())
    lake = cluster.connect(NEW)
    assert [event.sequence for event in lake.subscribe(run, after=1, timeout=5)] == [2, 3]
    next(lake.subscribe(run, cursor="maps", timeout=30)).ack()
    assert next(lake.subscribe(run, cursor="maps", timeout=30)).sequence == 2


def test_a_position_of_format_2_resumes(make_cluster, release):
    cluster = lake_of(make_cluster, release(2))
    lake = cluster.connect()
    eventually(lambda: formats_of(lake) == {2})
    lake.ingest([field("0001", day) for day in range(4)])
    events = list(lake.subscribe({"expver": "0001"}, timeout=2))
    restart(cluster, cluster.names())
    wait_for_the_format(cluster)
    later = lake.subscribe({"expver": "0001"}, after=events[1].position, timeout=2)
    assert [event.key["date"] for event in later] == ["19900103", "19900104"]


def test_a_rescue_migrates_what_the_last_release_left(make_cluster, release, run_cli, tmp_path):
    cluster = lake_of(make_cluster, release(LAST))
    lake, (*lost, late) = cluster.connect(NEW), cluster.names(NEW, "node")
    eventually(lambda: formats_of(lake) == {LAST})
    lake.ingest(field("0001", 0))

    cluster.stop(*cluster.names())
    for name in lost:
        shutil.rmtree(cluster.data(name))
    store = Path(cluster.config.sites[NEW].sqlite)
    for path in store.parent.glob(store.name + "*"):
        path.unlink()
    cluster.start(*lost, late)
    (gateway,) = cluster.names(NEW, "gateway")
    run_cli("rescue", cluster.config_path, gateway, "--accept-loss", tmp_path / "found")
    cluster.start(gateway, *cluster.names(OLD))
    assert cluster.connect(NEW).ingest(field("0001", 1)).steps[0].status == "saved"
    assert formats_of(lake) == {FORMAT}
    check_run(lake, "0001", 2)


@pytest.mark.parametrize("stored", [5, 6])
def test_a_backup_from_before_the_upgrade_opens_no_private_run(
    make_cluster, release, tmp_path, stored
):
    cluster = lake_of(make_cluster, release(stored))
    token = cluster.connect(NEW).issue_token("outsider", "read")["token"]
    wait_until_none_is_new(cluster)
    cluster.stop(*cluster.names())
    for folder in (folders := list(cluster.folder.glob(f"data/{NEW}*"))):
        shutil.copytree(folder, tmp_path / folder.name)
    cluster.start(*cluster.names())
    wait_for_the_format(cluster)
    cluster.connect(OLD).ingest(field("0001", 0), project="p1")
    cluster.stop(*cluster.names())
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / folder.name, folder)
    cluster.start(*cluster.names(NEW))
    lake, own = cluster.connect(NEW, timeouts=AT_ONCE), request("0001", 2) | {"site": NEW}
    with pytest.raises(cubelake.Unavailable, match="restored"):
        lake.ingest(field("0001", 1))
    lake.maintenance(NEW, end=True, stopped=[OLD])
    with pytest.raises(cubelake.Unavailable, match="project"):
        lake.ingest(field("0001", 1))
    cluster.start(*cluster.names(OLD))
    (lake := cluster.connect(NEW)).ingest(field("0001", 1))
    assert lake.download(own, partial=True).messages()
    assert not lake.with_token(token).download(own, partial=True).messages()


def test_a_stored_run_with_a_side_streams_name_goes_on_and_stays_private(make_cluster, release):
    cluster, terms = lake_of(make_cluster, release(5)), {"project": "p1"}
    eventually(lambda: formats_of(cluster.connect()) == {5})
    cluster.connect(NEW).ingest(field("0002", 0), stream="ctl.side1", **terms)
    restart(cluster, cluster.names())
    wait_for_the_format(cluster)
    lake = cluster.connect(NEW)
    lake.ingest(field("0001", 0), stream="ctl", **terms)
    lake.ingest(field("0002", 1), stream="ctl.side1", **terms)
    assert lake.publish({"source": "ctl"}).simulations == ["ctl"]
    outsider = lake.with_token(lake.issue_token("outsider", "read")["token"])
    assert outsider.download(request("0001", 1)).messages()
    assert not outsider.download(request("0002", 2), partial=True).messages()


@pytest.mark.parametrize("stored", [4, 5, 6])
def test_an_earlier_client_is_told_to_upgrade_and_changes_nothing(shared_cluster, release, stored):
    script = f"""if True:
        import cubelake, sys
        lake = cubelake.connect({str(shared_cluster.folder)!r})
        for call in lambda: lake.ingest(sys.stdin.buffer.read()), lake.simulations:
            try:
                call()
            except cubelake.BadRequest as error:
                print(error)
    """
    command, env = [sys.executable, "-c", script], os.environ | release(stored)
    said = subprocess.check_output(command, input=field("0001", 0), env=env).decode()
    assert said.count("upgrade it with pip") == 2
    assert not shared_cluster.connect().simulations().simulations


def test_a_site_that_is_half_upgraded_names_the_rest_and_can_go_back(make_cluster, release):
    cluster = lake_of(make_cluster, release(LAST))
    (lake := cluster.connect(NEW, timeouts=AT_ONCE)).ingest(field("0001", 0), NEW)
    (gateway,), nodes = cluster.names(NEW, "gateway"), cluster.names(NEW, "node")

    def refusal():
        with pytest.raises(cubelake.Unavailable) as refused:
            lake.ingest(field("0001", 1), NEW)
        return str(refused.value)

    cluster.stop(gateway)
    cluster.start(gateway, wait=False)
    eventually(lambda: "runs another release" in refusal())
    assert "empty folder" not in refusal()
    cluster.stop(gateway)
    restart(cluster, nodes)
    cluster.start(gateway, env=release(LAST), wait=False)
    said = f"{nodes[0]} runs format {FORMAT}, and was called by a release of another format"
    eventually(lambda: said in cluster.processes.log(nodes[0]).read_text())
    eventually(lambda: "it waits for" in refusal())
    restart(cluster, cluster.names(NEW), release(LAST))
    assert formats_of(lake) == {LAST}
    check_run(cluster.connect(NEW), "0001", 1)
