"""Takes other sites' news of a run."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs import older_news, sparing
from cubelake.host.process import Background
from cubelake.runs import holes
from cubelake.runs.record import RunName, RunRecord, in_turns, news_until, older_stamps
from cubelake.transport.server import Handlers

ROUNDS = 5  # of comparing, since fields may be saved during each


class Learner:
    def __init__(
        self,
        catalog: Replica,
        asker: Asker,
        reader: FieldReader,
        background: Background,
        compare_noted: Callable[[str], Awaitable[None]],
    ) -> None:
        self._catalog, self._asker, self._reader = catalog, asker, reader
        self._background, self._compare_noted = background, compare_noted
        self._comparing: dict[RunName, asyncio.Task[None]] = {}
        self.handlers: Handlers = {
            older_news.Brought: functools.partial(older_news.answer, catalog, asker)
        }

    async def learn(self, news: RunRecord) -> None:
        """Leaves the record as it is if the news cannot be taken yet."""
        if _is_older(view := self._catalog.view, news):
            seen = view.record(news.run).seen
            await self._learn_in_turns(news_until(news, seen, older_stamps(news)))
        if not _is_older(self._catalog.view, news):
            await self._learn_in_turns(news)

    async def _learn_in_turns(self, news: RunRecord) -> None:
        """Takes it as it was stated.

        Subscribers have gone on during a maintenance, so the site must log its changes in the order
        in which they were made. What a restart or an order hides depends on that order too.
        """
        view = self._catalog.view
        is_returning, streams = not view.maintenance.serves, view.streams_of_run(news.run.name)
        has_orders = sum(map(len, news.orders.values())) > 1
        keeps_order = streams and (is_returning or has_orders or _has_restart(news))
        seen = holes.as_before(view.record(news.run), news).seen
        for piece in in_turns(news, seen) if keeps_order else [news]:
            await self._learn(piece)
            if self._lacks(piece):
                return

    def _lacks(self, news: RunRecord) -> bool:
        view = self._catalog.view
        return holes.as_before(view.record(news.run), news).lacks(news.seen)

    async def _learn(self, news: RunRecord) -> None:
        while earlier := self._comparing.get(news.run):
            await asyncio.wait([earlier])
        view = self._catalog.view
        if _is_older(view, news) or view.comparisons_for_news(news):
            # After a long cut this takes longer than the caller waits, and must then go on.
            self._comparing[news.run] = task = self._background.spawn(self._compare_and_learn(news))
            await asyncio.wait([task])
        else:
            await self._catalog.propose(Learn(news, different=()))

    async def _compare_and_learn(self, news: RunRecord) -> None:
        try:
            if _meets_rivals(self._catalog.view, news):
                await self._compare_noted(news.run.name)
            for _ in range(ROUNDS):
                with contextlib.suppress(Unavailable), self._catalog.pinned():
                    await self._catalog.propose(await self._judged(news))
                if not self._lacks(news):
                    return
        finally:
            del self._comparing[news.run]

    async def _judged(self, news: RunRecord) -> Learn:
        if _is_older(view := self._catalog.view, news):
            return await older_news.judged(view, self._reader, self._asker, news)
        return await sparing.judged(view, self._reader, news)


def _is_older(view: View, news: RunRecord) -> bool:
    return view.record(news.run).lacks(older_stamps(news))


def _has_restart(news: RunRecord) -> bool:
    return any(one.restart for one in news.scopes.values())


def _meets_rivals(view: View, news: RunRecord) -> bool:
    """A restart from before format 6 has no fingerprints, so overlaps are compared first."""
    is_bare = _is_older(view, news) and _has_restart(news)
    return is_bare and any(name == news.run.name for name, _ in view.rivals)
