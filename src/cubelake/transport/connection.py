"""Framed messages over one socket."""

import asyncio
import socket
import threading  # noqa: TID251 (only for a buffer, which no call leaves in use)
from collections.abc import Sequence
from typing import cast

from cubelake.host import buffers
from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import PREFIX, MessageKind
from cubelake.transport.congestion import leaves_machine

Outcome = tuple[int, memoryview, memoryview] | None  # kind, head and body; None if it was lost
CONNECT_WAIT = 3.0
NO_CALL = 0xFFFFFFFF
TRAILER_DELAY = 0.015  # so that it leaves in a packet of its own
STAGING_BYTES = 1 << 16
WRITE_BUFFER_BYTES = 4 << 20
# A connection is replaced once it has carried this much. RFC 8446 allows one TLS key 389 GB.
KEY_BYTES = 32 << 30


def is_worn(carried: int) -> bool:
    """Whether a connection that has carried so many bytes is due for new keys."""
    return carried >= KEY_BYTES


def framed(kind: MessageKind, call_id: int, head: bytes) -> bytes:
    """A message without a body."""
    return PREFIX.pack(kind, call_id, len(head), 0) + head


class _Staging(threading.local):
    """Shared by an event loop's connections, so that an idle one holds next to nothing."""

    def __init__(self) -> None:
        self.buffer = memoryview(bytearray(STAGING_BYTES))


_staging = _Staging()


class Connection(asyncio.BufferedProtocol):
    """Small messages are cut from a staging buffer. A large one is read straight into its own."""

    size_limit = 1 << 32

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self.loop = asyncio.get_running_loop()
        self.leaves_machine = self.is_full = False
        self.received = self.sent = 0
        self._staging = _staging.buffer
        self._unfinished = b""  # the start of a prefix
        self._large: memoryview | None = None
        self._large_filled = 0
        self._large_prefix = (0, 0, 0)
        self._writable = asyncio.Event()

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.leaves_machine = leaves_machine(transport)
        self.transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self.resume_writing()

    def abort(self) -> None:
        if self.transport:
            self.transport.abort()

    def pause_writing(self) -> None:
        self.is_full = True
        self._writable.clear()

    def resume_writing(self) -> None:
        self.is_full = False
        self._writable.set()

    async def drain(self) -> None:
        while self.is_full:
            await self._writable.wait()

    def send(
        self,
        kind: MessageKind,
        call_id: int,
        head: bytes,
        body: Sequence[Buffer] = (),
        preface: bytes = b"",
    ) -> None:
        """`preface` is a `framed` message that shares its packet."""
        if self.transport and not self.transport.is_closing():
            size = sum(map(len, body))
            self.sent += len(head) + size
            prefix = PREFIX.pack(kind, call_id, len(head), size)
            self.transport.writelines([preface + prefix + head, *body])

    def trail(self) -> None:
        """TCP sees a loss by the packets after it. For the last one, it would wait for a timer."""
        self.loop.call_later(TRAILER_DELAY, self.send, MessageKind.TRAILER, NO_CALL, b"")

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._large is not None:
            return self._large[self._large_filled :]
        if not self._unfinished:
            return self._staging
        self._staging[: len(self._unfinished)] = self._unfinished
        return self._staging[len(self._unfinished) :]

    def buffer_updated(self, nbytes: int) -> None:
        self.received += nbytes
        if self._large is None:
            self._cut_staged(len(self._unfinished) + nbytes)
            return
        self._large_filled += nbytes
        if self._large_filled == len(self._large):
            message, self._large = self._large, None
            kind, call_id, head = self._large_prefix
            self.on_message(kind, call_id, message[:head], message[head:])

    def _cut_staged(self, staged: int) -> None:
        at, self._unfinished = 0, b""
        while staged - at >= PREFIX.size:
            kind, call_id, head, body = PREFIX.unpack_from(self._staging, at)
            if head + body > self.size_limit:
                self.abort()
                return
            start = at + PREFIX.size
            at = min(start + head + body, staged)
            if at - start < head + body:
                self._large = buffers.take(head + body, page_at=head)
                self._large[: at - start] = self._staging[start:at]
                self._large_filled, self._large_prefix = at - start, (kind, call_id, head)
                break
            message = memoryview(self._staging[start:at].tobytes())
            self.on_message(kind, call_id, message[:head], message[head:])
        if at < staged:
            self._unfinished = bytes(self._staging[at:staged])
