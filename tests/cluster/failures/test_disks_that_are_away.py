"""What a site makes of a disk that does not answer: one that was copied, or one that is drained."""

import shutil

import cubelake
from tests.as_a_user import day, grib
from tests.lake import COPIES, eventually, volume_files


def test_a_copy_that_lacks_only_fields_does_not_displace_its_original(make_cluster):
    """A disk that holds no log can gain a field while its journal stays as it is."""
    cluster = make_cluster(sites=["orca"], nodes=3, disks=8, copies=1, settings=COPIES)
    lake, runs = cluster.connect(), [f"{number:04d}" for number in range(1, 13)]
    for run in runs:  # Each takes a disk of its own, and only five disks hold the log.
        lake.ingest(grib(day(0), expver=run))
    status = lake.status()
    node, original = next(
        (disk["node"], disk["name"])
        for disk in status["nodes"]
        if disk["volumes"] and disk["name"] not in status["catalog"]["log_holders"]
    )

    def is_judged(disk):
        return any(n["name"] == disk and (n["up"] or n["refused"]) for n in lake.status()["nodes"])

    cluster.stop(node)
    eventually(lambda: not is_judged(original))
    cluster.configure(nodes=4)
    copy = cluster.disks()[-1]
    shutil.copytree(cluster.data(original), cluster.data(copy), dirs_exist_ok=True)
    newest = volume_files(cluster, copy)[-1]
    for path in list(newest.parent.glob(f"{newest.stem}.*")):
        path.unlink()
    cluster.start("orca-node-4", wait=False)
    cluster.reload()
    eventually(lambda: is_judged(copy))
    cluster.start(node, wait=False)
    eventually(lambda: all(is_judged(disk) for disk in cluster.disks() if disk.startswith(node)))
    found = lake.download({"expver": runs, "param": 167, "date": day(0)}, partial=True)
    assert len(found.messages()) == len(runs)
    assert [disk["name"] for disk in lake.status()["nodes"] if disk["refused"]] == [copy]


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
