"""A site's disks as one gateway sees them at one moment."""

import statistics
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property, lru_cache

from msgspec import Struct
from msgspec.structs import replace

from cubelake.node.calls import SHARD_ROOM
from cubelake.placement.base import Layout
from cubelake.spreading import Breadth, Location, failure_domains, fatal_domain

# Seconds of a disk's silence. Both are far shorter than a reboot, which `repair_after` allows for.
WAITED_FOR = 30.0  # after which work that needs no rebuilding goes on without it
ENDANGERS_AFTER = 5.0  # after which data with little margin is repaired without it
FLASH_FOR_OPEN = 1 / 8  # of a flash disk's room, which only open volumes may take
_location = lru_cache(maxsize=1 << 14)(Location)  # Finding one takes a third as long as making it.


class DiskHealth(Struct, frozen=True):
    name: str
    domain: str  # of failure
    up: bool = True
    writable: bool = True  # up, and it has not just failed a write
    lag: float = 0.0  # seconds that a recent write took, if far more than on other disks
    draining: bool = False
    overdue: bool = False  # silent for `repair_after`
    free: int = 0  # bytes
    room: float = 0.0  # the share of its space that is free
    replaces: frozenset[str] = frozenset()  # disks that its node had before
    used: int = 0  # bytes, but for those kept aside
    silent_for: float = 0.0  # seconds. It may stop growing once the disk is no longer waited for.
    for_repair: int = 0  # bytes of `free` that ingest must leave
    for_sealing: int = 0  # bytes besides `free`, which only sealing may borrow
    stripe_bytes: int = 0  # the size of the stripes for which it keeps that room, if it does
    node: str = ""  # the process that serves it, and any other disks of its machine
    capacity: int = 0  # bytes, used or not; 0 until it has answered
    host: str = ""
    flash: bool = False  # It is in the site's flash tier.

    @property
    def location(self) -> Location:
        return _location(self.domain, self.host, self.node or self.name, self.name)

    @property
    def for_ingest(self) -> int:
        """Flash stops a volume short of full, so that writers move on before any is refused."""
        return self.free - self.for_repair - self.flash * self.stripe_bytes

    @property
    def is_kept_for_ingest(self) -> bool:
        """Whether it is flash that is so full that stripes and repair must look elsewhere."""
        return self.flash and self.room < FLASH_FOR_OPEN

    @property
    def is_absent(self) -> bool:
        """Down for longer than a process takes to restart."""
        return self.silent_for >= ENDANGERS_AFTER

    @property
    def fill(self) -> float:
        return self.used / max(1, self.used + self.free)


@dataclass(frozen=True, eq=False)
class SiteHealth:
    """It never changes, so what follows from it alone may be kept under it as a key."""

    disks: Mapping[str, DiskHealth]  # of the nodes in the config
    # Some node has yet to say which disk it has, so one that no node is known to have may turn up.
    awaiting_disks: bool = False
    given_up: Container[str] = ()  # These were gone before that, and are not awaited again.
    whole: "SiteHealth | None" = None  # if this is a part of a site, whose domains still count

    def only(self, disks: Iterable[DiskHealth]) -> "SiteHealth":
        """The part of the site from which disks are to be chosen."""
        part = {disk.name: disk for disk in disks}
        return SiteHealth(part, self.awaiting_disks, self.given_up, self.whole or self)

    def with_disks(self, changed: Mapping[str, DiskHealth]) -> "SiteHealth":
        disks = {**self.disks, **changed}
        return SiteHealth(disks, self.awaiting_disks, self.given_up, self.whole)

    @cached_property
    def flash(self) -> "SiteHealth":
        """The flash tier, which may have no disks."""
        return self.only(disk for disk in self.disks.values() if disk.flash)

    @cached_property
    def hard(self) -> "SiteHealth":
        """The disks that hold deep stripes. Without a flash tier, those are all, of any kind."""
        others = [disk for disk in self.disks.values() if not disk.flash]
        return self.only(others) if len(others) < len(self.disks) else self

    def are_flash(self, names: Iterable[str]) -> bool:
        """Whether most of these are, of those that the site still has."""
        kinds = [self.disks[name].flash for name in names if name in self.disks]
        return 2 * sum(kinds) > len(kinds)

    def up(self) -> list[DiskHealth]:
        return list(self._up)

    @cached_property
    def _up(self) -> list[DiskHealth]:
        return [disk for disk in self.disks.values() if disk.up]

    @cached_property
    def names_up(self) -> frozenset[str]:
        return frozenset(disk.name for disk in self._up)

    @cached_property
    def breadth(self) -> Breadth:
        return self.whole.breadth if self.whole else Breadth.of(self.disks.values())

    @cached_property
    def domains(self) -> Mapping[str, str]:
        """The failure domain that counts for each disk, once those that drain have left."""
        if self.whole:
            return self.whole.domains
        locations = {name: disk.location for name, disk in self.disks.items()}
        return failure_domains(locations, [n for n, d in self.disks.items() if not d.draining])

    @cached_property
    def staying_domains(self) -> frozenset[str]:
        disks = (self.whole or self).disks
        return frozenset(self.domains[n] for n, disk in disks.items() if not disk.draining)

    @cached_property
    def _open_domains(self) -> frozenset[str]:
        """Those that could take any volume or shard now."""
        return frozenset(
            self.domains[disk.name]
            for disk in self._up
            if disk.writable and not (disk.draining or disk.is_kept_for_ingest)
            if disk.for_ingest > SHARD_ROOM * disk.stripe_bytes
        )

    @cached_property
    def replacements(self) -> Mapping[str, str]:
        """For each disk that was replaced, the one that is up in its place."""
        replaced = ((lost, disk.name) for disk in self._up for lost in disk.replaces)
        return {lost: new for lost, new in replaced if lost not in self.disks}

    @cached_property
    def _stripe_bytes(self) -> int:
        sizes = [disk.stripe_bytes for disk in self.hard.up() if disk.stripe_bytes]
        return statistics.median_high(sizes or [0])

    def is_up(self, name: str) -> bool:
        return name in self.disks and self.disks[name].up

    def is_gone(self, name: str) -> bool:
        """Silent for too long, or replaced, or its node has left the config."""
        if name in self.disks:
            return self.disks[name].overdue
        return name in self.given_up or not self.awaiting_disks

    def is_staying(self, name: str) -> bool:
        return not (self.is_gone(name) or (name in self.disks and self.disks[name].draining))

    def volume_bytes(self, setting: int) -> int:
        """The size at which a volume closes and stripes stop merging. Small disks lower it."""
        return min(setting, self._stripe_bytes or setting)

    def endangers(self, layout: Layout) -> bool:
        """Whether absent disks leave it so little margin that they must not be waited for.

        That is when it has lost two disks, or could not bear to lose one more.
        """
        absent = {
            name for name in layout.disks if name in self.disks and self.disks[name].is_absent
        }
        if not absent:
            return False
        there = {name for name in layout.disks if not self.is_gone(name)} - absent
        margin = layout.margin(there)
        return margin == 0 or (margin > 0 and layout.lacking(there) >= 2)

    def for_repair_of(self, layout: Layout) -> "SiteHealth":
        """The site as repair takes it. If that volume is in danger, absent disks count as gone.

        If one failure domain could take it all with it, it is drained from that domain's disks.
        So it is if two of its copies share a domain, and another could take one.
        A disk that replaces one of its own may use the room for sealing, as the old one may have.
        """
        if self.endangers(layout):
            changed = {n: replace(d, overdue=True) for n, d in self.disks.items() if d.is_absent}
        else:
            leaving = self.crowding(layout) or self._doubling(layout)
            changed = {name: replace(self.disks[name], draining=True) for name in leaving}
        if lost := {name for name in layout.disks if name not in self.disks}:
            for name, disk in {**self.disks, **changed}.items():
                if not lost.isdisjoint(disk.replaces):
                    changed[name] = replace(disk, free=disk.free + disk.for_sealing, for_sealing=0)
        return self.with_disks(changed) if changed else self

    def is_crowded(self, layout: Layout) -> bool:
        """Whether one domain has more of it than it could lose, though the site has another."""
        return self._fatal_domain(layout) is not None

    def is_doubled(self, layout: Layout) -> bool:
        """Whether whole copies share a domain, though the site has one with none of them."""
        held = [self.domains[name] for name in layout.disks if name in self.disks]
        if len(set(held)) > layout.spare or len(set(held)) == len(held):
            return False
        return _are_whole_copies(layout) and not self.staying_domains.issubset(held)

    def _doubling(self, layout: Layout) -> list[str]:
        """If such a domain has room now: all disks of the others, but one holder in each."""
        if not (self.is_doubled(layout) and self.names_up.issuperset(layout.disks)):
            return []
        stay = {self.domains[n]: n for n in reversed(layout.disks) if self.is_staying(n)}
        if self._open_domains.issubset(stay):
            return []
        return [name for name, own in self.domains.items() if stay.get(own, name) != name]

    def _fatal_domain(self, layout: Layout) -> str | None:
        held = (self.domains[name] for name in layout.disks if name in self.disks)
        return fatal_domain(held, layout.spare) if len(self.staying_domains) > 1 else None

    def crowding(self, layout: Layout) -> list[str]:
        """If a domain has more of it than it could lose: all disks there but those that may stay.

        That comes of a site that has changed, or of a repair while the other domains were down.
        """
        domain = self._fatal_domain(layout)
        may_share = _are_whole_copies(layout)
        if domain is None or not (may_share or len(self.staying_domains) >= len(layout.disks)):
            return []
        there = [name for name, own in self.domains.items() if own == domain]
        stay = [name for name in layout.disks if name in there and self.is_staying(name)]
        return [name for name in there if name not in stay[: layout.spare]]


def _are_whole_copies(layout: Layout) -> bool:
    return layout.margin(layout.disks) == len(layout.disks) - 1
