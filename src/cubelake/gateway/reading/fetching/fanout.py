"""Reads slices from disks, in one call to each node. Another disk stands in for a slow one."""

import asyncio
import contextlib
import functools
from itertools import starmap

import msgspec
import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.errors import PeerBug, Unavailable
from cubelake.gateway.locator import Located, Locator
from cubelake.gateway.metrics import Metrics
from cubelake.gateway.reading.fetching.routing import route, share_among_copies
from cubelake.gateway.reading.fetching.second_copies import SecondCopies, in_originals
from cubelake.gateway.reading.fetching.sending import FIRST_LOOK, Asked, Sender, Sent
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.waits import STUCK
from cubelake.model.arrays import Ints
from cubelake.model.ranges import as_ranges, count_cells
from cubelake.model.slices import POSITION, ROW, SLOT_POSITIONS, VOLUME, table_of
from cubelake.node.calls import SECOND_COPIES, Read, Tiles
from cubelake.query.completeness.gaps import LOST, UNREACHABLE
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import Attempt, Hedging, first_of
from cubelake.scheduling.tasks import abandon, all_of, until_all_end
from cubelake.transport import Reply

NEVER, LOOK_FOR_SEALS = 86400.0, 0.25  # seconds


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


NOBODY = Asked()


def _slices_of(sent: Sent) -> Ints:
    slices = in_originals(np.concatenate([*sent.parts.values()]))
    return slices[slices[:, ROW].argsort(kind="stable")]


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
        copies: SecondCopies | None = None,
    ) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._metrics, self._waits = metrics, nodes.waits
        self._call, self._cost, self._is_bulk = call, cost, bulk or call.is_bulk
        self._sender = Sender(catalog, nodes, locator, call, cost, bulk)
        self._copies = copies if call.screened and self._sender.is_plain else None

    async def read(
        self, slices: Ints, asked: Asked = NOBODY, located: Located | None = None
    ) -> Fetched:
        """With `located`, the caller has only just found where these slices are."""
        fetched = Fetched()
        try:
            groups = self._assign(slices, asked, located)
        except Unavailable:
            await self._nodes.look_for_restarts()
            await self._nodes.await_names()
            slices, gaps = self._set_gaps_aside(self._catalog.view.into_stripes(slices), asked)
            for reason, own in gaps:
                fetched += await self._from_stripes(reason, own)
            groups = self._assign(slices, asked) if len(slices) else {}
        if not asked.tried:
            self._metrics.fan_out.observe(len({node.machine or node for node in groups}))
        fetched += await self._gather(self._sender.send_all(groups, asked))
        return fetched

    async def _gather(self, sent: list[Sent]) -> Fetched:
        """Most calls are answered before any hedge is due, and need no task to watch them."""
        fetched, watched = Fetched(), []
        try:
            await until_all_end([one.reply for one in sent], FIRST_LOOK)
            for one in sent:
                if one.is_whole():
                    fetched.replies.append(one.reply.result())
                else:
                    watched.append(self._watched(one))
            for part in await all_of(watched):
                fetched += part
        finally:
            for one in sent:
                one.reply.cancel()
        return fetched

    def machines_for(self, slices: Ints) -> set[str]:
        """Those that `read` would now call, or have another stand in for."""
        try:
            return set(starmap(self._sender.machine_needed, self._assign(slices, NOBODY).items()))
        except Unavailable:
            return set()

    def _assign(
        self, slices: Ints, asked: Asked, located: Located | None = None
    ) -> dict[NodeLink, Ints]:
        nodes, located, call = self._nodes, located or self._locator.locate(slices), self._call
        slow = self._waits.verdict(bulk=self._is_bulk).waits
        pace, copies = self._sender.pace.ratio, self._copies.disks if self._copies else {}
        routes = route(nodes, located, call, self._cost, asked.tried, pace, slow, copies)
        if call.ranges and nodes.usual_disk.must_seek:
            return share_among_copies(nodes, located, routes, asked.tried, slow)
        return routes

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

    async def _watched(self, sent: Sent) -> Fetched:
        """A copy that is sealed meanwhile is left at once, as its seeks hold a disk's threads."""
        if sent.before.tried or not (self._call.ranges and self._nodes.usual_disk.must_seek):
            return await self._hedged(sent)
        reading = asyncio.create_task(self._hedged(sent))
        try:
            while not reading.done():
                volumes = filter(None, map(self._catalog.view.volumes.get, sent.volumes))
                if not all(volume.disks for volume in volumes):
                    abandon([reading])
                    return await self.read(_slices_of(sent))
                await until_all_end([reading], LOOK_FOR_SEALS)
            return reading.result()
        finally:
            abandon([reading])

    async def _hedged(self, sent: Sent) -> Fetched:
        """A disk that is not itself stuck may be asked again, and told to go round a helper."""
        stuck, short = await self._until_stuck(sent), list[Fetched]()
        avoided = stuck if stuck and not set(stuck).issuperset(sent.parts) else sent.parts
        asked = sent.before._replace(tried=sent.before.tried.union(avoided))

        async def elsewhere() -> Fetched:
            fetched = await self.read(_slices_of(sent), asked)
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
        await self._until_late(sent)
        while not sent.reply.done():
            if self._is_quicker_elsewhere(sent):
                waits.inquire(next(iter(sent.parts)), at_once=True)  # No read need find that out.
                waits.rest(sent.parts, bulk=sent.pending.is_bulk)
                waits.account(hedged=len(sent.volumes))
                waits.detours["hedge to a copy"] += 1
                return list(sent.parts)
            waits.inquire(next(iter(sent.parts)))
            stuck = waits.stuck(sent.pending)
            # A helper that the node was told to avoid, and has called, cannot be done without.
            is_news = (
                not sent.parts.keys().isdisjoint(stuck) or self._sender.avoided() != sent.avoided
            )
            if stuck and is_news and waits.can_afford() and self._has_spare(sent):
                waits.rest(stuck, bulk=sent.pending.is_bulk)
                waits.account(hedged=len(sent.volumes))
                waits.detours["other hedge"] += 1
                return stuck
            await until_all_end([sent.reply], waits.look_every())
        return []

    async def _until_late(self, sent: Sent) -> None:
        """A large read may rightly take long, but need not if its machine is slow for others."""
        while (early := sent.began + sent.first_look - runtime().monotonic()) > 0:
            has_copies = self._copies and self._copies.disks
            step = self._waits.verdict().limit if has_copies else early
            await until_all_end([sent.reply], min(early, step))
            if early <= step or sent.reply.done() or self._is_quicker_elsewhere(sent):
                return

    def _is_quicker_elsewhere(self, sent: Sent) -> bool:
        """Whether other disks have all its bytes, and would wait much less than it already has."""
        if not (self._copies and self._copies.disks):
            return False
        late, waits = (now := runtime().monotonic()) - sent.pending.due, self._waits
        if (there := waits.expected(next(iter(sent.parts)))) > waits.verdict().limit:
            late = max(late, min(there, now - sent.began))
        if not waits.is_worth_a_hedge(late):
            return False
        asked = sent.before._replace(tried=sent.before.tried.union(sent.parts))
        with contextlib.suppress(Unavailable):
            return all(
                STUCK * waits.expected(node) < late and not self._sender.stands_in(node, own)
                for node, own in self._assign(_slices_of(sent), asked).items()
            )
        return False

    def _has_spare(self, sent: Sent) -> bool:
        """Otherwise a hedge would only wait for a slow disk too, and hold up another."""
        avoided, volumes = self._sender.avoided(), self._catalog.view.volumes
        for volume in map(volumes.get, sent.volumes):
            if not volume or not (volume.stripe or self._nodes.usual_disk.must_seek):
                return True
            holders = set(self._nodes.holding(volume.disks))
            needed = volume.stripe.data_shards if volume.stripe else sum(n.up for n in holders) - 1
            if len(holders - avoided) >= needed:
                return True
        return False

    def _waits_for_a_node(self, lacking: Ints, short: list[int]) -> bool:
        """Whether all that is lacking needs a shard whose node is down.

        Another node would only gather the same shards again, and so delay the refusal.
        """
        volumes = self._catalog.view.volumes
        return all(
            number in short
            and number in volumes
            and not all(node.up for node in self._nodes.holding(volumes[number].disks))
            for number in set(lacking[:, VOLUME].tolist())
        )

    async def _completed(self, sent: Sent) -> Fetched:
        """Its reply, from each disk what that has left, and from others what a disk lacks."""
        reply, nodes = await sent.reply, list(sent.parts)
        fetched, tiles = Fetched([reply]), reply.value
        if tiles.left:
            reads = [self._sender.go_on(sent, leftover) for leftover in tiles.left]
            fetched += await self._gather(reads)
        if not tiles.lacking:
            return fetched
        slices = table_of(tiles.lacking)
        if (are_copies := slices[:, VOLUME] >= SECOND_COPIES).any():
            fetched += await self._without_copies(slices[are_copies], sent.before)
        if len(slices := slices[~are_copies]):
            tried, lacking = sent.before
            if self._waits_for_a_node(slices, tiles.short):
                tried = frozenset(self._nodes.all.values())
            asked = Asked(tried.union(nodes), lacking if tiles.unsure else lacking.union(nodes))
            fetched += await self.read(slices, asked)
        return fetched

    async def _without_copies(self, slices: Ints, asked: Asked) -> Fetched:
        """Second copies have failed. That says nothing of the disks' other bytes, or of a loss.

        An area may need chunks of two shards, and so fail at a copy that serves all other reads.
        """
        if self._copies and count_cells(as_ranges(self._call.ranges)) == 1:
            self._copies.doubt(slices[:, VOLUME].tolist())
        self._copies = None
        self._waits.detours["from a copy that failed"] += 1
        return await self.read(in_originals(slices), asked)
