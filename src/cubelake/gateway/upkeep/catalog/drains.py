"""Keeps a drain with its disks while the config changes.

The catalog lists drains by the config's names of disks and nodes. A name that leaves the config
stays drained, since it may be put back. It is free only once another disk takes it.
"""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Drain, NoteRemoval
from cubelake.catalog.view import View
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes


async def note_removals(catalog: Replica, nodes: Nodes) -> None:
    view = catalog.view
    for name in sorted(view.draining) if view.format >= 6 else ():
        if name not in view.removed and not nodes.named(name):
            await catalog.propose(NoteRemoval(name, True))
        elif name in view.removed and _is_back(view, nodes, name):
            await catalog.propose(NoteRemoval(name, False))


def drains_for(view: View, nodes: Nodes, disk: NodeLink) -> list[Drain]:
    """What must be logged before a disk is enrolled, as a new one or under a new name."""
    known, node = view.disks.get(disk.serial), disk.section.name
    reused = {n for n in (disk.name, node) if n in view.removed and not _is_back(view, nodes, n)}
    if known:  # From format 6 on, its enrolment moves its drain.
        is_drained = view.format < 6 and known.node in view.draining
    else:  # A node's drained disks may have left under another name.
        has_left = all(one.name not in view.draining for one in nodes.named(node))
        is_drained = node in view.draining and node not in reused and not has_left
    return [Drain(disk.name, True)] if is_drained else [Drain(n, False) for n in sorted(reused)]


def _is_back(view: View, nodes: Nodes, name: str) -> bool:
    """Whether a disk serves under that name as it did before, and is drained."""
    found = ((disk, view.disks.get(disk.serial)) for disk in nodes.named(name) if disk.up)
    return any(was and was.node == disk.name and was.node in view.draining for disk, was in found)
