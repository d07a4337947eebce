import asyncio
import contextlib
import random

import pytest
import uvloop

from cubelake.errors import Unavailable
from cubelake.local.ports import reserve_port
from cubelake.transport import Call, Credentials, LongLink, Peer, Reply, Server
from cubelake.transport.spreading import FEWEST_PARTS, PARTS, SECTION_BYTES, Gathering, spread


class Fetch(Call[int]):
    size: int
    takes_sections: bool = True


def body_of(size):
    return random.Random(size).randbytes(size)


@pytest.mark.parametrize(
    ("count", "late"), [(count, late) for count in (FEWEST_PARTS, PARTS) for late in range(count)]
)
@pytest.mark.parametrize("size", [1, 14_001, 75_003])
def test_any_part_may_be_late(count, late, size):
    parts, gathering = spread(b"head", [body_of(size)[:7], body_of(size)[7:]], count), Gathering()
    del parts[late]
    *early, whole = [gathering.add(memoryview(head), body) for head, body in reversed(parts)]
    assert early == [None] * (count - 2)
    assert tuple(map(bytes, whole)) == (b"head", body_of(size))


def run_far_apart(scenario, monkeypatch, window=0):
    async def fetch(call, body):
        return Reply(call.size, [(whole := body_of(call.size))[:7], b"", whole[7:]])

    async def main():
        credentials, port = Credentials(b"secret"), reserve_port()
        server = Server("a", credentials, {Fetch: fetch})
        await server.start("127.0.0.1", port, distant=True)
        terms = {"lines": PARTS, "distant": True, "spread": True, "window": window}
        peer = Peer("a", "127.0.0.1", port, credentials, **terms)
        with contextlib.closing(server), contextlib.closing(peer):
            peer.warm()
            while len(server.named) < PARTS:
                await asyncio.sleep(0.001)
            await scenario(peer, [line.connection.transport for line in peer._lines])

    monkeypatch.setattr("cubelake.transport.congestion.LOOPBACK", "none")
    uvloop.run(asyncio.wait_for(main(), 60))


def test_replies_pass_a_connection_that_is_stalled(monkeypatch):
    async def scenario(peer, transports):
        transports[0].pause_reading()  # the one that the calls go over
        for size in (20_000, 75_000, 900_000):
            reply = await peer.call(Fetch(size))
            assert (reply.value, bytes(reply.body)) == (size, body_of(size))

    run_far_apart(scenario, monkeypatch)


@pytest.mark.parametrize(
    ("has_bbr", "size", "count"), [(True, 75_000, 3), (True, 900_000, 6), (False, 75_000, 6)]
)
def test_a_reply_has_fewer_parts_where_those_fit_open_windows(monkeypatch, has_bbr, size, count):
    counts = []
    monkeypatch.setattr(LongLink, "_control_by", lambda *_: has_bbr)
    monkeypatch.setattr(
        "cubelake.transport.server.spread", lambda *terms: counts.append(terms[2]) or spread(*terms)
    )

    async def scenario(peer, transports):
        assert bytes((await peer.call(Fetch(size))).body) == body_of(size)

    run_far_apart(scenario, monkeypatch)
    assert counts == [count]


def test_a_call_fails_with_a_connection_that_has_one_of_its_parts(monkeypatch):
    async def scenario(peer, transports):
        transports[1].pause_reading()
        transports[2].pause_reading()
        asyncio.get_running_loop().call_soon(transports[2].abort)
        with pytest.raises(Unavailable):
            await peer.call(Fetch(75_000))
        assert bytes((await peer.call(Fetch(75_000))).body) == body_of(75_000)

    run_far_apart(scenario, monkeypatch)


@pytest.mark.parametrize("window", [0, 1])
def test_a_long_reply_comes_in_sections_to_a_caller_that_wants_windows(monkeypatch, window):
    async def scenario(peer, transports):
        for size, count in (SECTION_BYTES, 1), (SECTION_BYTES + 1, 2), (8 * SECTION_BYTES + 1, 6):
            reply = await peer.call(Fetch(size))
            assert (reply.value, b"".join(reply.buffers)) == (size, body_of(size))
            assert len(reply.buffers) == (count if window else 1)

    run_far_apart(scenario, monkeypatch, window)


def test_a_reply_comes_in_one_buffer_unless_its_call_takes_sections(monkeypatch):
    async def scenario(peer, transports):
        reply = await peer.call(Fetch(size := 2 * SECTION_BYTES, takes_sections=False))
        assert bytes(reply.body) == body_of(size)

    run_far_apart(scenario, monkeypatch, 1)


def test_a_long_reply_that_lacks_a_section_fails(monkeypatch):
    async def scenario(peer, transports):
        transports[3].pause_reading()
        calling = asyncio.ensure_future(peer.call(Fetch(8 * SECTION_BYTES)))
        while peer.received < 5 * (8 * SECTION_BYTES // 6):
            await asyncio.sleep(0.001)
        transports[3].abort()
        with pytest.raises(Unavailable):
            await calling

    run_far_apart(scenario, monkeypatch, 1)
