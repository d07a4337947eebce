"""Bytes stay for as long as a running request may read them."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.membership.gateways import Gateways


class RunningRequests:
    def __init__(self, catalog: Replica, gateways: Gateways, settings: Settings) -> None:
        self._catalog, self._gateways, self._settings = catalog, gateways, settings

    async def outlast(self, index: int) -> None:
        """Until every request that could have planned on a state before `index` is over."""
        while not self.have_passed(index):
            await asyncio.sleep(self._settings.heartbeat / 2)

    def have_passed(self, index: int) -> bool:
        deadline = self._settings.request_deadline
        horizons = [
            link.horizon
            for link in self._gateways.siblings
            if link.up or not (link.refused or link.silent_for() > deadline)
        ]
        own = self._catalog.oldest_pin()
        return min(horizons, default=index) >= index and (own is None or own >= index)
