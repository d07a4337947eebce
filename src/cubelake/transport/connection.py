"""Framed messages over one socket."""

import asyncio
import contextlib
import socket
from collections import deque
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
SLICE_BYTES = 256 << 10  # of a large message, sent or received in one turn of the event loop
BATCH_FROM = (
    1 << 20
)  # A point needs a dozen turns, and each would decrypt every batch that had come.


class Connection(asyncio.BufferedProtocol):
    """Small messages are cut from a staging buffer. A large one is read straight into its own."""

    size_limit = 1 << 32

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self.leaves_machine = False
        self.received = 0
        self._staging = memoryview(bytearray(STAGING_BYTES))
        self._staged = 0
        self._large: memoryview | None = None
        self._large_filled = 0
        self._large_prefix = (0, 0, 0)
        self._received_in_turn = 0
        self._unsent: deque[Buffer] = deque()
        self._slicer: asyncio.Task[None] | None = None
        self._writable = asyncio.Event()
        self._writable.set()

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.leaves_machine = leaves_machine(transport)
        self.transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self._writable.set()

    def abort(self) -> None:
        if self.transport:
            self.transport.abort()

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    @property
    def is_full(self) -> bool:
        return bool(self._slicer) or not self._writable.is_set()

    async def drain(self) -> None:
        while self.is_full:
            await (asyncio.shield(self._slicer) if self._slicer else self._writable.wait())

    def send(
        self, kind: MessageKind, call_id: int, head: bytes, body: Sequence[Buffer] = ()
    ) -> None:
        size = sum(map(len, body))
        parts = [PREFIX.pack(kind, call_id, len(head), size) + head, *body]
        if self._slicer or (size > WRITE_BUFFER_BYTES and self._is_encrypted()):
            self._unsent += parts
            self._slicer = self._slicer or asyncio.create_task(self._send_in_slices())
        else:
            self._write(parts)

    def trail(self) -> None:
        """TCP sees a loss by the packets after it. For the last one, it would wait for a timer."""
        asyncio.get_running_loop().call_later(
            TRAILER_DELAY, self.send, MessageKind.TRAILER, NO_CALL, b""
        )

    def _is_encrypted(self) -> bool:
        return bool(self.transport and self.transport.get_extra_info("ssl_object"))

    async def _send_in_slices(self) -> None:
        """Encrypting a 100 MB field in one go would hold the event loop for 0.3 s."""
        while self._unsent and self.transport:
            part = memoryview(self._unsent.popleft())
            if len(part) > SLICE_BYTES:
                self._unsent.appendleft(part[SLICE_BYTES:])
            self._write([part[:SLICE_BYTES]])
            await asyncio.sleep(0)
            await self._writable.wait()
        self._unsent.clear()
        self._slicer = None

    def _write(self, parts: Sequence[Buffer]) -> None:
        if self.transport and not self.transport.is_closing():
            # Under TLS, uvloop raises if the socket has closed and it has yet to tell us.
            with contextlib.suppress(RuntimeError):
                self.transport.writelines(parts)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._large is not None:
            return self._large[self._large_filled :]
        return self._staging[self._staged :]

    def buffer_updated(self, nbytes: int) -> None:
        self.received += nbytes
        if self._large is None:
            self._staged += nbytes
            self._cut_staged()
            return
        self._large_filled += nbytes
        if self._large_filled < len(self._large):
            if len(self._large) > (BATCH_FROM if self._is_encrypted() else WRITE_BUFFER_BYTES):
                self._give_way(nbytes)
        else:
            message, self._large = self._large, None
            kind, call_id, head = self._large_prefix
            self.on_message(kind, call_id, message[:head], message[head:])

    def _give_way(self, received: int) -> None:
        """Left alone, the event loop reads 8 MB from each socket before it does anything else."""
        self._received_in_turn += received
        if self._received_in_turn >= SLICE_BYTES and self.transport:
            self._received_in_turn = 0
            self.transport.pause_reading()
            asyncio.get_running_loop().call_soon(self._read_on)

    def _read_on(self) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.resume_reading()

    def _cut_staged(self) -> None:
        at = 0
        while self._staged - at >= PREFIX.size:
            kind, call_id, head, body = PREFIX.unpack_from(self._staging, at)
            if head + body > self.size_limit:
                self._staged = 0
                self.abort()
                return
            start = at + PREFIX.size
            at = min(start + head + body, self._staged)
            if at - start < head + body:
                self._large = buffers.take(head + body, page_at=head)
                self._large[: at - start] = self._staging[start:at]
                self._large_filled, self._large_prefix = at - start, (kind, call_id, head)
                break
            message = memoryview(bytes(self._staging[start:at]))
            self.on_message(kind, call_id, message[:head], message[head:])
        self._staging[: self._staged - at] = self._staging[at : self._staged]
        self._staged -= at
