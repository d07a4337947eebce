"""A request that began before an expiry keeps its fields, whatever befalls the link."""

import time

import pytest

from cubelake import CubelakeError
from tests.lake import Simulation


@pytest.mark.xfail(
    raises=(AssertionError, CubelakeError), reason="the site is read again, from a new snapshot"
)
def test_a_running_download_outlasts_its_expiry_and_a_short_cut(make_cluster):
    cluster, run, begun = make_cluster(sites=("orca", "lynx")), Simulation(nside=512), []
    cluster.links.set("orca", "lynx", delay=0.02)
    lake = cluster.connect("lynx")
    expiry = lake.ingest(run.steps(range(8)), "orca", "6s").steps[-1].expires

    def stall(done, total):
        if done and not begun:
            begun.append(done)
            time.sleep(max(0, expiry + 2 - time.time()))
            cluster.links.cut("orca", "lynx")
            time.sleep(3)
            cluster.links.heal("orca", "lynx")

    answer = lake.download(run.request(range(8)), partial=True, progress=stall)
    assert "expired" not in {one.reason for one in answer.missing}
