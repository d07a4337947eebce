"""Whole 100 MB fields and a one-step map, from cold disks. Every answer is checked."""

import itertools
import os
import re
import statistics
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
from sealing import FIRST_DAY, SITE

from cubelake.bench.layout import true_size_settings
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

DATE_AT = 28  # in a GRIB2 message
EUROPE = {"type": "boundingbox", "points": [[35, -10], [71, 40]]}
DIFFERENT = 3  # Equal neighbouring steps would make cubes far smaller than real ones.
Check = Callable[[], None]


class Archive:
    """A few fields under many dates, since making one takes longer than saving it."""

    def __init__(self, lake: Any, kept: Path, nside: int) -> None:
        self._lake, self._messages = lake, []
        for day in range(DIFFERENT):
            if not (path := kept / f"field-{day}.grib").exists():
                path.write_bytes(
                    climate_field("icon", "t", FIRST_DAY + timedelta(day), nside=nside)
                )
            self._messages.append(bytearray(path.read_bytes()))

    def message(self, day: int) -> bytearray:
        date, message = (
            (FIRST_DAY + timedelta(day)).timetuple()[:3],
            self._messages[day % DIFFERENT],
        )
        struct.pack_into(">H2B", message, DATE_AT, *date)
        return message

    def fill(self, steps: int, *, seal: bool = True) -> None:
        for day in range(steps):
            with self._lake.step(set={"expver": "huge"}) as step:
                step.put(self.message(day))
        if seal:
            self._lake.seal()

    def download(self, first: int, count: int = 1) -> Check:
        path = Path(f"/dev/shm/cubelake-{os.getpid()}-{first}.grib")
        self._lake.download(self.request(first, count), path)

        def check() -> None:
            with path.open("rb") as file:
                path.unlink()
                for day in range(first, first + count):
                    assert file.read(len(self.message(day))) == self.message(day)
                assert not file.read(1)

        return check

    def analysts(self, first: int, count: int) -> Check:
        with ThreadPoolExecutor(count) as threads:
            checks = list(threads.map(self.download, range(first, first + count)))
        return lambda: [check() for check in checks] and None

    def map(self, first: int, count: int = 1) -> Check:
        (series,) = self._lake.extract(self.request(first, count), feature=EUROPE).series()

        def check() -> None:
            assert len(series.values) == count
            for day, values in enumerate(series.values, first):
                np.testing.assert_array_equal(values, decode(self.message(day))[series.index])

        return check

    def request(self, first: int, count: int) -> dict[str, Any]:
        days = (FIRST_DAY + timedelta(day) for day in range(first, first + count))
        return {"expver": "huge", "param": "t", "date": [f"{day:%Y%m%d}" for day in days]}


def evict(folder: Path) -> None:
    for path in folder.glob("data/*/v1/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def spent(servers: list[psutil.Process]) -> np.ndarray:
    """Seconds, the servers' CPU seconds, and all this machine's disk reads and their MB."""
    disks = psutil.disk_io_counters()
    cpu = sum(sum(one.cpu_times()[:2]) for one in servers)
    return np.array([time.perf_counter(), cpu, disks.read_count, disks.read_bytes / 1e6])


def peak_memory(cluster: LocalCluster) -> int:
    """MB, of the largest node since the last call."""
    peaks = []
    for pid in filter(None, map(cluster.pid, cluster.names(role="node"))):
        folder = Path(f"/proc/{pid}")
        peaks.append(int(re.findall(r"VmHWM:\s+(\d+)", (folder / "status").read_text())[0]))
        (folder / "clear_refs").write_text("5")
    return max(peaks) * 1024 // 10**6


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=Path)
@click.option("--nodes", default=14)
@click.option("--steps", default=64, help="Each needs 0.6 GB at first, and 0.14 once sealed.")
@click.option("--nside", default=2048, help="A smaller grid is cut and placed as this one is.")
@click.option("--copies", default=3, help="With one copy on one node, a shard is a whole stripe.")
@click.option("--repeats", default=3)
@click.option("--dead", default=0, help="Nodes that are killed first.")
@click.option("--only", help="The start of a case's name.")
def main(
    folder: Path,
    nodes: int,
    steps: int,
    nside: int,
    copies: int,
    repeats: int,
    dead: int,
    only: str | None,
) -> None:
    """FOLDER gets a site with TLS, which later runs use again."""
    settings = {"seal_after": 600, "scrub_rate": 1, "repair_after": 3600}
    settings |= true_size_settings(12 * nside**2)
    with LocalCluster(folder) as cluster:
        known = cluster.config_path.exists()
        cluster.up(
            sites=(SITE,), gateways=1, nodes=nodes, copies=copies, tls=True, settings=settings
        )
        archive = Archive(cluster.connect(), folder, nside)
        if not known:
            archive.fill(steps)
            click.echo(f"Largest shard: {max(p.stat().st_size for p in folder.rglob('*.shard')):,}")
        cluster.kill(*cluster.names(role="node")[:dead])
        time.sleep(4 * bool(dead))
        running = [psutil.Process(pid) for pid in map(cluster.pid, cluster.names()) if pid]
        cases: dict[str, Callable[[int], Check]] = {
            "One field": archive.download,
            "Europe": archive.map,
            "16 consecutive fields": lambda day: archive.download(day, 16),
            "16 consecutive maps": lambda day: archive.map(day, 16),
            "8 analysts, a field each": lambda day: archive.analysts(day, 8),
        }
        days = itertools.cycle(range(1, steps - 15, 71))  # Nodes keep a layer for a minute.
        click.echo("| Median | Seconds | CPU | Disk reads | MB read | Largest node, MB |")
        for name, case in cases.items():
            seen = []
            for _ in range(repeats if name.startswith(only or "") else 0):
                evict(folder)
                before = spent(running)
                check = case(next(days))
                seen.append(spent(running) - before)
                check()
            if seen:
                figures = map(statistics.median, zip(*seen, strict=True))
                row = "| {} | {:.2f} | {:.2f} | {:,.0f} | {:,.0f} | {} |"
                click.echo(row.format(name, *figures, peak_memory(cluster)))


if __name__ == "__main__":
    main()
