"""Each kind of fault. A call causes it, holds it for a few seconds, and undoes it."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import product

from checks.promises.faults import disasters, disks, filling, slips
from checks.promises.faults.blow import (
    ANY_ONE,
    CATALOG,
    GATEWAYS,
    MACHINE,
    MEMBER,
    NODE,
    NODES,
    ONE_OF_EACH,
    OTHER_SITES,
    SITE,
    TWO_MEMBERS,
    TWO_NODES,
    Blow,
    Kind,
    NoRecovery,
)
from checks.promises.faults.disks import DiskState
from checks.promises.health import await_no_complaint, site_status
from checks.promises.record import DISK_DEADLINE, Fault, Look

MOST_NODES = 6
HOUR = 3600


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
    for disk in blow.disks:
        disks.wipe(disk)
    blow.hold()
    blow.rig.start(*blow.victims)


def rescue(blow: Blow) -> None:
    """Too much is lost for a rebuild. But the gateways remember, so no step may be."""
    empty_disk(blow)
    cluster = blow.rig.cluster
    gateway = blow.dice.choice(cluster.names(blow.site, "gateway"))

    def complain() -> str | None:
        said = blow.rig.rescue(gateway)
        if "do not answer: none" in said and "No acknowledged change to it is lost" in said:
            found = cluster.folder / "backups" / "found"
            said = blow.rig.rescue(gateway, "--accept-loss", str(found))
        return None if "has a catalog" in said else said  # again, or by a rebuild after all

    if complaint := await_no_complaint(complain):
        raise NoRecovery(complaint)


def old_disk(blow: Blow) -> None:
    """Back to a copy taken a few seconds ago or, half the time, to the last one taken before."""
    if blow.dice.random() < 0.5 or not all(blow.backup(disk).exists() for disk in blow.disks):
        blow.back_up()
        blow.hold()
    blow.rig.cluster.kill(*blow.victims)
    blow.restore()
    blow.rig.start(*blow.victims)


def flip_bytes(blow: Blow) -> None:
    """Under the running process, which is then restarted half the time to make it read them."""
    for disk in blow.disks:
        disks.flip_bytes(disk, blow.dice, blow.dice.choice([1, 5, 40]))
    if blow.dice.random() < 0.5:
        kill(blow)
    time.sleep(3 * blow.rig.cluster.config.settings.scrub_pause)  # no status shows it before


def spoil_shards(blow: Blow) -> None:
    """Of as many nodes as may be lost, under the running processes."""
    for name in blow.victims:
        disks.spoil(sorted(blow.rig.disk(name).glob("*/volumes/*.shard")), blow.dice)
    blow.hold()
    time.sleep(3 * blow.rig.cluster.config.settings.scrub_pause)  # no status shows it before


def full_disk(blow: Blow) -> None:
    for name in blow.victims:
        disks.leave_room(blow.rig.disk(name), blow.dice.choice([0, 20_000]))
    blow.hold()
    for name in blow.victims:
        disks.leave_room(blow.rig.disk(name), disks.ROOMY)


def hung_disk(blow: Blow) -> None:
    _ail(blow, blow.dice.choice([DiskState.HUNG, DiskState.HUNG_READS]))


def failing_disk(blow: Blow) -> None:
    """Every call gets EIO. Its node may exit, and is restarted once the disk is mended."""
    _ail(blow, DiskState.FAILING)
    restart(blow)


def hung_third_disk(blow: Blow) -> None:
    """Just as two others are emptied, so that a step that is sent again needs the hung one.

    The judge is told of it as of those two faults.
    """
    third, *lost = blow.victims
    writer = disasters.new_writer(blow)
    disasters.send(writer, disasters.STEPS)
    time.sleep(blow.dice.choice([0, 2]) * blow.rig.cluster.config.settings.seal_after)
    disasters.await_site(blow, repaired=True)
    with _recorded(blow, "empty-two-disks", lost):
        blow.rig.cluster.kill(*lost)
        for name in lost:
            disks.wipe(blow.rig.disk(name))
        blow.rig.start(*lost)

    def resend() -> None:
        time.sleep(blow.dice.uniform(0.1, 5))
        writer.save_once(1)

    resending = threading.Thread(target=resend)
    with _recorded(blow, "hung-disk", [third]):
        resending.start()
        _ail(replace(blow, victims=[third]), DiskState.HUNG)
    resending.join()


@contextlib.contextmanager
def _recorded(blow: Blow, kind: str, victims: list[str]) -> Iterator[None]:
    start, targets = time.monotonic(), [blow.site, *victims]
    yield
    blow.clients.recorder.add(Fault(kind=kind, targets=targets, start=start, end=time.monotonic()))


def _ail(blow: Blow, state: DiskState) -> None:
    with ailing(blow, state):
        pass


@contextlib.contextmanager
def ailing(blow: Blow, state: DiskState) -> Iterator[None]:
    """Enters once the status has had its time to show it."""
    (name,) = blow.victims
    with blow.rig.ailing_disk(name, state):
        time.sleep(DISK_DEADLINE + 5)
        look = Look(ailing=name)
        with blow.clients.calling(look):
            look.note(blow.clients.lakes[blow.site].status(blow.site))
        yield


def clock_skew(blow: Blow) -> None:
    _set_clock_wrong(blow, blow.dice.choice([-30, -3, 3, 30]) * HOUR)


def clock_jump(blow: Blow) -> None:
    """Past the default expiry, the time for which fields are kept aside, or a token's life."""
    _set_clock_wrong(blow, blow.dice.choice([-400, -4, 4, 30, 400]) * 24 * HOUR)


def _set_clock_wrong(blow: Blow, error: int) -> None:
    """That of the first victim's machine, which all the processes there read."""
    sharing = blow.rig.machine_of(blow.victims[0])
    blow.victims += [name for name in sharing if name not in blow.victims]
    for name in sharing:
        blow.rig.set_clock(name, error)
    if blow.dice.random() < 0.3:
        restart(blow)
    else:  # But certificates are valid only between two dates.
        blow.leaves_calls = not blow.rig.cluster.config.tls
    time.sleep(2)
    blow.hold()
    for name in sharing:
        blow.rig.set_clock(name, 0)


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


def drain(blow: Blow, wipe: Callable[[Blow], None] = empty_disk) -> None:
    """Takes the lake at its word: once it calls the node empty, the disk is wiped."""
    lake, (name,) = blow.rig.cluster.connect(blow.site), blow.victims

    def holds_volumes() -> str | None:
        (node,) = (node for node in site_status(lake).nodes if node.name == name)
        return f"{name} is draining, and holds {node.volumes} volumes" if node.volumes else None

    with lake:
        lake.drain(name)
        if complaint := await_no_complaint(holds_volumes):
            raise NoRecovery(complaint)
        wipe(blow)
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


MACHINES = [ONE_OF_EACH, CATALOG | NODE | GATEWAYS]  # as they might be, where each is apart
SITE_FAULTS = [
    Kind("kill", kill, [*ANY_ONE, ONE_OF_EACH, TWO_MEMBERS, GATEWAYS]),
    Kind("pause", pause, [*ANY_ONE, ONE_OF_EACH, TWO_NODES, TWO_MEMBERS, SITE]),
    Kind("restart", restart, [*ANY_ONE, SITE]),
    Kind("kill-two-nodes", kill, [TWO_NODES]),
    Kind("kill-site", kill, [SITE]),
    Kind("empty-disk", empty_disk, [NODE, MEMBER, ONE_OF_EACH], destroys=True),
    Kind("empty-two-disks", empty_disk, [TWO_NODES], destroys=True),
    Kind("lose-catalog", empty_disk, [CATALOG, CATALOG | GATEWAYS], destroys=True),
    Kind(
        "rescue", rescue, [CATALOG | TWO_NODES], destroys=True, catalog="etcd", needs_processes=True
    ),
    Kind("old-disk", old_disk, [NODE, MEMBER], destroys=True),
    Kind("flip-bytes", flip_bytes, [NODE, NODE, MEMBER], destroys=True),
    Kind("spoil-shards", spoil_shards, [NODE, TWO_NODES], destroys=True),
    Kind("clock-skew", clock_skew, ANY_ONE, needs_processes=True, mild=True),
    Kind("add-node", add_node, [NODE], destroys=True),
    Kind("drain", drain, [NODE], destroys=True),
    Kind("full-disk", full_disk, [*ANY_ONE, TWO_NODES, NODES], needs_isolation=True, mild=True),
    Kind("partition", partition, [*ANY_ONE, ONE_OF_EACH, CATALOG, TWO_NODES], needs_isolation=True),
    Kind("one-way-partition", one_way_partition, [*ANY_ONE, ONE_OF_EACH], needs_isolation=True),
    Kind("packet-loss", packet_loss, [*ANY_ONE, NODES, CATALOG], needs_isolation=True),
    Kind("hung-disk", hung_disk, [NODE], needs_processes=True),
    Kind("hung-third-disk", hung_third_disk, [{"node": 3}], destroys=True, needs_processes=True),
    Kind("failing-disk", failing_disk, [NODE], destroys=True, needs_processes=True),
    Kind("kill-machine", kill, [MACHINE]),
    Kind("pause-machine", pause, [MACHINE]),
    Kind("cut-off-machine", partition, [MACHINE], needs_isolation=True),
    Kind("empty-machine", empty_disk, [MACHINE], destroys=True),
    Kind("clock-jump", clock_jump, ANY_ONE, needs_processes=True, mild=True),
    Kind("rename-nodes", slips.rename_nodes, [NODE, TWO_NODES, NODES]),
    Kind("swap-disks", slips.swap_disks, [TWO_NODES, NODES], stops_site=True),
    Kind(
        "swap-catalog-disks",
        slips.swap_catalog_disks,
        [TWO_MEMBERS, CATALOG],
        destroys=True,
        catalog="etcd",
        stops_site=True,
    ),
    Kind("clone-disk", slips.clone_disk, [TWO_NODES], destroys=True),
    Kind(
        "foreign-disk",
        slips.foreign_disk,
        [NODE, TWO_NODES],
        destroys=True,
        needs_another_lake=True,
    ),
    Kind(
        "foreign-catalog",
        slips.foreign_disk,
        [MEMBER, CATALOG, CATALOG | GATEWAYS],
        destroys=True,
        needs_another_lake=True,
        stops_site=True,
    ),
    Kind(
        "foreign-machine",
        slips.foreign_disk,
        MACHINES,
        destroys=True,
        needs_another_lake=True,
        stops_site=True,
    ),
    Kind("old-catalog", old_disk, [CATALOG, CATALOG | GATEWAYS], destroys=True),
    Kind("old-machine", slips.old_machine, [*MACHINES, MACHINE], destroys=True, stops_site=True),
    Kind(
        "snapshot-rollback",
        slips.snapshot_rollback,
        [*MACHINES, MACHINE],
        destroys=True,
        stops_site=True,
    ),
    Kind("lose-wal", slips.lose_wal, [CATALOG], destroys=True, catalog="embedded"),
    Kind(
        "replace-catalog-file",
        slips.replace_catalog_file,
        [CATALOG],
        destroys=True,
        catalog="embedded",
    ),
    Kind("lose-fields", disasters.lose_fields, [NODES], destroys=True),
]
# These come after the sweep and the census. The workload's own expiries would make room on a full
# site, and an old site loses what the workload saved.
LAST_FAULTS = [
    Kind("fill-site", filling.fill_site, [NODES], mild=True),
    Kind("old-site", disasters.old_site, [SITE]),
]
LINK_FAULTS = [
    Kind("cut-link", cut_link, OTHER_SITES),
    Kind("cut-link-one-way", cut_link_one_way, OTHER_SITES),
    Kind("lossy-link", lossy_link, OTHER_SITES, mild=True),
]
