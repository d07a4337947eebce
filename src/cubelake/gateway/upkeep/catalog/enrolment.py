"""Gives the site's catalog its identity, and each disk the name that volumes are placed on.

Every gateway does this, since each must know its nodes' disks.
"""

import asyncio
import contextlib
import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Enrol, Identify, NoteEras
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.gateway.upkeep.catalog.drains import drains_for
from cubelake.gateway.upkeep.decisions import names_by_contents
from cubelake.host.process import until_tick
from cubelake.membership.belonging import CatalogIdentity, lake_of_site
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import lacks_era
from cubelake.node.calls import Inventory, Vitals
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
CALL_WAIT = 10.0


async def enrol_disks(
    catalog: Replica, nodes: Nodes, gateways: Gateways, settings: Settings
) -> None:
    """One round, once a disk has arrived or a heartbeat has passed."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(until_tick(settings.heartbeat)):
            await nodes.arrived.wait()
    nodes.arrived.clear()
    nodes.refuse_copies()
    await _note_copies(catalog, nodes)
    await _note_eras(catalog, nodes, gateways)
    if not (
        nodes.unnamed() or any(_is_due(catalog, gateways, node) for node in nodes.unrecorded())
    ):
        return
    view = await catalog.sync()
    nodes.refuse_copies()
    if unnamed := nodes.unnamed():
        await _name(nodes, view, unnamed)
    if not view.lake:
        await _identify(catalog, nodes)
    await asyncio.gather(
        *[_enrol(catalog, nodes, n) for n in nodes.unrecorded() if _is_due(catalog, gateways, n)]
    )


async def _note_copies(catalog: Replica, nodes: Nodes) -> None:
    """So that no gateway takes a refused copy for its original, while that is down."""
    for node in nodes.down() if catalog.ready else ():
        if not (node.refusal and (copy := node.reported) and copy.logged):
            continue
        enrolled = catalog.view.disks.get(copy.serial)
        if not enrolled or enrolled.node == node.name or copy.logged in enrolled.copies:
            continue
        original = nodes.all.get(enrolled.node)
        if not (original and original.serial == copy.serial):
            continue
        if not _is_ahead(original, copy) and original.up:
            await catalog.checkpoint()  # Every disk in use notes it.
        if _is_ahead(original, copy):
            await catalog.propose(Enrol(copy.serial, enrolled.name, enrolled.node, copy.logged))


async def _note_eras(catalog: Replica, nodes: Nodes, gateways: Gateways) -> None:
    """From then on, a disk without an era must prove that it is the site's."""
    is_due = catalog.ready and catalog.view.awaits_eras and gateways.knows_all_nodes()
    if is_due and all(n.up and n.vitals and not lacks_era(n.vitals) for n in nodes.all.values()):
        await catalog.propose(NoteEras())


def _is_ahead(node: NodeLink, other: Vitals) -> bool:
    return node.vitals is not None and node.vitals.logged > other.logged


def _is_due(catalog: Replica, gateways: Gateways, node: NodeLink) -> bool:
    enrolled = catalog.view.disks.get(node.serial)
    if enrolled:  # Only one gateway records a move, or two that see different clones would quarrel.
        return enrolled.node != node.name and gateways.leads()
    return True


async def _name(nodes: Nodes, view: View, unnamed: list[NodeLink]) -> None:
    """Compares only volumes that had fields before the nodes were asked, and still exist."""
    written = {number for number, volume in view.volumes.items() if volume.fields}
    serials = {node: node.serial for node in unnamed}
    held = {}
    for node in unnamed:
        with contextlib.suppress(Unavailable):
            held[node] = await node.control.ask(Inventory(), CALL_WAIT)
    held = {node: numbers for node, numbers in held.items() if node.serial == serials[node]}
    written &= view.volumes.keys()
    taken = {one.name for one in view.disks.values()}
    taken |= {name for name, node in nodes.by_disk.items() if node.up}
    names = names_by_contents(
        {node.name: written.intersection(numbers) for node, numbers in held.items()},
        {name: written & on for name, on in view.volumes_on.items() if name not in taken},
    )
    for node in held:
        if (name := names.get(node.name)) not in (None, node.name):
            log.warning("by its contents, %s has the disk that %s had", node.name, name)
        own = node.name not in {*taken, *names.values()}
        nodes.name_disk(node, name or (node.name if own else None))


async def _identify(catalog: Replica, nodes: Nodes) -> None:
    """Disks have a lake that the catalog lacks only if it was rescued or restored."""
    labels = [node.vitals.lake for node in nodes.up() if node.vitals]
    lake = lake_of_site(CatalogIdentity(), labels) or runtime().random_name(8)
    if await catalog.propose(Identify(lake, nodes.site)):
        log.info("the catalog and disks of %s belong to the lake %s", nodes.site, lake)


async def _enrol(catalog: Replica, nodes: Nodes, node: NodeLink) -> None:
    """Its label first, so that the catalog never holds a serial that a restart would change."""
    if node.vitals and not node.vitals.lake:
        await node.check()
    disk = nodes.disk_of(node)
    if not (node.up and disk and node.vitals and node.vitals.lake):
        return
    for record in drains_for(catalog.view, nodes, node):
        await catalog.propose(record)
    if await catalog.propose(Enrol(node.serial, disk, node.name)):
        log.info("%s serves the disk %s", node.name, disk)
