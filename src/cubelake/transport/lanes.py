"""A caller's connections for one call at a time, which lane_server.py answers on threads.

A cancelled call keeps its lane until the reply has come, since that thread is not listening.
"""

import asyncio
from collections.abc import Awaitable, Callable

from cubelake.protocol.messages import MessageKind
from cubelake.transport.connection import Connection, Outcome, is_worn

MOST_LANES = 16  # to one process. Further calls share the usual connection.


class CallingLane(Connection):
    def __init__(self, lanes: "Lanes") -> None:
        super().__init__()
        self._lanes = lanes
        self._settle: Callable[[Outcome], object] | None = None

    def call(self, head: bytes, settle: Callable[[Outcome], object]) -> None:
        self._settle = settle
        self.send(MessageKind.CALL, 0, head)

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if settle := self._settle:
            self._settle = None
            settle((kind, head, body))
            if is_worn(self.sent + self.received):
                self.abort()
            elif self in self._lanes.open:
                self._lanes.idle.append(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._lanes.open.pop(self, None)
        if self in self._lanes.idle:
            self._lanes.idle.remove(self)
        if self._settle:
            self._settle(None)


class Lanes:
    def __init__(self, connect: Callable[[CallingLane], Awaitable[bool]]) -> None:
        self.open: dict[CallingLane, None] = {}
        self.idle: list[CallingLane] = []
        self._connect = connect
        self._dialling: asyncio.Task[None] | None = None

    def take(self) -> CallingLane | None:
        """The one that fell idle last. If there is none, one is made for later calls."""
        if self.idle:
            return self.idle.pop()
        if len(self.open) < MOST_LANES and (not self._dialling or self._dialling.done()):
            self._dialling = asyncio.create_task(self._dial())
        return None

    def close(self) -> None:
        """Fails every running call."""
        if self._dialling:
            self._dialling.cancel()
        lanes, self.open, self.idle = self.open, {}, []
        for lane in lanes:
            lane.abort()

    async def _dial(self) -> None:
        lane = CallingLane(self)
        try:
            if await self._connect(lane) and lane.transport:
                self.open[lane] = None
                self.idle.append(lane)
        except asyncio.CancelledError:
            lane.abort()
            raise
