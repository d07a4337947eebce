"""Bounds the connections that have shown no token, so that they cannot use up a gateway's."""

import asyncio
import resource
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple, cast

MOST_CONNECTIONS = 4096
LONGEST_WAIT = 60.0  # seconds
Peer = tuple[str, int]
Factory = Callable[[], asyncio.BaseProtocol]


class _Waiting(NamedTuple):
    transport: asyncio.Transport
    timer: asyncio.TimerHandle


class AnonymousConnections:
    def __init__(self) -> None:
        self._most = min(MOST_CONNECTIONS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._waiting: dict[Peer, _Waiting] = {}  # the oldest first

    def watching(self, factory: Factory) -> Factory:
        return lambda: _HandOver(factory(), self._add)

    def admit(self, peer: Peer) -> None:
        """Lets that connection stay."""
        if waiting := self._waiting.pop(peer, None):
            waiting.timer.cancel()

    def _add(self, transport: asyncio.Transport) -> None:
        if not (peer := transport.get_extra_info("peername")):
            return transport.abort()
        self._end(peer)  # An earlier connection may have had that port.
        timer = asyncio.get_running_loop().call_later(LONGEST_WAIT, self._end, peer)
        self._waiting[peer] = _Waiting(transport, timer)
        if len(self._waiting) > self._most:
            self._make_room()

    def _end(self, peer: Peer) -> None:
        if waiting := self._waiting.pop(peer, None):
            waiting.timer.cancel()
            waiting.transport.abort()

    def _make_room(self) -> None:
        """Ends a quarter: those that are closing, then the oldest of the hosts with the most."""
        newer, ranks = Counter[str](), dict[Peer, tuple[bool, int, int]]()
        for peer, waiting in reversed(self._waiting.items()):
            is_closing = waiting.transport.is_closing()
            newer[peer[0]] += not is_closing
            ranks[peer] = is_closing, newer[peer[0]], len(ranks)
        for peer in sorted(ranks, key=ranks.__getitem__)[self._most * 3 // 4 :]:
            self._end(peer)


class _HandOver(asyncio.Protocol):
    """Sees a connection before any handshake, and then leaves it to its real protocol."""

    def __init__(
        self, protocol: asyncio.BaseProtocol, note: Callable[[asyncio.Transport], None]
    ) -> None:
        self._protocol, self._note = protocol, note

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.set_protocol(self._protocol)
        self._protocol.connection_made(transport)
        self._note(cast(asyncio.Transport, transport))
