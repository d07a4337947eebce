"""Follows a site's backlogs, to show whether they stay level."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator
from typing import Any

import click

import cubelake
from cubelake.bench.driving.crew import sleep_until
from cubelake.client import Lake

HEADING = """\
      | MB/s                                   | GB                    | disks        | copies
    s |  saved sealed merged repaired scrubbed |  live unsealed   used | down fullest | missing"""


def lines(lake: Lake, start: float, end: float, every: float, scale: int) -> Iterator[str]:
    yield HEADING
    seen: dict[str, Counter[str]] = {}
    before = None
    for due in itertools.takewhile(lambda due: due <= end, itertools.count(start, every)):
        sleep_until(due)
        try:
            status = lake.status()
        except cubelake.CubelakeError as error:
            yield f"{due - start:5.0f} | {error}"
            continue
        now, new = time.time(), Counter[str]()
        for disk in (disk for disk in status["nodes"] if disk["up"]):
            counters = Counter(disk["counters"])
            new += counters - seen.get(disk["name"], counters)
            seen[disk["name"]] = counters
        if before:
            yield f"{now - start:5.0f} |{describe(status, new, now - before, scale)}"
        before = now


def describe(status: dict[str, Any], new: Counter[str], seconds: float, scale: int) -> str:
    mb, gb = 1e6 / scale, 1e9 / scale
    rate, disks = Counter({name: n / seconds / mb for name, n in new.items()}), status["nodes"]
    fullest = max(d["used_bytes"] / max(1, d["used_bytes"] + d["free_bytes"]) for d in disks)
    return (
        f"{rate['written_bytes'] / status['copies']:7.0f}{rate['sealed_bytes']:7.0f}"
        f"{rate['merged_bytes']:7.0f}{rate['repaired_bytes']:9.0f}{rate['scrubbed_bytes']:9.0f} |"
        f"{status['live_bytes'] / gb:6.0f}{status['unsealed_bytes'] / gb:9.1f}"
        f"{sum(disk['used_bytes'] for disk in disks) / gb:7.0f} |"
        f"{sum(not disk['up'] for disk in disks):5}{fullest:8.0%} |{status['missing_copies']:8}"
    )


@click.command()
@click.argument("address")
@click.option("--site")
@click.option("--start-at", default=0.0, help="Seconds since 1970.")
@click.option("--seconds", default=600.0)
@click.option("--every", default=10.0, help="Seconds from one line to the next.")
@click.option("--scale", default=1, help="Each byte counts so many times.")
def watch(address: str, site: str | None, start_at: float, seconds: float, **options: Any) -> None:
    """Print the rates and backlogs of a site."""
    start = start_at or time.time()
    for line in lines(cubelake.connect(address, site=site), start, start + seconds, **options):
        click.echo(line)
