"""From records to figures. A miss counts as an endless wait, so it cannot improve a percentile."""

import math
from collections import Counter, defaultdict

import msgspec
import numpy as np

from cubelake.bench.driving.fan_out import FanOut
from cubelake.bench.figures.phases import Breakdown, Hardware, break_down
from cubelake.bench.figures.records import DiskCost, Measurement, Recording, Usage
from cubelake.bench.workload.classes import CLASSES


class Waits(msgspec.Struct):
    """Seconds. JSON has no infinity, so there an endless wait is null."""

    requests: int
    misses: dict[str, int]
    least: float
    p50: float
    p99: float
    most: float
    late_p99: float  # if this is large, the generator was the bottleneck
    read_bytes: float  # means over the right answers
    site_bytes: float
    fields: float


class Interval(msgspec.Struct):
    start: float  # seconds into the run
    waits: dict[str, Waits]


class Figures(msgspec.Struct):
    rate: float
    seconds: float
    seed: int
    fields: int
    layout: str
    page_cache: str
    disk_costs: dict[str, DiskCost]
    disk_bytes_per_request: float  # during the run, upkeep included
    waits: dict[str, Waits]
    allowed_p99: dict[str, float]
    within_table: bool
    cpu_per_request: dict[str, float]  # seconds by role, side loads included
    calls_per_request: float  # to nodes
    fan_out: FanOut  # of the whole run
    usage: Usage
    causes: dict[str, int]  # the commonest reasons for a miss
    windows: list[Interval]
    hardware: Hardware
    breakdowns: dict[str, Breakdown]  # by class


def summarise(
    run: Recording, window: float | None = None, hardware: Hardware | None = None
) -> Figures:
    waits = waits_by_kind(run.records)
    allowed = {name: CLASSES[name].allowed_p99(run.rate) for name in waits if name in CLASSES}
    requests = max(1, sum(waits[name].requests for name in allowed))
    return Figures(
        rate=run.rate,
        seconds=run.seconds,
        seed=run.seed,
        fields=run.fields,
        layout=run.layout,
        page_cache=run.page_cache,
        disk_costs=run.disk_costs,
        disk_bytes_per_request=run.usage.disk_bytes / requests,
        waits=waits,
        allowed_p99=allowed,
        within_table=bool(allowed) and all(waits[k].p99 <= most for k, most in allowed.items()),
        cpu_per_request={role: used / requests for role, used in run.usage.cpu_seconds.items()},
        calls_per_request=run.fan_out.calls / requests,
        fan_out=run.fan_out,
        usage=run.usage,
        causes=commonest_causes(run.records),
        windows=_windows(run, window) if window else [],
        hardware=hardware or Hardware(),
        breakdowns=break_down(run.records, hardware) if hardware else {},
    )


def commonest_causes(records: list[Measurement]) -> dict[str, int]:
    causes = Counter(f"{r.kind} {r.outcome}: {r.cause}" for r in records if r.outcome != "ok")
    return dict(causes.most_common(5))


def waits_by_kind(records: list[Measurement]) -> dict[str, Waits]:
    by_kind: defaultdict[str, list[Measurement]] = defaultdict(list, {name: [] for name in CLASSES})
    for record in records:
        by_kind[record.kind].append(record)
    return {kind: waits_of(group) for kind, group in by_kind.items() if group}


def waits_of(records: list[Measurement]) -> Waits:
    right = [record for record in records if record.outcome == "ok"]
    waits = [record.wait if record.outcome == "ok" else math.inf for record in records]
    least, p50, p99, most = _percentiles(waits, 0, 50, 99, 100)
    return Waits(
        requests=len(records),
        misses=dict(Counter(r.outcome for r in records if r.outcome != "ok")),
        least=least,
        p50=p50,
        p99=p99,
        most=most,
        late_p99=_percentiles([record.late for record in records], 99)[0],
        read_bytes=sum(record.read_bytes for record in right) / max(1, len(right)),
        site_bytes=sum(record.site_bytes for record in right) / max(1, len(right)),
        fields=sum(record.fields for record in right) / max(1, len(right)),
    )


def _percentiles(values: list[float], *ranks: float) -> list[float]:
    """By nearest rank: each is a wait that a request really had."""
    return np.percentile(values, ranks, method="inverted_cdf").tolist()


def _windows(run: Recording, length: float) -> list[Interval]:
    grouped = defaultdict(list)
    for record in run.records:
        grouped[(record.due - run.start) // length].append(record)
    return [Interval(index * length, waits_by_kind(grouped[index])) for index in sorted(grouped)]
