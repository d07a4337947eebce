"""The mix at rising rates, on machines whose disks each take 1 to 4 ms for a read.

\b
    cubelake up DIR --detach --sites kestrel --nodes 4 --disks 8 --gateways 8 --tls --catalog etcd
    cubelake bench load DIR --nside 32
    python -m benchmarks.busy_nodes DIR 50 150 750

Each number is a trial of so many requests a second. Reads are cold, and one simulation runs.
The lake is started anew, and is stopped at the end. As in overload.py, answers are not decoded.
"""

import contextlib
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.overload import Generator, Outcome
from benchmarks.read_cpu import kept_cold
from cubelake.bench.driving.crew import Crew
from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.simulation import RunningSimulations, Writer
from cubelake.bench.driving.target import Target
from cubelake.bench.workload.classes import SHARES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.bench.workload.schedule import Traffic, draw_arrivals
from cubelake.config import NodeConfig, save_config
from cubelake.local import LocalCluster
from cubelake.local.ports import reserve_port

ANALYSTS = 300


def split(node: NodeConfig, each: int) -> Iterator[NodeConfig]:
    """Into nodes of so many disks."""
    for at in range(0, len(node.disks), each):
        own = replace(node, port=reserve_port(), domain=node.name, disks=node.disks[at : at + each])
        if each == 1:
            yield replace(own, name=own.disks[0].name, data=own.disks[0].data, disks=[])
        else:
            yield replace(own, name=f"{node.name}-from-{at}")


@contextlib.contextmanager
def smaller_nodes(cluster: LocalCluster, each: int) -> Iterator[None]:
    config, sites = cluster.config, {}
    for name, site in config.sites.items():
        nodes = [part for node in site.nodes for part in split(node, each)]
        sites[name] = replace(site, nodes=nodes)
    save_config(replace(config, sites=sites), cluster.config_path)
    try:
        (cluster.folder / "token").unlink()  # so that the new nodes get their certificates
        cluster.configure()
        yield
    finally:
        save_config(config, cluster.config_path)


def start(cluster: LocalCluster, *, late: bool) -> None:
    if late:
        source, library = Path(__file__).with_name("late_disks.c"), cluster.folder / "late.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        cluster.start(*cluster.names(role="node"), env={"LD_PRELOAD": str(library)}, wait=False)
    cluster.up()


def cpu_of_nodes(cluster: LocalCluster) -> np.ndarray:
    nodes = (psutil.Process(cluster.pid(name)) for name in cluster.names(role="node"))
    return np.array([sum(node.cpu_times()[:2]) for node in nodes])


def report(outcomes: list[Outcome], seconds: float) -> str:
    """Of the trial's second half."""
    answered = [one for one in outcomes if one.status == "answered"]
    ended = [one for one in answered if seconds / 2 <= one.due + one.wait < seconds]
    rates = (f"{2 * sum(one.kind == kind for one in ended) / seconds:.1f}" for kind in SHARES)
    parts = [f"goodput {'+'.join(rates)}"]
    for kind in SHARES:
        if waits := [one.wait for one in answered if one.kind == kind and one.due >= seconds / 2]:
            parts.append("{} {:.3f}/{:.2f}".format(kind, *np.percentile(waits, [50, 99])))
    misses = Counter(one.status for one in outcomes if one.status != "answered")
    parts += [f"{status} {count / len(outcomes):.1%}" for status, count in misses.items()]
    return ", ".join([*parts, f"sent late {max(one.late for one in outcomes):.2f}"])


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("rates", nargs=-1, type=float)
@click.option("--seconds", default=20.0, show_default=True, help="Of each trial.")
@click.option("--only", type=click.Choice(list(SHARES)), help="One class, in place of the mix.")
@click.option("--apart", default=0, metavar="N", help="Run a node for each N of the disks.")
@click.option("--late/--quick", default=True, help="Whether reads are delayed.")
@click.option("--lead-in", default=0, help="Steps that are written first.")
@click.option("--ingest", default=40.0, show_default=True, help="Fields a second, of another run.")
def main(
    folder: Path,
    rates: list[float],
    seconds: float,
    only: str | None,
    apart: int,
    late: bool,
    lead_in: int,
    ingest: float,
) -> None:
    cluster, oracle = LocalCluster(folder), read_oracles(folder / "bench")[0]
    cluster.down()
    with contextlib.ExitStack() as stack:
        if apart:
            stack.enter_context(smaller_nodes(cluster, apart))
        stack.callback(cluster.down)
        start(cluster, late=late)
        target = Target(str(folder))
        running = stack.enter_context(RunningSimulations(target, oracle, 1, lead_in))
        generator = Generator(cluster, oracle, ANALYSTS, running.gained or 0)
        stack.enter_context(kept_cold(target.node_folders()))
        for seed, rate in enumerate([20.0, *rates]):  # The first opens connections and shards.
            shares = {only: 1.0} if only else SHARES
            traffic = Traffic(3600 * rate, seconds if seed else 3, seed, shares, ANALYSTS)
            arrivals = draw_arrivals(traffic, oracle.atlas(), 1)
            writer = Writer(target, target.sites()[0], oracle.archive.nside, ingest, "1h")
            with Crew([writer]) as crew, ThreadPoolExecutor() as aside, Meter(cluster) as meter:
                began, before = time.time(), cpu_of_nodes(cluster)
                writing = aside.submit(crew.run, began, began + traffic.seconds, seconds)
                outcomes = uvloop.run(generator.offer(arrivals))
                took, nodes = time.time() - began, cpu_of_nodes(cluster) - before
                writing.result()
                steps = crew.checked_records()
            answered = sum(one.status == "answered" for one in outcomes)
            cores = (
                f"cores {nodes.sum() / took:.2f} nodes {nodes.max() / took:.2f} busiest"
                f" {meter.usage(0).cpu_seconds['gateway'] / took:.2f} gateways,"
                f" nodes' ms an answer {1e3 * nodes.sum() / max(answered, 1):.1f},"
                f" slowest step {max(step.wait for step in steps):.2f}"
            )
            print(f"{rate:g}/s: {report(outcomes, seconds)}, {cores}" * bool(seed), flush=True)


if __name__ == "__main__":
    main()
