"""How a disk's free space is divided, so that ingest cannot take what upkeep needs.

Expired fields leave a stripe only when it is sealed again, and that takes room first. So a disk
always keeps enough to seal its largest volume or stripe, and those are small beside the disk.
"""

from collections import Counter
from typing import NamedTuple

from cubelake.config import LakeConfig, NodeConfig, SiteConfig
from cubelake.node.calls import SEALING_ROOM, SPARE_FROM

STRIPES_A_DISK = 32  # A stripe has at most this fraction of a disk's size in GRIB.
LEAST_DISKS = 4  # Fewer in a domain would each keep a third or more, to stand in for one of them.


class Room(NamedTuple):
    """The free bytes of a disk, in the order in which they are used up."""

    for_ingest: int
    for_repair: int
    for_sealing: int  # Sealing only borrows these.
    stripe_bytes: int  # the size of the stripes for which the disk keeps room


class Reserves(NamedTuple):
    """What a site asks each of its disks to keep free."""

    volume_bytes: int
    repair_share: float  # of the disk

    @classmethod
    def of(cls, config: LakeConfig, node: NodeConfig) -> "Reserves":
        section = config.sites[config.locate(node.name).site]
        return cls(config.settings.volume_bytes, _repair_share(section, node))

    def divide(self, used: int, free: int, largest_volume: int) -> Room:
        size = used + free
        stripe_bytes = min(self.volume_bytes, size // STRIPES_A_DISK)
        # A volume's last step takes it past that size, and a disk may once have had more space.
        for_sealing = min(SEALING_ROOM * max(stripe_bytes, largest_volume), size // 2, free)
        for_repair = min(max(stripe_bytes, int(self.repair_share * size)), free - for_sealing)
        return Room(free - for_sealing - for_repair, for_repair, for_sealing, stripe_bytes)


def _repair_share(site: SiteConfig, node: NodeConfig) -> float:
    """Returns the share of its disk that a node needs to take its part of what others lose.

    A site with a spare failure domain can take over any one domain's data. Without one, a lost
    disk's shards can go only to the other disks of its own domain.
    """
    disks = Counter(map(site.domain_of, site.nodes))
    if len(disks) == 1:  # Each node then counts as a domain.
        return 1 / len(site.nodes) if len(site.nodes) >= SPARE_FROM else 0.0
    if len(disks) >= SPARE_FROM:
        return 1 / len(disks)
    own = disks[site.domain_of(node)]
    return 1 / own if own >= LEAST_DISKS else 0.0
