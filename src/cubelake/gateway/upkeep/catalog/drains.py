"""Keeps a drain with its disks while the config changes.

The catalog lists drains by the config's names of disks and nodes. A name that leaves the config
stays drained, since it may be put back. It is free only once another disk takes it.
"""

import asyncio
import contextlib

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Drain, NoteRemoval
from cubelake.catalog.view import View
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes

ENROLMENT_WAIT = 5.0


async def note_removals(catalog: Replica, nodes: Nodes) -> None:
    view = catalog.view
    for name in sorted(view.draining):
        if name not in view.removed and not nodes.named(name):
            await catalog.propose(NoteRemoval(name, True))
        elif name in view.removed and _is_back(view, nodes, name):
            await catalog.propose(NoteRemoval(name, False))


def drains_for(view: View, nodes: Nodes, disk: NodeLink) -> list[Drain]:
    """What must be logged before a disk is enrolled, as a new one or under a new name."""
    known, node = view.disks.get(disk.serial), disk.section.name
    reused = {n for n in (disk.name, node) if n in view.removed and not _is_back(view, nodes, n)}
    has_left = all(one.name not in view.draining for one in nodes.named(node))
    if known:  # Its enrolment moves its drain.
        like = ""
    elif node in view.draining and node not in reused and not has_left:
        like = node  # Otherwise the node's drained disks may have left under another name.
    else:
        like = _drained_with_node(view, nodes.named(node))
    if like:
        return [Drain(disk.name, True, like=like)]
    return [Drain(name, False) for name in sorted(reused)]


async def until_enrolled(catalog: Replica, disks: list[NodeLink]) -> None:
    """The catalog can note that a disk was drained with its node only once it knows the disk."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(ENROLMENT_WAIT):
            while any(one.up and one.serial not in catalog.view.disks for one in disks):
                await catalog.changed.wait()


def ordered_drains(nodes: Nodes, name: str, drain: bool) -> list[Drain]:
    """What is logged when an operator drains a disk or a node, or undoes that."""
    disks = nodes.named(name)
    node = disks[0].section.name
    records = [
        Drain(disk.name, drain, disk.serial if disk.up else "", drain and node == name)
        for disk in disks
    ]
    if node not in nodes.all and (node == name or not drain):
        records.append(Drain(node, drain))  # It stands for the disks that the node may get later.
    return records


def _drained_with_node(view: View, disks: list[NodeLink]) -> str:
    """The serial of a disk whose whole node was drained, under whatever name, and still is."""
    known = {one.serial: view.disks[one.serial] for one in disks if one.serial in view.disks}
    if not all(one.drained or one.node in view.draining for one in known.values()):
        return ""
    return next((serial for serial, one in known.items() if one.with_node), "")


def _is_back(view: View, nodes: Nodes, name: str) -> bool:
    """Whether a disk serves under that name as it did before, and is drained."""
    found = ((disk, view.disks.get(disk.serial)) for disk in nodes.named(name) if disk.up)
    return any(was and was.node == disk.name and was.node in view.draining for disk, was in found)
