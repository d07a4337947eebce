"""Gets ranges of a stripe from the nodes that hold them, or rebuilds just those from the others."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping
from functools import cache, cached_property
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake import sealed
from cubelake.errors import Unavailable
from cubelake.flow.hedging import Hedging, first_of
from cubelake.flow.tasks import abandon, all_of
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Flags, Ints, aranges
from cubelake.node.calls import Holders, ReadShards, ShardInfo, Source
from cubelake.node.shards.file import BLOCK, blocks_of
from cubelake.transport import Credentials, Peer, Reply

HEDGE_DELAY, HEDGE_RATE = 0.03, 100e6  # seconds, and bytes a second on top
HEDGE_RANGE = 1e-4  # seconds for each range, as a whole field has 100,000 on a cold disk
CALL_WAIT, LEAST_RATE = 10.0, 5e6
BULK_BYTES = 1 << 20  # from which a call takes a connection that small ones do not wait on
code_of = cache(sealed.Code)
_decode_holders = msgspec.msgpack.Decoder(list[Holders]).decode


class Peers:
    """Kept connections to the site's other nodes."""

    def __init__(
        self,
        credentials: Credentials,
        own_name: str,
        read_own: Callable[[ReadShards], Awaitable[Reply[bytes]]],
    ) -> None:
        self.own_name = own_name
        self._credentials, self._read_own = credentials, read_own
        self._peers: dict[tuple[str, str, int, bool], Peer] = {}

    def to(self, source: Source, *, bulk: bool) -> Peer:
        key = source.name, source.host, source.port, bulk
        if key not in self._peers:
            self._peers[key] = Peer(*key[:3], self._credentials)
        return self._peers[key]

    async def read(self, source: Source, call: ReadShards, size: int) -> Reply[bytes]:
        if source.name == self.own_name:
            return await self._read_own(call)
        peer = self.to(source, bulk=size >= BULK_BYTES)
        try:
            return await peer.call(call, timeout=CALL_WAIT + size / LEAST_RATE)
        except Unavailable:
            peer.close()  # Its machine may have gone without a word.
            raise


class Got(NamedTuple):
    """Ranges end to end. Those that are not sound hold zeros."""

    data: Buffer
    sound: Flags


class Group:
    """Stripes with the same code and holders. Ranges are rows of (stripe, offset, length)."""

    def __init__(self, peers: Peers, holders: Holders, info: ShardInfo, *, verify: bool) -> None:
        self.unreached = False  # A node did not answer, so what is lacking may yet exist.
        self._peers, self._holders, self._verify = peers, holders, verify
        self._needed, self._code = info.data_shards, code_of(info.data_shards, info.parity_shards)

    async def get(self, index: int, ranges: Ints) -> Got:
        """From that shard, or from the others if its node is down or slow or its bytes are bad."""
        partial: list[Got] = []

        async def directly() -> Got:
            got = await self._ask(index, ranges)
            if got.sound.all():
                return got
            return _patched(got, ranges, await self.rebuild(index, ranges[~got.sound]))

        async def from_others() -> Got:
            partial.append(await self.rebuild(index, ranges))
            if not partial[0].sound.all():
                raise Unavailable("too few shards answer")
            return partial[0]

        ways = [from_others, directly] if index in self._holders.slow else [directly, from_others]
        try:
            return await first_of(ways, Hedging(_hedge_delay(ranges)))
        except Unavailable:
            return partial[0]

    async def rebuild(self, index: int, ranges: Ints) -> Got:
        """Asks as few as will do, and one more whenever one is slow or falls short."""
        waiting, answers = self._helpers(index, int(ranges[0, 0])), dict[int, Got]()
        running: dict[asyncio.Future[Got], int] = {}
        short, extra = self._needed, 0
        try:
            while short > 0 and (waiting or running):
                while waiting and len(running) < short + extra:
                    helper = waiting.pop(0)
                    running[asyncio.ensure_future(self._ask(helper, ranges))] = helper
                wait = _hedge_delay(ranges) if waiting else None
                await asyncio.wait(running, timeout=wait, return_when=asyncio.FIRST_COMPLETED)
                done = [task for task in running if task.done()]
                extra += not done
                for task in done:
                    helper = running.pop(task)
                    if not isinstance(task.exception(), Unavailable):
                        answers[helper] = task.result()
                if done and answers:
                    short = self._needed - np.sum([a.sound for a in answers.values()], 0).min()
        finally:
            abandon(running)
        if ranges[:, 2].sum() < BULK_BYTES // 16:
            return self._decode(index, ranges, answers)
        return await asyncio.to_thread(self._decode, index, ranges, answers)

    def _helpers(self, index: int, stripe: int) -> list[int]:
        """This node first and slow ones last. The rest take turns, stripe by stripe."""
        sources, slow = self._holders.sources, self._holders.slow
        ranks = {
            at: (source.name != self._peers.own_name, at in slow, (at + stripe) % len(sources))
            for at, source in enumerate(sources)
            if source and at != index
        }
        return sorted(ranks, key=ranks.__getitem__)

    async def _ask(self, index: int, ranges: Ints) -> Got:
        if (source := self._holders.sources[index]) is None:
            raise Unavailable("that shard's node is down")
        call = ReadShards(index, ranges.tobytes(), self._verify)
        try:
            reply = await self._peers.read(source, call, int(ranges[:, 2].sum()))
        except Unavailable:
            self.unreached = True
            raise
        data = reply.body if len(reply.buffers) == 1 else b"".join(reply.buffers)
        return Got(data, np.frombuffer(reply.value, bool))

    def _decode(self, index: int, ranges: Ints, answers: dict[int, Got]) -> Got:
        whole = [helper for helper, got in answers.items() if got.sound.all()][: self._needed]
        if len(whole) == self._needed:
            data = self._code.rebuild({helper: answers[helper].data for helper in whole}, index)
            return Got(data, np.ones(len(ranges), bool))
        parts, sound, start = [], np.zeros(len(ranges), bool), 0
        for row, length in enumerate(ranges[:, 2].tolist()):
            helpers = [helper for helper, got in answers.items() if got.sound[row]][: self._needed]
            sound[row] = len(helpers) == self._needed
            own = {one: memoryview(answers[one].data)[start : start + length] for one in helpers}
            parts.append(self._code.rebuild(own, index) if sound[row] else bytes(length))
            start += length
        return Got(b"".join(parts), sound)


class Wanted(NamedTuple):
    """What a read of sealed fields cannot get from its own disk."""

    ranges: Ints  # rows of (stripe, start in its body, length, times that those bytes were bad)
    stripes: Mapping[int, ShardInfo]


class Gatherer:
    """For one read. `holders` is decoded only if something is wanted."""

    def __init__(self, peers: Peers, holders: bytes) -> None:
        self._peers, self._packed = peers, holders
        self._groups: dict[tuple[int, int, bool], Group] = {}

    @property
    def unreached(self) -> bool:
        return any(group.unreached for group in self._groups.values())

    async def get(self, wanted: Wanted) -> Buffer:
        """One call for each shard, however many stripes."""
        asked: defaultdict[tuple[Group, int], list[Ints]] = defaultdict(list)
        order = []
        for group, index, ranges in self._by_shard(wanted):
            asked[group, index].append(ranges)
            order.append(((group, index), int(ranges[:, 2].sum())))
        got = await all_of([g.get(index, np.concatenate(own)) for (g, index), own in asked.items()])
        if len(got) == 1:
            return got[0].data
        left = {key: memoryview(one.data) for key, one in zip(asked, got, strict=True)}
        parts = []
        for key, size in order:
            parts.append(left[key][:size])
            left[key] = left[key][size:]
        return b"".join(parts)

    @cached_property
    def _holders(self) -> dict[int, Holders]:
        return {n: one for one in _decode_holders(self._packed) for n in one.stripes}

    def _by_shard(self, wanted: Wanted) -> Iterator[tuple[Group, int, Ints]]:
        """Bytes that were bad are asked for again, checked, so that their node learns of it."""
        for own in _runs(wanted.ranges, 2 * wanted.ranges[:, 0] + (wanted.ranges[:, 3] > 0)):
            stripe, verify = int(own[0, 0]), bool(own[0, 3])
            info, holders = wanted.stripes[stripe], self._holders[stripe]
            key = holders.stripes[0], info.data_shards, verify
            if key not in self._groups:
                self._groups[key] = Group(self._peers, holders, info, verify=verify)
            parts = sealed.split(own[:, 1:3], info.length)
            for part in _runs(parts, parts[:, 0]):
                ranges = _within_blocks(part[:, 1:]) if verify else part[:, 1:]
                index = info.index if info.data_shards == 1 else int(part[0, 0])
                yield self._groups[key], index, np.insert(ranges, 0, stripe, axis=1)


def _runs(rows: Ints, keys: Ints) -> list[Ints]:
    return np.split(rows, np.flatnonzero(np.diff(keys)) + 1) if len(rows) else []


def _within_blocks(ranges: Ints) -> Ints:
    """Cut so that one damaged block spoils no more than itself."""
    blocks, whose = blocks_of(ranges)
    starts = np.maximum(ranges[whose, 0], blocks * BLOCK)
    stops = np.minimum(ranges[whose].sum(axis=1), (blocks + 1) * BLOCK)
    return np.stack([starts, stops - starts], axis=1)


def _patched(got: Got, ranges: Ints, rest: Got) -> Got:
    data, sound, lengths = np.frombuffer(got.data, np.uint8).copy(), got.sound.copy(), ranges[:, 2]
    starts = lengths.cumsum() - lengths
    data[aranges(starts[~sound], lengths[~sound])] = np.frombuffer(rest.data, np.uint8)
    sound[~got.sound] = rest.sound
    return Got(data.data, sound)


def _hedge_delay(ranges: Ints) -> float:
    return HEDGE_DELAY + HEDGE_RANGE * len(ranges) + int(ranges[:, 2].sum()) / HEDGE_RATE
