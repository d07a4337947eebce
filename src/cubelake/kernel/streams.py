"""Lets the kernel send a reply's first tiles as it cuts them, while they are still in the cache."""

from typing import NamedTuple

from cubelake.kernel import _native


class Streamed(NamedTuple):
    spans: bytes  # of the rows in its pieces
    unsent: bytes  # TLS records that the socket had no room for. They must be sent next.


class Stream:
    """It never waits for the socket. What that has no room for stays in the last tile."""

    def __init__(self, session: bytearray, fd: int, kind: int) -> None:
        """Each piece is a message of that `kind`. The caller keeps the other two open."""
        self.handle = _native.open_stream(session, fd, kind)

    def close(self) -> Streamed:
        """From any thread, and again at will. Raises ConnectionError if a piece was spoilt."""
        return Streamed(*_native.close_stream(self.handle))
