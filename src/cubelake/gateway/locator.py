"""Where a volume is now: the catalog's disks, joined with the nodes that have them."""

from collections.abc import Container, Iterable, Sequence
from itertools import compress

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.storage_view import StorageView
from cubelake.kernel.slices import count_fields, deal
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import SLOT_POSITIONS
from cubelake.node.calls import Holders, Origin
from cubelake.placement import Layout, ReplicatedLayout, SealedLayout
from cubelake.runtime import runtime

ORIGINS = 2  # of a stripe's nodes, any of which can give all of it
Disks = tuple[str | None, ...]  # of a stripe's shards


class Located:
    """Slices at their present addresses, and the volumes or stripes that those are in."""

    def __init__(self, view: StorageView, slices: Ints) -> None:
        self.slices = view.into_stripes(slices)
        self.fields = count_fields(self.slices)  # by volume
        self.numbers = list(self.fields)
        self.volumes = list(map(view.volumes.get, self.numbers))

    def only(self, numbers: list[int]) -> "Located":
        """Those in these volumes, which are in ascending order."""
        some, others = Located.__new__(Located), self.fields.keys() - numbers
        some.slices = deal(self.slices, [numbers, others])[0] if others else self.slices
        some.fields = dict(zip(numbers, map(self.fields.__getitem__, numbers), strict=True))
        some.numbers = numbers
        some.volumes = list(compress(self.volumes, map(some.fields.__contains__, self.numbers)))
        return some


class Locator:
    def __init__(self, catalog: Replica, nodes: Nodes, gateways: Gateways) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways

    def locate(self, slices: Ints) -> Located:
        return Located(self._catalog.view, slices)

    def layout_of(self, number: int) -> ReplicatedLayout | SealedLayout | None:
        """None for a volume that the catalog has dropped."""
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.stripe:
            return SealedLayout(volume.disks, volume.stripe.data_shards)
        copies = self._nodes.copies if volume and volume.disks else 0  # Else it is in a stripe.
        return ReplicatedLayout(volume.disks, copies) if volume else None

    def knows_all(self, layout: Layout) -> bool:
        """Whether any of its disks that no node has is gone for good, and not just unheard."""
        nodes = self._nodes
        if len(nodes.holding(layout.disks)) == len(layout.disks):
            return True
        all_answer = len(nodes.answering(nodes.by_disk)) == len(nodes.all)
        return all_answer and self._gateways.knows_all_nodes()

    def holders_of(
        self, stripes: list[int], disks: Sequence[str | None], late: Container[NodeLink] = ()
    ) -> Holders:
        """Tells a node where the other shards of these stripes are."""
        return self._holders({tuple(disks): stripes}, late)[0]

    def pack_holders(self, numbers: Iterable[int], late: Container[NodeLink] = ()) -> bytes:
        """For those of these volumes that are stripes. Empty if none is."""
        volumes = self._catalog.view.volumes
        alike: dict[Disks, list[int]] = {}
        for number in numbers:
            if (volume := volumes.get(number)) and volume.stripe:
                alike.setdefault(volume.disks, []).append(number)
        return msgspec.msgpack.encode(self._holders(alike, late)) if alike else b""

    def _holders(self, alike: dict[Disks, list[int]], late: Container[NodeLink]) -> list[Holders]:
        by_disk, waits, found = self._nodes.by_disk, self._nodes.waits, []
        verdict = waits.verdict()
        slow = verdict.waits if verdict.waits and waits.can_afford() else ()
        for disks, stripes in alike.items():
            found.append(holders := Holders(stripes, [], []))
            busy = []
            for at, disk in enumerate(disks):
                node = by_disk.get(disk or "")
                holders.sources.append(node.source if node and node.up else None)
                if node and (node in slow or node in late):
                    holders.slow.append(at)
                if node and node.section.name in verdict.busy:
                    busy.append((verdict.busy.index(node.section.name), at))
            holders.busy = [at for _, at in sorted(busy)]
        return found

    def sealed_origins(self, number: int, first: NodeLink | None = None) -> list[Origin]:
        """Where a node can fetch the volume's fields from its stripe, if it is in one."""
        volumes = self._catalog.view.volumes
        stripe, shift = volumes[number].sealed_in, volumes[number].slot * SLOT_POSITIONS
        if not stripe:
            return []
        nodes = list(self._nodes.answering(volumes[stripe].disks).values())
        runtime().random.shuffle(nodes)
        nodes.sort(key=lambda node: node is not first)
        holders, layout = self.pack_holders([stripe]), volumes[stripe].stripe
        size = volumes[stripe].bytes // (layout.data_shards if layout else 1)
        return [Origin(node.source, stripe, shift, holders, size) for node in nodes[:ORIGINS]]
