"""Answers one disk's Read calls, each in the shortest way that will do."""

import contextlib
import logging
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.flow.spent import Spent, spending
from cubelake.flow.threads import Threads
from cubelake.model.slices import COUNT, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.node.reads.at_once import AtOnce, Progress, joined, plain_cells
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.native import NativeReads
from cubelake.node.reads.reading import Reading
from cubelake.node.reads.reducing import Reducing
from cubelake.node.reads.screening import Screen
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import Collect, drive
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.sharing import DiskContext
from cubelake.runtime import runtime
from cubelake.transport import Reply
from cubelake.transport.bundles import is_bundled
from cubelake.transport.tracing import traced

log = logging.getLogger(__name__)
SLOW_READ = 0.25  # seconds, from which a read is logged


class Pools(NamedTuple):
    small: Threads
    bulk: Threads
    reducing: Threads
    native: NativeReads


class DiskReads:
    def __init__(
        self, disk: Disk, context: DiskContext, peers: Peers, pools: Pools, collect: Collect
    ) -> None:
        self._disk, self._peers, self._pools, self._collect = disk, peers, pools, collect
        self._at_once, self._screen = AtOnce(disk, context.queue, pools.native), Screen(disk)
        self._cpu = CpuCounter(disk.counters)
        self.handle = context.around(traced(self._read, attrgetter("request"), SLOW_READ))

    async def _read(self, call: Read, body: memoryview) -> Reply[Tiles]:
        spending.set(spent := Spent())
        began = runtime().monotonic()
        reply = await self._screen_and_cut(call)
        reply.value.spent, spent.inside = spent, runtime().monotonic() - began
        return reply

    async def _screen_and_cut(self, call: Read) -> Reply[Tiles]:
        if not self._screen.is_needed(call):
            return await self._cut(call)
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        passed, unread = await drive(self._screen.steps(call), self._pool_for(call), gatherer)
        reply = await self._cut(replace(call, slices=passed)) if passed else Reply(Tiles([]), [])
        if unread:
            reply.value.lacking += unread
            reply.value.unsure |= gatherer.unreached
        return reply

    async def _cut(self, call: Read) -> Reply[Tiles]:
        cells, gatherer = plain_cells(call), Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        progress = Progress(Reply(Tiles([]), []), call.slices, not cells)
        if cells:
            await self._at_once.natively(call, cells, progress, gatherer)
        if progress.rest:
            with contextlib.nullcontext() if call.bulk else self._peers.readers.taken():
                await self._cut_on_threads(call, progress, gatherer)
        self._disk.counters["reads"] += 1
        if is_bundled.get():
            self._disk.counters["bundled_reads"] += 1
        return progress.reply

    async def _cut_on_threads(self, call: Read, progress: Progress, gatherer: Gatherer) -> None:
        self._disk.counters["reads_on_threads"] += 1
        if not progress.is_stuck:
            cut = partial(self._at_once.on_thread, call, progress)
            await self._pool_for(call).submit(self._cpu.count, cut)
        if progress.rest:
            rest = await self._read_long_way(replace(call, slices=progress.rest), gatherer)
            progress.reply = joined(progress.reply, rest)
        if lacking := progress.reply.value.lacking:
            fields = int(table_of(lacking)[:, COUNT].sum())
            if progress.reply.value.unsure:
                log.warning("%d fields of a read need nodes that did not answer in time", fields)
            else:
                log.warning("%d fields of a read are absent or damaged here", fields)

    async def _read_long_way(self, call: Read, gatherer: Gatherer) -> Reply[Tiles]:
        reading = (Reducing if call.reduce else Reading)(self._disk, call)
        pool = self._pools.reducing if call.reduce else self._pool_for(call)
        reply = await drive(self._cpu.count_steps(reading.steps()), pool, gatherer, self._collect)
        reply.value.unsure, reply.value.short = gatherer.unreached, sorted(gatherer.short)
        return reply

    def _pool_for(self, call: Read) -> Threads:
        return self._pools.bulk if call.bulk else self._pools.small
