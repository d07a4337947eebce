"""A catalog, a machine or a whole site comes back from an older copy."""

import shutil

import pytest

import cubelake
from cubelake.config import save_config
from cubelake.node.journal import Journal
from tests.lake import Simulation, eventually, is_mended

RUN = Simulation()
ONE, TWO, THREE = (f"kestrel-node-{n}" for n in (1, 2, 3))


def start_without(cluster, node):
    cluster.start(*[name for name in cluster.names() if name != node], wait=False)


def holders(lake):
    return set(lake.status()["catalog"]["log_holders"])


def copy_aside(cluster):
    cluster.down()
    shutil.copytree(cluster.folder / "data", cluster.folder / "copy")


def restore(cluster, *names):
    cluster.down()
    for name in names or [path.name for path in (cluster.folder / "copy").iterdir()]:
        shutil.rmtree(cluster.folder / "data" / name)
        shutil.copytree(cluster.folder / "copy" / name, cluster.folder / "data" / name)


def refusal(cluster):
    """A gateway that has served before still gives its status, with the reason in it."""
    try:
        catalog = cluster.call("GET", "/v1/status")["catalog"]
    except cubelake.Unavailable as error:
        return str(error)
    assert not catalog["available"]
    return catalog["trouble"]


def test_a_restored_machine_waits_for_the_node_that_knows_more(make_cluster):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)), stream="run")
    copy_aside(cluster)
    start_without(cluster, THREE)  # Nothing tells this start from the one after the restore.
    eventually(lambda: f"waits for {THREE}" in refusal(cluster))
    cluster.up()
    cluster.kill(THREE)
    lake.ingest(RUN.steps([2, 3]), stream="run")
    restore(cluster, ONE, "kestrel-catalog")
    start_without(cluster, TWO)
    eventually(lambda: f"waits for {TWO}" in (said := refusal(cluster)) and "restored" in said)
    cluster.start(TWO)
    RUN.check_readable(lake, range(4))
    assert lake.ingest(RUN.steps([4]), stream="run").steps[0].sequence == 5


@pytest.mark.parametrize(
    "catalog",
    ["embedded", "etcd", "etcd under a paused gateway", "embedded under a paused gateway"],
)
def test_a_snapshot_that_keeps_inodes_is_not_believed_while_a_node_is_silent(make_cluster, catalog):
    cluster = make_cluster(catalog=catalog.split()[0], gateways=2, settings={"repair_after": 1})
    lake, data = cluster.connect(), cluster.folder / "data"
    lake.ingest(RUN.steps(range(2)), stream="run")
    eventually(lambda: is_mended(lake))
    asleep = ["kestrel-gateway-1"] if "paused" in catalog else []
    awake = [name for name in cluster.names() if name not in asleep]
    cluster.pause(*asleep)
    cluster.kill(*awake)
    members = cluster.names(role="catalog")
    for name in members:
        shutil.copytree(cluster.data(name), cluster.folder / "copy" / name)
    folders = cluster.data(ONE), data / "kestrel-catalog"
    snapshot = {path: path.read_bytes() for one in folders for path in one.rglob("*.sqlite*")}
    behind = {path: path.read_bytes() for path in cluster.data(THREE).rglob("*.sqlite*")}
    cluster.start(*awake)
    cluster.kill(THREE)
    lake.ingest(RUN.steps([2, 3]), stream="run")
    cluster.kill(*awake)
    for name in members:
        shutil.rmtree(cluster.data(name))
        shutil.copytree(cluster.folder / "copy" / name, cluster.data(name))
    for path, content in (snapshot | behind).items():
        path.write_bytes(content)
    for node in ONE, THREE:  # As after a rollback by the file system, nothing shows as a copy.
        journal = Journal(next(cluster.data(node).glob("v*/journal.sqlite")).parent)
        journal.restored = False
        journal._stamp()
        journal._database.close()
    cluster.start(*(name for name in awake if name != TWO), wait=False)
    cluster.resume(*asleep)
    eventually(lambda: f"waits for {TWO}" in (said := refusal(cluster)) and "snapshot" in said)
    cluster.start(TWO)
    RUN.check_readable(lake, range(4))
    assert lake.ingest(RUN.steps([4]), stream="run").steps[0].sequence == 5


def test_an_etcd_that_has_kept_running_is_believed_whichever_nodes_are_silent(make_cluster):
    """The nodes alone leave doubt: one is dead and cannot be replaced, and one has restarted."""
    cluster = make_cluster(catalog="etcd", gateways=1)
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]), stream="run")
    members = cluster.names(role="catalog")
    logs = [cluster.folder / "logs" / f"{name}.log" for name in members]
    eventually(lambda: all("confirmed" in log.read_text() for log in logs))
    cluster.kill(THREE, members[2], ONE, "kestrel-gateway-1")
    cluster.start(ONE, "kestrel-gateway-1")
    assert lake.ingest(RUN.steps([1]), stream="run").steps[0].sequence == 2
    RUN.check_readable(lake, range(2))


def test_a_site_that_is_never_restored_rebuilds_without_nodes_that_are_long_gone(make_cluster):
    cluster = make_cluster(nodes=5, settings={"repair_after": 1, "never_restored": True})
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]), stream="run")
    cluster.kill(ONE, TWO)
    eventually(lambda: not {ONE, TWO} & holders(lake))
    eventually(lambda: lake.status()["missing_copies"] == 0)
    for day, loses_catalog in (1, False), (2, True):
        cluster.kill(*cluster.names())
        if loses_catalog:
            shutil.rmtree(cluster.folder / "data" / "kestrel-catalog")
        cluster.start(*[name for name in cluster.names() if name not in (ONE, TWO)])
        assert lake.ingest(RUN.steps([day]), stream="run").steps[0].sequence == day + 1
    RUN.check_readable(lake, range(3))
    cluster.start(ONE, TWO)
    eventually(lambda: {ONE, TWO} <= holders(lake))


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_a_site_that_is_never_restored_starts_with_its_holders_alone(
    make_cluster, run_cli, catalog
):
    cluster = make_cluster(catalog=catalog, nodes=6, gateways=1, settings={"never_restored": True})
    lake, nodes = cluster.connect(), cluster.names(role="node")
    lake.ingest(RUN.steps([0]), stream="run")
    eventually(lambda: holders(lake) == set(nodes[:5]))
    cluster.kill(*cluster.names())
    cluster.start(*(name for name in cluster.names() if name != nodes[5]))
    assert lake.ingest(RUN.steps([1]), stream="run").steps[0].sequence == 2

    cluster.start(nodes[5])
    config = cluster.config
    config.sites["kestrel"].log = nodes[3:]
    save_config(config, cluster.config_path)
    cluster.reload()
    eventually(lambda: holders(lake) == set(nodes[3:]) and is_mended(lake))
    assert f"log:     {', '.join(nodes[3:])}\n" in run_cli("status", cluster).stdout
    cluster.kill(*cluster.names())
    for store in (cluster.folder / "data").glob("kestrel-catalog*"):
        shutil.rmtree(store)
    cluster.start(*(name for name in cluster.names() if name != ONE))
    assert lake.ingest(RUN.steps([2]), stream="run").steps[0].sequence == 3
    RUN.check_readable(lake, range(3))


def test_a_catalog_that_was_restored_with_every_holder_waits_for_the_other_disks(make_cluster):
    cluster = make_cluster(nodes=6, gateways=1)
    lake, nodes = cluster.connect(), cluster.names(role="node")
    lake.ingest(RUN.steps([0]), stream="run")
    eventually(lambda: holders(lake) == set(nodes[:5]) and is_mended(lake))
    cluster.pause(*cluster.names())
    folders = cluster.folder / "data" / "kestrel-catalog", *map(cluster.data, nodes[:5])
    snapshot = {path: path.read_bytes() for one in folders for path in one.rglob("*.sqlite*")}
    cluster.resume(*cluster.names())
    lake.ingest(RUN.steps([1]), stream="run")
    cluster.kill(*cluster.names())
    for path, content in snapshot.items():
        path.write_bytes(content)
    start_without(cluster, nodes[5])
    eventually(lambda: f"waits for {nodes[5]}, which" in refusal(cluster))
    cluster.start(*cluster.names())
    assert lake.ingest(RUN.steps([2]), stream="run").steps[0].sequence == 3
    RUN.check_readable(lake, range(3))


def test_fields_whose_every_copy_was_set_back_with_the_log_are_listed_as_missing(make_cluster):
    cluster = make_cluster(nodes=7, gateways=1)
    lake, nodes = cluster.connect(), cluster.names(role="node")
    runs = [Simulation(f"{number:04}") for number in range(2, 26)]
    lake.ingest(RUN.steps([0]))
    eventually(lambda: holders(lake) == set(nodes[:5]) and is_mended(lake))
    cluster.pause(*cluster.names())
    folders = cluster.folder / "data" / "kestrel-catalog", *map(cluster.data, nodes[:5])
    snapshot = {path: path.read_bytes() for one in folders for path in one.rglob("*.sqlite*")}
    cluster.resume(*cluster.names())
    for run in runs:
        lake.ingest(run.steps([1, 2]))
    cluster.kill(*cluster.names())
    for path, content in snapshot.items():
        path.write_bytes(content)
    for node in nodes[:5]:
        for path in cluster.data(node).glob("v*/volumes/*"):
            path.unlink()
    cluster.up()
    request = RUN.request([1, 2]) | {"expver": [run.expver for run in runs]}
    got = lake.download(request, cluster.folder / "out.grib", partial=True)
    content = got.path.read_bytes()
    absent = {run.expver for run in runs if run.field(1) not in content}
    assert absent <= {name for gap in got.missing for name in gap.key["expver"].split("/")}
    assert got.fields + sum(gap.count for gap in got.missing) == 4 * len(runs)


def test_a_site_that_is_never_restored_starts_without_a_holder_and_a_member(make_cluster):
    cluster = make_cluster(catalog="etcd", gateways=1, settings={"never_restored": True})
    lake, dead = cluster.connect(), [ONE, cluster.names(role="catalog")[0]]
    lake.ingest(RUN.steps([0]), stream="run")
    cluster.kill(*cluster.names())
    cluster.start(*(name for name in cluster.names() if name not in dead))
    assert lake.ingest(RUN.steps([1]), stream="run").steps[0].sequence == 2
    cluster.start(*dead)
    eventually(lambda: is_mended(lake))
    RUN.check_readable(lake, range(2))


def test_subscribers_and_a_returning_disk_notice_that_the_site_was_restored(make_cluster):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)), stream="run")
    copy_aside(cluster)
    cluster.up()
    for day in (2, 3):
        lake.ingest(RUN.steps([day]), stream="run")
    follower = lake.subscribe("run")
    assert [next(follower).sequence for _ in range(4)] == [1, 2, 3, 4]
    cluster.down()
    later_disk = shutil.copytree(cluster.data(THREE), cluster.folder / "later")

    restore(cluster)
    cluster.up()
    with pytest.raises(cubelake.Conflict, match="past the head"):
        next(lake.subscribe("run", after=4))
    lake.ingest(RUN.steps(range(10, 15)), stream="run")
    with pytest.raises(cubelake.Conflict, match="restored from an older copy since"):
        next(follower)

    cluster.kill(THREE)
    shutil.rmtree(cluster.data(THREE))
    later_disk.rename(cluster.data(THREE))
    cluster.start(THREE, wait=False)
    eventually(lambda: "another history" in (lake.status()["nodes"][2]["trouble"] or ""))
    RUN.check_readable(lake, [0, 1, *range(10, 15)])


def restart_without_room_for(cluster, name):
    """SQLite cannot make that file, as on a full disk. Returns what stands in its way."""
    with cluster.connect() as lake:
        lake.ingest(RUN.steps([0]))
    cluster.down()
    paths = [cluster.data(node) / "v1" / name for node in cluster.names(role="node")]
    for path in paths:
        path.unlink(missing_ok=True)
        path.symlink_to("nowhere/file")
    cluster.start(*cluster.names(), wait=False)
    return paths


def test_a_site_that_restarts_on_full_disks_serves_reads(make_cluster):
    restart_without_room_for(cluster := make_cluster(), "journal.sqlite-shm")
    RUN.check_readable(cluster.connect(), [0])


def test_a_site_without_room_for_an_empty_file_asks_for_room_and_not_for_empty_nodes(make_cluster):
    paths = restart_without_room_for(cluster := make_cluster(), "journal.sqlite-wal")
    advice = eventually(lambda: "make room" in (why := refusal(cluster)) and why, timeout=30)
    assert "empty folder" not in advice
    for path in paths:
        path.unlink()
    RUN.check_readable(cluster.connect(), [0])
