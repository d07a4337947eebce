"""One site's share of an answer, as the entry gateway draws it in."""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

from cubelake import geometry
from cubelake.gateway.doors import Door, through_any
from cubelake.gateway.racing import abandon
from cubelake.gateway.reading.shares import HoldShare, Opened, OpenShare, ReadBatch, Want
from cubelake.gateway.site import Site
from cubelake.model.answer import Buffer, Share, frame_head
from cubelake.process import request_id
from cubelake.query import Request
from cubelake.transport import Reply

Send = Callable[[Sequence[Buffer]], Awaitable[None]]
FIRST_WINDOW = 4  # batches in flight
WIDEST_WINDOW = 10


class Feed:
    def __init__(self, door: Door) -> None:
        self.read_bytes = 0
        self.site_bytes = 0
        self._door = door
        self._ticket = secrets.token_hex(8)
        self._asked = 0
        self._batches: deque[asyncio.Task[Reply[int]]] = deque()
        self._hold: list[asyncio.Task[Reply[None]]] = []
        self._opened: Reply[Opened]

    @classmethod
    async def open(cls, site: Site, name: str, request: Request, want: Want) -> "Feed":
        feeds: list[Feed] = []

        async def attempt(door: Door) -> Feed:
            feed = cls(door)
            feeds.append(feed)
            await feed._open(request, want)
            return feed

        winner = None
        try:
            winner = await through_any(site, name, attempt)
            return winner
        finally:
            for feed in feeds:
                if feed is not winner:
                    feed.close()

    @property
    def share(self) -> Share:
        return self._opened.value.share

    async def relay(self, send: Send) -> None:
        """Sends the Share and all its frames. Asks ahead only while the client keeps up."""
        head = frame_head(self.share)
        self._count(self._opened.value.read_bytes, [head, *self._opened.buffers])
        await send([head, *self._opened.buffers])
        window, total = FIRST_WINDOW, self._opened.value.batches
        for _ in range(total):
            self._ask_ahead(window, total)
            began = time.monotonic()
            batch = await self._batches[0]
            self._batches.popleft()
            self._count(batch.value, batch.buffers)
            arrived = time.monotonic()
            await send(batch.buffers)
            starved = arrived - began > time.monotonic() - arrived
            window = min(window + 2, WIDEST_WINDOW) if starved else max(window - 1, 1)
        self.close()

    def close(self) -> None:
        abandon([*self._batches, *self._hold])
        self._batches.clear()
        self._hold.clear()

    async def _open(self, request: Request, want: Want) -> None:
        feature = request.feature
        if want == "messages" or (want == "values" and feature and not geometry.is_points(feature)):
            self._ask_ahead(FIRST_WINDOW, FIRST_WINDOW)  # Probably large: save it a round trip.
        self._opened = await self._door.call(
            OpenShare(self._ticket, request, want, request_id.get())
        )
        if self._opened.value.batches:
            self._hold.append(asyncio.create_task(self._door.call(HoldShare(self._ticket))))
        else:
            self.close()

    def _ask_ahead(self, window: int, total: int) -> None:
        while len(self._batches) < window and self._asked < total:
            call = self._door.call(ReadBatch(self._ticket, self._asked), bulk=True)
            self._batches.append(asyncio.create_task(call))
            self._asked += 1

    def _count(self, read_bytes: int, buffers: Sequence[Buffer]) -> None:
        self.read_bytes += read_bytes
        if self.share.site != self._door.site.name:
            self.site_bytes += sum(map(len, buffers))
