"""Gives stripes their aprons, and records their zones: see sealed/zones.py.

Until then a stripe is read as exactly, but some of its reads need a second machine.
"""

import asyncio
import contextlib

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteZones
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Locator
from cubelake.host.process import Pacer
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import FitApron, Zones
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of, answers_from

CALL_WAIT = 20.0
STRIPES_AN_ENTRY, STRIPES_AT_ONCE = 64, 8


async def fit_aprons(
    nodes: Nodes, locator: Locator, stripe: int, mark: int, disks: tuple[str, ...], data_shards: int
) -> Zones | None:
    """None unless the disks of all data shards but the last have answered."""
    call = FitApron(stripe, mark, locator.holders_of([stripe], disks))
    links = nodes.answering(disks[: data_shards - 1])
    if links and len(links) == data_shards - 1:
        with contextlib.suppress(Unavailable):
            return (await all_of([link.control.ask(call, CALL_WAIT) for link in links.values()]))[0]
    return None


class Zoning:
    """For the stripes of older releases and of a rescue, and those whose sealing left it undone."""

    def __init__(self, catalog: Replica, nodes: Nodes, locator: Locator) -> None:
        self._catalog, self._nodes, self._locator = catalog, nodes, locator
        self._view: View | None = None
        self._unseen = 0  # the first volume that has not been looked at
        self._due: dict[int, None] = {}  # stripes, in the order of their turns

    async def catch_up(self) -> None:
        """In half of the time. A stripe that fails waits for the next call."""
        await self._look()
        turns, pacer = list(self._due), Pacer()
        for at in range(0, len(turns), STRIPES_AN_ENTRY):
            began, found = runtime().monotonic(), dict[int, Zones | None]()
            some = turns[at : at + STRIPES_AN_ENTRY]
            for first in range(0, len(some), STRIPES_AT_ONCE):
                found |= await answers_from(some[first : first + STRIPES_AT_ONCE], self._fit)
                await pacer.rest()
            if zones := {number: own for number, own in found.items() if own}:
                await self._catalog.propose(NoteZones(zones))
            await asyncio.sleep(runtime().monotonic() - began)

    async def _look(self) -> None:
        view, pacer = self._catalog.view, Pacer()
        if view is not self._view:
            self._view, self._unseen, self._due = view, 0, {}
        numbers = range(self._unseen, view.next_volume) if self._unseen else list(view.volumes)
        self._unseen = view.next_volume
        for number in numbers:
            if self._lacks_zones(number):
                self._due[number] = None
            await pacer.rest()

    def _lacks_zones(self, number: int) -> bool:
        stripe = volume.stripe if (volume := self._catalog.view.volumes.get(number)) else None
        return bool(stripe and stripe.data_shards > 1 and not stripe.ends)

    async def _fit(self, number: int) -> Zones | None:
        if not self._lacks_zones(number):
            del self._due[number]
            return None
        volume = self._catalog.view.volumes[number]
        if not ((stripe := volume.stripe) and stripe.shard_bytes):
            return None
        place = number, stripe.mark, volume.disks, stripe.data_shards
        return await fit_aprons(self._nodes, self._locator, *place)
