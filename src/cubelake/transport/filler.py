"""Opens the TCP windows of idle connections with filler, so that a reply crosses in one flight.

Only bytes that are sent make a window grow. They go in rounds, each twice the last, until a round
meets a queue or loses many packets. So a narrow or busy path gets little, and keeps narrow windows.
See journal/streaming-basins.md.
"""

import asyncio
import statistics
from dataclasses import dataclass

from cubelake.protocol.messages import MessageKind
from cubelake.scheduling.tasks import abandon
from cubelake.transport.congestion import BURST_BYTES, NARROW_LOSS, LongLink, TcpState
from cubelake.transport.connection import NO_CALL, Connection

LEAST_WINDOW = 256 << 10  # for a part of the largest reply that is spread
SMALLEST_ROUND, LARGEST_ROUND = 64 << 10, 16 << 20  # bytes, over all connections to one machine
ALLOWANCE = 4  # times the wanted window: the filler that a connection may carry beyond its replies
LONGEST_QUEUE = 0.015  # seconds
CHANCE_LOSSES = 2  # packets, which say nothing even of a small round
FIRST_PAUSE, LONGEST_PAUSE = 0.25, 60.0  # seconds, after a round that met a full path
LOOK_EVERY, POLL_EVERY = 1.0, 0.02  # for a window that has shrunk, and for the end of a round


@dataclass(eq=False)
class Widened:
    connection: Connection
    link: LongLink
    wanted: int  # bytes of window
    filled: int = 0

    def need(self) -> int:
        """The filler that it can use now. That is more than fits, so that the buffers grow too."""
        state = self.link.state()
        if not (state and state.window < self.wanted and self.link.is_idle()):
            return 0
        replies = self.connection.sent - self.filled
        allowed = ALLOWANCE * self.wanted + replies - self.filled
        size = max(state.window * 5 // 4, 2 * BURST_BYTES.start)
        return size if size <= allowed else 0

    def fill(self, size: int) -> None:
        self.filled += size
        self.link.before_sending(size)
        self.connection.send(MessageKind.FILLER, NO_CALL, b"", [bytes(size)])
        self.connection.trail()

    def is_sending(self) -> bool:
        return self.connection.transport is not None and not self.link.is_idle()


def met_a_full_path(before: list[TcpState], after: list[TcpState]) -> bool:
    """From the states of a round's connections."""
    least = min(state.least_round_trip for state in after)
    queue = statistics.median_low(state.round_trip for state in after) - least
    packets = sum(one.packets for one in after) - sum(one.packets for one in before)
    lost = sum(one.sent_again for one in after) - sum(one.sent_again for one in before)
    return queue > LONGEST_QUEUE or lost > CHANCE_LOSSES + NARROW_LOSS * packets


class Filler:
    """A server's. The connections from one machine share a path, and so share their rounds."""

    def __init__(self) -> None:
        self._paths: dict[str, tuple[list[Widened], asyncio.Task[None]]] = {}

    def widen(self, connection: Connection, link: LongLink, wanted: int) -> None:
        """For as long as it lasts. Without BBR, a window would shrink as soon as it is idle."""
        if not (connection.transport and link.has_bbr and link.state()):
            return
        host = connection.transport.get_extra_info("peername")[0]
        if host not in self._paths:
            path = list[Widened]()
            self._paths[host] = path, asyncio.create_task(self._tend(host, path))
        self._paths[host][0].append(Widened(connection, link, max(wanted, LEAST_WINDOW)))

    def close(self) -> None:
        abandon(task for _, task in self._paths.values())
        self._paths.clear()

    async def _tend(self, host: str, path: list[Widened]) -> None:
        budget, pause = SMALLEST_ROUND, FIRST_PAUSE
        while path:
            if not (sizes := _share(budget, path)):
                budget, pause = SMALLEST_ROUND, FIRST_PAUSE
                await asyncio.sleep(LOOK_EVERY)
            elif await _has_room_for(sizes):
                budget = min(max(budget, 2 * sum(sizes.values())), LARGEST_ROUND)
            else:
                await asyncio.sleep(pause)
                budget = max(sum(sizes.values()) // 2, SMALLEST_ROUND)
                pause = min(2 * pause, LONGEST_PAUSE)
            path[:] = [one for one in path if one.connection.transport]
        del self._paths[host]


def _share(budget: int, path: list[Widened]) -> dict[Widened, int]:
    """Those that want least go first, since they carry points."""
    sizes = {}
    for one in sorted(path, key=lambda one: (one.wanted, one.filled)):
        if budget and (size := min(one.need(), budget)):
            sizes[one] = size
            budget -= size
    return sizes


async def _has_room_for(sizes: dict[Widened, int]) -> bool:
    """Sends a round, and waits until it has arrived."""
    before = {one: state for one in sizes if (state := one.link.state())}
    for one in before:
        one.fill(sizes[one])
    await asyncio.sleep(POLL_EVERY)
    while any(one.is_sending() for one in before):
        await asyncio.sleep(POLL_EVERY)
    after = {one: state for one in before if (state := one.link.state())}
    return bool(after) and not met_a_full_path([before[one] for one in after], [*after.values()])
