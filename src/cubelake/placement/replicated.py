"""The layout in which each of a volume's disks holds all of it."""

from collections.abc import Container
from dataclasses import dataclass
from typing import NamedTuple

from cubelake.placement.base import Layout
from cubelake.placement.health import SiteHealth
from cubelake.placement.replica_sets import choose_replacements


class Refill(NamedTuple):
    """That a disk make good whatever it lacks of a volume, from these others."""

    disk: str
    sources: tuple[str, ...]


@dataclass(slots=True)
class ReplicatedLayout(Layout):
    disks: tuple[str, ...]
    copies: int  # that it should have. It has more disks while it moves.

    @property
    def spare(self) -> int:
        return min(len(self.disks), self.copies) - 1

    def margin(self, sound: Container[str]) -> int:
        return sum(name in sound for name in self.disks) - 1

    def lacking(self, sound: Container[str]) -> int:
        return max(0, self.copies - sum(name in sound for name in self.disks))

    def grown(self, health: SiteHealth, size: int, neighbours: object) -> tuple[str, ...]:
        """Its disks, and any new ones that it needs: mostly the same for equal `neighbours`.

        One that is up and fails writes is replaced at once. A silent one is waited for.
        """
        known = health.disks
        staying = [
            name
            for name in self.disks
            if health.is_staying(name) and (not health.is_up(name) or known[name].writable)
        ]
        wanted = self.lacking(staying)
        if not wanted:
            return self.disks
        return (
            *self.disks,
            *choose_replacements(health, self.disks, staying, wanted, size, neighbours),
        )

    def refills(self, health: SiteHealth) -> list[Refill]:
        up = [name for name in self.disks if health.is_up(name)]
        return [
            Refill(name, tuple(other for other in up if other != name))
            for name in up
            if health.is_staying(name)
        ]

    def shrunk(self, complete: Container[str]) -> tuple[str, ...]:
        """The disks that it keeps, now that these are known to be complete."""
        if self.lacking(complete):
            return self.disks
        return tuple(name for name in self.disks if name in complete)[: self.copies]
