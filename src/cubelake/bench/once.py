"""Single requests on a quiet lake, each at a new place and from another date."""

import itertools
import time
from collections import Counter
from collections.abc import Iterable

import msgspec
import numpy as np

from cubelake.bench.driving import page_cache
from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.fan_out import CallMeter, FanOut
from cubelake.bench.driving.machine import Meter
from cubelake.bench.driving.simulation import RunningSimulations
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import DiskCost, Measurement, Usage
from cubelake.bench.figures.summary import Waits, commonest_causes, waits_of
from cubelake.bench.load import layout_of
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.places import Spot


class TimedRequest(msgspec.Struct):
    kind: str
    page_cache: str
    waits: Waits
    usage: Usage  # over all its runs
    causes: dict[str, int]
    disk: DiskCost | None  # the mean, if the cache was cold
    reading_seconds: float  # of the nodes' CPU for one request, without calls, if they count it


class Timings(msgspec.Struct):
    fields: int
    seed: int
    layout: str
    running: int  # simulations
    timings: list[TimedRequest]
    fan_outs: dict[str, FanOut]  # of one more request of each class


class Prober:
    """Sends one request at a time, through each site in turn."""

    def __init__(
        self, target: Target, oracle: Oracle, running: RunningSimulations, seed: int
    ) -> None:
        self._target, self._oracle, self._running = target, oracle, running
        self._rng, self._atlas = np.random.default_rng(seed), oracle.atlas()
        self._turns = itertools.count(seed)
        self._lakes = [target.connect(site) for site in target.sites()]
        for _ in self._lakes:  # opens the connections
            self.ask("point", self.new_place("point"))
        self._calls = CallMeter(target)

    def new_place(self, kind: str) -> Spot:
        if kind == "point":
            return self._atlas.point_near(int(self._rng.integers(len(self._atlas))), self._rng)
        return self._atlas.basin(CLASSES[kind].cells, self._rng)

    def ask(self, kind: str, place: Spot) -> Measurement:
        turn = next(self._turns)
        dates = self._oracle.draw_dates(turn, self._running.gained)
        record = ask(self._lakes[turn % len(self._lakes)], self._oracle, kind, place, dates)
        self._running.mark_stale([record])
        return record

    def time(self, kind: str, cache: str, runs: int) -> TimedRequest:
        cluster = self._target.cluster()
        cold = self._target.folders_to_evict(cache)
        records, costs, usage = [], [], Usage()
        for place in [self.new_place(kind) for _ in range(runs)]:
            if cold:
                page_cache.evict_page_cache(cold)
            with Meter(cluster) as meter:
                before = time.process_time()
                records.append(self.ask(kind, place))
                client_seconds = time.process_time() - before
            usage += meter.usage(client_seconds)
            if cold:
                costs.append(page_cache.read_since_eviction(cold))
        causes, counted = commonest_causes(records), self._calls.totals()
        disk, reading = _mean(costs, counted), counted["read_cpu_microseconds"] / 1e6 / runs
        return TimedRequest(kind, cache, waits_of(records), usage, causes, disk, reading)

    def fan_outs(self, kinds: Iterable[str]) -> dict[str, FanOut]:
        found = {}
        for kind in kinds:
            self.ask(kind, self.new_place(kind))
            found[kind] = self._calls.lap()
        return found


def time_single_requests(
    target: Target,
    oracle: Oracle,
    kinds: list[str],
    caches: list[str],
    *,
    runs: int,
    seed: int,
    running: int,
    lead_in: int,
) -> Timings:
    timings = []
    with RunningSimulations(target, oracle, running, lead_in) as simulations:
        prober = Prober(target, oracle, simulations, seed)
        for cache in caches or [target.usual_cache()]:
            if cache == "warm":
                page_cache.warm_page_cache(target.node_folders())
            timings += [prober.time(kind, cache, runs) for kind in kinds]
        fan_outs = prober.fan_outs(kinds)
    layout = layout_of(target, oracle.archive.cells)
    return Timings(oracle.fields, seed, layout, running, timings, fan_outs)


def _mean(costs: list[DiskCost], counted: Counter[str]) -> DiskCost | None:
    """With the reads that left nothing in the page cache, which only the nodes can count."""
    if not costs:
        return None
    reads = counted["direct_reads"] + sum(cost.reads for cost in costs)
    size = counted["direct_bytes"] + sum(cost.bytes for cost in costs)
    return DiskCost(reads / len(costs), size / len(costs))
