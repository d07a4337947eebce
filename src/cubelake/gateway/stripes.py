"""How a gateway tells a node where a stripe's shards are, and where a volume's fields are."""

from collections.abc import Container, Iterable, Sequence

import msgspec

from cubelake.gateway.site import Site
from cubelake.membership.node_link import NodeLink
from cubelake.model.slices import SLOT_POSITIONS
from cubelake.node.calls import Holders, Origin
from cubelake.runtime import runtime

SLOW = 4.0  # times as long as expected, from which it is quicker to rebuild a node's bytes
ORIGINS = 2  # of a stripe's nodes, any of which can give all of it


def holders_of(
    site: Site, stripes: list[int], disks: Sequence[str | None], late: Container[NodeLink] = ()
) -> Holders:
    nodes = [site.nodes.by_disk.get(disk or "") for disk in disks]
    slow = [at for at, n in enumerate(nodes) if n and (n in late or n.slowness() > SLOW)]
    return Holders(stripes, [node.source if node and node.up else None for node in nodes], slow)


def pack_holders(site: Site, numbers: Iterable[int], late: Container[NodeLink] = ()) -> bytes:
    """For those of these volumes that are stripes. Empty if none is."""
    volumes, alike = site.view.volumes, dict[tuple[str, ...], list[int]]()
    for number in numbers:
        if (volume := volumes.get(number)) and volume.stripe:
            alike.setdefault(volume.disks, []).append(number)
    holders = [holders_of(site, stripes, disks, late) for disks, stripes in alike.items()]
    return msgspec.msgpack.encode(holders) if holders else b""


def sealed_origins(site: Site, number: int, first: NodeLink | None = None) -> list[Origin]:
    """Where a node can fetch the volume's fields from its stripe, if it is in one."""
    volume = site.view.volumes[number]
    if not volume.sealed_in:
        return []
    nodes = list(site.nodes.answering(site.view.volumes[volume.sealed_in].disks).values())
    runtime().random.shuffle(nodes)
    nodes.sort(key=lambda node: node is not first)
    holders, shift = pack_holders(site, [volume.sealed_in]), volume.slot * SLOT_POSITIONS
    return [Origin(node.source, volume.sealed_in, shift, holders) for node in nodes[:ORIGINS]]
