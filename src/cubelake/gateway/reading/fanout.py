"""Reads pieces from nodes: one call a node, and another copy if that is slow or lacks some."""

import asyncio
import functools
import time

import msgspec
import numpy as np

from cubelake.errors import Unavailable
from cubelake.gateway.racing import all_of, first_of
from cubelake.gateway.reading.routing import route
from cubelake.gateway.site import Site
from cubelake.membership.nodes import NodeLink
from cubelake.model.arrays import Ints
from cubelake.model.pieces import COUNT, Address, pieces_at, rows_of, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.transport import Reply

Replies = list[Reply[Tiles]]
LEAST_PATIENCE = 0.04
DIGEST_BYTES = 16


class Fanout:
    """`cost` is about the seconds that one field takes a healthy node through its byte index."""

    def __init__(self, site: Site, call: Read, cost: float, bulk: bool = False) -> None:
        self._site = site
        self._call = call
        self._pace = site.read_paces[call.want, bulk]
        self._cost = cost
        self._bulk = bulk

    async def read(self, pieces: Ints, tried: frozenset[NodeLink] = frozenset()) -> Replies:
        try:
            groups = self._assign(pieces, tried)
        except Unavailable:
            await self._site.nodes.look_for_restarts()
            groups = self._assign(pieces, tried)
        if not tried:
            self._site.metrics.fan_out.observe(len(groups))
        work = [self._hedged(node, group, tried | {node}) for node, group in groups.items()]
        return [reply for replies in await all_of(work) for reply in replies]

    def _assign(self, pieces: Ints, tried: frozenset[NodeLink]) -> dict[NodeLink, Ints]:
        return route(self._site, pieces, self._cost, tried, self._call.ranges)

    async def _hedged(self, node: NodeLink, pieces: Ints, tried: frozenset[NodeLink]) -> Replies:
        cost = self._cost * int(pieces[:, COUNT].sum())
        ask = functools.partial(self._ask, node, pieces, tried, cost)
        elsewhere = functools.partial(self.read, pieces, tried)
        patience = LEAST_PATIENCE + 3 * self._pace.ratio * (cost + node.reading)
        return await first_of([ask, elsewhere], patience, self._site.node_hedges)

    async def _ask(
        self, node: NodeLink, pieces: Ints, tried: frozenset[NodeLink], cost: float
    ) -> Replies:
        call = msgspec.structs.replace(self._call, pieces=pieces.tobytes(), bulk=self._bulk)
        node.reading += cost
        began, queued = time.monotonic(), node.reading
        expected = self._pace.ratio * queued
        try:
            reply = await (node.bulk if self._bulk else node.reads).call(call)
        except asyncio.CancelledError:
            node.observe(time.monotonic() - began, expected, finished=False)
            raise
        finally:
            node.reading -= cost
        took = time.monotonic() - began
        node.observe(took, expected, finished=True)
        self._pace.observe(late=took > expected)
        if reply.value.lacking:
            return [reply, *await self.read(table_of(reply.value.lacking), tried)]
        return [reply]


async def read_digests(site: Site, addresses: list[Address]) -> list[bytes]:
    """The digest of the message at each address."""
    if not addresses:
        return []
    digests = np.zeros((len(addresses), DIGEST_BYTES), np.uint8)
    for reply in await Fanout(site, Read("digests", b""), 1e-6).read(pieces_at(addresses)):
        rows = rows_of(b"".join(tile.spans for tile in reply.value.tiles))
        digests[rows] = np.frombuffer(reply.body, np.uint8).reshape(-1, DIGEST_BYTES)
    return [row.tobytes() for row in digests]
