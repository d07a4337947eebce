"""Calls with large bodies, each sent by a thread over a blocking socket.

The event loop would spend all its time encrypting them. A thread does that without the GIL.
"""

import asyncio
import contextlib
import socket
from collections.abc import Sequence
from typing import NamedTuple

from cubelake.model.arrays import Buffer
from cubelake.runtime import runtime
from cubelake.transport.call import Credentials
from cubelake.transport.congestion import stop_pacing
from cubelake.transport.connection import CONNECT_WAIT, PREFIX, MessageKind, Outcome

LEAST_BYTES = 1 << 20
CARRIERS = 4  # to one peer, which thus holds at most so many of this process's bodies


class Destination(NamedTuple):
    name: str
    host: str
    port: int
    credentials: Credentials
    certified_as: str
    distant: bool


class Carrier:
    """A connection for one call at a time. Only `abort` may come from a second thread."""

    def __init__(self, destination: Destination) -> None:
        self._destination = destination
        self._aborted = False
        self._handle: socket.socket | None = None  # the same connection, below its TLS
        self._socket: socket.socket | None = None

    def is_open(self) -> bool:
        """An idle connection is readable only once the peer has closed it."""
        assert self._handle
        return not runtime().is_readable(self._handle)

    def carry(self, head: bytes, body: Sequence[Buffer]) -> Outcome:
        try:
            if self._socket is None:
                self._connect()
            self._send(MessageKind.CALL, head, body)
            kind, _, head_bytes, body_bytes = PREFIX.unpack(self._receive(PREFIX.size))
            return kind, self._receive(head_bytes), self._receive(body_bytes)
        except OSError:
            return None

    def abort(self) -> None:
        """Wakes its thread. The peer ends the call when it finds the connection gone."""
        self._aborted = True
        if self._handle:
            with contextlib.suppress(OSError):
                self._handle.shutdown(socket.SHUT_RDWR)

    def __del__(self) -> None:
        """Only now is no thread using the descriptors."""
        for each in (self._socket, self._handle):
            if each:
                each.close()

    def _connect(self) -> None:
        to = self._destination
        self._handle = runtime().connect((to.host, to.port), CONNECT_WAIT)
        if self._aborted:
            raise ConnectionAbortedError
        if not to.distant:
            stop_pacing(self._handle)
        self._socket = self._handle.dup()
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if context := to.credentials.client_tls:
            self._socket = context.wrap_socket(self._socket, server_hostname=to.certified_as)
        self._socket.settimeout(None)
        self._send(MessageKind.GREETING, to.credentials.greeting(to.name), ())

    def _send(self, kind: MessageKind, head: bytes, body: Sequence[Buffer]) -> None:
        assert self._socket
        self._cork(True)
        for part in (PREFIX.pack(kind, 0, len(head), sum(map(len, body))) + head, *body):
            self._socket.sendall(part)
        self._cork(False)

    def _cork(self, corked: bool) -> None:
        """TLS writes 16 kB at a time, and each would be a packet of its own."""
        if self._socket and hasattr(socket, "TCP_CORK"):
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, corked)

    def _receive(self, size: int) -> memoryview:
        assert self._socket
        whole = rest = memoryview(bytearray(size))
        while rest:
            if not (count := self._socket.recv_into(rest)):
                raise ConnectionResetError
            rest = rest[count:]
        return whole


class BulkChannel:
    """The carriers to one peer."""

    def __init__(self, destination: Destination) -> None:
        self._destination = destination
        self._threads = runtime().thread_pool(CARRIERS, "bulk")
        self._turns = asyncio.Semaphore(CARRIERS)
        self._idle: list[Carrier] = []
        self._busy: set[Carrier] = set()
        self._closings = 0

    async def exchange(self, head: bytes, body: Sequence[Buffer]) -> Outcome:
        closings = self._closings
        async with self._turns:
            if closings != self._closings:
                return None
            self._idle = [carrier for carrier in self._idle if carrier.is_open()]
            carrier = self._idle.pop() if self._idle else Carrier(self._destination)
            self._busy.add(carrier)
            try:
                outcome = await asyncio.wrap_future(self._threads.submit(carrier.carry, head, body))
            except asyncio.CancelledError:
                carrier.abort()
                raise
            finally:
                self._busy.remove(carrier)
            if outcome:
                self._idle.append(carrier)
            return outcome

    def close(self) -> None:
        """Fails every call, running or waiting."""
        self._closings += 1
        self._idle.clear()
        for carrier in self._busy:
            carrier.abort()
