"""What reading and upkeep ask of a volume's layout, without knowing which kind it is."""

from abc import ABC, abstractmethod
from collections.abc import Container


class Layout(ABC):
    disks: tuple[str, ...]  # all that the catalog places the volume on; a read can go to any

    @property
    @abstractmethod
    def spare(self) -> int:
        """How many of its disks it can lose. One that it is still moving to does not count."""

    @abstractmethod
    def lacking(self, sound: Container[str]) -> int:
        """What is lacking: how many more disks it needs, if only these count.

        Only at 0 may a copy on any other disk be deleted.
        """

    @abstractmethod
    def margin(self, sound: Container[str]) -> int:
        """How many more disks it can lose, if only these count."""
