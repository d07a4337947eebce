"""The nodes for a new volume, as placement/replica_sets.py chooses them."""

from collections import Counter
from collections.abc import Collection

from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.refilling import after_repair, replacements_of
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.placement.replica_sets import Policy, Predecessor, choose_disks
from cubelake.runtime import runtime


def choose_nodes(
    view: View,
    nodes: Nodes,
    settings: Settings,
    size: int,
    after: Predecessor | None = None,
    closing: Collection[int] = (),
    opening: Collection[str] = (),
    beside: Collection[str] = (),
) -> dict[str, NodeLink]:
    """By disk. Volumes that are `closing` are still open, but take no more writes.

    `opening` has the disks of those that the catalog does not have yet, and `beside` those of
    the same run's other lanes.
    """
    volumes = view.volumes
    policy = Policy(nodes.site, nodes.copies, nodes.least_copies, settings.volume_bytes)
    written = view.open_volumes - set(closing)
    writing = Counter(name for number in written for name in volumes[number].disks)
    writing.update(opening)
    health = nodes.health()
    health = after_repair(view, health, replacements_of(view, health))
    beside = beside if nodes.usual_disk.must_seek else ()
    chosen = choose_disks(policy, health, writing, size, after, runtime().random.random, beside)
    return {name: nodes.by_disk[name] for name in chosen}
