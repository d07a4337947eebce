"""Bytes stay for as long as a running request may read them."""

import asyncio

from cubelake.gateway.site import Site


async def await_readers(site: Site, index: int) -> None:
    """Until every request that could have planned on a state before `index` is over."""
    while True:
        horizons = [
            link.horizon
            for link in site.gateways.siblings
            if link.up or not (link.refused or link.silent_for() > site.settings.request_deadline)
        ]
        own = site.catalog.oldest_pin()
        if min(horizons, default=index) >= index and (own is None or own >= index):
            return
        await asyncio.sleep(site.settings.heartbeat / 2)
