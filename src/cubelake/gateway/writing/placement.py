"""The nodes for a new volume, as layout/placement.py chooses them."""

from collections import Counter
from collections.abc import Collection

from cubelake.gateway.site import Site
from cubelake.layout.placement import Policy, Predecessor, choose_disks
from cubelake.membership.node_link import NodeLink
from cubelake.runtime import runtime


def choose_nodes(
    site: Site, size: int, after: Predecessor | None = None, closing: Collection[int] = ()
) -> dict[str, NodeLink]:
    """By disk. Volumes that are `closing` are still open, but take no more writes."""
    nodes, volumes = site.nodes, site.view.volumes
    policy = Policy(site.name, nodes.copies, nodes.least_copies, site.settings.volume_bytes)
    written = site.view.open_volumes - set(closing)
    writing = Counter(name for number in written for name in volumes[number].disks)
    chosen = choose_disks(policy, nodes.health(), writing, size, after, runtime().random.random)
    return {name: nodes.by_disk[name] for name in chosen}
