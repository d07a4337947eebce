"""Reads pieces from nodes: one call a node, and another copy if that is slow or lacks some."""

import asyncio
import functools
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.errors import PeerBug, Unavailable
from cubelake.flow.hedging import Hedging, first_of
from cubelake.flow.tasks import all_of
from cubelake.gateway.reading.routing import route
from cubelake.gateway.site import Site
from cubelake.membership.node_link import NodeLink
from cubelake.model.arrays import Ints
from cubelake.model.pieces import COUNT, VOLUME, Address, pieces_at, rows_of, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.query.gaps import LOST, UNREACHABLE
from cubelake.runtime import runtime
from cubelake.transport import Reply

LEAST_HEDGE_DELAY = 0.04
DIGEST_BYTES = 16


@dataclass(slots=True)
class Fetched:
    replies: list[Reply[Tiles]] = field(default_factory=list)
    gaps: list[tuple[str, Ints]] = field(default_factory=list)  # why, and the pieces

    def __iadd__(self, other: "Fetched") -> "Fetched":
        self.replies += other.replies
        self.gaps += other.gaps
        return self

    def insist(self, *tolerated: str) -> "Fetched":
        """Raises Unavailable if there is a gap of any other kind."""
        for reason, pieces in self.gaps:
            if reason not in tolerated:
                raise Unavailable(f"fields of volume {pieces[0, VOLUME]} are {reason}")
        return self


class Asked(NamedTuple):
    """The nodes that were asked for some pieces already."""

    tried: frozenset[NodeLink] = frozenset()
    lacking: frozenset[NodeLink] = frozenset()  # those that answered that they have no sound copy


NOBODY = Asked()


class Fanout:
    """`cost` is about the seconds that one field takes a healthy node through its byte index."""

    def __init__(self, site: Site, call: Read, cost: float, bulk: bool = False) -> None:
        self._site = site
        self._call = call
        self._pace = site.read_paces[call.want, bulk]
        self._cost = cost
        self._bulk = bulk

    async def read(self, pieces: Ints, asked: Asked = NOBODY) -> Fetched:
        fetched = Fetched()
        try:
            groups = self._assign(pieces, asked)
        except Unavailable:
            await self._site.nodes.look_for_restarts()
            await self._site.nodes.await_names()
            pieces, fetched.gaps = self._set_gaps_aside(pieces, asked)
            groups = self._assign(pieces, asked) if len(pieces) else {}
        if not asked.tried:
            self._site.metrics.fan_out.observe(len(groups))
        for part in await all_of([self._hedged(n, own, asked) for n, own in groups.items()]):
            fetched += part
        return fetched

    def _assign(self, pieces: Ints, asked: Asked) -> dict[NodeLink, Ints]:
        return route(
            self._site, pieces, self._cost, asked.tried, self._call.ranges, self._pace.ratio
        )

    def _set_gaps_aside(self, pieces: Ints, asked: Asked) -> tuple[Ints, list[tuple[str, Ints]]]:
        reasons: dict[str, list[int]] = {}
        for number in np.unique(pieces[:, VOLUME]).tolist():
            if reason := self._why_unreadable(number, asked):
                reasons.setdefault(reason, []).append(number)
        among = {reason: np.isin(pieces[:, VOLUME], own) for reason, own in reasons.items()}
        rest = pieces[~np.any([np.zeros(len(pieces), bool), *among.values()], axis=0)]
        return rest, [(reason, pieces[which]) for reason, which in among.items()]

    def _why_unreadable(self, number: int, asked: Asked) -> str | None:
        site = self._site
        layout = site.layout_of(number)
        holders = site.nodes.holding(layout.read_from() if layout else ())
        if any(node.up and node not in asked.tried for node in holders):
            return None
        certain = layout and asked.lacking.issuperset(holders) and site.knows_all(layout)
        return LOST if certain else UNREACHABLE

    async def _hedged(self, node: NodeLink, pieces: Ints, asked: Asked) -> Fetched:
        cost, asked = (
            self._cost * int(pieces[:, COUNT].sum()),
            asked._replace(tried=asked.tried | {node}),
        )
        short: list[Fetched] = []

        async def elsewhere() -> Fetched:
            fetched = await self.read(pieces, asked)
            short.append(fetched)  # With gaps, it counts only if the first node fails.
            return fetched.insist()

        ask = functools.partial(self._ask, node, pieces, asked, cost)
        delay = LEAST_HEDGE_DELAY + 3 * self._pace.ratio * (cost + node.reading)
        try:
            return await first_of([ask, elsewhere], Hedging(delay), self._site.node_hedges)
        except Unavailable as error:
            if isinstance(error, PeerBug) or not short:
                raise
            return short[0]

    async def _ask(self, node: NodeLink, pieces: Ints, asked: Asked, cost: float) -> Fetched:
        call = msgspec.structs.replace(self._call, pieces=pieces.tobytes(), bulk=self._bulk)
        node.reading += cost
        began, queued = runtime().monotonic(), node.reading
        expected = self._pace.ratio * queued
        try:
            reply = await (node.bulk if self._bulk else node.reads).call(call)
        except asyncio.CancelledError:
            node.observe(runtime().monotonic() - began, expected, finished=False)
            raise
        finally:
            node.reading -= cost
        took = runtime().monotonic() - began
        node.observe(took, expected, finished=True)
        self._pace.observe(late=took > expected)
        fetched = Fetched([reply])
        if reply.value.lacking:
            asked = asked._replace(lacking=asked.lacking | {node})
            fetched += await self.read(table_of(reply.value.lacking), asked)
        return fetched


async def read_digests(
    site: Site, addresses: list[Address], *, verify: bool = False
) -> list[bytes | None]:
    """The digest of the message at each address, or None if no node has it any more.

    With `verify` a node reads the message too, and None means that no copy is sound.
    """
    if not addresses:
        return []
    call, cost = Read("digests", b"", verify=verify), 1e-4 if verify else 1e-6
    fetched = await Fanout(site, call, cost, bulk=verify).read(pieces_at(addresses))
    digests: list[bytes | None] = [None] * len(addresses)
    for reply in fetched.insist(LOST).replies:
        rows = rows_of(b"".join(tile.spans for tile in reply.value.tiles)).tolist()
        for at, row in enumerate(rows):
            digests[row] = bytes(reply.body[at * DIGEST_BYTES :][:DIGEST_BYTES])
    return digests
