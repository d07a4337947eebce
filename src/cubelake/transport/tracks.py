"""A caller's connections for one call at a time, which track_server.py answers on threads.

A cancelled call keeps its track until the reply has come, since that thread is not listening.
"""

import asyncio
from collections.abc import Awaitable, Callable

from cubelake.protocol.messages import MessageKind
from cubelake.transport.connection import Connection, Outcome, is_worn

MOST_TRACKS = 16  # to one process. Further calls share the usual connection.


class CallingTrack(Connection):
    def __init__(self, tracks: "Tracks") -> None:
        super().__init__()
        self._tracks = tracks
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
            elif self in self._tracks.open:
                self._tracks.idle.append(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._tracks.open.pop(self, None)
        if self in self._tracks.idle:
            self._tracks.idle.remove(self)
        if self._settle:
            self._settle(None)


class Tracks:
    def __init__(self, connect: Callable[[CallingTrack], Awaitable[bool]]) -> None:
        self.open: dict[CallingTrack, None] = {}
        self.idle: list[CallingTrack] = []
        self._connect = connect
        self._dialling: asyncio.Task[None] | None = None

    def take(self) -> CallingTrack | None:
        """The one that fell idle last. If there is none, one is made for later calls."""
        if self.idle:
            return self.idle.pop()
        if len(self.open) < MOST_TRACKS and (not self._dialling or self._dialling.done()):
            self._dialling = asyncio.create_task(self._dial())
        return None

    def close(self) -> None:
        """Fails every running call."""
        if self._dialling:
            self._dialling.cancel()
        tracks, self.open, self.idle = self.open, {}, []
        for track in tracks:
            track.abort()

    async def _dial(self) -> None:
        track = CallingTrack(self)
        try:
            if await self._connect(track) and track.transport:
                self.open[track] = None
                self.idle.append(track)
        except asyncio.CancelledError:
            track.abort()
            raise
