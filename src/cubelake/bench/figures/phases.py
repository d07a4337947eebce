"""Where a run's time went, from the timings that its answers carried."""

import math
from collections import Counter
from statistics import fmean

import msgspec

from cubelake.bench.figures.records import Measurement
from cubelake.bench.workload.classes import CLASSES

# The phases that make up a wait, each with what is to blame if it is unusually long.
OF_THE_WAIT = {
    "generator": "the generator sent it late",
    "client": "the client, or its link",
    "freshness": "waiting for others: the entry's sibling gateways",
    "admission": "waiting for others: the entry's queue",
    "parsing": "a slow entry gateway",
    "sites": "",
    "judging": "a slow entry gateway",
    "place": "waiting for others: a place among large answers",
    "relaying": "",
}
OF_OPENING = {
    "site.link": "the link, or a gateway's event loop",
    "site.freshness": "waiting for others: that site's sibling gateways",
    "site.planning": "more work: planning",
}
OF_RELAYING = {
    "site.draining": "the client, or its link",
    "site.turn": "waiting for others: other answers' batches",
    "site.sending": "the link, or a gateway's event loop",
}
OF_READING = {
    "site.gate": "waiting for others: the site's queue of reads",
    "site.last.unasked": "more work: the last machine needed a second call",
    "site.last.standing_by": "a fault: the last machine stood in for another",
    "site.last.computing": "more work: the last machine's computing",
    "site.last.disk": "a slower machine: its disk",
    "site.last.helpers": "waiting for others: the last machine's helpers",
    "site.last.waiting": "a slower machine: its threads",
    "site.last.sending": "a slower machine: its link, or the event loop at either end",
}


class Hardware(msgspec.Struct, frozen=True):
    round_trip: float = 0.0  # seconds, between sites
    local_trip: float = 0.0002  # within one
    link_rate: float = 1250.0  # MB a second, to one gateway


class Breakdown(msgspec.Struct):
    """Of one class's right answers. `site.` is the site for which each waited longest."""

    limit: float
    typical: dict[str, float]  # mean seconds by phase, over the middle fifth
    slowest: dict[str, float]  # over the slowest 1%
    causes: dict[str, int]  # how many of the slowest had each
    last_machines: dict[str, int]  # in how many of the slowest each was last


def break_down(records: list[Measurement], hardware: Hardware) -> dict[str, Breakdown]:
    timed = sorted((r for r in records if r.outcome == "ok" and r.timings), key=lambda r: r.wait)
    by_class = {kind: [record for record in timed if record.kind == kind] for kind in CLASSES}
    return {kind: _of_class(own, hardware) for kind, own in by_class.items() if own}


def _of_class(records: list[Measurement], hardware: Hardware) -> Breakdown:
    count = len(records)
    middle = records[count * 2 // 5 : math.ceil(count * 3 / 5)]
    slowest = records[-math.ceil(count / 100) :]
    typical = _means(middle)
    at_a_node = typical.get("site.most.computing", 0.0) + typical.get("site.most.disk", 0.0)
    sending = fmean(record.answer_bytes for record in middle) / hardware.link_rate / 1e6
    causes = Counter(_cause(_phases(record), typical) for record in slowest)
    machines = Counter(record.last_machine for record in slowest if record.last_machine)
    return Breakdown(
        hardware.round_trip + 2 * hardware.local_trip + at_a_node + sending,
        typical,
        _means(slowest),
        dict(causes.most_common()),
        dict(machines.most_common(5)),
    )


def _phases(record: Measurement) -> dict[str, float]:
    phases = record.timings | {"wait": record.wait, "generator": record.late}
    phases["client"] = record.wait - record.late - phases["total"]
    if "site.machines.last" in phases:
        phases["site.gate"] = phases["site.reading"] - phases["site.machines.last"]
    return phases


def _means(records: list[Measurement]) -> dict[str, float]:
    sums = Counter[str]()
    for record in records:
        sums.update(_phases(record))
    return {phase: seconds / len(records) for phase, seconds in sums.items()}


def _cause(phases: dict[str, float], typical: dict[str, float]) -> str:
    """The phase that most exceeds a typical request's, and within it the part that does."""

    def excess(phase: str) -> float:
        return phases.get(phase, 0.0) - typical.get(phase, 0.0)

    worst = max(OF_THE_WAIT, key=excess)
    if worst == "relaying":
        parts = OF_RELAYING | OF_READING
    else:
        parts = OF_OPENING if "site.turn" in phases else OF_OPENING | OF_READING
    return OF_THE_WAIT[worst] or parts[max(parts, key=excess)]
