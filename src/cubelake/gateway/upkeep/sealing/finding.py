"""For a rescue: finds the stripes that were sealed by entries which the catalog has lost."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field

import msgspec
import numpy as np

from cubelake import sealed
from cubelake.catalog.view import View
from cubelake.membership.node_link import NodeLink
from cubelake.model.arrays import Ints
from cubelake.model.slices import SLOT_POSITIONS, expand
from cubelake.node.calls import FetchHead, Holders, InspectShard, ShardInfo

CALL_WAIT = 30.0


@dataclass
class FoundStripe:
    info: ShardInfo
    nodes: dict[int, NodeLink] = field(default_factory=dict)  # by shard

    @property
    def by_shard(self) -> list[NodeLink | None]:
        shards = self.info.data_shards + self.info.parity_shards
        return [self.nodes.get(index) for index in range(shards)]

    @property
    def holders(self) -> bytes:
        sources = [node.source if node else None for node in self.by_shard]
        return msgspec.msgpack.encode([Holders([self.info.stripe], sources, [])])


async def find_stripes(view: View, held: Mapping[NodeLink, Set[int]]) -> dict[int, FoundStripe]:
    """Those with enough shards to be read, the oldest first."""
    found: dict[tuple[int, int], FoundStripe] = {}
    drafts = set(view.empty_stripes())
    for node, numbers in held.items():
        for number in sorted(n for n in numbers if n >= view.next_volume or n in drafts):
            if info := (await node.control.ask(InspectShard(number, False), CALL_WAIT)).info:
                found.setdefault((number, info.mark), FoundStripe(info)).nodes[info.index] = node
    whole = {n: one for (n, _), one in found.items() if len(one.nodes) >= one.info.data_shards}
    return dict(sorted(whole.items()))


async def unrecorded_in(view: View, stripe: FoundStripe) -> Ints:
    """The column and position in the stripe of each field that the catalog does not name."""
    node = next(iter(stripe.nodes.values()))
    head = await node.bulk.call(FetchHead(stripe.info.stripe), timeout=CALL_WAIT)
    held = expand(sealed.Sealed(head.body).slices(0))
    named = [np.zeros(0, np.int64)]
    for slot, number in enumerate(stripe.info.volumes):
        if number in view.volumes:
            own = expand(np.concatenate(view.contents(number)))
            named.append(own.address_keys() + slot * SLOT_POSITIONS)
    unnamed = held[~np.isin(held.address_keys(), np.concatenate(named))]
    return np.column_stack([unnamed.column, unnamed.position])
