"""A site's disks as one gateway sees them at one moment."""

from collections.abc import Container, Mapping
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class DiskHealth:
    name: str
    domain: str  # of failure
    up: bool = True
    writable: bool = True  # up, and it has not just failed a write
    lagging: bool = False  # it takes writes, but far more slowly than others
    draining: bool = False
    overdue: bool = False  # silent for `repair_after`
    free: int = 0  # bytes
    room: float = 0.0  # the share of its space that is free
    replaces: frozenset[str] = frozenset()  # disks that its node had before
    used: int = 0  # bytes, but for those kept aside

    @property
    def fill(self) -> float:
        return self.used / max(1, self.used + self.free)


@dataclass(frozen=True, slots=True)
class SiteHealth:
    disks: Mapping[str, DiskHealth]  # of the nodes in the config
    # Some node has yet to say which disk it has, so one that no node is known to have may turn up.
    awaiting_disks: bool = False
    given_up: Container[str] = ()  # These were gone before that, and are not awaited again.

    def up(self) -> list[DiskHealth]:
        return [disk for disk in self.disks.values() if disk.up]

    def is_up(self, name: str) -> bool:
        return name in self.disks and self.disks[name].up

    def is_gone(self, name: str) -> bool:
        """Silent for too long, or replaced, or its node has left the config."""
        if name in self.disks:
            return self.disks[name].overdue
        return name in self.given_up or not self.awaiting_disks

    def is_staying(self, name: str) -> bool:
        return not (self.is_gone(name) or (name in self.disks and self.disks[name].draining))
