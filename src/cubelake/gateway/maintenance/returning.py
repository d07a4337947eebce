"""Brings this site all that was acknowledged for it during its maintenance.

If the sites that answer may lack some of that, it holds its steps until the rest have been heard.
"""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import Any

from cubelake.catalog import records as r
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.rules.backlogs import CursorName, cursor_of
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker, Routes
from cubelake.gateway.maintenance import backlogs
from cubelake.gateway.maintenance.backlogs import pass_record_until, pass_records
from cubelake.gateway.maintenance.calls import (
    Backlogs,
    FetchBacklogs,
    FetchDeferred,
    FetchPeriod,
    LogAccount,
)
from cubelake.gateway.runs.answering import known_writers
from cubelake.gateway.runs.correction_expiry import MatchExpiries, released_while_held, runs_of
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.transport import Call

RECORDS_AT_ONCE = 256
Ask = Callable[[str, Call[Any]], Coroutine[Any, Any, Any]]


class Returner:
    def __init__(self, catalog: Replica, routes: Routes, asker: Asker, ask: Ask) -> None:
        self._catalog, self._asker, self._ask = catalog, asker, ask
        self._here = routes.here

    async def take_over(self, sites: list[str], period: int, *, is_known: bool) -> None:
        """Ends the period at the sites, which use the account until most has been applied here.

        Unless the period `is_known`, the site was rescued, and may not have been closed at all.
        """
        catalog, others = self._catalog, self._asker.others
        own_period = catalog.view.maintenance.period
        told = await self._hear(sites, period, [*sites, self._here], extend=is_known)
        await backlogs.catch_up(catalog, self._ask, told, others, own_period)
        if is_known and (backlog := backlogs.united(told, self._here, period, others)).is_whole:
            await self._finish(period, backlog.changes)
        elif is_known:
            await backlogs.keep(catalog, self._here, period, backlog)
            await catalog.propose(r.HoldSteps(period, [one for one in others if one not in sites]))

    async def is_kept_whole(self, sites: list[str], period: int) -> bool:
        """Whether any of the sites is sure to have all that was acknowledged for this one."""
        told = (one for own in await all_of([*map(self._backlogs_at, sites)]) for one in own)
        return any(one.is_whole for *key, one in told if key == [self._here, period])

    async def hear_awaited(self) -> None:
        for period in sorted(self._catalog.view.holds):
            with contextlib.suppress(Unavailable):  # Status tells of it.
                view = await self._catalog.sync()
                if view.maintenance.stage == "over" and (hold := view.holds.get(period)):
                    await self._hear_late(
                        [s for s in self._asker.others if s in hold.awaited], period
                    )

    async def _hear_late(self, awaited: list[str], period: int) -> None:
        question = FetchPeriod(self._here)
        sites = list(await answers_from(awaited, lambda one: self._asker.ask(one, question)))
        told = await self._hear(sites, period, sites, extend=True)
        backlog = backlogs.united(told, self._here, period, awaited)
        await backlogs.keep(self._catalog, self._here, period, backlog)
        if backlog.is_whole:
            await self._finish(period, self._catalog.view.backlog(self._here, period).changes)
        elif sites:
            await self._catalog.propose(r.NoteHeard(period, sites))

    async def _hear(
        self, sites: list[str], period: int, keepers: list[str], *, extend: bool
    ) -> dict[str, Backlogs]:
        """Applies all that the sites know, and the extensions in the `keepers`' backlogs."""
        reached, applied = [-1] * len(sites), set[tuple[float, int]]()
        for is_last in False, True:
            if is_last:
                ending = LogAccount(r.EndAccount(self._here, period))
                await all_of([self._ask(site, ending) for site in sites])
            told = dict(zip(keepers, await all_of([*map(self._backlogs_at, keepers)]), strict=True))
            for change in backlogs.united(told, self._here, period, ()).changes if extend else ():
                if change.place not in applied and not cursor_of(change.records[0]):
                    applied.add(change.place)
                    await self._extend_in_turn(sites, period, change)
            sources = zip(sites, reached, strict=True)
            reached = await all_of(
                [pass_records(self._ask, site, self._here, since) for site, since in sources]
            )
        for own in await all_of([self._ask(s, FetchDeferred(self._here, period)) for s in sites]):
            for at in range(0, len(own), RECORDS_AT_ONCE):
                await self._apply(period, own[at : at + RECORDS_AT_ONCE])
        return told

    async def _backlogs_at(self, site: str) -> Backlogs:
        return await self._ask(site, FetchBacklogs())

    async def _extend_in_turn(self, sites: list[str], period: int, change: r.Deferral) -> None:
        """A step's parts share an expiry only while they can be read, so the order matters."""
        for run, seen in change.follows:
            for site in sites:
                if self._catalog.view.record(run).lacks(seen):
                    await pass_record_until(self._ask, site, self._here, run, seen)
        await self._apply(period, change.records)

    async def _finish(self, period: int, changes: Iterable[r.Deferral]) -> None:
        """A cursor's changes are one record, so that no repeat of a deletion comes by itself."""
        by_cursor = defaultdict[CursorName, list[r.Deferrable]](list)
        for change in changes:
            if cursor := cursor_of(change.records[0]):
                by_cursor[cursor] += change.records
        each = list(by_cursor.values())
        for at in range(0, len(each), RECORDS_AT_ONCE):
            await all_of([self._apply(period, own) for own in each[at : at + RECORDS_AT_ONCE]])
        await self._catalog.propose(r.EndHold(period))

    async def _apply(self, period: int, records: Sequence[r.Deferrable]) -> None:
        await self._catalog.propose(r.ApplyDeferred(period, list(records)))
        await self._pass_on(one for one in records if isinstance(one, r.Lengthen))

    async def _pass_on(self, extensions: Iterable[r.Lengthen]) -> None:
        """Extends other sites' copies of the fields that were released while they were held."""
        for one in extensions:
            if keys := released_while_held(self._catalog.view, one):
                sites = known_writers(self._catalog.view, runs_of(keys), self._asker.others)
                await all_of([self._ask(site, MatchExpiries(keys, one.expires)) for site in sites])
                await self._ask(self._here, MatchExpiries(keys, one.expires))  # if copied back
