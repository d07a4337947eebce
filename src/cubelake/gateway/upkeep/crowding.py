"""Finds the data that lies too close together, whenever the failure domains change."""

import asyncio

from cubelake.catalog.view import View
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.repair import Repairer
from cubelake.host.process import Background, Pacer
from cubelake.membership.nodes import Nodes


class CrowdingSearch:
    """A new machine concerns every volume, though it has none of them."""

    def __init__(
        self, nodes: Nodes, locator: Locator, repairer: Repairer, background: Background
    ) -> None:
        self._nodes, self._locator = nodes, locator
        self._repairer, self._background = repairer, background
        self._searched: object = None  # the domains for which the last search began
        self._search: asyncio.Task[None] | None = None

    @property
    def is_owed(self) -> bool:
        is_running = self._search is not None and not self._search.done()
        return is_running or self._searched != self._domains()

    def look(self, view: View) -> None:
        if self._searched != (domains := self._domains()):
            self.stand_down()
            self._searched, self._search = domains, self._background.spawn(self._find(view))

    def stand_down(self) -> None:
        if self._search:
            self._search.cancel()
        self._searched = self._search = None

    def _domains(self) -> object:
        health = self._nodes.health()
        return health.domains, health.staying_domains

    async def _find(self, view: View) -> None:
        health, pacer = self._nodes.health(), Pacer()
        for number in list(view.volumes):
            if (layout := self._locator.layout_of(number)) and health.is_crowded(layout):
                self._repairer.short[number] = None
                self._repairer.losses.crowded.add(number)
            elif layout and health.is_doubled(layout):
                self._repairer.short[number] = None
            await pacer.rest()
