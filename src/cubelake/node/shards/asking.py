"""Joins what the stripes of one read want of a disk into one call, wherever its shards stand."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cubelake.errors import Unavailable
from cubelake.model.arrays import Buffer, Flags, Ints
from cubelake.node.calls import STRIPE, ReadShards, SourceNode
from cubelake.scheduling.disk_queue import analyst
from cubelake.scheduling.fair_queue import FairQueue, Turn
from cubelake.transport import Reply

JOINED_BYTES = 4 << 20  # Beside so many, another call costs little.
Send = Callable[[SourceNode, ReadShards, Ints], Awaitable[Reply[bytes]]]


class Got(NamedTuple):
    """Ranges end to end. Those that are not sound hold zeros."""

    data: Buffer
    sound: Flags

    @property
    def is_whole(self) -> bool:
        return False not in self.sound.tobytes()  # A tenth of the time of `all`.


class Manner(NamedTuple):
    """As in ReadShards."""

    verify: bool
    haste: int
    bulk: bool


class _Wish(NamedTuple):
    shard: int
    ranges: Ints
    size: int
    got: asyncio.Future[Got]


@dataclass(slots=True)
class _Call:
    wishes: list[_Wish] = field(default_factory=list)
    size: int = 0
    task: asyncio.Task[None] | None = None

    def fail(self, error: Exception) -> None:
        for wish in self.wishes:
            if not wish.got.done():
                wish.got.set_exception(error)

    def end_if_unwanted(self, _: object) -> None:
        if self.task and all(wish.got.done() for wish in self.wishes):
            self.task.cancel()
            self.task = None


@dataclass(slots=True)
class _SharedTurn:
    turn: Turn
    rebuilds: int = 0
    held: int = 0  # bytes


class Asking:
    """For one read. It joins what is asked for before the event loop's next turn."""

    def __init__(self, send: Send) -> None:
        self._send = send
        self._unsent: dict[Hashable, _Call] = {}
        self._shared: _SharedTurn | None = None
        self.called: set[str] = set()  # machines

    def ask(
        self, source: SourceNode, shard: int, ranges: Ints, size: int, manner: Manner
    ) -> asyncio.Future[Got]:
        """The call is cancelled once none of its ranges is wanted."""
        key = source.name, manner
        call, loop = self._unsent.get(key), asyncio.get_running_loop()
        if not (call and call.task) or call.size + size > JOINED_BYTES:
            call = self._unsent[key] = _Call()
            call.task = loop.create_task(self._make(key, call, source, manner))
            self.called.add(source.node or source.name)
        call.wishes.append(wish := _Wish(shard, ranges, size, loop.create_future()))
        call.size += size
        wish.got.add_done_callback(call.end_if_unwanted)
        return wish.got

    @contextlib.asynccontextmanager
    async def sharing_a_turn(self, queue: FairQueue, held: int, most: int) -> AsyncIterator[None]:
        """Rebuilds begin together, while they hold at `most` so many bytes, and so share calls."""
        shared = self._shared
        if not shared or shared.turn.ended or shared.held + held > most:
            shared = self._shared = _SharedTurn(queue.turn(analyst()))
        shared.rebuilds += 1
        shared.held += held
        try:
            await shared.turn.wait()
            yield
        finally:
            shared.rebuilds -= 1
            if not shared.rebuilds:
                shared.turn.end()

    async def _make(self, key: Hashable, call: _Call, source: SourceNode, manner: Manner) -> None:
        if self._unsent.get(key) is call:
            del self._unsent[key]
        try:
            data, sound = await self._read(source, call.wishes, manner)
        except Exception as error:
            call.fail(error)
        else:
            for _, ranges, size, got in call.wishes:
                if not got.done():
                    got.set_result(Got(data[:size], sound[: len(ranges)]))
                data, sound = data[size:], sound[len(ranges) :]
        finally:
            while call.wishes:  # None is left waiting, nor held in a cycle by its error.
                call.wishes.pop().got.cancel()

    async def _read(
        self, source: SourceNode, wishes: list[_Wish], manner: Manner
    ) -> tuple[memoryview, Flags]:
        first = wishes[0]
        ranges = np.concatenate([wish.ranges for wish in wishes]) if wishes[1:] else first.ranges
        call = ReadShards(first.shard, ranges.tobytes(), *manner, analyst())
        call.with_digest = manner.verify
        for wish in wishes:
            if wish.shard != first.shard:
                call.other_indexes |= dict.fromkeys(wish.ranges[:, STRIPE].tolist(), wish.shard)
        reply = await self._send(source, call, ranges)
        data = reply.body if len(reply.buffers) == 1 else b"".join(reply.buffers)
        sound, digest = reply.value[: len(ranges)], reply.value[len(ranges) :]
        if call.with_digest and digest != call.digest(sound, [data]):
            raise Unavailable(f"a shard was damaged on its way from {source.name}")
        return memoryview(data), np.frombuffer(sound, bool)
