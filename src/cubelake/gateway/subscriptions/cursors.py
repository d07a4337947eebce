"""This site's parts of its subscribers' named cursors."""

import asyncio
import contextlib
import functools
from collections import defaultdict
from collections.abc import Collection

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropCursor, MoveCursor
from cubelake.catalog.runs import cursors
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, NotFound, TooLarge, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.subscriptions.calls import (
    ForgetCursor,
    KeepCursors,
    Moved,
    Passed,
    SaveCursor,
)
from cubelake.gateway.subscriptions.sources import runs_in
from cubelake.membership.gateways import Gateways
from cubelake.scheduling.tasks import all_of
from cubelake.transport.server import Handlers

PARTS_A_CALL = 256
KEEPING_WAIT = 3.0  # seconds. Then the subscriber's gateway tries.


class Cursors:
    def __init__(self, catalog: Replica, gateways: Gateways, routes: Routes) -> None:
        self._catalog, self._gateways, self._routes = catalog, gateways, routes
        self._passed: dict[str, set[Passed]] = {}  # by site and format
        self.handlers: Handlers = {
            SaveCursor: self._save,
            ForgetCursor: self._forget,
            KeepCursors: self._keep,
        }

    async def pass_on(self) -> None:
        """Gives the parts to sites that missed a move, or have since come to hold the run."""
        if not (self._catalog.ready and self._gateways.leads()):
            return
        view, due = self._catalog.view, defaultdict[str, set[Passed]](set)
        keepers, mark = functools.cache(functools.partial(self._keepers, view)), self._mark(view)
        for part in view.cursors():
            for site in keepers(part[1]):
                due[site].add(part)
        for site in sorted(due):
            passed = self._passed.get(site, set()) & due[site]
            news = sorted(due[site] - passed, key=lambda one: one[:3])[:PARTS_A_CALL]
            if news and await self._give(site, KeepCursors(self._routes.here, news, mark)):
                self._passed[site] = passed.union(news)

    def _mark(self, view: View) -> str:
        """The entries of a closed site's account are not those that the site will have."""
        return str(view.mark()) if view.site == self._routes.here else ""

    def _keepers(self, view: View, stream: str, known: Collection[str] = ()) -> list[str]:
        """Returns the run's other sites, whose copies would be news if this one left."""
        runs, sites = runs_in(view, stream), self._routes.sites
        holders = {site for run in runs for site in view.record(run).sites}
        holders.update(site for site in sites for run in runs if view.is_written_at(run.name, site))
        return sorted(holders.union(known).intersection(sites) - {view.site})

    async def _give(self, site: str, call: KeepCursors) -> bool:
        with contextlib.suppress(Unavailable, TimeoutError):
            await asyncio.wait_for(self._routes.ask(site, call, 1.0), KEEPING_WAIT)
            return True
        return False

    async def _keep(self, call: KeepCursors, body: memoryview) -> None:
        moves = (
            MoveCursor(
                cursors.at_site(call.site, stream),
                name,
                part.bookmark.after,
                subject,
                part.bookmark.ahead,
                part.sequence,
                mark=call.mark,
            )
            for subject, stream, name, part in call.parts
        )
        await asyncio.gather(*map(self._catalog.propose, moves))

    async def _save(self, call: SaveCursor, body: memoryview) -> Moved:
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
        part = catalog.view.cursor(move.subject, move.stream, move.name)
        mark = self._mark(catalog.view)
        keep = KeepCursors(view.site, [(move.subject, move.stream, move.name, part)], mark)
        keepers = self._keepers(view, move.stream, call.holders)
        given = await all_of([self._give(site, keep) for site in keepers])
        silent = (site for site, has_it in zip(keepers, given, strict=True) if not has_it)
        owed = dict.fromkeys(silent, keep)
        return Moved(cursor.site, cursor.stream, cursor.name, part.sequence, owed)

    async def _forget(self, call: ForgetCursor, body: memoryview) -> None:
        view = await self._catalog.sync()
        drops = (
            DropCursor(stream, name, call.subject)
            for name in call.names
            for stream in view.streams_with_cursor(call.subject, name)
            if call.stream in (None, cursors.log_of(stream)[1])
        )
        await asyncio.gather(*map(self._catalog.propose, drops))
