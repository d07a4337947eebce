"""A site that is given more copies must then bear the losses that they allow."""

import shutil

import cubelake
from tests.lake import COPIES, Simulation, eventually, is_mended


def test_the_catalog_outlives_a_disk_once_one_copy_has_become_three(make_cluster, run_cli):
    cluster, run = make_cluster(copies=1, settings=COPIES), Simulation()
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=20))
    run_cli("settle", cluster, "--timeout", 60)
    lake.ingest(run.steps(range(3)))
    cluster.up(copies=3)
    eventually(lambda: is_mended(lake))
    run_cli("settle", cluster, "--timeout", 60)

    cluster.kill(*cluster.names())
    shutil.rmtree(cluster.data("kestrel-node-1"))
    shutil.rmtree(cluster.folder / "data" / "kestrel-catalog")
    cluster.start(*cluster.names(), wait=False)
    run.check_readable(lake, range(3))
