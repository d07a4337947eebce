"""A request that began before an expiry keeps its fields, whatever befalls the link."""

import time

from cubelake import CubelakeError
from tests.client.test_grid_file_versions import outcome
from tests.lake import Simulation


def test_a_running_download_outlasts_its_expiry_and_a_short_cut(make_cluster):
    cluster, run, begun = make_cluster(sites=("orca", "lynx")), Simulation(nside=512), []
    cluster.links.set("orca", "lynx", delay=0.02)
    lake = cluster.connect("lynx")
    expiry = lake.ingest(run.steps(range(8)), "orca", "20s").steps[-1].expires

    def stall(done, total):
        if done and not begun:
            begun.append(done)
            time.sleep(max(0, expiry + 2 - time.time()))
            cluster.links.cut("orca", "lynx")
            time.sleep(3)
            cluster.links.heal("orca", "lynx")

    answer = lake.download(run.request(range(8)), partial=True, progress=stall)
    assert not answer.missing and len(answer.messages()) == 16


def test_a_running_download_outlasts_its_expiry_and_a_gateway_s_restart(make_cluster):
    cluster, run, begun = (
        make_cluster(sites=("orca", "lynx"), gateways=1),
        Simulation(nside=512),
        [],
    )
    lake = cluster.connect("lynx")
    expiry = lake.ingest(run.steps(range(8)), "orca", "20s").steps[-1].expires

    def stall(done, total):
        if done and not begun:
            begun.append(done)
            time.sleep(max(0, expiry + 2 - time.time()))
            cluster.kill("orca-gateway-1")
            cluster.start("orca-gateway-1")

    got = outcome(lambda: lake.download(run.request(range(8)), partial=True, progress=stall))
    assert not isinstance(got, CubelakeError) and not got.missing
