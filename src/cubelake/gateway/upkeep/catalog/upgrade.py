"""Moves a site to the newest format, once every process of the lake reads it.

Sites share the records of their runs, so none may state a fact that another could not read.
"""

import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Upgrade
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT

log = logging.getLogger(__name__)


def _older_processes(catalog: Replica, nodes: Nodes, gateways: Gateways) -> list[str]:
    """Those of this site that run an older release, or are down and so may come back with one."""
    if catalog.format >= NEWEST_FORMAT:
        return []
    links: list[NodeLink | GatewayLink] = [*gateways.siblings, *nodes.all.values()]
    return [link.name for link in links if link.reads_format < NEWEST_FORMAT]


def site_reads_format(catalog: Replica, nodes: Nodes, gateways: Gateways) -> int:
    return OLDEST_FORMAT if _older_processes(catalog, nodes, gateways) else NEWEST_FORMAT


def upgrade_waits_for(catalog: Replica, nodes: Nodes, gateways: Gateways) -> list[str]:
    """Returns this site's processes and the other sites that may not read the newest format.

    A site that is down may come back with an older release, whatever it last said.
    """
    if catalog.format >= NEWEST_FORMAT:
        return []
    sites = [
        site
        for site, links in gateways.by_site.items()
        if site != gateways.site
        and not any(
            one.up and one.presence and one.presence.site_reads_format >= NEWEST_FORMAT
            for one in links
        )
    ]
    return _older_processes(catalog, nodes, gateways) + sites


async def upgrade_when_ready(catalog: Replica, nodes: Nodes, gateways: Gateways) -> None:
    """A gateway with another config may know of processes that this one does not."""
    behind = catalog.ready and catalog.format < NEWEST_FORMAT
    if behind and gateways.siblings_agree() and not upgrade_waits_for(catalog, nodes, gateways):
        await catalog.propose(Upgrade(NEWEST_FORMAT))
        log.info("the site now uses format %d", NEWEST_FORMAT)
