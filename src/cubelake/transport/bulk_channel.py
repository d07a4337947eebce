"""Calls with large bodies or replies, each made by a thread over a blocking socket.

The event loop would spend all its time encrypting them. A thread does that without the GIL.
"""

import asyncio
import contextlib
import socket
from collections.abc import Sequence
from typing import NamedTuple

from cubelake.host.sockets import was_closed
from cubelake.model.arrays import Buffer
from cubelake.protocol import messages
from cubelake.protocol.messages import MessageKind
from cubelake.runtime import runtime
from cubelake.security.sessions import TlsSocket
from cubelake.transport.call import Credentials
from cubelake.transport.congestion import stop_pacing
from cubelake.transport.connection import CONNECT_WAIT, Connection, Outcome, is_worn

LEAST_BYTES = 1 << 20
CARRIERS = 4  # for one addressee, which thus holds at most so many of this process's bodies
MOST_THREADS = 256 * CARRIERS  # One starts only when none is idle.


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
        self.carried = 0  # bytes, both ways
        self._aborted = False
        self._handle: socket.socket | None = None  # the same connection, below its TLS
        self._socket: messages.Blocking | None = None

    def is_open(self) -> bool:
        assert self._handle
        return not was_closed(self._handle)

    def carry(self, head: bytes, body: Sequence[Buffer]) -> Outcome:
        try:
            sock = self._socket = self._socket or self._connect()
            messages.send(sock, MessageKind.CALL, head, body)
            return messages.receive(sock, Connection.size_limit)
        except OSError:
            return None

    def abort(self) -> None:
        """Wakes its thread. The peer ends the call when it finds the connection gone."""
        self._aborted = True
        if self._handle:
            with contextlib.suppress(OSError):
                self._handle.shutdown(socket.SHUT_RDWR)

    def __del__(self) -> None:
        """Only now is no thread using the descriptor."""
        if self._handle:
            self._handle.close()

    def _connect(self) -> messages.Blocking:
        to = self._destination
        self._handle = handle = runtime().connect((to.host, to.port), CONNECT_WAIT)
        if self._aborted:
            raise ConnectionAbortedError
        if not to.distant:
            stop_pacing(handle)
        handle.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        handle.settimeout(None)
        sock: messages.Blocking = handle
        if tls := to.credentials.tls:
            sock = secured = TlsSocket(tls.calling(to.certified_as, bulk=True), handle)
            secured.shake_hands()
        messages.send(sock, MessageKind.GREETING, to.credentials.greeting(to.name))
        return sock


class Carriers:
    """Those to one process, and their threads."""

    def __init__(self, destination: Destination) -> None:
        self.threads = runtime().thread_pool(MOST_THREADS, "bulk")
        self._destination = destination
        self._idle: list[Carrier] = []

    def take(self) -> Carrier:
        self._idle = [carrier for carrier in self._idle if carrier.is_open()]
        return self._idle.pop() if self._idle else Carrier(self._destination)

    def give_back(self, carrier: Carrier) -> None:
        if not is_worn(carrier.carried):
            self._idle.append(carrier)

    def drop_idle(self) -> None:
        self._idle.clear()


class BulkChannel:
    """One addressee's use of the carriers. One that hangs does not take them all."""

    def __init__(self, carriers: Carriers) -> None:
        self._carriers = carriers
        self._turns = asyncio.Semaphore(CARRIERS)
        self._busy: set[Carrier] = set()
        self._closings = 0

    async def exchange(self, head: bytes, body: Sequence[Buffer]) -> Outcome:
        closings, threads = self._closings, self._carriers.threads
        async with self._turns:
            if closings != self._closings:
                return None
            self._busy.add(carrier := self._carriers.take())
            try:
                outcome = await asyncio.wrap_future(threads.submit(carrier.carry, head, body))
            except asyncio.CancelledError:
                carrier.abort()
                raise
            finally:
                self._busy.remove(carrier)
            if outcome:
                carrier.carried += sum(map(len, (head, *body, *outcome[1:])))
                self._carriers.give_back(carrier)
            return outcome

    def close(self) -> None:
        """Fails every call, running or waiting."""
        self._closings += 1
        for carrier in self._busy:
            carrier.abort()
