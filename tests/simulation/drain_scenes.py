"""A drain stays with its disks while the config changes. See scenes.py."""

import asyncio
import functools
import shutil
import threading
import time
from pathlib import Path

from cubelake.config import DiskConfig, save_config
from cubelake.gateway.upkeep.catalog import enrolment
from tests.simulation.scenes import scene_in
from tests.simulation.spreading_scenes import RUN, settles, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def deploy(cluster, config):
    save_config(config, cluster.config_path)
    if getattr(cluster, "reloads_late", False):
        cluster.start(*cluster.names(), wait=False)
        time.sleep(2)
        cluster.reload()
    else:
        cluster.reload()
        cluster.start(*cluster.names(), wait=False)
    time.sleep(8)


def also_with_late_reloads(scenes, *beginnings):
    """Adds a twin of these scenes, in which new servers run for 2 s beside the old config."""

    def play_late(play, cluster):
        cluster.reloads_late = True
        play(cluster)

    for name in [name for name in scenes if name.startswith(beginnings)]:
        scenes[f"{name}, reloaded late"] = functools.partial(play_late, scenes[name])


def drained(lake):
    return {one["name"]: one["volumes"] for one in lake.status()["nodes"] if one["draining"]}


@scene("as it was", "renamed", "empty", "and is then emptied")
def a_drained_node_returns(cluster, how):
    lake, config = start(cluster, nodes=4), cluster.config
    lake.ingest(RUN.steps([0]))
    node = config.sites["orca"].nodes.pop(0)
    lake.drain(node.name)
    cluster.stop(node.name)
    deploy(cluster, config)
    if how == "renamed":
        node.name = "orca-node-9"
    elif how == "empty":
        shutil.rmtree(node.data)
    config.sites["orca"].nodes.append(node)
    deploy(cluster, config)
    if how == "and is then emptied":
        cluster.stop(node.name)
        shutil.rmtree(node.data)
        deploy(cluster, config)
    assert settles(cluster)
    assert drained(lake) == ({} if how == "empty" else {node.name: 0})
    RUN.check_readable(lake, [0])


@scene("node", "disk", "undone")
def a_new_disk_is_drained_only_if_its_whole_node_is(cluster, how):
    lake, config = start(cluster, nodes=4, disks=2), cluster.config
    node = config.sites["orca"].nodes[0]
    lake.drain(node.disks[0].name if how == "disk" else node.name)
    if how == "undone":
        lake.drain(node.disks[1].name, drain=False)
    (folder := Path(node.disks[0].data).with_name("new")).mkdir()
    node.disks.append(DiskConfig("new", str(folder)))
    deploy(cluster, config)
    assert settles(cluster)
    assert drained(lake) == {one.name: 0 for one in node.disks[: 3 if how == "node" else 1]}


@scene("one folder", "renamed", "renamed, and drained before it was enrolled")
def new_disks_are_drained_with_a_node_that_has_changed_its_names(cluster, how):
    enrol = enrolment._enrol

    async def late(*arguments):
        await asyncio.sleep(2 * ("enrolled" in how))
        await enrol(*arguments)

    enrolment._enrol = late
    lake, config = start(cluster, nodes=4, disks=2 if "renamed" in how else 1), cluster.config
    node = config.sites["orca"].nodes[0]
    lake.drain(node.name)
    time.sleep(3 * ("enrolled" in how))
    cluster.stop(node.name)
    if "renamed" in how:
        node.name = "orca-node-9"
        for number, disk in enumerate(node.disks):
            disk.name = f"renamed-{number}"
    else:
        node.disks, node.data = [DiskConfig("first", node.data)], ""
    deploy(cluster, config)
    (folder := Path(node.disks[0].data).with_name("new")).mkdir()
    node.disks.append(DiskConfig("new", str(folder)))
    deploy(cluster, config)
    assert set(drained(lake)) == {one.name for one in node.disks}


@scene("drained", "undone")
def renaming_keeps_the_last_order_for_a_disk_that_was_once_away(cluster, how):
    lake, config = start(cluster, nodes=4), cluster.config
    node = config.sites["orca"].nodes[0]
    lake.ingest(RUN.steps([0]))
    lake.drain(node.name, drain=how == "undone")
    cluster.stop(node.name)
    aside = Path(node.data).rename(Path(node.data).with_name("aside"))
    deploy(cluster, config)
    cluster.stop(node.name)
    shutil.rmtree(node.data)
    aside.rename(node.data)
    deploy(cluster, config)
    lake.drain(node.name, drain=how == "drained")
    cluster.stop(node.name)
    node.name = "orca-node-9"
    deploy(cluster, config)
    assert set(drained(lake)) == ({node.name} if how == "drained" else set())


@scene()
def an_undo_holds_though_an_empty_disk_enrols_meanwhile(cluster):
    lake = start(cluster, nodes=4)
    *others, node = cluster.names(role="node")
    for delay in range(12):
        lake.drain(node)
        cluster.stop(node)
        shutil.rmtree(cluster.data(node))
        cluster.start(node, wait=False)
        time.sleep(delay / 20)
        cluster.pause(*others)
        threading.Thread(target=lambda: (time.sleep(1.5), cluster.resume(*others))).start()
        lake.drain(node, drain=False)
        time.sleep(5)
        assert not drained(lake)


def give_away_a_drained_name(cluster, how):
    """Returns the lake, and the name that the drained disk has now."""
    lake, config = start(cluster, nodes=4, disks=2 if how == "swapped" else 1), cluster.config
    lake.ingest(RUN.steps([0]))
    node, other = config.sites["orca"].nodes[:2]
    first, second = node.disks if how == "swapped" else (node, other)
    lake.drain(first.name)
    cluster.stop(node.name, other.name)
    spare = Path(first.data).rename(Path(first.data).with_name("spare"))
    Path(second.data).rename(first.data)
    spare.rename(second.data)
    deploy(cluster, config)
    return lake, second.name


@scene("swapped", "renamed")
def a_disk_keeps_its_drain_when_another_takes_its_name(cluster, how):
    lake, name = give_away_a_drained_name(cluster, how)
    assert set(drained(lake)) == {name}
    assert settles(cluster)
    assert drained(lake) == {name: 0}
    RUN.check_readable(lake, [0])


also_with_late_reloads(SCENES, "a_")
