"""How long the mix waits while a machine is away, at a share of the lake's capacity.

    cubelake up DIR --detach --sites orca --nodes 6 --disks 4 --tls --catalog etcd
    cubelake bench load DIR --nside 32
    python -m benchmarks.degraded_reads DIR orca-node-1 --faults kill pause

Each node and gateway gets two processors of its own, so that a dead one leaves the others no more.
Capacity is the best goodput as the rate rises. Each fault has three phases: before it, while the
machine is away, and after its return. Reads are cold, and every answer is checked.
A slow node runs for a quarter of the time. A rolling restart takes all nodes in turn.
A cut needs a network of its own, so run this under `unshare --net`.
The lake is started anew, and is stopped at the end.
"""

import argparse
import atexit
import contextlib
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from checks.promises.faults.network import Network
from cubelake.bench.driving import page_cache
from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement, Recording
from cubelake.bench.mix import SideLoad, run_mix
from cubelake.bench.workload.classes import SHARES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.bench.workload.schedule import Traffic

ANALYSTS = 500
RATES_GROW, RATE_SECONDS = 1.3, 12
READY_IN = 12.0  # seconds that the generators get to start
FAULTS = "kill", "pause", "slow", "rolling", "cut"
STOPPED, RUNNING = 0.3, 0.1  # seconds, of a slow node


class Trial:
    def __init__(self, lake: str, seed: int, *, may_cut: bool) -> None:
        self._target, self._seed = Target(lake), seed
        self._cluster = cluster = self._target.local_cluster("this benchmark")
        self._network = Network() if may_cut else None
        cluster.down()
        with self._network.spawning("lake") if self._network else contextlib.nullcontext():
            cluster.up()
        atexit.register(cluster.down)
        self._oracles = read_oracles(Path(lake, "bench"))
        servers = cluster.names(role="node") + cluster.names(role="gateway")
        processors = sorted(os.sched_getaffinity(0))
        if len(processors) < 4 * len(servers):
            raise SystemExit(f"this lake and its clients need {4 * len(servers)} processors")
        self._processors = {name: processors[2 * n : 2 * n + 2] for n, name in enumerate(servers)}
        os.sched_setaffinity(0, processors[2 * len(servers) :])
        self._pin()

    def capacity(self, rate: float) -> float:
        best = 0.0
        while True:
            run = self._offer(rate, RATE_SECONDS)
            ends = [one.due + one.wait - run.start for one in run.records if one.outcome == "ok"]
            goodput = sum(2 <= end < RATE_SECONDS for end in ends) / (RATE_SECONDS - 2)
            print(f"{rate:.0f}/s: goodput {goodput:.0f}/s; {report(run.records)}", flush=True)
            best, rate = max(best, goodput), rate * RATES_GROW
            if len(ends) < len(run.records):  # From here on, it refuses basins to answer points.
                return best

    def strike(self, nodes: list[str], fault: str, rate: float, seconds: float) -> None:
        start, costs = time.time() + READY_IN, []
        phases = "before", fault, "after"

        def follow() -> None:
            for number in range(len(phases)):
                sleep_until(start + number * seconds)
                with Meter(self._cluster) as meter:
                    sleep_until(start + (number + 1) * seconds - 0.1)
                costs.append(meter.usage(0).cpu_seconds)

        def strike() -> None:
            sleep_until(start + seconds)
            getattr(self, f"_{fault}")(nodes, start + 2 * seconds)

        with ThreadPoolExecutor(2) as threads:
            beside = threads.submit(follow), threads.submit(strike)
            records = self._offer(rate, len(phases) * seconds, start).records
        for work in beside:
            work.result()
        for number, (phase, cpu) in enumerate(zip(phases, costs, strict=True)):
            own = [one for one in records if (one.due - start) // seconds == number]
            spent = (f"{role} {1e3 * cpu[role] / len(own):.1f}" for role in ("gateway", "node"))
            print(f"{phase}: {report(own)}; CPU ms: {', '.join(spent)}", flush=True)

    def _kill(self, nodes: list[str], until: float) -> None:
        self._cluster.kill(*nodes)
        sleep_until(until)
        self._cluster.start(*nodes)
        self._pin()

    def _pause(self, nodes: list[str], until: float) -> None:
        self._cluster.pause(*nodes)
        sleep_until(until)
        self._cluster.resume(*nodes)

    def _slow(self, nodes: list[str], until: float) -> None:
        while time.time() < until:
            self._pause(nodes, time.time() + STOPPED)
            time.sleep(RUNNING)

    def _rolling(self, _: list[str], until: float) -> None:
        nodes, began = self._cluster.names(role="node"), time.time()
        for number, node in enumerate(nodes):
            sleep_until(began + (until - began) * number / len(nodes))
            self._cluster.stop(node)
            self._cluster.start(node)
            self._pin()

    def _cut(self, nodes: list[str], until: float) -> None:
        assert self._network
        sections = (node for site in self._cluster.config.sites.values() for node in site.nodes)
        ports = [node.port for node in sections if node.name in nodes]
        with self._network.dropping([("lake", ports)], 100):
            sleep_until(until)

    def _offer(self, rate: float, seconds: float, start: float | None = None) -> Recording:
        traffic = Traffic(3600 * rate, seconds, self._seed, SHARES, ANALYSTS)
        target, oracles = self._target, self._oracles
        with page_cache.kept_cold(target.node_folders()):
            return run_mix(
                target, oracles, traffic, SideLoad(), patience=20, cache="warm", start_at=start
            )

    def _pin(self) -> None:
        for name, processors in self._processors.items():
            for thread in Path(f"/proc/{self._cluster.pid(name)}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), processors)


def report(records: list[Measurement]) -> str:
    parts = []
    for kind in SHARES:
        if waits := [one.wait for one in records if (one.kind, one.outcome) == (kind, "ok")]:
            parts.append("{} {:.3f}/{:.3f}".format(kind, *np.percentile(waits, [50, 99])))
    misses = Counter(f"{one.outcome}: {one.cause[:40]}" for one in records if one.outcome != "ok")
    return f"p50/99 {', '.join(parts)} s; {dict(misses) or 'no miss'} of {len(records)}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("lake")
    parser.add_argument("nodes", nargs="+", help="the machine's")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS[:-1])
    parser.add_argument("--capacity", type=float, help="requests a second, if it is known")
    parser.add_argument("--least", type=float, default=60, help="rate from which it is sought")
    parser.add_argument("--share", type=float, default=0.7)
    parser.add_argument("--seconds", type=float, default=60, help="of each phase")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    trial = Trial(options.lake, options.seed, may_cut="cut" in options.faults)
    rate = options.share * (options.capacity or trial.capacity(options.least))
    print(f"At {rate:.0f} requests a second:")
    for fault in options.faults:
        trial.strike(options.nodes, fault, rate, options.seconds)


if __name__ == "__main__":
    main()
