"""Takes other sites' news of a run, and keeps the fields that a higher attempt only repeated.

An upload could not compare its bytes with this site's if this site was silent. So they are compared
here, before its claims hide anything.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn
from cubelake.catalog.state.veils import sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Key, Place, Run, Span
from cubelake.gateway.simulations.comparing import comparison_of
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.host.process import Background
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, is_news

FIELDS_A_CALL = 5000
PAUSES = 0.0, 0.25, 0.5, 1.0  # seconds before each try. A link may return one way first.


class Learner:
    def __init__(
        self, catalog: Replica, asker: Asker, reader: FieldReader, background: Background
    ) -> None:
        self._catalog, self._asker, self._reader = catalog, asker, reader
        self._background = background
        self._comparing: dict[RunName, asyncio.Task[None]] = {}

    async def learn(self, news: RunRecord) -> None:
        while task := self._comparing.get(news.run):
            await asyncio.wait([task])
        if not any(self._catalog.view.replaced_by(news, site) for site in news.seen):
            await self._catalog.propose(Learn(news))
            return
        # After a long cut this takes longer than the caller waits, and must then go on.
        task = self._comparing[news.run] = self._background.spawn(self._compare_and_learn(news))
        await asyncio.wait([task])
        if is_news(self._catalog.view.record(news.run), news, self._catalog.format):
            raise Unavailable("the catalog did not take the news of a higher attempt")

    async def _compare_and_learn(self, news: RunRecord) -> None:
        try:
            same = list[Place]()
            for site in (site for site in self._asker.others if site in news.seen):
                keys = _keys_of(self._catalog.view, self._catalog.view.replaced_by(news, site))
                with contextlib.suppress(Unavailable):  # The higher attempt then has them all.
                    while batch := list(itertools.islice(keys, FIELDS_A_CALL)):
                        same += await self._same_as_at(site, news.run, batch)
            await self._catalog.propose(Learn(news, selections_of(set(same))))
        finally:
            del self._comparing[news.run]

    async def _same_as_at(self, site: str, run: RunName, keys: list[Key]) -> list[Place]:
        moments, numbers = [at for _, at in keys], sorted({number for number, _ in keys})
        span = Span(Run(run.name, None, run.project), min(moments), max(moments))
        call = comparison_of(self._catalog.view, span, numbers, keys)
        for pause in PAUSES:
            await asyncio.sleep(pause)
            with contextlib.suppress(Unavailable), self._catalog.pinned():
                theirs = (await self._asker.ask(site, call, len(keys) / 1e4)).digests
                own = {
                    at: saved for at in theirs if (saved := self._catalog.view.locate(*keys[at]))
                }
                digests = await self._reader.digests([saved.address for saved in own.values()])
                return [
                    Place(saved.stream.name, saved.sequence, keys[at][0])
                    for (at, saved), digest in zip(own.items(), digests, strict=True)
                    if digest == theirs[at]
                ]
        raise Unavailable(f"{site} cannot be asked for its bytes")


def _keys_of(view: View, selections: list[FieldSelection]) -> Iterator[Key]:
    steps = [view.stream_of(one).moments(sequences_in(one.steps)) for one in selections]
    for one, moments in zip(selections, steps, strict=True):
        yield from (
            (number, at) for at in moments.pairs() for number in sorted(one.variables or ())
        )
