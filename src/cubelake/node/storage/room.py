"""How a disk's free space is divided, so that ingest cannot take what upkeep needs.

Expired fields leave a stripe only when it is sealed again, and that takes room first. So a disk
always keeps enough to seal its largest volume or stripe, and those are small beside the disk.
"""

from collections import Counter
from typing import NamedTuple

from cubelake.config import LakeConfig, NodeConfig, SiteConfig
from cubelake.node.calls import SEALING_ROOM, SPARE_FROM
from cubelake.spreading import domains_of_nodes, flash_tier

STRIPES_A_DISK = 32  # A stripe has at most this fraction of a disk's size in GRIB.
LEAST_DISKS = 4  # Fewer in a domain would each keep a third or more, to stand in for one of them.


class Room(NamedTuple):
    """The free bytes of a disk, in the order in which they are used up."""

    for_ingest: int
    for_repair: int
    for_sealing: int  # Sealing only borrows these.
    stripe_bytes: int  # the size of the stripes for which the disk keeps room


class Largest:
    """The greatest of the sizes that volumes have now. Its owner locks it."""

    def __init__(self, sizes: dict[int, int]) -> None:
        self._sizes = sizes
        self.size = max(sizes.values(), default=0)

    def note(self, number: int, size: int) -> None:
        before = self._sizes.pop(number, 0)
        if size:
            self._sizes[number] = size
        if size >= self.size:
            self.size = size
        elif before == self.size:
            self.size = max(self._sizes.values(), default=0)


class Reserves(NamedTuple):
    """What a site asks each of its disks to keep free."""

    volume_bytes: int
    repair_share: float  # of the disk
    holds_all: bool = False  # The site has no more disks than copies.
    flash: frozenset[str] = frozenset()  # Repair falls back on hard disks, so these keep no share.

    @classmethod
    def of(cls, config: LakeConfig, node: NodeConfig) -> "Reserves":
        section = config.sites[config.locate(node.name).site]
        holds_all, flash = len(section.disks()) <= section.copies, flash_tier(section)
        share = _repair_share(section, node, flash)
        return cls(config.settings.volume_bytes, share, holds_all, flash)

    def of_disk(self, name: str) -> "Reserves":
        return self._replace(repair_share=0.0) if name in self.flash else self

    def divide(self, used: int, free: int, largest_volume: int, in_parts: int = 0) -> Room:
        size = used + free
        stripe_bytes = min(self.volume_bytes, size // STRIPES_A_DISK)
        # A volume's last step takes it past that size, and a disk may once have had more space.
        at_once = SEALING_ROOM * max(stripe_bytes, largest_volume)
        if self.holds_all:  # Repair can move nothing more here, so sealing finds its room free too.
            in_parts -= stripe_bytes
        for_sealing = min(max(at_once, in_parts), size // 2, free)
        for_repair = min(max(stripe_bytes, int(self.repair_share * size)), free - for_sealing)
        return Room(free - for_sealing - for_repair, for_repair, for_sealing, stripe_bytes)


def _repair_share(site: SiteConfig, node: NodeConfig, flash: frozenset[str]) -> float:
    """Returns the share of each disk that a node needs to take its part of what others lose.

    A site with a spare failure domain can take over any one domain's data. Without one, a lost
    disk's shards can go only to the other disks of its own domain.
    """
    domains = domains_of_nodes(site)
    disks = Counter(domains[one.name] for one, disk in site.disks() if disk.name not in flash)
    if len(disks) == 1:  # Each disk then counts as a domain.
        return 1 / disks.total() if disks.total() >= SPARE_FROM else 0.0
    if len(disks) >= SPARE_FROM:
        return 1 / len(disks)
    own = disks[domains[node.name]]
    return 1 / own if own >= LEAST_DISKS else 0.0
