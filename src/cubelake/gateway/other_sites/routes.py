"""Calling a site, this one or another, through whichever of its gateways answers."""

import functools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from cubelake.errors import Unavailable
from cubelake.flow.hedging import Hedging, first_of
from cubelake.gateway.site import Site
from cubelake.membership.gateways import GatewayLink
from cubelake.membership.link import look_for_restarts
from cubelake.transport import Call, Reply

R = TypeVar("R")
LEAST_HEDGE_DELAY = 0.15


@dataclass(frozen=True, slots=True)
class Route:
    site: Site
    link: GatewayLink | None  # None for this gateway itself

    async def call(self, call: Call[R], *, bulk: bool = False) -> Reply[R]:
        if self.link is None:
            result = await self.site.handlers[type(call)](call, memoryview(b""))
            return result if isinstance(result, Reply) else Reply(result)
        self.link.requests += 1
        try:
            return await (self.link.bulk if bulk else self.link.small).call(call)
        finally:
            self.link.requests -= 1


async def through_any(
    site: Site, name: str, attempt: Callable[[Route], Awaitable[R]], expected: float = 0.0
) -> R:
    """Tries a second gateway once the first has taken well over the `expected` seconds."""
    links = site.gateways.partners(name)
    if name == site.name:
        routes = [Route(site, None), *(Route(site, link) for link in links[:1])]
    else:
        if not links:
            await look_for_restarts(site.gateways.by_site[name])
            links = site.gateways.partners(name)
        routes = [Route(site, link) for link in links]
    if not routes:
        raise Unavailable(f"the site {name} cannot be reached")
    delay = LEAST_HEDGE_DELAY + expected + 2 * min((link.round_trip for link in links), default=0)
    attempts = [functools.partial(attempt, route) for route in routes]
    return await first_of(attempts, Hedging(delay), site.gateways.hedges)


async def ask_site(site: Site, name: str, call: Call[R], expected: float = 0.0) -> R:
    """For calls that are safe to make twice."""
    return (await through_any(site, name, lambda route: route.call(call), expected)).value
