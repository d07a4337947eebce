"""The layout in which each disk holds one shard of an erasure-coded stripe."""

import functools
import statistics
from collections.abc import Callable, Collection, Container, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from cubelake.node.calls import SPARE_FROM
from cubelake.placement.base import Layout
from cubelake.placement.health import WAITED_FOR, DiskHealth, SiteHealth
from cubelake.placement.replica_sets import LEAST_ROOM
from cubelake.spreading import spread

MOST_DATA_SHARDS = 10  # A repair reads this many bytes for each that it makes.
EXTRA_PARITY_FROM = 10  # domains
LEAST_FILL = 0.75  # of the site's mean, below which a disk is given shards of others


class StripeCode(NamedTuple):
    data: int
    parity: int

    @property
    def shards(self) -> int:
        return self.data + self.parity

    def is_wider_than(self, other: "StripeCode") -> bool:
        return self.data > other.data or self.parity > other.parity


def code_for(domains: int, copies: int) -> StripeCode:
    """It survives the loss of as many domains as copies do, or more. One data shard is copies."""
    if copies == 1 or domains <= copies:
        return StripeCode(1, copies - 1)
    parity = copies - 1 + (domains >= EXTRA_PARITY_FROM)
    shards = domains - (domains >= SPARE_FROM)
    return StripeCode(max(1, min(MOST_DATA_SHARDS, shards - parity)), parity)


@functools.lru_cache(maxsize=4)
def site_code(health: SiteHealth, copies: int, size: int = 0) -> StripeCode:
    """The widest for whose shards of `size` bytes enough domains have room.

    A disk that is only briefly down still counts, and is waited for. Flash does not count, since
    every stripe must be able to leave it.
    """
    domains = health.domains
    staying = [disk for name, disk in health.hard.disks.items() if health.is_staying(name)]
    code = code_for(len({domains[disk.name] for disk in staying}), copies)
    while True:
        usable = {
            domains[disk.name]
            for disk in staying
            if (disk.free > size // code.data if disk.up else disk.silent_for < WAITED_FOR)
        }
        if len(usable) >= code.shards or code.data == 1:
            return code
        code = code_for(len(usable), copies)


@dataclass(slots=True)
class SealedLayout(Layout):
    disks: tuple[str, ...]  # by shard, the data first
    data_shards: int

    @property
    def code(self) -> StripeCode:
        return StripeCode(self.data_shards, len(self.disks) - self.data_shards)

    @property
    def spare(self) -> int:
        return self.code.parity

    def lacking(self, sound: Container[str]) -> int:
        return sum(name not in sound for name in self.disks)

    def margin(self, sound: Container[str]) -> int:
        return self.code.parity - self.lacking(sound)

    def repaired(
        self, health: SiteHealth, found: Mapping[str, int], size: int, cost: Callable[[str], int]
    ) -> list[str | None]:
        """The disk that should have each shard, if any can.

        `found` has the shard that each disk says that it has, whatever the catalog thought.
        A shard that needs a new disk goes to the one of least `cost`, in its tier if it can.
        """
        plan = [self._holder(index, health, found) for index in range(len(self.disks))]
        if None not in plan:
            return plan
        beside = [health.disks[name] for name in plan if name and name in health.disks]
        candidates = [
            disk
            for disk in with_room(health, size)
            if not (disk.name in found or disk.name in plan or disk.is_kept_for_ingest)
        ]
        on_flash = health.are_flash(self.disks)
        own = {disk.name: disk for disk in candidates if disk.flash == on_flash}
        fit = fit_among(own.values())
        candidates.sort(key=lambda d: (d.name not in own, d.name not in fit, cost(d.name), -d.free))
        new = iter(_apart(health, candidates, beside, plan.count(None), self.code))
        return [name or next(new, None) for name in plan]

    def placed(self, holders: Sequence[str | None]) -> tuple[str, ...]:
        """A shard that has found no new holder is still named after an old one."""
        kept = [
            new or (old if old not in holders else None)
            for new, old in zip(holders, self.disks, strict=True)
        ]
        return _filled(kept, self.disks)

    def may_move(self, health: SiteHealth, giver: str, taker: str) -> bool:
        domains = health.domains
        if taker in self.disks or not all(map(health.is_up, (*self.disks, taker))):
            return False
        others = {domains[name] for name in self.disks if name != giver}
        return domains[taker] == domains[giver] or domains[taker] not in others

    def _holder(self, index: int, health: SiteHealth, found: Mapping[str, int]) -> str | None:
        holder = self.disks[index]
        for name in (holder, *found):
            if found.get(name) == index and health.is_staying(name):
                return name
        if holder in found or not health.is_staying(holder):
            return None
        return holder if not health.is_up(holder) or health.disks[holder].writable else None


def underfilled(disks: Collection[DiskHealth]) -> list[DiskHealth]:
    """Those that should be given shards, the emptiest first."""
    mean = statistics.fmean(disk.fill for disk in disks) if disks else 0.0
    return sorted((d for d in disks if d.fill < LEAST_FILL * mean), key=lambda disk: disk.fill)


def with_room(health: SiteHealth, size: int) -> list[DiskHealth]:
    return [d for d in health.up() if d.writable and not d.draining and d.free > size]


def fit_among(disks: Collection[DiskHealth]) -> set[str]:
    """Those that are neither slow nor much fuller than most."""
    least_room = LEAST_ROOM * statistics.median([disk.room for disk in disks] or [0])
    return {disk.name for disk in disks if disk.room >= least_room and not disk.lag}


def _apart(
    health: SiteHealth,
    candidates: list[DiskHealth],
    beside: list[DiskHealth],
    wanted: int,
    code: StripeCode,
) -> list[str]:
    """Only whole copies may share a domain."""
    if code.data == 1:
        return [disk.name for disk in spread(candidates, beside, wanted)]
    domains, chosen = health.domains, list[str]()
    taken = {domains[disk.name] for disk in beside}
    for disk in candidates:
        if len(chosen) < wanted and domains[disk.name] not in taken:
            chosen.append(disk.name)
            taken.add(domains[disk.name])
    return chosen


def _filled(places: Sequence[str | None], names: Sequence[str]) -> tuple[str, ...]:
    unused = (name for name in names if name not in places)
    return tuple(name or next(unused) for name in places)
