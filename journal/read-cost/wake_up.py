"""The CPU that a server takes for one trivial call, with and without a pause between calls."""

import asyncio
import multiprocessing
import socket
import time

import uvloop
from aiohttp import web

from cubelake.transport import Call, Credentials, Peer, Reply, Server

BODY, CREDENTIALS, CALLS = bytes(75_000), Credentials(b"secret"), 500


class Nothing(Call[None]):
    pass


class Bare(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(BODY)


async def serve(ports):
    async def answer(call, body):
        return Reply(None, [BODY])

    async def page(request):
        return web.Response(body=BODY)

    await asyncio.get_running_loop().create_server(Bare, "127.0.0.1", ports[0])
    await Server("s", CREDENTIALS, {Nothing: answer}).start("127.0.0.1", ports[1])
    app = web.Application()
    app.router.add_get("/", page)
    await (runner := web.AppRunner(app, access_log=None)).setup()
    await web.TCPSite(runner, "127.0.0.1", ports[2]).start()
    await asyncio.Event().wait()


async def main(ports, pid):
    peer = Peer("s", "127.0.0.1", ports[1], CREDENTIALS)
    bare, http = (socket.create_connection(("127.0.0.1", port)) for port in ports[::2])

    async def ask(sock):
        sock.sendall(b"GET / HTTP/1.1\r\nHost: s\r\n\r\n")
        got = 0
        while got < len(BODY):
            got += len(sock.recv(1 << 20))

    ways = {
        "bare": lambda: ask(bare),
        "call": lambda: peer.call(Nothing()),
        "http": lambda: ask(http),
    }
    for name, way in ways.items():
        for pause in (0, 0.01):
            began = time.clock_gettime(clock := ~pid << 3 | 2)
            for _ in range(CALLS):
                await way()
                time.sleep(pause) if pause else None
            print(
                f"{name}, pause {pause}: {1e6 * (time.clock_gettime(clock) - began) / CALLS:.0f} µs"
            )


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as sock:
        return sock.getsockname()[1]


if __name__ == "__main__":
    ports = [free_port() for _ in range(3)]
    (
        server := multiprocessing.Process(target=lambda: uvloop.run(serve(ports)), daemon=True)
    ).start()
    time.sleep(1)
    uvloop.run(main(ports, server.pid))
