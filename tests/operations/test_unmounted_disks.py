"""A site starts while none of its folders is there, as when its disks have not been mounted."""

import shutil
from pathlib import Path

import pytest

from tests.lake import Simulation
from tests.operations.test_missed_deploys import ORCA, soon
from tests.operations.test_out_of_step import FIRST, download

RUN = Simulation()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it starts as a new, empty site")
def test_a_site_whose_folders_are_all_missing_calls_nothing_absent(make_cluster, ask):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1)
    cluster.connect("kestrel").ingest(RUN.steps([0]))
    cluster.connect("orca").ingest(RUN.steps([1]))
    site = cluster.config.sites["kestrel"]
    cluster.stop(FIRST, node := site.nodes[0].name)
    shutil.rmtree(cluster.data(node))
    for path in Path(site.sqlite).parent.glob(f"{Path(site.sqlite).name}*"):
        path.unlink()
    cluster.start(node)
    cluster.start(FIRST, wait=False)
    assert not soon(lambda: b"absent" in download(ask, cluster, ORCA, [0, 1]).content, 30)
