"""Names the holders of the catalog's log, and replaces those that stay silent or are leaving."""

import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NameHolders, WriteOff
from cubelake.membership.gateways import Gateways

log = logging.getLogger(__name__)


async def name_log_holders(catalog: Replica, gateways: Gateways) -> None:
    if not (catalog.ready and gateways.leads()):
        return
    wanted = catalog.log_replicas.wanted_holders(gateways.config.sites[gateways.site])
    if wanted != list(catalog.view.log_holders) and gateways.siblings_agree():
        await catalog.propose(NameHolders(wanted))
        log.info("the catalog's log is now held by %s", ", ".join(wanted))
    written_off = catalog.log_replicas.wanted_written_off()
    if written_off != sorted(catalog.view.written_off) and gateways.siblings_agree():
        await catalog.propose(WriteOff(written_off))
