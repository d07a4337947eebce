"""Which copy of each volume a read goes to: as few nodes as will do, and idle ones first.

A sealed volume is read from its stripe, at the node whose shard has the cells. Hard disks seek to
each unsealed field, so there all its copies share the work. If a shard's node is away, another
of the stripe rebuilds its bytes, which costs a read of each data shard.
"""

import bisect
import heapq
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import TypeVar

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.state.volume_rows import Volume
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Located
from cubelake.kernel.slices import deal
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import ROW, VOLUME, expand, gather
from cubelake.node.calls import Read
from cubelake.sealed.head import WHOLE_GRID

PORTION = 0.05  # seconds of work that a node gets before other copies share it
CALL = 0.02  # as Fanout estimates. With this much in flight, a node is half as attractive.
JITTER = 0.1  # parts equal copies, so that each serves, and caches, some of a series' cells
STEPS_TOGETHER = 2  # of an unsealed series, that one of its copies serves on hard disks
SEALED_COST = 0.01  # of a sealed field's values, beside those of a copy


class Bundle(msgspec.Struct, eq=False):
    """Volumes with the same holders, which go to one of them together."""

    cost: float = 0.0
    volumes: list[int] = []
    taken: bool = False


K = TypeVar("K")
Offers = dict[K, list[Bundle]]


def route(
    nodes: Nodes,
    located: Located,
    call: Read,
    cost: float,
    tried: frozenset[NodeLink],
    pace: float = 1.0,
    slow: Container[NodeLink] = (),
) -> dict[NodeLink, Ints]:
    """The slices for each node, in their order.

    `cost` is the estimate for one field, and `pace` what reads really take beside theirs.
    """
    portion = PORTION / min(pace, 1.0)
    owned, held, to_rebuild = _bundles(nodes, located, call, cost, tried, slow, portion)
    seed = xxhash.xxh32_intdigest(call.ranges)
    if held:
        for node, bundle in owned.items():
            held[node].insert(0, bundle)
        loads = {node: (node.name, node.reading + nodes.waits.recent(node)) for node in held}
        shares: dict[NodeLink, list[int]] = {}
        for node, bundle in _cover(held, loads, seed, portion):
            shares.setdefault(node, []).extend(bundle.volumes)
    else:
        shares = {node: bundle.volumes for node, bundle in owned.items()}
    for node, bundle in _stand_ins(nodes, to_rebuild, seed, portion) if to_rebuild else ():
        shares[node] = shares.get(node, []) + bundle.volumes
    if len(shares) == 1:
        return dict.fromkeys(shares, located.slices)
    return dict(zip(shares, deal(located.slices, list(shares.values())), strict=True))


def likely_readers(nodes: Nodes, located: Located, call: Read) -> Ints:
    """For each slice, a number that is the same for those in shards of one machine."""
    on_grid, numbers = _place_of(call.ranges, call.grid_cells), dict[str | None, int]()
    disks = (_owner(volume, on_grid, call) if volume else None for volume in located.volumes)
    machines = (node.section.name if (node := nodes.by_disk.get(d or "")) else None for d in disks)
    return np.array([numbers.setdefault(one, len(numbers)) for one in machines])[located.which]


def rebuilt(
    volumes: Mapping[int, Volume], disk: str | None, numbers: Iterable[int], call: Read
) -> Iterator[tuple[int, str, int]]:
    """The stripes among these for which that disk stands in, with their owners and helpers."""
    on_grid = _place_of(call.ranges, call.grid_cells)
    for number in numbers:
        if (volume := volumes.get(number)) and volume.stripe:
            owner = _owner(volume, on_grid, call)
            if owner is not None and owner != disk:
                yield number, owner, volume.stripe.data_shards - 1


def _owner(volume: Volume, on_grid: int | None, call: Read) -> str | None:
    """The disk whose shard has the call's cells, if there is just one."""
    if on_grid is None or not (volume.stripe and (cuts := volume.stripe.cuts)):
        return None
    shard = min(call.shards[0], len(cuts)) if call.shards else bisect.bisect_right(cuts, on_grid)
    return volume.disks[shard]


def share_among_copies(
    nodes: Nodes,
    located: Located,
    routes: dict[NodeLink, Ints],
    tried: frozenset[NodeLink],
    slow: Container[NodeLink] = (),
) -> dict[NodeLink, Ints]:
    """The same routes, but each usable copy of an unsealed volume on hard disks gets an equal part.

    A field always goes to the same copy, so that only one node's cache need hold it.
    """
    alike = defaultdict[tuple[str, ...], list[int]](list)
    for number, volume in zip(located.numbers, located.volumes, strict=True):
        if volume and not (volume.stripe or all(n.is_flash for n in nodes.holding(volume.disks))):
            alike[volume.disks].append(number)
    if not alike:
        return routes
    unsealed = [number for numbers in alike.values() for number in numbers]
    parts = defaultdict[NodeLink, list[Ints]](list)
    for node, slices in routes.items():
        if len(sealed := slices[~np.isin(slices[:, VOLUME], unsealed)]):
            parts[node].append(sealed)
    for disks, numbers in alike.items():
        fields = expand(located.slices[np.isin(located.slices[:, VOLUME], numbers)])
        usable = _usable(nodes, numbers[0], disks, tried)
        usable = [node for node in usable if node not in slow] or usable
        takers = (fields.column + fields.position // STEPS_TOGETHER) % len(usable)
        for at, node in enumerate(usable):
            if len(own := fields[takers == at]):
                parts[node].append(gather(own))
    joined = {node: np.concatenate(own) for node, own in parts.items()}
    return {node: slices[slices[:, ROW].argsort(kind="stable")] for node, slices in joined.items()}


def _place_of(cells: bytes, grid_cells: int) -> int | None:
    """Of the middle range, on the scale of a stripe's cuts."""
    if not (cells and grid_cells):
        return None
    ranges = memoryview(cells).cast("q")
    middle = len(ranges) // 4 * 2
    return int((ranges[middle] + ranges[middle + 1] - 1) // 2 * WHOLE_GRID // grid_cells)


def _bundles(
    nodes: Nodes,
    located: Located,
    call: Read,
    field_cost: float,
    tried: frozenset[NodeLink],
    slow: Container[NodeLink],
    portion: float,
) -> tuple[dict[NodeLink, Bundle], Offers[NodeLink], dict[Bundle, list[NodeLink]]]:
    """For each sound disk, the stripes whose shard it has, and what else it could serve.

    Last come the rebuilds that one machine can make for all its disks, with the disks that may.
    """
    by_machine = not (call.reduce or nodes.usual_disk.must_seek)
    to_rebuild: dict[Bundle, list[NodeLink]] = {}
    on_grid = _place_of(call.ranges, call.grid_cells)
    sealed_cost = field_cost * (SEALED_COST if call.ranges and not call.reduce else 1)
    by_disk, may_rebuild = nodes.by_disk, bool(slow) and nodes.waits.can_afford()
    filling: dict[tuple[str, ...], Bundle] = {}
    owned: defaultdict[NodeLink, Bundle] = defaultdict(Bundle)
    held: Offers[NodeLink] = defaultdict(list)
    for (number, fields), volume in zip(located.fields.items(), located.volumes, strict=True):
        holders, stripe, owner = volume.disks if volume else (), volume and volume.stripe, None
        cost = fields * (sealed_cost if stripe else field_cost)
        is_rebuilt = False
        if volume and stripe and (disk := _owner(volume, on_grid, call)) is not None:
            owner = by_disk.get(disk)
            is_slow = (
                may_rebuild
                and owner in slow
                and stripe.data_shards
                <= sum(node not in slow for node in nodes.answering(holders).values())
            )
            if not (owner and (owner in owned or owner.up)) or is_slow or owner in tried:
                owner, cost, is_rebuilt = None, cost * stripe.data_shards, True
        if owner:
            bundle = owned[owner]
        elif holders in filling and filling[holders].cost + cost <= portion:
            bundle = filling[holders]
        else:
            bundle = filling[holders] = Bundle()
            usable = _usable(nodes, number, holders, tried)
            usable = [node for node in usable if node not in slow] or usable
            if is_rebuilt and by_machine:
                to_rebuild[bundle] = usable
            else:
                for node in usable:
                    held[node].append(bundle)
        bundle.cost += cost
        bundle.volumes.append(number)
    return owned, held, to_rebuild


def _usable(
    nodes: Nodes, number: int, holders: tuple[str, ...], tried: frozenset[NodeLink]
) -> list[NodeLink]:
    usable = [node for node in nodes.holding(holders) if node.up and node not in tried]
    if not usable:
        raise Unavailable(f"no node of {nodes.site} can serve volume {number}")
    return usable


def _stand_ins(
    site: Nodes, bundles: dict[Bundle, list[NodeLink]], seed: int, portion: float
) -> Iterator[tuple[NodeLink, Bundle]]:
    """On as few machines as will do, since each of them calls all the helpers."""
    offers, disks = defaultdict[str, dict[Bundle, NodeLink]](dict), site.machines_up()
    for bundle, usable in bundles.items():
        for node in usable:
            offers[node.section.name].setdefault(bundle, node)
    loads = {}
    for name, offer in offers.items():
        reading = sum([disk.reading for disk in disks.get(name, ())])
        loads[name] = name, reading + max(map(site.waits.recent, set(offer.values())))
    for name, bundle in _cover({n: list(own) for n, own in offers.items()}, loads, seed, portion):
        yield offers[name][bundle], bundle


def _cover(
    held: Offers[K], loads: Mapping[K, tuple[str, float]], seed: int, portion: float
) -> Iterator[tuple[K, Bundle]]:
    """Greedy set cover: whoever offers the most for its price takes a portion, and so on.

    `loads` has the name of each, and the seconds of work that it has. A bid only falls as others
    take bundles, so it is renewed when it reaches the top.
    """
    takers, prices, dislikes, bids = list(held), [], [], []
    for at, taker in enumerate(takers):
        name, load = loads[taker]
        dislikes.append(1 + JITTER * xxhash.xxh32_intdigest(name.encode(), seed) / 2**32)
        prices.append(CALL + load)
        bids.append((-_offer(held[taker], portion)[1] / (prices[at] * dislikes[at]), at))
    heapq.heapify(bids)
    while bids:
        at = heapq.heappop(bids)[1]
        bundles, cost = _offer(held[takers[at]], portion)
        if not bundles:
            continue
        bid = -cost / (prices[at] * dislikes[at]), at
        if not bids or bid <= bids[0]:
            prices[at] += cost
            for bundle in bundles:
                bundle.taken = True
                yield takers[at], bundle
        heapq.heappush(bids, bid)


def _offer(bundles: list[Bundle], portion: float) -> tuple[list[Bundle], float]:
    """Up to a portion of those that are left."""
    offered, cost = [], 0.0
    for bundle in bundles:
        if not bundle.taken:
            offered.append(bundle)
            cost += bundle.cost
            if cost >= portion:
                break
    return offered, cost
