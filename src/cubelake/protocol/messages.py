"""The messages that calls between processes are made of, and how a client exchanges them."""

import socket
import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple, Protocol

from cubelake.host import buffers
from cubelake.model.arrays import Buffer

PREFIX = struct.Struct("<BIIQ")  # kind, call id, bytes of head, bytes of body
FOR_A_CREW = b"c"  # A greeting with this body has its connection passed on: see crew_server.py.


class MessageKind(IntEnum):
    GREETING = 0
    CALL = 1
    REPLY = 2
    PROBLEM = 3
    CANCEL = 4
    # Bytes that only open a connection's window. A caller's asks for them: its call id is the
    # bytes of the window that it wants, and its head names the connection.
    FILLER = 5
    TRAILER = 6
    SPREAD = 7  # before a call: the names of connections over which its reply may come in parts
    PART = 8
    BUNDLE = 9  # of calls. For these two, see transport/bundles.py.
    REPLIES = 10
    SECTION = 12  # of a long reply that comes over several connections


class Message(NamedTuple):
    kind: int
    head: memoryview
    body: memoryview


class Blocking(Protocol):
    """A socket, or a TLS connection that acts as one."""

    def sendall(self, data: Any, /) -> None: ...
    def recv_into(self, buffer: Any, /) -> int: ...
    def setsockopt(self, level: int, option: int, value: int, /) -> None: ...


def send(sock: Blocking, kind: MessageKind, head: bytes, body: Sequence[Buffer] = ()) -> None:
    _cork(sock, True)
    for part in (PREFIX.pack(kind, 0, len(head), sum(map(len, body))) + head, *body):
        sock.sendall(part)
    _cork(sock, False)


def receive(sock: Blocking, size_limit: int) -> Message:
    """A large body starts a page of memory. Raises OSError."""
    kind, _, head, body = PREFIX.unpack(_fill(sock, memoryview(bytearray(PREFIX.size))))
    if head + body > size_limit:
        raise ConnectionAbortedError("the message is too large")
    whole = _fill(sock, buffers.take(head + body, page_at=head))
    return Message(kind, whole[:head], whole[head:])


def _fill(sock: Blocking, whole: memoryview) -> memoryview:
    rest = whole
    while rest:
        if not (count := sock.recv_into(rest)):
            raise ConnectionResetError
        rest = rest[count:]
    return whole


def _cork(sock: Blocking, corked: bool) -> None:
    """TLS writes 16 kB at a time, and each would be a packet of its own."""
    if hasattr(socket, "TCP_CORK"):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, corked)
