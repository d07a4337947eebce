"""Gives the data shards of popular series a second copy, as far as the disks' caches have room.

The catalog knows nothing of them. Each look compares what is wanted with what the disks have
listed, so anything that is lost is made again. See journal/second-copies.md.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.rows import Volume
from cubelake.errors import StorageFull, Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.cached import CachedReads
from cubelake.gateway.upkeep.popularity import Popularity
from cubelake.host.process import Background, Pacer
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import CopyShard, TrimCached, cache_limit, original_of, second_copy
from cubelake.placement import SiteHealth
from cubelake.placement.second_copies import places_for_copy
from cubelake.protocol.status import Coverage
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from

CALL_WAIT, LEAST_RATE = 60.0, 5e6  # seconds, and bytes a second
LOOKING_SHARE = 1 / 50  # of the janitor's time
HEAD_ROOM = 0.1  # of a cache, that new copies leave, so that none is made only to be dropped
ADVANTAGE = 2.0  # A series loses its copies only to one that is so much more popular.
PLACES_TRIED = 16  # disks. A full site has no room on the others either.
AWAITED_FOR = 30.0  # seconds for which a new copy may be missing from its disk's list
SHUNNED_FOR = 30.0  # seconds, after a disk has failed to make one


class Shard(NamedTuple):
    number: int  # of its second copy
    stripe: int
    place: int  # among the stripe's shards
    mark: int
    size: int  # in bytes


class ShardCopier:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        cached: CachedReads,
        share: float,
        background: Background,
    ) -> None:
        self._catalog, self._nodes, self._locator, self._cached = catalog, nodes, locator, cached
        self._share, self._background = share, background
        self.coverage: Coverage | None = None  # as of the last look
        self._orders: dict[str, deque[tuple[Shard, str]]] = {}  # by machine, each with its disk
        self._making: dict[str, tuple[int, str]] = {}  # by machine, the copy and its disk
        self._made: dict[int, tuple[str, float]] = {}  # the disk, and until when it is awaited
        self._shunned: dict[str, float] = {}  # disks, until when
        self._next_look = 0.0

    def stand_down(self) -> None:
        self.coverage, self._orders = None, {}

    async def look(self, popularity: Popularity) -> None:
        if (began := runtime().monotonic()) < self._next_look:
            return
        may_copy = self._share and not self._catalog.view.predates_format_5
        scores = popularity.scores() if may_copy else {}
        if not (scores or any(own.shards for own in self._cached.by_disk.values())):
            self.coverage, self._orders = Coverage(), {}
            return
        unwanted = await self._plan(scores)
        self._next_look = began + (runtime().monotonic() - began) / LOOKING_SHARE
        for machine in sorted(self._orders.keys() - self._making.keys()):
            self._making[machine] = 0, ""
            self._background.spawn(self._make_on(machine))
        nodes = self._nodes.answering(unwanted)
        await answers_from(
            nodes, lambda disk: nodes[disk].control.ask(TrimCached(unwanted[disk]), CALL_WAIT)
        )

    async def _plan(self, scores: dict[int, float]) -> dict[str, dict[int, bytes]]:
        """Gives out each disk's room, to the most popular first. Returns the copies that must go.

        A copy stays when its series is no longer popular, until its room is wanted.
        """
        health, pacer, held = self._nodes.health(), Pacer(), self._held()
        volumes, families = self._catalog.view.volumes, Counter[int]()
        sizes = Counter[str]()
        for number, disks in held.items():
            if (volume := volumes.get(original_of(number))) and volume.stripe:
                families[volume.stripe.family] += 1
                sizes.update(dict.fromkeys(disks, volume.stripe.shard_bytes))
        limits = {disk: self._limit(health, disk, sizes[disk]) for disk in health.disks}
        room, orders = dict(limits), defaultdict[str, deque[tuple[Shard, str]]](deque)
        popular = copied = 0
        ranks = {
            f: scores.get(f, 0) * (ADVANTAGE if f in families else 1) for f in scores | families
        }
        for family in sorted(ranks, key=lambda family: (-ranks[family], family)):
            for volume, shard in self._shards_of(family):
                owner = health.disks.get(volume.disks[shard.place])
                popular += family in scores
                for disk in held.get(shard.number, ()):
                    is_apart = not owner or owner.node != health.disks[disk].node
                    if is_apart and room[disk] >= shard.size:
                        held[shard.number].remove(disk)
                        room[disk] -= shard.size
                        is_ready = health.disks[disk].up and shard.number in self._listed(disk)
                        copied += family in scores and is_ready
                        break
                else:
                    may_make = family in scores and owner and owner.up
                    for disk in self._places(health, volume, shard) if may_make else ():
                        if room[disk] - shard.size >= HEAD_ROOM * limits[disk]:
                            room[disk] -= shard.size
                            orders[health.disks[disk].node].append((shard, disk))
                            break
                await pacer.rest()
        waiting = sum(map(len, orders.values())) + len(self._unlisted())
        self._orders, self.coverage = dict(orders), Coverage(popular, copied, waiting)
        unwanted = defaultdict[str, dict[int, bytes]](dict)
        for number, disks in held.items():
            for disk in disks:
                if number in self._listed(disk):
                    unwanted[disk][number] = b""
        return unwanted

    def _held(self) -> dict[int, list[str]]:
        """The disks that have each copy, or soon will, or had it before a brief absence."""
        held, disks = defaultdict[int, list[str]](list), self._nodes.health().disks
        for disk, listing in sorted(self._cached.by_disk.items()):
            for number in listing.shards:
                held[number].append(disk)
        for number, disk in self._unlisted().items():
            held[number].append(disk)
        return {n: [disk for disk in own if disk in disks] for n, own in held.items()}

    def _unlisted(self) -> dict[int, str]:
        now = runtime().monotonic()
        self._made = {
            number: (disk, until)
            for number, (disk, until) in self._made.items()
            if until > now and number not in self._listed(disk)
        }
        making = {n: disk for n, disk in self._making.values() if n and n not in self._listed(disk)}
        return {number: disk for number, (disk, _) in self._made.items()} | making

    def _listed(self, disk: str) -> frozenset[int]:
        listing = self._cached.by_disk.get(disk)
        return listing.shards if listing else frozenset()

    def _limit(self, health: SiteHealth, disk: str, shard_bytes: int) -> int:
        """What its cache may hold, less its whole fields, which an operator has asked for."""
        own, node = health.disks[disk], self._nodes.by_disk.get(disk)
        listing = self._cached.by_disk.get(disk)
        if own.draining or not (node and node.vitals):
            return 0
        cached = node.vitals.counters.get("cached_bytes", 0)
        fields = max(0, cached - shard_bytes) if listing and listing.volumes else 0
        return cache_limit(self._share, own.capacity, own.free + own.for_sealing) - fields

    def _shards_of(self, family: int) -> Iterator[tuple[Volume, Shard]]:
        """The newest first. A stripe of one data shard is whole copies already."""
        view = self._catalog.view
        for number in sorted(view.stripes_of.get(family, ()), reverse=True):
            volume = view.volumes.get(number)
            if volume and (stripe := volume.stripe) and stripe.cuts and any(stripe.volumes):
                for place in range(stripe.data_shards):
                    own = second_copy(number, place, stripe.mark)
                    yield volume, Shard(own, number, place, stripe.mark, stripe.shard_bytes)

    def _places(self, health: SiteHealth, volume: Volume, shard: Shard) -> Iterator[str]:
        assert volume.stripe
        places = places_for_copy(health, volume.disks[: volume.stripe.data_shards], shard.place)
        now = runtime().monotonic()
        for _, disk in zip(range(PLACES_TRIED), places, strict=False):
            if self._shunned.get(disk, 0.0) <= now:
                yield disk

    async def _make_on(self, machine: str) -> None:
        """One after another, so that a machine spends little on it."""
        try:
            while orders := self._orders.get(machine):
                shard, disk = orders.popleft()
                if shard.number not in self._made and shard.number not in self._listed(disk):
                    self._making[machine] = shard.number, disk
                    await self._make(shard, disk)
        finally:
            del self._making[machine]

    async def _make(self, shard: Shard, disk: str) -> None:
        volume, node = self._catalog.view.volumes.get(shard.stripe), self._nodes.by_disk.get(disk)
        if not (volume and node and self._nodes.answering([volume.disks[shard.place]])):
            return
        holders = self._locator.holders_of([shard.stripe], volume.disks)
        call = CopyShard(shard.stripe, shard.place, shard.mark, holders)
        if self._shunned.get(disk, 0.0) <= runtime().monotonic():
            try:
                await node.control.ask(call, CALL_WAIT + shard.size / LEAST_RATE)
            except (Unavailable, StorageFull):
                self._shunned[disk] = runtime().monotonic() + SHUNNED_FOR
            else:
                self._made[shard.number] = disk, runtime().monotonic() + AWAITED_FOR
