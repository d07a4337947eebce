"""Answers one disk's Read calls, each in the shortest way that will do."""

import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.flow.threads import Threads
from cubelake.model.slices import COUNT, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.node.reads.at_once import AtOnce, Awaited, Progress, joined, plain_cells
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.loop import ReadingLoop
from cubelake.node.reads.reading import Reading
from cubelake.node.reads.reducing import Reducing
from cubelake.node.reads.screening import Screen
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import Collect, drive
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.sharing import DiskContext
from cubelake.transport import Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.bundles import is_bundled
from cubelake.transport.tracing import traced

log = logging.getLogger(__name__)
SLOW_READ = 0.25  # seconds, from which a read is logged


class Pools(NamedTuple):
    small: Threads
    bulk: Threads
    reducing: Threads
    loop: ReadingLoop


class DiskReads:
    def __init__(
        self, disk: Disk, context: DiskContext, peers: Peers, pools: Pools, collect: Collect
    ) -> None:
        self._disk, self._peers, self._pools, self._collect = disk, peers, pools, collect
        self._at_once, self._screen = AtOnce(disk, context.queue, pools.loop), Screen(disk)
        self._context, self._cpu = context, CpuCounter(disk.counters)
        self.handle = Prompt(self._begin)

    def _begin(self, call: Read) -> Reply[Tiles] | Callable[[], Awaitable[Reply[Tiles]]]:
        if self._screen.is_needed(call):
            return self._in_a_task(call, self._screen_and_read)
        progress = self._cut_on_loop(call)
        if isinstance(progress, Awaited) or progress.rest:
            return self._in_a_task(call, partial(self._finish, progress))
        return self._counted(progress.reply)

    def _in_a_task(
        self, call: Read, work: Callable[[Read], Awaitable[Reply[Tiles]]]
    ) -> Callable[[], Awaitable[Reply[Tiles]]]:
        handler = traced(lambda own, _: work(own), lambda own: own.request, SLOW_READ)
        return partial(self._context.around(handler), call, memoryview(b""))

    def _cut_on_loop(self, call: Read) -> Progress | Awaited:
        cells = plain_cells(call)
        progress = self._cpu.count(self._at_once.on_loop, call, cells) if cells else None
        return progress or Progress(Reply(Tiles([]), []), call.slices, is_stuck=not cells)

    async def _screen_and_read(self, call: Read) -> Reply[Tiles]:
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        passed, unread = await drive(self._screen.steps(call), self._pool_for(call), gatherer)
        reply = Reply(Tiles([]), [])
        if passed:
            call = replace(call, slices=passed)
            progress = self._cut_on_loop(call)
            if isinstance(progress, Awaited) or progress.rest:
                reply = await self._finish(progress, call)
            else:
                reply = self._counted(progress.reply)
        if unread:
            reply.value.lacking += unread
            reply.value.unsure |= gatherer.unreached
        return reply

    async def _finish(self, progress: Progress | Awaited, call: Read) -> Reply[Tiles]:
        if isinstance(progress, Awaited):
            await progress.read
            first = self._cpu.count(self._at_once.once_read, call, progress.cut)
            progress = first or Progress(Reply(Tiles([]), []), call.slices)
            if not progress.rest:
                return self._counted(progress.reply)
        self._disk.counters["reads_on_threads"] += 1
        with contextlib.nullcontext() if call.bulk else self._peers.readers.taken():
            if not progress.is_stuck:
                cut = partial(self._at_once.on_thread, call, progress)
                progress = await self._pool_for(call).submit(self._cpu.count, cut)
            reply = progress.reply
            if progress.rest:
                rest = await self._read_long_way(replace(call, slices=progress.rest))
                reply = joined(reply, rest)
        if reply.value.lacking:
            fields = int(table_of(reply.value.lacking)[:, COUNT].sum())
            if reply.value.unsure:
                log.warning("%d fields of a read need nodes that did not answer in time", fields)
            else:
                log.warning("%d fields of a read are absent or damaged here", fields)
        return self._counted(reply)

    def _counted(self, reply: Reply[Tiles]) -> Reply[Tiles]:
        self._disk.counters["reads"] += 1
        if is_bundled.get():
            self._disk.counters["bundled_reads"] += 1
        return reply

    async def _read_long_way(self, call: Read) -> Reply[Tiles]:
        reading = (Reducing if call.reduce else Reading)(self._disk, call)
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        pool = self._pools.reducing if call.reduce else self._pool_for(call)
        reply = await drive(self._cpu.count_steps(reading.steps()), pool, gatherer, self._collect)
        reply.value.unsure, reply.value.short = gatherer.unreached, sorted(gatherer.short)
        return reply

    def _pool_for(self, call: Read) -> Threads:
        return self._pools.bulk if call.bulk else self._pools.small
