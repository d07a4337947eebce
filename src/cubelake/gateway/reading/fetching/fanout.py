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
from cubelake.flow.hedging import LEAST_DELAY, Attempt, HedgeBudget, Hedging, first_of, hedge_delay
from cubelake.flow.machine_waits import SLOWER
from cubelake.flow.overload import Backlog
from cubelake.flow.tasks import all_of, until_all_end
from cubelake.gateway.locator import Locator
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.reading.fetching.routing import helpers_fields, route, share_among_copies
from cubelake.gateway.timing import note_call
from cubelake.kernel.slices import count_fields
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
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
OVERDUE_AFTER = 1.0  # seconds from when a call is first hedged
LOOKS_GROW = 1.5  # the time between one look at a late call and the next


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
    volume: Volume | None  # that of its first slice
    cost: float
    queued: float  # that, and the cost of the node's other reads
    disk_wait: float  # for which a healthy disk may keep it
    budget: HedgeBudget
    began: float
    reply: asyncio.Future[Reply[Tiles]]

    def is_whole(self) -> bool:
        reply = self.reply
        return reply.done() and not (reply.exception() or reply.result().value.lacking)


class Watch:
    """Judges one call that would have ended by now, if its node had nothing else to do.

    Calls pile up at a silent node, so their number excuses it only while it answers some.
    """

    def __init__(
        self, nodes: Nodes, node: NodeLink, began: float, limit: float, *, is_small: bool
    ) -> None:
        self._nodes, self._node, self._is_small = nodes, node, is_small
        self._began = self._looked = began
        self._due = self._began + limit

    def is_stuck(self) -> bool:
        """Whether its machine is silent, or reads now go round the disk.

        Each look that finds the disk silent counts against it.
        """
        looked, self._looked = self._looked, runtime().monotonic()
        if self._is_silent() and self._is_slow():
            self._nodes.stragglers.note(self._node, looked, self._looked, 0.0, finished=False)
        return self._is_slow() and (
            self._node in self._nodes.gone_round()
            or self._nodes.silences.is_silent(self._node.section.name)
        )

    def is_late(self) -> bool:
        return (self._is_silent() or runtime().monotonic() >= self._due) and self._is_slow()

    def _is_slow(self) -> bool:
        """If the other machines take nearly as long, a hedge would only add to their queues."""
        return runtime().monotonic() - self._began > SLOWER * self._nodes.waits.usual()

    def _is_silent(self) -> bool:
        """Large reads share a node, so none of them may end for a good while."""
        return self._is_small and self._node.read_at < self._began


class Fanout:
    """`cost` is about the seconds that one field takes a healthy node through its byte index."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        locator: Locator,
        metrics: Metrics,
        backlog: Backlog,
        call: Read,
        cost: float,
        bulk: bool = False,
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._metrics, self._backlog = metrics, backlog
        self._call = call
        self._pace = nodes.read_paces["reduce" if call.reduce else call.want, bulk]
        self._cost = cost
        self._bulk, self._is_small = bulk, not (bulk or call.is_bulk)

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
        await until_all_end([one.reply for one in sent], LEAST_DELAY)
        for one in sent:
            if one.is_whole():
                one.budget.earn()
                fetched.replies.append(one.reply.result())
            else:
                watched.append(self._hedged(one))
        for part in await all_of(watched):
            fetched += part
        return fetched

    def _assign(self, slices: Ints, asked: Asked) -> dict[NodeLink, Ints]:
        located = self._locator.locate(slices)
        routes = route(self._nodes, located, self._call, self._cost, asked.tried, self._pace.ratio)
        if self._call.ranges and self._nodes.usual_disk.must_seek:
            return share_among_copies(self._nodes, located, routes, asked.tried)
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
        fields, late = count_fields(slices), asked.tried - asked.lacking
        volume = self._catalog.view.volumes.get(slices.item(0, VOLUME))
        stripe, cost = volume and volume.stripe, self._cost * sum(fields.values())
        if stripe and self._is_gathered(slices):
            cost *= SEALED_MESSAGE_COST
        holders = self._locator.pack_holders(fields, late)
        call = msgspec.structs.replace(
            self._call, slices=slices.tobytes(), bulk=self._bulk, holders=holders
        )
        budget = self._nodes.rebuilds if stripe and stripe.data_shards > 1 else self._nodes.hedges
        asked, began = Asked(asked.tried | {node}, asked.lacking), runtime().monotonic()
        disk_wait = self._disk_wait(slices)
        if helped := self._helpers_fields(node, slices, is_first_try=len(asked.tried) == 1):
            # Else it would pass for slow, and its own shards would be rebuilt too. It gets the
            # time to go round a slow helper itself.
            cost, disk_wait = cost + self._cost * helped, 2 * disk_wait + LEAST_DELAY
        # Its reply waits for the node's other disks, but never so long that it would be hedged.
        bundling = Bundling(call.request, hedge_delay(self._pace.ratio * cost, disk_wait) / 2)
        reply = (node.bulk if self._bulk else node.reads).begin(call, bundling)
        node.reading += cost
        if self._is_small:
            self._nodes.silences.begin(node.section.name)
        if self._is_small and not helped:  # A rebuild's wait may be for any of its helpers.
            work = min(self._pace.ratio, 1.0) * cost + disk_wait
            self._nodes.waits.begin(node.section.name, reply, work)
        sent = Sent(
            node, slices, asked, volume, cost, node.reading, disk_wait, budget, began, reply
        )
        reply.add_done_callback(functools.partial(self._observe, sent))
        return sent

    def _helpers_fields(self, node: NodeLink, slices: Ints, *, is_first_try: bool) -> int:
        nodes = self._nodes
        if is_first_try and len(nodes.up()) == len(nodes.by_disk) and not nodes.gone_round():
            return 0
        return helpers_fields(self._catalog.view.volumes, nodes.disk_of(node), slices, self._call)

    def _is_map(self, slices: Ints) -> bool:
        is_costly = self._cost >= MAP_COST and not self._call.reduce
        return is_costly and slices[:, COUNT].sum() <= MAP_STEPS

    def _is_gathered(self, slices: Ints) -> bool:
        """From every piece of its grid, if it is sealed."""
        return self._call.want == "messages" or bool(self._call.ranges and self._is_map(slices))

    async def _hedged(self, sent: Sent) -> Fetched:
        short: list[Fetched] = []

        async def elsewhere() -> Fetched:
            fetched = await self.read(sent.slices, sent.asked)
            short.append(fetched)  # With gaps, it counts only if the first node fails.
            return fetched.insist()

        attempts: list[Attempt[Fetched]] = [functools.partial(self._completed, sent), elsewhere]
        hedging = self._hedging(sent)
        try:
            with self._backlog.awaiting(self._call.analyst, hedging.delay + OVERDUE_AFTER):
                return await first_of(attempts, hedging, sent.budget)
        except Unavailable as error:
            if isinstance(error, PeerBug) or not short:
                raise
            return short[0]

    def _hedging(self, sent: Sent) -> Hedging:
        volume, pace, disk_wait = sent.volume, self._pace.ratio, sent.disk_wait
        stripe, is_map = volume and volume.stripe, self._is_map(sent.slices)
        if stripe and self._is_gathered(sent.slices):
            pace = max(pace, COLD_MESSAGE_PACE)
        alone, queued = (hedge_delay(pace * work, disk_wait) for work in (sent.cost, sent.queued))
        if volume and stripe and (self._call.want == "messages" or is_map or self._call.reduce):
            alone = max(alone, self._spanned(volume.bytes, stripe.data_shards) / HARD_DISK_RATE)
        is_small = self._is_small and not is_map
        watch = Watch(self._nodes, sent.node, sent.began, queued, is_small=is_small)
        elapsed = runtime().monotonic() - sent.began
        return Hedging(
            alone, LOOKS_GROW, is_useful=watch.is_late, is_free=watch.is_stuck, elapsed=elapsed
        )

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
        node, now, finished = sent.node, runtime().monotonic(), not reply.cancelled()
        node.reading -= sent.cost
        self._nodes.waits.end(node.section.name, reply, finished=finished)
        has_failed = finished and reply.exception() is not None
        if self._is_small:
            self._nodes.silences.end(node.section.name, answered=finished and not has_failed)
        if has_failed:
            return
        ended = now - reply.result().held if finished else now
        took, expected = ended - sent.began, self._pace.ratio * sent.queued
        node.observe(took, expected, finished=finished)
        limit = hedge_delay(expected, sent.disk_wait)
        if took > limit:
            limit = max(limit, SLOWER * self._nodes.waits.usual())
        self._nodes.stragglers.note(node, sent.began, ended, limit, finished=finished)
        if finished:
            note_call(node.section.name, sent.began, ended, reply.result().value.spent)
            node.read_at = now
            self._pace.observe(late=took > expected)
