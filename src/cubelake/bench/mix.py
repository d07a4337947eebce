"""The design's request mix, with whatever is to run beside it."""

import contextlib
import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec

from cubelake.bench.driving import machine, page_cache
from cubelake.bench.driving.analysts import Analysts, BasinReader
from cubelake.bench.driving.crew import Crew, Duty, sleep_until
from cubelake.bench.driving.fan_out import CallMeter
from cubelake.bench.driving.simulation import RunningSimulations, Writer
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Recording
from cubelake.bench.load import layout_of
from cubelake.bench.once import Prober
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.schedule import Arrival, Traffic, draw_arrivals
from cubelake.errors import BadRequest

# Requests a second that one process carries with time to spare.
PROCESS_RATE = {"point": 25.0, "small": 3.0, "full": 0.3}
MOST_PROCESSES = 16  # for one class
TOKEN_LIFETIME = "1d"
PROBES = 5  # single cold requests of each class, which count its disk reads


class SideLoad(msgspec.Struct, frozen=True):
    running: int = 0  # simulations of the first archive, whose newest steps are asked for too
    lead_in: int = 0  # steps that those write before the run
    ingest: float = 0  # fields a second at each site
    expires: str = "20s"
    greedy: int = 0  # full basins that one analyst keeps in flight
    slow_readers: int = 0
    slow_pace: float = 60  # seconds that a slow reader takes over a full basin


def run_mix(
    target: Target,
    oracles: list[Oracle],
    traffic: Traffic,
    side: SideLoad,
    *,
    patience: float,
    cache: str | None = None,
    sites: Sequence[str] = (),
    processes: int | None = None,
    start_at: float | None = None,
) -> Recording:
    """A request still unanswered `patience` seconds after the run's end is a miss."""
    oracle, cache = oracles[0], cache or target.usual_cache()
    cold = target.folders_to_evict(cache)
    arrivals = draw_arrivals(traffic, oracle.atlas(), len(oracles))
    entries = sites or target.sites()
    tokens = _issue_tokens(target, entries[0], sorted({arrival.identity for arrival in arrivals}))
    leads = traffic.generator == 0  # It alone writes the running simulations, and evicts.
    with RunningSimulations(target, oracle, side.running * leads, side.lead_in) as running:
        gained = (running.gained or side.lead_in) if side.running else None
        hands = _deal(arrivals, traffic.seconds, processes)
        jobs: list[Duty] = [Analysts(target, entries, oracles, h, tokens, gained) for h in hands]
        jobs += _side_jobs(target, oracle, traffic, side)
        with page_cache.kept_cold(cold) if cold and leads else contextlib.nullcontext():
            run = _record(target, jobs, traffic, oracle.fields, patience, start_at)
        running.mark_stale(run.records)
        run.records += [one for one in running.records if 0 <= one.due - run.start <= run.seconds]
        if cold and traffic.generators == 1:
            prober = Prober(target, oracle, running, traffic.seed)
            probes = [prober.time(kind, "cold", PROBES) for kind in {a.kind for a in arrivals}]
            run.disk_costs = {probe.kind: probe.disk for probe in probes if probe.disk}
    run.layout, run.page_cache = layout_of(target, oracle.archive.cells), cache
    return run


def _record(
    target: Target,
    jobs: list[Duty],
    traffic: Traffic,
    fields: int,
    patience: float,
    start_at: float | None,
) -> Recording:
    calls, meter = CallMeter(target), machine.Meter(target.cluster())  # slow, so before the start
    with Crew(jobs) as crew:
        start = start_at or time.time() + 0.2
        if start < time.time():
            raise BadRequest(f"the generator was ready {time.time() - start:.0f} s after its start")
        sleep_until(start - 0.1)
        with meter:
            client_seconds = crew.run(start, start + traffic.seconds, patience)
        usage, fan_out = meter.usage(client_seconds), calls.lap()
        records = crew.checked_records()
    return Recording(
        traffic.rate, start, traffic.seconds, traffic.seed, fields, records, usage, fan_out
    )


def _issue_tokens(target: Target, site: str, identities: list[int]) -> dict[int, str]:
    def issue(identity: int) -> str:
        return admin.issue_token(f"bench-{identity}", "read", lifetime=TOKEN_LIFETIME)["token"]

    with target.connect(site) as admin, ThreadPoolExecutor(32) as pool:
        return dict(zip(identities, pool.map(issue, identities), strict=True))


def _deal(arrivals: list[Arrival], seconds: float, processes: int | None) -> list[list[Arrival]]:
    """A process serves one class, so that no small answer waits behind a big one in a client."""
    hands = []
    for kind, rate in PROCESS_RATE.items():
        own = [arrival for arrival in arrivals if arrival.kind == kind]
        count = processes or min(MOST_PROCESSES, 1 + math.ceil(len(own) / seconds / rate))
        hands += [own[turn::count] for turn in range(min(count, len(own)))]
    return hands


def _side_jobs(target: Target, oracle: Oracle, traffic: Traffic, side: SideLoad) -> list[Duty]:
    """The generators of one run share the side load between them."""
    sites = target.sites()

    def reader(subject: str, number: int, pace: float) -> BasinReader:
        with target.connect() as admin:
            token = admin.issue_token(subject, "read", lifetime=TOKEN_LIFETIME)["token"]
        site, seed = sites[number % len(sites)], [traffic.seed, number, bool(pace), 1]
        return BasinReader(replace(target, token=token), site, oracle, seed, pace)

    nside, written = oracle.archive.nside, sites if side.ingest else []
    jobs: list[Duty] = [Writer(target, site, nside, side.ingest, side.expires) for site in written]
    jobs += [reader("bench-greedy", n, 0) for n in range(side.greedy)]
    jobs += [reader(f"bench-slow-{n}", n, side.slow_pace) for n in range(side.slow_readers)]
    return jobs[traffic.generator :: traffic.generators]
