import random

import pytest

from cubelake.local.links.model import PACKET, Conditions, OneWay, Wire


def flow(wire=None, **conditions):
    return OneWay(wire or Wire(Conditions(**conditions)), random.Random(1))


def test_a_packet_takes_half_the_round_trip():
    assert flow(delay=0.06).send(100, 5.0, last=True) == pytest.approx(5.03, abs=1e-4)


def test_flows_share_the_rate_and_pay_for_headers():
    wire = Wire(Conditions(rate=1538 * 8 * 1000))  # a thousand full packets a second
    arrivals = [flow(wire).send(500 * PACKET, 0.0, last=False) for _ in range(2)]
    assert arrivals == pytest.approx([0.5, 1.0])


@pytest.mark.parametrize("packets", [1, 150, 1000])
def test_a_burst_stalls_as_often_as_any_of_its_packets_is_lost(packets):
    lossy = flow(delay=0.06, loss=0.001, window=1 << 30)
    waits = [lossy.send(packets * PACKET, now, last=False) - now for now in range(50_000)]
    stalled = [wait for wait in waits if wait > 0.031]
    assert len(stalled) / len(waits) == pytest.approx(1 - 0.999**packets, rel=0.05, abs=5e-4)
    assert min(stalled) == pytest.approx(0.09, abs=1e-3)


def test_losing_the_last_packet_costs_two_round_trips():
    lossy = flow(delay=0.06, loss=0.01)
    waits = {round(lossy.send(10, now, last=True) - now, 2) for now in range(2000)}
    assert sorted(waits)[:2] == [0.03, 0.15]


def test_later_bytes_wait_behind_a_lost_packet():
    lossy = flow(delay=0.06, loss=0.05)
    arrivals = [lossy.send(PACKET, n / 1000, last=False) for n in range(1000)]
    assert arrivals == sorted(arrivals)
    assert len(set(arrivals)) < 500


def test_the_window_bounds_what_is_in_flight():
    sender = flow(window=1 << 20)
    while room := sender.room():
        sender.send(room, 0.0, last=False)
    assert sender.unacknowledged == 1 << 20
