"""The benchmark's figures as text."""

import math
from collections.abc import Iterable, Iterator, Sequence

from rich.console import Console
from rich.filesize import decimal
from rich.table import Column, Table

from cubelake.bench.figures.phases import Breakdown, Hardware
from cubelake.bench.figures.records import DiskCost, Usage
from cubelake.bench.figures.summary import Figures, Waits
from cubelake.bench.ingest import IngestReport
from cubelake.bench.load import Loaded
from cubelake.bench.once import Timings

COSTS = "misses, fields, disk reads, from disk, read, between sites"
PHASES = {
    "wait": "The wait",
    "generator": "  sent late by the generator",
    "client": "  the client and its link",
    "freshness": "  freshness and the token",
    "admission": "  admission",
    "parsing": "  parsing",
    "sites": "  opening the sites",
    "judging": "  judging",
    "place": "  waiting for a place",
    "relaying": "  relaying",
    "site.opening": "Opening the last site",
    "site.link": "  the link and gateways' loops",
    "site.freshness": "  freshness",
    "site.planning": "  planning",
    "site.relaying": "Relaying its batches",
    "site.draining": "  waiting for the client",
    "site.turn": "  a batch: waiting for a turn",
    "site.sending": "  a batch: the link and gateways' loops",
    "site.reading": "Its reading of a point or a batch",
    "site.gate": "  queueing and routing",
    "site.machines.half": "  until half of its machines were done",
    "site.machines.most": "  until 90% were",
    "site.machines.last": "  until the last was",
    "site.most.computing": "A machine of those 90%: computing",
    "site.most.disk": "  on disk",
    "site.most.sending": "  sending, and both ends' loops",
    "site.most.helpers": "  waiting for other machines",
    "site.most.waiting": "  waiting for its own threads",
    "site.last.computing": "The last machine: computing",
    "site.last.disk": "  on disk",
    "site.last.sending": "  sending, and both ends' loops",
    "site.last.helpers": "  waiting for other machines",
    "site.last.waiting": "  waiting for its own threads",
    "site.last.unasked": "  not yet sent its last call",
    "site.last.standing_by": "  not yet asked to stand in",
}


def loaded(report: Loaded) -> Iterator[str]:
    yield f"{report.fields:,} fields, {_size(report.bytes)}, in {report.seconds:.1f} s"
    yield f"Layout: {report.layout}"
    if report.copying_seconds:
        yield f"All was sealed {report.copying_seconds:.0f} s later"


def timings(report: Timings) -> Iterator[str]:
    yield f"Layout: {report.layout}. Running simulations: {report.running}. Seed {report.seed}"
    yield from _table(
        f"class, cache, runs, median, least, most, {COSTS}, nodes' CPU, without calls, cluster CPU",
        (
            [
                each.kind,
                each.page_cache,
                str(each.waits.requests),
                *map(_time, (each.waits.p50, each.waits.least, each.waits.most)),
                *_costs(each.waits, each.disk),
                _time(each.usage.cpu_seconds.get("node", 0) / each.waits.requests),
                _time(each.reading_seconds) if each.reading_seconds else "",
                _cluster_cpu(each.usage, each.waits.requests),
            ]
            for each in report.timings
        ),
    )
    for kind, fan_out in report.fan_outs.items():
        yield f"One more {kind} request made {fan_out.calls} calls to {fan_out.nodes} nodes"
    for each in report.timings:
        yield from _causes(each.causes)


def summary(report: Figures) -> Iterator[str]:
    yield (
        f"{report.rate:,.0f} requests an hour for {report.seconds:g} s,"
        f" seed {report.seed}. Layout: {report.layout}. Page cache: {report.page_cache}"
    )
    yield from _table(
        f"class, requests, p50, p99, allowed, {COSTS}, sent late (p99)",
        (
            [
                kind,
                f"{waits.requests:,}",
                _time(waits.p50),
                _time(waits.p99),
                _time(report.allowed_p99[kind]) if kind in report.allowed_p99 else "",
                *_costs(waits, report.disk_costs.get(kind)),
                _time(waits.late_p99),
            ]
            for kind, waits in report.waits.items()
        ),
    )
    yield "Within the table." if report.within_table else "NOT within the table."
    cpu = ", ".join(f"{role} {_time(used)}" for role, used in report.cpu_per_request.items())
    yield f"CPU a request, side load included: {cpu}"
    if report.disk_bytes_per_request:
        yield f"Read from disk a request, upkeep included: {_size(report.disk_bytes_per_request)}"
    yield (
        f"Calls to nodes: {report.calls_per_request:.1f} a request. {report.fan_out.nodes} nodes"
        f" took any, the busiest {report.fan_out.busiest:,} of {report.fan_out.calls:,}"
    )
    yield from _machine(report.usage)
    yield from _causes(report.causes)
    if report.breakdowns:
        yield from where_time_went(report.breakdowns, report.hardware)
    if report.windows:
        yield from _table(
            ", ".join(["from", *(f"{kind} p99" for kind in report.waits), "misses"]),
            (
                [
                    f"{window.start:g} s",
                    *(
                        _time(window.waits[k].p99) if k in window.waits else ""
                        for k in report.waits
                    ),
                    str(sum(sum(waits.misses.values()) for waits in window.waits.values())),
                ]
                for window in report.windows
            ),
        )


def where_time_went(report: dict[str, Breakdown], hardware: Hardware) -> Iterator[str]:
    columns = [own for each in report.values() for own in (each.typical, each.slowest)]
    heads = [f"{kind}: {group}" for kind in report for group in ("typical", "slowest 1%")]
    limits = [each.limit for each in report.values() for _ in range(2)]
    rows = [
        ["The limit", *(f"{limit * 1e3:,.1f}" for limit in limits)],
        [
            "The wait over the limit",
            *(f"{own['wait'] / limit:.1f}x" for own, limit in zip(columns, limits, strict=True)),
        ],
    ]
    rows += [
        [label, *(f"{own[phase] * 1e3:,.1f}" if phase in own else "" for own in columns)]
        for phase, label in PHASES.items()
        if any(phase in own for own in columns)
    ]
    yield from _table(", ".join(["Right answers' ms", *heads]), rows)
    yield "Typical is the middle fifth. The last site is the one for which an answer waited longest"
    yield (
        f"The limit is {_time(hardware.round_trip)} between sites, two calls of"
        f" {_time(hardware.local_trip)} within one, a typical machine's computing and disk,"
        f" and the answer's bytes at {hardware.link_rate:,g} MB a second"
    )
    for kind, each in report.items():
        yield f"Why the slowest {sum(each.causes.values())} of class {kind} were last:"
        yield from (f"  {line}" for line in _causes(each.causes))
        yield from (f"  {name} was last in {count}" for name, count in each.last_machines.items())


def ingest(report: IngestReport) -> Iterator[str]:
    work, waits = report.workload, report.acknowledgements
    yield (
        f"{report.fields:,} fields of {_size(report.bytes / report.fields)} to {report.site};"
        f" fields a step: {work.fields_per_step}, writers: {work.writers},"
        f" copies: {report.copies or 'unknown'}"
    )
    if report.point is None:
        yield from _causes(report.causes)
        return
    rate, speed = report.fields / report.seconds, report.bytes / report.seconds
    yield f"{rate:,.1f} fields a second, {_size(speed)} a second"
    yield f"Acknowledgement of a step: p50 {_time(waits.p50)}, p99 {_time(waits.p99)}"
    if report.stored_per_byte is not None:
        yield f"Stored for each byte ingested: {report.stored_per_byte:.3f}"
        yield f"Cluster CPU a field: {_cluster_cpu(report.usage, report.fields)}"
    yield (
        f"A point read back: {'exact' if report.point.exact else 'WRONG'},"
        f" in {_time(report.point.seconds)},"
        f" reading {_size(report.point.read_bytes_per_field)} a field"
    )
    yield from _machine(report.usage)


def _machine(usage: Usage) -> Iterator[str]:
    if usage.gateway_peak_bytes:
        yield f"Peak memory of a gateway: {_size(usage.gateway_peak_bytes)}"
    yield f"Load average before the run: {usage.load_average:.1f}"


def _cluster_cpu(usage: Usage, count: int) -> str:
    used = [seconds for role, seconds in usage.cpu_seconds.items() if role != "client"]
    return _time(sum(used) / count) if used else ""


def _costs(waits: Waits, disk: DiskCost | None) -> list[str]:
    misses = ", ".join(f"{count} {outcome}" for outcome, count in waits.misses.items())
    from_disk = (
        [f"{disk.reads:,.{2 * (disk.reads < 100)}f}", _size(disk.bytes)] if disk else ["", ""]
    )
    sizes = map(_size, (waits.read_bytes, waits.site_bytes))
    return [misses or "0", f"{waits.fields:,.0f}", *from_disk, *sizes]


def _causes(causes: dict[str, int]) -> Iterator[str]:
    return (f"{count} x {cause}" for cause, count in causes.items())


def _table(heads: str, rows: Iterable[Sequence[str]]) -> Iterator[str]:
    """Never wrapped or cut to fit a terminal, since these end up in logs."""
    first, *others = heads.split(", ")
    table = Table(
        first, *(Column(head, justify="right") for head in others), box=None, pad_edge=False
    )
    for row in rows:
        table.add_row(*row)
    console = Console(width=10_000, color_system=None, markup=False)
    with console.capture() as drawn:
        console.print(table)
    yield from drawn.get().splitlines()


def _time(seconds: float) -> str:
    if math.isinf(seconds):
        return "miss"
    return f"{seconds * 1000:.1f} ms" if seconds < 1 else f"{seconds:.2f} s"


def _size(count: float) -> str:
    return decimal(round(count))
