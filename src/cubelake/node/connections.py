"""A node's kept connections to the site's other nodes, which all its disks share."""

import contextlib
from collections.abc import Iterator
from typing import Literal

from cubelake.errors import Unavailable
from cubelake.node.calls import SourceNode, all_disks_of
from cubelake.runtime import runtime
from cubelake.transport import Callee, Credentials, Member, Peer
from cubelake.transport.connection import CONNECT_WAIT

# These are apart, so that nothing small waits behind the rest, and a late read fails no seal.
Purpose = Literal["small", "bulk", "deposits", "shards"]
Key = tuple[str, str, int, Purpose]  # It begins with the addressee, host and port.


class Connections:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._peers: dict[Key, Peer] = {}
        self._members: dict[tuple[str, Peer], Member] = {}
        self._incarnations: dict[Callee, int] = {}

    def to(self, source: SourceNode, purpose: Purpose) -> Callee:
        if not source.node:
            return self._peer((source.name, source.host, source.port, purpose))
        key = (
            source.name,
            self._peer((all_disks_of(source.node), source.host, source.port, purpose)),
        )
        if key not in self._members:
            self._members[key] = Member(*key)
        return self._members[key]

    def to_process(self, source: SourceNode, incarnation: int) -> Callee:
        """On no connection from before that start, which a power cut would have left open."""
        callee = self.to(source, "deposits")
        if self._incarnations.get(callee) != incarnation:
            self._incarnations[callee] = incarnation
            callee.close()
            callee.peer.drop_idle()
        return callee

    def _peer(self, key: Key) -> Peer:
        if key not in self._peers:
            self._peers[key] = Peer(*key[:3], self._credentials)
        return self._peers[key]


@contextlib.contextmanager
def closing_on_failure(callee: Callee) -> Iterator[None]:
    """Around a call. Its machine may have gone without a word, unless another disk there spoke."""
    began, received = runtime().monotonic(), callee.peer.received
    try:
        yield
    except Unavailable:
        callee.close()
        if callee.peer.received == received and runtime().monotonic() - began > CONNECT_WAIT:
            callee.peer.close()
        raise
