"""Which reads run on the kernel's threads, and which are left to Python's."""

import asyncio
import contextlib
import os
import socket
import struct
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake import kernel
from cubelake.errors import Unavailable
from cubelake.flow.disk_queue import DiskQueue
from cubelake.kernel import sheets, tasks
from cubelake.node.calls import Read, Tiles
from cubelake.node.reads.at_once import AtOnce, Progress
from cubelake.node.reads.native import BULK_SHARE, MOST_TASKS, Mailbox, NativeReads
from cubelake.node.storage.watchdog import Watchdog
from cubelake.runtime import runtime
from cubelake.transport import Reply
from tests.node.bench import VOLUME, Bench, read_alone, varied_fields

pytestmark = pytest.mark.skipif(not hasattr(os, "eventfd"), reason="only Linux has one")


class HeldDisk:
    """It ends a task only when it is told to."""

    def __init__(self, monkeypatch, operations=None):
        self.now, self.addresses = 0.0, []
        monkeypatch.setattr(runtime(), "monotonic", lambda: self.now)
        self.native = NativeReads(Mailbox(), DiskQueue(operations), Counter())

    def fill(self, bulk):
        while self.native.may_wait(bulk):
            self.native.run(self.addresses.append).cancel()
        return len(self.addresses)

    def end(self, seconds):
        _, then, done, _ = self.addresses.pop(0)
        self.now += seconds
        then(done, True, 1, 0, seconds, 0.0)


def test_a_disk_is_given_few_tasks_even_if_they_are_cancelled_and_fewer_batches(monkeypatch):
    async def scene():
        disk = HeldDisk(monkeypatch)
        assert disk.fill(bulk=True) == BULK_SHARE * MOST_TASKS
        assert disk.fill(bulk=False) == MOST_TASKS and not disk.native.has_room(False)
        disk.end(1e-4)
        assert disk.native.may_wait(False) and not disk.native.may_wait(True)

    asyncio.run(scene())


def test_a_disk_that_is_paced_or_turns_out_to_be_a_hard_one_is_read_only_in_turns(monkeypatch):
    async def scene():
        assert not HeldDisk(monkeypatch, operations=5000).fill(bulk=False)
        disk = HeldDisk(monkeypatch)
        for _ in range(disk.fill(bulk=False)):
            disk.end(1 / 150)
        assert not disk.fill(bulk=False) and disk.native.has_room(False)

    asyncio.run(scene())


def test_the_watchdog_notices_a_task_that_hangs(monkeypatch):
    async def scene():
        disk, watchdog = HeldDisk(monkeypatch), Watchdog()
        watchdog.follow("read", 3, disk.native.oldest)

        def wait():
            for _ in range(5):
                disk.now += 1
                watchdog.check()

        wait()
        disk.native.run(disk.addresses.append)
        with pytest.raises(Unavailable, match="has not answered a read"):
            wait()
        disk.end(0)
        wait()

    asyncio.run(scene())


def test_a_task_cuts_copies_as_the_long_way_does_or_leaves_them_all_to_it(tmp_path):
    bench, mailbox = Bench(tmp_path), Mailbox()
    bench.append(varied_fields(np.random.default_rng(0), 30))
    disk, volume = bench.disk, bench.disk.volume(VOLUME)

    async def is_cut(count=30, stop=700, hung=None):
        slices, ranges = np.array([VOLUME, 0, 0, count, 1, 0]), np.array([5, 6, 40, stop])
        call, queue = Read("values", slices.tobytes(), ranges.tobytes()), DiskQueue()
        progress = Progress(Reply(Tiles([]), []), call.slices)
        at_once = AtOnce(disk, queue, NativeReads(mailbox, queue, disk.counters))
        with hung or contextlib.nullcontext():
            await at_once.natively(call, stop - 39, progress, None)
        assert progress.reply == (Reply(Tiles([]), []) if progress.rest else read_alone(disk, call))
        return not progress.rest

    async def scene():
        assert await is_cut()
        os.posix_fadvise(volume.fd, 0, 0, os.POSIX_FADV_DONTNEED)
        assert await is_cut()
        assert not await is_cut(count=31) and not await is_cut(stop=2000)
        assert await is_cut(hung=disk._lock) and not await is_cut(hung=volume._lock)
        os.ftruncate(volume.fd, os.fstat(volume.fd).st_size // 2)
        assert not await is_cut()

    asyncio.run(scene())


def test_the_event_loop_does_not_wait_for_a_close():
    """A socket that lingers over unread bytes stands in for a deleted file on a hung disk."""

    async def scene():
        assert Mailbox().handle
        with socket.create_server(("127.0.0.1", 0)) as server:
            sender, sent = socket.create_connection(server.getsockname()), 0
            sender.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    sent += sender.send(bytes(1 << 20))
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 3600))
            tasks.close_file(sender.detach())
            with server.accept()[0] as receiver, receiver.makefile("rb") as stream:
                assert len(stream.read()) == sent

    asyncio.run(scene())


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_page_cache_is_filled_only_as_far_as_that_pays(monkeypatch, is_kept):
    """Each of 500 places has been read before, and is now read twice."""
    cached, fills, places = set(), [], iter(np.arange(500).repeat(2))
    call = Read("values", np.array([1, 0, 0, 1, 1, 0]).tobytes(), np.array([5, 6]).tobytes())
    tile, spans = kernel.float_tile(np.zeros((1, 1))), np.array([0, 1]).tobytes()

    def cut(volumes, slices, ranges, skipped, reach):
        is_cold = (place := next(places)) not in cached
        fills.append(is_cold and not reach.spares_cache)
        cached.update([place] * (fills[-1] and is_kept))
        return sheets.Cut(tile, spans, b"", b"", 1000, is_cold, fills[-1])

    monkeypatch.setattr(sheets, "cut_at_once", cut)
    at_once = AtOnce(SimpleNamespace(counters=Counter()), DiskQueue(), None)
    for _ in range(1000):
        at_once.on_thread(call, Progress(Reply(Tiles([]), []), call.slices))
    assert sum(fills) == 500 if is_kept else 20 < sum(fills) < 50
