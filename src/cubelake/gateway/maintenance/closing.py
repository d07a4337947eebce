"""Takes this site into maintenance, and out of it. Each step is logged, or is safe to repeat."""

import asyncio
import contextlib
from collections.abc import Collection
from typing import Any, TypeVar

import xxhash

from cubelake.catalog.accounts import pack_account
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import (
    AccountPiece,
    AccountRecord,
    AdvanceMaintenance,
    BeginBacklog,
    MaintenanceStage,
    RelyOnAccount,
)
from cubelake.catalog.state.rows import Maintenance
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.federation.routes import Asker, Routes
from cubelake.gateway.maintenance.absent_catalog import in_maintenance, read_digests
from cubelake.gateway.maintenance.backlogs import pass_records
from cubelake.gateway.maintenance.calls import FetchPeriod, LogAccount, LogBacklog
from cubelake.gateway.maintenance.held_cursors import unless_cursor_is_held
from cubelake.gateway.maintenance.returning import Returner
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.protocol.status import MaintenanceReceipt
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from, note_seen
from cubelake.transport import Call
from cubelake.transport.server import Handlers

R = TypeVar("R")
PIECE_BYTES = 512 << 10
WORK = 20.0  # seconds that a site may take to log a piece, or to open a large account
FIRST_TRY_WAIT = 5.0


def only_while_serving(catalog: Replica, site: str, handlers: Handlers) -> Handlers:
    """Returns handlers that refuse while other sites may have changed what this one holds."""
    handlers = unless_cursor_is_held(catalog, site, handlers)

    async def guarded(call: Call[Any], body: memoryview) -> Any:
        if not catalog.view.maintenance.serves:
            await catalog.current()
        if (before := catalog.view.maintenance).serves:
            reply = await handlers[type(call)](call, body)
            after = catalog.view.maintenance  # The handler has brought it up to date.
            was_rescued = "rescued" in (before.stage, after.stage) and after.period == before.period
            if after == before or after.stage == "stopping" or was_rescued:
                return reply
        raise in_maintenance(site)

    return dict.fromkeys(handlers, guarded)


class Closer:
    def __init__(self, catalog: Replica, routes: Routes, asker: Asker, reader: FieldReader) -> None:
        self._reader = reader
        self._catalog, self._routes, self._asker, self._here = catalog, routes, asker, routes.here
        self._returner = Returner(catalog, routes, asker, lambda *asked: self._ask(*asked))
        self._first_try: asyncio.Task[None] | None = None

    async def require_serving(self) -> None:
        """A restored site's first requests wait for one try to hear the other sites."""
        if self._catalog.view.maintenance.stage == "rescued":
            if not self._first_try:
                self._first_try = asyncio.create_task(self._end_if_rescued())
                self._first_try.add_done_callback(note_seen)
            await asyncio.wait([self._first_try], timeout=FIRST_TRY_WAIT)
        if not self._catalog.view.maintenance.serves:
            raise in_maintenance(self._here)

    async def begin(self) -> MaintenanceReceipt:
        """The site serves reads until the others have its account, and only then do they use it."""
        own = (await self._catalog.sync()).maintenance
        if own.stage == "over":  # The clock keeps a rescued catalog from using a number again.
            own = await self._advance(max(own.period + 1, int(runtime().wall_time())), "stopping")
        self._require_begun(own, period := own.period)
        view = self._catalog.view
        digests = await read_digests(view, self._reader)
        account = await pack_account(self._catalog, digests)
        digest = xxhash.xxh3_128_digest(account)
        pieces = [account[at : at + PIECE_BYTES] for at in range(0, len(account), PIECE_BYTES)]
        awaited = sorted(self._catalog.view.holds)
        backlog = BeginBacklog(self._here, period, awaited, is_empty=own.stage == "stopping")

        async def hand_over(site: str) -> None:
            await pass_records(self._ask, self._here, site)
            await self._ask(site, LogBacklog(backlog))
            for number, piece in enumerate(pieces):
                await self._log_at(site, AccountPiece(self._here, period, digest, number, piece))

        absent = self._catalog.view.sites_in_maintenance
        others = [site for site in self._asker.others if site not in absent]
        given = await answers_from(await self._periods_at(others), hand_over)
        self._require_begun(own := await self._advance(period, "closed", given), period)
        eras = self._catalog.view.eras
        terms = RelyOnAccount(self._here, period, digest, len(pieces), own.closed_at, eras)
        told = await answers_from(given, lambda site: self._log_at(site, terms))
        untold = [site for site in others if site not in told]
        return MaintenanceReceipt(self._here, list(told), untold)

    async def end(self, stopped: Collection[str]) -> MaintenanceReceipt:
        own = (await self._catalog.sync()).maintenance
        if self._here in (self._routes.check_site(s) for s in stopped if s not in own.keepers):
            raise BadRequest(f"{self._here} is the site that returns, so it cannot be stopped")
        if own.stage == "over":
            return MaintenanceReceipt(self._here, [], [])
        return await self._end(own, stopped)

    async def _end(self, own: Maintenance, stopped: Collection[str]) -> MaintenanceReceipt:
        periods = await self._periods_at(self._asker.others)
        others, period = list(periods), own.period
        silent = [site for site in self._asker.others if site not in others]
        if unnamed := [site for site in silent if site not in stopped]:
            raise Conflict(
                f"{self._here} takes no writes yet, since {', '.join(unnamed)} cannot be reached"
                " and may take it to be in maintenance. Try again later. If all gateways there are"
                f" stopped, say so with --stopped {unnamed[0]}"
            )
        latest = max([period, *periods.values()])  # A rescue may have lost it.
        is_known = own.stage != "rescued" or latest > period
        if own.stage in ("closed", "ending"):
            await self._require_keepers(own, others, stopped)
        own = await self._advance(period, "ending")
        if own.period != period or own.stage == "over":  # Another call has ended it meanwhile.
            return MaintenanceReceipt(self._here, [], [])
        await self._returner.take_over(others, latest, is_known=is_known)
        await self._advance(period, "over")
        return MaintenanceReceipt(self._here, others, silent)

    async def _require_keepers(
        self, own: Maintenance, answering: list[str], stopped: Collection[str]
    ) -> None:
        """Refuses to end while sites that have left the lake may be alone in knowing a change."""
        gone = [site for site in own.keepers if site not in (*self._asker.others, *stopped)]
        if gone and not await self._returner.is_kept_whole(answering, own.period):
            raise Conflict(
                f"{self._here} stays in maintenance, since only {', '.join(gone)} may know what was"
                f" withdrawn, restarted or extended meanwhile. Put {gone[0]} back into the lake"
                " until the maintenance has ended. If it is gone for good, give those changes up"
                f" with --stopped {gone[0]}"
            )

    async def finish_returning(self) -> None:
        """Asks again for what a rescue, or an end without some sites, has left it lacking."""
        await self._returner.hear_awaited()
        await self._end_if_rescued()

    async def _end_if_rescued(self) -> None:
        if self._catalog.view.maintenance.stage == "rescued":
            with contextlib.suppress(Conflict, Unavailable):  # Status and each refusal tell of it.
                if (own := (await self._catalog.sync()).maintenance).stage == "rescued":
                    await self._end(own, ())

    async def _advance(
        self, period: int, stage: MaintenanceStage, keepers: Collection[str] = ()
    ) -> Maintenance:
        await self._catalog.propose(AdvanceMaintenance(period, stage, tuple(keepers)))
        return self._catalog.view.maintenance

    def _require_begun(self, own: Maintenance, period: int) -> None:
        if own.period != period or own.stage not in ("stopping", "closed"):
            raise Conflict(
                f"{self._here} has begun to end its maintenance: finish that with --end first"
            )

    async def _periods_at(self, sites: list[str]) -> dict[str, int]:
        """Returns the latest period that each has heard of, if it answers."""
        told = await answers_from(sites, lambda one: self._asker.ask(one, FetchPeriod(self._here)))
        return {site: latest.period for site, latest in told.items()}

    async def _log_at(self, site: str, record: AccountRecord) -> None:
        if not await self._ask(site, LogAccount(record)):
            raise Unavailable(f"{site} was given another account meanwhile")

    async def _ask(self, site: str, call: Call[R]) -> R:
        return await self._asker.ask(site, call, WORK)
