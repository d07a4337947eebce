"""TLS over a blocking socket, with many records to each system call."""

import socket
import ssl
from collections.abc import Callable
from typing import Any, TypeVar

from cubelake.model.answer import Buffer

T = TypeVar("T")
BATCH_BYTES = 256 << 10  # with its ciphertext, it stays in a core's own cache


class BatchedTls:
    """The client's end. An SSLSocket makes a system call for each record of 16 kB."""

    def __init__(self, sock: socket.socket, context: ssl.SSLContext, server_name: str) -> None:
        self._socket = sock
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname=server_name)
        self._complete(self._tls.do_handshake)

    def sendall(self, data: Buffer) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._complete(self._tls.write, rest[:BATCH_BYTES]) :]

    def recv_into(self, buffer: memoryview) -> int:
        data = self._complete(self._tls.read, min(len(buffer), BATCH_BYTES))
        buffer[: len(data)] = data
        return len(data)

    def _complete(self, operation: Callable[..., T], *arguments: Any) -> T:
        while True:
            try:
                result = operation(*arguments)
            except ssl.SSLWantReadError:
                self._flush()
                if not (received := self._socket.recv(BATCH_BYTES)):
                    raise ConnectionResetError from None
                self._incoming.write(received)
            else:
                self._flush()
                return result

    def _flush(self) -> None:
        if self._outgoing.pending:
            self._socket.sendall(self._outgoing.read())
