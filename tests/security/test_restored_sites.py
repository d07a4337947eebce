"""A site that may have been restored does not take the lake to be without projects."""

import shutil

from tests.lake import Simulation, eventually
from tests.security.test_issuers import token_from


def test_a_site_that_is_restored_from_before_the_first_project_opens_no_run(make_cluster, tmp_path):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    names, orca = cluster.names("kestrel"), cluster.connect("orca")
    cluster.stop(*names)
    for folder in (folders := list(cluster.folder.glob("data/kestrel*"))):
        shutil.copytree(folder, tmp_path / folder.name)
    cluster.start(*names)
    eventually(lambda: all(link["up"] for link in orca.status()["links"]))
    orca.ingest(run.steps([0]), project="p1")
    cluster.stop(*names, "orca-gateway-1")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / folder.name, folder)
    cluster.start(*names)
    lake.ingest(run.steps([1]))
    assert not ana.download(run.request([1]), partial=True)


def test_a_new_run_is_open_after_a_gateways_restart_while_another_site_is_down(make_cluster):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    cluster.stop(*cluster.names("orca"))
    eventually(lambda: not any(link["up"] for link in lake.status()["links"]))
    cluster.stop("kestrel-gateway-1")
    cluster.start("kestrel-gateway-1")
    lake.ingest(run.steps([0]))
    assert ana.download(run.request([0]), partial=True)
