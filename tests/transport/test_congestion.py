import asyncio
import contextlib
import socket

import pytest
import uvloop

from cubelake.local.ports import reserve_port
from cubelake.transport import Call, Credentials, Peer, Reply, Server
from cubelake.transport.congestion import FILLER_BYTES, PACKETS, LongLink, stop_pacing
from cubelake.transport.connection import TRAILER_DELAY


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
    sender.getsockopt = lambda *_: PACKETS.pack(sent_again, 1000)
    link = LongLink(sender)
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


class Fetch(Call[int]):
    pass


@pytest.mark.parametrize(
    ("distant", "spread", "fillers"), [(True, True, 1), (True, False, 4), (False, True, 0)]
)
def test_filler_crosses_only_a_long_link_and_neither_it_nor_a_trailer_is_a_reply(
    monkeypatch, distant, spread, fillers
):
    monkeypatch.setattr("cubelake.transport.congestion.LOOPBACK", "none")
    credentials, body = Credentials(b"secret"), b"values" * 5000

    async def fetch(call, _):
        await asyncio.sleep(2 * TRAILER_DELAY)
        return Reply(7, [body])

    async def scenario():
        with contextlib.closing(Server("a", credentials, {Fetch: fetch})) as server:
            await server.start("127.0.0.1", port := reserve_port(), distant=distant)
            peer = Peer("a", "127.0.0.1", port, credentials, distant=True, spread=spread)
            for _ in range(3):
                reply = await peer.call(Fetch())
                assert (reply.value, reply.body) == (7, body)
            assert peer.received // FILLER_BYTES == fillers

    uvloop.run(scenario())


@pytest.mark.parametrize(("in_use", "asked"), [(b"bbr", [b"reno"]), (b"cubic", []), (b"dctcp", [])])
def test_bulk_within_a_site_leaves_only_bbr(sender, in_use, asked):
    sender.getsockopt = lambda *_: in_use.ljust(16, b"\0")
    stop_pacing(sender)
    assert sender.granted == asked
