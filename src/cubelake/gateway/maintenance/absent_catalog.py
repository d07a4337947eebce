"""The catalog of a site in maintenance, as this gateway reads and changes it on its behalf."""

import asyncio
import contextlib

from cubelake.catalog import records as r
from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.tasks import all_of
from cubelake.gateway.maintenance.calls import LogAccount
from cubelake.gateway.other_sites.asking import Asker
from cubelake.host.process import Pacer
from cubelake.model.slices import Address


def in_maintenance(site: str) -> Unavailable:
    return Unavailable(f"{site} is in maintenance")


class AbsentCatalog:
    """It has the methods of a `Replica` that answering a call takes."""

    def __init__(
        self, own: Replica, asker: Asker, site: str, period: int, account: OpenAccount
    ) -> None:
        self._own, self._asker, self._site, self._period = own, asker, site, period
        self.account, self.view, self.format = account, account.view, account.view.format
        self._followed: tuple[View | None, int] = None, -1  # how far in this site's own catalog
        self._deferred: tuple[r.Deferrable, ...] = ()
        self._following = asyncio.Lock()

    async def current(self) -> View:
        """Raises Unavailable unless the account is in force at some moment during the call."""
        own = await self._own.current()
        async with self._following:
            account, reached = own.accounts.get(self._site), own.index
            if not (account and account.in_force and account.period == self._period):
                raise Unavailable(f"{self._site} is returning from maintenance")
            (view, index), pacer = self._followed, Pacer()
            for run in own.records_changed_since(index if view is own else -1):
                self.account.learn(own.record(run))
                await pacer.rest()
            if account.deferred is not self._deferred:
                applied = set(map(id, self._deferred))
                for record in (one for one in account.deferred if id(one) not in applied):
                    self.account.apply(record)
            self._followed, self._deferred = (own, reached), account.deferred
        return self.view

    sync = current

    async def until_ended(self) -> None:
        while self._own.view.sites_in_maintenance.get(self._site) == self._period:
            await self._own.changed.wait()

    def pinned(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    async def require_format(self, needed: int, feature: str) -> None:
        await self._own.require_format(needed, feature)

    async def propose(self, record: r.Record) -> int:
        """Keeps the change for the site's return."""
        match record:
            case r.Commit(appends=[], facts=[]):
                await self._defer([*record.lengthen], everywhere=True)
            case r.MoveCursor() | r.DropCursor():
                await self._defer([record], everywhere=True)
            case r.NoteWriter() | r.NoteRivals():
                await self._defer([record], everywhere=False)
            case r.Learn():
                await self._own.propose(record)
            case r.NoteInquiry():  # It has no uploads to hold back.
                pass
            case _:
                raise in_maintenance(self._site)
        await self.current()
        return 1

    async def _defer(self, records: list[r.Deferrable], *, everywhere: bool) -> None:
        """What a user was promised goes to every site, since any of them may be stopped."""
        view, call = self._own.view, LogAccount(r.Defer(self._site, self._period, records))
        others = set(self._asker.others).difference(view.sites_in_maintenance) if everywhere else ()
        if records and not (
            await self._own.propose(call.record)
            and all(await all_of([self._asker.ask(site, call) for site in sorted(others)]))
        ):
            raise Unavailable(f"{self._site} is returning from maintenance")


class AbsentFields:
    """In place of a `FieldReader`. As with lost fields, only their steps' checksums are known."""

    async def digests(
        self, addresses: list[Address], *, verify: bool = False
    ) -> list[bytes | None]:
        return [None] * len(addresses)
