"""Calling a site, this one or another, through whichever of its gateways answers."""

import asyncio
import contextlib
import functools
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from operator import attrgetter
from typing import Any, TypeVar

import msgspec

from cubelake.config import Settings
from cubelake.errors import BadRequest, Unavailable
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime
from cubelake.scheduling.decay import RecentWait
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.transport import Call, Reply
from cubelake.transport.server import Handlers

R = TypeVar("R")
# A call is hedged after so many seconds, plus a multiple of what its site has lately taken.
# A second gateway would find the same busy machines, and only add to their work.
LEAST_HEDGE_DELAY, SLOWER = 0.15, 3
OWN_PATIENCE = 1.0  # more, at this site. A sibling helps only if this gateway is cut off from it.
_ROUND_TRIP = attrgetter("round_trip")


class Route(msgspec.Struct, frozen=True):
    routes: "Routes"
    link: GatewayLink | None  # None for this gateway itself
    handlers: Handlers | None = None  # with which it answers for a site in maintenance

    async def call(self, call: Call[R], *, bulk: bool = False, first: bool = False) -> Reply[R]:
        """An answer's `first` batch has lines apart from other `bulk`, and takes the less busy."""
        if self.link is None:
            result = await (self.handlers or self.routes.handlers)[type(call)](
                call, memoryview(b"")
            )
            return result if isinstance(result, Reply) else Reply(result)
        peer = self.link.bulk if bulk else self.link.small
        if first and self.link.first_batches.load <= peer.load:
            peer = self.link.first_batches
        self.link.requests += 1
        try:
            return await peer.call(call)
        finally:
            self.link.requests -= 1

    async def wait_for(self, call: asyncio.Future[Any], patience: float) -> None:
        """Until it has ended. Raises Unavailable if its gateway is silent, and another is not."""
        while self.link:
            received = self.link.bulk_received
            if await self.link.outlasts(call, patience):
                return
            if received == self.link.bulk_received and self.routes.has_stand_in(self.link):
                raise Unavailable(f"{self.link.name} has fallen silent")
        await asyncio.wait([call])


class Routes:
    def __init__(self, gateways: Gateways) -> None:
        self.here = gateways.site
        self.handlers: Handlers = {}  # for calls from gateways, this one included
        self.answering_for: Callable[[str], Awaitable[Handlers]] = _nobody  # as in Route
        self.account_arrives: Callable[[str], Awaitable[Handlers]] = _nobody  # if it is on its way
        self.accounts_in_doubt: Callable[[], list[str]] = list  # by site
        self.check_account: Callable[[str], Awaitable[object]] = _nobody  # of a site that writes
        self._gateways = gateways
        self._waits = defaultdict[tuple[str, float], RecentWait](RecentWait)  # by site, `expected`

    @property
    def sites(self) -> Collection[str]:
        return self._gateways.config.sites

    @property
    def url(self) -> str:
        """One by which clients reach this site."""
        return self._gateways.config.urls()[self.here][0]

    def check_site(self, name: str) -> str:
        if name not in self.sites:
            raise BadRequest(f"unknown site {name!r}: choose from {', '.join(self.sites)}")
        return name

    def has_stand_in(self, link: GatewayLink) -> bool:
        """Whether another gateway of its site has answered a heartbeat since it last did."""
        sites = [site for site, links in self._gateways.by_site.items() if link in links]
        others = [one for site in sites for one in self._gateways.partners(site)]
        return any(one.heard > link.heard and not one.is_doubted() for one in others)

    async def is_up(self, name: str) -> bool:
        """Whether any gateway of another site answers heartbeats."""
        if not self._gateways.partners(name):
            await self._gateways.look_for_starts(name)
        return bool(self._gateways.partners(name))

    async def reach(
        self, name: str, kind: type, attempt: Callable[[Route], Awaitable[R]], expected: float
    ) -> R:
        """As `through_any`, unless the site's account answers that kind of call."""
        handlers = await self.answering_for(name)
        if kind in handlers:
            try:
                return await attempt(Route(self, None, handlers))
            except Unavailable:
                if await self.answering_for(name):  # Otherwise the site may be back.
                    raise
        elif handlers and not await self.is_up(name):
            raise Unavailable(f"{name} is in maintenance")
        try:
            return await self.through_any(name, attempt, expected)
        except Unavailable:
            if handlers or kind not in (handlers := await self.account_arrives(name)):
                raise
        return await attempt(Route(self, None, handlers))

    async def through_any(
        self, name: str, attempt: Callable[[Route], Awaitable[R]], expected: float = 0.0
    ) -> R:
        """Tries a second gateway once the first has taken well over the `expected` seconds.

        Another site is given up only once one of its gateways has refused, or none can be reached.
        """
        gateways = self._gateways
        links = gateways.partners(name)
        if name == self.here:
            return await self._race(name, [None, *links[:1]], attempt, expected + OWN_PATIENCE)
        if not links:
            await gateways.look_for_starts(name)
            links = gateways.partners(name)
        failed, why = list[GatewayLink](), ""
        while True:
            try:
                if links:
                    return await self._race(name, links, attempt, expected)
            except Unavailable as error:
                if type(error) is not Unavailable or await _any_serves(links):
                    raise
                failed, why = failed + links, f": {error}"
            if not (link := await gateways.stand_in(name, failed)):
                raise Unavailable(f"the site {name} cannot be reached{why}")
            links = [link]

    async def _race(
        self,
        site: str,
        links: Sequence[GatewayLink | None],
        attempt: Callable[[Route], Awaitable[R]],
        expected: float,
    ) -> R:
        recent, first = self._waits[site, expected], links[0]
        round_trip = min(map(_ROUND_TRIP, filter(None, links)), default=0)
        delay = LEAST_HEDGE_DELAY + expected + 2 * round_trip + SLOWER * recent.seconds()

        def is_stuck() -> bool:
            return first is not None and first.is_late() and self.has_stand_in(first)

        async def noting(link: GatewayLink | None) -> R:
            due = runtime().monotonic() + round_trip
            result = await attempt(Route(self, link))
            recent.note(runtime().monotonic() - due)
            if first and link is not first:
                first.overtaken_at = runtime().monotonic()
            return result

        attempts = map(functools.partial, itertools.repeat(noting), links)
        return await first_of(attempts, Hedging(delay, is_free=is_stuck), self._gateways.hedges)

    async def ask(self, name: str, call: Call[R], expected: float = 0.0) -> R:
        """Calls the site. The call must be safe to make twice."""
        return (await self.reach(name, type(call), lambda route: route.call(call), expected)).value


async def _nobody(site: str) -> Handlers:
    return {}


async def _any_serves(links: list[GatewayLink]) -> bool:
    """By a new heartbeat, which tells a refusal from a gateway that has just gone."""
    await asyncio.gather(*(link.check() for link in links if link.up))
    return any(link.serving for link in links)


class Asker:
    """Calls other sites for a writer, whom a silent one must not hold up for long."""

    def __init__(self, routes: Routes, settings: Settings) -> None:
        self._routes, self._settings = routes, settings
        self._overdue: dict[str, float] = {}  # by site: until when it counts as silent

    @property
    def others(self) -> list[str]:
        return [name for name in self._routes.sites if name != self._routes.here]

    async def note_writing(self, site: str) -> None:
        """That site is about to save a step, so no account may go on answering for it."""
        await self._routes.check_account(site)

    async def ask(self, name: str, call: Call[R], work: float = 0.0) -> R:
        """Calls a site. `work` is the seconds that it may take beyond those of any call.

        A site that has just timed out is not asked, so that an upload waits for it only once.
        """
        if name == self._routes.here:
            return await self._routes.ask(name, call, expected=1.0 + work)
        if runtime().monotonic() >= self._overdue.get(name, 0.0):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._settings.site_deadline + work):
                    return await self._routes.ask(name, call, expected=0.1 + work)
            self._overdue[name] = runtime().monotonic() + self._settings.heartbeat
        raise Unavailable(f"{name} did not answer in time")
