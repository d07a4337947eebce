"""Copied, foreign and flaky disks take nothing from what a site has saved. See scenes.py."""

import contextlib
import functools
import random
import shutil
import time

from checks.simulation.rig import Cluster
from checks.simulation.servers import Logs
from cubelake.config import save_config
from cubelake.errors import CubelakeError
from cubelake.node.shards import file
from tests.lake import Simulation, eventually
from tests.simulation.scenes import scene_in
from tests.simulation.spreading_scenes import is_whole, start

RUNS = [Simulation(f"{number:04}", nside=2) for number in range(1, 13)]
ORIGINAL, COPY = "orca-node-3", "orca-node-4"
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def refused(lake):
    return [disk["name"] for disk in lake.status()["nodes"] if disk["refused"]]


def with_a_stale_copy(cluster, copies=1):
    lake = start(cluster, nodes=3, copies=copies)
    lake.ingest([run.steps([0]) for run in RUNS])
    cluster.pause(ORIGINAL)
    shutil.copytree(cluster.data(ORIGINAL), cluster.data(ORIGINAL).with_name(COPY))
    cluster.resume(ORIGINAL)
    lake.ingest([run.steps([1]) for run in RUNS])
    time.sleep(2)
    return lake


def add_the_copy(cluster):
    cluster.configure(nodes=4).start(COPY, wait=False)
    cluster.reload()
    time.sleep(5)


@scene("node", "node and gateway", "site", "node, before the copy was seen")
def a_copy_stays_refused_through_a_restart_of_the_originals(cluster, how):
    # With one copy, a gateway that starts would wait for the original.
    lake = with_a_stale_copy(cluster, copies=3 if "gateway" in how else 1)
    if "before" in how:
        cluster.stop(ORIGINAL)
    add_the_copy(cluster)
    cluster.stop(*cluster.names() if how == "site" else [ORIGINAL])
    if "gateway" in how:
        cluster.stop("orca-gateway-1")
    cluster.start(*(name for name in cluster.names() if name != ORIGINAL), wait=False)
    time.sleep(10)
    cluster.start(*cluster.names())
    assert refused(lake) == [COPY]
    assert all(is_whole(lake, run, [0, 1]) for run in RUNS)


@scene("put in its place", "taken out of the config")
def a_copy_serves_once_its_original_is_given_up(cluster, how):
    lake = with_a_stale_copy(cluster)
    add_the_copy(cluster)
    cluster.stop(ORIGINAL, COPY)
    shutil.rmtree(cluster.data(ORIGINAL))
    if how == "put in its place":
        cluster.data(COPY).rename(cluster.data(ORIGINAL))
    else:
        del (config := cluster.config).sites["orca"].nodes[2]
        save_config(config, cluster.config_path)
        cluster.reload()
    cluster.start(*cluster.names())
    eventually(lambda: not refused(lake))
    assert all(is_whole(lake, run, [0]) for run in RUNS)


@scene("kept", "lost")
def many_disks_of_another_lake_do_not_outvote_a_site_whose_catalog_is(cluster, how):
    other = Cluster(cluster.folder.with_name("other"), Logs())
    start(other, nodes=1, disks=4).ingest([run.steps(range(3)) for run in RUNS])
    other.stop(*other.names())
    lake = start(cluster, nodes=3)
    lake.ingest(RUNS[0].steps([5]))
    [node], config = other.config.sites["orca"].nodes, cluster.config
    node.name, node.port = "added", 1
    for number, disk in enumerate(node.disks):
        disk.name = f"added-{number}"
    config.sites["orca"].nodes.append(node)
    save_config(config, cluster.config_path)
    cluster.start("added", wait=False)
    time.sleep(5)
    cluster.stop("orca-gateway-1")
    if how == "lost":
        shutil.rmtree(cluster.folder / "data" / "orca-catalog")
    cluster.start("orca-gateway-1")
    assert refused(lake) == [disk.name for disk in node.disks]
    assert is_whole(lake, RUNS[0], [5])


@scene()
def reads_that_fail_for_a_while_cost_no_shard_a_byte(cluster):
    lake = start(cluster, nodes=4)
    lake.ingest([run.steps(range(8)) for run in RUNS])
    lake.seal()
    before = {path: path.read_bytes() for path in cluster.folder.rglob("*.shard")}
    ends = {path: file.Shard(path, int(path.stem)).end for path in before}
    read, dice = file.read_range, random.Random(1)
    file.read_range = lambda *range_, **how: None if dice.random() < 0.3 else read(*range_, **how)
    for name in 3 * cluster.names(role="node"):  # After each restart, the shards are checked.
        cluster.stop(name)
        cluster.start(name)
        with contextlib.suppress(CubelakeError):
            is_whole(lake, RUNS[0], range(8))
        time.sleep(2)
    file.read_range = read
    for path, old in before.items():  # A shard that was made anew may not have its apron yet.
        assert not path.exists() or path.read_bytes() in (old, old[: ends[path]])
    eventually(lambda: all(is_whole(lake, run, range(8)) for run in RUNS))

    def are_as_before_once_read():
        places = [[north, east] for north in range(-80, 90, 20) for east in range(0, 360, 20)]
        for run in RUNS:
            lake.extract(run.request(range(8), feature={"type": "timeseries", "points": places}))
        return all(path.read_bytes() == old for path, old in before.items() if path.exists())

    eventually(are_as_before_once_read)


@scene()
def a_stale_copy_is_refused_by_a_gateway_that_never_heard_the_original(cluster):
    lake = with_a_stale_copy(cluster, copies=3)
    cluster.stop(ORIGINAL)
    time.sleep(10)
    cluster.stop("orca-gateway-1")
    cluster.start("orca-gateway-1")
    time.sleep(20)
    add_the_copy(cluster)
    time.sleep(10)
    lake.ingest([run.steps([2]) for run in RUNS])
    cluster.start(*cluster.names(), wait=False)
    time.sleep(30)
    assert refused(lake) == [COPY]


@scene("copies", "shards")
def a_whole_disk_serves_elsewhere_though_its_node_is_dead(cluster, how):
    lake = start(cluster, nodes=3, copies=1 if how == "copies" else 3)
    lake.ingest([run.steps([0, 1]) for run in RUNS])
    if how == "shards":
        lake.seal()
    cluster.kill(ORIGINAL)
    cluster.data(ORIGINAL).rename(cluster.data(ORIGINAL).with_name(COPY))
    add_the_copy(cluster)
    assert [disk["name"] for disk in lake.status()["nodes"] if not disk["up"]] == [ORIGINAL]
    assert all(is_whole(lake, run, [0, 1]) for run in RUNS)


@scene()
def a_dead_nodes_disk_serves_elsewhere_though_it_missed_writes(cluster):
    lake = start(cluster, nodes=3, copies=3)
    lake.ingest([run.steps([0]) for run in RUNS])
    cluster.kill(ORIGINAL)
    lake.ingest([run.steps([1]) for run in RUNS])
    cluster.data(ORIGINAL).rename(cluster.data(ORIGINAL).with_name(COPY))
    add_the_copy(cluster)
    assert [disk["name"] for disk in lake.status()["nodes"] if not disk["up"]] == [ORIGINAL]
    eventually(lambda: COPY in lake.status()["catalog"]["log_holders"], 2)
    cluster.kill("orca-node-2")
    lake.ingest([run.steps([2]) for run in RUNS])
    assert all(is_whole(lake, run, [0, 1, 2]) for run in RUNS)


@scene()
def a_whole_copy_that_answers_a_moment_before_its_original_is_refused(cluster):
    lake = start(cluster, nodes=3, copies=3)
    lake.ingest([run.steps([0]) for run in RUNS])
    cluster.configure(nodes=4).reload()
    cluster.stop(ORIGINAL)
    shutil.copytree(cluster.data(ORIGINAL), cluster.data(COPY), dirs_exist_ok=True)
    time.sleep(5)
    cluster.start(COPY, wait=False)
    time.sleep(1.5)
    cluster.start(ORIGINAL, wait=False)
    time.sleep(10)
    assert refused(lake) == [COPY]
