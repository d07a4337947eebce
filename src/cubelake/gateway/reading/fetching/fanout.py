"""Reads slices from disks, in one call to each node. Another disk stands in for a slow one."""

import asyncio
import contextlib
import functools
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.volume_rows import Volume
from cubelake.errors import PeerBug, Unavailable
from cubelake.flow.hedging import Attempt, Hedging, first_of
from cubelake.flow.tasks import all_of, until_all_end
from cubelake.gateway.locator import Locator
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.reading.fetching.routing import rebuilt, route, share_among_copies
from cubelake.gateway.timing import note_call
from cubelake.kernel.slices import count_fields
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.waits import Pending
from cubelake.model.arrays import Ints
from cubelake.model.ranges import as_ranges, count_cells
from cubelake.model.slices import COUNT, POSITION, SLOT_POSITIONS, VOLUME, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.query.completeness.gaps import LOST, UNREACHABLE
from cubelake.runtime import runtime
from cubelake.transport import Bundling, Reply

SEALED_MESSAGE_COST = 10  # times that of a copy: it is gathered from every piece of its grid
MAP_COST, MAP_STEPS = 1e-3, 8  # A few steps of so costly an area are gathered much like that.
SEEKS_A_FIELD = 6  # its own three, to its index and its values, and as many for other readers
SEEKS_BEFORE_HEDGING = 20  # A rebuild takes about as many, and delays other readers.
HARD_DISK_RATE = 100e6  # bytes a second, beside other reads
COLD_MESSAGE_PACE = 3.0  # Gathering it twice would only make slow disks slower.
BULK_MARGIN = 3  # times its p90, from which a large read is late
FIRST_LOOK = 0.04  # seconds, within which most reads are answered
NEVER = 86400.0  # seconds


class Fetched(msgspec.Struct):
    replies: list[Reply[Tiles]] = []
    gaps: list[tuple[str, Ints]] = []  # why, and the slices

    def __iadd__(self, other: "Fetched") -> "Fetched":
        self.replies += other.replies
        self.gaps += other.gaps
        return self

    def insist(self, *tolerated: str) -> "Fetched":
        """Raises Unavailable if there is a gap of any other kind."""
        for reason, slices in self.gaps:
            if reason not in tolerated:
                raise Unavailable(f"fields of volume {slices[0, VOLUME]} are {reason}")
        return self


class Asked(NamedTuple):
    """The nodes that were asked for some slices already."""

    tried: frozenset[NodeLink] = frozenset()
    lacking: frozenset[NodeLink] = frozenset()  # those that answered that they have no sound copy


NOBODY = Asked()


class Sent(msgspec.Struct):
    """What one disk is asked."""

    node: NodeLink
    slices: Ints
    asked: Asked  # this node too
    volumes: list[int]
    cost: float
    queued: float  # that, and the cost of the node's other reads
    began: float
    first_look: float  # seconds from then
    pending: Pending
    avoided: frozenset[NodeLink]  # the disks that were slow or down then
    reply: asyncio.Future[Reply[Tiles]]

    def is_whole(self) -> bool:
        reply = self.reply
        return reply.done() and not (reply.exception() or reply.result().value.lacking)


class Fanout:
    """`cost` is about the seconds that one field takes a healthy node through its byte index."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        metrics: Metrics,
        call: Read,
        cost: float,
        bulk: bool = False,
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._metrics, self._waits = metrics, nodes.waits
        self._call = call
        self._pace = nodes.read_paces["reduce" if call.reduce else call.want, bulk]
        self._cost = cost
        self._bulk, self._is_bulk = bulk, bulk or call.is_bulk

    async def read(self, slices: Ints, asked: Asked = NOBODY) -> Fetched:
        fetched = Fetched()
        try:
            groups = self._assign(slices, asked)
        except Unavailable:
            await self._nodes.look_for_restarts()
            await self._nodes.await_names()
            slices, gaps = self._set_gaps_aside(self._catalog.view.into_stripes(slices), asked)
            for reason, own in gaps:
                fetched += await self._from_stripes(reason, own)
            groups = self._assign(slices, asked) if len(slices) else {}
        if not asked.tried:
            self._metrics.fan_out.observe(len({node.machine or node for node in groups}))
        sent = [self._send(node, own, asked) for node, own in groups.items()]
        try:
            fetched += await self._gather(sent)
        finally:
            for one in sent:
                one.reply.cancel()
        return fetched

    async def _gather(self, sent: list[Sent]) -> Fetched:
        """Most calls are answered before any hedge is due, and need no task to watch them."""
        fetched, watched = Fetched(), []
        await until_all_end([one.reply for one in sent], FIRST_LOOK)
        for one in sent:
            if one.is_whole():
                fetched.replies.append(one.reply.result())
            else:
                watched.append(self._hedged(one))
        for part in await all_of(watched):
            fetched += part
        return fetched

    def machines_for(self, slices: Ints) -> set[str]:
        """Those that `read` would call now."""
        try:
            return {node.section.name for node in self._assign(slices, NOBODY)}
        except Unavailable:
            return set()

    def _assign(self, slices: Ints, asked: Asked) -> dict[NodeLink, Ints]:
        nodes, located, call = self._nodes, self._locator.locate(slices), self._call
        slow = self._waits.verdict(bulk=self._is_bulk).waits
        routes = route(nodes, located, call, self._cost, asked.tried, self._pace.ratio, slow)
        if call.ranges and nodes.usual_disk.must_seek:
            return share_among_copies(nodes, located, routes, asked.tried, slow)
        return routes

    def _disk_wait(self, slices: Ints) -> float:
        """How long a healthy disk may keep this read. A hard one seeks to each unsealed field."""
        disk, volumes = self._nodes.usual_disk, self._catalog.view.volumes
        if not (self._call.ranges and disk.must_seek):
            return disk.longest_wait
        counts = slices[:, [VOLUME, COUNT]].tolist()
        unsealed = sum(
            n for number, n in counts if number in volumes and not volumes[number].stripe
        )
        seeks = SEEKS_BEFORE_HEDGING + unsealed * SEEKS_A_FIELD
        return disk.longest_wait + seeks * disk.seconds_a_read

    async def _from_stripes(self, reason: str, slices: Ints) -> Fetched:
        """What no copy gives. A sealed volume has copies again once a lost field is restored."""
        moved = self._catalog.view.into_stripes(slices, despite_copies=True)
        is_sealed = moved[:, VOLUME] != slices[:, VOLUME]
        fetched = await self.read(moved[is_sealed]) if is_sealed.any() else Fetched()
        fetched.gaps = [(reason if why == LOST else why, own) for why, own in fetched.gaps]
        left = slices[~is_sealed]
        if reason == LOST:
            left = await self._from_replaced(left, fetched)
        if len(left):
            fetched.gaps.append((reason, left))
        return fetched

    async def _from_replaced(self, slices: Ints, fetched: Fetched) -> Ints:
        """What stripes have lost, from the copies that they replaced, if those are not freed yet.

        Returns what is lost even so.
        """
        volumes, lost = self._catalog.view.volumes, [slices[:0]]
        places = np.column_stack([slices[:, VOLUME], slices[:, POSITION] // SLOT_POSITIONS])
        for place in np.unique(places, axis=0):
            own, (number, slot) = slices[(places == place).all(axis=1)], place.tolist()
            stripe = volumes[number].stripe if number in volumes else None
            if stripe and (volume := volumes.get(stripe.volumes[slot])):
                own[:, VOLUME], own[:, POSITION] = (
                    stripe.volumes[slot],
                    own[:, POSITION] % SLOT_POSITIONS,
                )
                for node in self._nodes.answering(volume.replaced).values():
                    call = msgspec.structs.replace(self._call, slices=own.tobytes())
                    with contextlib.suppress(Unavailable):
                        if len(own):
                            fetched.replies.append(reply := await node.bulk.call(call))
                            own = table_of(reply.value.lacking)
            lost.append(own)
        return np.concatenate(lost)

    def _set_gaps_aside(self, slices: Ints, asked: Asked) -> tuple[Ints, list[tuple[str, Ints]]]:
        reasons: dict[str, list[int]] = {}
        for number in np.unique(slices[:, VOLUME]).tolist():
            if reason := self._why_unreadable(number, asked):
                reasons.setdefault(reason, []).append(number)
        among = {reason: np.isin(slices[:, VOLUME], own) for reason, own in reasons.items()}
        rest = slices[~np.any([np.zeros(len(slices), bool), *among.values()], axis=0)]
        return rest, [(reason, slices[which]) for reason, which in among.items()]

    def _why_unreadable(self, number: int, asked: Asked) -> str | None:
        layout = self._locator.layout_of(number)
        holders = self._nodes.holding(layout.disks if layout else ())
        if any(node.up and node not in asked.tried for node in holders):
            return None
        certain = layout and asked.lacking.issuperset(holders) and self._locator.knows_all(layout)
        return LOST if certain else UNREACHABLE

    def _send(self, node: NodeLink, slices: Ints, asked: Asked) -> Sent:
        fields, avoided = count_fields(slices), self._avoided()
        volume = self._catalog.view.volumes.get(slices.item(0, VOLUME))
        helped, extra = self._rebuilds(node, fields) if avoided or asked.tried else (0, 0)
        self._waits.account(0 if asked.tried else len(fields), extra)
        cost = self._cost * sum(fields.values())
        if volume and volume.stripe and self._is_gathered(slices):
            cost *= SEALED_MESSAGE_COST
        cost += self._cost * helped
        node.reading += cost
        holders = self._locator.pack_holders(fields, asked.tried - asked.lacking)
        call = msgspec.structs.replace(
            self._call, slices=slices.tobytes(), bulk=self._bulk, holders=holders
        )
        is_bulk, began = self._is_bulk or self._is_map(slices), runtime().monotonic()
        alone, queued = self._allowances(slices, volume, cost, node.reading, is_bulk=is_bulk)
        # Its reply waits for the node's other disks, but never so long that it would look late.
        bundling = Bundling(call.request, (alone + self._waits.look_every()) / 2)
        reply = (node.bulk if self._bulk else node.reads).begin(call, bundling)
        pending = Pending(node, began + queued, is_bulk)
        if call.analyst and not self._call.is_bulk:  # Downloads and statistics have own queues.
            pending.analyst = call.analyst
        self._waits.begin(pending)
        asked = Asked(asked.tried | {node}, asked.lacking)
        terms = list(fields), cost, node.reading, began, FIRST_LOOK + alone, pending, avoided
        sent = Sent(node, slices, asked, *terms, reply)
        reply.add_done_callback(functools.partial(self._observe, sent))
        return sent

    def _avoided(self) -> frozenset[NodeLink]:
        return frozenset((*self._waits.verdict(bulk=self._is_bulk).waits, *self._nodes.down()))

    def _rebuilds(self, node: NodeLink, fields: dict[int, int]) -> tuple[int, int]:
        """The fields that its helpers read, and the stripes that they read only to save time."""
        nodes, helped, extra = self._nodes, 0, 0
        stripes = rebuilt(self._catalog.view.volumes, nodes.disk_of(node), fields, self._call)
        for number, owner, helpers in stripes:
            helped += fields[number] * helpers
            extra += helpers * len(nodes.answering([owner]))
        return helped, extra

    def _allowances(
        self, slices: Ints, volume: Volume | None, cost: float, queued: float, *, is_bulk: bool
    ) -> tuple[float, float]:
        """The seconds that a healthy disk may take: for this alone, and with its other reads."""
        pace, disk_wait, least = self._pace.ratio, self._disk_wait(slices), 0.0
        if not is_bulk:  # All that it waits for others counts against the disk.
            return (work := min(pace, 1.0) * cost + disk_wait), work
        if volume and volume.stripe and self._is_gathered(slices):
            pace = max(pace, COLD_MESSAGE_PACE)
        if volume and volume.stripe and (self._call.reduce or self._is_gathered(slices)):
            least = self._spanned(volume.bytes, volume.stripe.data_shards) / HARD_DISK_RATE
        alone = max(least, BULK_MARGIN * pace * cost + disk_wait)
        return alone, alone + BULK_MARGIN * pace * (queued - cost)

    def _is_map(self, slices: Ints) -> bool:
        is_costly = self._cost >= MAP_COST and not self._call.reduce
        return is_costly and slices[:, COUNT].sum() <= MAP_STEPS

    def _is_gathered(self, slices: Ints) -> bool:
        """From every piece of its grid, if it is sealed."""
        return self._call.want == "messages" or bool(self._call.ranges and self._is_map(slices))

    async def _hedged(self, sent: Sent) -> Fetched:
        """If only a helper is stuck, the same disk may do, once it is told to go round that."""
        stuck, short = await self._until_stuck(sent), list[Fetched]()
        asked = sent.asked
        if stuck and sent.node not in stuck:
            asked = asked._replace(tried=asked.tried - {sent.node} | set(stuck))

        async def elsewhere() -> Fetched:
            fetched = await self.read(sent.slices, asked)
            short.append(fetched)  # With gaps, it counts only if the first node fails.
            return fetched.insist()

        attempts: list[Attempt[Fetched]] = [functools.partial(self._completed, sent), elsewhere]
        try:
            return await first_of(attempts, Hedging(0.0 if stuck else NEVER))
        except Unavailable as error:
            if isinstance(error, PeerBug) or not short:
                raise
            return short[0]

    async def _until_stuck(self, sent: Sent) -> list[NodeLink]:
        """The disks that a hedge should go round, or none if the reply came first."""
        waits = self._waits
        await until_all_end([sent.reply], sent.began + sent.first_look - runtime().monotonic())
        while not sent.reply.done():
            waits.inquire(sent.node)
            stuck = waits.stuck(sent.pending)
            # A helper that the node was told to avoid, and has called, cannot be done without.
            is_news = sent.node in stuck or self._avoided() != sent.avoided
            if stuck and is_news and waits.can_afford() and self._has_spare(sent):
                waits.rest(stuck, bulk=sent.pending.is_bulk)
                waits.account(0, len(sent.volumes))
                return stuck
            await until_all_end([sent.reply], waits.look_every())
        return []

    def _has_spare(self, sent: Sent) -> bool:
        """Otherwise a hedge would only wait for a slow disk too, and hold up another."""
        avoided, volumes = self._avoided(), self._catalog.view.volumes
        for volume in map(volumes.get, sent.volumes):
            if not (volume and volume.stripe):
                return True
            if len(set(self._nodes.holding(volume.disks)) - avoided) >= volume.stripe.data_shards:
                return True
        return False

    def _waits_for_a_node(self, tiles: Tiles) -> bool:
        """Whether all that is lacking needs a shard whose node is down.

        Another node would only gather the same shards again, and so delay the refusal.
        """
        volumes = self._catalog.view.volumes
        return all(
            number in tiles.short
            and number in volumes
            and not all(node.up for node in self._nodes.holding(volumes[number].disks))
            for number in set(table_of(tiles.lacking)[:, VOLUME].tolist())
        )

    def _spanned(self, stripe_bytes: int, shards: int) -> float:
        """The bytes of one shard among which the cells lie. A hard disk reads through them all."""
        cells, grid_cells = count_cells(as_ranges(self._call.ranges)), self._call.grid_cells
        return stripe_bytes * min(cells / grid_cells if cells and grid_cells else 1, 1 / shards)

    async def _completed(self, sent: Sent) -> Fetched:
        """Its reply, and from other nodes whatever that lacks."""
        reply, asked = await sent.reply, sent.asked
        fetched = Fetched([reply])
        if reply.value.lacking:
            if not reply.value.unsure:
                asked = asked._replace(lacking=asked.lacking | {sent.node})
            if self._waits_for_a_node(reply.value):
                asked = asked._replace(tried=frozenset(self._nodes.all.values()))
            fetched += await self.read(table_of(reply.value.lacking), asked)
        return fetched

    def _observe(self, sent: Sent, reply: asyncio.Future[Reply[Tiles]]) -> None:
        sent.node.reading -= sent.cost
        if reply.cancelled() or reply.exception():
            return self._waits.end(sent.pending, None)
        answered = runtime().monotonic() - reply.result().held
        note_call(sent.node.section.name, sent.began, answered, spent := reply.result().value.spent)
        self._waits.end(sent.pending, answered - spent.helpers)
        self._pace.observe(late=answered - sent.began > self._pace.ratio * sent.queued)
