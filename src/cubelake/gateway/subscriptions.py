"""Subscriptions. A stream's steps are numbered for good, so a position is the only state."""

import asyncio
import contextlib
import time

from cubelake.catalog.listing import sealed_notice, step_key
from cubelake.catalog.records import MoveCursor
from cubelake.catalog.stream import EXPIRED
from cubelake.errors import BadRequest, Conflict
from cubelake.gateway.site import Site
from cubelake.model.api import Cursor, Event, Events
from cubelake.transport import Call

EVENTS_A_CALL = 1000
LOOK_EVERY = 0.05  # for steps that another gateway commits


class AwaitEvents(Call[Events]):
    stream: str
    after: int
    cursor: str | None
    wait: float


class SaveCursor(Call[Cursor]):
    cursor: Cursor


class Subscriptions:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._waiting = 0
        site.handlers |= {AwaitEvents: self._events, SaveCursor: self._save_cursor}

    async def follow_catalog(self) -> None:
        """Keeps this gateway's catalog near the head, and nearer while subscribers wait."""
        await self._site.catalog.sync()
        # In short naps, since a subscriber that this sync has served is back within the first.
        until = time.monotonic() + self._site.settings.heartbeat / 2
        while (left := until - time.monotonic()) > 0:
            await asyncio.sleep(min(left, LOOK_EVERY))
            if self._waiting:
                return

    async def _events(self, call: AwaitEvents, body: memoryview) -> Events:
        site, until = self._site, time.monotonic() + call.wait
        state = await site.catalog.sync()
        after = call.after
        if call.cursor is not None:
            after = max(after, state.tables.cursors.get(call.stream, {}).get(call.cursor, 0))
        known = state.tables.streams.get(call.stream)
        if known and known.sealed and after >= known.last:
            raise Conflict(sealed_notice(known))
        self._waiting += 1
        try:
            while self._last(call.stream) <= after and time.monotonic() < until:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(until - time.monotonic()):
                        await site.catalog.changed.wait()
        finally:
            self._waiting -= 1
        events = []
        for sequence in range(after + 1, min(self._last(call.stream), after + EVENTS_A_CALL) + 1):
            stream = site.state.tables.streams[call.stream]
            key, expired = step_key(stream, sequence), stream.expiry(sequence) == EXPIRED
            events.append(Event(sequence, key, stream.name, site.name, expired))
        return Events(after, events)

    async def _save_cursor(self, call: SaveCursor, body: memoryview) -> Cursor:
        cursor, catalog = call.cursor, self._site.catalog
        await catalog.sync()
        if not 0 <= cursor.sequence <= self._last(cursor.stream):
            raise BadRequest(f"the stream {cursor.stream!r} has no step {cursor.sequence}")
        await catalog.propose(MoveCursor(cursor.stream, cursor.name, cursor.sequence))
        cursor.sequence = catalog.state.tables.cursors[cursor.stream][cursor.name]
        return cursor

    def _last(self, name: str) -> int:
        stream = self._site.state.tables.streams.get(name)
        return stream.last if stream else 0
