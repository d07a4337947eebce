"""How fast one node rebuilds large shards, what that costs, and what readers notice."""

import itertools
import random
import struct
import time
from collections.abc import Callable
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
from sealing import FIRST_DAY, PARAMS, SITE, features, ingest, made, synthetic_steps

from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

DATE_AT = 12  # in section 1
LARGE_SHARD = 100e6
SERIES = {"model": "icon", "expver": "0001", "param": list(PARAMS), "date": "all"}


def fill(lake: Any, stripes: int, steps: int) -> None:
    """Stripes of 100 MB fields to repair, and small series to read meanwhile."""
    ingest(lake, made(partial(synthetic_steps, 64, 1), 1024))
    message = memoryview(bytearray(climate_field("icon", "t", FIRST_DAY, nside=2048)))
    for stripe in range(stripes):
        for day in range(stripe * steps, (stripe + 1) * steps):
            date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
            struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
            with lake.step(set={"expver": "huge"}) as step:
                step.put(message)
        lake.seal()


def waits(lake: Any, go_on: Callable[[], bool]) -> str:
    """Of points, one after another."""
    point, seen = features(64, random.Random(1))["point"], []
    while go_on():
        began = time.perf_counter()
        list(lake.extract(SERIES, feature=point()).series())
        seen.append(1e3 * (time.perf_counter() - began))
    return (
        "p50 {:.1f} ms, p99 {:.1f} ms".format(*np.percentile(seen, [50, 99])) + f" of {len(seen)}"
    )


def cpu_seconds(cluster: LocalCluster) -> np.ndarray:
    """Of each node: in all, and of its event loop."""
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    return np.array([[sum(one.cpu_times()[:2]), sum(one.threads()[0][1:])] for one in nodes])


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=Path)
@click.option("--rate", "rates", multiple=True, default=[1e12], help="Values of `repair_rate`.")
@click.option("--tls", is_flag=True)
@click.option("--stripes", default=3)
@click.option("--steps", default=30, help="Of a stripe. From 26 on, its shards pass the cache by.")
def main(folder: Path, rates: tuple[float, ...], tls: bool, stripes: int, steps: int) -> None:
    """FOLDER gets a site of 14 nodes, which later runs use again."""
    for rate, has_reader in itertools.product(rates, (False, True)):
        settings = {"repair_rate": rate, "scrub_rate": 1, "volume_bytes": 4 << 30}
        with LocalCluster(folder) as cluster:
            cluster.up(sites=(SITE,), gateways=1, nodes=14, tls=tls, settings=settings)
            lake = cluster.connect()
            if not lake.status()["live_bytes"]:
                fill(lake, stripes, steps)
            click.echo(f"At {rate / 1e6:,.0f} MB/s: {measure(cluster, lake, has_reader)}")


def measure(cluster: LocalCluster, lake: Any, has_reader: bool) -> str:
    names = cluster.names(role="node")
    shards = [
        [p for p in cluster.data(name).glob("v1/volumes/*") if p.stat().st_size > LARGE_SHARD]
        for name in names
    ]
    taker = max(range(len(names)), key=lambda at: len(shards[at]))
    size = sum(path.stat().st_size for path in shards[taker])
    drafts = cluster.data(names[taker]) / "v1/drafts"

    def for_a_while() -> Callable[[], bool]:
        end = time.monotonic() + 3
        return lambda: time.monotonic() < end

    def is_repairing() -> bool:
        return not all(path.exists() for path in shards[taker])

    idle = [waits(lake, for_a_while()) for _ in range(2 * has_reader)]
    cluster.kill(names[taker])
    for path in shards[taker]:
        path.unlink()
    cluster.start(names[taker], wait=False)
    while not any(drafts.glob("*")):
        time.sleep(0.002)
    began, before = time.monotonic(), cpu_seconds(cluster)
    busy = waits(lake, is_repairing) if has_reader else ""
    while is_repairing():
        time.sleep(0.005)
    made_rate = f"{size / 1e6 / (time.monotonic() - began):.0f} MB/s."
    if has_reader:
        return f"{made_rate} Points: {busy}; before, {idle[-1]}."
    spent = (cpu_seconds(cluster) - before) / size * 1e9
    own, others = spent[taker], spent.sum(0) - spent[taker]
    return (
        f"{made_rate} CPU s a GB made: {own[0]:.1f} at its node ({own[1]:.1f} in the event loop),"
        f" {others[0]:.1f} at the others ({others[1]:.1f})."
    )


if __name__ == "__main__":
    main()
