"""A node's crew receives the calls for values, answers them in turn, and replies."""

import asyncio
import contextlib
import gc
import itertools
import os
import socket
import threading
import time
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
from cubelake.protocol.messages import FOR_A_CREW, MessageKind
from cubelake.runtime.system import Runtime
from cubelake.scheduling.crew import Job
from cubelake.scheduling.disk_queue import DiskQueue
from cubelake.scheduling.tasks import abandon
from cubelake.transport import Credentials, Peer, Server
from cubelake.transport.call import encode_call, reply_decoder
from cubelake.transport.connection import STAGING_BYTES
from cubelake.transport.crew_server import CrewConnection
from tests.kernel.fields import cut, encode
from tests.node.bench import CELLS
from tests.node.test_machine_reads import LONG, RANGES, READ, SHORT, STEPS, Machine, until
from tests.sealed.volumes import NUMBER, Site, build
from tests.tls_socket import TlsSocket

NODE, GATEWAY = "orca-node-1", "orca-gateway-1"
STRIPE, COLUMNS, DEPTH = 99, 6, 600
FIRST_ROW, ROWS = 3 * STEPS, COLUMNS * DEPTH  # of the stripe's fields, in an answer


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    return LocalCluster(tmp_path_factory.mktemp("lake")).configure(tls=True).config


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
        server.dispatcher.crew = self.reads.crew
        await server.start("127.0.0.1", self._port)
        try:
            for line in self.peer._crew_lines:
                await self.peer._dial(line)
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
        return set(super().names())

    def connect(self):
        """It has little room for what it has not read."""
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        sock.connect(("127.0.0.1", self._port))
        secured = TlsSocket(self._caller.tls.calling("127.0.0.1"), sock)
        secured.shake_hands()
        messages.send(secured, MessageKind.GREETING, self._caller.greeting(NODE), [FOR_A_CREW])
        assert messages.receive(secured, 64).kind == MessageKind.GREETING
        return sock, secured


@pytest.mark.parametrize("tls", [False, True])
def test_quick_disks_are_read_without_the_event_loop_and_any_other_with_it(config, tmp_path, tls):
    async def scene():
        async with Served(tmp_path, paced=[2]).serving(config, tls) as machine:
            assert machine.disks_served(await machine.ask()) == [0, 1, 2]
            assert machine.names() == {"read", "own"}
            machine.parts.pop()
            machine.reads.handle = None
            assert machine.disks_served(await machine.ask()) == [0, 1]
            assert machine.names() == {"read"}

    uvloop.run(scene())


def test_another_thread_takes_over_from_one_that_is_stuck(config, tmp_path):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            machine.gates[1].clear()
            first = await machine.ask(SHORT)
            assert [(one.part, one.ticket) for one in first.value.left] == [(0, 0), (1, 0), (2, 0)]
            while machine.disks_served(await machine.ask(10 * SHORT)) != [0, 2]:
                pass  # This machine was too busy for so short a deadline.
            assert machine.names() == {"own"}
            machine.gates[1].set()
            await until(machine.reads.disks["1"].is_quick)
            assert machine.disks_served(await machine.ask()) == [0, 1, 2]
            assert machine.names() == {"read"}

    uvloop.run(scene())


def test_the_crews_connections_and_the_loops_wait_in_one_fair_queue(config, tmp_path):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            queue = machine.reads.crew.queue
            machine.gates[1].clear()
            greedy = [machine.ask(analyst="greedy") for _ in range(4)]
            await until(lambda: queue.present == 4)
            greedy += [machine.ask(analyst="greedy", holders=b"\x90") for _ in range(2)]
            await until(lambda: queue.present == 6)
            assert queue.waiting == 4
            machine.parts = machine.parts[:1]
            assert machine.disks_served(await machine.ask(analyst="modest")) == [0]
            machine.gates[1].set()
            for reply in await asyncio.gather(*greedy):
                assert machine.disks_served(reply) == [0, 1, 2]
            await until(lambda: not queue.present)

    uvloop.run(scene())


@pytest.mark.parametrize("leaving", ["cancels", "closes"])
def test_a_waiting_call_is_dropped_when_its_caller(config, tmp_path, leaving):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            queue, counters = machine.reads.crew.queue, machine.reads.disks["0"].disk.counters
            machine.gates[1].clear()
            calls = [machine.ask() for _ in range(6)]
            await until(lambda: queue.present == 6 and len(machine.reads.crew._looks) == 2)
            if leaving == "closes":
                machine.peer.close()
            else:
                abandon(calls)
            await until(lambda: queue.present == 2)
            machine.gates[1].set()
            await until(lambda: not queue.present)
            assert counters["reads"] == 2

    uvloop.run(scene())


def test_a_starved_node_reads_on_one_thread_and_does_not_blame_its_disks(
    config, tmp_path, monkeypatch
):
    async def scene():
        async with Served(tmp_path).serving(config) as machine:
            del (crew := machine.reads.crew)._note
            while not crew.is_starved():
                await Job(crew, partial(time.sleep, 0.05), repr, "", 1, LONG)()
            (disk := DiskQueue(None, crew.is_starved)).note_out_of_turn(1, 4096, 1.0)
            assert disk.seconds_a_read == DiskQueue().seconds_a_read
            machine.gates[1].clear()
            calls = [machine.ask(analyst=str(number)) for number in range(8)]
            await until(lambda: machine.threads)
            assert crew.queue.present - crew.queue.waiting == 1
            machine.gates[1].set()
            for reply in await asyncio.gather(*calls):
                assert machine.disks_served(reply) == [0, 1, 2]
            monkeypatch.setattr(Runtime, "process_time", lambda _: time.monotonic())
            while crew._wanted == 1:
                await Job(crew, partial(time.sleep, 0.05), repr, "", 1, LONG)()
            together = threading.Barrier(8)
            jobs = [Job(crew, together.wait, repr, str(n), 1, LONG) for n in range(8)]
            await asyncio.gather(*[job() for job in jobs])

    monkeypatch.setattr(Runtime, "process_time", lambda _: 0.0)
    monkeypatch.setattr("cubelake.scheduling.crew.STARVED_LOOK", LONG)
    monkeypatch.setattr("cubelake.scheduling.crew.STARVED_FOR", LONG)
    uvloop.run(scene())


def test_closing_fails_a_call_and_leaves_nothing_at_the_node(config, tmp_path, monkeypatch):
    made = weakref.WeakSet()

    def noted(*arguments, plain=CrewConnection):
        made.add(connection := plain(*arguments))
        return connection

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

    monkeypatch.setattr("cubelake.transport.server.CrewConnection", noted)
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
    """Stops the job's thread at that disk's unsealed fields, which come after all sealed ones."""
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
        asyncio.run(until(lambda: not machine.reads.crew.queue.present))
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
        queue, rng = machine.reads.crew.queue, np.random.default_rng(0)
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


def test_any_bytes_are_answered_or_end_their_connection(config, tmp_path, stripe):
    """A sanitizer sees the rest. Sizes lie around that of the room for short messages."""

    def garbled(rng, machine):
        slices = bytearray(machine.parts[0].slices * int(rng.choice([1, 1, 1, 1, 1, 455, 456])))
        for at in rng.integers(len(slices), size=rng.choice([0, 1, 9])):
            slices[at] = rng.integers(256)
        read = replace(READ, ranges=np.array([7, rng.choice([8, 9, 15])]).tobytes(), newest_tiles=5)
        head = encode_call(ReadDisks(read, [Part("0", bytes(slices))], LONG))
        sizes = [len(head), 0]
        if rng.random() < 0.5:
            odd = [0, 1, len(head) - 1, STAGING_BYTES - 17, STAGING_BYTES - 16, 2**24]
            sizes[rng.integers(2)] = int(rng.choice(odd))
        kind = MessageKind.CALL if rng.random() < 0.9 else rng.integers(256)
        is_a_call = kind == MessageKind.CALL and sum(sizes) <= len(head)
        return messages.PREFIX.pack(kind, 0, *sizes) + head, is_a_call

    def scene(machine, *_):
        outcomes = set()
        for rng in map(np.random.default_rng, range(80)):
            sock, secured = machine.connect()
            with sock, contextlib.suppress(OSError):
                message, is_a_call = garbled(rng, machine)
                edges = [0, *sorted(rng.choice([1, 5, 16, 17, 18, 4000], 2)), len(message)]
                for start, stop in itertools.pairwise(edges):
                    secured.sendall(message[start:stop])
                sock.sendall(rng.bytes(rng.choice([0, 0, 0, 40])))
                if is_a_call:
                    outcomes.add(messages.receive(secured, 1 << 30).kind)
        assert {MessageKind.REPLY, MessageKind.PROBLEM} <= outcomes
        sock, secured = machine.connect()
        with sock:
            send_call(machine, secured)
            tiles, left = receive(secured)
            assert not len(stripe.check(tiles, left))

    on_a_socket(config, tmp_path, stripe, scene)
