"""A node answers on the thread that received the call."""

import asyncio
import contextlib
import gc
import itertools
import os
import socket
import threading
import weakref
from functools import partial

import numpy as np
import pytest
import uvloop
from msgspec.structs import replace

from cubelake import kernel, sealed
from cubelake.errors import Unavailable
from cubelake.local import LocalCluster
from cubelake.local.ports import reserve_port
from cubelake.model.slices import expand, rows_of, table_of
from cubelake.node.calls import Part, ReadDisks
from cubelake.node.reads import cutting
from cubelake.protocol import messages
from cubelake.protocol.messages import MessageKind
from cubelake.security.sessions import TlsSocket
from cubelake.transport import Credentials, Peer, Server, bulk_server, tracks
from cubelake.transport.call import encode_call, reply_decoder
from cubelake.transport.track_server import SHORT_BYTES
from tests.kernel.fields import cut, encode
from tests.node.bench import CELLS
from tests.node.test_machine_reads import LONG, RANGES, READ, SHORT, STEPS, Machine
from tests.sealed.volumes import NUMBER, Site, build

NODE, GATEWAY = "orca-node-1", "orca-gateway-1"
STRIPE, COLUMNS, DEPTH = 99, 6, 600
FIRST_ROW, ROWS = 3 * STEPS, COLUMNS * DEPTH  # of the stripe's fields, in an answer


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    return LocalCluster(tmp_path_factory.mktemp("lake")).configure(tls=True).config


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.005)


class Served(Machine):
    """Behind a node's listener, with a gateway's connections to it."""

    @contextlib.asynccontextmanager
    async def serving(self, config, tls=True):
        for disk in self.reads.disks.values():  # None may seem slow because this machine is busy.
            disk.queue.note_out_of_turn = disk.queue._count_busy_time = lambda *_: None
        node, self._caller = (Credentials.of(config, name) for name in (NODE, GATEWAY))
        if not tls:
            node = Credentials(b"secret", storage_site="orca")
            self._caller = Credentials(b"secret")
        server, self._port = Server(NODE, node, self.reads.handlers()), reserve_port()
        self.peer = Peer(NODE, "127.0.0.1", self._port, self._caller)
        await server.start("127.0.0.1", self._port)
        try:
            await self.peer.begin(ReadDisks(READ, [], LONG))
            await until(lambda: self.peer._tracks.idle)
            yield self
        finally:
            for gate in self.gates:
                gate.set()
            self.peer.close()
            server.close()

    def ask(self, hold=LONG, **changes):
        self.threads.clear()
        return self.peer.begin(ReadDisks(replace(READ, **changes), self.parts, hold))

    def disks_served(self, *replies):
        for reply in replies:
            if len(reply.buffers) != len(tiles := reply.value.tiles):
                ends = np.cumsum([0, *(tile.length for tile in tiles)]).tolist()
                reply.buffers = [reply.body[a:b] for a, b in itertools.pairwise(ends)]
        return super().disks_served(*replies)

    def names(self):
        return {thread.name.partition("_")[0] for thread in self.threads}

    def connect(self):
        """As a carrier does. It has little room for what it has not read."""
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        sock.connect(("127.0.0.1", self._port))
        secured = TlsSocket(self._caller.tls.calling("127.0.0.1", bulk=True), sock)
        secured.shake_hands()
        messages.send(secured, MessageKind.GREETING, self._caller.greeting(NODE))
        return sock, secured


@pytest.mark.parametrize("tls", [False, True])
def test_quick_disks_are_read_by_the_tracks_thread_and_any_other_as_before(config, tmp_path, tls):
    async def scene():
        async with Served(tmp_path, paced=[2]).serving(config, tls) as machine:
            assert machine.disks_served(await machine.ask()) == [0, 1, 2]
            assert machine.names() == {"read", "own"}
            machine.parts.pop()
            assert machine.disks_served(await machine.ask()) == [0, 1]
            assert machine.names() == {"track"}

    uvloop.run(scene())


def test_another_thread_takes_over_the_track_of_one_that_is_stuck(config, tmp_path):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            machine.gates[1].clear()
            first = await machine.ask(SHORT)
            (stuck,) = set(machine.threads)
            assert [(one.part, one.ticket) for one in first.value.left] == [(0, 0), (1, 0), (2, 0)]
            while machine.disks_served(await machine.ask(10 * SHORT)) != [0, 2]:
                pass  # This machine was too busy for so short a deadline.
            assert machine.names() == {"own"}
            machine.gates[1].set()
            await until(machine.reads.disks["1"].is_quick)
            assert machine.disks_served(await machine.ask()) == [0, 1, 2]
            assert machine.names() == {"track"} and stuck not in machine.threads
            assert len(machine.peer._tracks.open) == 1

    uvloop.run(scene())


def test_tracks_and_the_shared_connection_wait_in_one_fair_queue(config, tmp_path, monkeypatch):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            queue, pool = machine.reads._cuts[False].queue, machine.peer._tracks
            while len(pool.idle) < tracks.MOST_TRACKS:
                await asyncio.gather(*[machine.ask() for _ in range(tracks.MOST_TRACKS)])
            machine.gates[1].clear()
            greedy = [machine.ask(analyst="greedy") for _ in range(6)]
            await until(lambda: queue.present == 6)
            assert queue.waiting == 4
            greedy.pop(0).cancel()  # It keeps its track, so nobody else gets its reply.
            machine.parts = machine.parts[:1]
            assert machine.disks_served(await machine.ask(analyst="modest")) == [0]
            machine.gates[1].set()
            for reply in await asyncio.gather(*greedy):
                assert machine.disks_served(reply) == [0, 1, 2]
            await until(lambda: len(pool.idle) == tracks.MOST_TRACKS and not queue.present)

    monkeypatch.setattr(tracks, "MOST_TRACKS", 4)
    uvloop.run(scene())


def test_closing_fails_a_tracks_call_and_leaves_nothing_at_the_node(config, tmp_path, monkeypatch):
    made = weakref.WeakSet()

    def noted(*arguments, plain=bulk_server.Track):
        made.add(track := plain(*arguments))
        return track

    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            machine.gates[1].clear()
            asked = machine.ask()
            await until(lambda: len(machine.threads) == 2)
            machine.peer.close()
            with pytest.raises(Unavailable):
                await asked
            machine.gates[1].set()
            await until(lambda: gc.collect() >= 0 and not made)

    monkeypatch.setattr(bulk_server, "Track", noted)
    uvloop.run(scene())


class Stripe:
    """In two shards, of which the machine's first and last disk have one each."""

    def __init__(self, folder):
        rng = np.random.default_rng(0)
        some = [encode(rng.integers(1 << 16, size=CELLS).astype(float), bits=16) for _ in range(7)]
        places = [(column, step) for column in range(COLUMNS) for step in range(DEPTH)]
        self.fields = {place: some[sum(place) % 7] for place in places}
        self.values = np.array([cut(field.values, RANGES) for field in self.fields.values()])
        with open(folder / "body", "w+b") as body:
            self._built = build(folder, self.fields, body, cubes=True)
            self.whole, self.halves = self._site(folder / "whole", 1, 0), []
            for own in range(2):
                self.halves.append(site := self._site(folder / f"half-{own}", 2, own))
                site.hold(own, bytes(site.shards[1]) * (own == 0))

    def _site(self, folder, shards, own):
        folder.mkdir()
        return Site(folder, self.fields, sealed.Code(shards, 0), own, self._built)

    def add_to(self, machine, site=None):
        machine.reads.disks["0"].disk.opened_shards[STRIPE] = (site or self.whole).volumes[NUMBER]
        slices = [[STRIPE, n, 0, DEPTH, 1, FIRST_ROW + n * DEPTH] for n in range(COLUMNS)]
        machine.parts[0] = Part("0", np.array(slices).tobytes())

    def check(self, tiles, left):
        """Every row is in just one tile, with ecCodes' values, or is left. Returns those left."""
        values = np.full((FIRST_ROW + ROWS, self.values.shape[1]), -1.0)
        for tile, spans in tiles:
            kernel.decode_tile(tile, values, table_of(spans, 2))
        served = rows_of(b"".join(spans for _, spans in tiles))
        rest = expand(table_of(b"".join(one.slices for one in left))).row
        assert sorted([*served, *rest]) == list(range(STEPS, FIRST_ROW + ROWS))
        own = served[served >= FIRST_ROW]
        assert values[own].tobytes() == self.values[own - FIRST_ROW].tobytes()
        return rest


@pytest.fixture(scope="module")
def stripe(tmp_path_factory):
    return Stripe(tmp_path_factory.mktemp("stripe"))


def send_call(machine, secured, hold=LONG, read=READ):
    call = ReadDisks(read, machine.parts, hold)
    messages.send(secured, MessageKind.CALL, encode_call(call))


def receive(secured):
    """The tiles with their spans, and what is left."""
    _, head, rest = messages.receive(secured, 1 << 30)
    reply, tiles = reply_decoder(ReadDisks).decode(head), []
    for tile in reply.tiles:
        tiles.append((rest[: tile.length], tile.spans))
        rest = rest[tile.length :]
    return tiles, reply.left


def on_a_socket(config, folder, stripe, scene):
    """Runs `scene(machine, socket, secured)` on a thread."""

    def connected(machine):
        sock, secured = machine.connect()
        with sock:
            scene(machine, sock, secured)

    async def serve():
        async with Served(folder).serving(config) as machine:
            stripe.add_to(machine)
            await asyncio.to_thread(connected, machine)

    uvloop.run(serve())


def reached(machine, disk):
    """Stops the track's thread at that disk's unsealed fields, which come after all sealed ones."""
    there, own = threading.Event(), machine.reads.disks[str(disk)].disk
    own.volume = partial(lambda plain, number: there.set() or plain(number), own.volume)
    machine.gates[disk].clear()
    return there


def test_a_caller_that_does_not_read_holds_no_turn(config, tmp_path, stripe):
    def scene(machine, sock, secured):
        there = reached(machine, 1)
        send_call(machine, secured)
        assert there.wait(120)
        machine.gates[1].set()
        asyncio.run(until(lambda: not machine.reads._cuts[False].queue.present))
        assert not len(stripe.check(*receive(secured)))

    on_a_socket(config, tmp_path, stripe, scene)


def test_many_unsealed_fields_need_no_second_call(config, tmp_path, stripe, monkeypatch):
    def scene(machine, sock, secured):
        send_call(machine, secured)
        tiles, left = receive(secured)
        assert not len(stripe.check(tiles, left)) and machine.names() == {"own"}

    monkeypatch.setattr(cutting, "MOST_SHARED_COPIES", STEPS - 1)
    on_a_socket(config, tmp_path, stripe, scene)


@pytest.mark.parametrize("trouble", ["stuck", "taken out"])
def test_all_is_left_after_trouble_with_one_disk(config, tmp_path, stripe, trouble):
    def scene(machine, sock, secured):
        there = reached(machine, 1)
        send_call(machine, secured, SHORT if trouble == "stuck" else LONG)
        if trouble == "taken out":
            assert there.wait(120)
            del machine.reads.disks["1"]
            machine.gates[1].set()
        tiles, left = receive(secured)
        assert len(stripe.check(tiles, left)) == ROWS + 2 * STEPS

    on_a_socket(config, tmp_path, stripe, scene)


def test_a_damaged_block_is_left_and_the_rest_is_served(config, tmp_path, stripe):
    def scene(machine, sock, secured):
        site, rng, counts = stripe.whole, np.random.default_rng(0), []
        for at in rng.integers(site.length // 2, size=4).tolist():
            fd, at = site.file.fileno(), site.volumes[NUMBER].offset + at
            sound = os.pread(fd, 1, at)
            os.pwrite(fd, bytes([sound[0] ^ 1]), at)
            send_call(machine, secured)
            tiles, left = receive(secured)
            os.pwrite(fd, sound, at)
            counts.append(len(stripe.check(tiles, left)))
        assert 0 < max(counts) < ROWS

    on_a_socket(config, tmp_path, stripe, scene)


def test_two_shards_give_their_own_strips(config, tmp_path, stripe):
    def scene(machine, sock, secured):
        found, machine.parts[1:] = [], []
        for own, site in enumerate(stripe.halves):
            stripe.add_to(machine, site)
            send_call(machine, secured, read=replace(READ, shards=(own, 1 - own)))
            tiles, left = receive(secured)
            assert not left
            found += tiles
        [(parts, spans)] = kernel.join_tiles(found)
        tile = b"".join(parts)
        kernel.decode_tile(tile, values := np.empty((FIRST_ROW + ROWS, 661)), table_of(spans, 2))
        assert values[FIRST_ROW:].tobytes() == stripe.values.tobytes()

    on_a_socket(config, tmp_path, stripe, scene)


class Dropping:
    """Leaves the disk's open shards just as the kernel has found it there."""

    def __init__(self, opened, volume):
        self._opened, self._volume = opened, volume

    @property
    def handle(self):
        del self._opened[STRIPE]
        return self._volume.handle


def test_a_shard_may_be_dropped_under_a_read_and_a_reply_may_break_off(config, tmp_path, stripe):
    def scene(machine, sock, secured):
        queue, rng = machine.reads._cuts[False].queue, np.random.default_rng(0)
        for parts in range(3):
            broken, own = machine.connect()
            with broken:
                send_call(machine, own)
                for _ in range(1 + parts):
                    own.recv_into(memoryview(bytearray(int(rng.integers(1, 300_000)))))
        site, opened = stripe.whole, machine.reads.disks["0"].disk.opened_shards
        span = 0, site.length, site.volumes[NUMBER].offset
        opened[STRIPE] = sealed.Sealed(site.head, fd := os.dup(site.file.fileno()), *span)
        closing = weakref.finalize(opened[STRIPE], os.close, fd)  # as a shard's file does
        opened[STRIPE] = Dropping(opened, opened[STRIPE])
        send_call(machine, secured)
        assert not len(stripe.check(*receive(secured))) and STRIPE not in opened
        asyncio.run(until(lambda: not (queue.present or closing.alive)))

    on_a_socket(config, tmp_path, stripe, scene)


def test_any_bytes_are_answered_or_end_their_track(config, tmp_path, stripe):
    """A sanitizer sees the rest. Sizes lie around that of the room which a track keeps."""

    def garbled(rng, machine):
        slices = bytearray(machine.parts[0].slices * int(rng.choice([1, 1, 1, 1, 1, 455, 456])))
        for at in rng.integers(len(slices), size=rng.choice([0, 1, 9])):
            slices[at] = rng.integers(256)
        read = replace(READ, ranges=np.array([7, rng.choice([8, 9, 15])]).tobytes(), newest_tiles=5)
        head = encode_call(ReadDisks(read, [Part("0", bytes(slices))], LONG))
        sizes = [len(head), 0]
        if rng.random() < 0.5:
            odd = [0, 1, len(head) - 1, SHORT_BYTES - 17, SHORT_BYTES - 16, 2**24]
            sizes[rng.integers(2)] = int(rng.choice(odd))
        kind = MessageKind.CALL if rng.random() < 0.9 else rng.integers(256)
        return messages.PREFIX.pack(kind, 0, *sizes) + head

    def scene(machine, *_):
        rng, outcomes = np.random.default_rng(0), set()
        for _ in range(80):
            sock, secured = machine.connect()
            with sock, contextlib.suppress(OSError):
                message = garbled(rng, machine)
                edges = [0, *sorted(rng.choice([1, 5, 16, 17, 18, 4000], 2)), len(message)]
                for start, stop in itertools.pairwise(edges):
                    secured.sendall(message[start:stop])
                sock.sendall(rng.bytes(rng.choice([0, 0, 0, 40])))
                sock.shutdown(socket.SHUT_WR)
                while True:
                    outcomes.add(messages.receive(secured, 1 << 30).kind)
        assert {MessageKind.REPLY, MessageKind.PROBLEM} <= outcomes
        sock, secured = machine.connect()
        with sock:
            send_call(machine, secured)
            tiles, left = receive(secured)
            assert not len(stripe.check(tiles, left))

    on_a_socket(config, tmp_path, stripe, scene)
