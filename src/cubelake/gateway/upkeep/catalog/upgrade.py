"""Moves a site to the newest format, once every one of its processes reads it."""

import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Upgrade
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import lacks_era
from cubelake.protocol.formats import NEWEST_FORMAT

log = logging.getLogger(__name__)


def upgrade_waits_for(catalog: Replica, nodes: Nodes, gateways: Gateways) -> list[str]:
    """The processes that run an older release, or are down and so may come back with one."""
    if catalog.format >= NEWEST_FORMAT:
        return []
    links: list[NodeLink | GatewayLink] = [*gateways.siblings, *nodes.all.values()]
    unmarked = [node for node in nodes.up() if node.vitals and lacks_era(node.vitals)]
    return [link.name for link in links if link.reads_format < NEWEST_FORMAT or link in unmarked]


async def upgrade_when_ready(catalog: Replica, nodes: Nodes, gateways: Gateways) -> None:
    """A gateway with another config may know of processes that this one does not."""
    behind = catalog.ready and catalog.format < NEWEST_FORMAT
    if behind and gateways.siblings_agree() and not upgrade_waits_for(catalog, nodes, gateways):
        await catalog.propose(Upgrade(NEWEST_FORMAT))
        log.info("the site now uses format %d", NEWEST_FORMAT)
