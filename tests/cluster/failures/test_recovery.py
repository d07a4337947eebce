"""Failures told as stories, against real processes."""

import contextlib
import os
import shutil
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import cubelake
from checks.promises.record import Key
from checks.promises.workload.fields import make_field
from tests.lake import COPIES, Simulation, copy_disk, counter, eventually, is_mended, volume_files

RUN = Simulation(nside=16)
ONE, TWO, THREE, FOUR = (f"kestrel-node-{n}" for n in range(1, 5))
IMPATIENT = cubelake.Timeouts(retry=0)


def alone(cluster, node, days):
    """That this node's copy is whole."""
    others = [name for name in cluster.names(role="node") if name != node]
    cluster.kill(*others)
    RUN.check_readable(cluster.connect(), days)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_node_that_lost_data_misleads_nobody_and_catches_up(make_cluster, tmp_path, disk):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(5)))
    copy_disk(cluster, ONE, tmp_path / "old")
    lake.ingest(RUN.steps(range(5, 10)))
    cluster.kill(ONE)
    shutil.rmtree(cluster.data(ONE))
    if disk == "old":
        shutil.copytree(tmp_path / "old", cluster.data(ONE))
    cluster.start(ONE)
    RUN.check_readable(lake, range(10))
    eventually(lambda: counter(lake, ONE, "repaired_bytes") and is_mended(lake))
    alone(cluster, ONE, range(10))


@pytest.mark.parametrize("suffix", [".data", ".table"])
def test_flipped_bytes_are_found_and_mended(make_cluster, suffix):
    cluster = make_cluster(settings=COPIES | {"scrub_pause": 0.5})
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(10)))
    cluster.kill(ONE)
    path = volume_files(cluster, ONE)[0].with_suffix(suffix)
    stored = bytearray(path.read_bytes())
    for at in range(50, len(stored), len(stored) // 7):
        stored[at] ^= 0x10
    path.write_bytes(stored)
    cluster.start(ONE)
    RUN.check_readable(lake, range(10))
    eventually(lambda: counter(lake, ONE, "repaired_bytes") and is_mended(lake))
    alone(cluster, ONE, range(10))


def test_ingest_carries_on_with_two_copies_but_never_one(make_cluster):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))
    cluster.pause(ONE)
    lake.ingest(RUN.steps([1]))
    cluster.kill(TWO)
    with pytest.raises(cubelake.Unavailable):
        cluster.connect(timeouts=IMPATIENT).ingest(RUN.steps([2]))
    RUN.check_readable(lake, [0, 1])
    cluster.resume(ONE)
    cluster.start(TWO)
    eventually(lambda: counter(lake, ONE, "repaired_bytes") and is_mended(lake))
    alone(cluster, ONE, [0, 1])


@pytest.mark.parametrize("how", ["dead", "drained"])
def test_copies_move_to_a_new_node(make_cluster, how):
    cluster = make_cluster(settings={"sealing": False})  # One shard of 2+2 is no whole copy.
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(10)))
    cluster.up(nodes=4)
    if how == "dead":
        cluster.kill(ONE)
    else:
        lake.drain(ONE)
    eventually(lambda: lake.status()["nodes"][0]["volumes"] == 0 and is_mended(lake))
    if how == "dead":
        cluster.start(ONE)
    eventually(lambda: not volume_files(cluster, ONE))
    alone(cluster, FOUR, range(10))


def forget_catalog(cluster):
    for name in cluster.names(role="catalog"):
        shutil.rmtree(cluster.data(name))
    if sqlite := cluster.config.sites["kestrel"].sqlite:
        for suffix in ("", "-wal", "-shm"):
            (cluster.folder / f"{sqlite}{suffix}").unlink(missing_ok=True)


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_a_lost_catalog_is_rebuilt_from_the_nodes(make_cluster, catalog):
    cluster = make_cluster(catalog=catalog, gateways=2)
    lake = cluster.connect()
    stream = lake.ingest(RUN.steps(range(5)), expires="1h").steps[0].stream
    extended = lake.extend(stream, "9h").expires
    next(lake.subscribe(stream, cursor="reader")).ack()
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    late = [TWO, THREE]
    cluster.start(*(name for name in cluster.names() if name not in late), wait=False)
    with pytest.raises(cubelake.Unavailable):
        RUN.check_readable(cluster.connect(timeouts=cubelake.Timeouts(retry=5)), range(5))
    cluster.up()
    RUN.check_readable(lake, range(5))
    assert lake.ls().sites[0].streams[0].first_expiry == extended
    assert next(lake.subscribe(stream, cursor="reader")).sequence == 2
    assert lake.ingest(RUN.steps([5])).steps[0].sequence == 6


def test_etcd_names_the_member_that_it_waits_for_after_a_power_cut(make_cluster):
    cluster, lost = make_cluster(catalog="etcd", gateways=1), "kestrel-catalog-2"
    lake = cluster.connect(timeouts=IMPATIENT)
    lake.ingest(RUN.steps(range(3)))
    cluster.kill(*cluster.names())
    shutil.rmtree(cluster.data(lost))
    cluster.start(*(name for name in cluster.names() if name != lost), wait=False)

    def names_it():
        with pytest.raises(cubelake.Unavailable) as refusal:
            lake.status()
        return f"waits for {lost}." in str(refusal.value)

    eventually(names_it)
    RUN.check_readable(cluster.up().connect(), range(3))


def test_an_old_copy_of_the_embedded_catalog_hides_nothing(make_cluster, tmp_path):
    cluster = make_cluster()
    lake, sqlite = cluster.connect(), cluster.folder / cluster.config.sites["kestrel"].sqlite
    lake.ingest(RUN.steps([0]))
    cluster.down()
    shutil.copy(sqlite, tmp_path / "old")
    cluster.up()
    lake.ingest(RUN.steps([1]))
    cluster.down()
    forget_catalog(cluster)
    shutil.copy(tmp_path / "old", sqlite)
    cluster.up()
    RUN.check_readable(lake, [0, 1])


def test_damage_that_no_request_reads_is_mended_in_the_embedded_catalog(make_cluster):
    cluster = make_cluster(settings={"scrub_pause": 0.5})
    lake, sqlite = cluster.connect(), cluster.folder / cluster.config.sites["kestrel"].sqlite
    lake.ingest(RUN.steps([0]))
    eventually(lambda: is_mended(lake))

    def run(statement):
        with contextlib.closing(sqlite3.connect(sqlite, timeout=30)) as database, database:
            return database.execute(statement).fetchall()

    before = run("SELECT generation FROM state")
    assert run("UPDATE chunks SET chunk = zeroblob(length(chunk)) RETURNING number")
    eventually(lambda: run("SELECT generation FROM state") != before, timeout=30)  # by a rebuild
    RUN.check_readable(lake, [0])


def test_a_lost_site_is_refused_or_marked(make_cluster):
    cluster = make_cluster(sites=("kestrel", "orca"))
    lake = cluster.connect("kestrel")
    lake.ingest(RUN.steps([0]), site="kestrel")
    lake.ingest(RUN.steps([1]), site="orca")
    cluster.pause("orca-gateway-1")
    request = RUN.request([0, 1], feature={"type": "timeseries", "points": [[0, 0]]})
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request)
    result = lake.extract(request, partial=True)
    RUN.check(result, [0])
    assert result.partial
    assert {missing.reason for missing in result.missing} == {"unreachable"}
    assert [site.reachable for site in lake.ls().sites] == [True, False]


def test_new_steps_leave_a_slow_node_and_keep_three_copies(make_cluster):
    cluster = make_cluster(nodes=4, settings=COPIES | {"silence": 30})
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))
    nodes = cluster.names(role="node")
    slow = next(node for node in nodes if volume_files(cluster, node))
    cluster.pause(slow)
    threading.Timer(8, cluster.resume, [slow]).start()
    lake.ingest(RUN.steps([1]))
    lake.ingest(RUN.steps([2]))

    def holds(node):
        return any(RUN.field(2) in path.read_bytes() for path in volume_files(cluster, node))

    assert [node for node in nodes if not holds(node)] == [slow]


def test_a_healthy_gateway_takes_many_uploads_without_starting_a_process(make_cluster, tmp_path):
    """Here no process can start once it is healthy. On busy cores a start takes many seconds."""
    cluster = make_cluster(settings={"silence": 30}, start=False)
    too_late = tmp_path / "too-late"
    (tmp_path / "sitecustomize.py").write_text(
        f"import os\nif os.path.exists({str(too_late)!r}):\n    os._exit(1)\n"
    )
    paths = filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")])
    cluster.start(*cluster.names(), env={"PYTHONPATH": os.pathsep.join(paths)})
    too_late.touch()
    lake = cluster.connect(timeouts=IMPATIENT)
    noise = np.random.default_rng(0)
    sent = [make_field("cold", Key(1, n, 167, 0), "regular", "grid_jpeg", noise) for n in range(8)]
    with ThreadPoolExecutor(len(sent)) as threads:
        receipts = list(threads.map(lake.ingest, sent))
    assert [step.status for receipt in receipts for step in receipt.steps] == ["saved"] * 8
    held = lake.download({"expver": "cold", "realization": "all", "date": "all"}).messages()
    assert sorted(map(bytes, held)) == sorted(sent)


def test_a_site_that_looks_mended_can_lose_its_catalog(make_cluster):
    cluster = make_cluster(nodes=5)
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))
    cluster.pause(THREE)  # so that the checkpoint for the next two is a slow one
    cluster.kill(ONE, TWO)
    eventually(lambda: sum(node["up"] for node in lake.status()["nodes"]) == 2)
    cluster.resume(THREE)
    for node in (ONE, TWO):
        shutil.rmtree(cluster.data(node))
    cluster.start(ONE, TWO)
    eventually(lambda: all(node["up"] for node in lake.status()["nodes"]) and is_mended(lake))
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    cluster.up()
    RUN.check_readable(lake, [0])
