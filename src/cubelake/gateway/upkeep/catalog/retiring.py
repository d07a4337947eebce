"""Retires nodes that stay silent from the catalog's log, and takes them back when they answer.

A retired node is given no entries. So a starting gateway need not wait for it: see log/belief.py.
"""

import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Retire
from cubelake.membership.gateways import Gateways

log = logging.getLogger(__name__)


async def retire_silent_nodes(catalog: Replica, gateways: Gateways) -> None:
    if not (catalog.ready and gateways.leads()):
        return
    wanted = catalog.log_replicas.to_retire()
    if wanted != catalog.view.retired and gateways.siblings_agree():
        await catalog.propose(Retire(sorted(wanted)))
        log.info("retired from the catalog's log: %s", ", ".join(sorted(wanted)) or "no node")
