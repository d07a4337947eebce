"""Each kind of fault. A call causes it, holds it for a few seconds, and undoes it."""

import random
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import product

from checks.promises.faults import disks
from checks.promises.faults.rig import Rig
from checks.promises.health import await_no_complaint, site_status

MOST_NODES = 6


class NoRecovery(Exception):
    """Going on would ask more of the lake than it promises."""


@dataclass
class Blow:
    """One fault in the making. `victims` are processes of `site`, or for a link other sites."""

    rig: Rig
    dice: random.Random
    site: str
    victims: list[str]

    def hold(self) -> None:
        """Below or above the times after which a peer counts as down, and repair begins."""
        time.sleep(self.dice.choice([0.3, 1.5, 3, 5, 9]) * self.dice.uniform(0.8, 1.2))


def kill(blow: Blow) -> None:
    blow.rig.cluster.kill(*blow.victims)
    blow.hold()
    blow.rig.start(*blow.victims)


def restart(blow: Blow) -> None:
    blow.rig.cluster.stop(*blow.victims)
    blow.rig.start(*blow.victims)


def pause(blow: Blow) -> None:
    blow.rig.cluster.pause(*blow.victims)
    blow.hold()
    blow.rig.cluster.resume(*blow.victims)


def empty_disk(blow: Blow) -> None:
    blow.rig.cluster.kill(*blow.victims)
    for name in blow.victims:
        disks.wipe(blow.rig.disk(name))
    blow.hold()
    blow.rig.start(*blow.victims)


def rescue(blow: Blow) -> None:
    """Too much is lost for a rebuild. But the gateways remember, so no step may be."""
    empty_disk(blow)
    cluster = blow.rig.cluster
    gateway = blow.dice.choice(cluster.names(blow.site, "gateway"))

    def run(*options: str) -> str:
        command = [sys.executable, "-m", "cubelake", "rescue", str(cluster.config_path), gateway]
        done = subprocess.run([*command, *options], capture_output=True, text=True)
        return done.stdout + done.stderr

    def complain() -> str | None:
        said = run()
        if "do not answer: none" in said and "No acknowledged change to it is lost" in said:
            said = run("--accept-loss", str(cluster.folder / "backups" / "found"))
        return None if "has a catalog" in said else said  # again, or by a rebuild after all

    if complaint := await_no_complaint(complain):
        raise NoRecovery(complaint)


def old_disk(blow: Blow) -> None:
    """Back to a copy taken a few seconds ago or, half the time, to the last one taken before."""
    cluster, (name,) = blow.rig.cluster, blow.victims
    backup = cluster.folder / "backups" / name
    if blow.dice.random() < 0.5 or not backup.exists():
        cluster.pause(name)
        time.sleep(0.05)  # for calls that are in the kernel
        disks.copy(blow.rig.disk(name), backup)
        cluster.resume(name)
        blow.hold()
    cluster.kill(name)
    disks.copy(backup, blow.rig.disk(name))
    blow.rig.start(name)


def flip_bytes(blow: Blow) -> None:
    """Under the running process, which is then restarted half the time to make it read them."""
    for name in blow.victims:
        disks.flip_bytes(blow.rig.disk(name), blow.dice, blow.dice.choice([1, 5, 40]))
    if blow.dice.random() < 0.5:
        kill(blow)
    time.sleep(3 * blow.rig.cluster.config.settings.scrub_pause)  # no status shows it before


def spoil_series(blow: Blow) -> None:
    """The series copy is derived, so all of a site's may be lost or damaged at once."""
    for name in blow.victims:
        for folder in blow.rig.disk(name).glob("*/series"):
            disks.spoil(folder, blow.dice)
    blow.hold()


def full_disk(blow: Blow) -> None:
    for name in blow.victims:
        disks.leave_room(blow.rig.disk(name), blow.dice.choice([0, 20_000]))
    blow.hold()
    for name in blow.victims:
        disks.leave_room(blow.rig.disk(name), disks.ROOMY)


def clock_skew(blow: Blow) -> None:
    (name,) = blow.victims
    blow.rig.clocks.shift(name, blow.dice.choice([-30, -3, 3, 30]) * 3600)
    if blow.dice.random() < 0.3:
        restart(blow)
    time.sleep(2)
    blow.hold()
    blow.rig.clocks.shift(name, 0)


def partition(blow: Blow) -> None:
    """The victims from the rest of their site."""
    _drop(blow, 100, outward=True, inward=True)


def one_way_partition(blow: Blow) -> None:
    outward = blow.dice.random() < 0.5
    _drop(blow, 100, outward=outward, inward=not outward)


def packet_loss(blow: Blow) -> None:
    _drop(blow, blow.dice.choice([5, 20, 40]), outward=True, inward=True)


def _drop(blow: Blow, percent: int, *, outward: bool, inward: bool) -> None:
    rig = blow.rig
    rest = [name for name in rig.cluster.names(blow.site) if name not in blow.victims]
    ports = {name: rig.ports(name) for name in rest + blow.victims}
    pairs = [*product(blow.victims, rest)] * outward + [*product(rest, blow.victims)] * inward
    assert rig.network
    with rig.network.dropping([(caller, ports[called]) for caller, called in pairs], percent):
        blow.hold()


def add_node(blow: Blow) -> None:
    if len(blow.rig.cluster.names(blow.site, "node")) < MOST_NODES:
        blow.victims = [blow.rig.add_node(blow.site)]
    else:
        drain(blow)


def drain(blow: Blow) -> None:
    """Takes the lake at its word: once it calls the node empty, the disk is wiped."""
    lake, (name,) = blow.rig.cluster.connect(blow.site), blow.victims

    def holds_volumes() -> str | None:
        (node,) = (node for node in site_status(lake).nodes if node.name == name)
        return f"{name} is draining, and holds {node.volumes} volumes" if node.volumes else None

    with lake:
        lake.drain(name)
        if complaint := await_no_complaint(holds_volumes):
            raise NoRecovery(complaint)
        empty_disk(blow)
        lake.drain(name, drain=False)


def cut_link(blow: Blow) -> None:
    _cut(blow, [(blow.site, other) for other in blow.victims], one_way=False)


def cut_link_one_way(blow: Blow) -> None:
    outward = blow.dice.random() < 0.5
    pairs = [(blow.site, other) if outward else (other, blow.site) for other in blow.victims]
    _cut(blow, pairs, one_way=True)


def _cut(blow: Blow, pairs: list[tuple[str, str]], *, one_way: bool) -> None:
    for pair in pairs:
        blow.rig.cluster.links.cut(*pair, one_way=one_way)
    time.sleep(2)
    blow.hold()
    for pair in pairs:
        blow.rig.cluster.links.heal(*pair)


def lossy_link(blow: Blow) -> None:
    loss = blow.dice.choice([0.001, 0.02, 0.2])
    for other in blow.victims:
        blow.rig.cluster.links.set(blow.site, other, delay=0.06, loss=loss)
    blow.hold()
    for other in blow.victims:
        blow.rig.cluster.links.set(blow.site, other, delay=0.0, loss=0.0)


# Victims, as how many to draw of each role. None is all of them.
Aim = dict[str, int | None]
GATEWAY: Aim = {"gateway": 1}
NODE: Aim = {"node": 1}
MEMBER: Aim = {"catalog": 1}
TWO_NODES: Aim = {"node": 2}
TWO_MEMBERS: Aim = {"catalog": 2}
ONE_OF_EACH = GATEWAY | NODE | MEMBER
NODES: Aim = {"node": None}
CATALOG: Aim = {"catalog": None}
GATEWAYS: Aim = {"gateway": None}
SITE = NODES | CATALOG | GATEWAYS
ANY_ONE = [GATEWAY, NODE, MEMBER]
OTHER_SITES: list[Aim] = [{"site": 1}, {"site": None}]


@dataclass(frozen=True)
class Kind:
    name: str
    cause: Callable[[Blow], None]
    aims: list[Aim]
    destroys: bool = False  # so it waits until repair has finished
    needs_isolation: bool = False


SITE_FAULTS = [
    Kind("kill", kill, [*ANY_ONE, ONE_OF_EACH, TWO_MEMBERS, GATEWAYS]),
    Kind("pause", pause, [*ANY_ONE, ONE_OF_EACH, TWO_NODES, TWO_MEMBERS, SITE]),
    Kind("restart", restart, [*ANY_ONE, SITE]),
    Kind("kill-two-nodes", kill, [TWO_NODES]),
    Kind("kill-site", kill, [SITE]),
    Kind("empty-disk", empty_disk, [NODE, MEMBER, ONE_OF_EACH], destroys=True),
    Kind("empty-two-disks", empty_disk, [TWO_NODES], destroys=True),
    Kind("lose-catalog", empty_disk, [CATALOG, CATALOG | GATEWAYS], destroys=True),
    Kind("rescue", rescue, [CATALOG | TWO_NODES], destroys=True),
    Kind("old-disk", old_disk, [NODE, MEMBER], destroys=True),
    Kind("flip-bytes", flip_bytes, [NODE, NODE, MEMBER], destroys=True),
    Kind("spoil-series", spoil_series, [NODES]),
    Kind("clock-skew", clock_skew, ANY_ONE),
    Kind("add-node", add_node, [NODE], destroys=True),
    Kind("drain", drain, [NODE], destroys=True),
    Kind("full-disk", full_disk, [*ANY_ONE, TWO_NODES, NODES], needs_isolation=True),
    Kind("partition", partition, [*ANY_ONE, ONE_OF_EACH, CATALOG, TWO_NODES], needs_isolation=True),
    Kind("one-way-partition", one_way_partition, [*ANY_ONE, ONE_OF_EACH], needs_isolation=True),
    Kind("packet-loss", packet_loss, [*ANY_ONE, NODES, CATALOG], needs_isolation=True),
]
LINK_FAULTS = [
    Kind("cut-link", cut_link, OTHER_SITES),
    Kind("cut-link-one-way", cut_link_one_way, OTHER_SITES),
    Kind("lossy-link", lossy_link, OTHER_SITES),
]
