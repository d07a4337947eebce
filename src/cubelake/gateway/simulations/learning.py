"""Takes other sites' news of a run, and keeps the fields that a higher attempt only repeated.

An upload could not compare its bytes with this site's if this site was silent. So they are compared
here, before its claims hide anything. Until they can be, the news is not taken.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn
from cubelake.catalog.state.veils import sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Compare, Compared, Key, Place, Run, Span
from cubelake.gateway.simulations.comparing import comparison_of
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.host.process import Background
from cubelake.simulations.record import FieldSelection, RunName, RunRecord
from cubelake.transport import Call
from cubelake.transport.server import Handlers

FIELDS_A_CALL = 5000
PAUSES = 0.0, 0.25, 0.5, 1.0  # seconds before each try. A link may return one way first.


class CompareAt(Call[Compared | None]):
    """Has a site pass a comparison on to another. Replies with None if that is silent."""

    site: str
    call: Compare

    def needs_format(self) -> int:
        return 5


class _Comparison(NamedTuple):
    task: asyncio.Task[None]
    silent: set[str]  # the sites that it could not ask


class Learner:
    def __init__(
        self, catalog: Replica, asker: Asker, reader: FieldReader, background: Background
    ) -> None:
        self._catalog, self._asker, self._reader = catalog, asker, reader
        self._background = background
        self._comparing: dict[RunName, _Comparison] = {}
        self.handlers: Handlers = {CompareAt: self._pass_on}

    async def learn(self, news: RunRecord) -> None:
        """Leaves the record as it is if the news cannot be taken yet."""
        silent = set[str]()
        while earlier := self._comparing.get(news.run):
            await asyncio.wait([earlier.task])
            silent |= earlier.silent
        sites = {site for site in news.seen if self._catalog.view.replaced_by(news, site)}
        if not sites:
            await self._catalog.propose(Learn(news))
        if not sites or sites & silent:
            return
        # After a long cut this takes longer than the caller waits, and must then go on.
        task = self._background.spawn(self._compare_and_learn(news, silent := set()))
        self._comparing[news.run] = _Comparison(task, silent)
        await asyncio.wait([task])

    async def _compare_and_learn(self, news: RunRecord, silent: set[str]) -> None:
        try:
            same = list[Place]()
            for site in (site for site in self._asker.others if site in news.seen):
                keys = _keys_of(self._catalog.view, self._catalog.view.replaced_by(news, site))
                try:
                    while batch := list(itertools.islice(keys, FIELDS_A_CALL)):
                        same += await self._same_as_at(site, news.run, batch)
                except Unavailable:
                    silent.add(site)
                    return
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
                theirs = (await self._ask_by_any_way(site, call)).digests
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

    async def _ask_by_any_way(self, site: str, call: Compare) -> Compared:
        """News goes round a cut link, and so must the question that it raises."""
        with contextlib.suppress(Unavailable):
            return await self._asker.ask(site, call, _work_of(call))
        others = [one for one in self._asker.others if one != site]
        work = _work_of(call) + 1.0  # so that a site which waits in vain does not seem silent too
        told = await answers_from(
            others, lambda by: self._asker.ask(by, CompareAt(site, call), work)
        )
        if compared := next(filter(None, told.values()), None):
            return compared
        raise Unavailable(f"no site reaches {site}")

    async def _pass_on(self, call: CompareAt, body: memoryview) -> Compared | None:
        with contextlib.suppress(Unavailable):
            if call.site in self._asker.others:
                return await self._asker.ask(call.site, call.call, _work_of(call.call))
        return None


def _work_of(call: Compare) -> float:
    """Returns the seconds that it may take, at 10,000 fields in each."""
    return len(call.which) / 8 / 1e4


def _keys_of(view: View, selections: list[FieldSelection]) -> Iterator[Key]:
    steps = [view.stream_of(one).moments(sequences_in(one.steps)) for one in selections]
    for one, moments in zip(selections, steps, strict=True):
        yield from (
            (number, at) for at in moments.pairs() for number in sorted(one.variables or ())
        )
