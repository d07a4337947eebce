"""What reading and upkeep ask of a volume's layout, without knowing which kind it is."""

from abc import ABC, abstractmethod
from collections.abc import Container
from typing import NamedTuple

from cubelake.layout.health import Health


class Refill(NamedTuple):
    """That a disk make good whatever it lacks of a volume, from these others."""

    disk: str
    sources: tuple[str, ...]


class Layout(ABC):
    disks: tuple[str, ...]  # all that the catalog places the volume on

    @abstractmethod
    def read_from(self) -> tuple[str, ...]:
        """Where to read: the disks of which any one can serve a field."""

    @abstractmethod
    def lacking(self, sound: Container[str]) -> int:
        """What is lacking: how many more disks it needs, if only these count.

        Only at 0 may a copy on any other disk be deleted.
        """

    @abstractmethod
    def grown(self, health: Health, size: int, neighbours: object) -> tuple[str, ...]:
        """How to repair, first: its disks, and any new ones that it needs for `size` bytes.

        Volumes with equal `neighbours` should mostly get the same new ones.
        """

    @abstractmethod
    def refills(self, health: Health) -> list[Refill]:
        """How to repair, second: which disks to check and fill."""

    @abstractmethod
    def shrunk(self, complete: Container[str]) -> tuple[str, ...]:
        """How to repair, last: the disks that it keeps, now that these are known to be complete."""
