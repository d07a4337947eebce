"""What each event costs a subscriber whose selector fits many runs.

    python benchmarks/many_runs.py 20 2000 6000 [--sites 3]

Each number of runs gets a new lake, with at least 2,000 steps in all. The subscriber catches up,
then follows steps that come one at a time to runs drawn at random, and then catches up again with
a cursor that it moves after each event. Every event is checked. CPU is that of all gateways.
"""

import itertools
import random
import tempfile
import time
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

from cubelake.client.lake import Lake
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITES, SELECTOR, STEPS, PATIENCE = ["orca", "lynx", "kestrel"], {"param": "167"}, 2000, 20
FIRST = datetime(2000, 1, 1)
Step = tuple[str, str]  # its run's expver, and its date


def expver(run: int) -> str:
    return np.base_repr(36**3 * 10 + run, 36).lower()


def save(lake: Lake, sites: list[str], runs: Iterable[int], day: int) -> set[Step]:
    when, numbers = FIRST + timedelta(day), list(runs)
    field = climate_field("icon", 167, when, nside=1, keys={"expver": "zzzz"})
    for place, site in enumerate(sites):
        own = [expver(run).encode() for run in numbers if run % len(sites) == place]
        for first in range(0, len(own), 100):
            lake.ingest([field.replace(b"zzzz", name) for name in own[first:][:100]], site=site)
    return {(expver(run), f"{when:%Y%m%d}") for run in numbers}


def catch_up(lake: Lake, due: set[Step], cursor: str | None = None) -> Iterator[Any]:
    due, reached = set(due), dict[str, str]()
    for event in lake.subscribe(SELECTOR, cursor=cursor, timeout=0):
        run, date = event.key["expver"], event.key["date"]
        due.remove((run, date))
        assert reached.get(run, "") < date
        reached[run] = date
        if cursor:
            event.ack()
        yield event
    assert not due


def follow(lake: Lake, sites: list[str], runs: int, after: str) -> Iterator[Any]:
    events = lake.subscribe(SELECTOR, after=after, timeout=0)
    for day in range(STEPS, STEPS + 100):
        due = save(lake, sites, [random.randrange(runs)], day)
        assert [(event.key["expver"], event.key["date"]) for event in events] == [*due]
        yield day


def ask_again(lake: Lake, after: str) -> Iterator[Any]:
    events = lake.subscribe(SELECTOR, after=after, timeout=0)
    for call in range(200):
        assert not list(events)
        yield call


def measure(label: str, events: Iterator[Any], gateways: list[psutil.Process]) -> list[Any]:
    def spent() -> float:
        return sum(sum(one.cpu_times()[:2]) for one in gateways)

    began, before = time.monotonic(), spent()
    heard = list(itertools.takewhile(lambda _: time.monotonic() < began + PATIENCE, events))
    seconds, each = time.monotonic() - began, 1000 * (spent() - before) / max(len(heard), 1)
    print(
        f"{label}: {len(heard)} in all, {len(heard) / seconds:.0f} a second, {each:.2f} ms of CPU"
    )
    return heard


def trial(cluster: LocalCluster, lake: Lake, sites: list[str], runs: int) -> None:
    gateways = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="gateway")]
    days = range(max(1, STEPS // runs))
    due = {step for day in days for step in save(lake, sites, range(runs), day)}
    heard = measure(f"{runs} runs, catching up", catch_up(lake, due), gateways)
    measure(f"{runs} runs, with a cursor", catch_up(lake, due, "each"), gateways)
    if len(heard) == len(due):
        measure(f"{runs} runs, calls without news", ask_again(lake, heard[-1].position), gateways)
        live = follow(lake, sites, runs, heard[-1].position)
        measure(f"{runs} runs, one at a time, with its upload", live, gateways)


@click.command(help=__doc__)
@click.argument("counts", type=int, nargs=-1, required=True)
@click.option("--sites", type=click.IntRange(1, 3), default=1)
def main(counts: tuple[int, ...], sites: int) -> None:
    for runs in counts:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder, "lake")) as cluster:
            cluster.up(sites=SITES[:sites], gateways=1, settings={"sealing": False})
            with cluster.connect(SITES[0]) as lake:
                trial(cluster, lake, SITES[:sites], runs)


if __name__ == "__main__":
    main()
