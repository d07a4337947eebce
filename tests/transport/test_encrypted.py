"""Our TLS on the event loop, against Python's own at the other end."""

import asyncio
import contextlib
import http.client
import random
import shutil
import socket
import ssl
import threading
from subprocess import DEVNULL, PIPE

import pytest
import uvloop
from aiohttp import web

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.http.app import before_headers
from cubelake.gateway.server import listen
from cubelake.local import LocalCluster
from cubelake.local.ports import reserve_port
from cubelake.security.sessions import Session, Tls
from cubelake.security.tls import TlsFiles
from cubelake.transport import Call, Credentials, Peer, Reply, Server, connection, encrypted
from cubelake.transport.encrypted import RECORD_BYTES, SLICE_BYTES, behind

SIZES = [0, 1, RECORD_BYTES, RECORD_BYTES + 1, SLICE_BYTES - 1, SLICE_BYTES, 9, 20 << 20]
PARTS = [random.Random(size).randbytes(size) for size in SIZES]


class Ping(Call[None]):
    pass


class Echo(Call[None]):
    """The reply is so many of PARTS, from the last backwards."""

    count: int


class Recorder(asyncio.Protocol):
    def __init__(self):
        self.events, self.received = asyncio.Queue(), bytearray()

    def connection_made(self, transport):
        self.transport = transport
        self.events.put_nowait("made")

    def data_received(self, data):
        self.received += data

    def pause_writing(self):
        self.events.put_nowait("paused")

    def resume_writing(self):
        self.events.put_nowait("resumed")

    def connection_lost(self, exc):
        self.events.put_nowait("lost")


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    return LocalCluster(tmp_path_factory.mktemp("lake")).configure(tls=True).config


@contextlib.asynccontextmanager
async def connected(config, version=ssl.TLSVersion.TLSv1_3):
    files, ours = TlsFiles.of(config.tls.folder, "orca-gateway-1"), Recorder()
    protocol = behind(Tls(files), lambda: ours, mutual=False)
    context = ssl.create_default_context(cafile=files.authority)
    context.maximum_version = version
    with contextlib.closing(
        await asyncio.get_running_loop().create_server(protocol, "127.0.0.1", 0)
    ) as listener:
        plain = socket.create_connection(listener.sockets[0].getsockname())
        with await asyncio.to_thread(
            context.wrap_socket, plain, server_hostname="localhost", suppress_ragged_eofs=False
        ) as theirs:
            assert await ours.events.get() == "made"
            yield ours, theirs


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_writer_waits_for_its_reader_and_a_close_loses_nothing(config, version):
    async def scenario():
        async with connected(config, version) as (ours, theirs):
            ours.transport.writelines(PARTS)
            ours.transport.close()
            ours.transport.write(b"too late")
            assert await ours.events.get() == "paused"
            with theirs.makefile("rb") as stream:
                assert await asyncio.to_thread(stream.read) == b"".join(PARTS)
            while await ours.events.get() != "lost":
                pass

    uvloop.run(scenario())


def test_a_close_gives_up_on_a_peer_that_reads_nothing(config, monkeypatch):
    async def scenario():
        async with connected(config) as (ours, _):
            monkeypatch.setattr("cubelake.transport.encrypted.PEER_WAIT", 0.1)
            ours.transport.writelines(PARTS * 4)
            ours.transport.close()
            while await ours.events.get() != "lost":
                pass
            assert ours.transport.is_closing()

    uvloop.run(scenario())


def test_a_close_without_tls_gives_up_on_a_peer_that_reads_nothing():
    async def scenario():
        ours = Recorder()
        listeners = await listen(behind(None, lambda: ours, mutual=False), "127.0.0.1", 0, 0.1)
        with socket.create_connection(listeners[0].sockets[0].getsockname()):
            await ours.events.get()
            ours.transport.writelines(PARTS * 4)
            ours.transport.close()
            async with asyncio.timeout(30):
                while await ours.events.get() != "lost":
                    pass
        for listener in listeners:
            listener.close()

    uvloop.run(scenario())


@contextlib.asynccontextmanager
async def openssl_client(listening):
    if not shutil.which("openssl"):
        pytest.skip("Python cannot change a session's keys")
    address = "{}:{}".format(*listening.getsockname())
    client = await asyncio.create_subprocess_exec(
        "openssl", "s_client", "-connect", address, stdin=PIPE, stdout=DEVNULL, stderr=PIPE
    )
    try:
        async with asyncio.timeout(60):
            yield client
    finally:
        with contextlib.suppress(ProcessLookupError):
            client.kill()
        await client.wait()


async def change_keys(client, times):
    """It takes a K that it reads by itself as the order to, and confirms each."""
    for _ in range(times):
        client.stdin.write(b"K\n")
        await client.stderr.readuntil(b"KEYUPDATE")


def test_a_peer_may_change_its_keys_but_not_without_end(config, monkeypatch):
    monkeypatch.setattr("cubelake.transport.encrypted.SLICE_BYTES", 100)
    monkeypatch.setattr("cubelake.transport.encrypted.ANSWER_BYTES", 1000)

    async def scenario():
        ours, loop = Recorder(), asyncio.get_running_loop()
        tls = Tls(TlsFiles.of(config.tls.folder, "orca-gateway-1"))
        protocol = behind(tls, lambda: ours, mutual=False)
        with contextlib.closing(await loop.create_server(protocol, "127.0.0.1", 0)) as listener:
            async with openssl_client(listener.sockets[0]) as client:
                assert await ours.events.get() == "made"
                await change_keys(client, 10)
                client.stdin.write(b"hello")
                while ours.received != b"hello":
                    await asyncio.sleep(0.01)
                with pytest.raises(asyncio.IncompleteReadError):
                    await change_keys(client, 10_000)

    asyncio.run(scenario())


def test_all_that_was_sent_arrives_before_the_end(config):
    async def scenario():
        async with connected(config) as (ours, theirs):
            for part in PARTS[1:]:
                await asyncio.to_thread(theirs.sendall, part)
            await asyncio.to_thread(theirs.unwrap)
            assert await ours.events.get() == "lost"
            assert ours.received == b"".join(PARTS)

    uvloop.run(scenario())


def test_a_turn_reads_one_slice_and_a_paused_reader_gets_nothing(config):
    async def scenario():
        async with connected(config) as (ours, theirs):
            sending = asyncio.ensure_future(asyncio.to_thread(theirs.sendall, PARTS[-1]))
            while (before := len(ours.received)) < len(PARTS[-1]):
                await asyncio.sleep(0)
                # One turn of this task can span two polls of the sockets.
                assert len(ours.received) - before <= 2 * (SLICE_BYTES + RECORD_BYTES)
                ours.transport.pause_reading()
                before = len(ours.received)
                for _ in range(5):
                    await asyncio.sleep(0)
                assert len(ours.received) == before
                ours.transport.resume_reading()
                await asyncio.sleep(0)
            await sending
            assert ours.received == PARTS[-1]

    uvloop.run(scenario())


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
@pytest.mark.parametrize("shift", [0.0, 0.1])
def test_long_and_short_replies_share_a_connection_and_the_loop_sees_few_bytes(
    config, monkeypatch, run, shift
):
    """With shifts of no length, the socket changes hands all the time."""
    monkeypatch.setattr(encrypted, "SHIFT", shift)
    gateway, port, on_threads = Credentials.of(config, "orca-gateway-1"), reserve_port(), []

    def counting(move):
        def counted(*arguments):
            assert threading.current_thread() is not threading.main_thread()
            on_threads.append((outcome := move(*arguments))[0])
            return outcome

        return counted

    async def echo(call, body):
        return Reply(None, PARTS[::-1][: call.count])

    async def scenario():
        with contextlib.closing(Server("a", gateway, {Echo: echo})) as server:
            await server.start("127.0.0.1", port)
            with contextlib.closing(Peer("a", "127.0.0.1", port, gateway)) as peer:
                return await asyncio.gather(*(peer.call(Echo(count)) for count in counts))

    for name in ("send", "receive"):
        monkeypatch.setattr(Session, name, counting(getattr(Session, name)))
    counts = [0, 1, 0, len(PARTS), 0, 3]
    replies = run(scenario())
    assert all(
        reply.body == b"".join(PARTS[::-1][:count])
        for reply, count in zip(replies, counts, strict=True)
    )
    moved = 2 * sum(len(reply.body) for reply in replies)
    assert sum(on_threads) > (0.9 * moved if shift else 0)


def test_a_reader_that_stalls_keeps_no_thread_and_is_seen_to_be_behind(config):
    async def scenario():
        async with connected(config) as (ours, theirs), asyncio.timeout(60):
            ours.transport.writelines(PARTS * 2)
            while not ours.transport.get_write_buffer_size() or ours.transport._is_sending:
                await asyncio.sleep(0.01)
            ours.transport.write(b"last")
            ours.transport.close()
            with theirs.makefile("rb") as stream:
                assert await asyncio.to_thread(stream.read) == b"".join([*PARTS * 2, b"last"])

    uvloop.run(scenario())


@pytest.mark.parametrize("harm", ["cut", "changed"])
def test_a_long_reply_that_is_harmed_on_its_way_fails_its_call(config, harm):
    gateway, port = Credentials.of(config, "orca-gateway-1"), reserve_port()

    async def echo(call, body):
        return Reply(None, PARTS)

    async def pass_on(reader, writer, sound):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while piece := await reader.read(1 << 16):
                if 0 <= sound < len(piece):
                    if harm == "cut":
                        return
                    piece = piece[:sound] + bytes([piece[sound] ^ 1]) + piece[sound + 1 :]
                sound -= len(piece)
                writer.write(piece)
                await writer.drain()

    async def between(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(pass_on(reader, far_writer, -1), pass_on(far_reader, writer, 5 << 20))

    async def scenario():
        with contextlib.closing(Server("a", gateway, {Echo: echo})) as server:
            await server.start("127.0.0.1", port)
            with contextlib.closing(await asyncio.start_server(between, "127.0.0.1", 0)) as proxy:
                peer = Peer("a", *proxy.sockets[0].getsockname(), gateway)
                with pytest.raises(Unavailable, match="cannot be reached"):
                    await peer.call(Echo(0))

    uvloop.run(scenario())


@pytest.mark.parametrize("how", ["leaves", "garbles"])
def test_a_broken_connection_ends_with_no_error_in_the_log(config, caplog, how):
    async def scenario():
        async with connected(config) as (ours, theirs):
            ours.transport.writelines(PARTS)
            if how == "garbles":
                socket.socket.sendall(theirs, b"\x17\x03\x03\x00\x20" + bytes(32))
            theirs.close()
            while await ours.events.get() != "lost":
                pass
            ours.transport.write(b"too late")
            assert ours.transport.is_closing() and not ours.received

    uvloop.run(scenario())
    assert not caplog.records


def test_a_gateway_answers_a_gateways_certificate_and_not_a_nodes(config):
    gateway, node = (Credentials.of(config, f"orca-{role}-1") for role in ("gateway", "node"))
    port = reserve_port()

    async def pong(call, body):
        return None

    async def scenario():
        with contextlib.closing(Server("a", gateway, {Ping: pong})) as server:
            await server.start("127.0.0.1", port)
            assert await Peer("a", "127.0.0.1", port, gateway).ask(Ping()) is None
            for tls in (node.tls, None):
                with pytest.raises(Unavailable):
                    await Peer("a", "127.0.0.1", port, Credentials(gateway.secret, tls)).ask(Ping())

    uvloop.run(scenario())


@pytest.mark.parametrize("name", ["orca-node-1", "nobody"])
def test_a_key_that_is_missing_or_anothers_is_named(config, name):
    files = TlsFiles.of(config.tls.folder, "orca-gateway-1")
    with pytest.raises(BadRequest, match=rf"cannot load .*{name}\.key"):
        Tls(files._replace(key=TlsFiles.of(config.tls.folder, name).key))


def test_an_http_connection_ends_between_answers_once_it_is_worn(config, monkeypatch):
    monkeypatch.setattr(connection, "KEY_BYTES", 250_000)
    files = TlsFiles.of(config.tls.folder, "orca-gateway-1")

    async def answer(request):
        return web.Response(body=bytes(100_000))

    def ends_of_four_answers(port):
        context = ssl.create_default_context(cafile=files.authority)
        client, ends = http.client.HTTPSConnection("localhost", port, context=context), []
        for _ in range(4):
            client.request("GET", "/")
            response = client.getresponse()
            assert len(response.read()) == 100_000
            ends.append(response.will_close)
        return ends

    async def scenario():
        app = web.Application()
        app.router.add_get("/", answer)
        app.on_response_prepare.append(before_headers)
        await (runner := web.AppRunner(app)).setup()
        protocol, port = behind(Tls(files), runner.server, mutual=False), reserve_port()
        listener = await asyncio.get_running_loop().create_server(protocol, "127.0.0.1", port)
        with contextlib.closing(listener):
            return await asyncio.to_thread(ends_of_four_answers, port)

    assert uvloop.run(scenario()) == [False, False, False, True]
