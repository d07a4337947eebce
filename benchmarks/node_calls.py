"""The calls for a point that one node answers a second, and the cores that it then uses.

    cubelake up lake --detach --nodes 1 --disks 8 --tls && cubelake bench load lake --nside 32
    python benchmarks/node_calls.py lake

Callers stand in for gateways. Each call asks the first site's first node for one cell of every
sealed field whose shard it has. The cells lie far from the shards' ends, so no call needs another
disk's bytes, and the page cache has them. Every reply must equal the first, whose values are
compared with those of each disk's own Read. A lake of format 6 gets such Reads in one message.
"""

import argparse
import asyncio
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import uvloop

from cubelake import kernel
from cubelake.bench.driving.target import Target
from cubelake.model.slices import COUNT, ROW, table_of
from cubelake.node import calls
from cubelake.node.shards.file import Shard
from cubelake.sealed.head import WHOLE_GRID
from cubelake.transport import Bundling, Credentials, Member, Peer, Reply

Parts = dict[str, bytes]  # slices, by addressee


def points(target: Target) -> dict[int, Parts]:
    """By cell."""
    node = next(iter(target.config().sites.values())).nodes[0]
    held = []
    for disk in node.disks:
        root = Path(disk.data, "v1")
        name = calls.addressee(disk.name, next(root.glob("disk.*")).name.split(".")[-1])
        held += [(name, Shard(path, int(path.stem))) for path in root.glob("volumes/*.shard")]
    cells, shards = int(held[0][1].sealed.head.sheets["cells"][0]), held[0][1].info.data_shards
    found = {}
    for index in range(shards):
        parts, rows = defaultdict(bytes), 0
        for name, shard in held:
            if shard.info.index == index:
                slices = shard.sealed.slices(shard.info.stripe)
                slices[:, ROW] += rows
                parts[name], rows = parts[name] + slices.tobytes(), rows + slices[:, COUNT].sum()
        middle = (2 * index + 1) * WHOLE_GRID // (2 * shards)
        found[middle * cells // WHOLE_GRID] = dict(parts)
    return found


def values_in(replies: list[Reply[calls.Tiles]], parts: Parts) -> bytes:
    rows = sum(table_of(slices)[:, COUNT].sum() for slices in parts.values())
    values = np.full((rows, 1), np.inf)
    for reply in replies:
        at = 0
        for tile in reply.value.tiles:
            kernel.decode_tile(reply.body[at : at + tile.length], values, table_of(tile.spans, 2))
            at += tile.length
    if np.isinf(values).any():
        raise SystemExit("a reply lacks some fields")
    return values.tobytes()


async def call_for(lake: str, number: int, at_once: int, start: float, stop: float) -> int:
    config = (target := Target(lake)).config()
    site = next(iter(config.sites.values()))
    node, credentials = site.nodes[0], Credentials.of(config, site.gateways[0].name)
    peer = Peer(node.name, node.host, node.port, credentials)
    peer.address_as(calls.all_disks_of(node.name))
    wanted, answered = points(target), 0
    members = {name: Member(name, peer) for parts in wanted.values() for name in parts}
    holders = msgspec.msgpack.encode([])

    def read_of(cell: int, caller: str) -> calls.Read:
        read = calls.Read("values", b"", np.array([cell, cell + 1]).tobytes(), analyst=caller)
        newest: dict[str, Any] = {"newest_tiles": 5, "screened": True}
        return msgspec.structs.replace(
            read, **{k: v for k, v in newest.items() if hasattr(read, k)}
        )

    async def by_disk(read: calls.Read, parts: Parts) -> list[Reply[calls.Tiles]]:
        reads = [
            msgspec.structs.replace(read, slices=own, holders=holders) for own in parts.values()
        ]
        bundling = Bundling(read.analyst, 1.0)
        return await asyncio.gather(
            *[members[n].begin(r, bundling) for n, r in zip(parts, reads, strict=True)]
        )

    async def at_once_if_it_can(read: calls.Read, parts: Parts) -> list[Reply[calls.Tiles]]:
        if not hasattr(calls, "ReadDisks"):
            return await by_disk(read, parts)
        return [await peer.begin(calls.ReadDisks(read, [*map(calls.Part._make, parts.items())], 1))]

    async def ask_in_turn(caller: str) -> None:
        nonlocal answered
        first = {}
        for cell, parts in wanted.items():
            replies = await at_once_if_it_can(read := read_of(cell, caller), parts)
            if values_in(replies, parts) != values_in(await by_disk(read, parts), parts):
                raise SystemExit("a reply has wrong values")
            first[cell] = read, [bytes(reply.body) for reply in replies]
        while time.time() < stop:
            for cell, (read, bodies) in first.items():
                if [
                    bytes(one.body) for one in await at_once_if_it_can(read, wanted[cell])
                ] != bodies:
                    raise SystemExit("a reply differs from the first")
                answered += start < time.time() < stop

    await asyncio.gather(*[ask_in_turn(f"{number}-{at}") for at in range(at_once)])
    return answered


def caller(*terms: Any) -> int:
    return uvloop.run(call_for(*terms))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("lake")
    parser.add_argument("--callers", type=int, default=6, help="processes")
    parser.add_argument("--at-once", type=int, default=3, help="calls of each")
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    cluster = Target(options.lake).local_cluster("this benchmark")
    node = psutil.Process(cluster.pid(cluster.names(role="node")[0]))
    stop = (start := time.time() + 3) + options.seconds
    with ProcessPoolExecutor(options.callers) as processes:
        terms = options.at_once, start, stop
        counts = [processes.submit(caller, options.lake, n, *terms) for n in range(options.callers)]
        time.sleep(start - time.time())
        node.cpu_percent()
        time.sleep(options.seconds)
        cores = node.cpu_percent() / 100
        rate = sum(count.result() for count in counts) / options.seconds
    print(f"{rate:.0f} calls a second on {cores:.1f} cores")


if __name__ == "__main__":
    main()
