"""Makes a read's calls to nodes, and notes how long each may take and how long it took."""

import asyncio
import functools
import itertools
from collections.abc import Iterable
from operator import attrgetter
from typing import NamedTuple

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.routing import rebuilt
from cubelake.gateway.timing import note_call
from cubelake.kernel.slices import count_fields
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.waits import Pending
from cubelake.model.arrays import Ints
from cubelake.model.ranges import as_ranges, count_cells
from cubelake.model.slices import COUNT, VOLUME, table_of
from cubelake.node.calls import Leftover, Part, Read, ReadDisks, Tiles
from cubelake.runtime import runtime
from cubelake.sealed.read.layers import is_large_area
from cubelake.transport import Bundling, Reply

SEALED_MESSAGE_COST = 10  # times that of a copy: it is gathered from every piece of its grid
MAP_COST, MAP_STEPS = 1e-3, 8  # A few steps of so costly an area are gathered much like that.
SEEKS_A_FIELD = 6  # its own three, to its index and its values, and as many for other readers
SEEKS_BEFORE_HEDGING = 20  # A rebuild takes about as many, and delays other readers.
HARD_DISK_RATE = 100e6  # bytes a second, beside other reads
COLD_MESSAGE_PACE = 3.0  # Gathering it twice would only make slow disks slower.
BULK_MARGIN = 3  # times its p90, from which a large read is late
FIRST_LOOK = 0.04  # seconds, within which most reads are answered


_IS_FLASH = attrgetter("is_flash")


class Asked(NamedTuple):
    """The nodes that were asked for some slices already."""

    tried: frozenset[NodeLink] = frozenset()
    lacking: frozenset[NodeLink] = frozenset()  # those that answered that they have no sound copy


class Sent(msgspec.Struct):
    """What one machine is asked: a ReadDisks, or a Read for one disk."""

    parts: dict[NodeLink, Ints]  # the slices of each disk
    costs: list[float]  # of each
    before: Asked
    volumes: list[int]
    queued: float  # those costs, and the costs of the disks' other reads
    began: float
    first_look: float  # seconds from then
    pending: Pending
    avoided: frozenset[NodeLink]  # the disks that were slow or down then
    reply: asyncio.Future[Reply[Tiles]]

    def is_whole(self) -> bool:
        if not self.reply.done() or self.reply.exception():
            return False
        tiles = self.reply.result().value
        return not (tiles.lacking or tiles.left)


class Sender:
    """For one read. `cost` is as in Fanout."""

    def __init__(
        self, catalog: Replica, nodes: Nodes, locator: Locator, call: Read, cost: float, bulk: bool
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._waits, self._call, self._cost = nodes.waits, call, cost
        self.pace = nodes.read_paces["reduce" if call.reduce else call.want, bulk]
        self._bulk, self._is_bulk = bulk, bulk or call.is_bulk
        self.is_plain = call.want == "values" and not call.reduce and not _is_large(call.ranges)

    def send_all(self, groups: dict[NodeLink, Ints], asked: Asked) -> list[Sent]:
        """One call to each machine, and one more to any whose disks stand in for others."""
        may_rebuild, sent = bool(self.avoided() or asked.tried), []
        machines: dict[tuple[str, bool], dict[NodeLink, Ints]] = {}
        for node, slices in groups.items():
            stands_in = may_rebuild and self.stands_in(node, slices)
            if stands_in:
                self._waits.detours["rebuild"] += 1
            if not self.is_plain or (stands_in and self._nodes.usual_disk.must_seek):
                sent.append(self._to_disk(node, slices, asked))
            else:
                machines.setdefault((node.section.name, stands_in), {})[node] = slices
        sent += [self._to_machine(parts, asked, own[1]) for own, parts in machines.items()]
        self._waits.account(0 if asked.tried else sum([len(one.volumes) for one in sent]))
        return sent

    def go_on(self, sent: Sent, left: Leftover) -> Sent:
        """With what a machine's reply has left. A disk that is still at it counts as that late."""
        waited = runtime().monotonic() - sent.began if left.ticket else 0.0
        node = list(sent.parts)[left.part]
        return self._to_disk(node, table_of(left.slices), sent.before, left.ticket, waited)

    def _to_machine(self, parts: dict[NodeLink, Ints], asked: Asked, stands_in: bool) -> Sent:
        fields = list(map(count_fields, parts.values()))
        costs = [self._cost * sum(own.values()) for own in fields]
        volumes, holders = [*itertools.chain(*fields)], b""
        if stands_in:
            holders = self._locator.pack_holders(volumes, asked.tried - asked.lacking)
            for at, (helped, extra) in enumerate(map(self._rebuilds, parts, fields)):
                costs[at] += self._cost * helped
                self._waits.account(helped=extra)
        if (usual := self._nodes.usual_disk).must_seek:
            disk_wait = max(map(self._disk_wait, parts, parts.values()))
        else:
            disk_wait = 0.0 if all(map(_IS_FLASH, parts)) else usual.longest_wait
        alone, queued = self._allowances(costs, parts, disk_wait, is_bulk=self._bulk)
        named = [Part(node.source.name, slices.tobytes()) for node, slices in parts.items()]
        read = msgspec.structs.replace(self._call, bulk=self._bulk, holders=holders)
        node = next(iter(parts))
        line = (node.bulk if self._bulk else node.reads).peer
        reply = line.begin(ReadDisks(read, named, self._hold(alone)))
        pending = Pending(node.section.name, parts, runtime().monotonic() + queued, self._bulk)
        if stands_in:
            pending.may_gather, pending.stands_in_for = True, self.machine_needed(node, parts[node])
        return self._note_sent(parts, costs, asked, volumes, alone, pending, reply)

    def _to_disk(
        self, node: NodeLink, slices: Ints, asked: Asked, ticket: int = 0, waited: float = 0.0
    ) -> Sent:
        """With a `ticket`, the disk has had these slices for `waited` seconds."""
        fields = count_fields(slices)
        helped, extra = self._rebuilds(node, fields) if self.avoided() or asked.tried else (0, 0)
        self._waits.account(helped=extra)
        volume = self._catalog.view.volumes.get(slices.item(0, VOLUME))
        cost, pace, least = self._cost * sum(fields.values()), self.pace.ratio, 0.0
        if volume and volume.stripe and self._is_gathered(slices):
            cost, pace = cost * SEALED_MESSAGE_COST, max(pace, COLD_MESSAGE_PACE)
        if volume and volume.stripe and (self._call.reduce or self._is_gathered(slices)):
            least = self._spanned(volume.bytes, volume.stripe.data_shards) / HARD_DISK_RATE
        parts, costs = {node: slices}, [cost + self._cost * helped]
        is_bulk, disk_wait = self._is_bulk or self._is_map(slices), self._disk_wait(node, slices)
        alone, queued = self._allowances(costs, parts, disk_wait, pace, least, is_bulk=is_bulk)
        holders = self._locator.pack_holders(fields, asked.tried - asked.lacking)
        call = msgspec.structs.replace(
            self._call, slices=slices.tobytes(), bulk=self._bulk, holders=holders, resumes=ticket
        )
        bundling = None if ticket else Bundling(call.request, self._hold(alone))
        reply = (node.bulk if self._bulk else node.reads).begin(call, bundling)
        due = runtime().monotonic() + queued - waited
        pending = Pending(node.section.name, parts, due, is_bulk, may_gather=True)
        pending.stands_in_for = self.machine_needed(node, slices) if helped else None
        return self._note_sent(parts, costs, asked, list(fields), alone - waited, pending, reply)

    def stands_in(self, node: NodeLink, slices: Ints) -> bool:
        return self._rebuilds(node, count_fields(slices))[0] > 0

    def machine_needed(self, node: NodeLink, slices: Ints) -> str:
        """The disk's own, unless it stands in. So rebuilds are refused before the reads that they
        would hold up, each of which costs a tenth as much.
        """
        nodes, volumes = self._nodes, self._catalog.view.volumes
        for _, owner, _ in rebuilt(volumes, nodes.disk_of(node), count_fields(slices), self._call):
            return nodes.by_disk[owner].section.name if owner in nodes.by_disk else owner
        return node.section.name

    def avoided(self) -> frozenset[NodeLink]:
        return frozenset((*self._waits.verdict(bulk=self._is_bulk).waits, *self._nodes.down()))

    def _hold(self, alone: float) -> float:
        """A reply waits for the node's other disks, but never so long that it would look late."""
        return (alone + self._waits.look_every()) / 2

    def _note_sent(
        self,
        parts: dict[NodeLink, Ints],
        costs: list[float],
        asked: Asked,
        volumes: list[int],
        alone: float,
        pending: Pending,
        reply: asyncio.Future[Reply[Tiles]],
    ) -> Sent:
        queued = 0.0
        for node, cost in zip(parts, costs, strict=True):
            node.reading += cost
            queued += node.reading
        if self._call.analyst and not self._call.is_bulk:  # Others have queues of their own.
            pending.analyst = self._call.analyst
        self._waits.begin(pending)
        times = queued, runtime().monotonic(), FIRST_LOOK + alone
        sent = Sent(parts, costs, asked, volumes, *times, pending, self.avoided(), reply)
        reply.add_done_callback(functools.partial(self._observe, sent))
        return sent

    def _observe(self, sent: Sent, reply: asyncio.Future[Reply[Tiles]]) -> None:
        for node, cost in zip(sent.parts, sent.costs, strict=True):
            node.reading -= cost
        if reply.cancelled() or reply.exception():
            return self._waits.end(sent.pending, None)
        answered = runtime().monotonic() - reply.result().held
        spent = reply.result().value.spent
        note_call(sent.pending.machine, sent.began, answered, spent, bool(sent.before.tried))
        self._waits.end(sent.pending, answered, spent.helpers)
        self.pace.observe(late=answered - sent.began > self.pace.ratio * sent.queued)

    def _rebuilds(self, node: NodeLink, fields: dict[int, int]) -> tuple[int, int]:
        """The fields that its helpers read, and the stripes that they read only to save time."""
        nodes, helped, extra = self._nodes, 0, 0
        stripes = rebuilt(self._catalog.view.volumes, nodes.disk_of(node), fields, self._call)
        for number, owner, helpers in stripes:
            helped += fields[number] * helpers
            extra += helpers * len(nodes.answering([owner]))
        return helped, extra

    def _allowances(
        self,
        costs: list[float],
        disks: Iterable[NodeLink],
        disk_wait: float,
        pace: float = 0.0,
        least: float = 0.0,
        *,
        is_bulk: bool,
    ) -> tuple[float, float]:
        """The seconds that healthy disks may take: for this alone, and with their other reads."""
        if not is_bulk:  # All that it waits for others counts against the disk.
            return (work := min(self.pace.ratio, 1.0) * sum(costs) + disk_wait), work
        pace = BULK_MARGIN * (pace or self.pace.ratio)
        alone = max(least, pace * sum(costs) + disk_wait)
        return alone, alone + pace * sum([disk.reading for disk in disks])

    def _disk_wait(self, node: NodeLink, slices: Ints) -> float:
        """How long a healthy disk may keep this read. A hard one seeks to each unsealed field."""
        disk, volumes = self._nodes.usual_disk, self._catalog.view.volumes
        if node.is_flash:  # The usual disk is then a hard one.
            return 0.0
        if not (self._call.ranges and disk.must_seek):
            return disk.longest_wait
        counts = slices[:, [VOLUME, COUNT]].tolist()
        unsealed = sum(
            n for number, n in counts if number in volumes and not volumes[number].stripe
        )
        seeks = SEEKS_BEFORE_HEDGING + unsealed * SEEKS_A_FIELD
        return disk.longest_wait + seeks * disk.seconds_a_read

    def _is_map(self, slices: Ints) -> bool:
        is_costly = self._cost >= MAP_COST and not self._call.reduce
        return is_costly and slices[:, COUNT].sum() <= MAP_STEPS

    def _is_gathered(self, slices: Ints) -> bool:
        """From every piece of its grid, if it is sealed."""
        return self._call.want == "messages" or bool(self._call.ranges and self._is_map(slices))

    def _spanned(self, stripe_bytes: int, shards: int) -> float:
        """The bytes of one shard among which the cells lie. A hard disk reads through them all."""
        cells, grid_cells = count_cells(as_ranges(self._call.ranges)), self._call.grid_cells
        return stripe_bytes * min(cells / grid_cells if cells and grid_cells else 1, 1 / shards)


def _is_large(ranges: bytes) -> bool:
    edges = memoryview(ranges).cast("q")
    return is_large_area(sum(edges[1::2]) - sum(edges[::2]), len(edges) // 2)
