"""A node's end of a connection that carries one call at a time. See journal/reading-on-tracks.md.

One thread receives each call and sends its reply. A `Prompt` handler also runs on that thread, so
the event loop takes no part. Any other handler runs on the loop while the thread waits.
"""

import asyncio
import contextlib
import contextvars
import logging
import math
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import CancelledError, Future
from typing import Any

import msgspec

from cubelake.host.alarm import Alarm
from cubelake.host.sockets import was_closed
from cubelake.protocol import messages
from cubelake.protocol.messages import MessageKind
from cubelake.runtime import runtime
from cubelake.security.sessions import Session, TlsSocket
from cubelake.transport.admission import GREETING_BYTES, GREETING_WAIT, Answered, Dispatcher, Grant
from cubelake.transport.call import Reply
from cubelake.transport.congestion import stop_pacing

log = logging.getLogger(__name__)
SHORT_BYTES = 128 << 10  # of a call or a reply, up to which the GIL is not needed between them
MOST_THREADS = 256  # of one track. All but one are stuck, each on another disk.


class Watch:
    """Over a thread, until its handler returns."""

    def __init__(self, instead: Callable[["Watch"], Reply[Any]]) -> None:
        self.instead, self.seen = instead, math.nan
        self.is_over = self.is_given_up = False

    def done(self) -> bool:
        return self.is_over


class Track:
    def __init__(self, dispatcher: Dispatcher, sock: socket.socket, tls: Session | None) -> None:
        self._socket, self._dispatcher = sock, dispatcher
        self._channel: messages.Blocking = TlsSocket(tls, sock) if tls else sock
        self._loop = asyncio.get_running_loop()
        self._threads, self._ended = runtime().thread_pool(MOST_THREADS, "track"), asyncio.Event()
        self._answering: Future[Answered] | None = None  # on the loop
        self._watch: Watch | None = None
        self._lock = runtime().lock()  # for ending a watch, or the connection

    def __del__(self) -> None:
        """Only now is no thread using the descriptor."""
        self._socket.close()

    async def serve(self) -> None:
        """Until the connection ends, or this is cancelled. Raises OSError."""
        try:
            _prepare(self._socket)
            async with asyncio.timeout(GREETING_WAIT):
                kind, greeting, _ = await self._loop.run_in_executor(self._threads, self._greet)
            if grant := self._dispatcher.admit(kind, greeting):
                await self._serve(grant)
        finally:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)  # which wakes the thread
            self._threads.shutdown(wait=False)

    # For a handler that runs on the track's thread

    def watch(self, seconds: float, instead: Callable[[Watch], Reply[Any]]) -> None:
        """If it is stuck from one look to the next, a new thread replies with `instead`.

        A thread that only lacks a processor is waited for, since a second would lack it too.
        """
        self._watch = watch = Watch(instead)
        _watch.set(watch)
        self._alarm.ring_every(seconds)

    def is_abandoned(self) -> bool:
        return was_closed(self._socket)

    def _greet(self) -> messages.Message:
        if isinstance(self._channel, TlsSocket):
            self._channel.shake_hands()
        return messages.receive(self._channel, GREETING_BYTES)

    async def _serve(self, grant: Grant) -> None:
        self._grant, self._alarm = grant, Alarm()
        self._loop.add_reader(self._alarm.fd, self._look)
        try:
            self._threads.submit(self._answer_calls)
            async with asyncio.timeout(grant.lasts):
                await self._ended.wait()
        finally:
            self._loop.remove_reader(self._alarm.fd)
            with self._lock:  # A thread that waited for a loop which has stopped would never end.
                self._ended.set()
                if answering := self._answering:
                    answering.cancel()

    def _answer_calls(self, given_up: Watch | None = None) -> None:
        self._progress, room = runtime().thread_progress(), memoryview(bytearray(SHORT_BYTES))
        owed: bytes | None
        current_track.set(self)
        try:
            owed = self._packed(MessageKind.REPLY, given_up.instead(given_up)) if given_up else b""
            while owed is not None:
                owed = self._answer_next(owed, room)
        except Exception as error:
            if not isinstance(error, OSError | CancelledError):
                log.exception("a track failed")
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(self._ended.set)

    def _answer_next(self, owed: bytes, room: memoryview) -> bytes | None:
        """Sends those first. Returns what is to be sent next, unless another thread took over."""
        if isinstance(channel := self._channel, TlsSocket):
            taken = channel.exchange(owed, room)
        else:
            taken = 0
            channel.sendall(owed)
        kind, head, body = messages.receive(channel, self._grant.size_limit, room[:taken])
        if kind != MessageKind.CALL:
            raise ConnectionAbortedError
        context = contextvars.copy_context()
        begun = context.run(self._dispatcher.begin, self._grant, head, body)
        if watch := context.get(_watch):
            with self._lock:
                watch.is_over = True
                if watch.is_given_up:
                    return None
                self._watch = None
                self._alarm.stop()
        return self._packed(*(begun if isinstance(begun, tuple) else self._wait_for_loop(begun)))

    def _wait_for_loop(self, work: Callable[[], Awaitable[Answered]]) -> Answered:
        with self._lock:
            if self._ended.is_set():
                raise ConnectionAbortedError
            self._answering = asyncio.run_coroutine_threadsafe(self._on_loop(work), self._loop)
        try:
            return self._answering.result()
        finally:
            self._answering = None

    def _packed(self, kind: MessageKind, reply: Reply[Any]) -> bytes:
        """A long reply is sent at once, so that an idle track holds none."""
        head, size = msgspec.msgpack.encode(reply.value), sum(map(len, reply.buffers))
        if size <= SHORT_BYTES:
            return b"".join([messages.PREFIX.pack(kind, 0, len(head), size), head, *reply.buffers])
        messages.send(self._channel, kind, head, reply.buffers)
        return b""

    async def _on_loop(self, work: Callable[[], Awaitable[Answered]]) -> Answered:
        """A caller sends nothing during its call, so the socket stirs only if it has left."""
        current_track.set(None)
        self._loop.add_reader(self._socket.fileno(), self._ended.set)
        try:
            return await work()
        finally:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.setblocking(True)  # The loop has changed that.

    def _look(self) -> None:
        if not (self._alarm.has_rung() and (watch := self._watch)):
            return
        before, watch.seen = watch.seen, self._progress()
        with self._lock:
            if before != watch.seen or watch.is_over:
                return
            watch.is_given_up, self._watch = True, None
            self._alarm.stop()
        self._threads.submit(self._answer_calls, watch)


current_track = contextvars.ContextVar[Track | None]("current_track", default=None)
_watch = contextvars.ContextVar[Watch]("watch")  # of the present call


def _prepare(sock: socket.socket) -> None:
    sock.setblocking(True)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stop_pacing(sock)
