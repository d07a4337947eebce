"""Rereads the embedded catalog, so that damage is found while the nodes can still mend it."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.membership.gateways import Gateways
from cubelake.runtime import runtime

REST = 50  # times as long as a pass took, so that a large catalog does not slow requests
LONGEST_REST = 600.0


async def scrub_catalog(catalog: Replica, gateways: Gateways, settings: Settings) -> None:
    await asyncio.sleep(settings.scrub_pause)
    if catalog.ready and gateways.leads():
        began = runtime().monotonic()
        await catalog.scrub()
        await asyncio.sleep(min(REST * (runtime().monotonic() - began), LONGEST_REST))
