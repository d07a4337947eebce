"""The catalog of a site in maintenance, as this gateway reads and changes it on its behalf."""

import asyncio
import itertools
import math
from collections.abc import Callable
from typing import cast

from cubelake.catalog import records as r
from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log.pins import Pin
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.asking import Asker
from cubelake.gateway.maintenance.account_digests import AbsentFields
from cubelake.gateway.maintenance.backlogs import CHANGES_A_RECORD
from cubelake.gateway.maintenance.calls import LogAccount, LogBacklog
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs import sparing
from cubelake.gateway.subscriptions.sources import runs_in
from cubelake.host.process import Pacer
from cubelake.runs.record import RunRecord, news_until
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of


def in_maintenance(site: str) -> Unavailable:
    return Unavailable(f"{site} is in maintenance")


class AbsentCatalog:
    """It has the methods of a `Replica` that answering a call takes."""

    def __init__(
        self,
        own: Replica,
        asker: Asker,
        site: str,
        period: int,
        account: OpenAccount,
        in_service: Callable[[], list[str]],
    ) -> None:
        self._own, self._asker, self._site, self._period = own, asker, site, period
        self.account, self.view = account, account.view
        self.reader = cast(FieldReader, AbsentFields(self.view))
        self._followed: tuple[View | None, int] = None, -1  # how far in this site's own catalog
        self._deferred: tuple[r.Deferrable, ...] = ()
        self._changes: tuple[r.Deferral, ...] = ()
        self._in_service = in_service
        self._confirmed = set[tuple[float, int]]()  # changes that every site in service has
        self._following = asyncio.Lock()

    async def current(self) -> View:
        """Raises Unavailable unless the account is in force at some moment during the call."""
        own = await self._own.current()
        async with self._following:
            account, reached = own.accounts.get(self._site), own.index
            if not (account and account.in_force and account.period == self._period):
                raise Unavailable(f"{self._site} is returning from maintenance")
            (view, index), pacer = self._followed, Pacer()
            changes = own.backlog(self._site, self._period).changes
            for change in self._from_first_new(changes):
                for run, seen in change.follows:
                    await self._learn(news_until(own.record(run), self.view.record(run).seen, seen))
                self.account.apply(change.records)
                await pacer.rest()
            for run in own.records_changed_since(index if view is own else -1):
                await self._learn(own.record(run))
                await pacer.rest()
            if account.deferred is not self._deferred:
                applied = set(map(id, self._deferred))
                self.account.apply([one for one in account.deferred if id(one) not in applied])
            self._followed, self._deferred = (own, reached), account.deferred
            self._changes = changes
        return self.view

    sync = current

    async def _learn(self, record: RunRecord) -> None:
        await self.account.learn(record, lambda news: sparing.judged(self.view, self.reader, news))

    def _from_first_new(self, changes: tuple[r.Deferral, ...]) -> list[r.Deferral]:
        if changes is self._changes:
            return []
        applied = {one.place for one in self._changes}
        return list(itertools.dropwhile(lambda one: one.place in applied, changes))

    async def until_ended(self) -> None:
        while self._own.view.sites_in_maintenance.get(self._site) == self._period:
            await self._own.changed.wait()

    def pinned(self) -> Pin:
        return Pin(set(), 0)

    async def propose(self, record: r.Record) -> int:
        """Keeps the change for the site's return."""
        match record:
            case r.Commit(appends=[], facts=[]):
                await self._defer([*record.lengthen])
            case r.MoveCursor() | r.DropCursor():
                await self._defer([record])
            case r.NoteWriter() | r.NoteRivals():
                await self._log(LogAccount(r.Defer(self._site, self._period, [record])), list)
            case r.Learn():
                await self._own.propose(record)
            case r.NoteInquiry():  # It has no uploads to hold back.
                pass
            case _:
                raise in_maintenance(self._site)
        await self.current()
        return 1

    async def confirm(self) -> None:
        """Passes on the changes of calls that failed half way, since a retry finds them made."""
        changes = self._own.view.backlog(self._site, self._period).changes
        unsure = [
            one
            for one in changes
            if one.place not in self._confirmed and not isinstance(one.records[0], r.MoveCursor)
        ]
        for at in range(0, len(unsure), CHANGES_A_RECORD):
            await self._share(some := unsure[at : at + CHANGES_A_RECORD])
            self._confirmed.update(one.place for one in some)

    async def _defer(self, records: list[r.Deferrable]) -> None:
        """What a user was promised goes to every site, since any of them may be stopped."""
        if records:
            await self._share([self._stamped(records)])

    def _stamped(self, records: list[r.Deferrable]) -> r.Deferral:
        view, earlier = self.view, self._own.view.backlog(self._site, self._period).changes
        after = math.nextafter(earlier[-1].place[0], math.inf) if earlier else 0.0
        place = max(runtime().wall_time(), after), runtime().random.getrandbits(62)
        names = {one.stream for one in records if isinstance(one, r.Lengthen)}
        sources = {stream.source for name in names if (stream := view.stream(name))}
        runs = sorted({run for source in sources for run in runs_in(view, source)})
        return r.Deferral(place, records, [(run, view.record(run).seen) for run in runs])

    async def _share(self, changes: list[r.Deferral]) -> None:
        call = LogBacklog(r.AddToBacklog(self._site, self._period, changes))
        await self._log(call, self._in_service)

    async def _log(self, call: LogAccount | LogBacklog, others: Callable[[], list[str]]) -> None:
        """This site logs it first, so that a returning one fetches it or is sent it."""
        if not (
            await self._own.propose(call.record)
            and all(await all_of([self._asker.ask(site, call) for site in others()]))
        ):
            raise Unavailable(f"{self._site} is returning from maintenance")
