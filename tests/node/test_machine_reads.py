"""A request's one call to a node: which disks are read together, and what a late one holds up."""

import asyncio
import contextlib
import socket
import struct
import threading
from collections import Counter
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake import kernel
from cubelake.kernel import files, sheets
from cubelake.model.slices import table_of
from cubelake.node.calls import Part, Read, ReadDisks
from cubelake.node.reads import cutting
from cubelake.node.reads.cutting import Cutter
from cubelake.node.reads.machine import MachineReads
from cubelake.node.reads.serving import DiskReads, Pools
from cubelake.node.storage.sharing import DiskContext
from cubelake.scheduling.disk_queue import DiskQueue
from cubelake.scheduling.threads import Threads
from tests.kernel.fields import cut
from tests.node.bench import VOLUME, Bench, varied_fields

STEPS, RANGES = 6, np.array([[5, 6], [40, 700]])
READ = Read("values", b"", RANGES.tobytes(), screened=True)
SHORT, LONG = 0.02, 600.0


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.005)


class Machine:
    """Each of its disks has the same fields, which fill other rows of the answer."""

    def __init__(self, folder, paced=()):
        self.fields = varied_fields(np.random.default_rng(0), STEPS)
        self.reads, self.parts, self.threads = MachineReads(2), [], []
        self.reads.crew._note = lambda *_: (
            None
        )  # It keeps its threads, however busy this machine is.
        self.gates = [threading.Event() for _ in range(3)]
        for at, gate in enumerate(self.gates):
            (bench := Bench(folder / str(at))).append(self.fields)
            bench.disk.volume = partial(self._volume, bench.disk.volume, gate)
            context = DiskContext("", DiskQueue(1e6 if at in paced else None), None, None)
            peers = SimpleNamespace(read=None, read_machine=None)
            pools, aprons = Pools(*[Threads(2, "own")] * 3), SimpleNamespace(note=None)
            self.reads.disks[str(at)] = DiskReads(bench.disk, context, peers, pools, None, aprons)
            self.parts.append(
                Part(str(at), np.array([VOLUME, 0, 0, STEPS, 1, at * STEPS]).tobytes())
            )
            gate.set()

    def _volume(self, plain, gate, number):
        self.threads.append(threading.current_thread())
        gate.wait()
        return plain(number)

    def names(self):
        return [thread.name.partition("_")[0] for thread in self.threads]

    async def call(self, hold):
        self.threads.clear()
        return await self.reads.handle(ReadDisks(READ, self.parts, hold), b"")

    async def resume(self, leftover):
        call = Read("values", leftover.slices, READ.ranges, screened=True, resumes=leftover.ticket)
        return await asyncio.create_task(self._handle(leftover.part, call))

    async def _handle(self, at, call):
        return await self.reads.disks[str(at)].handle(call, b"")

    def disks_served(self, *replies):
        """Asserts that they have ecCodes' values, and no row twice."""
        values, rows = np.full((3 * STEPS, 661), -1.0), 0
        for reply in replies:
            for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                kernel.decode_tile(body, values, spans := table_of(tile.spans, 2))
                rows += spans[:, 1].sum()
        expected = np.array([cut(field.values, RANGES) for field in self.fields]).tobytes()
        served = [at for at, own in enumerate(np.split(values, 3)) if own.tobytes() == expected]
        assert rows == STEPS * len(served)
        return served


def test_quick_disks_share_a_thread_and_one_that_takes_turns_has_its_own(tmp_path):
    async def scene():
        machine = Machine(tmp_path, paced=[1])
        reply = await machine.call(LONG)
        assert machine.disks_served(reply) == [0, 1, 2] and not reply.value.left
        assert Counter(machine.names()) == {"read": 2, "own": 1}
        assert len(set(machine.threads)) == 2

    asyncio.run(scene())


def test_a_late_disk_goes_on_with_its_part_and_the_next_call_takes_that_over(tmp_path):
    async def scene():
        machine = Machine(tmp_path, paced=[1])
        machine.gates[1].clear()
        while not machine.disks_served(reply := await machine.call(SHORT)):
            pass  # This machine was too busy for so short a deadline.
        (late,) = reply.value.left
        assert machine.disks_served(reply) == [0, 2] and late.slices == machine.parts[1].slices
        machine.gates[1].set()
        assert machine.disks_served(reply, await machine.resume(late)) == [0, 1, 2]
        assert machine.reads.disks["1"].disk.counters["reads"] == 1
        assert machine.disks_served(await machine.resume(late)) == [1]  # Its ticket is spent.

    asyncio.run(scene())


def test_a_hung_disk_holds_up_the_others_for_one_deadline_and_takes_one_shared_thread(tmp_path):
    async def scene():
        machine = Machine(tmp_path)
        machine.gates[1].clear()
        try:
            first = await machine.call(SHORT)
            assert [(one.part, one.ticket) for one in first.value.left] == [(0, 0), (1, 0), (2, 0)]
            assert machine.disks_served(first, await machine.resume(first.value.left[2])) == [2]
            reply = await machine.call(1.0)
            assert machine.disks_served(reply) == [0, 2]
            assert set(machine.names()) == {"own"}
        finally:
            machine.gates[1].set()
        await until(machine.reads.disks["1"].is_quick)
        assert machine.disks_served(await machine.call(LONG)) == [0, 1, 2]
        assert set(machine.names()) == {"read"}

    asyncio.run(scene())


def test_a_thread_that_computes_past_the_deadline_is_waited_for(tmp_path, monkeypatch):
    def slowly(*arguments, plain=sheets.cut_disks, **named):
        np.random.default_rng(0).random(1 << 23).sort()
        return plain(*arguments, **named)

    async def scene():
        machine = Machine(tmp_path)
        assert machine.disks_served(await machine.call(SHORT)) == [0, 1, 2]

    monkeypatch.setattr(sheets, "cut_disks", slowly)
    asyncio.run(scene())


def test_nothing_counts_that_was_read_while_a_disk_was_taken_out(tmp_path):
    async def scene():
        machine = Machine(tmp_path)
        machine.gates[1].clear()
        calling = asyncio.create_task(machine.call(LONG))
        while len(machine.threads) < 2:
            await asyncio.sleep(0.01)
        del machine.reads.disks["1"]
        machine.gates[1].set()
        assert len((reply := await calling).value.left) == 3 and not reply.value.tiles
        reply = await machine.call(LONG)
        assert machine.disks_served(reply) == [0, 2] and len(reply.value.left) == 1

    asyncio.run(scene())


def test_a_disk_cuts_many_unsealed_fields_on_a_core_of_its_own(tmp_path, monkeypatch):
    async def scene():
        reply = await (machine := Machine(tmp_path, paced=[1])).call(LONG)
        assert machine.disks_served(reply) == [0, 1, 2] and not reply.value.left
        assert set(machine.names()) == {"own"}

    monkeypatch.setattr(cutting, "MOST_SHARED_COPIES", STEPS - 1)
    asyncio.run(scene())


def test_many_fields_of_an_absent_volume_are_left_without_a_look_at_each(tmp_path):
    async def scene():
        machine, count = Machine(tmp_path), cutting.MOST_SHARED_COPIES + 1
        machine.parts = [Part("0", np.array([VOLUME + 1, 0, 0, count, 1, 0]).tobytes())]
        (left,) = (await machine.call(LONG)).value.left
        assert left.slices == machine.parts[0].slices and not machine.threads

    asyncio.run(scene())


def test_the_event_loop_does_not_wait_for_a_close():
    """A socket that lingers over unread bytes stands in for a deleted file on a hung disk."""

    def close(sender):
        files.close_files_elsewhere()
        files.close_file(sender.detach())

    with socket.create_server(("127.0.0.1", 0)) as server:
        sender, sent = socket.create_connection(server.getsockname()), 0
        sender.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                sent += sender.send(bytes(1 << 20))
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 3600))
        (loop := threading.Thread(target=close, args=[sender], daemon=True)).start()
        loop.join(60)
        assert not loop.is_alive()
        with server.accept()[0] as receiver, receiver.makefile("rb") as stream:
            assert len(stream.read()) == sent


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_page_cache_is_filled_only_as_far_as_that_pays(monkeypatch, is_kept):
    """Each of 500 places has been read before, and is now read twice."""
    cached, fills, places = set(), [], iter(np.arange(500).repeat(2))
    tile, spans = kernel.float_tile(np.zeros((1, 1))), np.array([0, 1]).tobytes()

    def cut_disks(*_, spares_cache, **how):
        is_cold = (place := next(places)) not in cached
        fills.append(is_cold and not spares_cache)
        cached.update([place] * (fills[-1] and is_kept))
        return sheets.Cut(tile, spans, [(b"", 1, 1000, 0)], 0.0, is_cold, fills[-1])

    monkeypatch.setattr(sheets, "cut_disks", cut_disks)
    disk, cutter = SimpleNamespace(counters=Counter(), opened_shards={}), Cutter(in_turns=False)
    for _ in range(1000):
        cutter.cut(READ, [SimpleNamespace(disk=disk, queue=DiskQueue())], [b""])
    assert sum(fills) == 500 if is_kept else 20 < sum(fills) < 50
