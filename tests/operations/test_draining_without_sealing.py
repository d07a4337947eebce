"""A drain that only sealing could finish."""

from tests.lake import Simulation


def test_settle_says_why_if_a_drain_needs_a_narrower_code(make_cluster, run_cli):
    cluster = make_cluster(nodes=4)
    with cluster.connect() as lake:
        lake.ingest(Simulation().steps(range(4)))
        lake.seal()
    cluster.down()
    cluster.up(settings={"sealing": False})
    run_cli("drain", cluster, "kestrel-node-4")
    said = run_cli("settle", cluster, "--timeout", "60", check=False)
    assert said.returncode and "`sealing`" in said.stderr
