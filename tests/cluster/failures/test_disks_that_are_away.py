"""What a site makes of a disk that does not answer: one that was copied, or one that is drained."""

import contextlib
import shutil
import sqlite3
import tempfile

import cubelake
from tests.as_a_user import day, grib, open_bug
from tests.lake import eventually


def field_bytes(disk):
    return sum(path.stat().st_size for path in disk.glob("v1/volumes/*.data"))


def journal_end(disk):
    with tempfile.TemporaryDirectory() as copy:
        for path in disk.glob("v1/journal.sqlite*"):
            shutil.copy(path, copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/journal.sqlite")) as journal:
            return journal.execute("SELECT max(number) FROM records").fetchone()


def lacks_only_fields(copy, disk):
    return field_bytes(copy) < field_bytes(disk) and journal_end(copy) == journal_end(disk)


def test_a_copy_that_lacks_only_fields_does_not_displace_its_original(make_cluster, tmp_path):
    cluster = make_cluster(sites=["orca"], nodes=3, disks=8, copies=1)
    lake, runs, disks, images = cluster.connect(), [], cluster.disks()[-8:], tmp_path / "images"
    for number in range(1, 40):
        shutil.rmtree(images, ignore_errors=True)
        cluster.pause("orca-node-3")
        for disk in disks:
            shutil.copytree(cluster.data(disk), images / disk)
        cluster.resume("orca-node-3")
        runs.append(f"{number:04d}")
        lake.ingest(grib(day(0), expver=runs[-1]))
        if quiet := [one for one in disks if lacks_only_fields(images / one, cluster.data(one))]:
            break

    def is_judged(disk):
        return any(n["name"] == disk and (n["up"] or n["refused"]) for n in lake.status()["nodes"])

    cluster.stop("orca-node-3")
    eventually(lambda: not is_judged(quiet[0]))
    cluster.configure(nodes=4)
    shutil.copytree(images / quiet[0], cluster.data(cluster.disks()[-1]), dirs_exist_ok=True)
    cluster.start("orca-node-4", wait=False)
    cluster.reload()
    eventually(lambda: is_judged(cluster.disks()[-1]))
    cluster.start("orca-node-3", wait=False)
    eventually(lambda: all(map(is_judged, disks)))
    found = lake.download({"expver": runs, "param": 167, "date": day(0)}, partial=True)
    assert len(found.messages()) == len(runs)


@open_bug(1822, is_race=True)
def test_a_site_restarts_without_a_node_that_was_drained(make_cluster, run_cli):
    cluster, gone = make_cluster(sites=["orca"], nodes=6), "orca-node-6"
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=15))
    lake.ingest(grib(day(0)))
    lake.drain(gone)
    run_cli("settle", cluster, "--timeout", "60")
    cluster.stop(gone)
    lake.ingest(grib(day(1)))
    cluster.stop(*cluster.names())
    cluster.start(*(name for name in cluster.names() if name != gone), wait=False)
    assert len(lake.download({"expver": "0001", "param": 167, "date": "all"}).messages()) == 2
