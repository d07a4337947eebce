"""Connections that show no token are bounded, and those that show one stay."""

import asyncio
import http.client
import resource
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

from cubelake.gateway.http import anonymous


def test_silent_connections_crowd_out_only_each_other(make_cluster):
    cluster = make_cluster(nodes=1)
    address, token = urlsplit(cluster.url()), (cluster.folder / "token").read_text()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)

    def ask(connection):
        connection.request("GET", "/v1/sites", headers={"Authorization": f"Bearer {token}"})
        with connection.getresponse() as answer:
            return answer.read() and answer.status

    with ExitStack() as stack:

        def connect(host="127.0.0.1"):
            made = http.client.HTTPConnection(address.netloc, timeout=30, source_address=(host, 0))
            stack.callback(made.close)
            made.connect()
            return made

        known, slow = connect(), connect("127.0.0.2")
        assert ask(known) == 200
        silent = [connect() for _ in range(anonymous.MOST_CONNECTIONS)]
        assert is_ended(silent[0].sock)
        assert ask(known) == ask(slow) == ask(connect()) == 200


def is_ended(sock: socket.socket):
    try:
        return not sock.recv(1)
    except ConnectionResetError:
        return True


def test_a_silent_connection_is_ended_in_time(monkeypatch):
    monkeypatch.setattr(anonymous, "LONGEST_WAIT", 0.05)

    async def wait_for_the_end():
        factory = anonymous.AnonymousConnections().watching(asyncio.Protocol)
        async with await asyncio.get_running_loop().create_server(factory, "127.0.0.1") as server:
            with socket.create_connection(server.sockets[0].getsockname(), 30) as sock:
                return await asyncio.to_thread(is_ended, sock)

    assert asyncio.run(wait_for_the_end())
