"""A drain that only sealing could finish."""

import pytest
import yaml

from tests.lake import Simulation


@pytest.mark.parametrize("is_lost", [False, True], ids=["drained", "lost and removed"])
def test_settle_says_why_if_a_drain_needs_a_narrower_code(make_cluster, run_cli, is_lost):
    cluster = make_cluster(nodes=4)
    with cluster.connect() as lake:
        lake.ingest(Simulation().steps(range(4)))
        lake.seal()
    cluster.down()
    if is_lost:
        config = yaml.safe_load(cluster.config_path.read_text())
        config["sites"]["kestrel"]["nodes"].pop()
        cluster.config_path.write_text(yaml.safe_dump(config))
    cluster.up(settings={"sealing": False})
    if not is_lost:
        run_cli("drain", cluster, "kestrel-node-4")
    said = run_cli("settle", cluster, "--timeout", "8", check=False)
    assert said.returncode and "`sealing`" in said.stderr
