"""How fast one node rebuilds large shards, what that costs, and what readers notice."""

import asyncio
import random
import struct
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

from benchmarks.sealing import FIRST_DAY, PARAMS, SITE, features, ingest, made, synthetic_steps
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster
from cubelake.node.calls import FillShard, Holders, SourceNode
from cubelake.node.shards.file import Shard
from cubelake.transport import Credentials, Peer

DATE_AT = 12  # in section 1
LARGE_SHARD, ROUNDS = 100e6, 6
STEPS = 30  # From 26 on, the shards are read and written past the page cache.
SERIES = {"model": "icon", "expver": "0001", "param": list(PARAMS), "date": "all"}


def fill(lake: Any) -> None:
    """A stripe of 100 MB fields to repair, and small series to read meanwhile."""
    ingest(lake, made(partial(synthetic_steps, 64, 1), 1024))
    message = memoryview(bytearray(climate_field("icon", "t", FIRST_DAY, nside=2048)))
    for day in range(STEPS):
        date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
        struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
        with lake.step(set={"expver": "huge"}) as step:
            step.put(message)
    lake.seal()


def waits(lake: Any, until: Future[Any]) -> str:
    """Of points, one after another."""
    point, seen = features(64, random.Random(1))["point"], []
    while not until.done():
        began = time.perf_counter()
        list(lake.extract(SERIES, feature=point()).series())
        seen.append(1e3 * (time.perf_counter() - began))
    until.result()
    return "p50 {:.1f} ms, p99 {:.1f} ms".format(*np.percentile(seen, [50, 99]))


def cpu_seconds(cluster: LocalCluster) -> np.ndarray:
    """Of each node: in all, and of its event loop."""
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    return np.array([[sum(one.cpu_times()[:2]), sum(one.threads()[0][1:])] for one in nodes])


async def rebuild(cluster: LocalCluster) -> int:
    """Has the holder of the first large shard make it again and again. Returns the bytes made."""
    paths = (
        p for p in cluster.folder.glob("data/*/v1/volumes/*") if p.stat().st_size > LARGE_SHARD
    )
    shards = sorted(((Shard(p, int(p.stem)).info, p) for p in paths), key=lambda s: s[0].index)
    sections = (cluster.config.locate(path.parts[-4])[2] for _, path in shards)
    taker, *others = (SourceNode(one.name, one.host, one.port) for one in sections)
    (info, path), gateway = shards[0], cluster.names(role="gateway")[0]
    call = FillShard(info.stripe, 0, 0, info.mark, Holders([info.stripe], [None, *others], []))
    peer = Peer(taker.name, taker.host, taker.port, Credentials.of(cluster.config, gateway))
    with closing(peer):
        for _ in range(ROUNDS):
            path.unlink()
            assert await peer.ask(call) == 0
    return ROUNDS * info.length


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=Path)
@click.option("--rate", "rates", multiple=True, default=[1e12], help="Values of `repair_rate`.")
@click.option("--tls", is_flag=True)
def main(folder: Path, rates: tuple[float, ...], tls: bool) -> None:
    """FOLDER gets a site of 14 nodes, which later runs use again. It needs 17 GB."""
    for rate in rates:
        settings = {"repair_rate": rate, "scrub_rate": 1, "seal_after": 600}
        with LocalCluster(folder) as cluster, ThreadPoolExecutor(1) as thread:
            cluster.up(sites=(SITE,), gateways=1, nodes=14, tls=tls, settings=settings)
            lake = cluster.connect()
            if not lake.status()["live_bytes"]:
                fill(lake)
            idle = [waits(lake, thread.submit(time.sleep, 4)) for _ in range(2)][-1]
            busy = waits(lake, thread.submit(asyncio.run, rebuild(cluster)))
            began, before = time.monotonic(), cpu_seconds(cluster)
            size = asyncio.run(rebuild(cluster))
            took, spent = time.monotonic() - began, (cpu_seconds(cluster) - before) / size * 1e9
            own, others = spent.max(0), spent.sum(0) - spent.max(0)
            click.echo(
                f"Allowed {rate / 1e6:,.0f} MB/s, it made {size / 1e6 / took:.0f}. CPU s a GB made:"
                f" {own[0]:.1f} at its node ({own[1]:.1f} in the event loop), {others[0]:.1f} at"
                f" the others ({others[1]:.1f}). Points meanwhile: {busy}. Before: {idle}."
            )


if __name__ == "__main__":
    main()
