"""Subscriptions. A stream's steps are numbered for good, so a position is the only state."""

import asyncio
import contextlib

from cubelake.catalog import cursors
from cubelake.catalog.eras import Mark
from cubelake.catalog.listing import sealed_notice
from cubelake.catalog.records import DropCursor, MoveCursor
from cubelake.errors import BadRequest, Conflict, NotFound, TooLarge
from cubelake.gateway.freshness import Freshness
from cubelake.gateway.site import Site
from cubelake.model.api import Cursor, Event, Events
from cubelake.process import until_tick
from cubelake.runtime import runtime
from cubelake.transport import Call

EVENTS_A_CALL = 1000
LOOK_EVERY = 0.05  # for steps that another gateway commits


class AwaitEvents(Call[Events]):
    stream: str
    after: int
    cursor: str | None
    wait: float
    subject: str = ""
    history: str | None = None  # as the reply that brought step `after` gave it


class SaveCursor(Call[Cursor]):
    cursor: Cursor
    subject: str = ""


class ForgetCursor(Call[None]):
    stream: str
    name: str
    subject: str


class Subscriptions:
    def __init__(self, site: Site, freshness: Freshness) -> None:
        self._site, self._freshness = site, freshness
        self._waiting = 0
        self._awaited = asyncio.Event()
        site.handlers |= {
            AwaitEvents: self._events,
            SaveCursor: self._save_cursor,
            ForgetCursor: self._forget_cursor,
        }

    async def follow_catalog(self) -> None:
        """Keeps this gateway's catalog near the head, and nearer while subscribers wait."""
        await self._freshness.current()
        began = runtime().monotonic()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_tick(self._site.settings.heartbeat)):
                await self._awaited.wait()
            await asyncio.sleep(max(0.0, began + LOOK_EVERY - runtime().monotonic()))

    async def _events(self, call: AwaitEvents, body: memoryview) -> Events:
        site, until = self._site, runtime().monotonic() + call.wait
        view = await site.catalog.sync()
        after = call.after
        if call.cursor is not None:
            after = max(after, view.cursor(call.subject, call.stream, call.cursor))
        if view.is_sealed(call.stream) and after >= self._last(call.stream):
            raise Conflict(sealed_notice(call.stream, self._last(call.stream)))
        self._check_history(call, after)
        self._waiting += 1
        self._awaited.set()
        try:
            while self._last(call.stream) <= after and runtime().monotonic() < until:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(until - runtime().monotonic()):
                        await site.catalog.changed.wait()
        finally:
            self._waiting -= 1
            if not self._waiting:
                self._awaited.clear()
        events = [
            Event(c.number, c.key, call.stream, site.name, c.expired or c.hidden)
            for c in site.view.changes(call.stream, after, EVENTS_A_CALL)
        ]
        if not events or site.catalog.format < 2:  # An older sibling would refuse the mark.
            return Events(after, events, call.history)
        return Events(after, events, str(site.view.mark()))

    def _check_history(self, call: AwaitEvents, after: int) -> None:
        """Waiting would pass over the steps that are given those sequences next."""
        where = f"the stream {call.stream!r} at {self._site.name}"
        if after > (last := self._last(call.stream)):
            raise Conflict(
                f"step {after} is past the head of {where}, which has {last} steps. Either the"
                " position is of another stream or site, or this site was restored from an older"
                " copy"
            )
        if call.history and not self._site.view.has_passed(Mark.parse(call.history)):
            raise Conflict(
                f"the site was restored from an older copy since step {after} of {where} was heard,"
                " so sequences may now name other steps: subscribe again from an earlier one"
            )

    async def _save_cursor(self, call: SaveCursor, body: memoryview) -> Cursor:
        cursor, catalog = call.cursor, self._site.catalog
        view = await catalog.sync()
        if not self._last(cursor.stream):
            raise NotFound(f"{self._site.name} has no stream named {cursor.stream[:300]!r}")
        if not 0 <= cursor.sequence <= self._last(cursor.stream):
            raise BadRequest(f"the stream {cursor.stream!r} has no step {cursor.sequence}")
        subject = call.subject if catalog.format >= 2 else ""
        move = MoveCursor(cursor.stream, cursor.name, cursor.sequence, subject)
        if not (view.has_room_for(move) and await catalog.propose(move)):
            raise TooLarge(
                f"a site keeps {cursors.MOST_CURSORS:,} cursors for each subject:"
                " use an earlier name again, or delete one with DELETE /v1/cursors"
            )
        cursor.sequence = catalog.view.cursor(subject, move.stream, move.name)
        return cursor

    async def _forget_cursor(self, call: ForgetCursor, body: memoryview) -> None:
        catalog = self._site.catalog
        if (await catalog.sync()).has_cursor(call.subject, call.stream, call.name):
            await catalog.propose(DropCursor(call.stream, call.name, call.subject))

    def _last(self, name: str) -> int:
        return self._site.view.last_change(name)
