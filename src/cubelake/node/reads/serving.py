"""Answers one disk's Read calls, each in the shortest way that will do."""

import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.flow.threads import Threads
from cubelake.model.arrays import Ints
from cubelake.model.slices import COUNT, table_of
from cubelake.node.calls import STRIPE, Read, Tiles
from cubelake.node.reads.at_once import AtOnce, Awaited, Progress, joined, plain_cells
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.loop import ReadingLoop
from cubelake.node.reads.reading import Reading
from cubelake.node.reads.reducing import Reducing
from cubelake.node.reads.screening import Screen
from cubelake.node.shards.gathering import Gatherer, Peers, Wanted
from cubelake.node.shards.reading import Collect, drive
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.sharing import DiskContext
from cubelake.sealed.read.fetching import FAILURES, NO_PATCHES, Patches, each_once
from cubelake.transport import Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.bundles import is_bundled
from cubelake.transport.tracing import traced

log = logging.getLogger(__name__)
FETCHES = 2  # of other shards: the tables of some chunks' runs, and then the runs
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
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        right_of_way = contextlib.nullcontext() if call.bulk else self._peers.readers.taken()
        with right_of_way, contextlib.closing(gatherer):
            if not progress.is_stuck:
                progress = await self._cut_on_thread(call, progress, NO_PATCHES)
            if progress.wanted:
                progress = await self._cut_with_others(call, progress, gatherer)
            reply = progress.reply
            if progress.rest:
                rest = await self._read_long_way(replace(call, slices=progress.rest), gatherer)
                reply = joined(reply, rest)
        if reply.value.lacking:
            fields = int(table_of(reply.value.lacking)[:, COUNT].sum())
            if reply.value.unsure:
                log.warning("%d fields of a read need nodes that did not answer in time", fields)
            else:
                log.warning("%d fields of a read are absent or damaged here", fields)
        return self._counted(reply)

    async def _cut_on_thread(self, call: Read, before: Progress, patches: Ints) -> Progress:
        self._disk.counters["reads_on_threads"] += 1
        cut = partial(self._at_once.on_thread, call, before, patches)
        return await self._pool_for(call).run(self._cpu.count, cut)

    async def _cut_with_others(
        self, call: Read, progress: Progress, gatherer: Gatherer
    ) -> Progress:
        """Fetches or rebuilds other shards' chunks. Damage is left to the long way."""
        patches = Patches()
        for _ in range(FETCHES):
            wants = table_of(progress.wanted, FAILURES + 1)
            shards = {n: self._disk.opened_shards.get(n) for n in wants[:, STRIPE].tolist()}
            if not (shards and all(shards.values())) or any(wants[:, FAILURES].tolist()):
                break
            wants, infos = each_once(wants), {n: one.info for n, one in shards.items() if one}
            data = await gatherer.get(Wanted(wants, infos))
            assert not isinstance(data, list)
            patches.add(wants, data)
            cut = self._cpu.count(self._at_once.with_patches, call, progress, patches.table)
            progress = cut or await self._cut_on_thread(call, progress, patches.table)
        return progress

    def _counted(self, reply: Reply[Tiles]) -> Reply[Tiles]:
        self._disk.counters["reads"] += 1
        if is_bundled.get():
            self._disk.counters["bundled_reads"] += 1
        return reply

    async def _read_long_way(self, call: Read, gatherer: Gatherer) -> Reply[Tiles]:
        reading = (Reducing if call.reduce else Reading)(self._disk, call)
        self._disk.counters["reads_on_threads"] += 1
        pool = self._pools.reducing if call.reduce else self._pool_for(call)
        reply = await drive(self._cpu.count_steps(reading.steps()), pool, gatherer, self._collect)
        reply.value.unsure, reply.value.short = gatherer.unreached, sorted(gatherer.short)
        return reply

    def _pool_for(self, call: Read) -> Threads:
        return self._pools.bulk if call.bulk else self._pools.small
