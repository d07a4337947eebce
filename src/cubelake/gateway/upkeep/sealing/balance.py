"""Chooses shards to move onto disks that are much emptier than the rest, such as new ones."""

from collections import Counter
from collections.abc import Iterator

from cubelake.catalog.view import View
from cubelake.placement import SealedLayout, SiteHealth
from cubelake.placement.sealed import underfilled

MOVES_A_DISK = 8  # onto it or off it, in one round
GIVERS = 4  # the fullest disks, whose stripes are looked through
LEAST_GAP = 1 << 20  # bytes between two disks. Their journals alone differ by less.


def moves(view: View, health: SiteHealth) -> Iterator[tuple[int, str, str]]:
    """Each is a stripe, the disk that gives up its shard, and the one that takes it.

    A family's shards move together, and within their machine while its other disks are full
    enough, so that its series keep to few nodes. Flash evens out as its stripes come and go.
    """
    if not all(disk.up and not disk.draining for disk in health.disks.values()):
        return
    disks, gained, given, moved = health.hard.up(), Counter[str](), Counter[str](), set[int]()

    def fill(name: str, more: int = 0) -> float:
        disk = health.disks[name]
        return (disk.used + gained[name] + more) / max(1, disk.used + disk.free)

    takers = underfilled(disks)
    for taker in takers:
        left = MOVES_A_DISK
        givers = (disk for disk in disks if given[disk.name] < MOVES_A_DISK)
        near = {d.name for d in disks if d.node and d.node == taker.node and d not in takers}
        for giver in sorted(givers, key=lambda d: (d.name not in near, -fill(d.name)))[:GIVERS]:
            if not left or giver.used - taker.used < LEAST_GAP:
                continue
            for _, number, size, layout in sorted(_stripes_on(view, giver.name)):
                evens_out = fill(taker.name, size) <= fill(giver.name, -size)
                is_free = left and given[giver.name] < MOVES_A_DISK and number not in moved
                if is_free and evens_out and layout.may_move(health, giver.name, taker.name):
                    gained.update({taker.name: size, giver.name: -size})
                    moved.add(number)
                    given[giver.name] += 1
                    left -= 1
                    yield number, giver.name, taker.name


def _stripes_on(view: View, disk: str) -> Iterator[tuple[int, int, int, SealedLayout]]:
    for number in view.volumes_on[disk]:
        volume = view.volumes[number]
        if (stripe := volume.stripe) and any(stripe.volumes):
            layout = SealedLayout(volume.disks, stripe.data_shards)
            yield stripe.family, number, stripe.shard_bytes, layout
