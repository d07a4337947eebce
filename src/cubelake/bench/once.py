"""Single requests on a quiet lake, each at a new place."""

import time

import msgspec
import numpy as np

from cubelake.bench.driving import machine
from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.fan_out import CallMeter, FanOut
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Usage
from cubelake.bench.figures.summary import Waits, commonest_causes, waits_of
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.places import Atlas, Spot


class TimedRequest(msgspec.Struct):
    kind: str
    page_cache: str
    waits: Waits
    usage: Usage  # over all its runs
    causes: dict[str, int]


class Timings(msgspec.Struct):
    fields: int
    seed: int
    timings: list[TimedRequest]
    fan_outs: dict[str, FanOut]  # of one more request of each class


def time_single_requests(
    target: Target, oracle: Oracle, kinds: list[str], caches: list[str], runs: int, seed: int
) -> Timings:
    rng, atlas = np.random.default_rng(seed), oracle.atlas()
    cluster = target.local_cluster("a cold run") if "cold" in caches else target.cluster()
    lakes = [target.connect(site) for site in target.sites()]
    for lake in lakes:  # opens the connections
        ask(lake, oracle, "point", _new_places(atlas, "point", 1, rng)[0])

    timings = []
    for cache in caches:
        if cluster and cache == "warm":
            machine.warm_page_cache(cluster)
        for kind in kinds:
            records, client_seconds = [], 0.0
            with machine.Meter(cluster) as meter:
                for turn, place in enumerate(_new_places(atlas, kind, runs, rng)):
                    if cluster and cache == "cold":
                        machine.evict_page_cache(cluster)
                    before = time.process_time()
                    records.append(ask(lakes[turn % len(lakes)], oracle, kind, place))
                    client_seconds += time.process_time() - before
            usage = meter.usage(client_seconds)
            timings.append(
                TimedRequest(kind, cache, waits_of(records), usage, commonest_causes(records))
            )
    calls, fan_outs = CallMeter(target), {}
    for kind in kinds:
        ask(lakes[0], oracle, kind, _new_places(atlas, kind, 1, rng)[0])
        fan_outs[kind] = calls.lap()
    return Timings(oracle.fields, seed, timings, fan_outs)


def _new_places(atlas: Atlas, kind: str, count: int, rng: np.random.Generator) -> list[Spot]:
    if kind == "point":
        cells = rng.choice(len(atlas), count, replace=count > len(atlas))
        return [atlas.point_near(cell, rng) for cell in cells]
    return [atlas.basin(CLASSES[kind].cells, rng) for _ in range(count)]
