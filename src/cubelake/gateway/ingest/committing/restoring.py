"""Puts a lost field back where the catalog says that it is, from a copy that was sent again."""

import contextlib

import numpy as np

from cubelake.catalog.log.recovery_quorum import Quorum
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import FindOverdue, Place
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.placing.volumes import Volumes
from cubelake.gateway.locator import Locator
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import COLUMN, POSITION, VOLUME, Address, slices_at, table_of
from cubelake.node.calls import Fetch, Fill, Restore
from cubelake.node.table import AT_COLUMN, AT_POSITION, ENTRY_WIDTH
from cubelake.transport import Reply

CALL_WAIT = 60.0


class Restorer:
    def __init__(self, catalog: Replica, nodes: Nodes, locator: Locator, volumes: Volumes) -> None:
        self._catalog, self._nodes, self._locator, self._volumes = catalog, nodes, locator, volumes

    async def restore(self, sent: Address, lost: Address) -> None:
        """Returns once it is synced on every node of its volume that is up."""
        copy = await self._fetch(sent)
        entry = table_of(copy.value, ENTRY_WIDTH).copy()
        entry[0, [AT_COLUMN, AT_POSITION]] = lost[COLUMN], lost[POSITION]
        call = Restore(lost[VOLUME], np.asarray(entry, "<i8").tobytes())
        await self._end_search_for(lost[VOLUME])
        placed = await self._with_copies(lost[VOLUME], len(copy.body))
        holders = [node for node in self._holders(lost) if node.up]
        if not Quorum.of(self._nodes.least_copies, self._nodes.all.values()).is_met_by(holders):
            raise Unavailable("too few machines are up to restore a lost field; send it again")
        for node in holders:  # In turn, so that the first settles a race between different bytes.
            if placed is not None:  # so that no late order to free the old copy takes this one
                await node.control.ask(Fill(lost[VOLUME], placed, b"", []), CALL_WAIT)
            await node.writes.call(call, copy.buffers, CALL_WAIT)
        volume = (await self._catalog.sync()).volumes.get(lost[VOLUME])
        if volume and volume.sealed_in and volume.placed != placed:
            raise Unavailable("the lost field's volume has just been sealed; send it again")

    async def _end_search_for(self, number: int) -> None:
        """After a rescue, steps may expire early unless their volume is known to have bytes."""
        overdue = self._catalog.view.overdue
        is_sought = overdue and number in overdue.volumes
        if is_sought and not await self._catalog.propose(FindOverdue([number])):
            raise Unavailable("the lost field may just have expired; send it again")

    async def _with_copies(self, number: int, size: int) -> int | None:
        """Gives a sealed volume copies again, since a stripe never changes.

        Returns the entry that placed them, or None if the volume is not in a stripe.
        """
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.sealed_in and not volume.disks:
            await self._catalog.propose(
                Place(number, volume.placed, list(self._volumes.choose_nodes(size)))
            )
            volume = self._catalog.view.volumes.get(number)
        return volume.placed if volume and volume.sealed_in else None

    async def _fetch(self, address: Address) -> Reply[bytes]:
        for node in self._holders(address):
            with contextlib.suppress(Unavailable):
                reply = await node.bulk.call(
                    Fetch(slices_at([address]).tobytes()), timeout=CALL_WAIT
                )
                if reply.value:
                    return reply
        raise Unavailable("the upload's volume was closed; send the step again")

    def _holders(self, address: Address) -> list[NodeLink]:
        layout = self._locator.layout_of(address[VOLUME])
        return self._nodes.holding(layout.disks if layout else ())
