"""The unsealed fields that analysts follow are cut from memory, and no others."""

import asyncio
import errno
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from unittest import mock

import numpy as np
import pytest

from cubelake import kernel
from cubelake.host.buffers import PAGE
from cubelake.local import LocalCluster
from cubelake.node import budgets, table
from cubelake.node.calls import Read
from cubelake.node.copies.followed import FIELDS_AT_ONCE, HALF_LIFE, SEEKS_A_CUT
from cubelake.node.copies.loading import load_followed
from cubelake.node.copies.memory import FieldMemory, Slot
from cubelake.node.copies.repairing import read_verified
from cubelake.node.storage.sharing import SharedPool
from cubelake.scheduling.disk_queue import BYTES_A_READ, DiskQueue, DiskUser, disk_user, take_turn
from tests.kernel.fields import encode
from tests.node.bench import CELLS, VOLUME, Bench, read_alone, varied_fields

CUTS = 10  # whose seeks take as long as reading a field does
REQUESTS = map(str, itertools.count())
FIELDS = [encode(np.random.default_rng(seed).normal(size=CELLS), bits=16) for seed in range(8)]
SIZE = len(FIELDS[0].message) + len(kernel.build_index(FIELDS[0].message, FIELDS[0].packing))
SCALE = int(CUTS * SEEKS_A_CUT * BYTES_A_READ / SIZE)
CHARGE = -(-SIZE * SCALE // PAGE) * PAGE
GIB = 1 << 30


class HardDisk(DiskQueue):
    seconds_a_read, reads = 1 / 150, 0

    def enter(self, *arguments):
        turn = super().enter(*arguments)
        self.reads += turn.reads
        return turn


@pytest.fixture(autouse=True)
def queue():
    token = disk_user.set(DiskUser(queue := HardDisk(), "ada"))
    yield queue
    disk_user.reset(token)


def room_for(fields):
    return FieldMemory(fields * CHARGE, SCALE)


class Followed(Bench):
    def ask(self, times, first=0, count=2, column=0, request=None):
        for cell in range(times):
            self.check([[cell, cell + 3]], first, count, 1, column, request or next(REQUESTS))
        asyncio.run(load_followed(self.disk))

    @property
    def kept(self):
        return self.disk.counters["open_steps_bytes"] / CHARGE

    def from_memory(self, first=0, count=2, column=0):
        before = self.disk.counters["fields_from_memory"]
        self.check([[0, CELLS]], first, count, 1, column, next(REQUESTS))  # which reads twice
        return (self.disk.counters["fields_from_memory"] - before) / 2

    def spoil_on_disk(self, position):
        volume = self.disk.volume(VOLUME)
        os.pwrite(volume.fd, b"spoilt", int(volume.entries()[position, table.OFFSET]) + 1500)


@pytest.fixture
def bench(tmp_path):
    bench = Followed(tmp_path, memory=room_for(4))
    for column in range(4):
        bench.append(FIELDS[2 * column : 2 * column + 2], column=column)
    return bench


def test_a_field_is_read_whole_once_its_seeks_have_taken_as_long(bench):
    bench.ask(CUTS - 1)
    assert bench.kept == 0
    bench.ask(1)
    assert bench.kept == bench.from_memory() == 2


def test_an_overloaded_disk_loads_a_followed_field_at_once(bench, queue):
    queue.longest_wait = 1.0
    bench.ask(CUTS // 2)
    assert bench.kept == 2


def test_fields_of_every_packing_are_cut_from_memory_without_a_turn_at_the_disk(tmp_path, queue):
    kernel.read_in_turns(take_turn, True)
    bench = Followed(tmp_path, memory=FieldMemory(GIB))
    bench.append(varied_fields(np.random.default_rng(1), 30))
    bench.ask(CUTS, count=30)
    os.ftruncate(bench.disk.volume(VOLUME).fd, 0)
    queue.reads = 0
    assert (bench.from_memory(count=30), queue.reads) == (30, 0)


def test_beside_a_field_on_the_disk_those_in_memory_are_not_counted_as_its_reads(tmp_path, queue):
    kernel.read_in_turns(take_turn, True)
    bench = Followed(tmp_path, memory=room_for(8))
    bench.append(FIELDS)
    bench.ask(CUTS, first=1, count=7)
    os.posix_fadvise(bench.disk.volume(VOLUME).fd, 0, 0, os.POSIX_FADV_DONTNEED)
    queue.reads = 0
    assert bench.from_memory(count=8) == 7
    assert queue.reads <= 2 * SEEKS_A_CUT


def test_new_steps_enter_as_they_are_appended_but_only_of_followed_series(bench):
    bench.ask(CUTS)
    bench.append(FIELDS[5:6], first=2)
    bench.append(FIELDS[6:7], first=2, column=1)
    assert bench.kept == bench.from_memory(count=3) == 3
    assert bench.disk.counters["open_steps_loaded_bytes"] == 2 * SIZE


def test_a_cut_that_seeks_ends_once_its_caller_has_left(tmp_path):
    (bench := Followed(tmp_path, memory=room_for(0))).append(FIELDS * 4)
    slices, cells = np.array([VOLUME, 0, 0, 32, 1, 0]), np.array([0, 1])
    extract, cut, begun, go_on = kernel.extract, [], threading.Event(), threading.Event()

    def extract_slowly(fds, *rest):
        cut.append(len(fds))
        begun.set()
        go_on.wait()
        return extract(fds, *rest)

    async def leave():
        pool, call = SharedPool(1, lambda job: job()), Read("values", *map(bytes, [slices, cells]))
        reading = pool.run(read_alone, bench.disk, call)
        await asyncio.to_thread(begun.wait)
        reading.cancel()
        go_on.set()
        await pool.run(int)  # which waits for the same thread

    with mock.patch.object(kernel, "extract", extract_slowly):
        asyncio.run(leave())
    assert cut == [FIELDS_AT_ONCE]


def test_a_disk_that_need_not_seek_takes_no_memory(bench, queue):
    queue.seconds_a_read = 1e-4
    bench.ask(3 * CUTS)
    assert (bench.kept, bench.disk.followed.volumes()) == (0, [])


def test_a_scan_in_many_parts_takes_no_memory(bench):
    for column in range(4):
        bench.ask(3 * CUTS, column=column, request="scan")
    assert bench.kept == 0


def test_only_a_much_more_popular_field_displaces_one_on_any_disk(tmp_path):
    memory = room_for(2)
    first, second = (Followed(tmp_path / name, memory=memory) for name in "ab")
    for bench in (first, second):
        bench.append(FIELDS[:2])
        bench.ask(CUTS)
    second.ask(CUTS)
    assert (first.kept, second.kept) == (2, 0)
    second.ask(1)
    assert (first.kept, second.kept) == (first.from_memory(), second.from_memory()) == (0, 2)


def test_a_step_that_another_copy_serves_gives_way_first(bench):
    bench.ask(3 * CUTS)
    bench.append(FIELDS[2:4], first=2)
    bench.ask(1, first=3, count=1)
    bench.disk.followed.age(0)
    bench.ask(CUTS, column=1)
    assert [bench.from_memory(position, 1) for position in range(4)] == [1, 1, 0, 1]
    assert (bench.from_memory(column=1), bench.kept) == (1, 4)


def test_steps_that_a_copy_served_for_another_give_way_once_readers_pass_them_over(bench):
    bench.append(FIELDS[2:4], first=2)
    bench.ask(3 * CUTS, count=4)
    for _ in range(CUTS):
        bench.check([[0, 3]], 0, 2, 3, 0, next(REQUESTS))
    bench.ask(CUTS, column=1)
    assert [bench.from_memory(position, 1) for position in range(4)] == [1, 0, 0, 1]
    assert bench.from_memory(column=1) == 2


def test_a_series_that_nobody_asks_for_any_more_leaves(bench):
    bench.ask(CUTS)
    bench.disk.followed.age(5 * HALF_LIFE)
    bench.append(FIELDS[5:6], first=2)
    assert (bench.kept, bench.disk.followed.volumes()) == (0, [])


@pytest.mark.parametrize(
    "end",
    [
        lambda bench: bench.release(0, 2),
        lambda bench: bench.disk.detach(VOLUME, os.unlink),
        lambda bench: bench.disk.close(),
    ],
)
def test_nothing_outlives_the_copy_on_the_disk(bench, end, monkeypatch):
    fds, make = [], os.memfd_create
    monkeypatch.setattr(os, "memfd_create", lambda *given: fds.append(make(*given)) or fds[-1])
    bench.ask(CUTS)
    end(bench)
    assert bench.kept == 0
    assert [os.path.lexists(f"/proc/self/fd/{fd}") for fd in fds] == [False, False]


def test_a_field_that_is_written_again_is_served_as_the_disk_has_it(bench):
    bench.ask(CUTS)
    bench.append(FIELDS[7:], first=1)
    assert bench.kept == bench.from_memory() == 2


def test_a_field_that_is_released_while_it_is_read_whole_is_not_kept(bench, monkeypatch):
    fill = Slot.fill
    monkeypatch.setattr(Slot, "fill", lambda *given: (bench.release(0, 1), fill(*given)))
    bench.ask(CUTS, count=1)
    assert bench.kept == bench.from_memory() == 0


def test_scrubbing_finds_damage_to_the_disk_under_a_field_in_memory(bench):
    bench.ask(CUTS)
    bench.spoil_on_disk(1)
    volume = bench.disk.volume(VOLUME)
    read_verified(bench.disk, volume, volume.entries())
    assert (bench.disk.damage, bench.kept) == ({VOLUME: {1}}, 1)


def test_a_damaged_field_is_reported_and_not_kept(bench):
    for _ in range(CUTS):
        bench.from_memory()
    bench.spoil_on_disk(1)
    bench.ask(0)
    assert (bench.disk.damage, bench.kept) == ({VOLUME: {1}}, 1)


def test_damage_in_memory_is_not_served_and_not_blamed_on_the_disk(bench, monkeypatch):
    def flip(slot, parts, fill=Slot.fill):
        record = bytearray(b"".join(parts))
        record[1500] ^= 1
        fill(slot, [record])

    monkeypatch.setattr(Slot, "fill", flip)
    bench.ask(CUTS)
    assert (bench.kept, bench.from_memory(), bench.kept, bench.disk.damage) == (2, 0, 0, {})


def test_a_step_is_saved_though_the_system_gives_no_memory(bench, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOMEM, "no memory")

    bench.ask(CUTS)
    monkeypatch.setattr(os, "memfd_create", refuse)
    bench.append(FIELDS[5:6], first=2)
    assert bench.kept == bench.from_memory(count=3) == 2


def test_readers_get_right_values_within_the_budget_while_fields_come_and_go(bench):
    def follow(column):
        for _ in range(6):
            bench.ask(CUTS + 2, column=column)
            assert bench.kept <= 4
            bench.disk.followed.age(HALF_LIFE / 2)
            bench.append(FIELDS[column : column + 1], column=column)

    with ThreadPoolExecutor(4) as threads:
        for done in [threads.submit(copy_context().run, follow, column) for column in range(4)]:
            done.result()
    bench.disk.followed.forget(VOLUME)
    for column in range(3):
        bench.ask(CUTS, column=column)
    assert bench.kept == 4  # None of the budget was lost or gained.


@pytest.mark.parametrize(
    ("machine", "nodes", "settings", "expected"),
    [
        (64, 1, {}, (28, 14, 14)),
        (64, 7, {}, (4, 2, 2)),
        (4, 1, {}, (1, 1, 1)),
        (264, 1, {}, (32, 32, 64)),
        (64, 1, {"open_steps_memory": 0, "sealing_memory": 2 * GIB}, (2, 0, 14)),
    ],
)
def test_the_budgets_share_the_machine(tmp_path, monkeypatch, machine, nodes, settings, expected):
    monkeypatch.setattr(budgets, "memory_allowed", lambda: machine * GIB)
    config = LocalCluster(tmp_path).configure(sites=["orca"], nodes=nodes, settings=settings).config
    found = budgets.Budgets.of(config, config.sites["orca"].nodes[0])
    assert found == tuple(size * GIB for size in expected)
