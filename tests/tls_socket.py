"""A session of the servers' TLS over a blocking socket, with which a test plays one end."""

import math
import socket

from cubelake.model.arrays import Buffer
from cubelake.security.sessions import Session

HANDSHAKE_BYTES = 1 << 16
ANSWER_EVERY = 0.1  # seconds


class TlsSocket:
    """Over a blocking socket, which its owner closes. For one thread at a time."""

    def __init__(self, session: Session, sock: socket.socket) -> None:
        self._session, self._socket, self.setsockopt = session, sock, sock.setsockopt
        session.keep_buffers()

    def shake_hands(self) -> None:
        received = b""
        while not self._advance_handshake(received):
            if not (received := self._socket.recv(HANDSHAKE_BYTES)):
                raise ConnectionResetError

    def sendall(self, data: Buffer) -> None:
        if self._session.send(self._socket.fileno(), (data,), math.inf)[1]:
            raise ConnectionResetError

    def recv_into(self, room: memoryview) -> int:
        """Fills it."""
        rest = room
        while rest:
            count, ended = self._session.receive(self._socket.fileno(), rest, ANSWER_EVERY)
            if ended:
                raise ConnectionResetError
            if answers := self._session.outgoing():
                self._socket.sendall(answers)
            rest = rest[count:]
        return len(room)

    def _advance_handshake(self, received: bytes) -> bool:
        try:
            return self._session.shake_hands(received)
        finally:
            if reply := self._session.outgoing():
                self._socket.sendall(reply)
