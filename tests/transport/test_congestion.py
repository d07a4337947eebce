import contextlib
import socket

import pytest

from cubelake.transport.congestion import LongLink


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
