"""A caller's connections for one call at a time, which lane_server.py answers on threads.

A cancelled call keeps its lane until the reply has come, since that thread is not listening.
"""

import asyncio
from collections.abc import Awaitable, Callable

from cubelake.host import buffers
from cubelake.protocol.messages import PREFIX, MessageKind
from cubelake.transport.call import Pieces
from cubelake.transport.connection import Connection, is_worn

MOST_LANES = 16  # to one process. Further calls share the usual connection.
FEWEST_PIECES = 2  # that a block has room for, if more come than were expected
Settle = Callable[..., object]  # takes the Outcome, and any `pieces`


class CallingLane(Connection):
    """A reply's pieces are received end to end into one block, so a thread can take them all."""

    def __init__(self, lanes: "Lanes") -> None:
        super().__init__()
        self._lanes = lanes
        self._settle: Settle | None = None
        self._pieces: Pieces = []
        self._block: memoryview | None = None  # from the start of the present message
        self._filled = self._coming = self._expected = 0  # bytes

    def call(self, head: bytes, settle: Settle, piece_bytes: int) -> None:
        self._settle, self._expected = settle, piece_bytes
        if piece_bytes:
            self._block, self._filled, self._coming = buffers.take(PREFIX.size), 0, PREFIX.size
        self.send(MessageKind.CALL, 0, head)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._block is None:
            return super().get_buffer(sizehint)
        return self._block[self._filled : self._coming]

    def long_rest(self, least: int) -> tuple[memoryview, int] | None:
        if self._block is None:
            return super().long_rest(least)
        coming = self._coming - self._filled
        if self._filled and self._block[0] == MessageKind.PIECE and coming >= PREFIX.size:
            return self._block[self._filled :], coming
        return (self.get_buffer(-1), 0) if coming > least else None

    def buffer_updated(self, nbytes: int) -> None:
        if (block := self._block) is None:
            return super().buffer_updated(nbytes)
        self.received += nbytes
        filled, self._coming = self._filled + nbytes, PREFIX.size
        while filled >= PREFIX.size:
            kind, _, head, body = PREFIX.unpack_from(block)
            size, is_piece = PREFIX.size + head + body, kind == MessageKind.PIECE
            if size > self.size_limit:
                return self.abort()
            if (needed := size + PREFIX.size * is_piece) > len(block):
                room = max(self._expected, FEWEST_PIECES * needed) if is_piece else needed
                start, block = block[:filled], buffers.take(room)
                block[:filled] = start
            if size > filled:
                self._coming = needed
                break
            parts = block[PREFIX.size : size - body], block[size - body : size]
            if not is_piece:
                self._block = None
                return self.on_message(kind, 0, *parts)
            self._pieces.append(parts)
            block, filled, self._expected = block[size:], filled - size, self._expected - size
        self._block, self._filled = block, filled

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if kind == MessageKind.PIECE:  # Nobody has asked for those.
            self.abort()
        elif settle := self._settle:
            pieces, self._pieces, self._settle = self._pieces, [], None
            settle((kind, head, body), pieces=pieces)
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
