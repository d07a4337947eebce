"""Which disks hold a new stripe's shards: few machines for a series, but many disks.

A site's machines form a ring, on which each takes as much as its capacity. A run divides the ring
into one arc for each shard, starting at a point of its own. So all its variables have a region of
the grid on the same few machines, while its writes go to the whole site. Each family has one point
in each arc, and its stripes take the disks of the machine there, one after another.
See journal/shard-placement.md.
"""

import bisect
import functools
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from cubelake.placement.health import DiskHealth, SiteHealth
from cubelake.placement.replica_sets import dice, rendezvous
from cubelake.placement.sealed import SealedLayout, StripeCode, fit_among, with_room

# Of a series. A hard disk seeks to each, so it gets one. Flash reads many in one call, but a lost
# disk's stripes must still have shards all over the site.
STRIPES_A_HARD_DISK, STRIPES_A_FLASH_DISK = 1, 64
SHORTEST_ARC = 8  # disks, so that a run's variables are read side by side even at a small site


class Series(NamedTuple):
    """What a new stripe continues."""

    run: object  # the same for families that are asked for together
    family: int
    earlier: Sequence[tuple[str, ...]] = ()  # the disks of those of its stripes that will remain
    stripes_a_disk: int = STRIPES_A_FLASH_DISK


class _Ring:
    """Disks that are down keep their place, so that a reboot moves no other machine."""

    def __init__(self, health: SiteHealth) -> None:
        def machine_of(disk: DiskHealth) -> tuple[str, str]:
            return disk.domain, disk.node or disk.name

        disks = sorted(health.disks.values(), key=machine_of)
        usual = statistics.median([disk.capacity for disk in disks if disk.capacity] or [1])
        self.machines = [list(own) for _, own in itertools.groupby(disks, machine_of)]
        sizes = (sum(disk.capacity or usual for disk in own) for own in self.machines)
        self._ends, self._shortest_arc = (
            list(itertools.accumulate(sizes)),
            SHORTEST_ARC / len(disks),
        )

    def first_machine(self, series: Series, shard: int, shards: int) -> int:
        # Multiples of an irrational number cover an arc more evenly than random points do.
        within = (dice(series.run, shard) + series.family * math.sqrt(4 * shard + 2)) % 1
        arc = min(1, max(1 / shards, self._shortest_arc))
        point = (dice(series.run) + shard / shards + within * arc) % 1
        return bisect.bisect_left(self._ends, point * self._ends[-1])


def choose_shard_disks(
    health: SiteHealth, code: StripeCode, size: int, series: Series, seed: object
) -> tuple[str, ...] | None:
    """For a new stripe, if so many disks can take one. `seed` chooses among a machine's disks."""
    if (
        len(roomy := {disk.name: disk for disk in with_room(health, size // code.data)})
        < code.shards
    ):
        return None
    ring, domains, fit = _Ring(health), health.domains, fit_among(roomy.values())
    held = [
        Counter(disks[shard] for disks in series.earlier if shard < len(disks))
        for shard in range(code.shards)
    ]
    chosen, taken = dict[int, str](), set[str]()

    @functools.cache
    def disks_of(machine: int) -> list[str]:
        own = (disk for disk in ring.machines[machine] if disk.name in roomy)
        return [disk.name for disk in sorted(own, key=lambda disk: rendezvous(disk, seed))]

    def drawbacks(shard: int, name: str) -> tuple[bool, bool, int]:
        return domains[name] in taken, name not in fit, held[shard][name] // series.stripes_a_disk

    def take(shard: int, name: str) -> None:
        chosen[shard] = name
        taken.add(domains[name])
        del roomy[name]

    # A shard stays on the last stripe's disk if nothing speaks against it.
    for shard, name in enumerate(series.earlier[-1][: code.shards] if series.earlier else ()):
        if name in roomy and not any(drawbacks(shard, name)):
            take(shard, name)
    # Each other one goes round the ring, from its own machine to the first such disk.
    for shard in sorted(set(range(code.shards)) - chosen.keys()):
        first, passed = ring.first_machine(series, shard, code.shards), list[str]()
        machines = itertools.chain(range(first, len(ring.machines)), range(first))
        for name in (name for at in machines for name in disks_of(at) if name in roomy):
            passed.append(name)
            if not any(drawbacks(shard, name)):
                break
        take(shard, min(passed, key=functools.partial(drawbacks, shard)))
    layout = SealedLayout(tuple(name for _, name in sorted(chosen.items())), code.data)
    is_apart = len(taken) == code.shards or code.data == 1  # Only whole copies may share a domain.
    return layout.disks if is_apart and not health.crowding(layout) else None
