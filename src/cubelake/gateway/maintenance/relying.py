"""Keeps other sites' accounts, and decides when this gateway answers from one."""

import asyncio
import contextlib
from collections.abc import Callable

from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Deferrable, EndAccount
from cubelake.catalog.state.maintenance import Account
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from, note_seen
from cubelake.gateway.maintenance.absent_catalog import AbsentCatalog
from cubelake.gateway.maintenance.calls import FetchDeferred, HasEnded, ListRecords, LogAccount
from cubelake.gateway.maintenance.stand_in import StandIn
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.other_sites.routes import Routes
from cubelake.runtime import runtime
from cubelake.simulations.record import RunName
from cubelake.transport.server import Handlers

ANSWER_WAIT = 2.0


class Accounts:
    def __init__(
        self,
        catalog: Replica,
        routes: Routes,
        asker: Asker,
        handlers_for: Callable[[str, AbsentCatalog], Handlers],
    ) -> None:
        self._catalog, self._routes, self._asker = catalog, routes, asker
        self._handlers_for = handlers_for
        self._stand_ins: dict[tuple[str, int], asyncio.Task[StandIn | None]] = {}
        self.handlers: Handlers = {
            LogAccount: self._log,
            HasEnded: self._has_ended,
            FetchDeferred: self._deferred,
            ListRecords: self._list_records,
        }

    async def answering_for(self, site: str) -> Handlers:
        """Returns the handlers that answer in the site's place, if any do."""
        account = self._catalog.view.accounts.get(site)
        if not (account and account.in_force):
            return {}
        task = self._stand_ins.get(key := (site, account.period))
        if not task:
            task = self._stand_ins[key] = asyncio.create_task(self._open(site, account))
            task.add_done_callback(note_seen)
        stand_in = await asyncio.shield(task)
        return stand_in.handlers if stand_in else {}

    async def check(self) -> None:
        """Opens accounts before requests need them, and drops those that have ended."""
        periods = self._catalog.view.sites_in_maintenance
        for key in self._stand_ins.keys() - periods.items():
            del self._stand_ins[key]
        for site, period in periods.items():
            with contextlib.suppress(Unavailable):
                if site not in self._routes.sites:
                    await self._catalog.propose(EndAccount(site, period))
                elif (site, period) not in self._stand_ins:
                    await self.answering_for(site)
                elif await self._goes_on(site, period) and not await self.answering_for(site):
                    del self._stand_ins[site, period]

    async def _open(self, site: str, account: Account) -> StandIn | None:
        if not await self._goes_on(site, account.period):
            return None
        # A generation of its own tells those who follow its summary that its entries are too.
        opened = await asyncio.to_thread(OpenAccount, account, runtime().random.getrandbits(62))
        catalog = AbsentCatalog(self._catalog, self._asker, site, account.period, opened)
        return StandIn(site, catalog, self._handlers_for(site, catalog), self._routes.handlers)

    async def _goes_on(self, site: str, period: int) -> bool:
        """This site may have been named as stopped, so it takes the word of that one or of all."""
        absent, call = self._catalog.view.sites_in_maintenance, HasEnded(site, period)
        others = [one for one in self._asker.others if one not in absent]

        async def ask_itself(one: str) -> bool:
            try:
                async with asyncio.timeout(ANSWER_WAIT):
                    return (await self._routes.through_any(one, lambda to: to.call(call))).value
            except TimeoutError:
                raise Unavailable(f"{one} did not answer in time") from None

        told = await answers_from(others + [site] * await self._routes.is_up(site), ask_itself)
        if any(told.values()):
            await self._catalog.propose(EndAccount(site, period))
            return False
        return site in told or told.keys() >= set(others)

    async def _log(self, call: LogAccount, body: memoryview) -> bool:
        is_logged = bool(await self._catalog.propose(call.record))
        await self.answering_for(call.record.site)
        return is_logged

    async def _has_ended(self, call: HasEnded, body: memoryview) -> bool:
        view = await self._catalog.current()
        if call.site == self._routes.here:
            return (view.maintenance.period, view.maintenance.serves) != (call.period, False)
        account = view.accounts.get(call.site, Account())
        return (account.period, account.has_ended) > (call.period, False)

    async def _deferred(self, call: FetchDeferred, body: memoryview) -> list[Deferrable]:
        account = (await self._catalog.current()).accounts.get(call.site, Account())
        return list(account.deferred) if account.period == call.period else []

    async def _list_records(self, call: ListRecords, body: memoryview) -> tuple[list[RunName], int]:
        view = await self._catalog.current()
        return view.records_changed_since(call.since), view.index
