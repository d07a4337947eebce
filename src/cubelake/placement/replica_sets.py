"""Which disks hold a volume.

A volume goes where its lane's last one is, so that a series stays on one replica set and a request
calls few nodes. Sets move, a disk at a time, so that disks fill evenly and no two share much.
On hard disks a request calls every copy, so a run's lanes share machines, each on other disks.
"""

import contextlib
import math
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

import xxhash

from cubelake.errors import StorageFull, Unavailable
from cubelake.placement.health import DiskHealth, SiteHealth
from cubelake.spreading import Breadth, spread

STAY_VOLUMES = 64  # full ones for which a disk stays in a replica set, on average
MOST_OF_FREE = 0.25  # It stays for less where that would take more of a disk's free space.
LEAST_ROOM = 0.8  # of the median disk's share of free space
MOST_CROWDING = 2  # times a disk's fair share of the open volumes
MOST_TOGETHER = 8  # open volumes beyond its fair share that a machine takes, to keep a run together


class Predecessor(NamedTuple):
    """The volume that a new one continues."""

    number: int
    disks: Sequence[str]  # those that joined first come first
    bytes: int


class Policy(NamedTuple):
    """Of a site, for the volumes that it writes."""

    site: str
    copies: int
    least_copies: int  # with which a step is still acknowledged
    volume_bytes: int


def choose_disks(
    policy: Policy,
    health: SiteHealth,
    writing: Counter[str],
    size: int,
    after: Predecessor | None,
    random: Callable[[], float],
    beside: Collection[str] = (),
) -> list[str]:
    """For a new volume. `writing` counts each disk's volumes that are being written.

    `beside` has the disks of volumes that will be read together with it.
    It goes on flash, or else on hard disks, unless a mix of the two would be safer or quicker.
    """

    def among(part: SiteHealth, near: Collection[str]) -> list[DiskHealth]:
        return _choose_among(policy, part, writing, size, after, random, near)

    if health.hard is health:
        return [disk.name for disk in among(health, beside)]
    try:
        mixed = among(health, beside)
    except StorageFull:  # Full flash must not count against a site that could go on without it.
        return [disk.name for disk in among(health.hard, beside)]
    for tier, near in ((health.flash, ()), (health.hard, beside)):
        with contextlib.suppress(StorageFull, Unavailable):
            if is_as_good(chosen := among(tier, near), mixed):
                return [disk.name for disk in chosen]
    return [disk.name for disk in mixed]


def is_as_good(disks: list[DiskHealth], others: list[DiskHealth]) -> bool:
    def drawbacks(some: list[DiskHealth]) -> tuple[int, int, float]:
        unwritable, draining = sum(not d.writable for d in some), sum(d.draining for d in some)
        return unwritable, draining, max(disk.lag for disk in some)

    return Breadth.of(disks).covers(Breadth.of(others)) and drawbacks(disks) <= drawbacks(others)


def _choose_among(
    policy: Policy,
    health: SiteHealth,
    writing: Counter[str],
    size: int,
    after: Predecessor | None,
    random: Callable[[], float],
    beside: Collection[str],
) -> list[DiskHealth]:
    up, copies = health.up(), policy.copies
    least = health.breadth.for_copies(policy.least_copies)._replace(disks=policy.least_copies)

    def suffice(disks: list[DiskHealth]) -> bool:
        return Breadth.of(disks).covers(least)

    if not (answering := Breadth.of(up)).covers(least):
        where = ", all in one failure domain" if len(up) >= policy.least_copies else ""
        raise Unavailable(
            f"{answering.nodes} nodes of {policy.site} answer{where}, too few to save a step"
        )
    roomy = [disk for disk in up if disk.for_ingest > size]
    with_room, due = Breadth.of(roomy), answering.for_copies(copies)
    if with_room.nodes < due.nodes or with_room.disks < due.disks or not with_room.covers(least):
        raise StorageFull(
            f"{policy.site} is full: only {with_room.nodes} of its nodes have disk space"
            + (f", on {len(roomy)} disks" if len(roomy) > with_room.nodes else "")
        )
    replica_set = _replica_set(policy, after, roomy, writing) if after else []
    near = _on_same_machines(beside, roomy, writing) if beside else set()

    def rank(disk: DiskHealth) -> tuple[bool, float, int, bool, float]:
        seniority = replica_set.index(disk.name) if disk.name in replica_set else len(replica_set)
        load = (writing[disk.name] + random()) / disk.free
        return disk.draining, disk.lag, seniority, disk.name not in near, load

    roomy.sort(key=rank)
    # A draining disk is used only if a copy would otherwise be lacking, or lack a node of its own.
    staying = Breadth.of(disk for disk in health.disks.values() if not disk.draining)
    for candidates in ([disk for disk in roomy if not disk.draining], roomy):
        chosen = spread([disk for disk in candidates if disk.writable], [], copies)
        has_its_nodes = Breadth.of(chosen).nodes >= min(copies, staying.nodes)
        if len(chosen) == copies and has_its_nodes and suffice(chosen):
            break
    return chosen if suffice(chosen) else spread(roomy, [], copies)


def choose_replacements(
    health: SiteHealth,
    holders: Collection[str],
    staying: Collection[str],
    wanted: int,
    size: int,
    neighbours: object,
) -> list[str]:
    """It keeps its tier if it can. There, a disk that took a lost one's place comes first."""
    lost, on_flash = sorted(set(holders).difference(staying)), health.are_flash(holders)
    candidates = [
        disk
        for disk in health.up()
        if disk.free > size and disk.name not in holders
        if not (disk.draining or disk.is_kept_for_ingest)
    ]

    def rank(disk: DiskHealth) -> tuple[bool, float, bool, float]:
        is_other = disk.replaces.isdisjoint(lost)
        return disk.flash != on_flash, disk.lag, is_other, rendezvous(disk, neighbours, lost)

    beside = [health.disks[name] for name in staying if name in health.disks]
    return [disk.name for disk in spread(sorted(candidates, key=rank), beside, wanted)]


def rendezvous(disk: DiskHealth, *seed: object) -> float:
    """Each disk has the least for a share of the seeds that follows its free space."""
    return -math.log(dice(*seed, disk.name)) / disk.free


def _replica_set(
    policy: Policy, after: Predecessor, roomy: list[DiskHealth], writing: Counter[str]
) -> list[str]:
    """The predecessor's disks, less any that has had its turn or is fuller or busier than most."""
    usual_free = statistics.median(disk.free for disk in roomy)
    stay_bytes = min(STAY_VOLUMES * policy.volume_bytes, MOST_OF_FREE * usual_free)
    moves_on = dice(after.number) < policy.copies * after.bytes / stay_bytes
    least_room = LEAST_ROOM * statistics.median(disk.room for disk in roomy)
    writes_a_byte = writing.total() / sum(disk.free for disk in roomy)
    fit = {
        disk.name
        for disk in roomy
        if disk.room >= least_room
        and writing[disk.name] <= 1 + MOST_CROWDING * writes_a_byte * disk.free
    }
    return [name for name in (after.disks[1:] if moves_on else after.disks) if name in fit]


def _on_same_machines(
    beside: Collection[str], roomy: list[DiskHealth], writing: Counter[str]
) -> set[str]:
    """Those disks of the same nodes that are neither busier nor much fuller than most."""
    nodes = {disk.node for disk in roomy if disk.name in beside and disk.node}
    least_room = LEAST_ROOM * statistics.median(disk.room for disk in roomy)
    writes_a_byte = writing.total() / sum(disk.free for disk in roomy)
    own = [(d, writing[d.name] - writes_a_byte * d.free) for d in roomy if d.node in nodes]
    excess = dict.fromkeys(nodes, 0.0)
    for disk, beyond in own:
        excess[disk.node] += beyond
    return {
        disk.name
        for disk, beyond in own
        if beyond <= 0 and excess[disk.node] < MOST_TOGETHER and disk.room >= least_room
    }


def dice(*seed: object) -> float:
    """In (0, 1], and the same on every gateway."""
    return (xxhash.xxh3_64_intdigest(repr(seed).encode()) + 1) / 2**64
