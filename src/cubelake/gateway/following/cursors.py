"""This site's parts of its subscribers' named cursors."""

import asyncio
import contextlib
from collections import defaultdict

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropCursor, MoveCursor
from cubelake.catalog.simulations import cursors
from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.errors import BadRequest, NotFound, TooLarge, Unavailable
from cubelake.gateway.following.calls import ForgetCursor, KeepCursors, Passed, SaveCursor
from cubelake.gateway.following.sources import runs_in
from cubelake.gateway.other_sites.routes import Routes
from cubelake.membership.gateways import Gateways
from cubelake.protocol.api import Cursor
from cubelake.transport.server import Handlers

PARTS_A_CALL = 256


class Cursors:
    def __init__(self, catalog: Replica, gateways: Gateways, routes: Routes) -> None:
        self._catalog, self._gateways, self._routes = catalog, gateways, routes
        self._passed: dict[str, set[Passed]] = {}  # by site
        self.handlers: Handlers = {
            SaveCursor: self._save,
            ForgetCursor: self._forget,
            KeepCursors: self._keep,
        }

    async def pass_on(self) -> None:
        """Gives the parts to the runs' other sites, whose copies would be news if this one left."""
        if not (self._catalog.ready and self._gateways.leads()):
            return
        view, due, holders = self._catalog.view, defaultdict[str, set[Passed]](set), {}
        for subject, stream, name, part in view.cursors():
            if stream not in holders:
                holders[stream] = {
                    s for run in runs_in(view, stream) for s in view.record(run).sites
                }
            for site in holders[stream]:
                due[site].add((subject, stream, name, part))
        for site in sorted(due.keys() & set(self._routes.sites) - {self._routes.here}):
            passed = self._passed.get(site, set()) & due[site]
            news = sorted(due[site] - passed, key=lambda one: one[:3])[:PARTS_A_CALL]
            with contextlib.suppress(Unavailable):
                if news and self._routes.all_read(site, 5):
                    await self._routes.ask(site, KeepCursors(self._routes.here, news), 1.0)
                    self._passed[site] = passed.union(news)

    async def _keep(self, call: KeepCursors, body: memoryview) -> None:
        moves = (
            MoveCursor(
                cursors.at_site(call.site, stream), name, after, subject, ahead, part.sequence
            )
            for subject, stream, name, part in call.parts
            for after, ahead in [part.bookmark]
        )
        if (await self._catalog.sync()).format < 5:
            raise Unavailable(f"{self._routes.here} is being upgraded")
        await asyncio.gather(*map(self._catalog.propose, moves))

    async def _save(self, call: SaveCursor, body: memoryview) -> Cursor:
        cursor, catalog = call.cursor, self._catalog
        view = (await catalog.sync()).narrowed(call.projects)
        if not (last := view.last_change(cursor.stream)):
            raise NotFound(f"{self._routes.here} has no stream named {cursor.stream[:300]!r}")
        if not 0 <= cursor.sequence <= Bookmark(cursor.sequence, call.ahead).furthest <= last:
            raise BadRequest(f"the stream {cursor.stream!r} has no step {cursor.sequence}")
        move = MoveCursor(
            cursor.stream, cursor.name, cursor.sequence, call.subject, call.ahead, call.events
        )
        move.begun = call.begun[-cursors.MOST_BEGUN :]
        if not (view.has_room_for(move) and await catalog.propose(move)):
            raise TooLarge(
                f"a site keeps {cursors.MOST_CURSORS:,} cursors for each subject:"
                " use an earlier name again, or delete one with DELETE /v1/cursors"
            )
        cursor.sequence = catalog.view.cursor(move.subject, move.stream, move.name).sequence
        return cursor

    async def _forget(self, call: ForgetCursor, body: memoryview) -> None:
        catalog = self._catalog
        streams = (await catalog.sync()).streams_with_cursor(call.subject, call.name)
        chosen = [one for one in streams if call.stream in (None, cursors.log_of(one)[1])]
        await asyncio.gather(
            *[catalog.propose(DropCursor(stream, call.name, call.subject)) for stream in chosen]
        )
