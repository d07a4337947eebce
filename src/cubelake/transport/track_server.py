"""A node's end of a connection that carries one large call at a time.

One thread receives each call and sends its reply, and waits while the event loop handles it.
"""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import CancelledError, Future
from functools import partial

import msgspec

from cubelake.protocol import messages
from cubelake.protocol.messages import MessageKind
from cubelake.runtime import runtime
from cubelake.security.sessions import Session, TlsSocket
from cubelake.transport.admission import GREETING_BYTES, GREETING_WAIT, Answered, Dispatcher, Grant
from cubelake.transport.congestion import stop_pacing
from cubelake.transport.crew_server import CrewConnection

log = logging.getLogger(__name__)


class Track:
    def __init__(self, dispatcher: Dispatcher, sock: socket.socket, tls: Session | None) -> None:
        self._socket, self._dispatcher, self._tls = sock, dispatcher, tls
        self._channel: messages.Blocking = TlsSocket(tls, sock) if tls else sock
        self._loop = asyncio.get_running_loop()
        self._threads, self._ended = runtime().thread_pool(1, "track"), asyncio.Event()
        self._answering: Future[Answered] | None = None  # on the loop
        self._lock = runtime().lock()  # for ending the connection

    def __del__(self) -> None:
        """Only now is no thread using the descriptor."""
        self._socket.close()

    async def serve(self) -> None:
        """Until the connection ends, or this is cancelled. Raises OSError."""
        try:
            _prepare(self._socket)
            async with asyncio.timeout(GREETING_WAIT):
                kind, greeting, body = await self._loop.run_in_executor(self._threads, self._greet)
            grant, crew = self._dispatcher.admit(kind, greeting), self._dispatcher.crew
            if grant and crew and body == messages.FOR_A_CREW and not grant.lasts:
                self._threads.shutdown(wait=False)
                await CrewConnection(crew, self._dispatcher, self._socket.dup(), self._tls).serve(
                    grant
                )
            elif grant:
                await self._serve(grant)
        finally:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)  # which wakes the thread
            self._threads.shutdown(wait=False)

    def _greet(self) -> messages.Message:
        if isinstance(self._channel, TlsSocket):
            self._channel.shake_hands()
        return messages.receive(self._channel, GREETING_BYTES)

    async def _serve(self, grant: Grant) -> None:
        self._grant = grant
        try:
            self._threads.submit(self._answer_calls)
            async with asyncio.timeout(grant.lasts):
                await self._ended.wait()
        finally:
            with self._lock:  # A thread that waited for a loop which has stopped would never end.
                self._ended.set()
                if answering := self._answering:
                    answering.cancel()

    def _answer_calls(self) -> None:
        try:
            while True:
                self._answer_next()
        except Exception as error:
            if not isinstance(error, OSError | CancelledError):
                log.exception("a track failed")
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(self._ended.set)

    def _answer_next(self) -> None:
        kind, head, body = messages.receive(self._channel, self._grant.size_limit)
        if kind != MessageKind.CALL:
            raise ConnectionAbortedError
        kind, reply = self._wait_for_loop(partial(self._dispatcher.answer, self._grant, head, body))
        messages.send(self._channel, kind, msgspec.msgpack.encode(reply.value), reply.buffers)

    def _wait_for_loop(self, work: Callable[[], Awaitable[Answered]]) -> Answered:
        with self._lock:
            if self._ended.is_set():
                raise ConnectionAbortedError
            self._answering = asyncio.run_coroutine_threadsafe(self._on_loop(work), self._loop)
        try:
            return self._answering.result()
        finally:
            self._answering = None

    async def _on_loop(self, work: Callable[[], Awaitable[Answered]]) -> Answered:
        """A caller sends nothing during its call, so the socket stirs only if it has left."""
        self._loop.add_reader(self._socket.fileno(), self._ended.set)
        try:
            return await work()
        finally:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.setblocking(True)  # The loop has changed that.


def _prepare(sock: socket.socket) -> None:
    sock.setblocking(True)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stop_pacing(sock)
