import asyncio
import contextlib
import random
import socket
from dataclasses import replace

import pytest
import uvloop

from cubelake.errors import Conflict, Forbidden, Unavailable
from cubelake.local import LocalCluster
from cubelake.local.ports import reserve_port
from cubelake.security.keys import encode_keys, keys_file
from cubelake.transport import Call, Credentials, Peer, Reply, Server, connection
from cubelake.transport.peer import LARGE_BYTES, LARGE_CALLS
from cubelake.transport.server import Answering

CREDENTIALS = Credentials(b"secret")
LARGE = bytes(LARGE_BYTES)


class Echo(Call[int]):
    number: int


class Hang(Call[None]):
    pass


@contextlib.asynccontextmanager
async def serving(credentials=CREDENTIALS):
    hanging = asyncio.Queue()

    async def echo(call, body):
        if call.number < 0:
            raise Conflict("negative")
        return Reply(call.number, [body[:5], body[5:]])

    async def hang(call, body):
        hanging.put_nowait("began")
        try:
            await asyncio.Event().wait()
        finally:
            hanging.put_nowait("ended")

    server, port = Server("a", credentials, {Echo: echo, Hang: hang}), reserve_port()
    await server.start("127.0.0.1", port)
    with contextlib.closing(server):
        yield Peer("a", "127.0.0.1", port, credentials), hanging


def test_concurrent_calls_of_every_size_keep_their_bytes():
    async def scenario():
        dice = random.Random(1)
        bodies = [dice.randbytes(int(2 ** dice.uniform(0, 22))) for _ in range(200)]
        async with serving() as (peer, _):
            replies = await asyncio.gather(*[peer.call(Echo(n), [b]) for n, b in enumerate(bodies)])
            assert [(r.value, bytes(r.body)) for r in replies] == list(enumerate(bodies))
            with pytest.raises(Conflict, match="negative"):
                await peer.ask(Echo(-1))

    uvloop.run(scenario())


@pytest.mark.parametrize("size", [LARGE_BYTES // 10, LARGE_BYTES])
def test_a_worn_connection_is_replaced_and_no_call_fails(monkeypatch, size):
    monkeypatch.setattr(connection, "KEY_BYTES", 10 * size)
    made, connection_made = [], Answering.connection_made
    monkeypatch.setattr(
        Answering, "connection_made", lambda *own: (made.append(own[0]), connection_made(*own))
    )

    async def scenario():
        async with serving() as (peer, hanging):
            long_call = asyncio.create_task(peer.call(Hang(), [bytes(size)]))
            assert await hanging.get() == "began"
            for number in range(100):
                assert (await peer.call(Echo(number), [bytes(size)])).value == number
            assert max(one.sent for one in made) < 25 * size
            assert not long_call.done()
            peer.close()
            assert await hanging.get() == "ended"
            with pytest.raises(Unavailable):
                await long_call

    uvloop.run(scenario())


@pytest.mark.parametrize("size", [0, LARGE_BYTES])
@pytest.mark.parametrize("how", ["cancel", "disconnect"])
def test_a_caller_that_leaves_ends_the_work(how, size):
    async def scenario():
        async with serving() as (peer, hanging):
            call = asyncio.create_task(peer.call(Hang(), [bytes(size)]))
            assert await hanging.get() == "began"
            call.cancel() if how == "cancel" else peer.close()
            assert await hanging.get() == "ended"
            with pytest.raises(asyncio.CancelledError if how == "cancel" else Unavailable):
                await call
            assert await peer.ask(Echo(1)) == 1

    uvloop.run(scenario())


@pytest.mark.parametrize(("name", "secret"), [("a", b"other"), ("b", b"secret")])
def test_a_stranger_or_a_misdirected_peer_gets_no_answer(name, secret):
    async def scenario():
        async with serving() as (peer, _):
            with pytest.raises(Unavailable):
                await Peer(name, peer.host, peer.port, Credentials(secret)).ask(Echo(1))
            with pytest.raises(Unavailable):
                await Peer(name, peer.host, peer.port, Credentials(secret)).call(Echo(1), [LARGE])

    uvloop.run(scenario())


def test_a_storage_machines_keys_open_only_what_nodes_ask_of_each_other(tmp_path):
    config = LocalCluster(tmp_path).configure(sites=["kestrel", "orca"], tls=True).config
    gateway = Credentials.of(config, "kestrel-gateway-1")

    def on_own_machine(name):
        keys_file(tmp_path, name).write_bytes(encode_keys(config, gateway.secret, name))
        return Credentials.of(config, name)

    own, neighbour, distant = map(
        on_own_machine, ["kestrel-node-1", "kestrel-node-2", "orca-node-1"]
    )
    assert not (own.secret or neighbour.secret)
    keys_file(tmp_path, "kestrel-node-1").rename(keys_file(tmp_path, "kestrel-gateway-1"))
    assert Credentials.of(config, "kestrel-gateway-1").secret == gateway.secret
    name, disk, port = "kestrel-node-1", "kestrel-node-1 serial", reserve_port()

    async def done(call, body):
        return call.number if isinstance(call, Echo) else None

    async def ask(credentials, addressee, call):
        with contextlib.closing(Peer(addressee, "127.0.0.1", port, credentials)) as peer:
            return await peer.ask(call)

    async def scenario():
        handlers = {Echo: done, Hang: done}
        with contextlib.closing(Server(name, own, handlers, for_nodes=[Echo])) as server:
            server.serve(disk, handlers)
            await server.start("127.0.0.1", port)
            for caller, addressee in [(gateway, name), (gateway, disk), (own, name)]:
                assert await ask(caller, addressee, Hang()) is None
            assert await ask(neighbour, disk, Echo(7)) == 7
            with pytest.raises(Forbidden):
                await ask(neighbour, disk, Hang())
            for caller, addressee in [(neighbour, name), (distant, disk), (distant, name)]:
                with pytest.raises(Unavailable):
                    await ask(caller, addressee, Echo(7))

    uvloop.run(scenario())


def test_large_encrypted_messages_keep_their_bytes_among_small_and_cancelled_ones(tmp_path):
    config = LocalCluster(tmp_path).configure(sites=["kestrel"], tls=True).config

    async def scenario():
        dice = random.Random(2)
        bodies = [dice.randbytes(size) for size in [9_000_001, 10, 5 << 20, 70_000] * 3]
        async with serving(Credentials.of(config, "kestrel-node-1")) as (peer, _):
            await peer.ask(Echo(0))
            abandoned = asyncio.create_task(peer.call(Echo(0), [bodies[0]]))
            calls = asyncio.gather(*[peer.call(Echo(n), [b]) for n, b in enumerate(bodies)])
            await asyncio.sleep(0)
            abandoned.cancel()
            assert [(r.value, bytes(r.body)) for r in await calls] == list(enumerate(bodies))
            cut_off = asyncio.create_task(peer.call(Echo(0), [bodies[0]]))
            await asyncio.sleep(0)
            peer.close()
            with pytest.raises(Unavailable):
                await cut_off
            assert await peer.ask(Echo(1)) == 1

    uvloop.run(scenario())


def test_a_peer_holds_few_large_bodies_and_closing_fails_those_that_wait():
    async def scenario():
        async with serving() as (peer, hanging):
            calls = [
                asyncio.create_task(peer.call(Hang(), [LARGE])) for _ in range(3 * LARGE_CALLS)
            ]
            assert [await hanging.get() for _ in range(LARGE_CALLS)] == ["began"] * LARGE_CALLS
            assert await peer.ask(Echo(1)) == 1
            peer.close()
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
            assert all(isinstance(outcome, Unavailable) for outcome in outcomes)
            assert [await hanging.get() for _ in range(LARGE_CALLS)] == ["ended"] * LARGE_CALLS
            assert (await peer.call(Echo(2), [LARGE])).body == LARGE

    uvloop.run(scenario())


def test_a_large_call_times_out_on_a_peer_that_reads_nothing():
    async def scenario():
        with socket.create_server(("127.0.0.1", port := reserve_port())) as deaf:
            peer = Peer("a", *deaf.getsockname(), CREDENTIALS)
            for _ in range(LARGE_CALLS + 1):
                with pytest.raises(Unavailable, match="did not answer"):
                    await peer.call(Echo(1), [LARGE] * 64, timeout=0.05)

        async def echo(call, body):
            return len(body)

        with contextlib.closing(Server("a", CREDENTIALS, {Echo: echo})) as server:
            await server.start("127.0.0.1", port)
            assert (await peer.call(Echo(1), [LARGE])).value == len(LARGE)

    uvloop.run(scenario())


@pytest.mark.parametrize("flaw", ["another authority", "another host"])
@pytest.mark.parametrize("body", [b"small", LARGE], ids=len)
def test_a_call_goes_only_to_the_certified_host(tmp_path, flaw, body):
    ours, theirs = (
        Credentials.of(LocalCluster(tmp_path / name).configure(tls=True).config, "orca-node-1")
        for name in ("ours", "theirs")
    )

    async def scenario():
        async with serving(ours) as (peer, _):
            assert (await peer.call(Echo(1), [body])).body == body
            if flaw == "another host":
                doubter = Peer("a", peer.host, peer.port, ours, certified_as="elsewhere.test")
            else:
                doubter = Peer("a", peer.host, peer.port, replace(ours, tls=theirs.tls))
            with pytest.raises(Unavailable):
                await doubter.call(Echo(1), [body])

    uvloop.run(scenario())


def test_a_large_encrypted_call_ends_when_its_caller_leaves(tmp_path):
    config = LocalCluster(tmp_path).configure(tls=True).config

    async def scenario():
        async with serving(Credentials.of(config, "orca-node-1")) as (peer, hanging):
            call = asyncio.create_task(peer.call(Hang(), large_reply=True))
            assert await hanging.get() == "began"
            call.cancel()
            assert await hanging.get() == "ended"
            assert (await peer.call(Echo(1), [b"", LARGE])).body == LARGE

    uvloop.run(scenario())
