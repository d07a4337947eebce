"""Bytes stay for as long as a running request may read them."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropSnapshot
from cubelake.config import Settings
from cubelake.membership.gateways import Gateways
from cubelake.runtime import runtime


class RunningRequests:
    def __init__(self, catalog: Replica, gateways: Gateways, settings: Settings) -> None:
        self._catalog, self._gateways, self._settings = catalog, gateways, settings
        self._kept_since: dict[str, float] = {}  # when each kept snapshot was first noticed

    async def outlast(self, index: int) -> None:
        """Until every request that could have planned on a state before `index` is over."""
        while not self.have_passed(index):
            await asyncio.sleep(self._settings.heartbeat / 2)
            await self._drop_a_lapsed_snapshot()

    async def _drop_a_lapsed_snapshot(self) -> None:
        """Nobody else does, if a gateway of its request has stopped and none has resumed it."""
        kept, now = self._catalog.view.kept_snapshots, runtime().monotonic()
        self._kept_since = {name: self._kept_since.get(name, now) for name in kept}
        for name, since in self._kept_since.items():
            if now - since > self._settings.request_deadline:
                await self._catalog.propose(DropSnapshot(name, kept[name][0]))
                return

    def have_passed(self, index: int) -> bool:
        deadline = self._settings.request_deadline
        horizons = [
            link.horizon
            for link in self._gateways.siblings
            if link.up or not (link.refused or link.silent_for() > deadline)
        ]
        horizons += [entry for _, entry in self._catalog.view.kept_snapshots.values()]
        own = self._catalog.oldest_pin()
        return min(horizons, default=index) >= index and (own is None or own >= index)
