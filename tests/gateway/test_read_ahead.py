import asyncio

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.coordinator.admission import Quota
from cubelake.gateway.coordinator.read_ahead import ReadAhead
from cubelake.gateway.reading.batches import (
    BATCH_BYTES,
    FIRST_GROWTH,
    GROWTH,
    GridRead,
    _fill_batches,
)
from cubelake.node.calls import Read


class Site:
    def __init__(self, quota=100, in_order=False):
        self.calls, self.asked = {}, []
        self.quota, self._loop = Quota(100, quota), asyncio.new_event_loop()
        self.ahead = ReadAhead(self.quota, "ann", in_order=in_order)

    def ask(self, window):
        self.asked = []
        self.ahead.ask(self._draw, window, 6)
        return self.asked

    def _draw(self, number):
        self.asked.append(number)
        self.calls[number] = self._loop.create_future()
        return self.calls[number]

    def __del__(self):
        self._loop.close()


@pytest.mark.parametrize(("in_order", "ready"), [(False, 2), (True, None)])
def test_a_late_batch_holds_up_the_others_only_if_order_matters(in_order, ready):
    site = Site(in_order=in_order)
    assert site.ask(3) == [0, 1, 2]
    site.calls[2].set_result("two")
    assert site.ahead.ready() == ready


def test_after_a_failure_exactly_the_unsent_batches_are_asked_for_again():
    site = Site()
    site.ask(3)
    site.calls[1].set_result("one")
    site.calls[2].set_exception(Unavailable("cut"))
    assert site.ahead.take(1) == "one"
    assert site.ask(3) == [3]
    with pytest.raises(Unavailable):
        site.ahead.take(2)
    site.ahead.forget()
    assert site.calls[0].cancelled()
    assert (site.ask(10), site.ahead.sent) == ([0, 2, 3, 4, 5], 1)


def test_all_but_one_batch_count_against_the_analyst_until_they_are_sent_or_forgotten():
    site = Site(quota=2)
    assert site.ask(6) == [0, 1, 2]
    site.calls[1].set_result("one")
    site.ahead.take(1)
    assert site.ask(6) == [3]
    site.ahead.forget()
    assert [site.quota.take("ann") for _ in range(3)] == [True, True, False]


@pytest.mark.parametrize(("rows", "count"), [(7_000, 1), (33_000, 1), (220_000, 7)])
def test_batches_grow_to_save_a_round_trip_but_only_so_far(rows, count):
    batches = _fill_batches([("grid", rows, GridRead(Read("values", b""), 0.0, 266, 125))])
    sizes = [part.stop - part.start for [part] in batches]
    assert (len(sizes), sum(sizes)) == (count, rows)
    assert 266 * sizes[0] <= FIRST_GROWTH * BATCH_BYTES
    assert 266 * max(sizes[1:], default=0) <= GROWTH * BATCH_BYTES
