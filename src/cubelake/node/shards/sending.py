"""Cuts a new stripe's body into shards, adds parity, and sends each shard to its node."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from cubelake import sealed
from cubelake.host.buffers import PAGE
from cubelake.model.arrays import Buffer
from cubelake.node.calls import BuildStripe, FinishShard, ListWaits, PutShard, ShardInfo, SourceNode
from cubelake.node.connections import closing_on_failure
from cubelake.node.shards import file
from cubelake.node.shards.file import BLOCK, SUM_BYTES
from cubelake.node.shards.gathering import Peers, code_of
from cubelake.scheduling.tasks import abandon, all_of
from cubelake.transport.admission import Handler

SEND_BYTES = 16 << 20  # of each shard at a time; whole blocks
CALL_WAIT, LOOK_AFTER = 20.0, 10.0  # seconds, for a node that is silent
LONGEST_WAIT, LEAST_RATE = 300.0, 10e6  # for one that answers

Puts = list[tuple[PutShard, list[Buffer]]]  # one for each shard


class Window(NamedTuple):
    """Whole blocks of one shard. They get their checksums at once, since they may wait long."""

    data: memoryview
    checksums: bytes


class NewStripe(NamedTuple):
    body: sealed.Built | sealed.Merged
    read_into: Callable[[int, memoryview], Coroutine[Any, Any, None]]  # from that start
    fields: int
    bytes: int  # of GRIB
    window: int = SEND_BYTES


def _checked(info: ShardInfo, offset: int, data: Buffer) -> Window:
    return Window(memoryview(data), file.checksums(info, offset // BLOCK, data))


def _part(window: Window, at: int) -> Window:
    """What one call takes of it."""
    checksums = window.checksums[at // BLOCK * SUM_BYTES :][: SEND_BYTES // BLOCK * SUM_BYTES]
    return Window(window.data[at : at + SEND_BYTES], checksums)


class ShardSender:
    def __init__(self, peers: Peers, put_own: Handler, call: BuildStripe, pool: Executor) -> None:
        """`put_own` is this node's handler of PutShard."""
        self._peers, self._put_own, self._call, self._pool = peers, put_own, call, pool
        self._code = code_of(call.data_shards, len(call.targets) - call.data_shards)

    async def send(self, stripe: NewStripe, room: memoryview) -> ShardInfo:
        """Returns once every shard is synced. `room` takes a window of each data shard."""
        loop, targets, head = asyncio.get_running_loop(), self._call.targets, stripe.body.head
        info = await loop.run_in_executor(self._pool, self._describe, stripe)
        infos = [replace(info, index=index) for index in range(len(targets))]
        body_at = len(file.header_of(info, head))
        window = max(1, min(stripe.window, len(room) // info.data_shards) // BLOCK) * BLOCK

        async def read(shard: int, offset: int) -> Window:
            data = room[shard * window :][: min(window, info.length - offset)]
            await stripe.read_into(shard * info.length + offset, data)
            return await loop.run_in_executor(self._pool, _checked, infos[shard], offset, data)

        for offset in range(0, info.length, window):
            windows = await all_of([read(shard, offset) for shard in range(info.data_shards)])
            await self._send_window(infos, body_at, offset, windows)
        pairs = zip(targets, infos, strict=True)
        await all_of([self._send(to, FinishShard(one), [head]) for to, one in pairs])
        return info

    async def _send_window(
        self, infos: list[ShardInfo], body_at: int, offset: int, windows: list[Window]
    ) -> None:
        """The next part gets its parity while one is being sent."""
        loop, targets = asyncio.get_running_loop(), self._call.targets
        length = len(windows[0].data)

        async def make(at: int) -> Puts:
            if at >= length:
                return []
            work = partial(self._puts, infos, body_at, offset + at, [_part(w, at) for w in windows])
            return await loop.run_in_executor(self._pool, work)

        puts = await make(0)
        for at in range(0, length, SEND_BYTES):
            sends: list[Any] = [self._send(to, *put) for to, put in zip(targets, puts, strict=True)]
            puts = (await all_of([make(at + SEND_BYTES), *sends]))[0]

    def _describe(self, stripe: NewStripe) -> ShardInfo:
        call, body = self._call, stripe.body
        length = self._code.shard_length(body.length)
        return ShardInfo(
            stripe=call.stripe,
            index=0,
            data_shards=self._code.data,
            parity_shards=self._code.spare,
            length=length,
            mark=file.mark_of(body.head),
            cuts=body.layout.cuts(length, call.data_shards),
            volumes=[member.volume for member in call.members],
            family=call.family,
            fields=stripe.fields,
            bytes=stripe.bytes,
            cubes=call.cubes,
            depth=sealed.depth_of(body.head) if call.cubes else 0,
        )

    def _puts(self, infos: list[ShardInfo], body_at: int, offset: int, data: list[Window]) -> Puts:
        padding = bytes(body_at % PAGE if infos[0].length >= file.DIRECT_DRAFT_FROM else 0)
        parity = zip(infos[len(data) :], self._code.parity([own.data for own in data]), strict=True)
        windows = data + [_checked(info, offset, own) for info, own in parity]
        return [
            (PutShard(info, body_at, offset // BLOCK, checksums, len(padding)), [padding, own])
            for info, (own, checksums) in zip(infos, windows, strict=True)
        ]

    async def _send(
        self, target: SourceNode, call: PutShard | FinishShard, body: list[Buffer]
    ) -> None:
        """A busy disk is waited for while its node answers, since a new job would be more work.

        That node fails the call itself if the disk hangs.
        """
        call.is_followed = self._call.is_followed
        if isinstance(call, PutShard) and target.name == self._peers.own_name:
            return await self._put_own(replace(call, padding=0), memoryview(body[-1]))
        peer = self._peers.for_shards(target)
        limit = LONGEST_WAIT + call.info.length / LEAST_RATE
        sending = asyncio.create_task(peer.call(call, body, limit))
        try:
            with closing_on_failure(peer):
                while (await asyncio.wait([sending], timeout=LOOK_AFTER))[1]:
                    await peer.ask(ListWaits(), CALL_WAIT - LOOK_AFTER)
                sending.result()
        finally:
            abandon([sending])
