import shutil

from tests.lake import Simulation, counter, eventually

NODES = [f"kestrel-node-{number}" for number in (1, 2, 3)]
DAYS = range(60)


def segments(cluster, node):
    return [path for path in cluster.data(node).glob("v*/series/*") if not path.suffix]


def wait_for(cluster, count):
    eventually(lambda: all(len(segments(cluster, node)) == count for node in NODES))


def total(lake, name):
    return sum(counter(lake, node, name) for node in NODES)


def test_built_used_lost_and_rebuilt(make_cluster):
    cluster, run = make_cluster(), Simulation()
    lake = cluster.connect("kestrel")
    lake.ingest(run.steps(DAYS), site="kestrel")
    run.check_readable(lake, DAYS)
    wait_for(cluster, 2)
    run.check_readable(lake, DAYS)
    eventually(lambda: total(lake, "series_fields") and not total(lake, "series_backlog"))

    shutil.rmtree(segments(cluster, NODES[0])[0].parent)
    segments(cluster, NODES[1])[0].write_bytes(b"torn")
    cluster.kill(NODES[2])
    segments(cluster, NODES[2])[0].unlink()
    cluster.start(NODES[2])
    run.check_readable(lake, DAYS)
    eventually(lambda: total(lake, "series_damaged") == 3)
    wait_for(cluster, 2)
    run.check_readable(lake, DAYS)


def test_expiry_frees_it(make_cluster):
    cluster = make_cluster()
    cluster.connect("kestrel").ingest(Simulation().steps(DAYS), site="kestrel", expires="10s")
    eventually(lambda: any(segments(cluster, node) for node in NODES))
    wait_for(cluster, 0)


def test_chosen_variables_hold_on_a_repaired_node(make_cluster):
    cluster, run = make_cluster(settings={"series_params": [167]}), Simulation()
    lake = cluster.connect("kestrel")
    lake.ingest(run.steps(DAYS), site="kestrel")
    wait_for(cluster, 1)
    cluster.kill(NODES[0])
    shutil.rmtree(cluster.data(NODES[0]))
    cluster.start(NODES[0])
    eventually(lambda: counter(lake, NODES[0], "repaired_bytes") and segments(cluster, NODES[0]))
    eventually(lambda: not total(lake, "series_backlog"))
    assert [path.name for path in segments(cluster, NODES[0])] == [
        path.name for path in segments(cluster, NODES[1])
    ]
    run.check_readable(lake, DAYS)


def test_turning_it_off_removes_it(make_cluster):
    cluster, run = make_cluster(), Simulation()
    cluster.connect("kestrel").ingest(run.steps(DAYS), site="kestrel")
    wait_for(cluster, 2)
    cluster.down()
    cluster.up(settings={"series_copy": False})
    wait_for(cluster, 0)
    run.check_readable(cluster.connect("kestrel"), DAYS)
