"""The design's request mix, with whatever is to run beside it."""

import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec

from cubelake.bench.driving import machine
from cubelake.bench.driving.analysts import Analysts, BasinReader
from cubelake.bench.driving.crew import Crew, Duty, sleep_until
from cubelake.bench.driving.fan_out import CallMeter
from cubelake.bench.driving.simulation import Writer
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Recording
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.schedule import Arrival, Traffic, draw_arrivals
from cubelake.errors import BadRequest

# Requests a second that one process carries with time to spare, answer checks included.
PROCESS_RATE = {"point": 25.0, "small": 3.0, "full": 0.3}
MOST_PROCESSES = 16  # for one class
TOKEN_LIFETIME = "1d"


class SideLoad(msgspec.Struct, frozen=True):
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
    sites: Sequence[str] = (),
    processes: int | None = None,
    start_at: float | None = None,
) -> Recording:
    """A request still unanswered `patience` seconds after the run's end is a miss."""
    fields = oracles[0].fields
    arrivals = draw_arrivals(traffic, oracles[0].atlas(), len(oracles))
    entries = sites or target.sites()
    tokens = _issue_tokens(target, entries[0], sorted({arrival.identity for arrival in arrivals}))
    hands = _deal(arrivals, traffic.seconds, processes)
    jobs: list[Duty] = [Analysts(target, entries, oracles, hand, tokens) for hand in hands]
    calls, meter = CallMeter(target), machine.Meter(target.cluster())  # slow, so before the start
    with Crew(jobs + _side_jobs(target, oracles[0], traffic, side)) as crew:
        start = start_at or time.time() + 0.2
        if start < time.time():
            raise BadRequest(f"the generator was ready {time.time() - start:.0f} s after its start")
        sleep_until(start - 0.1)
        with meter:
            records, client_seconds = crew.run(start, start + traffic.seconds, patience)
    usage, fan_out = meter.usage(client_seconds), calls.lap()
    return Recording(
        traffic.rate, start, traffic.seconds, traffic.seed, fields, records, usage, fan_out
    )


def _issue_tokens(target: Target, site: str, identities: list[int]) -> dict[int, str]:
    def issue(identity: int) -> str:
        return admin.issue_token(f"bench-{identity}", "read", lifetime=TOKEN_LIFETIME)["token"]

    with target.connect(site) as admin, ThreadPoolExecutor(4) as pool:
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
