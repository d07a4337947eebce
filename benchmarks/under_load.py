"""The main job's p99 on one machine: calm, at rising rates, and while things go wrong.

    python benchmarks/under_load.py DIR calm faults rates basins

Starts three sites in DIR on etcd, with three copies, and loads the archive unless it is there.
Links have 60 ms, 0.1% loss and 10 Gb/s. Each site ingests 40 fields a second, which expire.
"""

import contextlib
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click

from cubelake.bench.machine import evict_page_cache, warm_page_cache
from cubelake.local import LocalCluster

LINKS = {"delay": 0.06, "loss": 0.001, "rate": 10e9}
PEAK = 500_000
NODE = "orca-node-1"
Disturbance = Callable[[threading.Event], object]


class Trials:
    def __init__(self, cluster: LocalCluster, seconds: float) -> None:
        self.cluster, self.seconds = cluster, seconds

    def bench(self, command: str, *options: object) -> str:
        words = ["-m", "cubelake", "bench", command, self.cluster.folder, *options, "--json"]
        run = subprocess.run([sys.executable, *map(str, words)], stdout=subprocess.PIPE, text=True)
        return run.stdout

    def mix(self, label: str, rate: float, *options: object) -> bool:
        """Prints one line: p50/p99 in seconds for each class."""
        asked = ["--rate", rate, "--seconds", self.seconds, "--ingest", 40, *options]
        report = json.loads(self.bench("mix", *asked))
        waits = {k: w for k, w in report["waits"].items() if k in ("point", "small", "full")}
        times = " ".join(f"{k[0]}={w['p50']:.2f}/{w['p99'] or 0:.2f}" for k, w in waits.items())
        misses = sum(sum(wait["misses"].values()) for wait in waits.values())
        cpu = sum(cpu for role, cpu in report["cpu_per_request"].items() if role != "client")
        memory = report["usage"]["gateway_peak_bytes"] / 1e6
        print(f"{label} {rate / 1e3:g}k: {times} miss={misses} cpu={cpu:.3f} gw={memory:.0f}MB")
        return bool(report["within_table"])

    def calm(self) -> None:
        self.mix("calm", 50_000)
        self.mix("calm", PEAK)

    def faults(self) -> None:
        cluster = self.cluster
        with meanwhile(self._kill_midway):
            self.mix("killed", PEAK)
        cluster.start(NODE)
        with meanwhile(self._run_a_hundredth):
            self.mix("slow-node", PEAK)
        self.mix("greedy", PEAK, "--greedy", 8)
        cluster.links.set("kestrel", "orca", **LINKS | {"rate": 1e9})
        self.mix("full-link", PEAK, "--greedy", 3)
        cluster.links.set("kestrel", "orca", **LINKS)
        self.mix("slow-readers", PEAK, "--slow-readers", 24, "--slow-pace", self.seconds / 2)
        with meanwhile(self._evict_often):
            self.mix("evicted", PEAK)
        warm_page_cache(cluster)

    def rates(self) -> None:
        for rate in (750_000, 1_000_000, 1_250_000, 1_500_000, 2_000_000):
            if not self.mix("rising", rate):
                break

    def basins(self) -> None:
        for rate in (15_000, 25_000, 35_000, 50_000):
            if not self.mix("basins", rate, "--share", "full=1"):
                break

    def _kill_midway(self, stop: threading.Event) -> None:
        stop.wait(self.seconds / 2 + 5)
        self.cluster.kill(NODE)

    def _run_a_hundredth(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self.cluster.pause(NODE)
            time.sleep(0.5)
            self.cluster.resume(NODE)
            time.sleep(0.005)

    def _evict_often(self, stop: threading.Event) -> None:
        while not stop.wait(2):
            with contextlib.suppress(FileNotFoundError):  # expiry deletes files meanwhile
                evict_page_cache(self.cluster)


@contextlib.contextmanager
def meanwhile(disturb: Disturbance) -> Iterator[None]:
    stop = threading.Event()
    thread = threading.Thread(target=disturb, args=(stop,))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def await_series_copy(cluster: LocalCluster) -> None:
    lake = cluster.connect()
    while any(
        node["counters"].get("series_backlog")
        for site in lake.sites
        for node in lake.status(site)["nodes"]
    ):
        time.sleep(0.5)


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path))
@click.argument("groups", nargs=-1, type=click.Choice(["calm", "faults", "rates", "basins"]))
@click.option("--seconds", default=60.0, show_default=True, help="Of each trial.")
@click.option("--gateways", default=2, show_default=True, help="At each site.")
@click.option("--keep", help="A folder of the archive's GRIB files, to reuse.")
def main(folder: Path, groups: list[str], seconds: float, gateways: int, keep: str | None) -> None:
    with LocalCluster(folder) as cluster:
        trials = Trials(cluster.up(catalog="etcd", gateways=gateways, links=LINKS), seconds)
        if not (folder / "bench").exists():
            trials.bench("load", *(["--keep", keep] if keep else []))
        await_series_copy(cluster)
        warm_page_cache(cluster)
        for group in groups:
            getattr(trials, group)()


if __name__ == "__main__":
    main()
