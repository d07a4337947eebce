"""TLS between a protocol and its socket.

The event loop encrypts and decrypts short messages itself, which is quicker than waking a thread.
A long one goes to a thread, which needs no GIL. It hands the socket back after a short **shift**,
so a slow peer keeps no thread, and progress shows. See journal/bytes-off-the-loop.md.
"""

import asyncio
import contextvars
import os
import threading  # noqa: TID251 (the simulator has no TLS)
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast
from weakref import WeakKeyDictionary

from cubelake.model.arrays import Buffer
from cubelake.runtime import runtime
from cubelake.runtime.workers import Workers
from cubelake.security.sessions import Session, Tls
from cubelake.transport.connection import is_worn

T = TypeVar("T")
RECORD_BYTES = 16 << 10
SLICE_BYTES = 256 << 10  # the most that the loop reads or writes for a connection at a time
SHIFT = 0.1  # seconds
MOST_THREADS = 1024  # One starts only when none is idle.
PEER_WAIT = 30.0  # for the handshake, and for room for more of what is left at the close
ANSWER_BYTES = 64 << 10  # to a peer's changes of keys, of which a sound one makes a few
Factory = Callable[[], asyncio.BaseProtocol]


class HandshakeRefused(ConnectionError):
    """The peer answers, but TLS cannot be set up with it."""


class _Scratch(threading.local):
    """Shared by an event loop's connections, since each read is used up at once."""

    def __init__(self) -> None:
        self.records = memoryview(bytearray(SLICE_BYTES))
        self.first_record = self.records[: RECORD_BYTES + 64]
        self.plain = memoryview(bytearray(SLICE_BYTES + 2 * RECORD_BYTES))


class _Descriptor:
    """A socket's second, for threads, since the loop may close the first at any time."""

    fd = -1

    def __init__(self, transport: asyncio.Transport) -> None:
        self.fd = os.dup(transport.get_extra_info("socket").fileno())

    def __del__(self) -> None:
        if self.fd >= 0:
            os.close(self.fd)


_scratch = _Scratch()
_workers = WeakKeyDictionary[asyncio.AbstractEventLoop, Workers]()


def behind(tls: Tls | None, protocol: Factory, *, mutual: bool) -> Factory:
    """For a listener."""
    return (lambda: Encrypted(tls.answering(mutual=mutual), protocol())) if tls else protocol


class Encrypted(asyncio.BufferedProtocol, asyncio.Transport):
    """The socket's protocol, and the transport of `protocol` once the handshake is done."""

    def __init__(self, session: Session, protocol: asyncio.BaseProtocol) -> None:
        self._session, self._protocol = session, protocol
        self._buffered = isinstance(protocol, asyncio.BufferedProtocol)
        self._records, self._plain = _scratch.records, _scratch.plain
        self._loop = asyncio.get_running_loop()
        self._context = contextvars.copy_context()
        self._settled = asyncio.Event()  # The handshake is done, or has failed.
        self._refusal: str | None = None
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes, self._high_water = 0, SLICE_BYTES
        self._carried = 0  # bytes, both ways
        self._read_unanswered = self._answered = 0  # bytes
        self._refused = 0  # bytes, by the socket at the end of the last shift
        self._spare: _Descriptor | None = None
        self._reading = True
        self._is_sending = self._is_receiving = False  # on a thread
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
        self._closing, self._spare = True, None
        self._unsent.clear()
        protocol, self._protocol = self._protocol, asyncio.Protocol()  # leaves no cycle
        if self._shaken:
            protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._records

    def buffer_updated(self, nbytes: int) -> None:
        self._carried += nbytes
        if not self._shaken:
            return self._shake_hands(self._records[:nbytes])
        is_full, rest = nbytes == len(self._records), self._deliver(self._records[:nbytes])
        self._read_unanswered += nbytes
        if self._read_unanswered >= SLICE_BYTES:
            self._answer_key_changes()
        if rest:
            self._receive_on_thread(rest)
        elif is_full and not self._socket.is_closing():
            # The loop would read 8 MB from each socket in a turn, and a point needs a dozen turns.
            self._records = _scratch.records
            self._socket.pause_reading()
            self._loop.call_soon(self._read_on)

    def eof_received(self) -> bool:
        self.close()
        return self._shaken

    def pause_writing(self) -> None:
        self._socket_full = True

    def resume_writing(self) -> None:
        self._socket_full = False
        if not self._socket.is_closing():
            self._socket.set_write_buffer_limits()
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
        return self._socket.get_write_buffer_size() or self._refused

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

    def leave(self) -> None:
        """Closes the loop's descriptor but not the session, which another goes on with."""
        self._closing = True
        self._session.keep_buffers()
        self._socket.close()

    def abort(self) -> None:
        self._closing = True
        self._socket.abort()

    def _limit_wait(self) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(PEER_WAIT, self.abort)

    def _read_on(self) -> None:
        if self._reading and not (self._is_receiving or self._socket.is_closing()):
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

    def _deliver(self, records: Buffer) -> memoryview | None:
        """Gives the room for the rest of a message, if that is worth a thread."""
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
            elif self._buffered and len(room) - count > SLICE_BYTES:
                return cast(memoryview, room[count:])
            elif count < len(room):
                break
            records = b""
        return None

    def _receive_on_thread(self, room: memoryview) -> None:
        if not self.is_closing():
            self._is_receiving = True
            self._records = _scratch.first_record  # The next message is likely to be long too.
            self._socket.pause_reading()
            self._start_shift(self._session.receive, room, self._end_receiving)

    def _end_receiving(self, outcome: tuple[int, bool] | None) -> None:
        (count, ended), self._is_receiving = outcome or (0, True), False
        self._carried += count
        if count and not self._closing:
            cast(asyncio.BufferedProtocol, self._protocol).buffer_updated(count)
        if ended or self._closing:
            return self.close()
        self._deliver(b"")
        self._answer_key_changes()
        self._read_on()

    def _answer_key_changes(self) -> None:
        """The session keeps its answers until something is written, which may be never."""
        if self._is_sending:
            return
        self._read_unanswered, answers = 0, self._session.outgoing()
        self._answered += len(answers)
        if self._answered >= ANSWER_BYTES:
            self.abort()
        elif answers and not self._socket.is_closing():
            self._socket.write(answers)

    def _send(self) -> None:
        if self._socket.is_closing():
            return
        if self._unsent and not (self._socket_full or self._is_sending):
            self._send_some()
        if self._closing and not (self._unsent or self._is_receiving or self._socket.is_closing()):
            self._socket.write(self._session.farewell())
            self._socket.close()
        elif self._protocol_paused and self._unsent_bytes <= self._high_water // 4:
            self._protocol_paused = False
            self._protocol.resume_writing()
        elif not self._protocol_paused and self._unsent_bytes > self._high_water:
            self._protocol_paused = True
            self._protocol.pause_writing()

    def _send_some(self) -> None:
        if self._unsent_bytes <= SLICE_BYTES:
            plain = b"".join(self._unsent)
            self._forget_sent(len(plain))
            self._refused = 0
            self._encrypt(plain)
            return
        if self._socket.get_write_buffer_size():  # That goes first. It resumes once it is empty.
            self._socket.set_write_buffer_limits(0)
        else:
            self._is_sending = True
            self._start_shift(self._session.send, tuple(self._unsent), self._end_sending)

    def _end_sending(self, outcome: tuple[int, bytes] | None) -> None:
        self._is_sending = False
        if not outcome or self._socket.is_closing():
            return self.abort()
        count, refused = outcome
        self._forget_sent(count)
        self._carried += count
        self._refused = len(refused) if self._unsent else 0
        self._socket.write(refused + self._session.outgoing())
        if self._closing:
            self._limit_wait()
        self._send()

    def _forget_sent(self, count: int) -> None:
        self._unsent_bytes -= count
        while count:
            if len(part := self._unsent.popleft()) > count:
                self._unsent.appendleft(part[count:])
            count -= min(len(part), count)

    def _encrypt(self, plain: Buffer) -> None:
        self._carried += len(plain)
        try:
            self._socket.write(self._session.encrypt(plain))
        except ConnectionError:
            self.abort()

    def _start_shift(
        self, move: Callable[[int, Any, float], T], bytes_: object, end: Callable[[T | None], None]
    ) -> None:
        def then(outcome: Any, error: object) -> None:
            try:
                self._context.run(end, outcome)
            except BaseException:
                self.abort()
                raise

        if self._loop not in _workers:
            _workers[self._loop] = runtime().workers(MOST_THREADS, "tls")
        try:
            if not self._spare:
                self._spare = _Descriptor(self._socket)
                self._session.keep_buffers()
            own = self._spare
            _workers[self._loop].start(lambda: move(own.fd, bytes_, SHIFT), then)
        except (OSError, RuntimeError):  # No descriptor or thread is to be had.
            self.abort()
