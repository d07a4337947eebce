"""Under default settings, what is rebuilt while nodes are away."""

import time

from cubelake.config import Settings
from cubelake.placement.health import ENDANGERS_AFTER
from tests.lake import Simulation, eventually

RUN, DAYS = Simulation(nside=32), range(8)


def test_one_node_is_waited_for_and_a_stripe_that_loses_two_is_repaired_at_once(make_cluster):
    assert Settings().repair_after >= 600
    cluster = make_cluster(nodes=7, settings={"repair_after": Settings().repair_after})
    lake = cluster.connect()
    lake.ingest(RUN.steps(DAYS))
    lake.seal()

    def volumes():
        return {node["name"]: node["volumes"] for node in lake.status()["nodes"]}

    before = volumes()
    first, second, third, *_ = (name for name, count in before.items() if count)
    (spare,) = (name for name, count in before.items() if not count)
    cluster.kill(first)
    time.sleep(ENDANGERS_AFTER + 2)  # Too short a wait could only make it pass.
    assert volumes() == before
    cluster.kill(second)
    eventually(lambda: volumes()[spare])
    cluster.kill(third)
    RUN.check_readable(lake, DAYS)
