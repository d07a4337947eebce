import asyncio
import contextlib
from types import SimpleNamespace

import pytest
import uvloop

from cubelake.local.ports import reserve_port
from cubelake.protocol.messages import MessageKind
from cubelake.transport import Call, Credentials, LongLink, Peer, Reply, Server, filler
from cubelake.transport.congestion import TcpState
from cubelake.transport.connection import TRAILER_DELAY
from cubelake.transport.filler import ALLOWANCE, LEAST_WINDOW, Filler
from cubelake.transport.peer import Asking

TRIP, PACKET, WANTED = 0.06, 1448, 2 << 20


class Path:
    """What is sent at one moment waits in one queue, or is lost if the path has no buffer."""

    def __init__(self, bits_a_second, has_buffer=True):
        self.rate, self.has_buffer = bits_a_second / 8, has_buffer
        self.now = self.burst = self.largest_burst = 0
        self.senders = []

    @property
    def excess(self):
        return max(0, self.burst - self.rate * TRIP / 2)


class Line:
    """Both a connection and its link. Its window grows by what it carries."""

    has_bbr = True

    def __init__(self, path, widest=8 << 20):
        self.path, self.widest, self.window = path, widest, 10 * PACKET
        self.sent = self.lost = self.sent_at = 0
        self.trip = TRIP
        self.transport = SimpleNamespace(get_extra_info=lambda _: (id(path), 0))

    def send(self, kind, call_id, head, body):
        path, size = self.path, len(body[0])
        path.burst += size
        path.largest_burst = max(path.largest_burst, path.burst)
        self.sent, self.sent_at = self.sent + size, path.now
        self.window = min(self.window + size, self.widest)
        path.senders.append(self)
        for line in path.senders:
            line.trip = TRIP + path.has_buffer * path.excess / path.rate
        self.lost += 0 if path.has_buffer else min(size, path.excess)

    def state(self):
        return TcpState(self.window, self.trip, TRIP, self.sent // PACKET, self.lost // PACKET)

    def is_idle(self):
        return not self.sent or self.path.now >= self.sent_at + self.trip

    def before_sending(self, size):
        pass

    def trail(self):
        pass


@pytest.fixture
def tend(monkeypatch):
    """Runs a server's filler for so many seconds of the path's time."""
    real_sleep = asyncio.sleep

    async def run(path, lines, seconds, then=lambda: None):
        async def sleep(delay):
            path.now, path.burst, path.senders = path.now + delay, 0, []
            await real_sleep(0)

        monkeypatch.setattr(filler.asyncio, "sleep", sleep)
        with contextlib.closing(Filler()) as own:
            for line in lines:
                own.widen(line, line, WANTED)
            for end, action in (seconds / 2, then), (seconds, lambda: None):
                while path.now < end and lines[0].has_bbr:
                    await real_sleep(0)
                await real_sleep(0)
                action()

    return lambda *arguments: asyncio.run(run(*arguments))


def test_a_wide_path_has_its_windows_open_in_seconds_and_then_gets_no_more(tend):
    lines = [Line(path) for path in [Path(10e9)] * 24]
    tend(lines[0].path, lines, 60)
    assert min(line.window for line in lines) >= WANTED
    assert max(line.sent_at for line in lines) < 3


@pytest.mark.parametrize("has_buffer", [True, False])
def test_a_narrow_path_is_never_flooded(tend, has_buffer):
    path = Path(100e6, has_buffer)
    lines = [Line(path) for _ in range(96)]
    tend(path, lines, 20)
    assert path.largest_burst / path.rate < 2 * TRIP
    assert sum(line.sent for line in lines) < 0.05 * 20 * path.rate


def test_a_window_that_has_shrunk_is_opened_again(tend):
    line = Line(Path(10e9))
    tend(line.path, [line], 20, lambda: setattr(line, "window", 4 * PACKET))
    assert line.window >= WANTED


def test_a_window_that_cannot_grow_is_given_up(tend):
    line = Line(Path(10e9), widest=WANTED // 4)
    tend(line.path, [line], 600)
    assert WANTED < line.sent <= ALLOWANCE * WANTED


def test_without_bbr_there_is_no_filler(tend):
    line = Line(Path(10e9))
    line.has_bbr = False
    tend(line.path, [line], 20)
    assert not line.sent


class Fetch(Call[int]):
    pass


@pytest.mark.parametrize(
    ("distant", "window", "wanted"),
    [(True, 0, [LEAST_WINDOW]), (True, WANTED, [WANTED]), (False, WANTED, [])],
)
def test_filler_crosses_only_a_long_link_and_neither_it_nor_a_trailer_is_a_reply(
    monkeypatch, distant, window, wanted
):
    monkeypatch.setattr("cubelake.transport.congestion.LOOPBACK", "none")
    monkeypatch.setattr(LongLink, "_control_by", lambda *_: True)
    credentials, body, asked = Credentials(b"secret"), b"values" * 50, []

    def need_once(widened):
        asked.extend([] if widened.filled else [widened.wanted])
        return 0 if widened.filled else 50_000

    async def fetch(call, _):
        await asyncio.sleep(2 * TRAILER_DELAY)
        return Reply(7, [body])

    async def scenario():
        with contextlib.closing(Server("a", credentials, {Fetch: fetch})) as server:
            await server.start("127.0.0.1", port := reserve_port(), distant=distant)
            peer = Peer("a", "127.0.0.1", port, credentials, distant=True, window=window)
            for _ in range(3):
                reply = await peer.call(Fetch())
                assert (reply.value, reply.body) == (7, body)
            assert (asked, peer.received // 50_000) == (wanted, len(wanted))

    monkeypatch.setattr(filler.Widened, "need", need_once)
    uvloop.run(scenario())


def test_trailers_follow_a_large_reply_until_it_has_arrived(monkeypatch):
    monkeypatch.setattr("cubelake.transport.congestion.LOOPBACK", "none")
    monkeypatch.setattr(LongLink, "is_idle", lambda _: False)
    credentials, on_message = Credentials(b"secret"), Asking.on_message

    async def fetch(call, _):
        return Reply(7, [bytes(100_000)])

    async def scenario():
        trailers = asyncio.Semaphore(0)

        def count(connection, kind, *message):
            if kind == MessageKind.TRAILER:
                trailers.release()
            on_message(connection, kind, *message)

        monkeypatch.setattr(Asking, "on_message", count)
        with contextlib.closing(Server("a", credentials, {Fetch: fetch})) as server:
            await server.start("127.0.0.1", port := reserve_port(), distant=True)
            await Peer("a", "127.0.0.1", port, credentials, distant=True).call(Fetch())
            async with asyncio.timeout(30):
                return [await trailers.acquire() for _ in range(3)]

    assert all(uvloop.run(scenario()))
