"""What sealed storage costs and gives on one site: disk, reads, losses and repair.

It uses only the public interface, so `reads` also runs on a release that has no sealing.
"""

import os
import random
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITE, FIRST_DAY, PARAMS = "kestrel", datetime(1990, 1, 1), ("2t", "msl", "10u", "10v")
TRUE_SIZE_STEPS = 340  # of 100 MB fields in a volume


@contextmanager
def site(nodes: int, **settings: Any) -> Iterator[tuple[LocalCluster, Any]]:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        cluster.up(sites=(SITE,), gateways=1, nodes=nodes, settings=settings)
        yield cluster, cluster.connect()


def settle(lake: Any) -> float:
    """Until series are as fast as they will be. Returns how long that took."""
    began = time.monotonic()
    if hasattr(lake, "seal"):
        lake.seal()
    else:
        time.sleep(3)
        while counted(lake, "series_backlog"):
            time.sleep(0.5)
    return time.monotonic() - began


def counted(lake: Any, name: str) -> int:
    return sum(node["counters"].get(name, 0) for node in lake.status()["nodes"])


def on_disk(cluster: LocalCluster) -> int:
    """Of every file of every process."""
    try:
        return sum(path.stat().st_blocks * 512 for path in cluster.folder.glob("data/**/*"))
    except FileNotFoundError:
        return on_disk(cluster)


def synthetic_steps(nside: int, member: int, days: range) -> bytes:
    keys = {"realization": str(member)}
    dates = (FIRST_DAY + timedelta(day) for day in days)
    return b"".join(
        climate_field("icon", param, date, nside=nside, seed=member, keys=keys)
        for date in dates
        for param in PARAMS
    )


def real_steps(paths: list[Path], days: range) -> bytes:
    """Each CCSDS field as a run a day, turned a little further east and scaled each time."""
    import eccodes

    messages = []
    for path in paths:
        with path.open("rb") as file:
            while handle := eccodes.codes_grib_new_from_file(file):
                if eccodes.codes_get(handle, "packingType") == "grid_ccsds":
                    values = eccodes.codes_get_values(handle)
                    absent = values == eccodes.codes_get(handle, "missingValue")
                    for day in days:
                        date = FIRST_DAY + timedelta(day)
                        eccodes.codes_set(handle, "dataDate", int(f"{date:%Y%m%d}"))
                        varied = np.where(absent, values, values * (1 + day / 1e3))
                        eccodes.codes_set_values(handle, np.roll(varied, 7 * day))
                        messages.append((day, eccodes.codes_get_message(handle)))
                eccodes.codes_release(handle)
    return b"".join(message for _, message in sorted(messages, key=lambda pair: pair[0]))


def made(make: Callable[[range], bytes], days: int, batch: int = 64) -> Iterator[bytes]:
    with ProcessPoolExecutor(4) as pool:
        yield from pool.map(make, [range(d, min(days, d + batch)) for d in range(0, days, batch)])


def ingest(lake: Any, batches: Iterator[bytes], **terms: Any) -> int:
    size = 0
    for batch in batches:
        lake.ingest(batch, **terms)
        size += len(batch)
    return size


@click.group(context_settings={"show_default": True})
def main() -> None:
    pass


@main.command()
@click.argument("real", nargs=-1, type=Path)
@click.option("--nodes", default=14)
@click.option("--days", default=512)
@click.option("--nside", default=128)
def disk(real: tuple[Path, ...], nodes: int, days: int, nside: int) -> None:
    """Disk per byte ingested: of synthetic fields, or of the CCSDS fields in these files."""
    make = partial(real_steps, list(real)) if real else partial(synthetic_steps, nside, 1)
    with site(nodes) as (cluster, lake):
        empty = on_disk(cluster)
        size = ingest(lake, made(make, days, 8 if real else 64))
        took, status, used = settle(lake), lake.status(), on_disk(cluster)
        click.echo(
            f"{nodes} nodes, code {status.get('code')}: {size / 1e6:,.0f} MB take"
            f" {(used - empty) / size:.3f} bytes a byte, or {used / size:.3f} with the empty"
            f" lake's {empty / 1e6:.0f} MB. Sealed {took:.1f} s after the last step;"
            f" each byte {counted(lake, 'sealed_bytes') / size:.1f} times."
        )


@main.command()
@click.option("--nodes", default=14)
@click.option("--window", default=90.0, help="Seconds after which a step expires.")
@click.option("--rate", default=8.0, help="Steps a second.")
@click.option("--volumes", default=12, help="That one window fills.")
def rolling(nodes: int, window: float, rate: float, volumes: int) -> None:
    """Disk per live byte while steps arrive and expire, over the second window."""
    steps = list(made(partial(synthetic_steps, 64, 1), int(2 * window * rate), 1))
    volume_bytes = int(len(steps[0]) * rate * window / volumes)
    with site(nodes, volume_bytes=volume_bytes) as (cluster, lake):
        empty, began, seen = on_disk(cluster), time.monotonic(), []
        for number, step in enumerate(steps):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            lake.ingest(step, expires=f"{window:.0f}s")
            if number > window * rate and not number % 8:
                status = lake.status()
                used = (on_disk(cluster) - empty) / status["live_bytes"]
                seen.append((used, status["unsealed_share"]))
        for name, own in zip(
            ("Bytes a live byte", "Not sealed"), zip(*seen, strict=True), strict=True
        ):
            click.echo(f"{name}: {statistics.mean(own):.3f} on average, {max(own):.3f} at most")


def evict(cluster: LocalCluster) -> None:
    for path in cluster.folder.glob("data/*/v1/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def node_io(cluster: LocalCluster, name: str) -> int:
    pids = filter(None, map(cluster.pid, cluster.names(role="node")))
    lines = (line for pid in pids for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def features(nside: int, dice: random.Random) -> dict[str, Callable[[], dict[str, Any]]]:
    def around(cells: int) -> dict[str, Any]:
        side = 58.6 / nside * cells**0.5  # degrees
        south, west = dice.uniform(-30, 30 - side), dice.uniform(0, 300)
        return {"type": "boundingbox", "points": [[south, west], [south + side, west + side]]}

    def point() -> dict[str, Any]:
        return {"type": "timeseries", "points": [[dice.uniform(-70, 70), dice.uniform(0, 360)]]}

    return {"point": point, "125 cells": partial(around, 125), "1,000 cells": partial(around, 1000)}


@main.command()
@click.option("--nodes", default=14)
@click.option("--days", default=11688)
@click.option("--nside", default=32)
@click.option("--true-size/--no-true-size", default=True, help="Volumes as with 100 MB fields.")
@click.option("--repeats", default=40)
def reads(nodes: int, days: int, nside: int, true_size: bool, repeats: int) -> None:
    """Eight series at places that never repeat: warm, cold, and with a node paused or dead."""
    field = len(synthetic_steps(nside, 1, range(1))) // len(PARAMS)
    layout = {"volume_bytes": TRUE_SIZE_STEPS * field, "lane_step_bytes": field // 2}
    request = {"model": "icon", "param": list(PARAMS), "realization": [1, 2], "date": "all"}
    with site(nodes, repair_after=3600, **(layout if true_size else {})) as (cluster, lake):
        size = sum(ingest(lake, made(partial(synthetic_steps, nside, m), days)) for m in (1, 2))
        click.echo(f"{size / 1e6:,.0f} MB were ready {settle(lake):.1f} s after the last step.")
        click.echo("| | Class | p50 ms | Slowest ms | Calls | Read calls | MB from disk |")

        def measure(state: str, before: Callable[[], None] = lambda: None) -> None:
            for name, feature in features(nside, random.Random(state)).items():
                waits, runs = [], repeats if name == "point" else max(5, repeats // 4)
                lake.extract(request, feature=feature())
                time.sleep(1)  # for heartbeats to bring the counters
                calls, syscalls, read = counted(lake, "reads"), 0, 0
                for _ in range(runs):
                    before()
                    syscalls, read = (
                        syscalls - node_io(cluster, "syscr"),
                        read - node_io(cluster, "read_bytes"),
                    )
                    began = time.perf_counter()
                    list(lake.extract(request, feature=feature()).series())
                    waits.append(1e3 * (time.perf_counter() - began))
                    syscalls, read = (
                        syscalls + node_io(cluster, "syscr"),
                        read + node_io(cluster, "read_bytes"),
                    )
                time.sleep(1)
                click.echo(
                    f"| {state} | {name} | {statistics.median(waits):.1f} | {max(waits):.0f}"
                    f" | {(counted(lake, 'reads') - calls) / runs:.1f} | {syscalls / runs:.0f}"
                    f" | {read / runs / 1e6:.1f} |"
                )

        for path in cluster.folder.glob("data/*/v1/*/*"):
            path.read_bytes()
        measure("warm")
        victim = cluster.names(role="node")[1]
        cluster.pause(victim)
        measure("paused")
        cluster.resume(victim)
        cluster.kill(victim)
        measure("dead")
        cluster.start(victim)
        time.sleep(10)
        os.sync()
        measure("cold", partial(evict, cluster))


@main.command()
@click.option("--nodes", default=14)
@click.option("--days", default=1024)
@click.option("--nside", default=128)
@click.option("--repair-rate", default=200e6)
def repair(nodes: int, days: int, nside: int, repair_rate: float) -> None:
    """From when a dead node counts as lost until nothing is missing."""
    settings = {"volume_bytes": 64 << 20, "lane_step_bytes": 1, "repair_rate": repair_rate}
    with site(nodes, repair_after=5, **settings) as (cluster, lake):
        for member in (1, 2, 3):
            ingest(lake, made(partial(synthetic_steps, nside, member), days))
        settle(lake)
        victim = max(lake.status()["nodes"], key=lambda node: node["used_bytes"])
        cluster.kill(victim["name"])
        shutil.rmtree(cluster.data(victim["name"]))
        lost = time.monotonic() + 5
        time.sleep(5)
        while lake.status()["missing_copies"]:
            time.sleep(0.05)
        took = time.monotonic() - lost
        time.sleep(1)
        made_by = [node["counters"].get("repaired_bytes", 0) for node in lake.status()["nodes"]]
        click.echo(
            f"{victim['volumes']} shards, {sum(made_by) / 1e6:,.0f} MB, in {took:.1f} s, by"
            f" {np.count_nonzero(made_by)} nodes."
            f" The busiest made {max(made_by) / 1e6 / took:.0f} MB/s."
        )


if __name__ == "__main__":
    main()
