"""Moves a site to the newest format, once every one of its processes reads it."""

import logging

from cubelake.catalog.records import Upgrade
from cubelake.gateway.site import Site
from cubelake.membership.gateways import GatewayLink
from cubelake.membership.node_link import NodeLink
from cubelake.protocol.formats import NEWEST_FORMAT

log = logging.getLogger(__name__)


def upgrade_waits_for(site: Site) -> list[str]:
    """The processes that run an older release, or are down and so may come back with one."""
    if site.catalog.format >= NEWEST_FORMAT:
        return []
    links: list[NodeLink | GatewayLink] = [*site.gateways.siblings, *site.nodes.all.values()]
    return [link.name for link in links if link.reads_format < NEWEST_FORMAT]


async def upgrade_when_ready(site: Site) -> None:
    """A gateway with another config may know of processes that this one does not."""
    behind = site.catalog.ready and site.catalog.format < NEWEST_FORMAT
    if behind and site.siblings_agree() and not upgrade_waits_for(site):
        await site.catalog.propose(Upgrade(NEWEST_FORMAT))
        log.info("the site now uses format %d", NEWEST_FORMAT)
