"""Counts a request's calls, and times a rebuild, on real nodes with modelled hard disks.

Every answer is checked. A release whose nodes have one disk each gets a node for each disk.
"""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
import numpy as np

from cubelake import config as configs
from cubelake.bench.driving import page_cache
from cubelake.bench.driving.fan_out import CallMeter
from cubelake.bench.driving.target import Target
from cubelake.bench.load import true_size_settings
from cubelake.bench.workload.oracle import read_oracles
from cubelake.bench.workload.places import Spot
from cubelake.host.files import write_whole
from cubelake.local import LocalCluster


@contextlib.contextmanager
def lake_of(
    sites: list[str], machines: int, disks: int, settings: dict[str, Any]
) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        paths = str(Path(__file__).with_name("hard_disks").resolve()), os.getenv("PYTHONPATH")
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        os.environ["HARD_DISKS"] = f"{folder}/other-work"
        each = 1 if hasattr(configs, "DiskConfig") else disks
        shape = {"nodes": machines * each} | ({"disks": disks} if each < disks else {})
        config = cluster.configure(sites=sites, gateways=1, settings=settings, **shape).config
        for site in config.sites.values():
            for at, node in enumerate(site.nodes):
                node.domain = f"machine-{at // each}"
        configs.save_config(config, cluster.config_path)
        yield cluster.up(timeout=600)


def bench(cluster: LocalCluster, command: str, *options: object) -> None:
    program = Path(sys.executable).with_name("cubelake")
    subprocess.run([program, "bench", command, cluster.folder, *map(str, options)], check=True)


class Analyst:
    def __init__(self, cluster: LocalCluster) -> None:
        self._lake, self._oracle = cluster.connect(), read_oracles(cluster.folder / "bench")[0]
        self._atlas, self._rng = self._oracle.atlas(), np.random.default_rng(1)

    def place(self, cells: int = 1) -> Spot:
        if cells > 1:
            return self._atlas.basin(cells, self._rng)
        return self._atlas.point_near(int(self._rng.integers(len(self._atlas))), self._rng)

    def ask(self, place: Spot) -> float:
        """Returns when the answer was there."""
        dates = self._oracle.draw_dates(0, None)
        answer = self._lake.extract(self._oracle.request_for(dates), feature=place.feature).series()
        answered = time.monotonic()
        if flaw := self._oracle.flaw(answer, place.cells, dates):
            raise click.ClickException(flaw)
        return answered


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    pass


@main.command()
@click.option("--sites", default=3, help="Each holds ten years.")
@click.option("--machines", default=13)
@click.option("--disks", default=8, help="Of each machine.")
@click.option("--nside", default=32)
def calls(sites: int, machines: int, disks: int, nside: int) -> None:
    """The calls to nodes for eight series, and then with one simulation still running."""
    settings = true_size_settings(12 * nside**2) | {"scrub_rate": 1000}
    with lake_of(["kestrel", "orca", "lynx"][:sites], machines, disks, settings) as cluster:
        bench(cluster, "load", "--nside", nside, "--years", 10 * sites, "--processes", 3)
        analyst, meter = Analyst(cluster), CallMeter(Target(str(cluster.folder)))
        for cells, count in (1, 50), (125, 10), (1000, 3):
            for _ in range(count):
                analyst.ask(analyst.place(cells))
            print(f"{cells} cells: {meter.lap().calls / count:.1f} calls", flush=True)
        bench(cluster, "once", "--class", "point", "--cache", "warm")


@main.command()
@click.option("--machines", default=20)
@click.option("--disks", default=2, help="Of each machine.")
@click.option("--days", default=1024)
@click.option("--other-work", default=0.55, help="The share of each disk's time that upkeep takes.")
@click.option("--points", default=8.0, help="A second. They are cold.")
@click.option("--repeats", default=3, help="Disks that are lost, one after another.")
def rebuild(
    machines: int, disks: int, days: int, other_work: float, points: float, repeats: int
) -> None:
    """How fast the busiest disk moves a rebuild's bytes. full_site.py says how many it has."""
    settings = {"volume_bytes": 256 << 20, "lane_step_bytes": 1}
    settings |= {"repair_after": 10, "scrub_rate": 1000}
    with lake_of(["orca"], machines, disks, settings) as cluster:
        shape = "--nside", 128, "--years", days // 365 + 1, "--days", days, "--series", 4
        bench(cluster, "load", *shape, "--packing", "noisy-16", "--as-it-is", "--processes", 3)
        write_whole(Path(os.environ["HARD_DISKS"]), str(other_work).encode())
        for _ in range(repeats):
            lose_a_disk(cluster, points)


def lose_a_disk(cluster: LocalCluster, points: float) -> None:
    lake, analyst = cluster.connect(), Analyst(cluster)
    up = [disk for disk in lake.status()["nodes"] if disk["up"]]
    *others, victim = sorted(up, key=lambda disk: disk["used_bytes"])

    def moved(disks: list[Any]) -> Counter[str]:
        """A rebuilt shard is written, and read back."""
        counts = {disk["name"]: Counter(disk["counters"]) for disk in disks}
        return Counter(
            {n: c["shard_read_bytes"] + 2 * c["repaired_bytes"] for n, c in counts.items()}
        )

    def lose() -> tuple[float, float]:
        """Returns when the first bytes were rebuilt, and when nothing was missing."""
        time.sleep(10)
        if victim["name"] in cluster.names():
            cluster.kill(victim["name"])
        shutil.rmtree(cluster.data(victim["name"]))
        while not any(any(folder.glob("v1/drafts/*")) for folder in folders):
            time.sleep(0.05)
        began = time.monotonic()
        while lake.status()["missing_copies"]:
            time.sleep(0.05)
        return began, time.monotonic()

    folders, asked = [cluster.data(disk["name"]) for disk in others], {}
    places = itertools.cycle([analyst.place() for _ in range(200)])
    with page_cache.kept_cold(folders), ThreadPoolExecutor(32) as threads:
        loss, due = threads.submit(lose), time.monotonic()
        while not loss.done():
            time.sleep(max(0, (due := due + 1 / points) - time.monotonic()))
            asked[due] = threads.submit(analyst.ask, next(places))
    began, ended = loss.result()
    time.sleep(2)  # for the last heartbeats
    work = moved(lake.status()["nodes"]) - moved(up)
    print(
        f"{victim['volumes']} shards, {victim['used_bytes'] / 1e6:.0f} MB,"
        f" in {ended - began:.1f} s."
        f" The busiest disk moved {max(work.values()) / 1e6 / (ended - began):.0f} MB/s."
    )
    spans = {"Before": (min(asked) + 2, min(asked) + 9), "Without it": (began - 7, began - 1)}
    for name, (start, stop) in (spans | {"During the rebuild": (began, ended)}).items():
        waits = [one.result() - due for due, one in asked.items() if start <= due < stop]
        print(f"  {name}, points took {np.median(waits):.2f} s, and at most {max(waits):.2f} s.")
    for one in asked.values():
        one.result()


if __name__ == "__main__":
    main()
