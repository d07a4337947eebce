"""Which nodes hold a volume.

A volume goes where its lane's last one is, so that a series has a home and a request calls few
nodes. Homes move, a node at a time, so that disks fill evenly and no two nodes share much.
"""

import math
import random
import statistics
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import xxhash

from cubelake.catalog.tables import Volume
from cubelake.errors import StorageFull, Unavailable
from cubelake.gateway.site import Site
from cubelake.membership.nodes import NodeLink

STAY_VOLUMES = 64  # full ones for which a node stays in a home, on average
MOST_OF_FREE = 0.25  # It stays for less where that would take more of a node's free space.
LEAST_ROOM = 0.8  # of the median node's share of free space
MOST_CROWDING = 2  # times a node's fair share of the open volumes
STEPS_MOVED_TOGETHER = 2048


class Predecessor(NamedTuple):
    """The volume that a new one continues."""

    number: int
    nodes: Sequence[str]  # those that joined first come first
    bytes: int


def choose_nodes(
    site: Site, size: int, after: Predecessor | None = None, closing: Collection[int] = ()
) -> list[NodeLink]:
    """For a new volume. Those that are `closing` are still open, but take no more writes."""
    nodes = site.nodes
    up = nodes.up()
    if len(up) < nodes.least_copies:
        raise Unavailable(f"{len(up)} nodes of {site.name} answer, too few to save a step")
    roomy = [node for node in up if node.free > size]
    if len(roomy) < min(nodes.copies, len(up)):
        raise StorageFull(f"{site.name} is full: only {len(roomy)} of its nodes have disk space")
    volumes, draining = site.state.tables.volumes, site.state.tables.draining
    written = site.state.open_volumes.difference(closing)
    writing = Counter(name for number in written for name in volumes[number].nodes)
    home = _home(site, after, roomy, writing) if after else []

    def rank(node: NodeLink) -> tuple[bool, bool, int, float]:
        seniority = home.index(node) if node in home else len(home)
        load = (writing[node.name] + random.random()) / node.free
        return node.name in draining, node.lagging, seniority, load

    roomy.sort(key=rank)
    for candidates in ([node for node in roomy if node.name not in draining], roomy):
        chosen = nodes.spread([node for node in candidates if node.writable], beside=[])
        if len(chosen) == nodes.copies:
            return chosen
    return chosen if len(chosen) >= nodes.least_copies else nodes.spread(roomy, beside=[])


def choose_replacements(
    site: Site, number: int, volume: Volume, staying: Sequence[NodeLink]
) -> list[NodeLink]:
    """Nodes that complete its copies. A stream's neighbouring volumes mostly get the same ones."""
    draining, lost = site.state.tables.draining, set(volume.nodes) - {n.name for n in staying}
    stream, first, _ = min(volume.spans, default=(str(number), 0, 0))
    group = stream, first // STEPS_MOVED_TOGETHER, sorted(lost)
    candidates = [
        node
        for node in site.nodes.up()
        if node.free > volume.bytes and node.name not in volume.nodes and node.name not in draining
    ]
    # Rendezvous hashing: each node comes first for a share of the groups that follows its room.
    candidates.sort(key=lambda n: (n.lagging, -math.log(_dice(group, n.name)) / n.free))
    return site.nodes.spread(candidates, beside=staying)


def _home(
    site: Site, after: Predecessor, roomy: list[NodeLink], writing: Counter[str]
) -> list[NodeLink]:
    """The predecessor's nodes, less any that has had its turn or is fuller or busier than most."""
    usual_free = statistics.median(node.free for node in roomy)
    stay_bytes = min(STAY_VOLUMES * site.settings.volume_bytes, MOST_OF_FREE * usual_free)
    moves_on = _dice(after.number) < site.nodes.copies * after.bytes / stay_bytes
    least_room = LEAST_ROOM * statistics.median(node.room for node in roomy)
    writes_a_byte = writing.total() / sum(node.free for node in roomy)
    return [
        node
        for node in site.nodes.named(after.nodes[1:] if moves_on else after.nodes)
        if node.room >= least_room
        and writing[node.name] <= 1 + MOST_CROWDING * writes_a_byte * node.free
    ]


def _dice(*seed: object) -> float:
    """In (0, 1], and the same on every gateway."""
    return (xxhash.xxh3_64_intdigest(repr(seed).encode()) + 1) / 2**64
