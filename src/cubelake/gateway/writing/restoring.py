"""Puts a lost field back where the catalog says that it is, from a copy that was sent again."""

import contextlib

import numpy as np

from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.membership.node_link import NodeLink
from cubelake.model.pieces import Address, pieces_at, table_of
from cubelake.node.calls import Fetch, Restore
from cubelake.node.table import AT_COLUMN, AT_POSITION, ENTRY_WIDTH
from cubelake.transport import Reply

CALL_WAIT = 60.0


async def restore(site: Site, sent: Address, lost: Address) -> None:
    """Returns once it is synced on every node of its volume that is up."""
    copy = await _fetch(site, sent)
    entry = table_of(copy.value, ENTRY_WIDTH).copy()
    entry[0, [AT_COLUMN, AT_POSITION]] = lost[1:]
    call = Restore(lost[0], np.asarray(entry, "<i8").tobytes())
    holders = [node for node in _holders(site, lost) if node.up]
    if len(holders) < site.nodes.least_copies:
        raise Unavailable("too few nodes are up to restore a lost field; send it again")
    for node in holders:  # In turn, so that the first settles a race between different bytes.
        await node.writes.call(call, copy.buffers, CALL_WAIT)


async def _fetch(site: Site, address: Address) -> Reply[bytes]:
    for node in _holders(site, address):
        with contextlib.suppress(Unavailable):
            reply = await node.bulk.call(Fetch(pieces_at([address]).tobytes()), timeout=CALL_WAIT)
            if reply.value:
                return reply
    raise Unavailable("the upload's volume was closed; send the step again")


def _holders(site: Site, address: Address) -> list[NodeLink]:
    layout = site.layout_of(address[0])
    return site.nodes.holding(layout.disks if layout else ())
