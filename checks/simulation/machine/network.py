"""TCP as its users see it: bytes in order, a window, delays, silence and resets."""

import contextlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from checks.simulation.machine.scheduler import Process, current, world

HOST = "127.0.0.1"
DISTANT_HOST = "192.0.2.1"  # what a server takes the address of another site's to be
WINDOW = 256 << 10  # bytes that may be sent and not yet read
LOCAL_DELAY = 1e-4
RETRANSMIT = 0.2  # the wait after a first loss, which doubles with each further one
LONGEST_RETRANSMIT = 3.2
PROBE_PAUSE = 3.0  # between the keepalive probes that find a peer gone with its power

Packet = bytes | type[EOFError] | type[ConnectionResetError]


@dataclass
class Path:
    """One direction between two sites."""

    delay: float = 0.03
    loss: float = 0.0
    cut: bool = False


class Network:
    def __init__(self) -> None:
        self.listeners: dict[int, tuple[Process, Callable[[End], None]]] = {}
        self.without_power: set[int] = set()  # ports that answer nothing, not even a refusal
        self._paths: dict[tuple[str, str], Path] = defaultdict(Path)
        self._owners: dict[int, Process] = {}  # who last listened at each port
        self._losses: dict[tuple[str, int], float] = {}  # by the caller's name and the port

    def path(self, source: str, target: str) -> Path:
        return self._paths[source, target]

    def listen(self, port: int, accept: Callable[["End"], None]) -> None:
        if port in self.listeners:
            raise OSError(f"port {port} is in use")
        process = self._owners[port] = current().process
        self.listeners[port] = process, accept
        self.without_power.discard(port)
        process.at_death[port] = lambda power_cut: self.unlisten(port, power_cut)

    def unlisten(self, port: int, power_cut: bool = False) -> None:
        if listener := self.listeners.pop(port, None):
            listener[0].at_death.pop(port, None)
            if power_cut:
                self.without_power.add(port)

    @contextlib.contextmanager
    def dropping(self, calls: Iterable[tuple[str, list[int]]], percent: int) -> Iterator[None]:
        """Lose this share of what each named process sends to the ports beside it."""
        losses = {(name, port): percent / 100 for name, ports in calls for port in ports}
        self._losses |= losses
        try:
            yield
        finally:
            for pair in losses:
                del self._losses[pair]

    def crossing(self, end: "End") -> float | None:
        """How long the next packet from this end takes, or None if it is lost."""
        source, target = end.process, end.peer.process if end.peer else self._owners.get(end.port)
        delay = world.jitter(LOCAL_DELAY)
        loss = (
            self._losses.get((source.name, end.port), 0.0) if self._losses and end.calling else 0.0
        )
        if target and source.site and target.site and source.site != target.site:
            path = self.path(source.site, target.site)
            delay, loss = delay + path.delay, 1.0 if path.cut else max(loss, path.loss)
        return None if loss and world.dice.random() < loss else delay


class End:
    """One end of a connection. Its owner sets `on_change`, and looks at what changed."""

    def __init__(self, process: Process, port: int, peer: "End | None" = None) -> None:
        self.process, self.port, self.peer = process, port, peer
        self.calling = peer is None
        self.on_change: Callable[[], object] = lambda: None
        self.connected = not self.calling
        self.inbox: deque[bytes] = deque()
        self.unread = 0  # of what this end has sent
        self.at_end = False  # the peer will send no more
        self.error: type[OSError] | None = None
        self.closed = False
        self._outbox: deque[tuple[float, Packet]] = deque()  # each with the time it was sent
        self._retransmit = RETRANSMIT
        process.at_death[self] = self._die
        if self.calling:
            self._send(b"")

    @property
    def crosses_sites(self) -> bool:
        here, there = self.process.site, self.peer and self.peer.process.site
        return bool(here and there and here != there)

    def send(self, data: bytes) -> None:
        if data and not self.closed and not self.error:
            self.unread += len(data)
            self._send(data)

    def receive(self, most: int) -> bytes:
        data = self.inbox.popleft()
        if len(data) > most:
            self.inbox.appendleft(data[most:])
            data = data[:most]
        assert self.peer
        self.peer.unread -= len(data)
        if self.peer.unread + len(data) >= WINDOW:
            self.peer.on_change()
        return data

    def finish(self) -> None:
        """Send no more."""
        self._send(EOFError)

    def close(self, *, reset: bool = False) -> None:
        if not self.closed:
            self.closed, self.on_change = True, lambda: None
            self.process.at_death.pop(self, None)
            if reset or self.inbox or not self.connected:
                self._send(ConnectionResetError)
            else:
                self.finish()

    def _die(self, power_cut: bool) -> None:
        if not power_cut:
            return self.close()
        self.closed, self.on_change = True, lambda: None
        self._outbox.clear()
        world.after(PROBE_PAUSE * (1 + 3 * world.dice.random()), self._send, ConnectionResetError)
        self.error = OSError  # so it answers nothing until then

    def _send(self, packet: Packet) -> None:
        self._outbox.append((world.now, packet))
        if len(self._outbox) == 1:
            self._transmit()

    def _transmit(self) -> None:
        if not self._outbox:
            return
        delay = network.crossing(self)
        if delay is None or (self.peer is None and self.port in network.without_power):
            if self.closed and self.peer is None:  # it gave up calling
                return self._outbox.clear()
            world.after(self._retransmit, self._transmit)
            self._retransmit = min(2 * self._retransmit, LONGEST_RETRANSMIT)
        else:
            self._retransmit = RETRANSMIT
            first = self._outbox[0]
            world.after(max(0.0, first[0] + delay - world.now), self._arrive, first)

    def _arrive(self, first: tuple[float, Packet]) -> None:
        if self._outbox and self._outbox[0] is first:
            self._outbox.popleft()
            if self._outbox:
                self._transmit()
            self.peer._take(first[1]) if self.peer else self._knock()

    def _knock(self) -> None:
        if self.closed:
            return
        if listener := network.listeners.get(self.port):
            self.peer = End(listener[0], self.port, self)
            self.peer._send(b"")
            listener[1](self.peer)
        else:
            self.error = ConnectionRefusedError
            self.on_change()

    def _take(self, packet: Packet) -> None:
        if self.closed:
            if isinstance(packet, bytes) and not self.error:
                self.error = ConnectionResetError
                self._send(ConnectionResetError)
            return
        if not isinstance(packet, bytes):
            self.at_end = True
            self.error = ConnectionResetError if packet is ConnectionResetError else None
        elif packet:
            self.inbox.append(packet)
        self.connected = True
        self.on_change()


network = Network()
