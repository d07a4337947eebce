"""A stripe that leaves out expired fields waits for older requests, and may lose its disks."""

import http.client
import json
import shutil

from cubelake.client.read.assembly import assemble
from tests.cluster.upkeep.test_expiry import expired_steps
from tests.lake import Simulation, eventually, is_mended
from tests.skipping import BELIEVE_SKIPS, BRIEF, SkippingCluster

NOTE_WAITS = """
from pathlib import Path
from cubelake.gateway.upkeep.sealing import job
async def fields_to_keep(*given, plain=job.fields_to_keep):
    kept, leaves_out = await plain(*given)
    if kept and leaves_out:
        Path("a-job-waits").touch()
    return kept, leaves_out
job.fields_to_keep = fields_to_keep
"""


class WatchedCluster(SkippingCluster):
    hook = BELIEVE_SKIPS + NOTE_WAITS


def shards(cluster, node):
    return {path.name for path in cluster.data(node).glob("v1/*/*.shard")}


def test_a_stripe_whose_disks_were_replaced_meanwhile_replaces_no_sound_one(make_cluster):
    cluster = make_cluster(WatchedCluster)
    lake, read, run, days = cluster.connect(), Simulation(nside=256), Simulation("0002"), range(24)
    nodes = cluster.names(role="node")
    lake.ingest(read.steps(days))
    lake.ingest(run.steps(range(4)), expires=BRIEF)
    lake.extend(run.request([0]), "9d")
    lake.seal()
    sound = shards(cluster, nodes[0])
    whole = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    gateway = cluster.config.sites["kestrel"].gateways[0]
    connection = http.client.HTTPConnection(gateway.host, gateway.port)
    body = json.dumps({"request": read.request(days, feature=whole)})
    connection.request("POST", "/v1/extract", body, {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    cluster.expire_brief_steps()
    eventually(lambda: expired_steps(lake) == 3)
    eventually((cluster.folder / "a-job-waits").exists)
    for node in nodes:
        cluster.stop(node)
        shutil.rmtree(cluster.data(node))
        cluster.start(node)
        eventually(lambda node=node: shards(cluster, node) >= sound)
    read.check(assemble(response), days)
    eventually(lambda: not shards(cluster, nodes[0]) >= sound or lake.status()["lost_fields"])
    run.check_readable(lake, [0])
    eventually(lambda: is_mended(lake))
