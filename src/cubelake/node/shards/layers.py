"""Whole fields of large cubes: each shard's node decodes its own windows, and one joins them."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from itertools import pairwise

import msgspec
import numpy as np

from cubelake.errors import PeerBug, Unavailable
from cubelake.model.arrays import Buffer
from cubelake.node.calls import DecodedWindow, DecodeWindow, Holders, SourceNode
from cubelake.node.connections import closing_on_failure
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import PlainRows, WantedLayer, drive, fetching
from cubelake.node.shards.shared import ByStep
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from cubelake.scheduling.disk_queue import analyst
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of
from cubelake.sealed import Served
from cubelake.sealed.head import WHOLE_GRID
from cubelake.sealed.read import layers
from cubelake.sealed.read.layers import Layer, Window
from cubelake.transport import Reply

WINDOWS_AT_ONCE = 2  # of one shard, so that its node decodes one while it reads the next
# A window spans 256 MB, and a busy hard disk may have many others to read first.
WINDOW_WAIT = 300.0
WINDOW_WORK = 2.5  # seconds that a healthy disk might take for one


class _Lost(Exception):
    """Too little of a window is left."""

    def __init__(self, unsure: bool) -> None:
        self.unsure = unsure


class LayerDecoder:
    def __init__(self, disk: Disk, peers: Peers, pool: Executor, threads: int) -> None:
        self._disk, self._store, self._peers, self._pool = disk, ShardStore(disk), peers, pool
        self._turns = FairQueue(2 * threads, each=threads)

    async def serve(self, call: DecodeWindow) -> Reply[DecodedWindow]:
        """The layer's other steps are kept, since they are often asked for next."""
        answer, shared = DecodedWindow([]), self._peers.shared
        key = (self._peers.own_name, call.mark, Layer(*call.layer), call.verify), call.window
        try:
            rows = await shared.get(*key, call.steps, lambda: self._decode(call, answer))
        except _Lost as lost:
            return Reply(DecodedWindow([], unsure=lost.unsure))
        if call.verify:  # The next check must read the disk again.
            shared.forget(*key, call.steps)
        answer.lengths = list(map(len, rows.values()))
        return Reply(answer, list(rows.values()))

    async def _decode(self, call: DecodeWindow, answer: DecodedWindow) -> ByStep:
        layer, served = Layer(*call.layer), Served()
        async with self._turns.turn(call.analyst):
            shard = await asyncio.wrap_future(self._pool.submit(self._store.get, layer.volume))
            if not shard or shard.info.mark != call.mark:
                raise Unavailable(f"the node has no shard of stripe {layer.volume}")
            holders = msgspec.msgpack.encode([call.holders])
            gatherer = Gatherer(self._peers, holders, bulk=True, is_window=True)
            task = layers.decode_window(shard.sealed, layer, call.window, served)
            rows = await drive(fetching(task, {layer.volume: shard}), self._pool, gatherer)
        answer.read_bytes = served.read_bytes
        self._disk.counters["decoded_bytes"] += served.read_bytes
        if len(served.absent):  # Another node has the same head, and may have it sound.
            await asyncio.wrap_future(self._pool.submit(self._store.head, layer.volume))
            raise Unavailable(f"the node's head of stripe {layer.volume} is damaged")
        if not rows:
            raise _Lost(gatherer.unreached)
        return rows

    async def collect(self, wanted: WantedLayer, gatherer: Gatherer) -> PlainRows:
        """The plain rows of some steps of a layer, from all its shards at once."""
        await gatherer.take_turn(wanted.bytes)
        holders = gatherer.holders_of(wanted.layer.volume)
        try:
            return await _Collection(wanted, holders, self._call).run()
        except _Lost as lost:
            gatherer.note_unreached(lost.unsure)
            return PlainRows({}, 0)

    async def _call(self, source: SourceNode, call: DecodeWindow) -> Reply[DecodedWindow]:
        if source.name == self._peers.own_name:
            return await self.serve(call)
        peer = self._peers.to(source, bulk=True)
        awaiting = self._peers.awaiting.call(
            self._peers.own_name, [source.name], WINDOW_WORK, bulk=True
        )
        with awaiting, closing_on_failure(peer):
            return await peer.call(call, timeout=WINDOW_WAIT)


class _Collection:
    """Every node chooses alike who decodes a window, so that consecutive fields meet there."""

    def __init__(
        self,
        wanted: WantedLayer,
        holders: Holders,
        call: Callable[[SourceNode, DecodeWindow], Awaitable[Reply[DecodedWindow]]],
    ) -> None:
        self._wanted, self._holders, self._call = wanted, holders, call
        self._parts: dict[Window, list[Buffer]] = {}
        self._read_bytes = 0
        self._passed_over = {at for at, source in enumerate(holders.sources) if not source}
        self._passed_over.update(holders.slow)

    async def run(self) -> PlainRows:
        shard, layer, steps, _ = self._wanted
        copies = len(self._holders.sources) if shard.info.data_shards == 1 else 0
        cuts = [WHOLE_GRID * at // copies for at in range(1, copies)] or shard.info.cuts
        queues = [own[::-1] for own in layers.windows_of(shard.sealed, layer, cuts)]
        await all_of(
            [self._drain(*own) for own in enumerate(queues) for _ in range(WINDOWS_AT_ONCE)]
        )
        parts = sorted(self._parts.items())
        rows = {
            layer.first_field + step: [(window, own[at]) for window, own in parts]
            for at, step in enumerate(steps)
        }
        return PlainRows(rows, self._read_bytes)

    async def _drain(self, index: int, windows: list[Window]) -> None:
        while windows:
            await self._get(index, windows.pop())

    async def _get(self, index: int, window: Window) -> None:
        reply = await self._ask(index, window)
        if not reply.value.lengths:
            raise _Lost(reply.value.unsure)
        edges = pairwise(np.cumsum([0, *reply.value.lengths]).tolist())
        is_apart = len(reply.buffers) == len(reply.value.lengths)
        self._parts[window] = [*reply.buffers] if is_apart else [reply.body[a:b] for a, b in edges]
        self._read_bytes += reply.value.read_bytes

    async def _ask(self, index: int, window: Window) -> Reply[DecodedWindow]:
        """Each decoder in turn, until one answers."""
        (shard, layer, steps, verify), sources = self._wanted, self._holders.sources
        bug = None
        for at in self._decoders(index):
            source = sources[at]
            assert source
            holders = Holders([layer.volume], sources, sorted(self._passed_over - {at}))
            call = DecodeWindow(layer, shard.info.mark, window, steps, holders, verify, analyst())
            try:
                return await self._call(source, call)
            except Unavailable as error:
                bug = str(error) if isinstance(error, PeerBug) else bug
                self._passed_over.add(at)
        raise PeerBug(bug) if bug else _Lost(unsure=True)

    def _decoders(self, index: int) -> list[int]:
        """The shard's own node, and then those of parity, which have nothing else to decode."""
        sources, turn = self._holders.sources, sum(at < index for at in self._passed_over)
        data_shards = self._wanted.shard.info.data_shards

        def rank(at: int) -> tuple[bool, bool, bool, int]:
            place = (at - data_shards - turn) % len(sources)
            return at in self._passed_over, at != index, at < data_shards, place

        return sorted((at for at, source in enumerate(sources) if source), key=rank)
