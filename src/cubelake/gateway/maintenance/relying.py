"""Keeps other sites' accounts, and decides when this gateway answers from one.

A maintenance can end without the sites whose gateways are all stopped. So a gateway that has
started needs the word of the site itself, of a gateway that has had such word, or of an operator.
"""

import asyncio
import contextlib
from collections.abc import Callable

from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Deferrable, EndAccount, HoldSteps, RelyOnAccount
from cubelake.catalog.state.rows import Account
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.federation.routes import Asker, Routes
from cubelake.gateway.maintenance.absent_catalog import AbsentCatalog
from cubelake.gateway.maintenance.backlogs import catch_up, keep
from cubelake.gateway.maintenance.calls import (
    Backlogs,
    FetchBacklogs,
    FetchDeferred,
    FetchPeriod,
    LatestPeriod,
    ListRecords,
    LogAccount,
    LogBacklog,
)
from cubelake.gateway.maintenance.stand_in import StandIn
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runs.record import RunName
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from, note_seen
from cubelake.transport.server import Handlers

ANSWER_WAIT = 2.0
COPY_EVERY = 5.0  # seconds
LOOK_EVERY = 0.05  # for an account that another gateway logs


class Accounts:
    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        routes: Routes,
        asker: Asker,
        handlers_for: Callable[[str, AbsentCatalog], Handlers],
    ) -> None:
        self._catalog, self._routes, self._asker = catalog, routes, asker
        self._gateways, self._handlers_for = gateways, handlers_for
        self._sure: dict[str, int] = {}  # by site, the period of which it has had word
        self._expected: dict[str, tuple[bytes, float]] = {}  # each account's digest, and until when
        self._copied, self._next_copy = set[str](), 0.0  # the sites whose backlogs it has copied
        self._stand_ins: dict[tuple[str, int], asyncio.Task[StandIn | None]] = {}
        self.handlers: Handlers = {
            LogAccount: self._log,
            FetchPeriod: self._latest_period,
            FetchDeferred: self._deferred,
            LogBacklog: self._log_backlog,
            FetchBacklogs: self._backlogs,
            ListRecords: self._list_records,
        }

    async def answering_for(self, site: str) -> Handlers:
        """Returns the handlers that answer in the site's place, if any do."""
        stand_in = await self._stand_in_for(site)
        return stand_in.handlers if stand_in else {}

    async def arrives(self, site: str) -> Handlers:
        """As `answering_for`, but a site closes a moment before its account comes into force."""
        account = self._catalog.view.accounts.get(site, Account())
        if account.pieces and not account.in_force:
            if self._expected.get(site, (b"", 0.0))[0] != account.digest:
                self._expected[site] = account.digest, runtime().monotonic() + ANSWER_WAIT
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._expected[site][1] - runtime().monotonic()):
                    while site not in (await self._catalog.current()).sites_in_maintenance:
                        await asyncio.sleep(LOOK_EVERY)
        return await self.answering_for(site)

    async def views(self) -> dict[str, View]:
        """Returns the accounts that it answers from, by site."""
        found = {}
        for site in self._catalog.view.sites_in_maintenance:
            with contextlib.suppress(Unavailable):
                if stand_in := await self._stand_in_for(site):
                    found[site] = await stand_in.view()
        return found

    async def _stand_in_for(self, site: str) -> StandIn | None:
        account = self._catalog.view.accounts.get(site)
        if not (account and account.in_force):
            return None
        task = self._stand_ins.get(key := (site, account.period))
        if not task:
            task = self._stand_ins[key] = asyncio.create_task(self._open(site, account))
            task.add_done_callback(note_seen)
        stand_in = await asyncio.shield(task)
        return None if self._catalog.view.may_lack_changes(*key) else stand_in

    def in_doubt(self) -> list[str]:
        """Returns the sites whose accounts it has, but may not use."""
        periods = self._catalog.view.sites_in_maintenance
        return [site for site, period in periods.items() if self._sure.get(site) != period]

    def _in_service(self) -> list[str]:
        """Returns the other sites, but for those that are sure to be closed."""
        closed = self._catalog.view.sites_in_maintenance.keys() - self.in_doubt()
        return [site for site in self._asker.others if site not in closed]

    async def _catch_up(self, site: str, period: int) -> None:
        """Fetches what was acknowledged for the site without this one."""
        view, others = self._catalog.view, self._asker.others
        own = view.maintenance
        if own.stage == "over" and not view.backlog(site, period).is_whole:
            keepers = [one for one in others if one != site]
            told = await answers_from(keepers, lambda one: self._asker.ask(one, FetchBacklogs()))
            await catch_up(self._catalog, self._asker.ask, told, others, own.period)

    async def _copy_backlogs(self) -> None:
        """A new or closed site was sent no changes, and those that were may leave the lake."""
        view, others = self._catalog.view, self._asker.others
        is_closed = view.maintenance.stage == "closed"
        sites = [one for one in others if is_closed or one not in self._copied]
        is_due = runtime().monotonic() >= self._next_copy and self._gateways.leads()
        if not (sites and is_due):
            return
        self._next_copy = runtime().monotonic() + COPY_EVERY
        sites = [one for one in sites if self._gateways.partners(one)]
        told = await answers_from(sites, lambda one: self._asker.ask(one, FetchBacklogs()))
        own = (self._routes.here, view.maintenance.period) if is_closed else None
        for site, period, backlog in (one for kept in told.values() for one in kept):
            if site in others or (site, period) == own:
                await keep(self._catalog, site, period, backlog)
        self._copied.update(told)

    async def vouch(self, site: str) -> None:
        """Takes an operator's word that the site has been closed ever since it gave its account."""
        period = (await self._catalog.sync()).sites_in_maintenance.get(site)
        if period is None or await self._ask_around(site, period):
            raise BadRequest(f"{self._routes.here} has no account of {site} that is still in force")
        self._sure[site] = period
        await self._open_if_sure(site, period)

    async def check_on(self, site: str) -> None:
        """For a site that is about to save a step. It may have forgotten its maintenance."""
        if (period := self._catalog.view.sites_in_maintenance.get(site)) is not None:
            await self._ask_around(site, period, has_called=True)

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
                elif not await self._ask_around(site, period):
                    await self._open_if_sure(site, period)
                    await self._catch_up(site, period)
        with contextlib.suppress(Unavailable):
            await self._copy_backlogs()

    async def _open_if_sure(self, site: str, period: int) -> None:
        if self._sure.get(site) == period and not await self.answering_for(site):
            self._stand_ins.pop((site, period), None)
            await self.answering_for(site)

    async def _open(self, site: str, account: Account) -> StandIn | None:
        if await self._ask_around(site, account.period) or self._sure.get(site) != account.period:
            return None
        # A generation of its own tells those who follow its summary that its entries are too.
        opened = await asyncio.to_thread(OpenAccount, account, runtime().random.getrandbits(62))
        catalog = AbsentCatalog(
            self._catalog, self._asker, site, account.period, opened, self._in_service
        )
        return StandIn(site, catalog, self._handlers_for(site, catalog), self._routes)

    async def _ask_around(self, site: str, period: int, *, has_called: bool = False) -> bool:
        """Returns whether any gateway knows that the period has ended, and notes any other word.

        If the site `has_called`, its gateways are asked even before a heartbeat has found them.
        """
        links = [link for own in self._gateways.by_site.values() for link in own]
        if self._sure.get(site) != period:
            await asyncio.gather(*map(self._routes.is_up, self._routes.sites))

        async def ask(link: GatewayLink) -> LatestPeriod:
            try:
                async with asyncio.timeout(ANSWER_WAIT):
                    return (await link.small.call(FetchPeriod(site, period))).value
            except TimeoutError:
                raise Unavailable(f"{link.name} did not answer in time") from None

        asked = (
            self._gateways.by_site[site] if has_called else [one for one in links if one.serving]
        )
        told = (await answers_from(asked, ask)).values()
        if any((one.period, one.has_ended) > (period, False) for one in told):
            await self._catalog.propose(EndAccount(site, period))
            return True
        if any(one.is_sure and one.period == period for one in told):
            self._sure[site] = period
        return False

    async def _log(self, call: LogAccount, body: memoryview) -> bool:
        is_logged = bool(await self._catalog.propose(call.record))
        if is_logged and isinstance(call.record, RelyOnAccount):  # The order may be a repeat.
            await self._ask_around(call.record.site, call.record.period)
            await self._open_if_sure(call.record.site, call.record.period)
            await self._catch_up(call.record.site, call.record.period)
        return is_logged

    async def _log_backlog(self, call: LogBacklog, body: memoryview) -> bool:
        return bool(await self._catalog.propose(call.record))

    async def _backlogs(self, call: FetchBacklogs, body: memoryview) -> Backlogs:
        return [(*key, one) for key, one in (await self._catalog.current()).backlogs.items()]

    async def _latest_period(self, call: FetchPeriod, body: memoryview) -> LatestPeriod:
        view = await self._catalog.current()
        if call.site == self._routes.here:
            own = view.maintenance
            if own.stage == "over" and own.period < call.known:
                await self._catalog.propose(HoldSteps(call.known, self._asker.others))
            if own.serves or own.period < call.known:  # It may have been restored from before it.
                return LatestPeriod(max(own.period, call.known), has_ended=True, is_sure=True)
            return LatestPeriod(own.period, has_ended=False, is_sure=own.stage == "closed")
        account = view.accounts.get(call.site, Account())
        is_sure = self._sure.get(call.site) == account.period
        return LatestPeriod(account.period, account.has_ended, is_sure)

    async def _deferred(self, call: FetchDeferred, body: memoryview) -> list[Deferrable]:
        account = (await self._catalog.current()).accounts.get(call.site, Account())
        return list(account.deferred) if account.period == call.period else []

    async def _list_records(self, call: ListRecords, body: memoryview) -> tuple[list[RunName], int]:
        view = await self._catalog.current()
        return view.records_changed_since(call.since), view.index
