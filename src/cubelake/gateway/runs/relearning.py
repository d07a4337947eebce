"""Fills the holes that a restore or a rescue may have left in records: see runs/holes.py.

No site can tell that it was restored. But all its gateways then start anew, so the one that leads
compares each record once with each other site's copy.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.runs.spreading import CALLS_A_ROUND, RECORDS_A_CALL, offer
from cubelake.membership.gateways import Gateways
from cubelake.runs import holes
from cubelake.runs.record import RunName, RunRecord, Versions
from cubelake.transport import Call
from cubelake.transport.server import Handlers

Held = tuple[RunName, Versions, bytes]  # what a copy has seen, and the stamps of its facts


class ListFacts(Call[list[Held]]):
    runs: list[RunName]


class FetchPassedOver(Call[list[RunRecord]]):
    """Asks for the facts that any of these copies has passed over."""

    copies: list[Held]


class FillHoles(Call[list[RunName]]):
    """Replies with the runs whose records have gained a fact."""

    news: list[RunRecord]


class Relearner:
    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        asker: Asker,
        learn: Callable[[RunRecord], Awaitable[object]],
    ) -> None:
        self._catalog, self._gateways, self._asker, self._learn = catalog, gateways, asker, learn
        self._searched: tuple[View | None, int] = None, -1  # how far the records are known
        self._known: set[RunName] = set()
        self._due = defaultdict[str, dict[RunName, None]](dict)  # by site, the latest last
        self.handlers: Handlers = {
            ListFacts: self._list,
            FetchPassedOver: self._fetch,
            FillHoles: self._fill,
        }

    async def compare_records(self) -> None:
        if not (self._catalog.ready and self._gateways.leads()):
            return
        view, (searched, index) = self._catalog.view, self._searched
        if searched is not view:
            self._known, index = set(), -1
        self._searched = view, view.index
        changed = reversed(view.records_changed_since(index))
        self._make_due([run for run in changed if run not in self._known and view.record(run).seen])
        await asyncio.gather(*map(self._compare_with, self._asker.others))

    def _make_due(self, runs: Sequence[RunName]) -> None:
        self._known.update(runs)
        for site in self._asker.others:
            self._due[site] |= dict.fromkeys(runs)

    async def _compare_with(self, site: str) -> None:
        """What this site regains, the others may have passed over too."""
        due, here, later = self._due[site], self._gateways.site, set[RunName]()
        with contextlib.suppress(Unavailable):
            for _ in range(CALLS_A_ROUND):
                untried = (run for run in reversed(due) if run not in later)
                if not (runs := list(itertools.islice(untried, RECORDS_A_CALL))):
                    return
                later |= await offer(self._asker.ask, runs, site, here)
                regained = await self._pass_on(runs, site, here)
                await self._pass_on(runs, here, site)
                for run in set(runs) - later:
                    del due[run]
                self._make_due(regained)

    async def _pass_on(self, runs: list[RunName], source: str, target: str) -> list[RunName]:
        ask = self._asker.ask
        found = await ask(source, FetchPassedOver(await ask(target, ListFacts(runs))))
        return await ask(target, FillHoles(found), 1.0) if found else []

    async def _list(self, call: ListFacts, body: memoryview) -> list[Held]:
        records = map((await self._catalog.current()).record, call.runs)
        return [(one.run, one.seen, holes.stamps_of(one).tobytes()) for one in records]

    async def _fetch(self, call: FetchPassedOver, body: memoryview) -> list[RunRecord]:
        view = await self._catalog.current()
        found = (
            holes.passed_over(view.record(run), seen, np.frombuffer(held, "<f8"))
            for run, seen, held in call.copies
        )
        return [news for news in found if news.seen]

    async def _fill(self, call: FillHoles, body: memoryview) -> list[RunName]:
        await self._catalog.current()
        filled = []
        for told in call.news:
            if (news := holes.lacking(self._catalog.view.record(told.run), told)).seen:
                await self._learn(news)
                if holes.lacking(self._catalog.view.record(told.run), told).seen:
                    raise Unavailable(f"{told.run.name} cannot be compared with its news yet")
                filled.append(told.run)
        return filled
