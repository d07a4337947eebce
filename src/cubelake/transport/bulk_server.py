"""A node's listener. Tracks get threads, and other connections the event loop."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import cast

from cubelake.protocol import messages
from cubelake.scheduling.tasks import abandon
from cubelake.security.sessions import Tls
from cubelake.transport.admission import GREETING_WAIT, Dispatcher
from cubelake.transport.track_server import Track

HELLO_BYTES = 4096  # of a TLS handshake's first message, which names the protocols in the clear


class Sorter:
    """Both kinds of connection carry the same messages, so a wrong guess costs only CPU."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        tls: Tls | None,
        on_loop: Callable[[], asyncio.BaseProtocol],
    ) -> None:
        self._dispatcher, self._tls, self._on_loop = dispatcher, tls, on_loop
        self._tasks: set[asyncio.Task[None]] = set()

    def protocol(self) -> asyncio.Protocol:
        return _Detaching(self._take)

    def close(self) -> None:
        abandon(self._tasks)

    def _take(self, sock: socket.socket) -> None:
        self._tasks.add(task := asyncio.create_task(self._sort(sock)))
        task.add_done_callback(self._tasks.discard)

    async def _sort(self, sock: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with sock, contextlib.suppress(OSError):
            first = await _peek(sock)
            if self._tls and messages.BULK_PROTOCOL.encode() in first:
                await Track(self._dispatcher, sock.dup(), self._tls.answering()).serve()
            elif not self._tls and first.startswith(messages.TRACK_GREETING):
                await Track(self._dispatcher, sock.dup(), None).serve()
            else:
                await loop.connect_accepted_socket(self._on_loop, sock.dup())


class _Detaching(asyncio.Protocol):
    """Takes an accepted socket from the event loop, before that has read anything."""

    def __init__(self, take: Callable[[socket.socket], None]) -> None:
        self._take = take

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        try:
            self._take(transport.get_extra_info("socket").dup())
        finally:
            cast(asyncio.Transport, transport).abort()


async def _peek(sock: socket.socket) -> bytes:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(sock.fileno(), readable.set)
    try:
        async with asyncio.timeout(GREETING_WAIT):
            await readable.wait()
    finally:
        loop.remove_reader(sock.fileno())
    return sock.recv(HELLO_BYTES, socket.MSG_PEEK)
