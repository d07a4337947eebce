"""Gives the site's catalog its identity, and each disk the name that volumes are placed on.

Every gateway does this, since each must know its nodes' disks even before the site's format
lets the catalog record them.
"""

import asyncio
import contextlib
import logging

from cubelake.catalog.records import Enrol, Identify
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.decisions import names_by_contents
from cubelake.membership.belonging import CatalogIdentity, lake_of_site
from cubelake.membership.node_link import NodeLink
from cubelake.node.calls import Inventory
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
CALL_WAIT = 10.0


async def enrol_disks(site: Site) -> None:
    """One round, once a disk has arrived or a heartbeat has passed."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(site.settings.heartbeat):
            await site.nodes.arrived.wait()
    site.nodes.arrived.clear()
    if not (site.nodes.unnamed() or any(_is_due(site, node) for node in site.nodes.up())):
        return
    view = await site.catalog.sync()
    if unnamed := site.nodes.unnamed():
        await _name(site, view, unnamed)
    if site.catalog.format >= 2:
        if not view.lake:
            await _identify(site)
        await asyncio.gather(*[_enrol(site, n) for n in site.nodes.up() if _is_due(site, n)])


def _is_due(site: Site, node: NodeLink) -> bool:
    enrolled = site.view.disks.get(node.serial)
    if enrolled:  # Only one gateway records a move, or two that see different twins would quarrel.
        return enrolled.node != node.name and site.gateways.leads()
    return site.catalog.format >= 2


async def _name(site: Site, view: View, nodes: list[NodeLink]) -> None:
    """Compares only volumes that had fields before the nodes were asked, and still exist."""
    written = {number for number, volume in view.volumes.items() if volume.fields}
    serials = {node: node.serial for node in nodes}
    held = {}
    for node in nodes:
        with contextlib.suppress(Unavailable):
            held[node] = await node.control.ask(Inventory(), CALL_WAIT)
    held = {node: numbers for node, numbers in held.items() if node.serial == serials[node]}
    written &= view.volumes.keys()
    taken = {one.name for one in view.disks.values()}
    taken |= {name for name, node in site.nodes.by_disk.items() if node.up}
    names = names_by_contents(
        {node.name: written.intersection(numbers) for node, numbers in held.items()},
        {name: written & on for name, on in view.volumes_on.items() if name not in taken},
    )
    for node in held:
        if (name := names.get(node.name)) not in (None, node.name):
            log.warning("by its contents, %s has the disk that %s had", node.name, name)
        own = node.name not in {*taken, *names.values()}
        site.nodes.name_disk(node, name or (node.name if own else None))


async def _identify(site: Site) -> None:
    """Disks have a lake that the catalog lacks only if it was rescued or restored."""
    labels = [node.vitals.lake for node in site.nodes.up() if node.vitals]
    lake = lake_of_site(CatalogIdentity(), labels) or runtime().random_name(8)
    if await site.catalog.propose(Identify(lake, site.name)):
        log.info("the catalog and disks of %s belong to the lake %s", site.name, lake)


async def _enrol(site: Site, node: NodeLink) -> None:
    """Its label first, so that the catalog never holds a serial that a restart would change."""
    if node.vitals and not node.vitals.lake:
        await node.check()
    disk = site.nodes.disk_of(node)
    if not (node.up and disk and node.vitals and node.vitals.lake):
        return
    if await site.catalog.propose(Enrol(node.serial, disk, node.name)):
        log.info("%s serves the disk %s", node.name, disk)
