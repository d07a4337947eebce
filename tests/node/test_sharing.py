"""Whose turns a node's reads take, and which take none."""

import asyncio
import contextvars
import os
import resource
import threading
from datetime import datetime, timedelta

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.grib.synthetic import climate_field
from cubelake.host.buffers import take_pages
from cubelake.node import calls
from cubelake.node.copies.uncached import read_range, write_range
from cubelake.node.storage.sharing import SharedPool, user_of
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import INGEST, UPKEEP, DiskQueue, DiskUser, disk_user, take_turn
from tests.kernel.fields import Shelf, cut, encode, with_holes
from tests.sealed.volumes import Site, build, field_of


class Noting(DiskQueue):
    """As shallow as one hard disk's."""

    depth, seconds_a_read = 6, 1e-4

    def __init__(self):
        super().__init__()
        self.turns = []

    def leave(self, turn):
        self.turns.append(turn.reads)
        super().leave(turn)


@pytest.fixture
def queue():
    kernel.read_in_turns(take_turn, True)
    token = disk_user.set(DiskUser(Noting(), "ada"))
    yield disk_user.get().queue
    disk_user.reset(token)
    kernel.read_in_turns(take_turn, True)  # It forgets that the disk was slow.


@pytest.fixture
def cold(tmp_path):
    """A file's descriptor, and its bytes."""
    content = np.random.default_rng(1).bytes(10 << 20)
    with (tmp_path / "file").open("w+b", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())
        if not runtime().read_cached(file.fileno(), take_pages(1), 0):
            pytest.skip("the file system does not tell what it has cached")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        yield file.fileno(), content


def test_cold_reads_go_a_few_at_a_time_and_cached_ones_take_no_turn(queue, cold):
    fd, content = cold
    ranges = np.array([(start, 1000) for start in range(0, 10 << 20, 1 << 18)])
    expected = b"".join(content[start : start + 1000] for start, _ in ranges.tolist())
    assert sealed.read_ranges(fd, ranges) == expected
    assert sum(queue.turns) >= len(ranges) / 2
    assert max(queue.turns) <= 3
    queue.turns.clear()
    assert sealed.read_ranges(fd, ranges) == expected
    assert read_range(fd, 0, 1000, direct=False) == content[:1000]
    assert queue.turns == []


@pytest.mark.parametrize(("holes", "rounds"), [(False, 3), (True, 5)])
def test_cold_copies_are_read_in_a_few_rounds(queue, cold, tmp_path, monkeypatch, holes, rounds):
    monkeypatch.setattr(Noting, "depth", 1000)
    rng = np.random.default_rng(2)
    values = rng.random(500_000)
    field = encode(with_holes(rng, values) if holes else values, bits=16, ccsds=(14, 32, 128))
    ranges = [[1000, 1300], [200_000, 200_001], [499_000, 500_000]]
    with (tmp_path / "fields").open("w+b", buffering=0) as file:
        shelf = Shelf(file)
        for _ in range(12):
            shelf.add(field, spacing=256)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        evict(file)
        for most_turns in rounds, 0:
            queue.turns.clear()
            found = kernel.values_of(shelf.extract(ranges).tile)
            assert found.tobytes() == 12 * cut(field.values, ranges).tobytes()
            assert bool(most_turns) <= len(queue.turns) <= most_turns


def test_what_leaves_the_cache_before_it_is_cut_is_read_again_in_turns(queue, cold, tmp_path):
    field, queue.seconds_a_read = encode(np.random.default_rng(2).random(500_000), bits=16), 1 / 150
    with (tmp_path / "fields").open("w+b", buffering=0) as file:
        (shelf := Shelf(file)).add(field, spacing=256)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        evict(file)
        leave, blocks = queue.leave, []

        def blocks_read():
            return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock

        def evict_and_leave(turn):
            blocks.append(blocks_read())
            evict(file)
            leave(turn)

        queue.leave = evict_and_leave
        found = kernel.values_of(shelf.extract([[200_000, 200_001]]).tile)
    assert found.tobytes() == cut(field.values, [[200_000, 200_001]]).tobytes()
    assert blocks_read() == blocks[-1] > blocks[0]


def test_long_transfers_are_cut_up(queue, cold):
    fd, content = cold
    write_range(fd, content[::-1], 0)
    assert len(queue.turns) == 3
    assert read_range(fd, 0, len(content), direct=True) == content[::-1]
    assert len(queue.turns) == 6


def test_a_call_is_its_analysts_or_ingests_or_upkeeps():
    def whose(call):
        return user_of(None, call)[1:]

    assert whose(calls.Read("values", b"", analyst="ada")) == ("ada", True)
    assert whose(calls.Read("messages", b"", analyst="ada")) == ("ada", False)
    assert whose(calls.ReadShards(0, b"", False, bulk=True, analyst="ada")) == ("ada", False)
    assert whose(calls.ReadShards(0, b"", True, haste=1)) == (UPKEEP, False)
    assert whose(calls.AppendFields(1, b"")) == (INGEST, False)


def test_one_analyst_cannot_take_every_thread():
    asyncio.run(one_analyst_asks_for_many_threads())


async def one_analyst_asks_for_many_threads():
    pool, go_on, ran = SharedPool(2, lambda job: job()), threading.Event(), []

    def submit(name, work):
        disk_user.set(DiskUser(None, name))
        return asyncio.get_running_loop().run_in_executor(pool, work)

    def note():
        ran.append(disk_user.get().name)
        go_on.wait()

    run = contextvars.copy_context().run
    greedy = [run(submit, "greedy", note) for _ in range(20)]
    try:
        while len(ran) < 2:
            await asyncio.sleep(0.001)
        assert greedy.pop(3).cancel()
        assert greedy.pop(0).cancel()  # Its thread is still at work, so no other job may start.
        assert await asyncio.wait_for(run(submit, "ada", lambda: 7), 30) == 7
        with pytest.raises(ZeroDivisionError):
            await run(submit, "ada", lambda: 1 / 0)
        assert len(ran) == 2
    finally:
        go_on.set()
    await asyncio.gather(*greedy)
    assert ran == ["greedy"] * 19


def test_a_transfer_takes_no_turn_of_its_own_for_its_last_page(queue, cold):
    fd, content = cold
    assert read_range(fd, 100, 4 << 20, direct=True) == content[100 : 100 + (4 << 20)]
    assert len(queue.turns) == 1


def evict(file):
    os.fsync(file.fileno())
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_a_slow_disk_reads_through_the_gaps_between_steps(queue, cold, tmp_path):
    days = [datetime(2020, 1, 1) + timedelta(day) for day in range(8)]
    messages = [climate_field("icon", "2t", day, nside=64) for day in days]
    fields = {(0, at): field for at, field in enumerate(list(map(field_of, messages)) * 64)}

    def reads_of_one_step():
        evict(site.file)
        queue.turns.clear()
        site.check_values([(0, 300)], [0, 20_000])
        return sum(queue.turns)

    with (tmp_path / "made").open("w+b") as scratch:
        site = Site(tmp_path, fields, built=build(tmp_path, fields, scratch, cubes=True))
    os.posix_fadvise(site.file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
    skipping = reads_of_one_step()
    queue.seconds_a_read = 1 / 150
    assert reads_of_one_step() < skipping / 2
