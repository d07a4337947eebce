"""A listening socket that a late event loop still empties."""

import asyncio
import socket
from collections.abc import Callable

BACKLOG = 2048
ACCEPTS_A_TURN = 32


async def listen(
    protocol: Callable[[], asyncio.BaseProtocol], address: str, port: int, patience: float
) -> list[asyncio.Server]:
    """libuv accepts one connection a turn for each server, so the socket gets many servers.

    With one, clients of an overloaded gateway waited seconds to be accepted and refused.
    The kernel ends a connection whose peer takes none of its bytes for `patience` seconds.
    """
    loop = asyncio.get_running_loop()
    first = await loop.create_server(protocol, address, port, backlog=BACKLOG)
    for sock in first.sockets:  # Each connection inherits it.
        milliseconds = int(min(1000 * patience, 2**31 - 1))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)
    return [first] + [
        await loop.create_server(protocol, sock=sock.dup(), backlog=BACKLOG)
        for sock in first.sockets
        for _ in range(ACCEPTS_A_TURN - 1)
    ]
