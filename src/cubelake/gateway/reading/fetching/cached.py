"""Knows each disk's cached copies, and reads whole fields from them.

A copy is asked for the digest that the field's stripe has. So it gives the same bytes or none,
however stale this gateway's list of copies is.
"""

import contextlib
from typing import NamedTuple, Protocol

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.errors import Unavailable
from cubelake.gateway.reading.fetching.second_copies import SecondCopies
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import VOLUME, Address, FieldList, expand, gather, rows_of, spans_of
from cubelake.node.calls import SECOND_COPIES, ListCached, ReadCached, Tile, Tiles, digest_volumes
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.transport import Reply

LIST_WAIT = 2.0
# A copy is given up if it is slower than this. The stripe would take the disks far longer.
LEAST_WAIT, LEAST_RATE = 2.0, 5e6


class Digests(Protocol):
    async def digests(self, addresses: list[Address]) -> list[bytes | None]: ...


class Listing(NamedTuple):
    holdings: int  # the digest of the volumes, as in the disk's vitals
    volumes: frozenset[int]
    shards: frozenset[int]  # the numbers of its second copies


class CachedReads:
    def __init__(self, catalog: Replica, nodes: Nodes, stored: Digests) -> None:
        self._catalog, self._nodes, self._stored = catalog, nodes, stored
        self.by_disk: dict[str, Listing] = {}
        self.has_fields, self.shards = False, SecondCopies()

    async def refresh(self) -> None:
        """Asks each disk whose heartbeat shows that its list has changed.

        One that is down keeps its list for `repair_after`, so that a reboot has nothing copied.
        """
        nodes = {d: n for d, n in self._nodes.by_disk.items() if n.vitals and n.vitals.cached}
        if not all(node.up for node in nodes.values()):
            health = self._nodes.health().disks
            nodes = {disk: node for disk, node in nodes.items() if not health[disk].overdue}
        told = {disk: n.vitals.cached for disk, n in nodes.items() if n.vitals}
        known = self.by_disk
        for disk in sorted(known.keys() - told.keys()):
            self.shards.note(disk, known.pop(disk).shards, frozenset())
        stale = [disk for disk in told if disk not in known or known[disk].holdings != told[disk]]
        stale = list(self._nodes.answering(stale))
        lists = await answers_from(stale, lambda d: nodes[d].control.ask(ListCached(), LIST_WAIT))
        for disk, numbers in lists.items():
            shards = frozenset(number for number in numbers if number >= SECOND_COPIES)
            self.shards.note(disk, known[disk].shards if disk in known else frozenset(), shards)
            known[disk] = Listing(digest_volumes(numbers), frozenset(numbers) - shards, shards)
        self.has_fields = any(own.volumes for own in known.values())
        self.shards.end_doubts()

    async def read(self, slices: Ints, analyst: str) -> tuple[list[Reply[Tiles]], Ints]:
        """Returns what the copies gave, and the slices that are left."""
        numbers, slow = set(slices[:, VOLUME].tolist()), self._nodes.waits.verdict(bulk=True).waits
        holders = {
            number: node
            for disk, node in self._nodes.answering(self.by_disk).items()
            if node not in slow
            for number in sorted(self.by_disk[disk].volumes & numbers)
        }
        if not holders:
            return [], slices
        fields = expand(slices)
        reads = [self._read(one, fields[fields.volume == n], analyst) for n, one in holders.items()]
        replies = [reply for reply in await all_of(reads) if reply]
        served = rows_of(b"".join(reply.value.tiles[0].spans for reply in replies))
        left = fields[~np.isin(fields.row, served)]
        return replies, gather(left) if len(left) else slices[:0]

    async def _read(self, node: NodeLink, fields: FieldList, analyst: str) -> Reply[Tiles] | None:
        """The fields are of one volume."""
        with contextlib.suppress(Unavailable):
            digests = await self._stored.digests(fields.addresses())
            if not len(fields := fields[np.array(list(map(bool, digests)))]):
                return None
            number, slices = int(fields.volume[0]), gather(fields).tobytes()
            call = ReadCached(number, slices, [*filter(None, digests)], analyst)
            size = self._catalog.view.estimate_bytes(gather(fields))
            reply = await node.bulk.call(call, timeout=LEAST_WAIT + size / LEAST_RATE)
            if (lengths := np.array(reply.value, "<i8")).any():
                spans, size = spans_of(fields.row[lengths > 0]), int(lengths.sum())
                tile = Tile(spans, size, lengths[lengths > 0].tobytes())
                return Reply(Tiles([tile], read_bytes=size), reply.buffers)
        return None
