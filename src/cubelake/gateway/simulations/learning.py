"""Takes other sites' news of a run. It needs no other site for that."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations import sparing
from cubelake.host.process import Background
from cubelake.runtime import runtime
from cubelake.simulations import attempts
from cubelake.simulations.record import RunName, RunRecord, in_turns

ROUNDS = 5  # of comparing, since fields may be saved during each


class Learner:
    def __init__(self, catalog: Replica, reader: FieldReader, background: Background) -> None:
        self._catalog, self._reader, self._background = catalog, reader, background
        self._comparing: dict[RunName, asyncio.Task[None]] = {}

    async def learn(self, news: RunRecord) -> None:
        """Leaves the record as it is if the news cannot be taken yet.

        Subscribers have gone on during a maintenance, so the site must log its changes in the order
        in which they were made. What a restart hides depends on that order too.
        """
        view = self._catalog.view
        restarts = attempts.is_restart(attempts.claims_in(news.claims)).any()
        keeps_order = (restarts or not view.maintenance.serves) and view.streams_of_run(
            news.run.name
        )
        for piece in in_turns(news, view.record(news.run).seen) if keeps_order else [news]:
            await self._learn(piece)
            if self._catalog.view.record(news.run).lacks(piece.seen):
                return

    async def _learn(self, news: RunRecord) -> None:
        while earlier := self._comparing.get(news.run):
            await asyncio.wait([earlier])
        if (view := self._catalog.view).format < 6:
            if record := _judged_in_format_5(view, news):
                await self._catalog.propose(record)
        elif view.comparisons_for_news(news):
            # After a long cut this takes longer than the caller waits, and must then go on.
            self._comparing[news.run] = task = self._background.spawn(self._compare_and_learn(news))
            await asyncio.wait([task])
        else:
            await self._catalog.propose(Learn(news, different=()))

    async def _compare_and_learn(self, news: RunRecord) -> None:
        try:
            for _ in range(ROUNDS):
                with self._catalog.pinned():
                    record = await sparing.judged(self._catalog.view, self._reader, news)
                await self._catalog.propose(record)
                if not self._catalog.view.record(news.run).lacks(news.seen):
                    return
        finally:
            del self._comparing[news.run]


def _judged_in_format_5(view: View, news: RunRecord) -> Learn | None:
    """Its claims hide fields. News of an upload that did not compare them waits for format 6."""
    if view.format < 5:
        return Learn(news)
    record = Learn(news, different=(), at=runtime().wall_time())
    for one in view.contested_by(news):
        if one.scope.changes and view.site in one.scope.counted:
            record.different = (*(record.different or ()), *one.fields)
        else:
            record.uncompared += tuple(one.fields)
    # A site cannot be upgraded before its maintenance has ended.
    return None if record.uncompared and view.maintenance.serves else record
