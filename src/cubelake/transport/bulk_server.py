"""A node's listener under TLS. Bulk connections get threads, and the others the event loop."""

import asyncio
import contextlib
import socket
import weakref
from collections.abc import Callable
from typing import Any, cast

import msgspec

from cubelake.protocol import messages
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon
from cubelake.security.sessions import Tls, TlsSocket
from cubelake.transport.admission import GREETING_BYTES, GREETING_WAIT, Dispatcher
from cubelake.transport.congestion import stop_pacing

HELLO_BYTES = 4096  # of a TLS handshake's first message, which names the protocols in the clear


class Sorter:
    """Both kinds of connection carry the same messages, so a wrong guess costs only CPU."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        tls: Tls,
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
            if messages.BULK_PROTOCOL.encode() in await _peek(sock):
                await self._serve(sock.dup())
            else:
                await loop.connect_accepted_socket(self._on_loop, sock.dup())

    async def _serve(self, sock: socket.socket) -> None:
        """One thread transfers. The other notices if the caller leaves during its call."""
        threads, loop = runtime().thread_pool(2, "bulk"), asyncio.get_running_loop()
        running: list[asyncio.Future[Any]] = []

        def start(work: Callable[..., Any], *arguments: Any) -> asyncio.Future[Any]:
            return loop.run_in_executor(threads, work, *arguments)

        async def answer_one() -> None:
            kind, head, body = await start(messages.receive, tls, grant.size_limit)
            if kind != messages.MessageKind.CALL:
                raise ConnectionAbortedError
            answering = loop.create_task(self._dispatcher.answer(grant, head, body))
            running[:] = answering, stirred = answering, start(sock.recv, 1, socket.MSG_PEEK)
            await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            if not answering.done():
                raise ConnectionResetError
            kind, reply = answering.result()
            await start(
                messages.send, tls, kind, msgspec.msgpack.encode(reply.value), reply.buffers
            )
            running[:] = [stirred]

        tls = TlsSocket(self._tls.answering(), sock)
        weakref.finalize(tls, sock.close)  # Only then is no thread using the descriptor.
        try:
            _prepare(sock)
            async with asyncio.timeout(GREETING_WAIT):
                await start(tls.shake_hands)
                kind, greeting, _ = await start(messages.receive, tls, GREETING_BYTES)
            if not (admitted := self._dispatcher.admit(kind, greeting)):
                return
            grant = admitted
            async with asyncio.timeout(grant.lasts):
                while True:
                    await answer_one()
                    await running[0]
        finally:
            abandon(running)
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)  # which wakes the threads
            threads.shutdown(wait=False)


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


def _prepare(sock: socket.socket) -> None:
    sock.setblocking(True)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stop_pacing(sock)
