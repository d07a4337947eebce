"""When the event loop cuts a read by itself, and when it leaves one to a thread."""

import asyncio
import os
from collections import Counter
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.node.calls import Read
from cubelake.node.reads import at_once
from cubelake.node.reads.loop import ReadingLoop

with_a_bell = pytest.mark.skipif(not hasattr(os, "eventfd"), reason="only Linux has one")
POINT = Read("values", np.array([1, 0, 0, 1, 1, 0]).tobytes(), np.array([5, 6]).tobytes())


def whole(*, is_cold, has_filled=False):
    tile, spans = kernel.float_tile(np.zeros((1, 1))), np.array([0, 1]).tobytes()
    return sheets.Cut(tile, spans, b"", b"", 1000, is_cold, has_filled)


class ColdNode:
    """Its page cache has nothing, and its disks end a read only when they are told to."""

    def __init__(self, monkeypatch, disks=1, seconds_a_read=1e-4):
        self.now, self.loop, self.reading = 0.0, ReadingLoop(), []
        machine = SimpleNamespace(monotonic=lambda: self.now, shows_cache=True)
        monkeypatch.setattr(at_once, "runtime", lambda: machine)
        monkeypatch.setattr(sheets, "cut_at_once", self._cut)
        disk, queue = SimpleNamespace(counters=Counter()), SimpleNamespace()
        queue.seconds_a_read = seconds_a_read
        self.disks = [at_once.AtOnce(disk, queue, self.loop) for _ in range(disks)]

    def _cut(self, volumes, slices, ranges, skipped, most, bell, **how):
        if not bell:
            return sheets.Cut(None, b"", b"waiting", b"", 0, False, gave_up=True)
        self.reading.append(read := object())
        finish = partial(whole, is_cold=True)
        return SimpleNamespace(is_read=lambda: read not in self.reading, finish=finish)

    def end_reads(self, count):
        del self.reading[-count:]
        os.eventfd_write(self.loop.bell, 1)

    def answers(self, calls, gap, call=POINT):
        """How many of so many calls to each disk the loop answers at once."""
        answered = 0
        for disk in self.disks * calls:
            self.now += gap
            answered += isinstance(disk.on_loop(call, 1), at_once.Progress)
        return answered


@with_a_bell
def test_all_disks_read_at_once_and_a_hung_one_holds_up_no_other(monkeypatch):
    async def scene():
        node = ColdNode(monkeypatch, disks=8)
        hung, *others = (disk.on_loop(POINT, 1) for disk in node.disks)
        assert len(node.reading) == 8
        node.end_reads(7)
        for disk, awaited in zip(node.disks[1:], others, strict=True):
            await awaited.read
            assert disk.once_read(POINT, awaited.cut).reply.value.tiles
        assert not hung.read.done()

    asyncio.run(scene())


@with_a_bell
def test_a_disk_is_given_few_calls_with_no_turn_even_if_they_are_cancelled(monkeypatch):
    async def scene():
        node = ColdNode(monkeypatch, disks=2)
        late, other = node.disks
        for _ in range(at_once.MOST_BEGUN):
            late.on_loop(POINT, 1).read.cancel()
        assert late.on_loop(POINT, 1) is None
        awaited = other.on_loop(POINT, 1)
        node.end_reads(2)
        await awaited.read
        assert late.on_loop(POINT, 1) and not late.on_loop(POINT, 1)

    asyncio.run(scene())


def test_a_hard_disk_is_read_only_in_turns(monkeypatch):
    node = ColdNode(monkeypatch, seconds_a_read=1 / 150)
    assert not node.answers(100, gap=0.01) and not node.reading


def test_the_batches_of_all_disks_together_get_half_of_the_loops_time(monkeypatch):
    node = ColdNode(monkeypatch, disks=8)

    def cut(*_, **how):
        node.now += 1e-3
        return whole(is_cold=False)

    monkeypatch.setattr(sheets, "cut_at_once", cut)
    answered = node.answers(200, gap=1e-4, call=replace(POINT, bulk=True))
    assert 0.4 < answered * 1e-3 / node.now < 0.51


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_page_cache_is_filled_only_as_far_as_that_pays(monkeypatch, is_kept):
    """Each of 500 places has been read before, and is now read twice."""
    node, cached, fills = ColdNode(monkeypatch), set(), []
    node.loop.bell = 0
    places = iter(np.arange(500).repeat(2))

    def cut(*_, partly, spares_cache):
        is_cold = (place := next(places)) not in cached
        fills.append(is_cold and not spares_cache)
        cached.update([place] * (fills[-1] and is_kept))
        return whole(is_cold=is_cold, has_filled=fills[-1])

    monkeypatch.setattr(sheets, "cut_at_once", cut)
    assert node.answers(1000, gap=0.01) == 1000
    assert sum(fills) == 500 if is_kept else 20 < sum(fills) < 50
