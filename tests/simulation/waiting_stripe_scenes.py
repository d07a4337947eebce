"""What a dead request holds up is no waiting repair. See scenes.py."""

import functools
import time

from checks.promises.health import site_complaint
from tests.lake import Simulation, eventually
from tests.simulation.freeing_scenes import DAYS, RUN, die_during_a_download
from tests.simulation.scenes import scene_in
from tests.simulation.spreading_scenes import empty, nodes_with, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
DWINDLING, DEADLINE = Simulation("0002", nside=16), 180


def shards(cluster):
    return {path.name for path in cluster.folder.glob("data/*/v1/*/*.shard")}


@scene("is emptied", "has its shards spoilt", "is drained")
def while_a_dead_request_holds_up_a_stripe_a_disk(cluster, how):
    settings = {"request_deadline": DEADLINE, "scrub_pause": 5.0, "abandon_after": 5.0}
    lake, node = start(cluster, nodes=6, settings=settings), "orca-node-1"
    lake.ingest(DWINDLING.steps(range(8)), expires="40s")
    lake.extend(DWINDLING.request([0]), "9d")
    lake.seal()
    sealed = shards(cluster)
    lake.ingest(RUN.steps(DAYS), expires=f"{DEADLINE - 10}s")  # So its snapshot is kept.
    die_during_a_download(cluster, lake)
    time.sleep(80)
    if how == "is drained":
        lake.drain(node)
    else:
        cluster.stop(node)
        if how == "is emptied":
            empty(cluster.data(node))
        for path in cluster.data(node).glob("v1/*/*.shard"):
            path.write_bytes(path.read_bytes()[:-100] + bytes(range(100)))
        cluster.start(node)
    time.sleep(60)
    assert not (complaint := site_complaint(lake, repaired=True)), complaint
    assert shards(cluster) >= sealed
    time.sleep(DEADLINE - 140)
    eventually(lambda: not shards(cluster) >= sealed)
    assert how != "is drained" or not list(cluster.data(node).glob("v1/*/*.shard"))
    DWINDLING.check_readable(lake, [0])


@scene("some", "none")
def a_drain_hands_on_what_a_dead_request_needs_and_waits_for_nothing(cluster, how):
    """It says which of the volume's fields have expired."""
    lake = start(cluster, nodes=4, settings={"request_deadline": DEADLINE, "sealing": False})
    lake.ingest(DWINDLING.steps(range(8)), expires="40s" if how == "some" else "9d")
    lake.extend(DWINDLING.request([0]), "9d")
    node = min(nodes_with(cluster, DWINDLING.field(0)))
    lake.ingest(RUN.steps(DAYS), expires=f"{DEADLINE - 10}s")
    die_during_a_download(cluster, lake)
    time.sleep(60)
    lake.drain(node)
    time.sleep(20)
    assert not (complaint := site_complaint(lake, repaired=True)), complaint
    assert not any(one["volumes"] for one in lake.status()["nodes"] if one["draining"])
    holders = nodes_with(cluster, DWINDLING.field(1))
    assert len(holders) == 3 and node not in holders
    time.sleep(DEADLINE - 80)
    eventually(lambda: how == "none" or not nodes_with(cluster, DWINDLING.field(1)))
    DWINDLING.check_readable(lake, [0])
