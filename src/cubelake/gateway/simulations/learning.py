"""Takes other sites' news of a run, and keeps the fields that a higher attempt only repeated.

An upload could not compare its bytes with this site's if this site was silent. So they are compared
here, before its claims hide anything. The news waits until the uploading site can be asked.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn
from cubelake.catalog.simulations.findings import Contest
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Compare, Key, Place, Run, Span
from cubelake.gateway.simulations.comparing import comparison_of
from cubelake.gateway.simulations.contested import digests_at, fields_in
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.host.process import Background
from cubelake.model.moments import Moments
from cubelake.runtime import runtime
from cubelake.simulations import attempts, kept_digests
from cubelake.simulations.attempts import Attempt
from cubelake.simulations.record import RunName, RunRecord, Versions, in_turns, news_since
from cubelake.transport import Call
from cubelake.transport.server import Handlers

FIELDS_A_CALL = 5000
ROUNDS = 5  # of comparing, each for the fields that were saved during the last
PAUSES = 0.0, 0.25, 0.5, 1.0  # seconds before each try. A link may return one way first.
Verdicts = defaultdict[bool | None, set[Place]]  # by whether they are the same, if that is known
Digests = dict[int, bytes]  # by place among the fields asked, of those that are known


class Brought(Call[Digests | None]):
    """Asks what an attempt brought to a site. Another passes that on, or else replies None."""

    site: str
    attempt: Attempt
    fields: Compare
    is_direct: bool = True  # whether it is sent to that site itself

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
        self.handlers: Handlers = {Brought: self._answer}

    async def learn(self, news: RunRecord) -> None:
        """Leaves the record as it is if the news cannot be taken yet.

        Subscribers have gone on during a maintenance, so the site must log its changes in the order
        in which they were made. So it does where it can if a replay may spare fields a restart.
        """
        view = self._catalog.view
        seen, is_returning = view.record(news.run).seen, not view.maintenance.serves
        keeps_order = is_returning or (view.format >= 5 and _restarts_late(news, seen))
        if not (keeps_order and view.streams_of_run(news.run.name)):
            return await self._learn(news)
        for piece in in_turns(news, seen):
            await self._learn(piece)
            if self._catalog.view.record(news.run).lacks(piece.seen):
                return None if is_returning else await self._learn(news)

    async def _learn(self, news: RunRecord) -> None:
        silent = set[str]()
        while earlier := self._comparing.get(news.run):
            await asyncio.wait([earlier.task])
            silent |= earlier.silent
        sites = {one.site for one in self._catalog.view.contested_by(news)}
        if not sites:
            different = () if self._catalog.format >= 5 else None
            await self._catalog.propose(Learn(news, different=different))
        if not sites or sites & silent:
            return
        # After a long cut this takes longer than the caller waits, and must then go on.
        task = self._background.spawn(self._compare_and_learn(news, silent := set()))
        self._comparing[news.run] = _Comparison(task, silent)
        await asyncio.wait([task])

    async def _compare_and_learn(self, news: RunRecord, silent: set[str]) -> None:
        try:
            verdicts = Verdicts(set)
            for _ in range(ROUNDS):
                if site := await self._compare_the_rest(news, verdicts):
                    silent.add(site)
                    return
                same = selections_of(verdicts[True] - verdicts[None] - verdicts[False])
                uncompared = selections_of(verdicts[None] - verdicts[False])
                different, now = selections_of(verdicts[False]), runtime().wall_time()
                await self._catalog.propose(Learn(news, same, uncompared, different, now))
                if not self._catalog.view.record(news.run).lacks(news.seen):
                    return
        finally:
            del self._comparing[news.run]

    async def _compare_the_rest(self, news: RunRecord, verdicts: Verdicts) -> str | None:
        """Adds the contested fields that have no verdict. Returns a site that it could not ask."""
        view, judged = self._catalog.view, set[Place]().union(*verdicts.values())
        contests = [(one, fields_in(view, one.fields)) for one in view.contested_by(news)]
        for contest, fields in contests:
            rest = (one for one in fields if one[0] not in judged)
            while batch := dict(itertools.islice(rest, FIELDS_A_CALL)):
                try:
                    are_same = await self._compare(contest, news.run, batch)
                except Unavailable:
                    return contest.site
                for place in batch:
                    verdicts[are_same.get(place)].add(place)
        return None

    async def _compare(
        self, contest: Contest, run: RunName, fields: dict[Place, Key]
    ) -> dict[Place, bool]:
        """Returns whether each field has the bytes that the attempt brought, if those are known."""
        if contest.site not in self._asker.others:  # It has been removed.
            return {}
        places, keys = [*fields], [*fields.values()]
        moments, numbers = [at for _, at in keys], sorted({number for number, _ in keys})
        span = Span(Run(run.name, None, run.project), min(moments), max(moments))
        asked = comparison_of(self._catalog.view, span, numbers, keys)
        for pause in PAUSES:
            await asyncio.sleep(pause)
            with contextlib.suppress(Unavailable), self._catalog.pinned():
                told = await self._ask_by_any_way(Brought(contest.site, contest.attempt, asked))
                theirs = {places[at]: digest for at, digest in told.items()}
                own = await digests_at(self._catalog.view, self._reader, theirs)
                return {place: own.get(place) == digest for place, digest in theirs.items()}
        raise Unavailable(f"{contest.site} cannot be asked for its bytes")

    async def _ask_by_any_way(self, call: Brought) -> Digests:
        """News goes round a cut link, and so must the question that it raises."""
        if (digests := await self._ask_directly(call)) is not None:
            return digests
        others = [one for one in self._asker.others if one != call.site]
        work = _work_of(call) + 1.0  # so that a site which waits in vain does not seem silent too
        call = replace(call, is_direct=False)
        told = await answers_from(others, lambda by: self._asker.ask(by, call, work))
        for digests in told.values():
            if digests is not None:
                return digests
        raise Unavailable(f"no site reaches {call.site}")

    async def _ask_directly(self, call: Brought) -> Digests | None:
        with contextlib.suppress(Unavailable):
            if call.site in self._asker.others:
                return await self._asker.ask(call.site, call, _work_of(call))
        return None

    async def _answer(self, call: Brought, body: memoryview) -> Digests | None:
        """The site's readable fields stand in for the digests that it has not kept."""
        if not call.is_direct:
            return await self._ask_directly(replace(call, is_direct=True))
        asked = call.fields
        readable = (await self._asker.ask(call.site, asked, _work_of(call))).digests
        identities = [variable.identity for variable in asked.variables]
        which, moments = np.frombuffer(asked.which, "<i8").tolist(), Moments.unpack(asked.moments)
        labels = [
            kept_digests.label_of(identities[at], moment, call.attempt)
            for at, moment in zip(which, moments.pairs(), strict=True)
        ]
        kept = self._catalog.view.kept_digests(asked.span.run.name)
        return readable | kept_digests.look_up(kept, labels)


def _restarts_late(news: RunRecord, seen: Versions) -> bool:
    """Whether an unheard restart follows an unheard upload whose fields it would not hide."""
    claims = attempts.claims_in(news_since(news, seen).claims)
    are_restarts = attempts.is_restart(claims)
    uploads = attempts.chosen(claims, ~are_restarts)
    return any(
        ((uploads["stamp"] < one["stamp"]) & (uploads["rank"] >= one["rank"])).any()
        for one in attempts.chosen(claims, are_restarts)
    )


def _work_of(call: Brought) -> float:
    """Returns the seconds that it may take, at 10,000 fields in each."""
    return len(call.fields.which) / 8 / 1e4
