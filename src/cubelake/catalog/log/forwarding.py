"""Sends a gateway's changes to the site's sequencer, which puts everyone's into one entry.

Gateways that each appended their own would race for every index. The sequencer is only a habit:
any gateway may still append, and does if the sequencer is slow. See batches.py for why that is
safe, and journal/one-sequencer.md for what it gains.
"""

import math
from collections import defaultdict
from functools import partial

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.batches import Batch
from cubelake.catalog.log.replica import Replica
from cubelake.errors import Unavailable
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.transport import Call
from cubelake.transport.server import Handlers

LEAST_PATIENCE, MOST_PATIENCE = 0.15, 2.0  # seconds, for the sequencer
USUAL_WAITS = 4  # of which the patience is made
AVOID_FOR = 5.0  # seconds, a sequencer that has failed or been overtaken


class PlaceBatch(Call[None]):
    """The body is the batch as an entry, which the log up to the mark lacks."""

    generation: int
    mark: Mark


class Forwarder:
    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._usual_wait = 0.0
        self._failed_at = defaultdict[str, float](lambda: -math.inf)  # by sibling
        self.handlers: Handlers = {PlaceBatch: self._place_for_sibling}

    async def place(self, batch: Batch) -> None:
        """As `Replica.place`, but through the sequencer if that is quick."""
        catalog, began = self._catalog, runtime().monotonic()
        if not (sequencer := self._sequencer()):
            await catalog.place(batch)
            return
        ways = [partial(self._forward, sequencer, batch), partial(catalog.place, batch)]
        patience = min(LEAST_PATIENCE + USUAL_WAITS * self._usual_wait, MOST_PATIENCE)
        if await first_of(ways, Hedging(patience)):
            self._failed_at[sequencer.name] = runtime().monotonic()
        else:
            self._usual_wait += (runtime().monotonic() - began - self._usual_wait) / 4

    def _sequencer(self) -> GatewayLink | None:
        """The last by name that serves, since the first has upkeep to do. None for this one."""
        gateways, lately = self._gateways, runtime().monotonic() - AVOID_FOR
        later = [link for link in gateways.siblings if link.name > gateways.name and link.serving]
        prompt = [one for one in later if self._failed_at[one.name] < lately and not one.is_late()]
        return max(prompt, key=lambda link: link.name, default=None)

    async def _forward(self, sequencer: GatewayLink, batch: Batch) -> bool:
        catalog = self._catalog
        batch.state = state = catalog.state
        await sequencer.small.call(PlaceBatch(state.generation, state.mark()), [batch.entry])
        await catalog.current()
        if not catalog.batches.is_settled(batch):
            raise Unavailable(f"{sequencer.name} has another history of the catalog")
        return False

    async def _place_for_sibling(self, call: PlaceBatch, body: memoryview) -> None:
        catalog = self._catalog
        catalog.require_working()
        catalog.require_standing()
        if catalog.state.index < call.mark.entry:
            await catalog.sync()
        if not catalog.has_seen_all_since(call.generation, call.mark):
            raise Unavailable("the sequencer cannot tell whether the change is in the log")
        await catalog.place(Batch.of(bytes(body), catalog.state))
