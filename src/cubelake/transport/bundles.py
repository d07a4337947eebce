"""The calls of one request or step to a node travel as one message, and so do their replies.

Each call can still fail or be cancelled alone. A reply waits for the others only so long, so that
the caller learns which disk is slow, and can go round just that one.
"""

from collections.abc import Hashable, Iterator, Sequence
from contextvars import ContextVar
from typing import NamedTuple

import msgspec

from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import MessageKind
from cubelake.runtime import runtime
from cubelake.transport.connection import Connection

MOST_HELD_BYTES = 1 << 20  # More is sent at once, so that it travels while the rest is read.
# Whether the present call came in a message that has been counted for another.
is_bundled = ContextVar("is_bundled", default=False)


class Bundling(NamedTuple):
    """Calls with the same `key` are bundled, if they begin in one turn of the event loop."""

    key: Hashable
    hold: float  # seconds from the call, until which its reply may wait for the others


class Bundle(msgspec.Struct, array_like=True):
    hold: float
    calls: dict[int, tuple[bytes, int]]  # by id, each with the size of its part of the body


class BundledReply(msgspec.Struct, array_like=True):
    call_id: int
    kind: int
    value: bytes
    size: int  # of its part of the body
    held: float  # seconds


decode_bundle = msgspec.msgpack.Decoder(Bundle).decode
_decode_replies = msgspec.msgpack.Decoder(list[BundledReply]).decode


def split_replies(head: memoryview, body: memoryview) -> Iterator[tuple[BundledReply, memoryview]]:
    at = 0
    for reply in _decode_replies(head):
        yield reply, body[at : at + reply.size]
        at += reply.size


class HeldReplies:
    """Those to one bundle that have not been sent."""

    def __init__(self, connection: Connection, bundle: Bundle) -> None:
        self._connection, self._running = connection, set(bundle.calls)
        self._replies: list[tuple[float, BundledReply]] = []  # each with when it was ready
        self._body: list[Buffer] = []
        self._bytes, self._is_due = 0, False
        self._timer = connection.loop.call_later(bundle.hold, self._stop_holding)

    def add(self, call_id: int, kind: MessageKind, value: bytes, body: Sequence[Buffer]) -> None:
        size, now = sum(map(len, body)), runtime().monotonic()
        self._replies.append((now, BundledReply(call_id, kind, value, size, 0.0)))
        self._body += body
        self._bytes += size
        if self._is_due or kind != MessageKind.REPLY or self._bytes > MOST_HELD_BYTES:
            self._send()
        self.end(call_id)

    def end(self, call_id: int) -> None:
        """That call has been answered, or cancelled."""
        self._running.discard(call_id)
        if not self._running:
            self._timer.cancel()
            self._send()

    def _stop_holding(self) -> None:
        self._is_due = True
        self._send()

    def _send(self) -> None:
        if self._replies:
            now = runtime().monotonic()
            for ready, reply in self._replies:
                reply.held = now - ready
            head = msgspec.msgpack.encode([reply for _, reply in self._replies])
            self._connection.send(MessageKind.REPLIES, 0, head, self._body)
            self._replies, self._body, self._bytes = [], [], 0
