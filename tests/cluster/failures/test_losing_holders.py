"""Most of the log's holders fail at once, while the site's other nodes go on."""

import pytest

import cubelake
from tests.lake import Simulation, eventually


@pytest.mark.xfail(
    reason="naming new holders needs two of the old ones", raises=cubelake.Unavailable, strict=True
)
def test_a_site_takes_a_step_while_four_holders_are_down(make_cluster):
    cluster = make_cluster(nodes=7, gateways=1)
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=0))
    eventually(lambda: len(lake.status()["catalog"]["log_holders"]) == 5)
    cluster.kill(*lake.status()["catalog"]["log_holders"][:4])
    assert lake.ingest(Simulation().steps([0])).steps[0].status == "saved"
