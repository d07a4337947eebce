"""Frames onto a streaming response, uncopied."""

import asyncio
from collections.abc import Sequence

from aiohttp import web

from cubelake.model.arrays import Buffer
from cubelake.runtime import runtime
from cubelake.transport import LongLink


class ResponseOutlet:
    """Writes the chunks itself: aiohttp would copy each one, and a write here never yields."""

    def __init__(self, request: web.Request, response: web.StreamResponse) -> None:
        self._request = request
        self._chunked = response.headers.get("Transfer-Encoding") == "chunked"
        self._draining: asyncio.Future[None] | None = None
        self._long_link = LongLink.under(request.transport)
        self._waited_since = 0.0
        self.written = 0

    @property
    def full(self) -> bool:
        return self._request.protocol.writing_paused

    @property
    def idle_for(self) -> float:
        transport, waiting = self._request.transport, self._draining and not self._draining.done()
        # A wait for this gateway to encrypt is not the client's fault.
        behind = waiting and transport and transport.get_write_buffer_size()
        return runtime().monotonic() - self._waited_since if behind else 0.0

    def abort(self) -> None:
        """With no End frame, the client knows that its answer is cut short."""
        if self._request.transport:
            self._request.transport.abort()

    async def drain(self) -> None:
        # aiohttp's waiters share one future, so cancelling any would cancel them all.
        if self._draining is None or self._draining.done():
            self._waited_since = runtime().monotonic()
            self._draining = asyncio.ensure_future(self._request.writer.drain())
            self._draining.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.shield(self._draining)

    def write(self, frames: Sequence[Buffer]) -> None:
        transport, size = self._request.transport, sum(map(len, frames))
        if transport is None or transport.is_closing():
            raise ConnectionResetError("the client left")
        if size:
            if self._long_link:
                self._long_link.before_sending(size)
            transport.writelines([b"%x\r\n" % size, *frames, b"\r\n"] if self._chunked else frames)
            self.written += size
            self._request.writer.output_size += size
