"""Leaves each gateway's edition of the config in the catalog, for siblings that start later."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteEdition
from cubelake.membership.gateways import Gateways


async def record_edition(catalog: Replica, gateways: Gateways) -> None:
    if catalog.ready and gateways.editions.is_to_be_recorded():
        await catalog.propose(NoteEdition(gateways.name, gateways.editions.own))
