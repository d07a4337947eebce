"""Which disk keeps the second copy of a data shard. See journal/second-copies.md.

All the shards that one machine has of one region go to the same other machine, so a read that
turns to them makes no more calls. That machine has no data of those stripes if one can be found.
It then gets no more of their reads than any of the stripes' own machines does.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import xxhash

from cubelake.placement.health import DiskHealth, SiteHealth


def places_for_copy(health: SiteHealth, data: Sequence[str], index: int) -> Iterator[str]:
    """The disks that may take it, the best first. `data` has the disk of each data shard."""
    owner, machines = health.disks[data[index]], _machines(health)
    busy = {health.disks[disk].node for disk in data if disk in health.disks}
    siblings = machines[owner.flash, owner.node]
    turn = siblings.index(owner) if owner in siblings else 0
    others = _partners(health, owner.flash, owner.node, owner.domain, index)
    for name in sorted(others, key=busy.__contains__):
        disks = machines[owner.flash, name]
        for at in range(turn, turn + len(disks)):
            if (disk := disks[at % len(disks)]).writable:
                yield disk.name


@functools.lru_cache(maxsize=2)
def _machines(health: SiteHealth) -> defaultdict[tuple[bool, str], list[DiskHealth]]:
    """The disks that stay, by their tier and node."""
    machines = defaultdict[tuple[bool, str], list[DiskHealth]](list)
    for _, disk in sorted(health.disks.items()):
        if not (disk.draining or disk.overdue):
            machines[disk.flash, disk.node].append(disk)
    return machines


def _partners(health: SiteHealth, flash: bool, node: str, domain: str, index: int) -> list[str]:
    """The tier's other machines, in an order that a change to one leaves as it is for the rest."""
    tier = [disks[0] for (kind, _), disks in _machines(health).items() if disks and kind == flash]

    def rank(disk: DiskHealth) -> tuple[bool, int]:
        return disk.domain == domain, xxhash.xxh32_intdigest(f"{node} {disk.node}".encode(), index)

    return [disk.node for disk in sorted(tier, key=rank) if disk.node != node]
