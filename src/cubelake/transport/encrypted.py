"""TLS between a protocol and its socket, on the event loop.

It encrypts a slice at a time, when the socket can take it. So each byte is still in the
processor's cache when it is sent, and what waits for a slow reader is not copied.
"""

import asyncio
import threading  # noqa: TID251 (the simulator has no TLS)
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, cast
from weakref import WeakKeyDictionary

from cubelake.model.arrays import Buffer
from cubelake.security.sessions import Session, Tls
from cubelake.transport.connection import is_worn
from cubelake.transport.slices import SLICE_BYTES, Senders, SharedSlices

RECORD_BYTES = 16 << 10
PEER_WAIT = 30.0  # for the handshake, and for room for each slice that is left at the close
ANSWER_BYTES = 64 << 10  # to a peer's changes of keys, of which a sound one makes a few
Factory = Callable[[], asyncio.BaseProtocol]


class HandshakeRefused(ConnectionError):
    """The peer answers, but TLS cannot be set up with it."""


class _Scratch(threading.local):
    """Shared by an event loop's connections, since each read is used up at once."""

    def __init__(self) -> None:
        self.records = memoryview(bytearray(SLICE_BYTES))
        self.plain = memoryview(bytearray(SLICE_BYTES + 2 * RECORD_BYTES))


_scratch = _Scratch()
_senders = WeakKeyDictionary[asyncio.AbstractEventLoop, Senders]()


def behind(tls: Tls | None, protocol: Factory, *, mutual: bool) -> Factory:
    """For a listener."""
    return (lambda: Encrypted(tls.answering(mutual=mutual), protocol())) if tls else protocol


class Encrypted(asyncio.BufferedProtocol, asyncio.Transport):
    """The socket's protocol, and the transport of `protocol` once the handshake is done."""

    def __init__(
        self, session: Session, protocol: asyncio.BaseProtocol, shared: SharedSlices | None = None
    ) -> None:
        """It reads one slice in each turn of the event loop, or else its part of the `shared`."""
        self._session, self._protocol = session, protocol
        self._buffered = isinstance(protocol, asyncio.BufferedProtocol)
        self._records, self._plain = _scratch.records, _scratch.plain
        self._loop = asyncio.get_running_loop()
        self._in_turn = shared.call_in_turn if shared else self._loop.call_soon
        self._senders = _senders.setdefault(self._loop, Senders())
        self._settled = asyncio.Event()  # The handshake is done, or has failed.
        self._refusal: str | None = None
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes, self._high_water = 0, SLICE_BYTES
        self._carried = 0  # bytes, both ways
        self._read_unanswered = self._answered = 0  # bytes
        self._reading, self._send_due = True, False
        self._shaken = self._closing = self._socket_full = self._protocol_paused = False

    @property
    def is_worn(self) -> bool:
        return is_worn(self._carried)

    async def shaken(self) -> None:
        """Raises ConnectionError if the handshake fails."""
        try:
            await self._settled.wait()
        finally:
            if not self._shaken:
                self.abort()
        if self._refusal:
            raise HandshakeRefused(self._refusal)
        if not self._shaken:
            raise ConnectionError("the TLS handshake failed")

    # As the socket's protocol

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._timer = self._loop.call_later(PEER_WAIT, self.abort)
        self._shake_hands(b"")

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._settled.set()
        self._closing = True
        self._unsent.clear()
        protocol, self._protocol = self._protocol, asyncio.Protocol()  # leaves no cycle
        if self._shaken:
            protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._records

    def buffer_updated(self, nbytes: int) -> None:
        self._carried += nbytes
        if self._shaken:
            self._deliver(self._records[:nbytes])
            self._read_unanswered += nbytes
            if self._read_unanswered >= SLICE_BYTES:
                self._answer_key_changes()
            self._senders.note_read(nbytes)
        else:
            self._shake_hands(self._records[:nbytes])
        # The loop would read 8 MB from each socket in one turn, and a point needs a dozen turns.
        if nbytes == SLICE_BYTES and not self._socket.is_closing():
            self._socket.pause_reading()
            self._in_turn(self._read_on)

    def eof_received(self) -> bool:
        self.close()
        return self._shaken

    def pause_writing(self) -> None:
        self._socket_full = True

    def resume_writing(self) -> None:
        self._socket_full = False
        if self._closing:
            self._limit_wait()
        self._send()

    # As the protocol's transport

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._session if name == "sslcontext" else self._socket.get_extra_info(name, default)

    def pause_reading(self) -> None:
        self._reading = False
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._reading = True
        self._read_on()

    def get_write_buffer_size(self) -> int:
        """Only what the socket has refused, which shows that the reader is behind."""
        return self._socket.get_write_buffer_size()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._high_water = SLICE_BYTES if high is None else high

    def write(self, data: Buffer) -> None:
        self.writelines([data])

    def writelines(self, parts: Sequence[Buffer]) -> None:  # type: ignore[override]
        if self._closing or self._socket.is_closing():
            return
        if not (self._unsent or self._socket_full) and sum(map(len, parts)) <= SLICE_BYTES:
            self._encrypt(b"".join(parts))
        else:
            for part in filter(len, parts):
                self._unsent.append(view := memoryview(part).cast("B"))
                self._unsent_bytes += len(view)
            self._send()

    def is_closing(self) -> bool:
        return self._closing or self._socket.is_closing()

    def close(self) -> None:
        """Once all that was written is sent, or the peer has stopped reading."""
        if not self._closing:
            self._limit_wait()
        self._closing = True
        self._send()

    def abort(self) -> None:
        self._closing = True
        self._socket.abort()

    def _limit_wait(self) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(PEER_WAIT, self.abort)

    def _read_on(self) -> None:
        if self._reading and not self._socket.is_closing():
            self._socket.resume_reading()

    def _shake_hands(self, received: Buffer) -> None:
        try:
            self._shaken = self._session.shake_hands(received)
        except ConnectionError as error:
            self._closing, self._refusal = True, str(error)
        self._socket.write(self._session.outgoing())  # After a failure, it says why.
        if self._closing:
            self._socket.close()
        elif self._shaken:
            self._timer.cancel()
            self._settled.set()
            self._protocol.connection_made(self)
            self._deliver(b"")

    def _deliver(self, records: Buffer) -> None:
        protocol: Any = self._protocol
        while not self._closing:
            room = protocol.get_buffer(-1) if self._buffered else self._plain
            count, ended = self._session.decrypt(records, room)
            if count and self._buffered:
                protocol.buffer_updated(count)
            elif count:
                protocol.data_received(bytes(room[:count]))
            if ended:
                self.close()
            if count < len(room):
                return
            records = b""

    def _answer_key_changes(self) -> None:
        """The session keeps its answers until something is written, which may be never."""
        self._read_unanswered, answers = 0, self._session.outgoing()
        self._answered += len(answers)
        if self._answered >= ANSWER_BYTES:
            self.abort()
        elif answers and not self._socket.is_closing():
            self._socket.write(answers)

    def _send(self) -> None:
        """One slice a turn."""
        if self._socket.is_closing():
            return
        if self._unsent and not (self._socket_full or self._send_due):
            self._encrypt(self._next_slice())
            if self._unsent:
                self._send_due = True
                self._senders.call_soon(self._send_on)
        if self._closing and not self._unsent and not self._socket.is_closing():
            self._socket.write(self._session.farewell())
            self._socket.close()
        elif self._protocol_paused and self._unsent_bytes <= self._high_water // 4:
            self._protocol_paused = False
            self._protocol.resume_writing()
        elif not self._protocol_paused and self._unsent_bytes > self._high_water:
            self._protocol_paused = True
            self._protocol.pause_writing()

    def _send_on(self) -> None:
        self._send_due = False
        self._send()

    def _encrypt(self, plain: Buffer) -> None:
        self._carried += len(plain)
        try:
            self._socket.write(self._session.encrypt(plain))
        except ConnectionError:
            self.abort()

    def _next_slice(self) -> Buffer:
        parts, room = [], SLICE_BYTES
        while self._unsent and room:
            part = self._unsent.popleft()
            if len(part) > room:
                self._unsent.appendleft(part[room:])
                part = part[:room]
            parts.append(part)
            room -= len(part)
        self._unsent_bytes -= SLICE_BYTES - room
        return parts[0] if len(parts) == 1 else b"".join(parts)
