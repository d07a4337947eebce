import asyncio
import contextlib
import socket

import pytest
import uvloop

from cubelake.transport.congestion import LongLink, TcpState, stop_pacing


class Watched(socket.socket):
    """Records the algorithms asked for, and grants those in `allowed`."""

    allowed = (b"bbr", b"reno")

    def setsockopt(self, level, option, algorithm):
        if algorithm not in self.allowed:
            raise PermissionError
        self.granted.append(algorithm)


@pytest.fixture
def sender():
    with socket.create_server(("127.0.0.1", 0)) as listener, Watched() as sock:
        sock.granted = []
        sock.connect(listener.getsockname())
        yield sock


def test_only_a_burst_restarts_bbr(sender):
    link = LongLink(sender)
    link.before_sending(100)
    link.before_sending(2 << 20)
    assert sender.granted == [b"bbr"]
    link.before_sending(234_000)
    assert sender.granted == [b"bbr", b"reno", b"bbr"]


@pytest.mark.parametrize("size", [0, 2 << 20])
def test_between_gateways_a_reply_of_any_size_restarts_it(sender, size):
    link = LongLink(sender)
    link.keep_wide()
    link.before_sending(size)
    assert sender.granted == [b"bbr", b"reno", b"bbr"]


@pytest.mark.parametrize(
    ("size", "sent_again", "restarts"), [(2 << 20, 1, 1), (2 << 20, 50, 0), (15_000, 50, 1)]
)
def test_on_a_path_that_overflows_a_batch_stays_paced(sender, size, sent_again, restarts):
    link = LongLink(sender)
    link.state = lambda: TcpState(1 << 20, 0.06, 0.06, 1000, sent_again)
    link.keep_wide()
    link.before_sending(size)
    assert sender.granted.count(b"reno") == restarts


def test_a_connection_with_bytes_under_way_keeps_what_it_has_learnt(sender):
    link = LongLink(sender)
    sender.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while sender.send(bytes(1 << 20)):
            pass
    link.before_sending(234_000)
    assert sender.granted == [b"bbr"]


def test_without_bbr_the_kernels_own_choice_stays(sender):
    sender.allowed = (b"reno",)
    LongLink(sender).before_sending(234_000)
    assert sender.granted == []


def test_a_closed_socket_is_left_alone(sender):
    link = LongLink(sender)
    sender.close()
    link.before_sending(234_000)
    assert sender.granted == [b"bbr"]


def test_a_new_connection_has_a_window_of_a_few_packets_and_has_lost_none(sender):
    state = LongLink(sender).state()
    assert 10_000 < state.window < 1 << 20
    assert 0 < state.least_round_trip <= state.round_trip < 10
    assert (state.packets, state.sent_again) == (2, 0)


@pytest.mark.parametrize(("in_use", "asked"), [(b"bbr", [b"reno"]), (b"cubic", []), (b"dctcp", [])])
def test_bulk_within_a_site_leaves_only_bbr(sender, in_use, asked):
    sender.getsockopt = lambda *_: in_use.ljust(16, b"\0")
    stop_pacing(sender)
    assert sender.granted == asked


def test_a_connection_that_the_event_loop_has_closed_has_no_state():
    async def main(listener):
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(asyncio.Protocol, *listener.getsockname())
        link = LongLink(transport.get_extra_info("socket"))
        transport.abort()
        await asyncio.sleep(0.01)
        return link.state()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert uvloop.run(main(listener)) is None
