"""The main job's p99 on one machine: calm, at rising rates, and while things go wrong.

    python benchmarks/under_load.py DIR calm faults overload rates basins

Starts three sites in DIR with three copies, and loads the archive unless it is there.
By default links have 60 ms, 0.1% loss and 10 Gb/s, and each site ingests 40 fields a second.
Each trial prints p50/p99 in seconds for points (p), small (s) and full (f) basins, and the CPU
milliseconds that a request cost on gateways, nodes, the catalog and clients.
"""

import asyncio
import contextlib
import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click
import numpy as np

from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Recording, merge_runs
from cubelake.bench.figures.summary import Figures, summarise
from cubelake.bench.load import await_sealing
from cubelake.bench.workload.classes import CLASSES, MISSION_RATE
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.wire import EtcdReply
from cubelake.local import LocalCluster

LINKS = {"delay": 0.06, "loss": 0.001, "rate": 10e9}
PEAK, COST_RATE = 500_000, 200_000
HELD = {"point": 1, "small": 2, "full": 10}  # the p99 within which a rate counts as held
NODE = "orca-node-1"
GROUPS = {
    "calm": ["mission", "peak"],
    "faults": [
        "killed",
        "slow-node",
        "greedy",
        "full-link",
        "saturated-link",
        "slow-readers",
    ],
}
TRIALS = [*GROUPS["calm"], *GROUPS["faults"], "overload", "rates", "basins"]
TRIALS += ["idle", "cost", "crowd", "silence"]
START_SECONDS = 15  # that `bench mix` takes before its first request, or thereabouts
SITE, SILENT_FOR, READY_WITHIN = "orca", 8.0, 70.0  # seconds, for `silence`
Disturbance = Callable[[threading.Event], object]


class Standing(EtcdReply):
    leader: int = 0


class Trials:
    def __init__(
        self, cluster: LocalCluster, seconds: float, rates: list[float], ingest: float
    ) -> None:
        self._cluster, self._seconds, self._rates, self._ingest = cluster, seconds, rates, ingest
        self._name = ""

    def run(self, name: str) -> None:
        self._name = name
        getattr(self, name.replace("-", "_"))()

    def mission(self) -> None:
        self._mix(MISSION_RATE)

    def peak(self) -> None:
        self._mix(PEAK)

    def idle(self) -> None:
        with Meter(self._cluster) as meter:
            time.sleep(self._seconds)
        used = [seconds / self._seconds for seconds in meter.usage(0).cpu_seconds.values()]
        print(f"idle: {sum(used):.3f} cores = {'+'.join(f'{cores:.3f}' for cores in used[:-1])}")

    def cost(self) -> None:
        self._mix(COST_RATE)

    def crowd(self) -> None:
        """Ten times the usual rate, for ten seconds."""
        self._mix(10 * COST_RATE, "--seconds", 10, "--patience", 90)

    def killed(self) -> None:
        with meanwhile(self._kill_midway):
            self._mix(PEAK)
        self._cluster.start(NODE)

    def silence(self) -> None:
        """One machine of each role in turn is paused, and then loses power and starts again.

        Each fault has `--seconds` to itself. The janitor is the site's first gateway.
        Only points are asked for, so that a small machine holds a rate that catches every wait.
        """
        roles, faults = ["gateway", "janitor", "node", "etcd's leader"], ["paused", "powered off"]
        turns = [("no", "fault"), *((role, fault) for fault in faults for role in roles)]
        start = time.time() + READY_WITHIN

        def disturb(stop: threading.Event) -> None:
            for at, (role, fault) in list(enumerate(turns))[1:]:
                if stop.wait(start + at * self._seconds + 1 - time.time()):
                    return
                self._cluster.pause(name := self._machine(role))
                time.sleep(SILENT_FOR)
                if fault == "paused":
                    self._cluster.resume(name)
                else:  # To its peers, that is silence and then a reset.
                    self._cluster.kill(name)
                    self._cluster.start(name, wait=False)

        whole = "--seconds", len(turns) * self._seconds, "--start-at", start, "--share", "point=1"
        with meanwhile(disturb):
            run = self._mix(self._rates[0] if self._rates else PEAK, *whole)
        for at, turn in enumerate(turns):
            own = [r for r in run.records if (r.due - start) // self._seconds == at]
            points, steps = (
                [r.wait if r.outcome == "ok" else math.inf for r in own if r.kind in kinds]
                for kinds in (["point"], ["ingest", "running"])
            )
            p99 = np.quantile(points, 0.99, method="higher")
            print(
                f"  {' '.join(turn):26} points: p99 {p99:.2f},"
                f" longest {max(points):.2f}; the longest step: {max(steps, default=0):.2f}"
            )

    def _machine(self, role: str) -> str:
        janitor, *_, gateway = self._cluster.names(SITE, "gateway")
        named = {"gateway": gateway, "janitor": janitor, "node": NODE}
        return named.get(role) or asyncio.run(self._leader(janitor))

    async def _leader(self, caller: str) -> str:
        client = EtcdClient.for_site(self._cluster.config, SITE, caller)
        try:
            for name, url in zip(self._cluster.names(SITE, "catalog"), client.urls, strict=True):
                status = await client.call_member(url, "maintenance/status", {}, Standing)
                if status.header.member_id == status.leader:
                    return name
        finally:
            await client.close()
        raise click.ClickException("etcd has no leader")

    def slow_node(self) -> None:
        with meanwhile(self._run_a_hundredth):
            self._mix(PEAK)

    def greedy(self) -> None:
        self._mix(PEAK, "--greedy", 8)

    def full_link(self) -> None:
        self._narrow_link(1e9, greedy=3)

    def saturated_link(self) -> None:
        self._narrow_link(0.6e9, greedy=9)

    def slow_readers(self) -> None:
        self._mix(PEAK, "--slow-readers", 24, "--slow-pace", self._seconds / 2)

    def overload(self) -> None:
        """Waits count from when a request left, since the generator is overloaded too."""
        run = self._mix(6 * PEAK)
        for outcome in ("ok", "refused", "failed"):
            waits = [
                r.wait - r.late for r in run.records if (r.kind, r.outcome) == ("point", outcome)
            ]
            if waits:
                p50, p99 = np.percentile(waits, [50, 99])
                print(f"  {len(waits)} points {outcome}: {p50:.2f}/{p99:.2f}")

    def rates(self) -> None:
        self._rise(self._rates or [750_000, 1_000_000, 1_250_000, 1_500_000, 2_000_000])

    def basins(self) -> None:
        self._rise(self._rates or [10_000, 15_000, 20_000, 30_000, 50_000], "--share", "full=1")

    def _narrow_link(self, rate: float, greedy: int) -> None:
        links, samples = self._cluster.links, []

        def sample(stop: threading.Event) -> None:
            while not stop.wait(1):
                samples.append((time.time(), sum(links.carried("kestrel", "orca").values()) / 2))

        links.set("kestrel", "orca", **LINKS | {"rate": rate})
        with meanwhile(sample):
            run = self._mix(PEAK, "--greedy", greedy)
        links.set("kestrel", "orca", **LINKS)
        first, last = np.interp([run.start, run.start + run.seconds], *np.transpose(samples))
        print(f"  the link was {8 * (last - first) / run.seconds / rate:.0%} full")

    def _rise(self, rates: list[float], *options: object) -> None:
        for rate in rates:
            waits = summarise(self._mix(rate, *options)).waits
            if any(waits[kind].p99 > most for kind, most in HELD.items() if kind in waits):
                break

    def _mix(self, rate: float, *options: object) -> Recording:
        records = self._cluster.folder / "records.json"
        records.unlink(missing_ok=True)
        asked = ["--rate", rate, "--seconds", self._seconds, "--records", records]
        asked += ["--ingest", self._ingest]
        bench("mix", self._cluster.folder, *asked, *options)
        run = merge_runs([records])
        print(f"{self._name} {rate / 1e3:g}k: {one_line(summarise(run))}", flush=True)
        return run

    def _kill_midway(self, stop: threading.Event) -> None:
        stop.wait(self._seconds / 2 + START_SECONDS)
        self._cluster.kill(NODE)

    def _run_a_hundredth(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self._cluster.pause(NODE)
            time.sleep(0.5)
            self._cluster.resume(NODE)
            time.sleep(0.005)


def bench(*words: object) -> None:
    command = [sys.executable, "-m", "cubelake", "bench", *map(str, words)]
    subprocess.run(command, stdout=subprocess.DEVNULL)


def one_line(summary: Figures) -> str:
    words = []
    for kind, waits in summary.waits.items():
        label = kind[0] if kind in CLASSES else f"{kind}*{waits.requests}"
        missed = f"(miss {sum(waits.misses.values())}/{waits.requests})" if waits.misses else ""
        words.append(f"{label}={waits.p50:.2f}/{waits.p99:.2f}{missed}")
    cpu = "+".join(f"{1000 * seconds:.1f}" for seconds in summary.cpu_per_request.values())
    late = max(waits.late_p99 for kind, waits in summary.waits.items() if kind in CLASSES)
    memory = (summary.usage.gateway_peak_bytes or math.nan) / 1e6
    cause = "".join(f" [{cause[:70]}]" for cause in list(summary.causes)[:1])
    return f"{' '.join(words)} cpu={cpu} late={late:.2f} gateway={memory:.0f}MB{cause}"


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


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path))
@click.argument("names", nargs=-1, type=click.Choice([*GROUPS, *TRIALS]))
@click.option("--seconds", default=60.0, show_default=True, help="Of each trial.")
@click.option("--gateways", default=2, show_default=True, help="At each site.")
@click.option("--nodes", default=3, show_default=True, help="At each site.")
@click.option(
    "--rate", "rates", type=float, multiple=True, help="For `rates`, `basins`, `silence`."
)
@click.option("--catalog", type=click.Choice(["etcd", "embedded"]), default="etcd")
@click.option("--tls", is_flag=True)
@click.option("--links/--no-links", default=True, help="Whether the sites are far apart.")
@click.option("--ingest", default=40.0, show_default=True, help="Fields a second at each site.")
@click.option("--nside", default=64, show_default=True)
@click.option("--cores", type=int, help="Keep the lake to so many, and the clients to the rest.")
@click.option("--keep", help="A folder of the archive's GRIB files, to reuse.")
def main(
    folder: Path,
    names: list[str],
    seconds: float,
    gateways: int,
    nodes: int,
    rates: list[float],
    catalog: str,
    tls: bool,
    links: bool,
    ingest: float,
    nside: int,
    cores: int | None,
    keep: str | None,
) -> None:
    with LocalCluster(folder) as cluster:
        everywhere = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, everywhere[:cores])
        shape = {"catalog": catalog, "tls": tls, "gateways": gateways, "nodes": nodes}
        cluster.up(**shape, links=LINKS if links else {})
        os.sched_setaffinity(0, everywhere[cores:])
        trials = Trials(cluster, seconds, rates, ingest)
        if not (folder / "bench").exists():
            bench("load", folder, "--nside", nside, *(["--keep", keep] if keep else []))
        await_sealing(Target(str(folder)))
        for name in names:
            for trial in GROUPS.get(name, [name]):
                trials.run(trial)


if __name__ == "__main__":
    main()
