"""Small fields in the layout of large ones: a lane a variable, and a few steps a volume."""

from collections import defaultdict

from tests.hooked import SteadyWrites
from tests.lake import COPIES, PARAMS, Simulation, eventually, is_mended, volume_files


def holders(cluster):
    found = defaultdict(set)
    for node in cluster.names(role="node"):
        for path in volume_files(cluster, node):
            found[int(path.stem)].add(node)
    return found


def test_a_series_keeps_its_nodes_through_restarts_side_streams_and_a_loss(make_cluster):
    cluster = make_cluster(SteadyWrites, nodes=9, settings=COPIES | {"lane_step_bytes": 1})
    lake, run, days = cluster.connect(), Simulation(), range(12)
    [gateway] = cluster.names(role="gateway")
    for turn, first in enumerate((4, 8, 0)):  # the last opens a side stream
        lake.ingest(run.steps(range(first, first + 4), PARAMS[:: 1 if turn == 0 else -1]))
        cluster.kill(gateway)
        cluster.start(gateway)
        cluster.wait_ready(gateway)
    held = holders(cluster)
    assert len(held) == 6
    lost = min(held[1])
    for volumes in ((1, 4, 6), (2, 3, 5)):  # each variable's, as they were opened
        assert set.intersection(*(held[number] for number in volumes))

    cluster.kill(lost)
    eventually(lambda: is_mended(lake))
    run.check_readable(lake, days)


def test_volumes_close_at_the_size_that_is_set(make_cluster):
    run, days = Simulation(nside=16), range(40)
    size = 9.5 * len(run.field(0))
    cluster = make_cluster(settings=COPIES | {"lane_step_bytes": 1, "volume_bytes": int(size)})
    lake = cluster.connect()
    lake.ingest(run.steps(days))
    assert 8 <= len(holders(cluster)) <= 12
    run.check_readable(lake, days)
