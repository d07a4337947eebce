"""Brings every site's copies of the simulations' records up to date with this one's.

A gateway that changes a record sends the news at once. One gateway of each site also sends on
whatever has changed lately, wherever it came from, so news goes round a cut link and outlasts it.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Learn
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.runs import doubt
from cubelake.runs.record import RunName, RunRecord, Versions, is_behind, is_news, merge, news_since
from cubelake.scheduling.tasks import answers_from
from cubelake.transport import Call
from cubelake.transport.server import Handlers

FACTS_A_CALL = 50  # of each site and record. Taking them holds up the other site's event loop.
RECORDS_A_CALL = 50
CALLS_A_ROUND = 10
Ask = Callable[[str, Call[Any]], Awaitable[Any]]  # calls a site


class TakeNews(Call[list[Versions]]):
    """Has a site merge news into its records. Replies with what each has seen by then."""

    news: list[RunRecord]


class FetchNews(Call[list[tuple[RunRecord, bool]]]):
    """Asks for what copies that have seen so much lack, and whether still more is to come."""

    copies: list[tuple[RunName, Versions]]


async def relay(
    ask: Ask, runs: Sequence[RunName], source: str, target: str, are_new: bool = False
) -> None:
    """Gives one site what another knows of these records."""
    for at in range(0, len(runs), RECORDS_A_CALL):
        if await offer(ask, runs[at : at + RECORDS_A_CALL], source, target, are_new):
            raise Unavailable(f"{target} cannot compare its fields with a higher attempt's yet")


async def offer(
    ask: Ask, runs: Sequence[RunName], source: str, target: str, are_new: bool = False
) -> set[RunName]:
    """Returns the runs whose news the target cannot take yet. They hold up no others.

    If they have only just begun, the target is not first asked what it knows of them.
    """
    seen = [{} for _ in runs] if are_new else await ask(target, TakeNews([*map(RunRecord, runs)]))
    copies, untaken = list(zip(runs, seen, strict=True)), set[RunName]()
    while copies:
        fetched, copies = await ask(source, FetchNews(copies)), []
        seen = await ask(target, TakeNews([news for news, _ in fetched]))
        for (news, is_unfinished), own in zip(fetched, seen, strict=True):
            if is_behind(own, news.seen):
                untaken.add(news.run)
            elif is_unfinished:
                copies.append((news.run, own))
    return untaken


class Spreader:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        asker: Asker,
        learn: Callable[[RunRecord], Awaitable[object]] | None = None,
    ) -> None:
        self._learn = learn or (lambda news: catalog.propose(Learn(news)))
        self._catalog, self._nodes, self._gateways, self._asker = catalog, nodes, gateways, asker
        # By site: the generations of both catalogs, and the entry here that `_unsent` goes up to.
        self._noted: dict[str, tuple[tuple[int, int], int]] = {}
        self._unsent = defaultdict[str, dict[RunName, None]](dict)  # by site, the oldest first
        self.handlers: Handlers = {TakeNews: self._take, FetchNews: self._fetch}

    async def add(self, facts: RunRecord) -> list[str]:
        """Adds facts to a record here, and spreads them. Returns the sites that were not told.

        Those are told once they can be reached.
        """
        added = AddFacts(facts, self._nodes.site, self._nodes.now())
        await self._catalog.propose(added)
        return await self.spread([facts.run])

    async def spread(self, runs: Sequence[RunName], are_new: bool = False) -> list[str]:
        """Updates other sites' copies of these records. Returns the sites that did not confirm."""
        asked, ask, here = self._asker.others, self._asker.ask, self._nodes.site
        told = await answers_from(asked, lambda site: relay(ask, runs, here, site, are_new))
        return [site for site in asked if site not in told]

    async def look_up(self, runs: Sequence[RunName]) -> tuple[list[RunRecord], list[str]]:
        """Returns runs' sites, writers and schedules as any site knows them, and who is silent.

        A grid file has no record, and stands for the runs whose cells it places at this site.
        """
        view = await self._catalog.current()
        runs = [one for run in runs for one in sorted(view.runs_placed_by(run.name)) or [run]]
        known = [view.record(run) for run in runs]
        call = FetchNews([(one.run, one.seen) for one in known if not one.run.project])
        asked = self._asker.others if call.copies else []
        answers = await answers_from(asked, lambda site: self._asker.ask(site, call))
        known += [news for answer in answers.values() for news, _ in answer]
        found = {run: RunRecord(run) for run in runs}
        for one in known:
            told = RunRecord(one.run, one.sites, schedule=one.schedule, writers=one.writers)
            found[one.run] = merge(found[one.run], told)
        return list(found.values()), [site for site in asked if site not in answers]

    async def relay(self, runs: Sequence[RunName], source: str, target: str) -> None:
        await relay(self._asker.ask, runs, source, target)

    async def send_changes(self) -> None:
        if self._catalog.ready and self._gateways.leads():
            await asyncio.gather(*map(self._send_changes, self._asker.others))

    async def _send_changes(self, site: str) -> None:
        """Sends the latest changes first, so that news never waits behind old records.

        It begins anew once either catalog has been rebuilt, since that may have lost some.
        """
        view, links = self._catalog.view, self._gateways.partners(site)
        reported = (link.presence and link.presence.applied for link in links)
        theirs = max((applied[0] for applied in reported if applied), default=0)
        generations, since = self._noted.get(site, (None, -1))
        since = since if generations == (view.generation, theirs) else -1
        self._noted[site], unsent = ((view.generation, theirs), view.index), self._unsent[site]
        for run in reversed(view.records_changed_since(since)):
            unsent[run] = unsent.pop(run, None)
        untaken = set[RunName]()
        with contextlib.suppress(Unavailable):
            for _ in range(CALLS_A_ROUND):
                untried = (run for run in reversed(unsent) if run not in untaken)
                if runs := list(itertools.islice(untried, RECORDS_A_CALL)):
                    untaken |= await offer(self._asker.ask, runs, self._nodes.site, site)
                for run in set(runs) - untaken:
                    del unsent[run]

    async def _take(self, call: TakeNews, body: memoryview) -> list[Versions]:
        view = await self._catalog.current()
        told = [doubt.signed(news, self._nodes.site) for news in call.news]
        unknown = [news for news in told if is_news(view.record(news.run), news)]
        await asyncio.gather(*map(self._learn, unknown))
        return [self._catalog.view.record(news.run).seen for news in told]

    async def _fetch(self, call: FetchNews, body: memoryview) -> list[tuple[RunRecord, bool]]:
        view, found = await self._catalog.current(), []
        for run, seen in call.copies:
            record = view.record(run)
            news = news_since(record, seen, FACTS_A_CALL)
            found.append((news, any(news.seen[site] < record.seen[site] for site in news.seen)))
        return found
