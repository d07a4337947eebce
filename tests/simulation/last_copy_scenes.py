"""The count of copies sees a last copy go, whoever removes it. See scenes.py.

The load has ended before anything is removed, so no scene rests on a race.
"""

import functools
import time

from checks.promises import record
from checks.promises.judge import History
from checks.promises.setups import Setup
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.simulation import bugs
from checks.simulation.copies import PAUSE, Watch
from checks.simulation.run import SLOWNESS
from cubelake.config import save_config
from tests.simulation.scenes import scene_in
from tests.simulation.spreading_scenes import settles, start

GONE = "the last copy of a live field is gone"
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def load(cluster, timers):
    """Returns what tells the rules that the count has seen broken since the load ended."""
    start(cluster, nodes=4, settings=Setup(timers=timers).settings())
    records, target = cluster.folder.with_name("record"), Target(str(cluster.folder))
    run_workload(target, records, 1, 2, 1, slowness=SLOWNESS, large_fields=False, formats=False)
    assert settles(cluster)
    watch = Watch(cluster)

    def broken():
        time.sleep(2 * PAUSE)
        return {finding.rule for finding in watch.judge(History(record.load(records)))}

    assert not broken()
    return broken


@scene("with its fix", "without its fix")
def every_node_is_renamed(cluster, how):
    """The disks are full, since a repair would else make most strays holders again at once."""
    if how == "without its fix":
        bugs.last_copy_deletion()
    broken = load(cluster, "unsealed")
    cluster.stop(*cluster.names())
    config = cluster.config
    for node in config.sites["orca"].nodes:
        node.name, node.capacity = f"{node.name}-renamed", 1
    save_config(config, cluster.config_path)
    cluster.start(*cluster.names())
    time.sleep(20)
    assert GONE in broken() if how == "without its fix" else not broken()


@scene("volumes", "shards")
def the_files_are_deleted_between_two_counts(cluster, how):
    broken = load(cluster, "unsealed" if how == "volumes" else "short")
    nodes = cluster.names(role="node")
    cluster.stop(*nodes)
    assert not broken()
    pattern = "v1/volumes/*.data" if how == "volumes" else "v1/volumes/*.shard"
    files = [path for node in nodes for path in cluster.data(node).glob(pattern)]
    for path in files:
        path.unlink()
    assert files and GONE in broken()
