"""Shares the work of rebuilding shards among all of a site's disks."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from cubelake.placement.health import SiteHealth
from cubelake.placement.sealed import SealedLayout

TAKERS_PASSES = 2  # It writes the shard, and reads it back.


class RebuildLoad:
    """Counts the bytes that each disk has been given to move, and gives more to the idlest.

    A rebuild lasts as long as its busiest disk takes.
    """

    def __init__(self) -> None:
        self._bytes = Counter[str]()
        self._homes: dict[str, set[frozenset[str]]] = defaultdict(set)  # by the disk that joined

    def plan(
        self,
        layout: SealedLayout,
        health: SiteHealth,
        found: Mapping[str, int],
        size: int,
        *,
        together: bool = True,
    ) -> list[str | None]:
        """The disk for each shard. If `together`, stripes with the same disks get the same one."""
        home = frozenset(layout.disks)

        def cost(disk: str) -> int:
            return -1 if together and home in self._homes[disk] else self._bytes[disk]

        plan = layout.repaired(health, found, size, cost)
        for disk in plan:
            if disk and disk not in layout.disks:
                self._homes[disk].add(home)
                self._bytes[disk] += TAKERS_PASSES * size
        return plan

    def spared(
        self, sources: Sequence[str | None], slow: Collection[int], needed: int, size: int
    ) -> list[int]:
        """Chooses the shards from which one is rebuilt. Returns the others, and any slow ones."""
        disks = {index: disk for index, disk in enumerate(sources) if disk}
        ranked = sorted(disks, key=lambda index: (index in slow, self._bytes[disks[index]]))
        self._bytes.update({disks[index]: size for index in ranked[:needed]})
        return sorted({*slow, *ranked[needed:]})

    def forget(self) -> None:
        self._bytes.clear()
        self._homes.clear()
