"""The room that a sealing job has on each disk. Nothing here waits or calls.

A job may borrow from the room that a disk keeps for sealing, but only as much as it will free
there. So a full site can always seal a stripe again without its expired fields. A stripe that goes
in parts frees nothing before its last one, so only one such stripe at a time may borrow.
"""

import functools
import math
from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from cubelake.catalog.view import View
from cubelake.gateway.upkeep.sealing.job import SealJob, scratch_bytes
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.node.calls import SEALING_ROOM
from cubelake.placement import SiteHealth
from cubelake.placement.sealed import StripeCode


def held_now(view: View, units: Iterable[Unit], emptying: int | None) -> Counter[str]:
    """The bytes that each disk has of these, dead ones too, which sealing them would free.

    `emptying` is the one stripe whose parts count.
    """
    held: Counter[str] = Counter()
    for unit in units:
        if unit.is_part and unit.number != emptying:
            continue
        volume = view.volumes[unit.number]
        stored = volume if volume.disks else view.volumes[volume.sealed_in]
        share = volume.bytes // (stored.stripe.data_shards if stored.stripe else 1)
        held.update(dict.fromkeys(stored.disks, share))
    return held


def promised_to(jobs: Iterable[SealJob]) -> Counter[str]:
    """The bytes that running jobs may still take of each disk."""
    promised: Counter[str] = Counter()
    for job in jobs:
        promised.update(dict.fromkeys(job.layout.disks, job.bytes // job.layout.data_shards))
        scratch = scratch_bytes(job.bytes, by_copying=job.by_copying)
        promised[job.builder_disk] += (SEALING_ROOM - 1) * scratch
    return promised


def for_shards(health: SiteHealth, held: Counter[str], promised: Mapping[str, int]) -> SiteHealth:
    """The site, with each disk's `free` as the room for a new shard."""
    disks = {}
    for name, disk in health.disks.items():
        lasting = disk.free + min(disk.for_sealing, held.get(name, 0))
        at_once = disk.free + disk.for_sealing - promised.get(name, 0)
        disks[name] = replace(disk, free=min(lasting, at_once))
    return health.with_disks(disks)


def builders(health: SiteHealth, size: int, promised: Counter[str]) -> list[str]:
    """The disks with room to build a stripe of that size."""
    return [
        disk.name
        for disk in health.up()
        if disk.writable
        and disk.free + disk.for_sealing - promised[disk.name] > SEALING_ROOM * size
    ]


def without_lost_disks(code: StripeCode, health: SiteHealth, least_copies: int) -> StripeCode:
    """Returns fewer copies if too few disks are left for the code, as ingest would make.

    Otherwise a full site of three disks could free nothing after losing one.
    """
    left = sum(not health.is_gone(name) for name in health.disks)
    return StripeCode(1, left - 1) if least_copies <= left < code.shards else code


@functools.lru_cache(maxsize=1)
def room_left(health: SiteHealth, copies: int) -> float:
    """What ingest may still put on enough disks, in units of the room kept there for sealing."""
    rooms = sorted(max(0, disk.for_ingest) / max(1, disk.for_sealing) for disk in health.up())
    return min(rooms[-copies:], default=math.inf)
