"""Bounds the connections that have shown no token, so that they cannot use up a gateway's."""

import asyncio
import resource
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple, cast

MOST_CONNECTIONS = 4096
LONGEST_WAIT = 60.0  # seconds
Factory = Callable[[], asyncio.BaseProtocol]


class _Waiting(NamedTuple):
    host: str
    transport: asyncio.Transport
    timer: asyncio.TimerHandle


class AnonymousConnections:
    def __init__(self) -> None:
        self._most = min(MOST_CONNECTIONS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._waiting: dict[asyncio.BaseProtocol, _Waiting] = {}  # the oldest first

    def watching(self, factory: Factory) -> Factory:
        return lambda: _HandOver(factory(), self._add)

    def admit(self, protocol: asyncio.BaseProtocol) -> None:
        """Lets the connection stay whose socket has that protocol."""
        if waiting := self._waiting.pop(protocol, None):
            waiting.timer.cancel()

    def _add(self, protocol: asyncio.BaseProtocol, transport: asyncio.Transport) -> None:
        host, *_ = transport.get_extra_info("peername") or [""]
        timer = asyncio.get_running_loop().call_later(LONGEST_WAIT, self._end, protocol)
        self._waiting[protocol] = _Waiting(host, transport, timer)
        if len(self._waiting) > self._most:
            self._make_room()

    def _end(self, protocol: asyncio.BaseProtocol) -> None:
        if waiting := self._waiting.pop(protocol, None):
            waiting.timer.cancel()
            waiting.transport.abort()

    def _make_room(self) -> None:
        """Ends a quarter: those that are closing, then the oldest of the hosts with the most."""
        newer, ranks = Counter[str](), dict[asyncio.BaseProtocol, tuple[bool, int, int]]()
        for protocol, (host, transport, _) in reversed(self._waiting.items()):
            newer[host] += not transport.is_closing()
            ranks[protocol] = transport.is_closing(), newer[host], len(ranks)
        for protocol in sorted(ranks, key=ranks.__getitem__)[self._most * 3 // 4 :]:
            self._end(protocol)


class _HandOver(asyncio.Protocol):
    """Sees a connection before any handshake, and then leaves it to its real protocol."""

    def __init__(
        self,
        protocol: asyncio.BaseProtocol,
        note: Callable[[asyncio.BaseProtocol, asyncio.Transport], None],
    ) -> None:
        self._protocol, self._note = protocol, note

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.set_protocol(self._protocol)
        self._protocol.connection_made(transport)
        self._note(self._protocol, cast(asyncio.Transport, transport))
