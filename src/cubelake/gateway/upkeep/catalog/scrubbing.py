"""Rereads the embedded catalog, so that damage is found while the nodes can still mend it."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.membership.gateways import Gateways
from cubelake.runtime import runtime

REST = 50  # times as long as a pass took, so that a large catalog does not slow requests
LONGEST_REST = 600.0


async def scrub_catalog(catalog: Replica, gateways: Gateways, settings: Settings) -> None:
    """It is left alone while the nodes could not replace it, since it may still work till then."""
    await asyncio.sleep(settings.scrub_pause)
    if not (catalog.ready and gateways.leads()):
        return
    if not catalog.log_replicas.doubt_rebuild(await catalog.log_replicas.hear(), catalog.state):
        began = runtime().monotonic()
        await catalog.scrub()
        await asyncio.sleep(min(REST * (runtime().monotonic() - began), LONGEST_REST))
