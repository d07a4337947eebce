"""The CPU that a read costs each role of local lakes, which take turns. Every answer is checked.

    cubelake up lake --detach --nodes 4 --tls --catalog etcd && cubelake bench load lake --nside 32
    python benchmarks/read_cpu.py lake [OTHER_LAKE ...] --cases point small full mix unrepeated

Reads are cold, one simulation is running, and each request starts on another date. A lake may be
of any version. What it spends without requests, on ingest and upkeep, is measured before and after
each case, and is shown apart.

    point, small, full   One class, for all eight series.
    mix                  90, 9 and 1% of those, over selections drawn by Zipf's law. Each archive
                         has 45, of some models and some parameters. The largest are most popular.
    points               The points of that mix alone.
    unrepeated           Points for all eight series, by keys that no earlier request had.
"""

import argparse
import contextlib
import itertools
import re
import secrets
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.simulation import STEP_EVERY, RunningSimulations
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import Oracle, read_oracles
from cubelake.bench.workload.places import Spot
from cubelake.local.control import fetch_from_gateway

# Requests a second.
RATES = {"point": 20, "small": 4, "full": 0.7, "mix": 20, "points": 20, "unrepeated": 20}
ROLES = "gateway", "node", "catalog"
PREPARED = re.compile(r'cubelake_selections_total\{outcome="(\w+)",stage="(\w+)"\} (\S+)')


class Asked(NamedTuple):
    oracle: Oracle
    kind: str
    place: Spot
    turn: int  # chooses its dates and its entry site


def subsets(names: Sequence[str]) -> Iterator[tuple[str, ...]]:
    for size in range(len(names), 0, -1):
        yield from itertools.combinations(names, size)


@contextlib.contextmanager
def kept_cold(folders: list[Path]) -> Iterator[None]:
    """By another process, since a thread of this one would hold up the requests."""
    command = [sys.executable, "-m", "cubelake", "bench", "evict", "--seconds", "3600", *folders]
    with subprocess.Popen(command) as evicting:
        try:
            yield
        finally:
            evicting.terminate()


class Workload:
    def __init__(self, oracles: list[Oracle], sources: list[str], seed: int) -> None:
        self.first, self._atlas, self._sources = oracles[0], oracles[0].atlas(), sources
        self._rng, self._turns = np.random.default_rng(seed), itertools.count(seed)
        selections = (
            Oracle(replace(one.archive, models=models, params=params))
            for one in oracles
            for models in subsets(one.archive.models)
            for params in subsets(one.archive.params)
        )
        self._selections = sorted(selections, key=lambda one: -one.fields)

    def draw(self, case: str, count: int) -> list[Asked]:
        kinds, oracles = [case] * count, [self.first] * count
        if case == "unrepeated":
            kinds, oracles = ["point"] * count, [self._by_new_keys() for _ in range(count)]
        elif case == "points":
            kinds, oracles = ["point"] * count, self._by_zipf(count)
        elif case == "mix":
            kinds, oracles = [], []
            for kind in CLASSES.values():
                kinds += [kind.name] * round(count * kind.share / 100)
                oracles += self._by_zipf(len(kinds) - len(oracles))
        order = self._rng.permutation(len(kinds))
        return [
            Asked(oracles[n], kinds[n], self._place(kinds[n]), next(self._turns)) for n in order
        ]

    def _by_zipf(self, count: int) -> list[Oracle]:
        """At even quantiles, so that every round has the same work."""
        shares = np.cumsum(1 / np.arange(1, len(self._selections) + 1))
        ranks = shares.searchsorted((np.arange(count) + 0.5) / max(count, 1) * shares[-1])
        return [self._selections[rank] for rank in ranks]

    def _by_new_keys(self) -> Oracle:
        """Its `source` allows every simulation, and a further name that none has."""
        oracle = Oracle(self.first.archive)
        oracle.request["source"] = "/".join([*self._sources, secrets.token_hex(8)])
        return oracle

    def _place(self, kind: str) -> Spot:
        if kind == "point":
            return self._atlas.point_near(int(self._rng.integers(len(self._atlas))), self._rng)
        return self._atlas.basin(CLASSES[kind].cells, self._rng)


class TimedLake:
    def __init__(self, target: Target, running: RunningSimulations, first: Oracle) -> None:
        self._target, self._running, self._first = target, running, first
        self._cluster = target.local_cluster("this benchmark")
        self._entries = [target.connect(site) for site in target.sites()]

    def time(self, requests: list[Asked], rate: float) -> dict[str, float]:
        """Milliseconds for one request, and the shares in per cent that were prepared."""
        records, counted = list[Measurement](), self._count_selections()
        with kept_cold(self._target.node_folders()):
            apart = self._spent(lambda: time.sleep(STEP_EVERY))
            spent = self._spent(lambda: records.extend(self.send(requests, rate)))
            apart += self._spent(lambda: time.sleep(STEP_EVERY))
        each, longer = 1000 / len(records), spent["wall"] / apart["wall"]
        figures = {role: (spent[role] - apart[role] * longer) * each for role in ROLES}
        figures["reading"] = sum(figures.values())
        figures["apart"] = sum(apart[role] for role in ROLES) * longer * each
        figures["total"] = figures["reading"] + figures["apart"]
        figures["p50"] = 1000 * statistics.median(record.wait for record in records)
        counted = self._count_selections() - counted
        for stage in sorted({stage for stage, _ in counted}):
            total = sum(count for (own, _), count in counted.items() if own == stage)
            figures[f"{stage}%"] = 100 * (1 - counted[stage, "new"] / total)
        return figures

    def send(self, requests: list[Asked], rate: float) -> list[Measurement]:
        gained, start, sent = self._running.gained, time.time(), []
        with ThreadPoolExecutor(8) as threads:
            for number, request in enumerate(requests):
                sleep_until(due := start + number / rate)
                sent.append(threads.submit(self._ask, request, gained, due))
        self._running.mark_stale(records := [one.result() for one in sent])
        if causes := {one.cause for one in records + self._running.records if one.outcome != "ok"}:
            raise SystemExit(f"{self._target.lake}: {causes}")
        return records

    def _ask(self, request: Asked, gained: int | None, due: float) -> Measurement:
        oracle, kind, place, turn = request
        asked, first = oracle.archive, self._first.archive
        is_running = asked.keys == first.keys and first.models[-1] in asked.models
        dates = oracle.draw_dates(turn, gained if is_running else None)
        return ask(self._entries[turn % len(self._entries)], oracle, kind, place, dates, due)

    def _spent(self, work: Callable[[], None]) -> Counter[str]:
        with Meter(self._cluster) as meter:
            began = time.monotonic()
            work()
        return Counter(meter.usage(0).cpu_seconds | {"wall": time.monotonic() - began})

    def _count_selections(self) -> Counter[tuple[str, str]]:
        cluster, counts = self._cluster, Counter[tuple[str, str]]()
        for gateway in (one for site in cluster.config.sites.values() for one in site.gateways):
            page = fetch_from_gateway(
                cluster.config, gateway, "GET", "/metrics", token=cluster.token
            )
            for outcome, stage, count in PREPARED.findall(page.decode()):
                counts[stage, outcome] += round(float(count))
        return counts


def show(title: str, figures: dict[str, float]) -> None:
    print(title, *(f"{name} {value:.1f}" for name, value in figures.items()), sep="  ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("lakes", nargs="+", help="folders that hold the same archives")
    parser.add_argument("--cases", nargs="+", choices=RATES, default=list(RATES))
    parser.add_argument("--seconds", type=float, default=10, help="of each case")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--lead-in", type=int, default=0, help="steps that are written first")
    parser.add_argument("--running", type=int, default=1, help="simulations")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 20))
    options = parser.parse_args()
    targets = list(map(Target, options.lakes))
    with targets[0].connect() as lake:
        sources = sorted({one.name for one in lake.simulations().simulations})
    workload = Workload(read_oracles(Path(options.lakes[0], "bench")), sources, options.seed)
    rounds = defaultdict(list)
    with contextlib.ExitStack() as stack:
        lakes = {}
        for target in targets:
            running = RunningSimulations(target, workload.first, options.running, options.lead_in)
            lakes[target.lake] = TimedLake(target, stack.enter_context(running), workload.first)
            lakes[target.lake].send(workload.draw("point", 48) + workload.draw("small", 12), 15)
        for _, case in itertools.product(range(options.rounds), options.cases):
            requests = workload.draw(case, round(RATES[case] * options.seconds))
            for name, timed in lakes.items():
                rounds[case, name].append(figures := timed.time(requests, RATES[case]))
                show(f"{case} {name}:", figures)
    for (case, name), own in rounds.items():
        medians = {figure: statistics.median(one[figure] for one in own) for figure in own[0]}
        show(f"Median, {case} {name}:", medians)


if __name__ == "__main__":
    main()
