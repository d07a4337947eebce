"""When the bytes of a TCP stream would arrive over a long, lossy link. No I/O and no clock.

A proxy cannot drop bytes of a stream, so loss is what the application sees of it: a stall while
the packet is sent again, behind which every later byte waits. The sender does not slow down on
loss (like BBR, unlike CUBIC), but the stalls use up its window.
"""

import math
import random

import msgspec

from cubelake.errors import BadRequest

PACKET = 1448  # payload bytes at MTU 1500
WIRE_BYTES = 1538  # the same packet on Ethernet, with headers and gap
LARGEST_BURST = 1 << 20
QUEUE_TIME = 0.002  # how far ahead of the wire a flow may run; timers are no finer than 1 ms
LEAST_PROBE_WAIT = 0.01


class Conditions(msgspec.Struct, frozen=True):
    delay: float = 0.0  # of the round trip, in seconds
    loss: float = 0.0  # the share of packets lost, each way
    rate: float = 0.0  # bits a second each way, shared by all connections; 0 for no cap
    window: int = 4 << 20  # unacknowledged bytes of a connection: Linux's largest send buffer

    def __post_init__(self) -> None:
        if not 0 <= self.delay <= 60:
            raise BadRequest("a link's delay must be from 0 to 60 s")
        if not 0 <= self.loss <= 0.5:
            raise BadRequest("a link's loss must be from 0 to 50%; cut it to lose everything")
        if not (self.rate == 0 or 1e4 <= self.rate < math.inf):
            raise BadRequest("a link's rate must be at least 10k bits a second, or 0 for no cap")
        if not PACKET <= self.window <= 1 << 30:
            raise BadRequest(f"a link's window must be from {PACKET} bytes to 1 GiB")


class Wire:
    """One direction of a link, which all its flows share."""

    def __init__(self, conditions: Conditions) -> None:
        self.conditions = conditions
        self.cut = False
        self.carried = 0
        self.free_at = 0.0

    def time_for(self, size: int) -> float:
        rate = self.conditions.rate
        return (size + math.ceil(size / PACKET) * (WIRE_BYTES - PACKET)) * 8 / rate if rate else 0.0


class OneWay:
    """One direction of one connection."""

    def __init__(self, wire: Wire, chance: random.Random) -> None:
        self.unacknowledged = 0
        self.next_send = 0.0
        self._wire, self._chance = wire, chance
        self._paced_until = 0.0
        self._last_arrival = 0.0

    def room(self) -> int:
        """How much may be sent in one burst. Short bursts let flows take turns on a slow wire."""
        conditions = self._wire.conditions
        turn = max(PACKET, int(conditions.rate / 8 * QUEUE_TIME)) if conditions.rate else math.inf
        return int(min(conditions.window - self.unacknowledged, turn, LARGEST_BURST))

    def send(self, size: int, now: float, *, last: bool) -> float:
        """When the receiver can read this burst. `last`: the sender has no more for now."""
        wire, conditions = self._wire, self._wire.conditions
        self.unacknowledged += size
        wire.free_at = max(wire.free_at, now) + wire.time_for(size)
        # A sender spreads one window over one round trip.
        self._paced_until = (
            max(self._paced_until, now) + conditions.delay * size / conditions.window
        )
        sent = max(wire.free_at, self._paced_until)
        self.next_send = sent - QUEUE_TIME
        arrival = sent + conditions.delay / 2 + self._stall(math.ceil(size / PACKET), last)
        self._last_arrival = max(self._last_arrival, arrival)
        return self._last_arrival

    def _stall(self, packets: int, last: bool) -> float:
        """The longest wait for any lost packet of a burst; their repairs overlap."""
        loss, round_trip = self._wire.conditions.loss, self._wire.conditions.delay
        stall, packet = 0.0, 0
        while loss and (packet := packet + self._tries_until(loss)) <= packets:
            wait = round_trip * self._tries_until(1 - loss)  # the repair can be lost as well
            if last and packet == packets:
                # No later packet shows the gap, so the sender must first probe for it.
                wait += max(round_trip, LEAST_PROBE_WAIT)
            stall = max(stall, wait)
        return stall

    def _tries_until(self, probability: float) -> int:
        if probability >= 1:
            return 1
        return 1 + int(math.log(1 - self._chance.random()) / math.log1p(-probability))
