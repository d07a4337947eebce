"""The volumes that this gateway is appending to, and the choice of nodes for new ones."""

import asyncio
import random
import time
from collections import defaultdict
from dataclasses import dataclass, field

from cubelake.catalog.records import Close, Open
from cubelake.errors import StorageFull, Unavailable
from cubelake.gateway.site import Site
from cubelake.membership.nodes import NodeLink
from cubelake.model.field import Identity
from cubelake.model.pieces import PLAIN_COLUMN, Address

VOLUME_STEPS = 4096
MOST_LANES = 32

Source = tuple[str, int | None]  # stream and part


def roomiest_first(site: Site, size: int) -> list[NodeLink]:
    """Nodes that can take `size` bytes, in a random order weighted by room. Doubtful ones last."""
    draining = site.state.tables.draining
    roomy = [node for node in site.nodes.up() if node.free > size]
    return sorted(roomy, key=lambda n: (n.name in draining, n.lagging, random.expovariate(n.free)))


def choose_nodes(site: Site, size: int) -> list[NodeLink]:
    nodes = site.nodes
    up, roomy = nodes.up(), roomiest_first(site, size)
    if len(up) < nodes.least_copies:
        raise Unavailable(f"{len(up)} nodes of {site.name} answer, too few to save a step")
    if len(roomy) < min(nodes.copies, len(up)):
        raise StorageFull(f"{site.name} is full: only {len(roomy)} of its nodes have disk space")
    kept = [node for node in roomy if node.name not in site.state.tables.draining]
    for candidates in (kept, roomy):
        chosen = nodes.spread([node for node in candidates if node.writable], beside=[])
        if len(chosen) == nodes.copies:
            return chosen
    return chosen if len(chosen) >= nodes.least_copies else nodes.spread(roomy, beside=[])


@dataclass(eq=False)
class OpenVolume:
    number: int
    nodes: list[NodeLink]
    columns: dict[Identity, list[int]] = field(default_factory=dict)  # number, next position
    bytes: int = 0
    depth: int = 0  # of its longest column
    uploads: int = 0
    retired: bool = False  # takes no more fields, and closes after its last upload
    used: float = field(default_factory=time.monotonic)
    incarnations: dict[NodeLink, int] = field(default_factory=dict)

    def has_restarted_node(self) -> bool:
        """It may have lost fields that are yet to commit, and repair sees those on closing."""
        return any(n.vitals and n.vitals.incarnation != at for n, at in self.incarnations.items())

    def allot(self, variable: Identity, size: int, *, plain: bool = False) -> Address:
        """A plain column gets no series copy."""
        column = self.columns.setdefault(variable, [len(self.columns) + plain * PLAIN_COLUMN, 0])
        column[1] += 1
        self.depth = max(self.depth, column[1])
        self.bytes += size
        return self.number, column[0], column[1] - 1

    def has_room(self, variable: Identity, volume_bytes: int) -> bool:
        steps = self.columns.get(variable, (0, 0))[1]
        # A step that has begun may finish: variables that move on together share a catalog track.
        most_bytes = volume_bytes if steps == self.depth else 2 * volume_bytes
        return not self.retired and self.bytes < most_bytes and steps < VOLUME_STEPS


@dataclass
class Lanes:
    """A source's variables, each tied to one lane so that it stays in one column."""

    of: dict[Identity, int] = field(default_factory=dict)
    step_bytes: int = 0
    volumes: dict[int, OpenVolume] = field(default_factory=dict)
    opening: asyncio.Lock = field(default_factory=asyncio.Lock)


class Volumes:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._lanes: defaultdict[Source, Lanes] = defaultdict(Lanes)
        self._open: set[OpenVolume] = set()

    async def volume_for(self, source: Source, variable: Identity, size: int) -> OpenVolume:
        lanes, settings = self._lanes[source], self._site.settings
        if variable not in lanes.of:
            most = min(MOST_LANES, len(self._site.nodes.all))
            lanes.of[variable] = lanes.step_bytes // settings.lane_step_bytes % most
            lanes.step_bytes += min(size, settings.lane_step_bytes)
        lane = lanes.of[variable]
        async with lanes.opening:
            volume = lanes.volumes.get(lane)
            if volume is None or not volume.has_room(variable, settings.volume_bytes):
                if volume:
                    volume.retired = True
                columns = volume.columns if volume else {}  # kept, whatever order fields come in
                volume = lanes.volumes[lane] = await self._open_volume(size)
                volume.columns = {name: [number, 0] for name, (number, _) in columns.items()}
        return volume

    async def review(self) -> None:
        """Retire volumes whose nodes are no longer the ones that a new volume would get."""
        site = self._site
        await site.nodes.recheck()
        draining, writable = site.state.tables.draining, sum(n.writable for n in site.nodes.up())
        prompt = [n for n in site.nodes.up() if n.writable and n.free and not n.lagging]
        preferred = {node for node in prompt if node.name not in draining}
        can_choose = len({node.domain for node in preferred}) >= site.nodes.copies
        can_drain = writable - len(draining) >= site.nodes.copies
        for volume in self._open:
            volume.retired |= (
                volume.number not in site.state.open_volumes
                or volume.has_restarted_node()
                or len(volume.nodes) < min(site.nodes.copies, writable)
                or not all(node.writable and node.free for node in volume.nodes)
                or (can_choose and not preferred.issuperset(volume.nodes))
                or (can_drain and any(node.name in draining for node in volume.nodes))
            )

    async def close_unused(self) -> None:
        await self.review()
        idle_since = time.monotonic() - self._site.settings.abandon_after
        done = {v for v in self._open if not v.uploads and (v.retired or v.used < idle_since)}
        for volume in done:
            volume.retired = True
        if numbers := [*(volume.number for volume in done), *self._unheard()]:
            await self._site.catalog.propose(Close(numbers))
            self._open -= done
            for source, lanes in list(self._lanes.items()):
                if not lanes.opening.locked() and self._open.isdisjoint(lanes.volumes.values()):
                    del self._lanes[source]

    def _unheard(self) -> set[int]:
        """Volumes whose Open took effect after its proposer had given up."""
        if any(lanes.opening.locked() for lanes in self._lanes.values()):
            return set()
        own = self._site.state.opened_by.get((self._site.gateway, self._site.incarnation), set())
        return own - {volume.number for volume in self._open}

    async def _open_volume(self, size: int) -> OpenVolume:
        site = self._site
        nodes = choose_nodes(site, size)
        record = Open([node.name for node in nodes], site.gateway, site.incarnation)
        incarnations = {node: node.vitals.incarnation for node in nodes if node.vitals}
        volume = OpenVolume(await site.catalog.propose(record), nodes, incarnations=incarnations)
        self._open.add(volume)
        return volume
