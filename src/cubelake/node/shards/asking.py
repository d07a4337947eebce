"""Joins what the stripes of one read want of a machine into one call, wherever its shards stand.

What that call leaves, and whatever must take a disk's turns, is joined into one call for each disk.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cubelake.errors import Unavailable
from cubelake.model.arrays import Buffer, Flags, Ints
from cubelake.node.calls import (
    MOST_RANGE_BYTES,
    MOST_RANGES,
    STRIPE,
    ReadRanges,
    ReadShards,
    ShardPart,
    SourceNode,
)
from cubelake.node.shards.scattered import FEWEST_RANGES
from cubelake.scheduling.disk_queue import analyst, seek_seconds
from cubelake.scheduling.fair_queue import FairQueue, Turn
from cubelake.transport import Reply

JOINED_BYTES = 4 << 20  # Beside so many, another call costs little.
HOLD = 0.02  # seconds for which a reply may wait for those of its node's other disks
Send = Callable[[SourceNode, ReadShards, Ints], Awaitable[Reply[bytes]]]
SendToMachine = Callable[[SourceNode, ReadRanges, int, int], Awaitable[Reply[list[int]]]]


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
    source: SourceNode
    shard: int
    ranges: Ints
    size: int
    got: asyncio.Future[Got]


@dataclass(slots=True)
class _Call:
    manner: Manner
    is_to_machine: bool
    wishes: list[_Wish] = field(default_factory=list)
    ranges: int = 0
    size: int = 0
    task: asyncio.Task[None] | None = None

    def has_room(self, wish: _Wish) -> bool:
        ranges, size = self.ranges + len(wish.ranges), self.size + wish.size
        if self.is_to_machine:
            return ranges <= MOST_RANGES and size <= MOST_RANGE_BYTES
        return size <= JOINED_BYTES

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

    def __init__(self, send: Send, send_to_machine: SendToMachine) -> None:
        self._send, self._send_to_machine = send, send_to_machine
        self._unsent: dict[Hashable, _Call] = {}
        self._shared: _SharedTurn | None = None
        self.called: set[str] = set()  # machines

    def ask(
        self, source: SourceNode, shard: int, ranges: Ints, size: int, manner: Manner
    ) -> asyncio.Future[Got]:
        """The call is cancelled once none of its ranges is wanted."""
        wish = _Wish(source, shard, ranges, size, asyncio.get_running_loop().create_future())
        is_plain = not (manner.verify or manner.haste or seek_seconds())
        self._join(wish, _Call(manner, is_to_machine=is_plain and _is_small(wish)))
        self.called.add(source.node or source.name)
        return wish.got

    def _join(self, wish: _Wish, new: _Call) -> None:
        """Adds it to an unsent call that is like `new`, or else to that."""
        callee = (new.is_to_machine and wish.source.node) or wish.source.name
        call = self._unsent.get(key := (callee, new.is_to_machine, new.manner))
        if not (call and call.task and call.has_room(wish)):
            call = self._unsent[key] = new
            call.task = asyncio.create_task(self._make(key, call))
        call.wishes.append(wish)
        call.ranges += len(wish.ranges)
        call.size += wish.size
        wish.got.add_done_callback(call.end_if_unwanted)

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

    async def _make(self, key: Hashable, call: _Call) -> None:
        if self._unsent.get(key) is call:
            del self._unsent[key]
        try:
            read = self._read_machine if call.is_to_machine else self._read_disk
            data, sound = await read(call)
        except Exception as error:
            call.fail(error)
        else:
            for _, _, ranges, size, got in call.wishes:
                if not got.done():
                    got.set_result(Got(data[:size], sound[: len(ranges)]))
                data, sound = data[size:], sound[len(ranges) :]
        finally:
            while call.wishes:  # None is left waiting, nor held in a cycle by its error.
                call.wishes.pop().got.cancel()

    async def _read_machine(self, joined: _Call) -> tuple[memoryview, Flags]:
        """The wishes that it leaves go on to their disks."""
        wishes, manner = joined.wishes, joined.manner
        parts = [ShardPart(one.source.name, one.shard, one.ranges.tobytes()) for one in wishes]
        call = ReadRanges(parts, HOLD, manner.bulk, analyst())
        reply = await self._send_to_machine(wishes[0].source, call, joined.ranges, joined.size)
        for wish in [wishes.pop(at) for at in reversed(reply.value)][::-1]:
            if not wish.got.done():
                self._join(wish, _Call(manner, is_to_machine=False))
        return memoryview(reply.body), np.ones(joined.ranges, bool)

    async def _read_disk(self, joined: _Call) -> tuple[memoryview, Flags]:
        wishes, manner = joined.wishes, joined.manner
        source = (first := wishes[0]).source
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


def _is_small(wish: _Wish) -> bool:
    """Many ranges of one shard may be quicker to read through, or lie in a copy on flash."""
    if (count := len(wish.ranges)) > MOST_RANGES or wish.size > MOST_RANGE_BYTES:
        return False
    return count <= FEWEST_RANGES or count <= FEWEST_RANGES * len(set(wish.ranges[:, STRIPE]))
