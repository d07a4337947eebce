"""When the event loop cuts a read by itself, and when it leaves one to a thread."""

from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.node.calls import Read
from cubelake.node.reads import at_once

POINT = Read("values", np.array([1, 0, 0, 1, 1, 0]).tobytes(), np.array([5, 6]).tobytes())


class ColdNode:
    """Its disk gives any read in `latency` seconds, and its page cache has nothing."""

    def __init__(self, monkeypatch, latency, seconds_a_read=1e-4):
        self.latency, self.now, self.waits = latency, 0.0, 0
        machine = SimpleNamespace(monotonic=lambda: self.now, shows_cache=True)
        monkeypatch.setattr(at_once, "runtime", lambda: machine)
        monkeypatch.setattr(sheets, "cut_at_once", self._cut)
        disk, queue = SimpleNamespace(counters=Counter()), SimpleNamespace()
        queue.seconds_a_read = seconds_a_read
        self._at_once = at_once.AtOnce(disk, queue)

    def _cut(self, volumes, slices, ranges, skipped, most, patience, **how):
        self.waits += bool(patience)
        self.now += min(patience, self.latency)
        if patience < self.latency:
            return sheets.Cut(None, b"", b"waiting", b"", 1000, bool(patience), gave_up=True)
        tile = kernel.float_tile(np.zeros((1, 1)))
        return sheets.Cut(tile, np.array([0, 1]).tobytes(), b"", b"", 1000, True)

    def answers(self, calls, gap):
        """How many of so many points the loop answers."""
        answered = 0
        for _ in range(calls):
            self.now += gap
            answered += bool(self._at_once.on_loop(POINT, 1))
        return answered


def test_the_loop_waits_for_a_quick_disk_for_at_most_half_of_its_time(monkeypatch):
    node = ColdNode(monkeypatch, latency=1e-3)
    assert node.answers(100, gap=0.01) == 100
    began, answered = node.now, node.answers(1000, gap=1e-4)
    assert 0.4 < answered * node.latency / (node.now - began) < 0.51


def test_the_loop_never_waits_for_a_hard_disk(monkeypatch):
    node = ColdNode(monkeypatch, latency=1e-3, seconds_a_read=1 / 150)
    assert node.answers(100, gap=0.01) == node.waits == 0


@pytest.mark.parametrize("latency", [0.02, np.inf])
def test_a_late_disk_is_seldom_waited_for_until_it_is_quick_again(monkeypatch, latency):
    node = ColdNode(monkeypatch, latency)
    assert node.answers(6000, gap=0.01) == 0
    assert node.waits < 12
    node.latency = 1e-3
    assert node.answers(6000, gap=0.01) >= 3000


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_page_cache_is_filled_only_as_far_as_that_pays(monkeypatch, is_kept):
    """Each of 500 places has been read before, and is now read twice."""
    node, cached, fills = ColdNode(monkeypatch, latency=0), set(), []
    places = iter(np.arange(500).repeat(2))

    def cut(*_, partly, spares_cache):
        is_cold = (place := next(places)) not in cached
        fills.append(is_cold and not spares_cache)
        cached.update([place] * (fills[-1] and is_kept))
        tile, spans = kernel.float_tile(np.zeros((1, 1))), np.array([0, 1]).tobytes()
        return sheets.Cut(tile, spans, b"", b"", 1000, is_cold, fills[-1])

    monkeypatch.setattr(sheets, "cut_at_once", cut)
    assert node.answers(1000, gap=0.01) == 1000
    assert sum(fills) == 500 if is_kept else 20 < sum(fills) < 50
