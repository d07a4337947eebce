"""Answers the calls to a site in maintenance, mostly with the code that the site itself runs."""

import asyncio
import contextlib
from typing import cast

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.maintenance.absent_catalog import AbsentCatalog
from cubelake.gateway.maintenance.held_cursors import unless_cursor_is_held
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.calls import Opened, OpenResult
from cubelake.gateway.reading.packing import unpack
from cubelake.gateway.replication.calls import Listed, ListSteps
from cubelake.gateway.replication.source import list_steps
from cubelake.gateway.runs.calls import Amend, Compare, Compared, StepCounts
from cubelake.gateway.runs.correction_expiry import MatchExpiries
from cubelake.gateway.runs.spreading import FetchNews, TakeNews
from cubelake.gateway.runs.versions.calls import FindHoldings, Holdings, SelectHoldings
from cubelake.gateway.subscriptions.calls import (
    AwaitChange,
    CompareSteps,
    ForgetCursor,
    Look,
    Looked,
)
from cubelake.protocol.snapshot import NOT_HEARD, with_filling_in
from cubelake.query.completeness.gaps import MAINTENANCE, Gap
from cubelake.transport import Reply
from cubelake.transport.server import Handlers


class StandIn:
    def __init__(self, site: str, catalog: AbsentCatalog, usual: Handlers, routes: Routes) -> None:
        """The `usual` handlers work on that catalog."""
        usual = unless_cursor_is_held(cast(Replica, catalog), site, usual)
        self._site, self._catalog, self._usual, self._routes = site, catalog, usual, routes
        self._account = catalog.account
        self.handlers: Handlers = usual | {
            OpenResult: self._open,
            Look: self._look,
            AwaitChange: self._await_change,
            CompareSteps: self._compare_steps,
            SelectHoldings: self._holdings,
            FindHoldings: self._holdings,
            ListSteps: self._list_steps,
            Compare: self._compare,
            Amend: self._amend,
            MatchExpiries: self._change,
            ForgetCursor: self._change,
            TakeNews: self._exchange,
            FetchNews: self._exchange,
        }

    async def view(self) -> View:
        return await self._catalog.current()

    async def _open(self, call: OpenResult, body: memoryview) -> Reply[Opened]:
        """Names the fields, and reads none. Other sites' copies then take their places."""
        arrived = arrival.set(None)  # It has a view of this site's own catalog.
        try:
            reply: Reply[Opened] = await self._usual[OpenResult](
                replace(call, names_only=True), body
            )
        finally:
            arrival.reset(arrived)
        opened, account = reply.value, self._account
        rows = unpack(opened.site_result).rows
        opened.gaps = [
            Gap(g, np.array([0, n]).tobytes(), MAINTENANCE) for g, n in rows.items() if n
        ]
        opened.history.mixed = []  # It cannot end its marks, and those copies have their own.
        unheard = with_filling_in(NOT_HEARD)
        opened.account_mark = unheard if account.is_altered else str(account.closed_at)
        return reply

    async def _look(self, call: Look, body: memoryview) -> Looked:
        """Each log ends where it did when the site closed. Later changes are only in its history.

        The site will number those by itself, so no position may count them yet.
        """
        looked: Looked = await self._usual[Look](replace(call, runs=None), body)
        for source in looked.sources:
            source.last = self._account.last_changes.get(source.name, source.last)
            source.entries = [entry for entry in source.entries if entry.number <= source.last]
        if self._is_since_closing(looked.mark):
            looked.mark = str(self._account.closed_at)
        return looked

    async def _await_change(self, call: AwaitChange, body: memoryview) -> None:
        """Only the account's end is news."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._catalog.until_ended(), call.wait)

    async def _compare_steps(self, call: CompareSteps, body: memoryview) -> None:
        """The other site compares, since only it can log what it finds."""
        if not await self._routes.answering_for(call.site):
            await self._routes.ask(call.site, replace(call, site=self._site), 1.0)

    async def _holdings(self, call: SelectHoldings | FindHoldings, body: memoryview) -> Holdings:
        """The whole time of the maintenance has one mark."""
        if isinstance(call, SelectHoldings) and self._is_since_closing(call.mark):
            call = replace(call, mark=None)
        if isinstance(call, FindHoldings) and self._is_since_closing(call.marks.get(self._site)):
            call = replace(call, marks={})
        found: Holdings = await self._usual[type(call)](call, body)
        return replace(found, mark=str(self._account.closed_at))

    async def _list_steps(self, call: ListSteps, body: memoryview) -> Listed:
        """So a copy or a mirror is held up only by a field that no other site can send."""
        view = await self._catalog.current()
        listed = list_steps(view.narrowed(call.steps.projects), call)
        if offer := listed.offer:
            runs = {one.run.name for one in offer.records}
            offer.rivalled = b"".join(own for (run, _), own in view.rivals.items() if run in runs)
        return replace(listed, mark=str(self._account.closed_at))

    async def _compare(self, call: Compare, body: memoryview) -> Compared:
        compared: Compared = await self._usual[Compare](call, body)
        return replace(compared, mark=compared.mark and str(self._account.closed_at))

    async def _amend(self, call: Amend, body: memoryview) -> StepCounts:
        counts: StepCounts = await self._usual[Amend](call, body)
        if counts.sources:
            await self._catalog.confirm()
        return counts

    async def _change(self, call: MatchExpiries | ForgetCursor, body: memoryview) -> object:
        reply = await self._usual[type(call)](call, body)
        if isinstance(call, ForgetCursor) or call.expires:
            await self._catalog.confirm()
        return reply

    async def _exchange(self, call: TakeNews | FetchNews, body: memoryview) -> object:
        """What this site has logged while the account is in force, the other will fetch."""
        reply = await self._routes.handlers[type(call)](call, body)
        await self._catalog.current()
        return reply

    def _is_since_closing(self, mark: str | None) -> bool:
        return bool(mark and Mark.parse(mark).entry >= self._account.closed_at.entry)
