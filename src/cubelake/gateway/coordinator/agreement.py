"""Whether the sites' results, which were read a moment apart, can stand side by side.

Sites that go on changing never agree on everything, however often they are read. So a result that
is in question is compared with a later listing of its site, and stands unless the difference
matters to this answer.
"""

import functools
from collections.abc import Awaitable, Callable, Mapping

from cubelake.catalog.eras import Mark
from cubelake.errors import Conflict, PeerBug, Unavailable
from cubelake.gateway.coordinator import moves
from cubelake.gateway.coordinator.histories import Lag, lagging
from cubelake.gateway.coordinator.site_stream import SiteStream
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.reading.calls import FirstApplied, ResultHistory
from cubelake.gateway.runs.spreading import relay
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.tasks import all_of

Streams = Mapping[str, SiteStream]  # by site
Listing = Callable[[str, str | None], Awaitable[SiteStream]]  # of a site, now or at a mark


class Agreement:
    """Of one answer. `known` is shared by all of a gateway's. `is_fixed`: it reads a snapshot."""

    def __init__(
        self,
        routes: Routes,
        threads: Workshop,
        known: moves.Known,
        listing: Listing,
        *,
        is_fixed: bool,
    ) -> None:
        self._routes, self._threads, self._listing = routes, threads, listing
        self._ask = functools.partial(routes.ask, expected=1.0)
        self._known, self._is_fixed = known, is_fixed
        self._known_then: dict[tuple[str, str], moves.Known] = {}  # by a result's site and mark
        self._agreed: dict[str, str] = {}  # the marks of results whose lags do no harm

    def note(self, name: str, history: ResultHistory, known: moves.Known) -> None:
        """Of every result. `known` is from before its site began to bring itself up to date."""
        self._known_then[name, history.mark] = known
        if not self._is_fixed:
            moves.learn(self._known, name, history)

    def known_before(self, name: str, mark: str) -> moves.Known:
        """For a result that is read again, which is as old as its mark."""
        return self._known_then.get((name, mark), {})

    def lags(self, streams: Streams) -> dict[str, list[Lag]]:
        if self._agreed and _marks(streams).items() <= self._agreed.items():
            return {}
        return lagging({name: stream.opened for name, stream in streams.items()})

    async def outdated(self, streams: Streams, *, at_first: bool = False) -> set[str]:
        """The sites that must be read again. They have been given the news that they lacked.

        `at_first`, that is all which lag, since a snapshot on which sites agree is of more use.
        """
        may_stand = self._is_fixed or not at_first
        if lags := self.lags(streams):
            found = [self._behind(name, own, streams, may_stand) for name, own in lags.items()]
            if behind := set[str]().union(*await all_of(found)):
                return behind
            self._agreed = _marks(streams)
        histories = {name: stream.opened.history for name, stream in streams.items()}
        known_then = {name: self._known_then[name, own.mark] for name, own in histories.items()}
        asked = [] if self._is_fixed else moves.in_question(histories, known_then)
        are_early = await all_of([self._is_early(name, streams) for name in asked]) if asked else []
        return {name for name, is_early in zip(asked, are_early, strict=True) if is_early}

    async def _behind(
        self, name: str, lags: list[Lag], streams: Streams, may_stand: bool
    ) -> set[str]:
        for lag in lags:
            try:
                await relay(self._ask, [lag.run], lag.ahead, name)
            except Unavailable:
                return {name, lag.ahead}  # That shows which of the two has fallen silent.
        if not may_stand:
            return {name}
        try:
            stands = await self._is_untouched(name, lags, streams)
        except PeerBug:
            raise
        except Unavailable:
            return {name}
        if self._is_fixed and not stands:
            raise _mixed(name, lags[0])
        return set() if stands else {name}

    async def _is_untouched(self, name: str, lags: list[Lag], streams: Streams) -> bool:
        """Whether the news changed nothing of the result.

        The site is listed as it was when it had just heard, so the answer's snapshot passes too.
        An account that still has the result's mark has hidden and shown nothing since.
        """
        opened = streams[name].opened
        if self._is_fixed and opened.account_mark == opened.history.mark:
            return True
        ahead = [(lag.run, streams[lag.ahead].opened.history) for lag in lags]
        facts = [
            (run, one.facts_applied)
            for run, history in ahead
            for one in history.runs + history.restarted
            if one.run == run
        ]
        if not (mark := await self._ask(name, FirstApplied(facts))):
            return False
        read_at = Mark.parse(opened.history.mark)
        later = await self._listing(name, mark)
        has_lost = later.opened.history.last_gone > read_at.entry
        return not (has_lost or await self._has_gained(later, streams))

    async def _is_early(self, name: str, streams: Streams) -> bool:
        known = dict(self._known)
        try:
            if await self._has_gained(await self._listing(name, None), streams):
                return True
        except PeerBug:
            raise
        except Unavailable:
            return True
        self._known_then[name, streams[name].opened.history.mark] = known
        return False

    async def _has_gained(self, later: SiteStream, streams: Streams) -> bool:
        results = [stream.site_result for stream in streams.values()]
        return await self._threads.run(moves.has_gained, later.site_result, results)


def _marks(streams: Streams) -> dict[str, str]:
    return {name: stream.opened.history.mark for name, stream in streams.items()}


def _mixed(name: str, lag: Lag) -> Conflict:
    return Conflict(
        f"that snapshot was taken before {name} had heard of an attempt that"
        f" {lag.ahead} knew of, and this request would mix the two"
    )
