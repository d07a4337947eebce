"""Does a busy site keep answering while its machines are slow, paused or dead, or overloaded?

    python -m benchmarks.storm DIR
    python -m benchmarks.storm DIR --without-copies --load 0.4 --scenarios slow paused dead
    python -m benchmarks.storm OTHER_DIR --federation

It starts a site of 14 machines in DIR, and loads it the first time. A few seconds of traffic make
its series popular. A probe then learns what the busiest node needs at --rate. Every node is held to
the share of a core at which that is --load of the site's capacity, so cheaper reads do not make the
test easier. Faults strike the busier half of the nodes, and every answer is checked. It needs 2 GB
of disk, ten quiet cores, and the right to make cgroups below its own, with the CPU controller of
version 1.

The target is that nothing is refused, and that the p99 of points and of small basins is at most
twice that of the undisturbed control. An overload must keep 90% of the capacity, and is judged from
2 s after it ends. The exit status is 1 if any scenario misses that.
"""

import argparse
import contextlib
import itertools
import math
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple
from urllib.request import Request, urlopen

import numpy as np
from msgspec.structs import replace

from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement
from cubelake.bench.mix import SideLoad, run_mix
from cubelake.bench.workload.classes import SHARES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.bench.workload.schedule import Traffic
from cubelake.errors import BadRequest

SHAPE = "--nodes", "14", "--disks", "4", "--gateways", "4"
FEDERATION = SideLoad(running=1, lead_in=8, ingest=10)  # beside three sites and TLS
ARCHIVE = "--nside", "32", "--years", "10"
ANALYSTS, GREEDY_BASINS = 300, 8
WEIGHTS = {"point": 1, "small": 4, "full": 10}  # of the classes, by their calls to disks
SURGE, SURGE_FROM, RECOVERY = 2.0, 1.0, 2.0  # times the capacity; seconds; seconds
PERIOD, LEAST_QUOTA = 0.02, 0.00101  # seconds over which a share is counted, and that Linux allows
DETOURS = re.compile(r'cubelake_detours_total{kind="(.*)"} (.*)')
WARM_UP = 4.0  # seconds
PAUSED, DEAD = math.inf, -1.0
SCENARIOS = {
    "slow": "one machine after another is 2 to 10 times slower",
    "slow2": "two machines are, likewise",
    "paused": "one machine after another is paused for 1 to 4 s",
    "dead": "one machine is killed",
    "dead2": "two machines are killed",
    "gateway": "one gateway has a third of the processor time that it needs",
    "overload": "twice the capacity is asked for, during half of the run",
    "greedy": f"one analyst keeps {GREEDY_BASINS} full basins in flight",
}


class Change(NamedTuple):
    at: float  # seconds into the run
    node: str
    slowness: float


def draw_changes(scenario: str, nodes: list[str], seconds: float, seed: int) -> list[Change]:
    rng = random.Random(f"{scenario} {seed}")
    nodes, struck = rng.sample(nodes, len(nodes)), 2 if scenario.endswith("2") else 1
    if scenario.startswith("dead"):
        return [Change(1.0, node, DEAD) for node in nodes[:struck]]
    changes = []
    for first in range(struck if scenario.startswith(("slow", "paused")) else 0):
        at, own = 1.0, nodes[first::struck]
        while at < seconds - 1:
            is_paused = scenario == "paused"
            until = min(seconds, at + (rng.uniform(1, 4) if is_paused else rng.uniform(5, 8)))
            slowness = PAUSED if is_paused else 2 * 5 ** rng.random()
            changes += [Change(at, own[0], slowness), Change(until, own[0], 1.0)]
            at, own = until + is_paused * rng.uniform(1, 2), own[1:] + own[:1]
    return sorted(changes)


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # Linux's id for that process's CPU clock


class Throttle:
    """A cgroup for each process. Stopping them by signals would cost them most of their share."""

    def __init__(self, pids: dict[str, int]) -> None:
        lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
        own = next(path for _, kinds, path in lines if "cpu" in kinds.split(","))
        self._home, self._pids = Path(f"/sys/fs/cgroup/cpu{own}"), pids
        self._groups = {name: self._home / f"storm-{pid}" for name, pid in pids.items()}

    @contextlib.contextmanager
    def holding(self, share: float) -> Iterator[None]:
        with contextlib.ExitStack() as held:
            for name, group in self._groups.items() if share < math.inf else ():
                group.mkdir()
                held.callback(self._release, name)
                (group / "cgroup.procs").write_text(str(self._pids[name]))
                self.hold(name, share)
            yield

    def hold(self, name: str, share: float) -> None:
        if share:
            period = max(PERIOD, LEAST_QUOTA / share)
            for setting, seconds in ("quota", share * period), ("period", period):
                (self._groups[name] / f"cpu.cfs_{setting}_us").write_text(f"{seconds * 1e6:.0f}")
        os.kill(self._pids[name], signal.SIGCONT if share else signal.SIGSTOP)

    def _release(self, name: str) -> None:
        for pid in (self._groups[name] / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (self._home / "cgroup.procs").write_text(pid)
                os.kill(int(pid), signal.SIGCONT)
        self._groups[name].rmdir()


@dataclass
class Run:
    start: float
    records: list[Measurement]
    cores: dict[str, float]  # that each node used, unless it was killed
    detours: Counter[str]  # of all gateways, by kind

    def p99(self, kind: str, since: float) -> float:
        waits = [one.wait for one in self.since(since) if (one.kind, one.outcome) == (kind, "ok")]
        return float(np.percentile(waits, 99)) if waits else math.inf

    def since(self, seconds: float) -> list[Measurement]:
        return [one for one in self.records if one.due >= self.start + seconds]

    def goodput(self, first: float, last: float) -> float:
        """The weight of the answers that ended between those seconds, for each second."""
        answered = (one for one in self.records if one.outcome == "ok")
        ended = (one for one in answered if first <= one.due + one.wait - self.start < last)
        return sum(WEIGHTS[one.kind] for one in ended) / (last - first)


class Site:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options, folder = options, options.lake
        settings = _cubelake("bench", "settings", *ARCHIVE[:2]).split()
        settings += "--setting", f"cached_share={0 if options.without_copies else 0.05}"
        sites = ["--tls"] if options.federation else ["--sites", "site"]
        _cubelake("up", folder, "--detach", *SHAPE, *sites, *settings)
        if not Path(folder, "bench").exists():
            _cubelake("bench", "load", folder, *ARCHIVE)
        self._target, self._oracles = Target(folder), read_oracles(Path(folder, "bench"))
        self.cluster = self._target.local_cluster("this benchmark")
        self._gateway_cores = 1.0  # that the mean one used, in the last run with no limits

    def become_popular(self) -> None:
        """By the same traffic as any other run's."""
        self.run(math.inf, seconds=WARM_UP)
        began = time.time()
        for site in self._target.sites():
            with self._target.connect(site) as lake:
                while (coverage := lake.status()["second_copies"])["waiting"]:
                    time.sleep(0.5)
            took = WARM_UP + time.time() - began
            print(f"After {took:.0f} s, {site} has copied {coverage['copied']} shards.")

    def pids(self, role: str = "node") -> dict[str, int]:
        names = self.cluster.names(role=role)
        return {name: pid for name in names if (pid := self.cluster.pid(name))}

    def run(
        self, share: float, scenario: str = "", changes: Sequence[Change] = (), seconds: float = 0
    ) -> Run:
        """Once more, with a longer lead, if a generator was not ready in time."""
        try:
            return self._run(share, scenario, changes, seconds or self._options.seconds)
        except BadRequest:
            self._options.lead *= 2
            return self._run(share, scenario, changes, seconds or self._options.seconds)

    def _run(self, share: float, scenario: str, changes: Sequence[Change], seconds: float) -> Run:
        if dead := set(self.cluster.names(role="node")) - self.pids().keys():
            self.cluster.start(*dead)
        options, pids = self._options, self.pids()
        start, rate = time.time() + options.lead, options.rate
        side = FEDERATION if options.federation else SideLoad()
        side = replace(side, greedy=GREEDY_BASINS * (scenario == "greedy"))
        gateways, detours = self.pids("gateway"), self._detours()
        slowed = dict(list(gateways.items())[options.seed % len(gateways) :][:1])
        with ThreadPoolExecutor() as generators:
            offers = [generators.submit(self._offer, rate, start, seconds, side)]
            if scenario == "overload":
                surge = rate * (SURGE / options.load - 1), start + SURGE_FROM, seconds / 2
                offers.append(generators.submit(self._offer, *surge, SideLoad()))
            sleep_until(start - 1)
            with contextlib.ExitStack() as held:
                held.enter_context((throttle := Throttle(pids)).holding(share))
                sleep_until(start)
                if scenario == "gateway":
                    held.enter_context(Throttle(slowed).holding(self._gateway_cores / 3))
                used = sum(map(cpu_seconds, gateways.values()))
                before = {name: cpu_seconds(pid) for name, pid in pids.items()}
                for at, node, slowness in changes:
                    sleep_until(start + at)
                    if slowness == DEAD:
                        os.kill(pids[node], signal.SIGKILL)
                        del before[node]
                    else:
                        throttle.hold(node, share / slowness)
                sleep_until(start + seconds)
                cores = {n: (cpu_seconds(pids[n]) - own) / seconds for n, own in before.items()}
                if share == math.inf:
                    used = sum(map(cpu_seconds, gateways.values())) - used
                    self._gateway_cores = used / seconds / len(gateways)
                records = [one for offer in offers for one in offer.result()]
        records = [one for one in records if one.kind in SHARES]
        return Run(start, records, cores, self._detours() - detours)

    def _detours(self) -> Counter[str]:
        counts, bearer = Counter[str](), {"Authorization": f"Bearer {self.cluster.token}"}
        authority = self.cluster.folder / "tls" / "ca.pem"
        trust = ssl.create_default_context(cafile=authority) if authority.exists() else None
        for url in itertools.chain(*self.cluster.config.urls().values()):
            with urlopen(Request(f"{url}/metrics", headers=bearer), context=trust) as metrics:
                found = DETOURS.findall(metrics.read().decode())
            counts.update({kind: int(float(count)) for kind, count in found})
        return counts

    def _offer(
        self, rate: float, start: float, seconds: float, side: SideLoad
    ) -> list[Measurement]:
        traffic = Traffic(3600 * rate, seconds, self._options.seed, SHARES, ANALYSTS)
        terms = self._target, self._oracles, traffic, side
        return run_mix(*terms, patience=10, cache="warm", start_at=start).records


def _cubelake(*words: str) -> str:
    return subprocess.check_output([sys.executable, "-m", "cubelake", *words], text=True)


def judge(scenario: str, run: Run, control: Run, share: float, options: argparse.Namespace) -> bool:
    """Prints one line."""
    since, is_met, note = 0.0, True, ""
    if scenario == "overload":
        fall = SURGE_FROM + options.seconds / 2
        capacity = (
            sum(WEIGHTS[one.kind] for one in control.records) / options.seconds / options.load
        )
        goodput = run.goodput(SURGE_FROM + 2, fall) / capacity
        since, is_met, note = fall + RECOVERY, goodput >= 0.9, f" goodput {goodput:.0%}, then"
    records, kinds = run.since(since), ("point", "small")
    missed = sum(one.outcome != "ok" for one in records) / len(records)
    wrong = sum(one.outcome in ("wrong", "partial") for one in run.records)
    is_met &= not (missed or wrong)
    is_met &= all(run.p99(kind, since) <= 2 * control.p99(kind, since) for kind in kinds)
    p99 = " and ".join(f"{run.p99(kind, since):.2f}" for kind in kinds)
    busy = np.array(list(run.cores.values())) / share
    print(
        f"{scenario} at {options.load:.0%}:{note} unanswered {missed:.1%}, p99 {p99} s,"
        f" wrong {wrong}, nodes {busy.mean():.0%} and {busy.max():.0%} busy:",
        "met" if is_met else "missed",
        flush=True,
    )
    if run.detours:
        print("  Detours:", ", ".join(f"{count} {kind}" for kind, count in run.detours.items()))
    causes = Counter(f"{one.kind}: {one.cause}" for one in records if one.outcome != "ok")
    for cause, count in causes.items():
        print(f"  {count} {cause}")
    answered = sorted((one for one in records if one.kind in kinds), key=lambda one: -one.wait)
    for one in answered[: 0 if is_met else options.slowest]:
        phases = {k: v for k, v in one.timings.items() if "total" not in k}
        longest = " ".join(f"{k}={phases[k]:.2f}" for k in sorted(phases, key=phases.get)[-2:])
        print(
            f"  {one.due - run.start:.1f}s {one.kind} {one.wait:.2f} {one.last_machine} {longest}"
        )
    return is_met


def weather(site: Site, options: argparse.Namespace) -> bool:
    site.become_popular()
    before = {name: cpu_seconds(pid) for name, pid in site.pids().items()}
    time.sleep(1)
    idle = min(cpu_seconds(pid) - before[name] for name, pid in site.pids().items())
    needs = site.run(math.inf).cores
    share = options.share or idle + (max(needs.values()) - idle) / options.load
    busier = sorted(needs, key=needs.__getitem__)[len(needs) // 2 :]
    print(f"Seed {options.seed}: each node has {share:.3f} of a core.")
    control = site.run(share)
    verdicts = [judge("control", control, control, share, options)]
    for scenario in options.scenarios:
        run = site.run(
            share, scenario, draw_changes(scenario, busier, options.seconds, options.seed)
        )
        verdicts.append(judge(scenario, run, control, share, options))
    return all(verdicts)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:10}{text}" for name, text in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("lake")
    parser.add_argument("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--rate", type=float, default=100, help="requests a second")
    parser.add_argument("--load", type=float, default=0.7, help="that rate's share of capacity")
    parser.add_argument("--share", type=float, help="of a core, in place of what the probe finds")
    parser.add_argument("--seconds", type=float, default=16, help="of each run")
    parser.add_argument("--lead", type=float, default=10, help="seconds for generators to start")
    parser.add_argument("--without-copies", action="store_true", help="no second copies are kept")
    parser.add_argument(
        "--federation", action="store_true", help="three sites, TLS, ingest and a running run"
    )
    parser.add_argument("--slowest", type=int, default=0, help="answers to list after a miss")
    parser.add_argument("--seed", type=int, default=1)
    site = Site(options := parser.parse_args())
    try:
        sys.exit(0 if weather(site, options) else 1)
    finally:
        site.cluster.down()


if __name__ == "__main__":
    main()
