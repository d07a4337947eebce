"""A node's end of a connection whose calls a Crew receives, answers in turn and replies to.

The event loop takes no part in a call that is one job. No thread waits for the socket, so a paused
caller holds up nobody else.
"""

import asyncio
import contextlib
import contextvars
import logging
import socket
import threading  # noqa: TID251 (the simulator has no descriptors for threads)
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from functools import partial
from itertools import islice
from typing import Any

import msgspec

from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import PREFIX, MessageKind
from cubelake.scheduling.crew import Crew, Job
from cubelake.security.sessions import Session
from cubelake.transport.admission import Answered, Dispatcher, Grant, Queued
from cubelake.transport.call import Reply
from cubelake.transport.connection import NO_CALL, STAGING_BYTES, Connection

log = logging.getLogger(__name__)
SHIFT, MOST_PARTS = 0.002, 64  # of one call that sends: seconds under TLS, and buffers


class CrewConnection(Connection):
    def __init__(
        self, crew: Crew, dispatcher: Dispatcher, sock: socket.socket, tls: Session | None
    ) -> None:
        super().__init__()
        self._crew, self._dispatcher, self._socket, self._tls = crew, dispatcher, sock, tls
        self._staging, self._records = (memoryview(bytearray(STAGING_BYTES)) for _ in range(2))
        self._calls: dict[int, Job | Future[None]] = {}
        self._unsent, self._refused = deque[Buffer](), b""  # The latter are encrypted already.
        self._ended = asyncio.Event()
        self._receive, self._send = map(self._by_one_thread, (self._read, self._write))

    def __del__(self) -> None:
        """Only now is no thread using the descriptor."""
        self._socket.close()

    async def serve(self, grant: Grant, loop_has_left: asyncio.Event) -> None:
        """Until the connection ends, or this is cancelled."""
        await loop_has_left.wait()
        self._grant = grant
        self._reply(NO_CALL, MessageKind.GREETING, Reply(None))
        self._socket.setblocking(False)
        self._crew.attend(fd := self._socket.fileno(), self._stirred)
        try:
            await self._ended.wait()
        finally:
            self._ended.set()
            self._crew.leave(fd)
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
            self._receive = self._send = lambda: None  # They held it in a cycle.
            while self._calls:
                self._calls.popitem()[1].cancel()

    def abort(self) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self.loop.call_soon_threadsafe(self._ended.set)

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if kind == MessageKind.CALL:
            begun = contextvars.copy_context().run(self._dispatcher.begin, self._grant, head, body)
            if isinstance(begun, Queued):
                self._calls[call_id] = begun.job
                self._crew.give(begun.job, partial(self._after_job, call_id, begun.finish))
            elif isinstance(begun, tuple):
                self._reply(call_id, *begun)
            else:
                self._pass_to_loop(call_id, begun)
        elif kind == MessageKind.CANCEL and (call := self._calls.pop(call_id, None)):
            call.cancel()

    def _after_job(
        self, call_id: int, finish: Callable[..., Any], result: Any, error: Exception | None
    ) -> None:
        if not self._calls.pop(call_id, None):  # It was cancelled.
            return
        if error:
            self._reply(call_id, *self._dispatcher.problem(error, is_understood=True))
        elif isinstance(result, Reply):
            self._reply(call_id, MessageKind.REPLY, result)
        else:
            self._pass_to_loop(call_id, partial(finish, result))
        self._send()

    def _pass_to_loop(self, call_id: int, work: Callable[[], Awaitable[Answered]]) -> None:
        async def answer() -> None:
            self._reply(call_id, *await work())
            if not self._ended.is_set():
                self._crew.stir(self._socket.fileno())

        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self._calls[call_id] = running = asyncio.run_coroutine_threadsafe(answer(), self.loop)
            running.add_done_callback(lambda _: self._calls.pop(call_id, None))

    def _reply(self, call_id: int, kind: MessageKind, reply: Reply[Any]) -> None:
        head, body = msgspec.msgpack.encode(reply.value), [*filter(len, reply.buffers)]
        prefix = PREFIX.pack(kind, call_id, len(head), sum(map(len, body)))
        self._unsent += [prefix + head, *body]  # in one step, since other threads add theirs

    def _stirred(self, has_ended: bool) -> None:
        if has_ended:
            return self.abort()
        self._receive()
        if self._unsent or self._refused:
            self._send()

    def _by_one_thread(self, work: Callable[[], None]) -> Callable[[], None]:
        """A thread that finds another at it has that one do it once more."""
        lock, is_due = threading.Lock(), False

        def do() -> None:
            nonlocal is_due
            is_due = True
            while is_due and lock.acquire(blocking=False):
                is_due = False
                try:
                    work()
                except BlockingIOError:
                    pass
                except Exception as error:
                    if not isinstance(error, OSError):
                        log.exception("a connection failed")
                    return self.abort()  # It keeps the lock.
                lock.release()

        return do

    def _read(self) -> None:
        while not self._tls:
            self.buffer_updated(count := self._socket.recv_into(room := self.get_buffer(-1)))
            if count < len(room):
                return
        count = len(self._records)
        while count == len(self._records):
            count = self._socket.recv_into(self._records)
            records, is_full = self._records[:count], True
            while is_full:
                taken, ended = self._tls.decrypt(records, room := self.get_buffer(-1))
                if ended:
                    raise ConnectionResetError
                self.buffer_updated(taken)
                records, is_full = records[:0], taken == len(room)

    def _write(self) -> None:
        while self._refused or self._unsent:
            if self._refused:
                self._refused = self._refused[self._socket.send(self._refused) :]
                continue
            parts = tuple(islice(self._unsent, MOST_PARTS))
            if self._tls:
                count, self._refused = self._tls.send(self._socket.fileno(), parts, SHIFT)
            else:
                count = self._socket.sendmsg(parts)
            while count:
                if len(part := self._unsent.popleft()) > count:
                    self._unsent.appendleft(memoryview(part)[count:])
                count -= min(len(part), count)
