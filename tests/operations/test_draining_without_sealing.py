"""A drain that only sealing could finish."""

import pytest

from tests.lake import Simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="settle waits for ever, and does not say why"
)
def test_settle_ends_or_says_why_if_a_drain_needs_a_narrower_code(make_cluster, run_cli):
    cluster = make_cluster(nodes=4)
    with cluster.connect() as lake:
        lake.ingest(Simulation().steps(range(4)))
        lake.seal()
    cluster.down()
    cluster.up(settings={"sealing": False})
    said = run_cli("drain", cluster, "kestrel-node-4", check=False)
    if said.returncode == 0:
        said = run_cli("settle", cluster, "--timeout", "8", check=False)
    assert said.returncode == 0 or "`sealing`" in said.stderr
