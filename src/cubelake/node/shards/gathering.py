"""Gets ranges of a stripe from the nodes that hold them, or rebuilds just those from the others.

Nothing here is hedged. A gateway says which disks to go round, and sends a read again if it must.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Container, Mapping
from functools import cache, cached_property
from itertools import groupby
from operator import itemgetter
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy as np
import xxhash

from cubelake import sealed
from cubelake.errors import Unavailable
from cubelake.host import buffers
from cubelake.model.arrays import Buffer, Ints, aranges
from cubelake.node.calls import (
    LENGTH,
    OFFSET,
    STRIPE,
    FetchHead,
    Holders,
    ReadRanges,
    ReadShards,
    ShardInfo,
    SourceNode,
    all_disks_of,
)
from cubelake.node.connections import Connections, closing_on_failure
from cubelake.node.shards.asking import HOLD, Asking, Got, Manner
from cubelake.node.shards.awaiting import Awaiting
from cubelake.node.shards.file import BLOCK, mark_of
from cubelake.node.shards.scattered import FEWEST_RANGES, WIDEST_GAP
from cubelake.node.shards.shared import SharedWork
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import longest_wait
from cubelake.scheduling.fair_queue import FairQueue, Turn
from cubelake.scheduling.spent import spending
from cubelake.scheduling.tasks import abandon, all_of, until_all_end
from cubelake.sealed.read.fetching import FAILURES
from cubelake.transport import Bundling, Callee, Reply

CALL_COST, RANGE_COST, BYTE_COST = 5e-3, 1e-4, 3e-8  # seconds that a healthy disk might take
CALL_WAIT, RANGE_WAIT, LEAST_RATE = 10.0, 3e-3, 5e6
BULK_BYTES = 1 << 20  # from which a thread receives a reply
# Gathering for bulk reads starts only while less is under way, and so does rebuilding for any read.
MOST_BYTES, NODE_BYTES = 128 << 20, 1 << 30  # for one disk, and for all of a node's
QUEUED_FROM = 16 << 20  # Less does not wait.
# Small rebuilds at once, for small answers and for others. With hundreds, a node's loop fell so far
# behind that it passed for down, and others had to rebuild its shards too.
MOST_REBUILDS, FEWEST_REBUILDS = 8, 2  # of a node, though each of its disks gets the second
code_of = cache(sealed.Code)
_decode_holders = msgspec.msgpack.Decoder(list[Holders]).decode


class OwnNode(Protocol):
    @property
    def disks(self) -> Container[str]: ...

    def read_ranges(self, call: ReadRanges) -> Callable[[], Awaitable[Reply[list[int]]]]: ...


class Peers:
    """What one disk's work asks of the site's other disks."""

    def __init__(
        self,
        connections: Connections,
        own_name: str,
        read_own: Callable[[ReadShards], Awaitable[Reply[bytes]]],
        shared: SharedWork | None = None,
        awaiting: Awaiting | None = None,
        own_node: OwnNode | None = None,
    ) -> None:
        """The last three are shared with the node's other disks."""
        self.own_name, self._own_node = own_name, own_node
        self.awaiting = awaiting or Awaiting()
        self.gathering, self.rebuilding = FairQueue(MOST_BYTES), FairQueue(MOST_BYTES)
        self.small_rebuilds = {bulk: FairQueue(MOST_REBUILDS) for bulk in (False, True)}
        self.merge_rebuilds = asyncio.Semaphore(FEWEST_REBUILDS)
        self.shared = shared or SharedWork()
        self._connections, self._read_own = connections, read_own

    def share_among(self, disks: int) -> None:
        """Each of the node's disks has its own part of the memory, which a hung one keeps."""
        for queue in (self.gathering, self.rebuilding):
            queue.resize(min(MOST_BYTES, NODE_BYTES // disks))
        for queue in self.small_rebuilds.values():
            queue.resize(max(FEWEST_REBUILDS, MOST_REBUILDS // disks))

    def to(self, source: SourceNode, *, bulk: bool) -> Callee:
        return self._connections.to(source, "bulk" if bulk else "small")

    def for_shards(self, source: SourceNode) -> Callee:
        return self._connections.to(source, "shards")

    def is_here(self, source: SourceNode) -> bool:
        return bool(self._own_node and source.name in self._own_node.disks)

    def to_process(self, source: SourceNode, incarnation: int) -> Callee:
        return self._connections.to_process(source, incarnation)

    async def fetch_head(self, holders: Holders, mark: int) -> tuple[ShardInfo, bytes]:
        (stripe,) = holders.stripes
        for source in filter(None, holders.sources):
            with contextlib.suppress(Unavailable):
                reply = await self.to(source, bulk=True).call(FetchHead(stripe), timeout=CALL_WAIT)
                if reply.value.mark == mark == mark_of(reply.body):
                    return reply.value, bytes(reply.body)
        raise Unavailable(f"no node gives the head of stripe {stripe}")

    async def read(self, source: SourceNode, call: ReadShards, ranges: Ints) -> Reply[bytes]:
        if source.name == self.own_name:
            return await self._read_own(call)
        size = _size_of(ranges)
        bundling = Bundling(call.analyst, HOLD) if source.node and not call.bulk else None
        helpers, load = (
            [] if call.haste else [source.name],
            (len(ranges), _passed_over(ranges, size)),
        )
        return await self._call(source, call, helpers, load, size >= BULK_BYTES, bundling)

    async def read_machine(
        self, source: SourceNode, call: ReadRanges, ranges: int, size: int
    ) -> Reply[list[int]]:
        """From the node of that disk."""
        if self._own_node and self.is_here(source):
            return await self._own_node.read_ranges(call)()
        helpers = [part.disk for part in call.parts]
        if source.node:
            source = msgspec.structs.replace(source, name=all_disks_of(source.node))
        return await self._call(source, call, helpers, (ranges, size), size >= BULK_BYTES)

    async def _call(
        self,
        source: SourceNode,
        call: ReadShards | ReadRanges,
        helpers: list[str],
        load: tuple[int, int],
        is_large: bool,
        bundling: Bundling | None = None,
    ) -> Reply[Any]:
        """`load` is the number of ranges, and the bytes that a disk may pass over."""
        peer, (ranges, passed_over) = self.to(source, bulk=call.bulk), load
        timeout = CALL_WAIT + RANGE_WAIT * ranges + passed_over / LEAST_RATE
        work = CALL_COST + RANGE_COST * ranges + BYTE_COST * passed_over + longest_wait()
        awaiting = self.awaiting.call(self.own_name, helpers, work, bulk=call.bulk)
        with awaiting, closing_on_failure(peer):
            return await peer.call(call, timeout=timeout, large_reply=is_large, bundling=bundling)


def _size_of(ranges: Ints) -> int:
    size: int = sum(ranges[:, LENGTH].tolist())  # They are mostly too few for NumPy to pay.
    return size


class StripeGroup:
    """Stripes with the same code and holders."""

    def __init__(
        self,
        peers: Peers,
        holders: Holders,
        info: ShardInfo,
        *,
        verify: bool,
        bulk: bool = False,
        upkeep: bool = False,
        asking: Asking | None = None,
    ) -> None:
        self._haste = max(1, holders.sources.count(None)) if upkeep else 0
        self._bulk = bulk or upkeep
        self._manner = Manner(verify, self._haste, self._bulk)
        self._asking = asking or Asking(peers.read, peers.read_machine)
        self._failed: set[int] = set()  # shards whose nodes did not answer
        self.unreached = False  # A node did not answer, so what is lacking may yet exist.
        self._peers, self._holders, self._verify = peers, holders, verify
        self._needed, self._code = info.data_shards, code_of(info.data_shards, info.parity_shards)

    async def get(self, index: int, ranges: Ints) -> Got:
        """From that shard, or from the others if its node is down or slow or its bytes are bad."""
        if not self._holders.sources[index]:
            return await self.rebuild(index, ranges)
        rebuilt = await self.rebuild(index, ranges) if self._is_gone_round(index) else None
        if rebuilt and rebuilt.is_whole:
            return rebuilt
        try:
            got = await self._ask(index, ranges, _size_of(ranges))
        except Unavailable:
            self.unreached = True
            self._failed.add(index)
            return rebuilt or await self.rebuild(index, ranges)
        if got.is_whole:
            return got
        return _patched(got, ranges, await self.rebuild(index, ranges[~got.sound]))

    def _is_gone_round(self, index: int) -> bool:
        is_slow = index in self._failed or (index in self._holders.slow and not self._is_own(index))
        return is_slow and self._holders.sources.count(None) < self._code.spare

    async def rebuild(self, index: int, ranges: Ints) -> Got:
        size = _size_of(ranges)
        async with self._turn_to_rebuild(size * self._needed):
            answers = await self._gather(index, ranges)
            if size < BULK_BYTES // 16:
                return self._decode(index, ranges, answers)
            return await asyncio.to_thread(self._decode, index, ranges, answers)

    def _turn_to_rebuild(self, held: int) -> contextlib.AbstractAsyncContextManager[object]:
        if self._haste:  # Repair has limits of its own.
            return contextlib.nullcontext() if self._verify else self._peers.merge_rebuilds
        if held < QUEUED_FROM:
            queue = self._peers.small_rebuilds[self._bulk]
            return self._asking.sharing_a_turn(queue, held, QUEUED_FROM)
        return self._peers.rebuilding.turn(str(self._bulk), held, held)

    async def data_shards(self, ranges: Ints) -> list[Got]:
        """Rebuilds these ranges of all data shards from one fetch."""
        answers = await self._gather(None, ranges)
        return await asyncio.to_thread(
            lambda: [self._decode(index, ranges, answers) for index in range(self._needed)]
        )

    async def _gather(self, index: int | None, ranges: Ints) -> dict[int, Got]:
        """Asks as few others as will do, and one more for each that fails or falls short."""
        size = _size_of(ranges)
        waiting, answers = self._helpers(index, int(ranges[0, STRIPE])), dict[int, Got]()
        running: dict[asyncio.Future[Got], int] = {}
        short = self._needed
        try:
            while short > 0 and (waiting or running):
                while waiting and len(running) < short:
                    helper = waiting.pop(0)
                    running[self._ask(helper, ranges, size)] = helper
                await until_all_end(running, None)
                for task in [task for task in running if task.done()]:
                    helper = running.pop(task)
                    if isinstance(task.exception(), Unavailable):
                        self.unreached = True
                        self._failed.add(helper)
                    else:
                        answers[helper] = task.result()
                if all(got.is_whole for got in answers.values()):
                    short = self._needed - len(answers)
                else:
                    short = self._needed - np.sum([a.sound for a in answers.values()], 0).min()
        finally:
            abandon(running)
        return answers

    def _is_own(self, index: int) -> bool:
        source = self._holders.sources[index]
        return source is not None and source.name == self._peers.own_name

    def _helpers(self, index: int | None, stripe: int) -> list[int]:
        """This disk first, and slow or busy ones last.

        This machine, and those that the read calls anyway, go before the rest, which take turns.
        """
        sources, slow, busy = self._holders.sources, self._holders.slow, self._holders.busy
        others = {at: one for at, one in enumerate(sources) if one and at != index}

        def rank(at: int) -> tuple[int, ...]:
            dislike = at in self._failed, at in slow, busy.index(at) if at in busy else -1
            is_far = not self._peers.is_here(one := others[at])
            is_new = (one.node or one.name) not in self._asking.called
            return not self._is_own(at), *dislike, is_far, is_new, (at + stripe) % len(sources)

        return sorted(others, key=rank)

    def _ask(self, index: int, ranges: Ints, size: int) -> asyncio.Future[Got]:
        source = self._holders.sources[index]
        assert source
        return self._asking.ask(source, index, ranges, size, self._manner)

    def _decode(self, index: int, ranges: Ints, answers: dict[int, Got]) -> Got:
        whole = [helper for helper, got in answers.items() if got.is_whole][: self._needed]
        if len(whole) == self._needed:
            data = self._code.rebuild({helper: answers[helper].data for helper in whole}, index)
            return Got(data, np.ones(len(ranges), bool))
        parts, sound, start = [], np.zeros(len(ranges), bool), 0
        for row, length in enumerate(ranges[:, LENGTH].tolist()):
            helpers = [helper for helper, got in answers.items() if got.sound[row]][: self._needed]
            sound[row] = len(helpers) == self._needed
            own = {one: memoryview(answers[one].data)[start : start + length] for one in helpers}
            parts.append(self._code.rebuild(own, index) if sound[row] else bytes(length))
            start += length
        return Got(b"".join(parts), sound)


GroupShard = tuple[StripeGroup, int]
Rows = list[tuple[int, int, int]]  # of stripe, offset and length


class Wanted(NamedTuple):
    """What a read of sealed fields cannot get from its own disk."""

    ranges: Ints  # rows of (stripe, start in its body, length, times that those bytes were bad)
    stripes: Mapping[int, ShardInfo]
    shared: bool = False  # Other reads are likely to want just these bytes soon.


class Gatherer:
    """For one read. `holders` is decoded only if something is wanted."""

    def __init__(
        self,
        peers: Peers,
        holders: bytes,
        *,
        bulk: bool,
        upkeep: bool = False,
        is_window: bool = False,
    ) -> None:
        """A window of a layer takes no turn, since the read that waits for it holds one."""
        self._peers, self._packed, self._bulk, self._upkeep = peers, holders, bulk, upkeep
        self._is_window, self._unreached = is_window, False
        self._groups: dict[tuple[int, int, bool], StripeGroup] = {}
        self._turn: Turn | None = None
        self._asking = Asking(peers.read, peers.read_machine)
        self.short: set[int] = set()  # stripes whose shards were checked, and fell short
        self._in_vain: dict[bytes, Buffer] = {}  # what came of that, by the ranges
        self._unanswered: set[int] = set()  # stripes that fell short because nodes were silent

    @property
    def unreached(self) -> bool:
        return self._unreached or any(group.unreached for group in self._groups.values())

    def note_unreached(self, unreached: bool) -> None:
        self._unreached |= unreached

    def holders_of(self, stripe: int) -> Holders:
        return self._holders[stripe]

    async def take_turn(self, size: int) -> None:
        """Before the read comes to hold so many bytes."""
        if self._bulk and size >= QUEUED_FROM and not (self._turn or self._is_window):
            self._turn = self._peers.gathering.turn("", size, size)
            await self._turn.wait()

    async def get(self, wanted: Wanted) -> Buffer | list[memoryview]:
        """Upkeep gets each range in a buffer of its own, since those are long and few.

        Bytes that never came are not in doubt. Asking for them again would only add to the work of
        nodes that are late already, so a user's read leaves them to its gateway.
        """
        began = runtime().monotonic()
        got = await self._get(wanted)
        spending.get().helpers += runtime().monotonic() - began
        return got

    async def _get(self, wanted: Wanted) -> Buffer | list[memoryview]:
        if not self._upkeep and self._unanswered.issuperset(wanted.ranges[:, STRIPE].tolist()):
            return bytes(_size_of(wanted.ranges))
        await self.take_turn(_size_of(wanted.ranges))
        if wanted.ranges[:, FAILURES].any():
            return await self._gather_again(wanted)
        if self._upkeep:
            return _regrouped((await self._gather_parts(wanted))[0], wanted.ranges[:, LENGTH])
        if not wanted.shared:
            return (await self._gather(wanted))[0]

        async def gather() -> dict[int, Buffer]:
            return {0: (await self._gather(wanted))[0]}

        mark = wanted.stripes[int(wanted.ranges[0, STRIPE])].mark
        key = xxhash.xxh3_128_digest(wanted.ranges.tobytes(), mark)
        return (await self._peers.shared.get(key, self._peers.own_name, (0,), gather))[0]

    async def _gather_again(self, wanted: Wanted) -> Buffer:
        """If every node that is up has checked its shard, and they fall short, they are not asked
        a third time. That would only delay the refusal.
        """
        key = wanted.ranges[:, :FAILURES].tobytes()
        if key in self._in_vain:
            return self._in_vain[key]
        data, is_whole = await self._gather(wanted)
        if not (is_whole or self.unreached):
            self._in_vain[key] = data
            self.short.update(wanted.ranges[:, STRIPE].tolist())
        return data

    async def _gather(self, wanted: Wanted) -> tuple[Buffer, bool]:
        parts, is_whole = await self._gather_parts(wanted)
        return buffers.joined(parts), is_whole

    async def _gather_parts(self, wanted: Wanted) -> tuple[list[memoryview], bool]:
        """One call for each shard, however many stripes. Says whether all the ranges were had."""
        by_shard, order = self._by_shard(wanted)
        got = await all_of([group.get(at, np.array(own)) for (group, at), own in by_shard.items()])
        is_whole = all(one.is_whole for one in got)
        for ((group, _), own), one in () if is_whole else zip(by_shard.items(), got, strict=True):
            if group.unreached:
                self._unanswered.update(np.array(own)[~one.sound, STRIPE].tolist())
        left = {shard: memoryview(one.data) for shard, one in zip(by_shard, got, strict=True)}
        parts = []
        for shard, size in order:
            parts.append(left[shard][:size])
            left[shard] = left[shard][size:]
        return parts, is_whole

    def close(self) -> None:
        if self._turn:
            self._turn.end()

    @cached_property
    def _holders(self) -> dict[int, Holders]:
        return {n: one for one in _decode_holders(self._packed) for n in one.stripes}

    def _by_shard(
        self, wanted: Wanted
    ) -> tuple[dict[GroupShard, Rows], list[tuple[GroupShard, int]]]:
        """The same bytes as ranges of shards, and how many come from which shard in turn."""
        by_shard, order = defaultdict[GroupShard, Rows](list), list[tuple[GroupShard, int]]()
        alike = groupby(wanted.ranges.tolist(), itemgetter(STRIPE, FAILURES))
        for (stripe, failures), rows in alike:
            info = wanted.stripes[stripe]
            group = self._group_of(info, verify=bool(failures))
            first = info.index if info.data_shards == 1 else 0  # Any whole copy will do.
            unit = BLOCK if failures else info.length  # A damaged block must spoil only itself.
            for _, start, left, _ in rows:
                while left > 0:
                    index, offset = divmod(start, info.length)
                    size = min(left, info.length - offset, unit - offset % unit)
                    by_shard[shard := (group, first + index)].append((stripe, offset, size))
                    before = order.pop()[1] if order and order[-1][0] == shard else 0
                    order.append((shard, before + size))
                    start, left = start + size, left - size
        return by_shard, order

    def _group_of(self, info: ShardInfo, *, verify: bool) -> StripeGroup:
        """Bytes that were bad are asked for again, checked, so that their node learns of it."""
        holders = self._holders[info.stripe]
        key = holders.stripes[0], info.data_shards, verify
        if key not in self._groups:
            self._groups[key] = StripeGroup(
                self._peers,
                holders,
                info,
                verify=verify,
                bulk=self._bulk,
                upkeep=self._upkeep,
                asking=self._asking,
            )
        return self._groups[key]


def _regrouped(parts: list[memoryview], lengths: Ints) -> list[memoryview]:
    """The same bytes in buffers of these lengths. Only one that spans two parts is a copy."""
    found, left = [], parts[::-1]
    for length in lengths.tolist():
        own = []
        while length > len(left[-1]):
            own.append(left.pop())
            length -= len(own[-1])
        found.append(buffers.joined([*filter(len, own), left[-1][:length]]))
        left[-1] = left[-1][length:]
    return found


def _passed_over(ranges: Ints, size: int) -> int:
    """Their bytes, and those between them that a slow disk would read through."""
    if len(ranges) <= FEWEST_RANGES:
        return size
    return max(size, int(np.diff(ranges[:, OFFSET]).clip(0, WIDEST_GAP).sum()))


def _patched(got: Got, ranges: Ints, rest: Got) -> Got:
    data, sound, lengths = (
        np.frombuffer(got.data, np.uint8).copy(),
        got.sound.copy(),
        ranges[:, LENGTH],
    )
    starts = lengths.cumsum() - lengths
    data[aranges(starts[~sound], lengths[~sound])] = np.frombuffer(rest.data, np.uint8)
    sound[~got.sound] = rest.sound
    return Got(data.data, sound)
