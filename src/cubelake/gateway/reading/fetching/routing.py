"""Which copy of each volume a read goes to: as few nodes as will do, and idle ones first.

A sealed volume is read from its stripe, at the node whose shard has the cells, or at a second copy
of that shard if that is less busy. If neither can be asked, another node of the stripe rebuilds the
bytes, which costs a read of each data shard. Hard disks seek to each unsealed field, so there all
its copies share the work.
"""

import heapq
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import TypeVar

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.state.rows import Volume
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Located
from cubelake.gateway.reading.fetching.places import Places, by_owner
from cubelake.kernel.slices import deal
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.slices import ROW, VOLUME, expand, gather
from cubelake.node.calls import Read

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
    copies: Mapping[int, str] = {},
) -> dict[NodeLink, Ints]:
    """The slices for each node, in their order. Those for a second copy bear its number.

    `cost` is the estimate for one field, and `pace` what reads really take beside theirs.
    `copies` has the disk of each second copy that may be asked.
    """
    portion = PORTION / min(pace, 1.0)
    costs = cost, cost * (SEALED_COST if call.ranges and not call.reduce else 1)
    places = Places(nodes, located, call, tried, slow, copies)
    shares: dict[NodeLink, list[int]] = places.at
    if places.others:
        held, to_rebuild = _bundles(nodes, located, call, places, costs, portion)
        seed = xxhash.xxh32_intdigest(call.ranges)
        if held:
            for node, own in shares.items():
                fields = sum(map(located.fields.__getitem__, own))
                held[node].insert(0, Bundle(costs[1] * fields, own))
            loads = {node: (node.name, node.reading + nodes.waits.recent(node)) for node in held}
            shares = defaultdict(list)
            for node, bundle in _cover(held, loads, seed, portion):
                shares[node] += bundle.volumes
        for node, bundle in _stand_ins(nodes, to_rebuild, seed, portion) if to_rebuild else ():
            shares[node] += bundle.volumes
    if len(shares) == 1 and not places.renumbered:
        return dict.fromkeys(shares, located.slices)
    dealt = deal(located.slices, list(shares.values()), places.renumbered)
    return dict(zip(shares, dealt, strict=True))


def rebuilt(
    volumes: Mapping[int, Volume], disk: str | None, numbers: Iterable[int], call: Read
) -> Iterator[tuple[int, str, int]]:
    """The stripes among these for which that disk stands in, with their owners and helpers."""
    known = {number: volumes[number] for number in numbers if number in volumes}
    for (owner, _), own in by_owner(known.items(), call).items():
        for number in own if owner != disk else ():
            if owner and (stripe := known[number].stripe):
                yield number, owner, stripe.data_shards - 1


def share_among_copies(
    nodes: Nodes,
    located: Located,
    routes: dict[NodeLink, Ints],
    tried: frozenset[NodeLink],
    slow: Container[NodeLink] = (),
) -> dict[NodeLink, Ints]:
    """The same routes, but each usable copy of an unsealed volume on hard disks gets an equal part.

    A field goes to the same copy while that is usable, so that only one node's memory need hold it.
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
        if len(quick := [node for node in usable if node not in slow]) == len(usable) - 1:
            usable = quick or usable  # If more are slow, it is this series that makes them so.
        spread, first = divmod(fields.column + fields.position // STEPS_TOGETHER, len(disks))
        own_copies = map(nodes.by_disk.get, disks)
        takers = np.array([usable.index(n) if n in usable else -1 for n in own_copies])[first]
        takers = np.where(takers < 0, spread % len(usable), takers)
        for at, node in enumerate(usable):
            if len(own := fields[takers == at]):
                parts[node].append(gather(own))
    joined = {node: np.concatenate(own) for node, own in parts.items()}
    return {node: slices[slices[:, ROW].argsort(kind="stable")] for node, slices in joined.items()}


def _bundles(
    nodes: Nodes,
    located: Located,
    call: Read,
    places: Places,
    costs: tuple[float, float],
    portion: float,
) -> tuple[Offers[NodeLink], dict[Bundle, list[NodeLink]]]:
    """What each disk could serve of the volumes that have no one place. `costs` are those of a
    field of a copy, and of a stripe.

    Last come the rebuilds that one machine can make for all its disks, with the disks that may.
    """
    to_rebuild: dict[Bundle, list[NodeLink]] = {}
    filling: dict[tuple[str, ...], Bundle] = {}
    held: Offers[NodeLink] = defaultdict(list)
    for number in sorted(places.others):
        volume, is_rebuilt = places.volumes[number], number in places.to_rebuild
        holders, stripe = volume.disks if volume else (), volume and volume.stripe
        cost = located.fields[number] * costs[bool(stripe)]
        cost *= stripe.data_shards if stripe and is_rebuilt else 1
        if holders in filling and filling[holders].cost + cost <= portion:
            bundle = filling[holders]
        else:
            bundle = filling[holders] = Bundle()
            usable = _usable(nodes, number, holders, places.tried)
            usable = [node for node in usable if node not in places.slow] or usable
            if is_rebuilt and not (call.reduce or nodes.usual_disk.must_seek):
                to_rebuild[bundle] = usable
            else:
                for node in usable:
                    held[node].append(bundle)
        bundle.cost += cost
        bundle.volumes.append(number)
    return held, to_rebuild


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
