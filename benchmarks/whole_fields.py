"""Whole 100 MB fields and a one-step map, from cold disks. Every answer is checked."""

import functools
import itertools
import multiprocessing
import os
import re
import statistics
import struct
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
from sealing import FIRST_DAY, SITE

import cubelake
from cubelake.bench.load import true_size_settings
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

DATE_AT = 28  # in a GRIB2 message
EUROPE = {"type": "boundingbox", "points": [[35, -10], [71, 40]]}
DIFFERENT = 3  # Equal neighbouring steps would make cubes far smaller than real ones.
OTHER_WORK = 0.3  # of the time of a modelled hard disk
Check = Callable[[], None]
connect = functools.cache(cubelake.connect)


def time_a_point(folder: Path, token: str, request: dict[str, Any]) -> tuple[float, Any, Any]:
    """Returns the seconds, cells and values of a series at a new place."""
    rng, lake = np.random.default_rng(), connect(folder, token=token)
    place = [float(np.degrees(np.arcsin(rng.uniform(-1, 1)))), rng.uniform(0, 360)]
    began = time.perf_counter()
    (series,) = lake.extract(request, feature={"type": "timeseries", "points": [place]}).series()
    return time.perf_counter() - began, series.index, series.values


class Archive:
    """A few fields under many dates, since making one takes longer than saving it."""

    def __init__(self, lake: Any, kept: Path, nside: int) -> None:
        self._lake, self._folder, self._messages = lake, kept, []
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

    def points_beside(self, first: int, analysts: int) -> Check:
        """Prints another analyst's waits for series, first alone and then during the downloads."""
        asked = self._folder, self._lake.issue_token("other", "read")["token"]
        request, answers = self.request(0, 1) | {"date": "all"}, []

        def point() -> float:
            time.sleep(0.05)
            seconds, *answer = process.submit(time_a_point, *asked, request).result()
            answers.append(answer)
            return seconds

        process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        with process, ThreadPoolExecutor(1) as threads:
            waits = {"alone": [point() for _ in range(110)][10:], "beside": list[float]()}
            downloads = threads.submit(self.analysts, first, analysts)
            while not downloads.done():
                waits["beside"].append(point())
        for name, own in waits.items():
            median, p99, worst = 1000 * np.percentile(own, [50, 99, 100])
            click.echo(f"{len(own)} points {name}: {median=:.0f}, {p99=:.0f}, {worst=:.0f} ms")

        def check() -> None:
            downloads.result()()
            for day in range(DIFFERENT):
                values = decode(self.message(day))
                assert all((own[day::DIFFERENT] == values[cells]).all() for cells, own in answers)

        return check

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
@click.option("--cached", is_flag=True, help="Keep cached copies. Give it from a folder's start.")
@click.option("--hard-disks", is_flag=True, help="Model them, once the fields are sealed.")
@click.option("--only", help="The start of a case's name.")
def main(
    folder: Path,
    nodes: int,
    steps: int,
    nside: int,
    copies: int,
    repeats: int,
    dead: int,
    cached: bool,
    hard_disks: bool,
    only: str | None,
) -> None:
    """FOLDER gets a site with TLS, which later runs use again."""
    settings: dict[str, Any] = {"seal_after": 600, "scrub_rate": 1, "repair_after": 3600}
    settings |= true_size_settings(12 * nside**2)
    settings |= {"cached_copies": [{}] * cached, "cached_share": 0.5}
    (other_work := folder.resolve() / "other-work").unlink(missing_ok=True)
    if hard_disks:
        paths = (
            str(Path(__file__).resolve().parent / "placement/hard_disks"),
            os.getenv("PYTHONPATH"),
        )
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        os.environ["HARD_DISKS"] = str(other_work)
    with LocalCluster(folder) as cluster:
        known = cluster.config_path.exists()
        cluster.up(
            sites=(SITE,), gateways=1, nodes=nodes, copies=copies, tls=True, settings=settings
        )
        archive = Archive(cluster.connect(), folder, nside)
        if not known:
            archive.fill(steps)
            click.echo(f"Largest shard: {max(p.stat().st_size for p in folder.rglob('*.shard')):,}")
        if hard_disks:
            other_work.write_text(str(OTHER_WORK))
        cluster.kill(*cluster.names(role="node")[:dead])
        time.sleep(4 if dead else 2)
        running = [psutil.Process(pid) for pid in map(cluster.pid, cluster.names()) if pid]
        cases: dict[str, Callable[[int], Check]] = {
            "One field": archive.download,
            "Europe": archive.map,
            "16 consecutive fields": lambda day: archive.download(day, 16),
            "16 consecutive maps": lambda day: archive.map(day, 16),
            "8 analysts, a field each": lambda day: archive.analysts(day, 8),
            "Points beside 8 fields": lambda day: archive.points_beside(day, 8),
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
