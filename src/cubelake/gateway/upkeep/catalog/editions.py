"""Leaves each gateway's edition of the config in the catalog, for siblings that start later."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import ListGateways, NoteEdition
from cubelake.membership.gateways import Gateways


async def record_edition(catalog: Replica, gateways: Gateways) -> None:
    if catalog.ready and gateways.editions.is_to_be_recorded():
        await catalog.propose(NoteEdition(gateways.name, gateways.editions.own))


class GatewayList:
    """Tells a rescue who may have acknowledged a change, even if they have left the config."""

    def __init__(self, catalog: Replica, gateways: Gateways) -> None:
        self._catalog, self._gateways = catalog, gateways
        self._config: int | None = None  # the fingerprint of the last one that was listed

    async def keep(self) -> None:
        """It removes others only once for each config, or two gateways might never agree."""
        catalog, gateways = self._catalog, self._gateways
        if catalog.ready:
            listed, config = catalog.view.gateways, gateways.fingerprint
            others = listed if config == self._config else [g.identity for g in gateways.siblings]
            if (wanted := {gateways.identity, *others}) != listed:
                await catalog.propose(ListGateways(sorted(wanted)))
            self._config = config
